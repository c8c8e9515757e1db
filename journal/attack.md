# An attack from the documents and the code

A review by somebody who had written none of it, playing colluding workers with many identities, a stranger, and a
client with a narrow token. It was made by reading. Each attack that worked was then mounted in a test, seen to
succeed, and fixed, except where this page says otherwise. Results from `assay-sim` are simulated.

No way was found to finalize a wrong Tidewater result, for a worker to have an honest one convicted, to lose an
acknowledged job, to get in without papers, or to leave the sandbox. **What broke was progress:** one worker could
fail a job, or hold it up for ever, and never be convicted. The simulated liars had all misbehaved *within* an
attempt. None had misused its session, and the scheduler believed too much of an inventory.

## What worked

| Attack | Effect | Fix | Test |
|---|---|---|---|
| A table whose first count wraps to 0. It takes 127 particular bits, so random damage had never found it. | `ilog2(0)` panics in the seal. Notaries give up 26 times, and **the job fails**. | The decoder rejects it. In depth: a panic in a seal is a broken seal; an output that notaries cannot read is judged after 13 tries; no job fails over a task whose inputs may yet be replaced. | `counts.rs`, the first in `sim/tests/attacks.rs`, and the notary's `seals.rs` (written with the fix) |
| Withhold an output, and rejoin every second. | Each inventory makes it available again, calls off its restoration and wipes out the complaints: **a stall for ever**. | A new claim to hold an output is believed 3 times a task. | `attacks.rs` |
| The same, by showing a spent ticket and answering again. | The same. | A leader adopts only earlier leaders' tickets, each once. | `attacks.rs` |
| Commit a table 1,000 times too large, and serve it just too fast to be complained of. | A notary's patience grew with the claimed size: 1 TB bought 2.5 years. | Sizes count up to 4 shares of the job's input, or 64 MiB. Once half a stage is read, patience follows those reads. | `attacks.rs`, two tests |
| Be drawn for a full audit, then keep displacing one's own session. | The account is always about to return, and the audit waits **for ever**. | One absence is waited out. | `attacks.rs` |
| List 200,000 invented jobs in an inventory. | As many replies. Two such lists at once outrun a gateway's queue of 250,000, which breaks its link. (The replies were counted; the break was not staged.) | 64 replies an inventory. Repeated tickets are struck out before their signatures are checked. | `attacks.rs`; the tickets have none |
| Claim every task's output before it exists, and report it dropped, five times. | Every task has "failed" five times, and **the notaries run the whole job**. | A claim must name the ledger's root, and is counted as above. | `attacks.rs` |
| Sign the true root, and attach another table. | A dispute, so a notary's run, and no conviction: the root was true. | Only the root's own table is evidence. Any other makes the answer stale. | `ledger/tests/rules.rs` |
| Have mappers caught in turn while a notary judges a reducer. | Its findings go stale, and 29 of them fail the job. | A finding that was overtaken by a replaced output is not a failure. | none: by reading only |
| No attacker: a scratch disk changes a sorted run. | An honest worker signs a wrong root, or a notary convicts one. | Runs are checked as they are read back. What that costs a spilling sort was not measured. | `sorter/run.rs`, written with the fix |
| No attacker: a pardon is delayed in a frozen coordinator. | It lifts a later suspension. | It carries the number of convictions that the operator saw. | `rules.rs`, written with the fix |

Afterwards three workers misused their sessions at random, up to ten times a second each: rejoining, replaying
tickets, claiming and dropping outputs, and complaining of everybody. All 3,000 seeds finalized rightly; 200 run with
the tests. With the limit on claims taken out, seed 123 is the first to stall.

Two wrong turns on the slow table. After the cap on sizes the job still stalled: the restoration was hedged, and the
dripper, whose inputs were at hand, won the race. Sending the task straight to a notary made both tests fail, as the
notary then had to fetch the mappers' pieces, from the same dripper. Now a task that has kept a notary waiting is not
raced for merely lagging.

## What the review left

The review left these unmounted and unfixed. Each now has a test, which was seen to fail with the fix taken out.

