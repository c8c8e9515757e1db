# Places for downloads

- **Problem.** [At 2 TB](runs/first-users-terms.md#2-tb-it-collapsed), 2,500 mappers turned to the notaries at once. Thousands of thin flows filled the site's link, and workers lost their sessions.
- **Decision.** A notary with a limit on its link sends two downloads at once, and one more for each 2 Mbit/s that it has or has borrowed. The rest are told that they are queued.
- **Result.** Behind a full link, the longest wait of a heartbeat fell from up to 9 s to 2.3 s at most. Where the readers had throttled themselves, it fell from 4.6 s to 7 ms, and the link then carries a quarter as much.
- **Not mended.** A link that carries less than its notaries are told still drops a sixth of its packets or more. And nothing here has run on many machines.

## Why the limiter was not enough
A notary's [uplink](../crates/nodes/runner/src/links/uplink.rs) already served its readers in order, and kept 256 requests a core waiting. But what one reader cannot take goes to the next, and a request that has begun no longer counts as waiting.
So nothing bounded the downloads under way, and two things make them many:

- Readers are slow. Workers that see a full link throttle themselves, and then ask for a packet at a time.
- The link carries less than the limit. The limit counts payload, and that run's 1,000 Mbit/s met a link of 950 that counted packets.

## The rule
[`places.rs`](../crates/nodes/runner/src/links/places.rs) has it. No message has changed: a download that waits for a place gets the byte that says "queued", as one that waits for the limiter does. Workers of 0.8.0 know it, and set no deadline after it.

| Who might be starved | What prevents it |
|---|---|
| A small job | Every job has one place whatever the others hold, and a free place goes to the job that has the fewest. |
| A small request | A reply of up to 12 KiB needs no place. Nor do tables, other notaries, or scientists' downloads, which alternate with all the workers at the limiter. |
| Everybody, by one reader | It takes at most half of the places. |
| Everybody, by readers that stall | A download that falls 2 s behind 1 Mbit/s is slow. While others wait, the slow have half of the places. |
| A slow reader | The slow take turns at that half. While they all fit, none is paused, since its worker would have a second notary send the same bytes. |
| Any other request, by those that wait | 4,096 may wait, which is half of the port's connections, and one job takes half of those. The rest are told to come back, which workers also count as queued. |

## Measurements
[`downloads.sh`](../crates/nodes/notary/examples/downloads.sh) puts one real notary behind `tc tbf` with 60 ms of buffer, packets of 1,500 bytes and BBR. 750 readers keep asking for parts of 4 MiB, and give credit at a fixed rate: as many for each Mbit/s as in that run.
Fifty sessions send heartbeats through the same queue. The figures are of 30 s after 20 s, one run each, four at a time on a very busy machine. The paths have no delay of their own, and the readers no governor.

    crates/nodes/notary/examples/downloads.sh 95 target/debug/examples/downloads 100 750 10 0

Each cell has the Mbit/s that arrived, the parts that ended, the share of packets dropped, and the slowest heartbeat.

| Link; the notary is told; each reader takes, Mbit/s | Before | **A place for each 2 Mbit/s** | For each 5 | For each 20 |
|---|---|---|---|---|
| 95; 100; 0.25 | 87, 0, 24%, 4.6 s | **20, 0, 0%, 7 ms** | 9, 0, 0%, 4 ms | 3, 0, 0%, 6 ms |
| 95; 100; 2 | 89, 38, 36%, 8.6 s | **90, 71, 19%, 0.7 s** | 44, 44, 0%, 3 ms | 14, 14, 0%, 7 ms |
| 95; 100; 10 | 90, 37, 25%, 2.0 s | **90, 68, 22%, 1.2 s** | 90, 82, 19%, 1.2 s | 71, 63, 0%, 10 ms |
| 50; 100; 10 | 47, 2, 41%, 9.2 s | **47, 24, 28%, 2.3 s** | 47, 43, 22%, 2.1 s | 47, 42, 15%, 1.2 s |
| 95; 85; 10 | 85, 80, 0%, 16 ms | **85, 77, 0%, 14 ms** | 84, 79, 0%, 13 ms | 61, 54, 0%, 8 ms |
| The same with 100 readers, and 100 older ones that never read | 85, 79, 0%, 16 ms | **85, 80, 0%, 16 ms** | 82, 71, 0%, 20 ms | 0, 0, 0%, 11 ms |

Fewer places protect little more, and leave the link idle for slower lines. A worker shares its line among three notaries, so a home of 10 Mbit/s gives each about 3. Hence 2.

**A notary should be told at most nine tenths of its link.** The fifth row needs no places at all, and in the third no number of them stops the losses, unless it leaves the link idle.

On a whole grid, 30 workers of 0.8.0 on lines of 10 Mbit/s ran 60 mappers from two notaries that shared 12 Mbit/s. The job took 96 s twice before, and 95 s twice with places. The notaries sent 38 MB each time, and no attempt was given up.

## What it costs
- Readers that all take under 2 Mbit/s from each notary no longer fill the link.
- An attempt that stalls wastes a place for 2 s, and twice before its later requests count as slow. The last row's 100 thus cost the run 14% of its bytes, before the measured time, and with six places all of them. Each needs a task of that job.
- A reader that takes just 1 Mbit/s keeps its place, so such readers can leave half of the link idle. Older attempts could already take all of it.
- What a socket has taken counts as sent. Readers that give all their credit at once, for parts that fit the sockets' buffers, are therefore bounded only by the limiter.

## Options that were not built
| Option | Why not |
|---|---|
| Refuse all beyond the places with `Retry-After` | A free place would stay empty until somebody happened to ask, and neither the oldest attempt nor a small job would go first. |
| Add places while the limiter has rate to spare | That is the old behaviour. It has rate to spare exactly when the link is overloaded. |
| Stop counting a download once it is slow | If all are slow, the flows again grow without end. |
| Cut a slow download off | Its reader would count that as a failure. |

## Wrong guesses
- Our first queue was on the sender's own interface. It dropped nothing even before the change, since Linux then holds the sockets back. A router cannot.
- We expected few flows to end the losses. With BBR, seven flows on a link of half the stated rate still lose 15%.
