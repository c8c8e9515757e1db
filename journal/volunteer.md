# The daemon on a volunteer's PC

**Commands reach it through its folder.** A local port would be open to every user of the PC, and sockets and named pipes
differ between systems. `pause`, `leave` and `status` leave an empty file, and the daemon looks four times a second. A
pause therefore outlasts a restart. Credit is asked for only when somebody wants the status, so an idle fleet asks nothing.

**A pause stops computing, and not serving.** Otherwise everything that the worker holds would be made again elsewhere.
Attempts under way are given up, so that they move at once.

**The self-test** runs a test vector through every stage, and compares the spectrum and the summary, which are fixed by the
result's definition. It catches a bad build or a processor that is always wrong. It does not compare intermediate bytes,
and being a few kilobytes it will not catch memory that fails now and then.

**What the limits are.** Cores are a semaphore. Disk and rates are counted as bytes are written and moved, but a kernel's own
scratch files and QUIC's overhead are not counted. Memory is a budget that the kernel and the runner keep to by spilling, and
not a limit set in the operating system.

Only Linux has been tried, where low priority is a niceness of 9. The one conditional line picks the shutdown signal.