**A full audit's risk was understated.** `tasks × f^(d+1)` took the producer for a fair draw, and each task for one try.
We mounted the attack on the real ledger: colluders produce the task, knock one honest auditor off where that helps,
and give up the producer's account whenever the draw is against them, up to seven times. With `f` = 0.1 and two
auditors, over 4,000 jobs of one task:

| | Chance of a wrong result |
|---|---|
| What the receipt used to say | 0.001 |
| Measured, under the old rules | 0.170 |
| Measured, now that every second retry takes one more auditor | 0.065 |
| What the receipt says now ([`risk.rs`](../crates/dataflow/src/risk.rs)) | 0.074 |

The price is one more run a task at the default terms (7 for 1,000 tasks), and three more for 13 tasks at `f` = 0.2. Two
other ways were only thought through. Drawing the producer as well would save a run, but gives up placement by room and
locality, and a producer that declines is drawn again. Giving a task to a notary after so many tries lets that many
accounts, burned before a shuffle, put a whole stage on the notaries.

| Hole | Fix |
|---|---|
| 1,000 idle identities of one account got 17 of 20 mappers, among 20 accounts (simulated). | An account's second worker comes after every other's first. They get 1. |
| A reader with over eight crawling transfers, or a third holder that it never asked, neither hedged nor complained. | After two minutes it asks the next holder regardless, and complains when none is left. |
| Clients that never finish filled an HTTP server. | The address that holds the most yields. A quota would have shut out an institute behind one NAT. |
| A worker's allowance started afresh with each session. | It is kept by key until it has been made up, and a frame is paid for before it is read. |
| A table could claim, and pour onto a notary, 256 times the whole job's packed input. | Beyond 64 shares, two auditors must agree first. |
| A module ran on for up to ten minutes after its attempt. | wasmtime's epochs stopped it, and [now its fuel does](sandbox.md). |
| Tickets lasted as long as their job. | They last 15 minutes by the grid's clock, and the leader renews those of open attempts. One rule covers convictions and ended attempts, with no list to send to 25,000 holders. |
| Any submitter could cancel any job, or take over its upload. | Both belong to a token's name. |
| A bad module sent through the raw API failed its job. | A notary vets it before signing for it, and the coordinator vets the parameters. |
| A coordinator with a damaged ledger would not start. | It sets the files aside, and is then one more empty disk to the [gate](rejoin.md). Files whose checksums hold are never set aside, or one bad upgrade would empty every member. |

Two wrong turns. Having a notary *run* a task whose table is outsized needs no luck, and we built that first. Both tests of
the slow table failed at once, for the reason given above. And vetting passed every module at first: the lab wraps the
catalog, and its wrapper had kept the default.

## Decoders

Every place where bytes from elsewhere become a value, and the property test that feeds it. Those marked new had none.
None of them found a fault.

| From | Decoded | Test |
|---|---|---|
| workers, strangers | session frames, questions and replies | `no_content_makes_a_decoder_panic` |
| | tickets, queries, deposited tables | `no_request_makes_a_decoder_panic` |
| | pieces on the wire | `a_transfer_is_cut_at_its_first_wrong_chunk`, `no_claimed_size_upsets_a_decoder` |
| | k-mer pieces, tables, shards, digests | `damaged_pieces_are_used_or_rejected`, `extreme_counts_weights_and_gaps_are_used_or_rejected` |
| | passes | new: `an_altered_pass_is_refused_without_panic` |
| clients | pipelines | new: `a_pipeline_is_refused_or_its_readers_and_writers_agree` |
| | modules and their parameters | `a_mangled_module_runs_or_is_rejected`, `mangled_parameters_run_or_are_rejected` |
| | FASTA and FASTQ, lines, pipeline files | new: `mangled_text_is_cut_or_refused`, `any_text_is_cut_between_its_lines_and_loses_none`, `a_mangled_pipeline_file_is_refused_or_valid` |
| | hashes, ids, invitations | new: the two `no_damage_to_a_…` tests, `a_mistyped_invitation_makes_no_panic_and_half_of_one_is_refused` |
| the grid, to a client | receipts; listings | `spliced_receipts_are_refused_without_panic`; new: `no_damage_to_a_listing_…` |
| trusted nodes | Raft's messages; the store's | `no_bytes_make_a_decoder_panic`; `no_request_panics_or_stores_wrong_bytes` |
| our own disks | snapshots, shelves, packs, tallies, stored tables | a test beside each |

