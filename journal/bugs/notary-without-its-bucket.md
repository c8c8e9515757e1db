# One notary whose packets to the bucket are dropped slows every job by a minute or more

**This bug is open.**

- **Found by** an independent check of the core.
- **How it shows:** With Garage as the store and one notary of three cut off from it, two jobs of a second took 101 and 73 s, their submissions 31 s, and their fetches 26 s. Each had two outputs made again. All ended, and `cluster status` named the notary and the cause.
  If its connections are refused instead, a job takes 4 to 6 s.
- **Cause:** A notary checks its own disk and its peers, but not its bucket. So it does not withdraw, and each request that it takes waits for the bucket's time limit.
- **What was tried:** Nothing. It should withdraw only if the other notaries do reach the bucket, which they do not tell each other. Until then, stop that notary.
- **Test:** None yet.
