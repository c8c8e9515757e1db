# Smaller reducers

- **Problem.** On `homes`, no table could be made until two thirds of the way through. Every lie surfaced late, and the job ended with one large output going up one slow line.
- **Decision.** Make reducers a half to a third of their size, up to four for each worker. That pays only because [connections are kept](kept-connections.md): a reducer costs each holder a request, and no longer a dial of 8 kB.
- **Result.** By itself, simulated `homes` went from 2.05 times its floor to 1.95.
- **Status.** Current.

The job's last line carries one reducer's output, and each reducer costs every holder a request. The sum is least when the reducers are the square root of the bases over 6,500, however fast the lines are.

## What it cost
A pipe has no size, so its reads are tallied for the most reducers that it could get. We doubled that to 3,840, and forgot that each takes 40 bytes of every part's tallies: 154 kB, beside a smallest part of 250 kB.
A test's job that had fitted its notaries was refused for want of 119 kB. Now only a fleet of over 320 cores gets the wider tallies. That was not enough: an independent check found that small sources were cut into parts of 90 kB. Theirs are now at least eight times their tallies.
