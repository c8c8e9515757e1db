# A notary that is cut off from the bucket goes on taking work

**This bug is open.**

- **Found by** an independent check of the core, under faults.
- **How it showed:** One notary's packets to the bucket were dropped, and a job of 2 s took 75 s. Nothing was lost, and `cluster status` named the notary and the cause. If its connections are refused instead, a job takes 4 to 6 s.
- **Cause:** A notary probes its disk, and not its bucket. What it is given waits for timeouts before it goes to another.
- **Fix:** None yet. A probe cannot tell a cut from a line that uploads have filled, or from an outage of the bucket itself, and in those a withdrawal would only throw work away. The notaries would have to compare their probes, as they do for disks.
- **Test:** Expected to fail: `a_notary_that_alone_is_cut_off_from_the_bucket_withdraws`.
- **Cost:** None.
