# An upload that a few busy notaries held up

- **Problem.** One client filled about three quarters of 1 Gbit/s to 40 real notaries of one core ([the run](runs/first-users-terms.md)). Its cores and most notaries' were half idle, and from 3 to 26 parts were on the link.
- **Decision.** The window does not narrow while its parts wait at notaries and not on the link. A site has two lenders. And the answer that a part is not yet saved no longer waits for the slowest holder.
- **Result.** On one busy machine, with three slow notaries among twenty: 91 and 97% of 250 Mbit/s, where it was 69 and 82%. At 1 Gbit/s it is 84 and 99.9%, where it was 66 and 78%.
- **Status.** Current. It has not been run on separate machines.

## How we knew
In that run the first three notaries were [full of probes](probe-rounds.md). We suspected the window, the lender, the client's stages and TCP, and tried them on one machine.

The client reads `ocean` from pipes with little scratch, so it sends one window of reads after another. A program passes its packets at 95% of the site's declared link, with 60 ms of buffer and a round trip of 100 ms, as when the way out is full.
A slow notary is stopped and continued at random. The machine had four to six runnable threads for each core. So the link is 250 Mbit/s and parts are 3.2 MB, which keeps the real run's ten parts a second.

With no slow notary and 500 Mbit/s the link was 99.8% full, so neither TCP nor the client's stages leave it idle by themselves. With a few slow ones it swung as in the real run. They reach far beyond their share of the parts:

- **A part waits for up to eleven answers:** five when the client asks whether it is saved, three for its copies and three for its tally's. So a few slow notaries make most saves late. The window took that for a full link.
- **The first notary was the only lender.** While its answers were late, each notary was held to its even share. With fewer parts on the link than notaries, that cannot fill it.

## What each change gained
Shares of the router's rate, from 15 s after the start, over half a minute. These are development builds. The runs in one cell followed each other, and most ran beside one of another row. The noise is about ten points.

| | The first three are slow: stopped for 300 ms in 360 | Two others are: 700 ms in 800 | None is |
|---|---|---|---|
| Before | 69%, 82% | 82%, 72% | 91% |
| The early "not saved" alone | | 75% | 87% |
| The same and the window's new rule | | 94%, 86% | 94% |
| The same and two lenders, with the old client | 90%, 89% | | |
| [Narrowing by a quarter](full-link.md#the-window) alone: the new client with old notaries | 90%, 95% | | |
| All of them | 91%, 97% | | |

So the changes overlap: a wider window also makes up for a slow lender, since more notaries then use their own shares. **The early answer gained nothing that the noise let show.** It stays, because a test shows that without it one hung holder delays the answer.
With the lender stopped for 700 ms in 800, the window's new rule without a second lender gave 63%, beside 72% before.

**At 1 Gbit/s itself,** with parts of 4.4 MB and the first three slow, it was 66 and 78% before, and 99.9 and 84% with all of them. Those runs alternated, and were measured over 23 s.
With two others stopped for 700 ms in 800 it was 62% before, and 65% with the window's new rule and one lender. Every part needs all three of its copies, so a holder that is too slow for its share, and not slow enough to withdraw, may still set the pace.

`assay lab bench commons --upload-only --bases 2G` took 43.3 and 43.6 s before, and 43.0, 44.4 and 43.5 s with all of them.

## The window
A notary says in each acknowledgement how long it had the part. By Little's law, the rest of the saves' time, over all of it, is the share of the window that is on the link. The window narrows only if that share would fill the narrowest window.
An older notary says nothing, and all of the part's time there counts as the link's.

| Option | Why not, or why |
|---|---|
| No save under 4 s counts as late | It is a constant of time, and fails with larger parts. |
| Compare only the times on the link with their quickest | A warm connection with a fresh loan is several times as quick as a cold one, on an empty link. |
| Count the parts that the client has not yet written to a socket | The sockets' buffers swallow small parts whole. |
| **Keep the narrowest window on the link** | It only ever widens the old rule's window, and the limit on memory is the same. |

Only the last was built. Where the notaries' cores are the limit, the window now opens fully, and their queues are longer.

## Two lenders
Each notary reports all that it uses to the first and to the last notary that answer. So both keep the whole site's account, and neither has to take over from the other. It costs ten more requests a second from each busy notary.

| Option | Why not, or why |
|---|---|
| A borrower leaves a lender that is late | Borrowers would disagree, and two lenders would each hand out the whole link. |
| A lender that has withdrawn refuses | The three in the real run never withdrew. |
| Always take the larger of two loans | Built first. With 48 busy notaries both lenders gave the same spare bytes to different ones, and the site used 102.2% of its link over 20 s, which failed the test. |
| **The first lender's loan, or the larger while that lender is late** | With a healthy first lender nothing changes. |

## Wrong guesses
- That the full way out, with its longer round trip, was enough to starve the window.
- Our first runs showed a full link in nearly every case. The notaries' copies to each other were passing the router too.
