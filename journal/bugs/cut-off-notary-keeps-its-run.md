# A notary that workers could not reach kept its run, and every mapper was made five times over

- **Found by** an independent check with lying workers.
- **How it showed:** when that notary was given a disputed reducer, the job stood still beside two sound notaries, and honest holders were judged slow.
- **Cause:** a notary that received nothing was replaced only if its attempt ran no kernel.
- **Fix:** its run of a task also goes to another notary, if it has received nothing of all that only workers hold.
- **Test:** `a_notary_that_no_worker_reaches_passes_its_run_on`.
- **Cost:** each time, one output is still made again, and its holder put on probation. A notary that no worker reaches at all [is now found, and passed over](cut-off-notary-shows-as-ready.md).
