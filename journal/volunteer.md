# The daemon on a volunteer's PC

**Commands reach it through its folder.** A local port would be open to every user of the PC, and sockets and named pipes
differ between systems. `pause`, `leave` and `status` leave an empty file, and the daemon looks four times a second. A
pause therefore outlasts a restart. Credit is asked for only when somebody wants the status, so an idle fleet asks nothing.

**A pause stops computing, and not serving.** Otherwise everything that the worker holds would be made again elsewhere.
Attempts under way are given up, so that they move at once.

**The self-test** first compared only a test vector's spectrum and summary. But a conviction is about any task's bytes, so a build
that packed its pieces differently would have passed, and then been convicted. Now it runs that vector and a WebAssembly sample, and
compares one hash of every task's root with a pinned one. The sample runs with just enough fuel and then with one unit less. The
same pins fail a test when a format changes under an old version number. Being a few kilobytes, it will not catch memory that fails
now and then, nor the code that only spilling or large inputs reach.

**What the limits are.** Cores are a semaphore. Disk and rates are counted as bytes are written and moved, but of QUIC's overhead only
the handshakes are. A kernel's scratch files at first escaped the disk limit, since it was given a folder; now it is given files that lease each
write from the same budget. Memory is a budget that the kernel and the runner keep to by spilling, and not a limit set in the
operating system.

Only Linux has been tried, where low priority is a niceness of 9. The one conditional line picks the shutdown signal.