Not fuzzed, since each is a derived decoder or reads only the operator's own words: JSON bodies, the gateways' link to the
leader, a notary's replies to runners, configuration files and flags.

## What works still

None of these was mounted. The [threat model](../docs/threat-model.md) owns up to them.

- **Stalling accounts put tasks on the notaries.** Five can do it to any task that they are given. An auditor that is late
  with inputs from workers is replaced by a notary, so by arithmetic 2% of accounts can put 11% of tasks there at `d = 6`.
- **Once every account is busy, free identities still attract more work.** They look just like a room full of PCs.
- **An auditor can learn the root** if its machine also reads that output for another task. A lazy one counts as hostile.
- **Floods.** Each key has its own allowance, at each coordinator. QUIC handshakes were not [shared by address](door.md) until later. Complaints
  by two accounts cause 16 restorations a minute.
- **A notary with the wrong tally secret** refuses to start only if the fingerprint beside it in its configuration
  differs. One that does start cannot pass a lie or convict anybody, since its
  tallies have other names, but it cannot seal shards of tables that the others sealed, nor they of its.

## What failed

| Attack | What stops it |
|---|---|
| Change a byte that no tally covers: a header, padding, a piece boundary, a spectrum, a degree, a hash. | The seal writes the output again from what it decoded, and compares every byte of every piece. |
| Make a k-mer weak, or move it to another piece or bucket. | The witness is tallied too, the bucket is in the item, and each piece has its own range of buckets. |
| Give a shard another spectrum. | Its lines are items, implied by the proven table. |
| Have a lying mapper's piece make honest reducers differ, by way of the secret hash factors or the room. | Ties are broken by the k-mer alone; a collision only ends a stretch early; every overflow is one of a sum, whatever its order. |
| Send a piece that tallies rightly and is still rejected, so that a seal breaks with nobody to blame. | Diagnosis and reducer share one decoder, and equal tallies bound the weights. |
| Get a proof carried over to another root, or a listing of replaced outputs. | Findings name their root, key round and revision. A replaced output loses its seal. |
| Convict a worker for a run on inputs that were then replaced. | Testimony is struck off when a piece changes, and a notary does the comparing of tables. |
| Make a runner sign a manifest that it did not read, or a copied output as its own. | No news is taken between the last piece and the manifest. Only its own runs are remembered. |
| Lie about a piece's length. | The tree's last chunk pins it. |
| Vouch without being drawn, twice, or for one's own account. | The ledger counts drawn accounts only. |
| Have the store delete a running job's input, or a result. | Only a linearizable word that the job has ended deletes, and the listing is saved before it can be said. |
| Use another's ticket, a pass for another job or use, or a read token to write. | Bearers are bound to the connection's key, and a handler cannot get the ledger without naming a scope. |
| Add, link or edit a file in a result, or its receipt. | One encoding, a pinned listing, and a walk of the folder. |
| Write a module that ends differently on two hosts. | No floats, threads or imports; depth and fuel are counted; a host's refusal is never shown to the module. |

Not reviewed: `replica` (it has its own model check), the FASTQ parser and the vectorised scan, the dashboard's page,
and the insides of wasmtime and iroh.

## A second round

Two more independent reviews took the parts left out above, and all that had been written since. Neither found a way to a
wrong result, an honest worker's conviction, a job lost within the fault model, an entry without papers, or out of the sandbox.

