# Fetching over home links

Every figure here comes from one 32-core machine with a load average of 80 to 270. Counts of packets and bytes are sound.
Times show little, and should be taken again on a quiet machine.

## Rules, and why

- **No deadline on a transfer.** A 2 Mbit/s uplink shared by 200 gives each 1.25 kB/s, honestly. A transfer fails after
  10 s of silence, or below 128 bytes a second. The last few of an attempt are asked of a second holder after 3 s of
  silence, ([0.7 s](tail.md) if little is owed) or if a worker sends under 20 kB/s. A sole holder that crawls for two minutes draws a complaint.
- **Complaints wait seven beats.** The coordinator takes up to six to give a dead holder up by itself. Any sooner, each
  death would bring a complaint from every reducer.
- **A piece is asked for by name**, and not by root. When a lie in 3 pieces is corrected, the other reducers find all
  their names in hand and answer from memory; a test counts 0 pieces fetched and no run for those, and 1 for the rest.
- **Urgency is a time.** An audit counts as assigned 10 s later than it was. A strict priority would starve it on a worker
  that is never idle, and silence in an audit costs a notary's run.

## Where the time goes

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

## Requests overtake pieces

The limiter gave every stream a turn, so behind 600 queued replies a worker's own request would wait 3 s, and its deposit
many times that. Pieces now share one turn among them. The gain is not shown. With 60 workers half of the mappers had
committed at 6.2 and 7.3 s, against 8.6 and 8.0 s, but the jobs took 21.8 and 23.9 s against 23.7 and 21.2 s. With 200, one
run each took 61 s against 94 s, under a load that swamps the difference.

## Known gaps

While a ticket lasts, its bearer may ask for the same piece again and again on up to 512 streams, which takes most
of a holder's uplink. That can cost time, and cannot change a result. A piece broken off halfway is fetched from its start.
