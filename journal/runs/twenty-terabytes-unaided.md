# 20 TB with no help

**Does one build run the brief's job from end to end, with liars, churn and a killed leader, and with no help?** [Three earlier runs](twenty-terabytes.md) stalled on the workers' full disks.
Only hundreds of machines have the 17 TB of disk that it needs, and no more than 500 can be had, so the disks are as tight as they were then. The reads are the same too, so the root must be 2c700974.

We predict 1,200 s and 385 core-hours. The first run took 1,181 s after its upload, with a stall and three restarts. Twice as many sources should halve its upload of 520 s, the close takes 30 s, and the kernels are quicker.
We stop it if nothing is saved, committed or proven for five minutes.
