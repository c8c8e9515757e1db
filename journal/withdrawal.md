# A notary that cannot work withdraws

- **Problem.** A notary with a hung disk kept its session, took on seals and never finished them, showed as ready, and had
  honest workers' outputs made again. One that was cut off from its peers held each client for 30 s.
- **Decision.** A notary probes its own disk and its own reach. While either fails it stops its runner and refuses
  requests, so that everybody else sees the one failure that they already handle: a death.
- **Result.** Either fault costs the job that meets it about what a dead notary costs, and later jobs less.
- **Status.** Current, but [store-over-https.md](store-over-https.md) has the present rule for a notary that stops answering.

## Measurements

Three notaries and five workers on one machine, 20 Mbases, seconds from `job submit` to finalized. The fault comes just
before the first job. Without one, a job takes about a second. One run each. Three more on a later build
gave at worst 7.6 s for the first job with a dead notary, 3.8 with a frozen one, and 9.3 with one cut off.

| Fault of one notary | Before: first job, second job | After |
|---|---|---|
| Dead, and silent (`SIGSTOP`) | 9.0, 5.7 | 8.6, 5.6 |
| Its file system frozen | not done after 150, 86; five outputs made again in each | 3.8, 0.6; none made again |
| Cut off, but answering HTTP | 37, 34 | 9.7, 0.5 |

Once it has withdrawn, a notary is cheaper than a dead one, because it refuses at once and nobody waits for a timeout.

## Options

| Option | Why not, or why |
|---|---|
| Shorter timeouts in clients, workers and the scheduler | Three mechanisms, and each must tell a hung notary from a busy one from outside, where they look alike. |
| The scheduler ranks notaries by their recent work | It helps no client, and the sick notary still blames the workers. |
| The process exits, and systemd restarts it | A process with a write to a frozen disk cannot exit. And it could no longer say what is wrong. |
| It drops its runner and refuses requests (chosen) | The runner already promises that being dropped is a crash, so neither it nor the scheduler changed. |

## Not withdrawing by mistake

Withdrawing throws away the notary's attempts, so a false alarm under load could feed itself.

- **A slow disk is judged against the others.** Each notary syncs one block twice a second, and its answer to a ping says how
  long that takes. It withdraws after 3 s only if enough others take under a second to carry on without it. When all disks
  stall together, as on shared storage, all wait, for up to 15 s. By hand, with all three frozen, a submission waited out 10 s, and
  was refused after 25 s as if they had died. Notaries that keep the store in a bucket do not ping
  each other, and have only that longer limit.
- **A missed ping alone proves nothing.** Pings share a connection with copies, and were lost for seconds on a 4 Mbit/s link
  that was catching up. So a notary that still sends data counts as within reach. Likewise a transfer is broken off only
  when it has stood still for 2 s *and* a ping was missed meanwhile. Before that rule, a request sent just as its notary
  restarted waited for 30 s.
- **The last notary standing stays.** To itself, being cut off looks like being the only survivor. So being cut off stops
  uploads, and only a bad disk stops downloads. At first it always gave up its session too, and the test of a long outage
  failed: with nobody left to try, `job explain` could no longer say what the job was waiting for. It now asks a coordinator, and
  leaves only if enough others are online to carry on.

A notary that reaches its peers but no coordinator loses its session by itself. It now holds an upload for 5 s at most, and
shows as not ready.

## Testing a hung disk safely

The tests freeze a real ext4 file system on a loop device. A process that writes to it cannot be killed until it thaws, so a
test that crashed would leave that behind for good. A separate shell therefore owns the mount, and thaws it when its input closes.
`lab torture` does the same where it runs as root, and also replaces every notary's disk in turn, believing only `cluster status`.
