# Work that begins in time, on a scarce link

On 1 Gbit/s the first user's input takes six hours to come in, and as long to go out to the mappers. The two could overlap, and did not.
Simulated figures are of a tenth of `tidewater-1g`, with liars and churn. Its roofline is 39,952 s.

## What was wrong
- **Work began only in an upload's last hour,** so that volunteers would not leave with it. That suited a link of 10 Gbit/s, on which no upload takes an hour.
- **Every mapper read at once.** The simulator had 373 of 415 under way on one link, for hours. On real processes it was a collapse: in `commons`, 380 mappers
  crawled at once, a fifth of their PCs left every 50 s, and after 1,186 s no reducer had finished.
- **Lost outputs went first.** While the link was full, one was made again as soon as it was lost, although only later reducers lacked it, and it might be lost again before the close.
- **Notaries ran lost reducers while seals filled their link,** since the estimate left out the joint seals' queue.
- **A notary that had run a mapper served its output,** which is 2.3 times its input.

## What each change gained
Seed 1, one run each. The upload is given the whole link here, to keep [its own gain](full-link.md) apart. Seeds differ by a few percent, so the last three rows are weak evidence.

| Each row adds to the one above | Seconds | Input sent, times | Runs by notaries |
|---|---|---|---|
| The old rules | 66,031 | 1.55 | 4,965 |
| Work begins with the upload | 54,501 | 2.23 | 5,154 |
| No last resort while seals fill the link | 50,530 | 2.09 | 151 |
| A window of mappers, and first tries first | 47,743 | 1.92 | 1,383 |
| A notary keeps nothing of a mapper | 47,155 | 1.92 | 1,186 |
| Lost outputs go by how many reducers lack them | 45,790 | 1.87 | 969 |
| One that most reducers lack is as urgent as a first try | 45,291 | 1.91 | 466 |

The simulated twin of `commons` went from 487 s to 436, and `tenth`, at 10 Gbit/s, from 4,055 s to 3,870.

## The rules
- Work begins when the upload has twice as long left as the links need to send the input out and shuffle it. An upload that crosses the notaries' link always has. An hour stays as the least, since few PCs leave in that time.
- The window is four times what the links carry in the time that one mapper would take alone. That time is worked out from sizes and rates. A measured one would include the wait for the link, and so widen the window.

## What failed, and wrong guesses
- **The window alone gains nothing** in the simulator: 51,373 s with lost outputs still going first, against 50,530 with no window. The gain is in the order, which only a window makes possible.
- **Lost outputs in the order of their loss.** We expected the reducers that had lived through the upload to end at its close. Only 15 of 400 had after 3,300 s. A few mappers had been lost before they had sent all their pieces, and nearly every reducer waited for those.
- **Holding back only outputs that have no holder.** A PC that loses power is silent first, and its outputs are copied while it still counts as their holder. The twin of `commons` took 539 s.
- **Ordering lost outputs on every grid.** On tight disks and a fast link, one test's job took 372 s, where 234 are allowed. So the order applies only where mappers wait for the link.
- A window twice as wide made no difference: 45,818 s.
- **The ETA's test failed on its one seed of `miniature`,** with 46% of the estimates within a quarter, where it wants 75%. One of the last reducers was lost there. On 20 seeds the old rules fail that test five times, and so do the new, with means of 78% and 81%.
  Adding a mapper's time to the forecast of a last repair made most other seeds worse. So the test now takes all 20, with the same limits: the worst error for each run, and the share for all together. An independent check added that at most five may miss, which leaves no margin.

## What is left
- The input still leaves 1.9 times. Each hour a tenth of the mappers' outputs are lost, and audits after a broken seal are outside the window. Only [copies within the fleet](split-copies.md) can mend that.
- Reducers end long before the inbound link can seal them, and a quarter are lost while they wait.
