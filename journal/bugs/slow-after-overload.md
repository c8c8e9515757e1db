# Jobs stay slow after a minute of overloaded notaries

**This bug is open.**

- **Found by** an independent check of jobs under load.
- **How it showed:** Half a minute after the notaries had recovered, a job of 5 to 9 s took 39 s or more, and three accounts of 24 did half of the tasks.
- **Cause:** Inferred: workers that were late during the outage get probation, which nothing lifts. Small tasks then go to the few trusted workers, whatever their uplinks owe.
- **Fix:** None yet. Lift an outage's probations once it is believed, and ignore probation when most accounts have it. On a machine that is too busy to tell, the script tries nothing, and says so.
- **Test:** [slow-after-overload](../../tests/known-bugs/slow-after-overload), which is expected to fail.
