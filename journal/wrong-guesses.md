# Our worst guesses

Each entry has its own wrong guesses. These four steered whole releases, and they have one thing in common: the measurement left out whatever would have contradicted them.

**We chose iroh from a test with no delay.** On loopback a connection is free, and hole punching ends at once. Behind NATs and full uplinks, opening connections became
most of the traffic, and [version 0.2.0 finished no reducer on 150 homes](homes.md). The library was built for a few long connections, and a shuffle is millions of short ones.
Benchmarks now have the kernel shape, delay and translate every packet, and leave workers at their default settings.

**We steered by the price of trust, which a slow job flatters.** It is the time with checks over the time without. Whatever slows both runs brings it closer to 1, so it met
its aim while the job took several times as long as its links needed. We now steer by the time over that floor, and by the bytes on the wire over the payload.

**We aimed at a trusted share of 0.5, which was out of reach.** The trusted side must parse every read and hash every k-mer, and that is most of what counting them costs.
We then aimed at 0.65, and [missed that too](trimming.md). For k-mers, one server wins. The grid pays where the kernel is heavier than its check.

**We mended each stall by itself.** Every independent attack found another way for one worker to hold up a job, and each mend was one more timer that fed on what workers said.
The kind went away only with [a deadline that reads nothing that a worker chooses](backstop.md).