| Found | Mounted | Closed by |
|---|---|---|
| A withholder changes its address every second, which wiped its readers' record of its failures. Nobody ever complained, and the job stalled for good. | on real processes | Failures outlast a move. |
| Three ways to stall or steer a spot check. | two of them | [spot-checks.md](spot-checks.md) |
| Restoring every coordinator from backups of different ages forked the ledger. | with whole members | [rejoin.md](rejoin.md) |
| One bad sector in a pack hid whole files, and ended every round of repair. After a passing fault, pruning dropped what had not been read. | the first | It costs only the objects in it, and such a pack is not rewritten. |
| Just after a failover, full audits were drawn from whoever was back first. | no | They wait for the rest. |
| One IPv6 /48 counted as 65,536 parties at an HTTP server. | against its seats | It counts as one. |
| Six keys with tickets, which never read, took 885 MB of a holder's memory. | on a real process | [buffers.md](buffers.md) |
| A holder that had just restarted took any ticket, as its clock began at 0. | on real runners | Callers wait for its first welcome, for up to 15 s. A volunteer's own clock is never asked. |
| A new leader adopted an expired ticket, and renewed it. | simulated | It ends the attempt. Tickets are renewed with ten minutes left, so running tasks survive a shorter outage. |

Each fix has a test. The two stalls on real processes were mounted again, and their
jobs, which had been stuck after 420 s, finalized in 4 s and 1 s.

The simulator had issued every ticket at time 0, and begun each leader's clock there too, so none ever expired. Now it keeps the
date, and delivers renewals.

Neither round reviewed the relay, S3 or most of the client.

## Getting in, the sandbox and the client

Another reviewer read the relay, the bucket import, the client, the setup, the dashboard, the tunnels and the sandbox, and those
parts of wasmtime and iroh-relay that they lean on. No way was found to get in without papers, to leave the sandbox, to have a
module frame a worker, or to lose a job. Each fix below has a test that failed before it.

| Found | Shown | Closed by |
|---|---|---|
| A Tidewater job's covers were its submitter's to choose. With one audit in place of the seals, a few colluders could have had any k-mers signed for. | The catalog accepted it. The collusion was not staged. | Vetting demands the planner's covers. |
| wasmtime compiles a module's segments and globals into one more function, which admission never saw. Nor did it count `memory.grow`. | See below. | Limits on each, and no arithmetic in constants. The sandbox is now version 2. |
| The relay's library waits for ever for a stranger's key, once the WebSocket is open. | 3,000 strangers with an unfinished frame each: 3.3 GB in the process that held both ends, and all still there 40 s later. | We accept its connections ourselves, into the HTTP servers' seats. The same crowd: 1.2 GB, and hung up on. A member from another address still got in. |
| The relay asked about a member only when it connected. | A revoked one went on using it. | It asks again, with five minutes between rounds. |
| `result verify` named neither the program nor the risk, so a pipeline that writes Tidewater's files could pass for it. Stages' names could steer a terminal. | The verdicts. No such module was written. | It names both. Names are printable, and so is the verdict. |
| Files could clash: `{}1` and `0{}`, `a` and `a/b`, `Receipt.json`. A fetch would write one over the other, or always fail. | They were valid. | [`paths.rs`](../crates/dataflow/src/paths.rs) |
| A second fetch into a folder deleted what the first had gathered, and the first could go on to report success. | The second was let in. | A lock. |

Compiling, on a busy machine with dependencies at `opt-level = 2`. Every notary that judged such a task would have paid too:

| Module | CPU, and memory | Largest now admitted |
|---|---|---|
| 20,000 data segments; 100,000 | 20 s, 700 MB; stopped at 191 s, 1.7 GB | 0.2 s, 34 MB |
| A passive segment of a million functions | 11 s, 2.3 GB | 0.1 s, 35 MB |
| 100,000 globals, each a sum | the compiler panics | refused |
| `memory.grow` 32,000 times: one function, of the 16 that fit | 33 s, 770 MB | 4.1 s, 55 MB |

We then filled a function with each of 265 plain instructions in turn. The dearest, a rotation, took 1.5 s, so a whole module should take some
20 s. Calls that each return 32 vectors took 7 s and 280 MB. Both are still admitted.

What failed: no SIMD float instruction gets past admission (every opcode without immediates was tried). By reading only: the depth counter cannot be
named or made to wrap; an import's URL chooses neither host nor credentials, and `..` is refused; tallies in a bucket that is also open to
imports are still encrypted; a listing cannot lead out of its folder; the dashboard makes only text nodes; secrets are written for their owner alone;
and both ends of a tunnel, and the relay, must sign with a pinned key. What it left open comes next.

