# Large QUIC packets, where both ends have jumbo frames

- **Problem.** A packet costs about the same CPU whatever its size. Through a tunnel with large frames, as between rented machines, a byte in QUIC's packets of 1,200 bytes cost 17.1 ns at both ends together, against 2.3 by TLS. That was the largest cost of a run of 20 TB.
- **Decision.** A worker reads the MTU of its route to the grid. If that is 4 kB or more, it offers its peers packets of that size, up to 16,000 bytes, and under an upload limit up to 5 ms of it. A connection uses the smaller of the two offers from its first byte.
- **Result.** In a spike, a byte through the tunnel cost 4.3 ns at 8,900 bytes and 3.1 at 16,000, and one over loopback 1.1 in place of 2.4. A job's UDP packets fell from 526,000 to 48,000.
- **Status.** Current, on Linux. Other systems keep 1,200 bytes.

| Option | Why not |
|---|---|
| A setting of the grid | A grid of homes and laboratories has no right value, and a wrong one stops the shuffle. |
| Probe every connection | A search takes four probes and 50 kB each way, where a pair of homes exchanges 200 kB in all. |
| Probe only from machines with jumbo frames | The same cost on loopback and in a cluster, where many connections carry less than their probes. |
| 1,452 bytes in homes | It saves 0.8% of the bytes, and PPPoE and tunnels drop such packets. |
| 59,000 bytes | quinn panics from 16 KiB. |

A home offers 1,200, so it is sent no large packet and no probe. Where both ends are wide and the path between is not, QUIC's loss probes are small and get through. After four bursts of lost large packets it falls back to 1,200, and a minute later searches for the path's real size.

Three other numbers had assumed small packets. The first congestion window must be ten packets, since QUIC's own two would each wait for a delayed acknowledgement. The allowance for random loss is counted in packets. And a batch for the kernel must stay under 64 KiB.

On loopback the lab's workers get large packets too, unless their line is under 6.4 Mbit/s. So `pilot` keeps small ones, and `miniature`, whose uplinks are not scarce, does not.
