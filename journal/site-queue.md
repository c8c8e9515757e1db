# A full link at the site looked like a full line at home

- **Problem.** [The governor](governor.md) times probes to the notaries, and yields to any queue on the way. An upload keeps the site's link full, so every worker cut its uplink to the least rate, 12.5 kB/s, until the upload had ended.
  No shuffle could overlap an upload on a scarce link, and the scheduler measured every line as slow.
- **Decision.** Workers tell an introducer the waits that they see. It tells them the wait that two thirds of the networks share, and each leaves that out.
- **Result.** In a small real `commons`, traffic between workers during the upload rose from under 1% of the uplinks to 9%, and the job went from 190 s to 153. Those are single runs on a busy machine.
- **Status.** Current. The code is in [`governor/site`](../crates/core/governor/src/site.rs).

## How we knew
[Copies of splits](split-copies.md) that take a second did not arrive in a minute. With `ASSAY_LOG=assay_runner::peers::line=trace`, a worker's probes waited 65 to 80 ms on the way up throughout, and its rate stayed between 12,500 and 31,000 bytes a second.
The simulator has no governor, and `homes` has no limit on the site's link. So only `commons` could show it, and it was one reason why the simulator was 45% too hopeful about that.

## The options
Only the last was built.

| Option | Why not |
|---|---|
| Keep the site's queue empty, by a limit below its link | A notary can pace what it sends, but a client's parts arrive in bursts. It needs a declared link, and other traffic at the site defeats it. |
| Time a second path, to a peer | A new connection's shortest round trip may be taken while the owner's queue is full. |
| Ignore probes while the site says that it is full | The worker would not yield to its owner for hours. |
| **Compare workers** | One worker cannot tell whose queue it is, but many can. |

## The rules, and their reasons
- **A worker that is sending much reports only a short wait.** If queues of the workers' own making counted, each would let the others make longer ones.
- **One that has not seen the site empty in five minutes reports nothing,** since it takes the standing queue for a part of the path.
- A network has one say, a sender must have shown its address, and six networks are needed.
- The estimate is the highest of the last two seconds. Reports are a third of a second old, and each probe that met a peak would halve a rate.
- The waits are two bytes after a signal's body, which 0.8.0 takes for padding.

It did not cost the owners anything in `lab bench homes --workers 30 --bases 600M --legs calm`: their packets waited 34 ms at the 95th percentile, against 51 before, and the job took 64 s against 65. That is one run each, on a busy machine.

## What is left
- A worker that joins while the site's queue stands leaves it out twice. Until the link has a pause, it lets its own queue grow as long as the site's.
- Workers of 0.8.0, those without UDP, and those of a grid with under six networks still yield to the site's queue.
- Whoever has twice as many addresses as there are busy workers can make the governors ignore a second of queue.
- No process test covers it. The estimate, the gauge and the introducer each have a unit test.