### Hogs

Each of these has a test that failed before its fix, or with the fix taken out.

| Found | Shown | Closed by |
|---|---|---|
| Four uploads sent by the drop held all of a notary's memory for uploads. So would two honest clients on slow lines. | A part of 4 bytes was still waiting after three minutes. | After 5 s an upload gives up the memory and goes on into a file ([`hall.rs`](../crates/notary/src/http/hall.rs)). It has 12 hours. |
| Two imports whose news was never read held both turns. | Another submitter was refused. | A pass names its submitter, who gets one turn. An import waits a minute for its client, and 0.1 s more for each slip. |
| The relay ran as the coordinator's user. | It could read every key and the ledger. | A user of its own, with one file. This was tried with the stand-in for systemd, not the real one. |
| One lock was held for every compilation. A task whose module was ready waited for it, on a core that Tidewater could have had, behind 20 s for each other core. | A second module waited for as long as the first took. | A lock for each module. |
| A member could hold any number of connections to the relay. | 12 of 12 were let in. | 8 a key, and 20,000 an invitation, since newcomers' keys are free. |

For uploads we only thought through two other ways. A least rate cannot tell a dripper from a scientist at 1 Mbit/s, who rightly takes
half an hour over 256 MiB. A share for each token leaves two such scientists shutting out a third. With a file, neither needs telling apart, and
a fast upload takes the path that it took before. What the file costs a crowd of fast clients was not measured.

By reading, compiling could never stall a job without end: cores go to the oldest attempt, and Tidewater never enters the sandbox.

Two limits are still missing at the relay. iroh-relay's rate limit is one figure for every connection, set before the key is known. It would
have to suit a notary, and a hostile member would multiply it by its connections, so it would only ever slow the notaries. And the library opens the UDP
port itself and accepts every handshake: its `accept_conn_limit` is not implemented. Either limit means writing that part of the library anew.

## The ledger, the scheduler and the seals, once more

A further reviewer read all of `ledger` and `schedule`, the notary's office, the fetching of pieces, and the seals with their
formats. It found no way to a wrong result, an honest worker's conviction or a lost job. Progress broke again, mostly at one spot:
**an attempt's clock starts afresh whenever one of its inputs is out of reach.** Each fix has a test that failed before it.

| Found | Shown | Closed by |
|---|---|---|
| Among thousands of mappers one is always being restored, so a reducer that merely stalls is hardly ever late. No trick is needed, only churn. The large simulated fleets had had liars, but no stallers. | Simulated, a fifth of full size, 2% stalling: 1,089, 1,212 and 178 minutes. | Once most of its stage is done, a reducer goes by its age. 183, 190 and 162 minutes; 70 to 75 with liars instead. |
| An auditor complains of its holders once a minute, and is believed. One account holds a full audit **for ever**. Two friends do as much for any staller. | Simulated. | An attempt can have 8 holders shunned. |
| Four stalled restorations whose holders have been forgiven are late but never raced. They use up the stage's hedges, and a fifth staller is never late. | Simulated. | Such a restoration ends when it is late. |
| Two holders take turns to send a little and hang up, or five to be listed. One always looks hopeful, so no reader complains, and across a shuffle nothing else helps. By reading, one account with two keys can be both. | In the reader's plan; not on real processes. | Tries are counted for each piece (`tries.rs`, since [replaced](fetching.md)). |
| Pad most of a mapper's pieces, and the median is padded too. With few reducers, a spot check often reads none of them. | In the draw. | The measure is the pieces that were drawn. |
| The torture's slowest recoveries: one silent auditor cost a task of milliseconds 40 s, and a second 80. | Simulated. | Once most have answered, the rest get 10 s and four times the expected time. |

Then up to 13 colluders were each given a random set of *steady* habits, since random misuse had never kept anything up for long enough.
The old scheduler stalled on 321 seeds before we stopped it. With the fixes all 40,000 finalized, the slowest in 5.7 simulated hours. That
fuzzer left drippers out, as 14 of 3,000 seeds stalled with them in. The next section takes it up again.

