# A notary that was slow for seconds stays out for as long as the grid is busy

- **Found by** `lab torture --seed 9902 --changes --seconds 540`, among the first runs [with slow notaries](../torture-of-new-paths.md).
- **How it showed:** **heals-itself**: "Repair: not done after 180 s". One of five notaries had a slow line for 13 s, and withdrew. It came back after 230 s, which was 27 s after the clients had stopped.
  Until then `cluster status` did not say that every object has all its copies, so the operator's next step waited. Jobs went on, and nothing was lost.
- **Cause:** [A laggard returns once it has caught up](../slow-notaries.md), or after ten minutes. But it misses new writes while it is out, so under steady load each survey finds more to fetch, however good its line is.
  The machine's load of 350 was our first guess, and the rule for notaries that are slow to send our second. So we slowed only one notary's intake, until it withdrew, beside ten clients that ran small jobs without a pause:

  | The clients went on for, s | It stayed out for, s |
  |---|---|
  | 69 | 81 |
  | 218 | 229 |
  | 363 | 376 |

- **Fix:** It may also return once it [has kept up](../../crates/infra/store/src/keeping_up.rs) for 30 s, in which no round of repair has copied for 4.5 s. Each time that it then lags again within two minutes, the 30 s double.
  Our first version counted withdrawals. But complaints stand for 9 s, so a real run had a relapse that did not double the time. It now goes by the gap in the complaints.
- **Test:** `a_laggard_that_has_recovered_returns_although_the_writes_go_on`, and `slow_or_failed_rounds_show_nothing_and_each_relapse_doubles_the_absence`.
  We also repeated the trial above, with 1 Mbit/s into one notary of five. These are development builds on a very busy machine, one run each:

  | What is slow, and for how long | Before | Now |
  |---|---|---|
  | Connections that others open to it, for 12 s | Out until the load ends, as above | Back 40 s after the line is |
  | All that it receives from notaries, for 148 s | Still out when the load ends, 72 s after the line is back | Out throughout, and back 52 s after the line is |
  | Connections that others open to it, for about five minutes | 2 withdrawals | 4 withdrawals |

- **Cost:** The last row. That notary fetches its copies quickly, so it passes the test although it is still slow. The first version, beside the old build, also had 4 withdrawals there, and 1,193 jobs were submitted in place of 1,677.
  A notary that was slow to send still stays out for 90 s or more. The torture's seed was not run again.
