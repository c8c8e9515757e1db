# Beside a batch on starved notaries, a job of a second can take a minute

**This bug is open.**

- **Found by** a run on real processes, with about 4% of a core for each notary ([many jobs](../many-jobs.md)).
- **How it showed:** Another submitter's job took up to 67 s. In the simulator, whose notary serves everything in order of arrival, one of 7 s takes 487 s beside 100 jobs whose seals take 3 s each.
- **Cause:** The scheduler hands a batch's work to the notaries at once, and it queues inside them. Their cores are shared by submitter, but their disks and connections are not.
- **Fix:** None. Fewer jobs under way leave the notaries idle, as that page measures. It needs queues by submitter inside a notary. The same wait was listed for a very wide job. One of 20,000 shards did not show it in the simulator, which does not model the leader's CPU.
- **Test:** `a_batch_does_not_slow_another_submitters_job_at_a_starved_notary`, which is expected to fail.
- **Cost:** None.
