# Two firewalled PCs of eight stop a shuffle

- **Found by** an independent check of volunteers' PCs.
- **How it showed:** Two PCs kept their sessions, but could move no pieces. On 0.5.0 no task finished for 400 s. On later code, one run ended 113 s after the fault.
- **Cause:** By reading: two accounts are enough to be believed, and they report every holder as silent. The sound holders' measured rates sink, so none counts as idle, and no copy is made.
- **Fix:** **Open.** None has been built. Readers that get nothing from holders who serve others should have no say.
- **Test:** [`two-firewalled-pcs-stop-shuffle`](../../tests/known-bugs/two-firewalled-pcs-stop-shuffle), which is expected to fail.