The seals' form checks held. By reading, every field has one spelling. Then 39 million tables and shards had up to three
nearby bits flipped, at five values of k, each table growing from the last that passed. The 10.5 million that passed were each just what the
writer makes of their contents. These had no bucket of several blocks.

## Drippers, lost inputs and a follower's death

That review left three things open. All figures here are simulated.

**Can a real dripper hold a job for ever?** Not through the reader. Under 128 B/s a transfer fails, under 20 kB/s it is complained of
after two minutes, and above that it ends. A property test gives the real plan up to four holders, each with its own rate and its own moment to hang
up. In 20,000 cases the piece came, or a complaint went, within three tries a holder. The simulated reader was the weaker one. Now it keeps failures across
bulletins, counts a holder that keeps leaving the list, and as a notary complains of pieces that crawl.

The scheduler was another matter. The fuzzer of steady habits is now a test ([`habits.rs`](../crates/sim/tests/habits.rs)), with holders that trickle at
130 B/s, 19 kB/s and 21 kB/s. It found the first four of these. Each row has a test that failed without its fix.

| Found | Effect | Closed by |
|---|---|---|
| Answer a restoration, which calls off all others, and hang up before the answer is logged. | No failure was counted, and it was first in line for the retry. **One worker held a job for ever.** | Whoever goes has failed at all its open attempts, answered or not. |
| A notary's remaking of an output ended whenever the slow holder was forgiven, after three hours at most. | A run that drippers stretch beyond that **never ended**. | It goes on as a relief, as a worker's did, and its own inputs stay wanted. |
| A holder that was struck off for dripping claimed the output again. | The whole wait, three more times. | No new claim is believed once a notary has failed at the task. |
| A notary's wait for the bytes doubled with each dripper. | Seven waits for three drippers. | Only the guess from its peers' times doubles. A poorer line would be complained of. The next section's rule has replaced this one. |
| Each lost input started a staller's wait afresh, until three quarters of its stage were done. | Five losses for each mapper. | Four waits in all, from when every producer first had an output. |
| When a follower died, its workers left the hat, and colluders were back first. | With half the accounts away, they had 0 of 36 seats. | They stay in the hat, and one that is drawn is waited for once, as before. No draw waits, so flapping holds none up. |

Of 60,000 seeds all finalized, but 33 took longer than the day that the test allows, and the slowest 50 hours. The next section closes that.
The test runs the first 300.

Honest runs are no slower: `tidewater` at seeds 11 to 13 took 1.68, 1.71 and 1.74 hours before, and 1.59, 1.69 and 1.66 after. The reader changed
between the two as well. None of these attacks was mounted on real processes.

## Waits of hours

All figures here are simulated. We traced 13 of those 33 seeds. In nearly all, factors meant for guesses of seconds had been applied to a wait of hours.
670 MB take 3.7 hours on a poor line. A notary or an auditor got four times that, and after one silence an auditor got eight: 30 hours. Tricklers
also raise a stage's mean, of which an auditor got 12 or 24 times. And stallers in a row had 1.4, 2.8 and 5.6 hours for one mapper.

| Tried, on the 171 slowest seeds | Over a day |
|---|---|
| No doubling of the time for an auditor's bytes, and a spot check's claim scaled to the pieces that it reads | 10 |
| Besides, twice a poor line's time for auditors and notaries, not four times | 4 |
| A poor line's time for all, never multiplied | 1 |

Each of those shortens honest waits of minutes too, and none touches the mean. We kept one rule instead: **all factors together add at most an hour to a wait.**
**None of the 60,000 seeds is now over the limit.** Half take about 4 minutes, 1 in 100 over 3.9 hours, and the slowest 18.7. Seeds 15792 and 44087 are
tests of their own, and fail without the rule. It is a measurement and no bound: five stallers in a row at a larger task still take longer.

It has a price. An honest holder under 0.4 Mbit/s, with hours of bytes to send, is now replaced, and in the end a notary runs the task.
Of 16 slow honest grids, all finalized and 13 took just as long as before. With one 670 MB piece and every uplink at 0.2 or 0.3 Mbit/s, 12.7 hours became 15.6,
and 9.9 became 15.1. A full audit of 10-hour tasks took 55 hours, not 50.
`tidewater` at seeds 11 to 13 takes 1.59, 1.67 and 1.56 hours, with the rule and without.

