# Fetching and serving over home links

- **Problem.** A reader judged its holders by fixed rates and waits. An honest uplink shared by 2,000 readers is under any such rate,
  and an attacker stays just over it. Every piece also arrived at the same late moment, since an uplink was shared evenly.
- **Decision.** A reader has no deadline and makes no complaint. It asks a second listed holder when the first is slow, and reports what
  it lacks. A holder sends whole pieces, oldest attempt first. Both policies are one pure crate, [`fetch`](../crates/core/fetch/src/lib.rs), which the simulator runs too.
- **Result.** 8 timers and 9 special cases, where there were 15 and 19. [slowness.md](slowness.md) has the times of whole jobs.
- **Status.** Current. The first design is kept [below](#history-the-first-design).

[The glossary](../docs/glossary.md#measuring) defines *floor* and *leg*.

## The reader

There is one rule: **when every request for a piece is slow, ask another listed holder too.** A request is slow if it has brought nothing for a
second, or if what is left of it would take twice as long as a fresh one. "Slow" costs a holder nothing: with no other holder listed, nothing happens.

| Choice | Why, and what else was considered |
|---|---|
| Wait in both queues, and cancel the other at the first byte. | The first design on paper *moved* a waiting piece from holder to holder, with a patience that doubled, a cap on it, and a reset for new holders. Tied requests (Dean and Barroso, 2013) need none of the three, and a piece cannot be away from a queue when its turn comes. A byte is sent twice only if two holders begin within a round trip. |
| A holder that has failed cancels nobody. | Otherwise colluders could take turns to begin and hang up, each time sending the reader to the back of the honest holder's line. Being unlisted while asked counts as a failure too. At first that held only in mid-transfer, until the property test found three holders that were each listed for just under two seconds, and never began. |
| A fresh request is expected to get 2 Mbit/s, or its share of the reader's downlink if that is less. | On paper it was held to the best total rate that the reader had seen. But a reader whose only transfer is a drip has seen nothing better, and would never race it. |
| A transfer is expected to last half as long again as it has. | By its recent rate alone, a holder that slows down as its remainder shrinks is always nearly done. With a piece of 2 MB that buys about 14 times the intended wait. |
| A piece waits at two notaries at most, and one that is sending is not raced at another. | Two store a part, and any other would first fetch it from them. When one notary's link is full, so are the rest. |
| 32 active requests and 256 open ones, for each attempt. | A gate shared by a runner's attempts let stalled transfers hold every permit, and needed two exceptions to get around that. Requests that are queued or slow are not active, and hedges wait for no open slot. |

**Requests are paced by the download limit.** We had removed the shared gate as if it were only about fairness. But the first 32 KiB of a reply arrive before the reader can slow
it, and with a dozen reducers starting together the test of rates on the wire saw 1,228 kbit/s pass a limit of 1,000. Now each request is charged for those bytes before the next may go. A
stalled holder keeps no permit, so this needs no exception. The simulator does not model it.

## The holder

Jobs take turns by bytes. Within a job, notaries go first, then replies that have begun, then the oldest attempt; audits and copies come after those, and a
third request for one piece comes last. A request that is not begun in 250 ms is acknowledged with one byte, which does not wait for the rate limiter. That
replaces the trickle and all the rules for crowds, whose only purpose was to keep readers from timing out.

**The link is paid for first, and given away afterwards.** The old queue for parts chose a writer and then paid, so the best writer was always away
writing when the next choice was made, and the first two shared the link. Now the best has the 5 to 18 ms of the next payment to come back. A writer whose reader
has stalled does not come back, and holds up nobody.

Without an upload limit there is no moment at which to choose, and QUIC shares the link evenly.

## How much of an uplink is payload

`assay lab bench pilot --workers 16 --bases 400M --legs calm`, with a temporary log of the bytes that each worker's limiter was asked for (pieces, and about 1% of
requests and deposits) and of all that it put on the wire. The lines are about 2 Mbit/s and the pieces 25 kB, so dials and sessions weigh more than in a real job. One run
each, four at a time on three cores: the shares are sound, and the times were too noisy to quote. Headers alone allow 93.9% with packets of 1,200 bytes, and 94.9% with 1,452.

| | Asked for, of all sent | Workers' CPU-seconds | |
|---|---|---|---|
| Turns of 4 packets | 90.3% | 23.0 | As it was. |
| **Turns of 8 packets** | 90.9% | 19.5 | Kept: 16 packets, or 40 ms of the link if that is less. |
| Turns of 16 packets | 91.1% | 17.5 | A burst of 74 ms, which the volunteer's own traffic would wait behind. |
| Turns of about 8, and packets of 1,452 bytes | 91.6% | 20.1 | Kept from 10 Mbit/s up. Below that, the probe would be a fifth of each of a small job's dials. |
| Turns of 4, and one acknowledgement for 10 packets | 91.0% | no change | **Unsafe:** see below. Longer turns gain as much. |

In mid-shuffle the uplinks were 99 to 101% full, so there are no gaps to close. Of 3,579 requests 188 were cancelled unserved, and 0.06 MB of 240 arrived twice or in vain. What is idle is the tail,
when only the slowest holders have anything left, and that is for the scheduler.

**QUIC's request for fewer acknowledgements crashes noq 1.6.** It writes that frame without checking for room in the packet. In five runs of `home` with 60 workers, 12 nodes panicked, and two of
the jobs took 30 s instead of 18; without the setting, none did in four runs. We first took the long runs for a fault of the new reader.

Not tried: iroh's keep-alive cannot be longer than 5 s. By the figures below it costs about 45 bytes a second for each open connection, so 256 queued requests take 5% of 2 Mbit/s, and 0.5% of 20.

## Small jobs

The new reader, holder and scheduler together against 658607a, on three cores of a busy machine, before the longer turns and the pacing of requests.

| | 658607a | New |
|---|---|---|
| `home --workers 60 --bases 120M`, unchecked | 11.2 s | 11.1 s |
| The same, with liars and churn | 19.0 s | 15.7 s; on four more seeds 16.1 to 20.4 |
| `swarm --workers 750 --share-cores --legs calm` | 12.6 s | 12.1 s, though its shuffle of tiny pieces ended at 3.9 s instead of 2.1 |

These are single runs, so they show no more than that nothing got much worse.

## Do the tests guard it?

Twelve of the reader's rules were broken in turn. Eleven failed a test at once. The twelfth, that holders are ranked by their failures, was hidden by the back-off, and has a test of its own now.

## What was removed

| | Before (658607a) | Now |
|---|---|---|
| Timers | 15: back-off; hedge after 3 s, or 0.7 s; crawl of 120 s; tick; complaint; silence; time per byte; time to send a request; round of a crowd; trickle; audits' handicap; two gaps between queries for names; doubt of a notary | 8: back-off; patience; pacing of requests; delay and timeout of the acknowledgement; interval of reports; gap between queries for names; doubt of a notary |
| Special cases | 19: who is hopeless; tries by piece; hedges near the end, when stuck, when small, of workers only, and without a permit; a moved holder; tiny pieces in passing, and held back; a gate for parts; places in the queue of parts; its trickle; four rules for crowds; small pieces from notaries; doubted notaries | 9: two notaries at most; a failed holder cancels nobody; unlisting as a failure; a transfer's age; hedges need no slot; a moved holder; having begun lasts for one batch; small pieces from notaries; doubted notaries |

The timers that bound a caller's stay and its buffers ([buffers.md](replaced/buffers.md)) are unchanged, and are in neither column.

## Known gaps

- A piece that is broken off halfway is fetched again from its start.
- A worker keeps a task's input parts only until it needs their memory or disk, unless it [prefetched](prefetch.md) them.
- Sample audits and copies wait for as long as a holder has other readers.

## Requests behind the uplink's debt

An independent check of the changed tests found a case that the first design's tests had covered. A request's ten seconds for an
acknowledgement include its wait at the reader's own upload limit. When dials or a flood have put that limit in debt, each request
repays two turns of it, 75 ms at 2 Mbit/s. Hundreds then queue, and each times out just as it is sent.

So while the uplink is over a second in debt, an attempt opens no request until its last has passed the limit. These figures are
**simulated**: the real plan and limiter in virtual time, four attempts that each read 2,000 holders at 2 Mbit/s, with 3 kB for a dial.

| Debt at the start | No pacing | Always one at a time | One at a time in debt (kept) |
|---|---|---|---|
| None | 33 s | 63 s | 33 s |
| 14 MB, from 2,000 callers | 202 s, 17,000 timeouts | 115 s | 89 s |
| An endless flood | 3% fetched in 900 s | 598 s | 598 s |

Neither kind of pacing had a timeout. No test in the suite guards this yet, and the simulator has no limiter.

## History: the first design

Every figure here comes from one 32-core machine with a load average of 80 to 270. Counts of packets and bytes are sound.
Times show little, and should be taken again on a quiet machine.

### Rules, and why

- **No deadline on a transfer.** A 2 Mbit/s uplink shared by 200 gives each 1.25 kB/s, honestly. A transfer fails after
  10 s of silence, or below 128 bytes a second. The last few of an attempt are asked of a second holder after 3 s of
  silence, ([0.7 s](replaced/tail.md) if little is owed) or if a worker sends under 20 kB/s. A sole holder that crawls for two minutes draws a complaint.
- **Complaints wait seven beats.** The coordinator takes up to six to give a dead holder up by itself. Any sooner, each
  death would bring a complaint from every reducer.
- **A piece is asked for by name**, and not by root. When a lie in 3 pieces is corrected, the other reducers find all
  their names in hand and answer from memory; a test counts 0 pieces fetched and no run for those, and 1 for the rest.
- **Urgency is a time.** An audit counts as assigned 10 s later than it was. A strict priority would starve it on a worker
  that is never idle, and silence in an audit costs a notary's run.

### Where the time goes

`lab bench home`, unchecked leg: 360,588 pieces of 2 kB, 39.7 s against a floor of 26.6 s, and 467 CPU-seconds on the
workers. We expected the cost to be per piece, in tickets and signatures. It is not. With 60 workers and the same reads,
31,860 pieces took 36.8 CPU-seconds and 389,000 packets, and 3,540 pieces took 32.6 and 361,000. A profile (of a run that the load
stretched to 129 s) agrees: QUIC 34%, the operating system 19%, allocation and copying 11%, tokio 10%, kernels 8%, all
signatures and key exchange 7%, the runner 2%. The cost is per connection and per packet. Between two idle endpoints:

| | Packets | Bytes |
|---|---|---|
| A dial | 27 | 22,111 |
| A dial with no search for the path's MTU | 19 | 10,737 |
| A request for 2,000 bytes | 5 | 2,532 |
| 11 s of idling | 9 | 589 |

**The rate limits then counted payload, and none of this.** In `home` a pair of workers exchanges 18 kB each way, so on real lines
the dials would weigh as much as the data. At full size a piece is megabytes, and they are about 1%.

Tried side by side on 60 workers, and dropped:

| | Packets | Workers' CPU-seconds |
|---|---|---|
| As it is | 517,000 | 54.2 |
| No MTU search | 489,000 | 52.4 |
| One acknowledgement for ten packets | 480,000 | 52.6 |
| Gathering the limiter's turns into one write | 512,000 | 54.6 |

[transport-cpu.md](transport-cpu.md) takes it from here, with shared connections and a charge for each dial.

### Requests overtake pieces

The limiter gave every stream a turn, so behind 600 queued replies a worker's own request would wait 3 s, and its deposit
many times that. Pieces now share one turn among them. The gain is not shown. With 60 workers half of the mappers had
committed at 6.2 and 7.3 s, against 8.6 and 8.0 s, but the jobs took 21.8 and 23.9 s against 23.7 and 21.2 s. With 200, one
run each took 61 s against 94 s, under a load that swamps the difference.

### Its known gaps

While a ticket lasts, its bearer may ask for the same piece again and again on up to 512 streams, which takes most
of a holder's uplink. That can cost time, and cannot change a result. A piece broken off halfway is fetched from its start.
