# 20 TB with no help

**Does one build run the brief's job from end to end, with liars, churn and a killed leader, and with no help?** [Three earlier runs](twenty-terabytes.md) stalled on the workers' full disks.
Only hundreds of machines have the 17 TB of disk that it needs, and no more than 500 can be had, so the disks are as tight as they were then. The reads are the same too, so the root must be 2c700974.

We predict 1,200 s and 385 core-hours. The first run took 1,181 s after its upload, with a stall and three restarts. Twice as many sources should halve its upload of 520 s, the close takes 30 s, and the kernels are quicker.
We stop it if nothing is saved, committed or proven for five minutes.

## 4 TB on the released code
**Was that crawl bad luck at the edge between two passes and three, or has this release lost what an earlier one could do?** [That one ran 4 TB](twenty-terabytes.md#4-tb-on-disks-as-tight) on disks as tight, with no help. This is the same job on the same disks, with a killed leader besides.
The root must be b786c95c. We predict 1,300 s and 80 core-hours, and stop it if nothing is saved, committed or proven for five minutes.

**Do the mends hold on real machines?** This is a fifth of the second try: 35 workers of three cores and 23 GB, which can each begin twelve reducers. We predict 1,900 s and 100 core-hours, with no write that finds its disk full.