The changes to the simulated reader were checked against the real plan too. It gave up on a holder that had left the list three times, where the real one
also waits two minutes. Now both wait. Every older test passes with the old reader as well as the new.

## The latest fixes

A last reviewer read what the rounds above had changed. It found no deadlock among loans, and no way to a wrong result or past a ticket. Each fix has a test that failed before it.

| Found | Shown | Closed by |
|---|---|---|
| **A crowded door shut out the workers of any grid with a relay.** Their dials come by two paths, and were challenged on both. No test of the door had a relay. | On loopback, 39 and 60 of 60 dials failed. | [One challenge a dial](door.md). |
| The headers of an honest reply added up as "unasked", so a holder was cut off every 4 to 8 GB. | 0.4 to 0.9% on loopback; the cut-off is by arithmetic. | [An allowance for them](buffers.md). |
| Producers announce long tables, send nothing, and every reducer's question waits behind them all at the notary. | In the budget alone: 250 s behind 100 of them. | Only one long frame waits for the pool at a time: 5 s. |
| While a notary read a table, a crowd at the same 2 Mbit/s holder waited past the 10 s at which readers give up. | In the lane alone: 21 s for 1,500 readers, 15 s for 600. | [Notaries go first only while turns are on time](tail.md). |

## An independent attack on the new seals (2027-01-05)

Somebody who had written none of it attacked the new k-mer formats, the parallel reader and users' seals. **No way was found to a wrong
k-mer result, or to an honest worker's conviction.** One was found to a wrong result of a user's pipeline.

**What worked: tallies that outlive their input.** Take an audited stage, and two stages with `seal = "tally"` after it. Colluders fill one audit, so
both seals hold on their lie. They are then convicted, and all three tasks are redone. But what the second stage implies was saved, and cached, under the
task's name alone, on the ground that only one output can pass. So the third stage's seal still went by the lie. On a real notary, with the tests' toy
program, **the false output passed again and the true one was refused.** A full audit must fail first, so this lay within the receipt's stated risk, but
it undid a repair that the ledger had made. Now every seal below an audited stage reads its inputs, as the first one always did, and the same attack
fails. That costs storing those inputs. Naming tallies by their output's root would save that, but would add a question to the ledger for every seal.
`no_seal_below_an_audited_stage_relies_on_saved_tallies` failed before the fix.

**What did not.** These ran once, from scripts that are not kept.

| Tried | Cases | Found |
|---|---|---|
| Segments that no read has, at every k, up to 150,000 in one bucket. Reducer and graph task ran at four sizes of memory and each width of vector. | 3,742 | No two runs differed, and no honest output was refused. |
| Their tables and shards with bits flipped, or frames dropped, doubled, swapped, emptied or relabelled | Up to 30 each | None passed, and nothing panicked. Graph tasks made the same shard of a false table in every run. |
| Poly-A, palindromes, tandem repeats, runs of N, and reads of 0 to 300,000 bases, at every k. Each as FASTA, FASTQ, bgzip and a gzip pipe, on 1 to 4 threads. | 179 | One root each, and the same counts as KMC. |
| Such reads on a grid of real processes, half of them through a pipe, with every task audited | 172 | The reference's root each time. No seal or spot check failed. |
| `assay pipeline check --mutations 20000` on the word count and on kinship, and a reading of their seals | 101,936 lies | All were refused. |

**Two more, [since closed](user-seals.md#a-seals-fuel-is-bounded-for-the-job).** Both needed a submitter's token, and neither changed a result.

- A seal earns fuel for each piece, even an empty one. One output of 2,000 empty pieces held a notary's core for 4.0 s. By arithmetic, a
  shuffle of 2,000 by 2,000 then buys 2.2 core-hours with one byte of input, and nothing limits a job's total.
- By reading: a seal's run is not stopped when its job is cancelled, as a kernel's is. It holds its core until its fuel ends.
