# A job stood still when every PC was firewalled

- **Found by** an independent check of [the rule of progress](../standstills.md), once.
- **How it showed:** Four PCs of four kept their sessions, but could reach neither each other nor the one notary. We saw it again on real processes: no task finished in 360 s. The simulated job stood for 72 minutes.
- **Cause:** A notary that no worker can call counts as cut off, and was not believed about who sends it nothing. So no holder was left out, and every helper waited for their outputs. The simulator's notaries never said by themselves that nobody calls, which hid this from the test with eight such PCs.
- **Fix:** Such a notary is doubted only while workers can call another, as in placement. If they can call none, their outputs are of no use whoever is at fault. The jobs now end after about 210 s.
- **Test:** `a_job_ends_although_no_pc_can_call_any_notary`, and [a script](../../tests/known-bugs/every-pc-is-firewalled) that also demands `job explain`'s sentence. With 4 mappers and not 32, that script passed without the fix: the budget for copies covered them all.
- **Cost:** If the operator's firewall shuts workers out of every notary for minutes, the job's outputs on the PCs are given up, a few accounts at first and twice as many with each step.
