# Two firewalled PCs of eight stop a shuffle

- **Found by** an independent check of volunteers' PCs.
- **How it showed:** Two PCs kept their sessions, but could move no pieces. On 0.5.0 no task finished for 400 s. On later code, one run ended 113 s after the fault.
- **Cause:** By reading: two accounts are enough to be believed, and they report every holder as silent. The sound holders' measured rates sink, so none counts as idle, and no copy is made.
- **Fix:** When a shuffle has stopped, [a reader that lacks what most holders have served to most readers](../cut-off-readers.md) runs late at once, and so loses its vote.
- **Test:** `two_firewalled_pcs_of_eight_cost_well_under_twice_as_much_as_two_that_are_switched_off`.
- **Cost:** A PC whose downlink pauses for some seconds at the end of a shuffle may get rivals sooner.
