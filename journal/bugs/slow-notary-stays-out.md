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

- **Fix:** None yet, since the release's code was frozen. It could return once what it lacks is only recent, or shrinks quickly. A line that is still slow must not pass that test.
- **Test:** None. The torture can fail this way whenever a withdrawal meets three minutes of load with no other fault, as it does with `--changes`.
- **Cost:** One notary's share of the work, and a wait for the operator, for up to ten minutes by the code. Our trials did not last that long.
