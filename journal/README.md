# The journal

The journal says why assay is built as it is. Each design decision has one entry: the problem, the options with their numbers, what failed, and the wrong guesses.
An entry opens with a summary, whose **Status** says whether the decision still holds. The rest records what was true when it was written.
The glossaries of [the manual](../docs/glossary.md) and of [the code](../contributing/glossary.md) explain our words.

Begin with the twenty entries below. After them come [all decisions by subject](#all-decisions), [runs and checks](#runs-and-checks), and [designs that we replaced](#replaced-designs). Bugs have [an index of their own](bugs/README.md), by area.

## Twenty entries to read first

**Right answers from machines that lie**

1. [Why notaries and seals](why-seals.md) shows why no sample of re-runs can find one wrong task in 400,000, and how a secret checksum finds it.
2. [Lineage](lineage.md) shows how to redo only the work that a lie touched, without recording millions of pieces of data.
3. [The sandbox](sandbox.md) explains why a stranger's program must be unable to tell one honest PC from another, and how WebAssembly is made to ensure that.

**Carrying on when machines fail**

4. [Coming back with an old disk](rejoin.md) explains how Raft loses confirmed writes after a restore from a backup, and what a server must do before it votes again.
5. [One rule for slowness](slowness.md) shows how fixed timeouts both punished honest workers and let hostile ones stall, and what replaced them.
6. [A deadline that no worker can move](backstop.md) tells why we stopped mending stalls one by one, and proves that every job ends.
7. [Room is granted before it is written](grants.md) tells how five mechanisms that guessed at free disk space let jobs deadlock, and how one reservation ended that.

**Making 20 TB fit through one link**

8. [Where the time goes](where-time-goes.md) traces a large job's time to the operator's inbound link, and so shows that only sending fewer bytes can gain much.
9. [Grouping reads](grouping.md) uses the fact that a count ignores the order of its reads, to send an ocean sample in 0.38 of the bytes while the upload can still resume.
10. [The packed witness](packed-witness.md) shows that a checker need not download an output which it can rebuild, and what that costs in CPU.
11. [Keeping the input on volunteers' PCs](split-copies.md) compares two designs, both built, for a job that lasts longer than most of its volunteers stay.
12. [Plain QUIC between workers](peer-to-peer.md) explains why a library made for a few long connections failed at millions of short ones, and how little it takes to cross home routers.

**What failed, and what we got wrong**

13. [Our worst guesses](wrong-guesses.md) has four that steered whole releases. Each time, the measurement left out what would have contradicted us.
14. [Terabytes behind a real 1 Gbit/s](runs/first-users-terms.md) follows a run that collapsed on real machines although it had worked in the simulator, and the mends that let the next one end.
15. [Climbing to twenty terabytes](runs/twenty-terabytes.md) records what broke at 1, 4 and 20 TB, with the runs that stalled. [Two later tries](runs/twenty-terabytes-unaided.md) failed in ways that no small test had shown.
16. [A full link that looked like a full home line](site-queue.md) shows how a congestion control that was right for each worker throttled all of them at once.
17. [A seal with no witness](seal-without-witness.md) works out a sum-check proof that would cut the simulated wait by over a quarter. It was prototyped, and is not in the product.
18. [Paying for grouping](cheaper-trust.md) accounts for the trusted side's CPU step by step, and for an aim that we missed.
19. [Porting bwa and Prodigal](newcomer-port.md) shows that a ported program can run cleanly, be proven, and still write wrong files.
20. [A grid runs one format](one-format.md) shows the cost of running four formats at once: most bugs that a round of fixes caused lay where two of them met.

## All decisions

### Proving a result

| | |
|---|---|
| [why-seals](why-seals.md) | The main decision: why sampling cannot keep the promise, and what does, with a small example. |
| [kmer-seals](kmer-seals.md) | What a seal checks, and why that leaves a liar no room. |
| [joint-seal](joint-seal.md) | One seal for a table and its shards: why only one result passes, and whom a broken seal accuses. |
| [packed-witness](packed-witness.md) | Whole paths on the wire: a notary takes in 40% less, and makes each large shard itself. |
| [seal-without-witness](seal-without-witness.md) | The argument for a sum-check proof in place of the witness, and what two checks found in it. It is not built. |
| [lineage](lineage.md) | Redoing only what a lie touched, with no piece in the ledger. |
| [spot-checks](spot-checks.md) | Catching a lying mapper for a twentieth of the bytes of an audit. |
| [output-limits](output-limits.md) | Leaving a liar no room to pad an output, or to spell it in another way. |
| [reads-of-unproven-bytes](reads-of-unproven-bytes.md) | Why a full disk counts against the output that was being read, and what that costs when the disk is honestly full. |
| [notary](notary.md) | Tallies, their secrecy, and serving the input. |
| [tally-groups](tally-groups.md) | The notaries add up the input's tallies once between them, and not once each. |
| [content-sums](content-sums.md), [unpacked-sizes](unpacked-sizes.md) | Checking that the parts hold what was read, and planning by what a part holds. |
| [narrowed-draws](narrowed-draws.md) | Keeping full audits off the operator's link. |
| [receipts](receipts.md) | Receipts that no byte can slip past. |
| [parents-risk](parents-risk.md) | How a receipt carries the risk of the results that its job read. |
| [stated-sound](stated-sound.md) | Refusing input that an old release may have misread, unless its submitter vouches for it in the receipt. |

### Users' own programs

| | |
|---|---|
| [sandbox](sandbox.md) | WebAssembly whose outcome is the same everywhere. |
| [wasi](wasi.md) | Existing programs as kernels: WASI, floats in integer code, and tasks of an hour. |
| [user-seals](user-seals.md) | Running a stranger's check beside the grid's secrets, and noticing when it is unsound. |
| [cheats](cheats.md) | Why random lies cannot test a witness, and what `pipeline check` asks for instead. |
| [kinship](kinship.md) | All-pairs genetic distance, sealed by Freivalds' test, and what the trusted side then costs. |
| [third-pipeline](third-pipeline.md) | Writing a sealed pipeline from the guide alone, and why fuel does not bound a hostile seal's time. |
| [fair-cpu](fair-cpu.md) | Sharing cores by time used, so that a slow seal or kernel delays only its own job. |
| [samples](samples.md) | Sample sheets, pairs and one file a task; a sealed pipeline for distances between samples, and why it does not pay. |
| [long-tasks](long-tasks.md) | A long task is not a slow worker. |
| [scratch-files](scratch-files.md) | Scratch files that cannot tell one PC from another. |
| [packed-parts](packed-parts.md) | Compressing a pipeline's parts. It was built, and is not in the product. |
| [assembly](assembly.md) | Assembly, a job on which the grid saves its operator's CPU. |
| [newcomer-port](newcomer-port.md) | Porting bwa and Prodigal from the guide alone, and a port that ran cleanly and was wrong. |

### Reading and uploading input

| | |
|---|---|
| [intake](intake.md) | Reading the input on every core and every notary, and planning a pipe of unknown size. |
| [one-list-of-input](one-list-of-input.md) | A job's input is one ordered list, whatever its kinds. |
| [archives](archives.md) | Reading tar and zip, which members are left out, and running a program in place of a pipe. |
| [compressed-input](compressed-input.md) | What may follow a compressed stream, and bgzip without its end marker. |
| [unseen-cuts](unseen-cuts.md) | Cuts in a file that no reader can see. |
| [quality-encodings](quality-encodings.md) | Refusing a file whose encoding of qualities is ambiguous. |
| [read-trimming](read-trimming.md) | Trimming adapters and tails of G, beside fastp. |
| [input-fingerprints](input-fingerprints.md) | Knowing a repeated file by its records, and what that costs. |
| [requests-by-content](requests-by-content.md) | Knowing a repeated request by its contents. |
| [sheets](sheets.md) | Sheets as other tools write them, and their checksums. |
| [sources](sources.md) | One job's input from many machines and from public archives, with none of it missing in silence. |
| [what-an-import-believes](what-an-import-believes.md) | What an import may believe of an archive's answers. |
| [import-costs](import-costs.md) | Bounding the memory and disk that an import takes. |
| [grouping](grouping.md), [read-coder](read-coder.md) | Grouping overlapping reads in the client, and coding them against their consensus. |
| [long-uploads](long-uploads.md) | An upload that outlasts the hosts that it began with. |
| [full-link](full-link.md) | Uploads of full-size parts that fill a site's link. |
| [download-places](download-places.md) | How many downloads a notary sends at once, so that they leave the sessions room. |
| [upload-past-slow-notaries](upload-past-slow-notaries.md) | A second lender, and a window that counts only the parts on the link. |
| [every-cell](every-cell.md) | Every cell of a sample sheet is used, kept or refused. |
| [sheets-as-changes](sheets-as-changes.md) | A sample is the lanes that were asked for, and a sheet is one conditional change. |
| [shared-reads](shared-reads.md) | Knowing a partial copy by a sample of its reads: its misses and its costs. |
| [evidence-of-cuts](evidence-of-cuts.md) | Pipes, mates and checksums: the evidence that input is whole, and where none can exist. |
| [advised-commands](advised-commands.md) | Advising only commands that a test has run on damaged files. |
| [warnings](warnings.md) | Each warning of the client, and why it stayed one or became a refusal. |

### Using a result

| | |
|---|---|
| [unitigs](unitigs.md), [merges](merges.md) | Unitigs of a result of any size within a given memory, and adding results without their reads. |
| [lookups](lookups.md) | Proving a count, or an absence, without downloading the result. Downloads that resume. |
| [studies](studies.md) | A study is a list of jobs that only grows, and each version is signed. |
| [study-search](study-search.md), [matrix](matrix.md) | Finding a gene in every sample of a study, with proofs. A matrix of thousands of samples within a given memory. |
| [publishing](publishing.md) | A page for each published result, how its bytes reach strangers, and credit that goes by work. |

### Planning and scheduling

| | |
|---|---|
| [scheduler](scheduler.md) | One path for every event, and the stalls that the simulator found. |
| [early-work](early-work.md) | Mappers and the shuffle run during the upload. |
| [work-in-time](work-in-time.md) | When mappers begin, and how many read at once, where the notaries' link is scarce. |
| [prefetch](prefetch.md) | Side inputs pass from worker to worker during the upload. Parts once did too. |
| [split-copies](split-copies.md) | Three workers keep each mapper's input, so a long job sends it once. |
| [shuffle](shuffle.md) | Choices about the shuffle: keeping spare copies, pushing pieces, the number of mappers, and auditing every one. |
| [widths](widths.md) | Widths that follow the job. |
| [balance](balance.md) | Where a shuffle's time over the floor goes, moving outputs off late uplinks, and the order in which reducers are dealt. |
| [shares](shares.md) | Timing uplinks, dealing a shuffle in proportion to them, its widths, twins, and the last few tasks. |
| [small-reducers](small-reducers.md) | Reducers that are sealed all through the shuffle. |
| [paced-reducers](paced-reducers.md) | Reducers start as the notaries' link can take their outputs, and a departure is no failure. |
| [inflow](inflow.md) | Notaries read only as many outputs at once as fill their link. |
| [piece-tables](piece-tables.md) | Dividing a wide shuffle's piece tables among the notaries. |
| [large-inputs](large-inputs.md) | Sizing tasks by the volunteers' disks, up to 100 TB. |
| [tasks-fit-disks](tasks-fit-disks.md) | Inputs whose size is missing or wrong, and mappers that seem too large for the disks. |
| [idle-cores](idle-cores.md) | Running a large mapper or reducer on the cores that no other task is using. |
| [many-jobs](many-jobs.md) | One submitter whose thousands of jobs stopped everybody else's. |
| [eta](eta.md) | Estimating a job's time left from its bytes, and how far off that has been. |

### Slow, silent and hostile workers

| | |
|---|---|
| [slowness](slowness.md) | One rule for slow PCs, stallers and slow senders, and the end of the regeneration storm. |
| [liveness](liveness.md) | One failure detector and one retry budget, in place of five rules for a silent worker. |
| [two-jobs](two-jobs.md) | Judging a holder that serves several jobs in turns. |
| [seeing-the-waste](seeing-the-waste.md) | Logging what the scheduler throws away, and counting the mappers' runs against a budget. |
| [backstop](backstop.md) | A deadline on every wait that no worker can move, and the mends of the attacks that called for it. |
| [one-sequence-of-rescues](one-sequence-of-rescues.md) | What the two guards share, which tunables were merged, and the rules that could not be removed. |
| [standstills](standstills.md) | Noticing that a job has stopped moving, and making it move. |
| [stall-search](stall-search.md) | Letting a machine look for the next way to hold up a job, and tests that replayed a seed but could not fail. |
| [withheld-outputs](withheld-outputs.md) | Giving up on workers that keep their outputs from the notaries. |
| [cut-off-readers](cut-off-readers.md) | A reader that can fetch from nobody is not believed about anybody. |
| [outages](outages.md) | Telling an outage, which is waited out, from a failure that ends a job. |
| [quarantine](quarantine.md) | Keeping one job's panic from stopping every other. |

### Disk space

| | |
|---|---|
| [grants](grants.md) | Granting room before it is written, so that jobs cannot deadlock. |
| [real-room](real-room.md) | Making sure that room which is granted is really there. |
| [door-queue](door-queue.md) | A queue for uploads that wait for room, so that small jobs cannot starve a large one. |
| [crowding](crowding.md) | Failing a job whose files fit too few disks, on the word of those disks. |
| [eviction](eviction.md) | One order of jobs, in which a write that lacks room evicts later jobs, in place of six states and two timers. |
| [passes](passes.md) | Running a shuffle that is larger than all the disks, and a model of the lines that failed on real machines. |
| [notary-runs-without-room](notary-runs-without-room.md) | Asking a notary for less when it has no room to run a task. |
| [room-search](room-search.md) | A finite store for the simulator, and a search for jobs that wait for each other's room. |
| [shedding-surplus-copies](shedding-surplus-copies.md) | Deleting surplus copies safely. |

### Storing data

| | |
|---|---|
| [store](store.md) | Keeping what cannot be recomputed. |
| [store-over-https](store-over-https.md) | The store as five HTTPS routes, and what it does about a notary that stops answering. |
| [copies](copies.md) | Two copies of the input or three, asking its holders, and what moving a byte costs a notary. |
| [sites](sites.md) | Charging the copies between notaries only where they cross a link. |
| [datasets](datasets.md) | Giving every stored byte an owner, and keeping an input for later jobs. |
| [deletion](deletion.md) | Deleting results, expiring them by age, and quotas, with a ledger that stays bounded. |
| [bucket-evidence](bucket-evidence.md) | Why a bucket's status of 200 proves nothing. |
| [catching-up](catching-up.md) | When a notary is ready, and when a result is lost. |
| [withdrawal](withdrawal.md) | A notary with a hung disk, or without its peers. |
| [slow-notaries](slow-notaries.md) | A notary that is far slower than the others. |
| [many-notaries](many-notaries.md) | Pings and surveys whose cost follows a notary's share. |
| [a-whole-period](a-whole-period.md) | Whatever loses its protection gets a whole period before it can expire. |
| [seen-copies](seen-copies.md) | Saying "all its copies" only of what was seen. |

### Coordinators, backups and restores

| | |
|---|---|
| [replication](replication.md) | The Raft log's speed, failover and disk space. |
| [rejoin](rejoin.md) | A coordinator that comes back with an empty or an old disk, and when five can restart with one dead. |
| [membership](membership.md) | Growing from one host to five and retiring hosts, when any disk may be a backup from a smaller grid. |
| [rotation](rotation.md) | Changing the signing key and the tally secret under running jobs, and what that is worth after a theft. |
| [cold-starts](cold-starts.md) | Why nothing expires after a power cut until an operator confirms. |
| [incarnations](incarnations.md) | One command restores a host, and no overlooked host undoes a whole restore. |
| [restore-point](restore-point.md) | Why a whole restore goes back to the first host's ledger. |
| [complete-backups](complete-backups.md) | A backup is complete when its files have been counted. |
| [deleting-after-a-restore](deleting-after-a-restore.md) | Deleting only on a positive answer, since a restore makes the ledger forget. |
| [revocations](revocations.md) | Revocations that outlast a restore. |
| [standings](standings.md) | Which list decides who is suspended, and what is public, after a restore. |
| [limits-of-restores](limits-of-restores.md) | What no restore can keep. |

### Releases and upgrades

| | |
|---|---|
| [versions](versions.md) | Upgrading host by host, and why auditors who lack a kernel are drawn all the same. |
| [one-format](one-format.md) | Running one format, and only replaying the older ones. |
| [format-5](format-5.md) | Changing what a logged command does, without making replicas differ. |
| [format-6](format-6.md) | The format that the mends of the store's room needed. |
| [older-readers](older-readers.md) | How the ledger knows what an older release has read. |
| [releases](releases.md) | Static programs for three platforms, and what their allocator costs. |
| [self-update](self-update.md) | Updating workers without trusting the grid or the download site. |

### The network

| | |
|---|---|
| [peer-to-peer](peer-to-peer.md) | Plain QUIC through NATs, with an introducer that keeps no state, in place of iroh and a relay. |
| [transfers](transfers.md) | How a piece travels: HTTPS with the operator, QUIC between workers, and a summons in place of a dial. |
| [pieces](pieces.md), [fetching](fetching.md) | Verified bytes, and moving them over home links. |
| [kept-connections](kept-connections.md) | One connection for each pair of workers, used both ways while their job lasts. |
| [large-packets](large-packets.md) | Large QUIC packets between machines with jumbo frames, at no cost to homes. |
| [pass-through](pass-through.md) | How pieces reach and leave PCs that nobody can dial, without being stored on the way. |
| [caps-follow-assignments](caps-follow-assignments.md) | Limiting what passes through a notary without stopping honest workers. |
| [unreachable](unreachable.md) | Placing work around PCs that nobody can connect to, and forwarding their outputs through a notary. |
| [governor](governor.md) | How a worker finds its line's rate, and yields to its owner. |
| [site-queue](site-queue.md) | A full link at the site made every worker throttle itself. |
| [probe-rounds](probe-rounds.md) | Probes from a large fleet would fill a share of the operator's link. |
| [proxies](proxies.md) | Workers dial directly and through a web proxy at once, and say why the proxy failed. |
| [sessions](sessions.md) | Coordinators over TLS on port 443, and what an idle worker costs. |
| [gateway](gateway.md) | Workers' sessions, their heartbeats, and not mistaking a live worker for a dead one. |
| [connection-limiter](connection-limiter.md) | Why a coordinator that fell behind stayed behind, who gets a handshake, and the one eviction rule of all our servers. |
| [rate-limits](rate-limits.md) | One token bucket for every limit on a rate, and how it meets the fair queue. |
| [failover](failover.md) | Trying the next server: clients and notaries ask a second one as well, and workers ask it instead. |
| [client-failover](client-failover.md) | How a client finds a node that works. |

### CPU and memory

| | |
|---|---|
| [kmer-formats](kmer-formats.md), [kmer-speed](kmer-speed.md) | The bytes and the cycles of the k-mer job. |
| [kernel-cpu](kernel-cpu.md) | Faster seals, a faster reference, and why the trusted share missed its target. |
| [full-buckets](full-buckets.md) | Buckets of ten million k-mers: measuring them, and making them cheap. |
| [path-sorter](path-sorter.md) | One coarse pass in place of the reducer's counter, for a quarter of the packed seal's CPU. |
| [seal-loops](seal-loops.md) | The inner loops of the seals and of the client, against the processor's limits. |
| [transport-cpu](transport-cpu.md) | What a QUIC connection costs in CPU. |
| [trusted-cpu](trusted-cpu.md) | Tunnels between notaries, fewer commits, and the allocator. |
| [trimming](trimming.md) | More tries at the trusted side's CPU, and why the aim of 0.65 was missed. |
| [cheaper-trust](cheaper-trust.md) | Where the trusted side's CPU goes once reads are grouped, and why the aim of 0.75 was missed. |
| [memory](memory.md) | A notary that seemed to leak, and what each role holds after 5,000 jobs. |

### Volunteers and web pages

| | |
|---|---|
| [volunteer](volunteer.md), [nat](replaced/nat.md) | The daemon on a volunteer's PC, its limits, a new user's first try, and reaching it. |
| [worker-settings](worker-settings.md), [worker-page](worker-page.md) | Pauses, limits and a data cap that cost the grid little; a local page that only its owner can use, and starting at login. |
| [dashboard](dashboard.md) | A job's page that stays the same size however many tasks the job has. |
| [public-page](public-page.md) | Signing up without e-mail, a leaderboard that accuses nobody, and floods. |
| [acme](acme.md) | One public certificate for several coordinators. |
| [fixed-citations](fixed-citations.md) | A published version keeps its title, authors, licence and DOI. |

### Benchmarks and the simulator

| | |
|---|---|
| [where-time-goes](where-time-goes.md) | The first user's job on a real 1 Gbit/s: each phase, what the machines did, and why the last tasks were last. |
| [yardsticks](yardsticks.md) | Reads of an ocean and a soil, and a benchmark whose upload crosses the operator's scarce link. |
| [homes](homes.md) | A benchmark behind real NATs, on which version 0.2.0 does not finish, and where its bytes went. |
| [four-hundred-homes](four-hundred-homes.md) | Why 400 homes did not finish, and the trials of starvation and of a worker's memory. |
| [long-jobs](long-jobs.md) | Benchmarks that keep links full for minutes, and what they showed before and after the new scheduler. |
| [swarm](swarm.md) | 25,000 real workers, and how a crowd of them connecting at once cost the grid its leader. |
| [large-fleets](large-fleets.md) | 100,000 workers, ten million queued tasks, and a surge of ten times what a grid holds. |
| [many-hosts](many-hosts.md) | Starting a grid on many machines, and checking a result that is too large for the reference. |
| [simulated-network](simulated-network.md) | Running the real reader in the simulator, and how far it agrees with real processes. |
| [simulated-yardsticks](simulated-yardsticks.md) | The first user's job at 1 Gbit/s in the simulator, with the client's real window. |
| [simulator-speed](simulator-speed.md) | Where the simulator spent its own time, and what a coarser model costs. |

### Testing, and the code itself

| | |
|---|---|
| [wrong-guesses](wrong-guesses.md) | The four wrong guesses that steered whole releases. |
| [torture](torture.md) | Holding the grid to its promises from outside. |
| [torture-of-new-paths](torture-of-new-paths.md) | Studies, grouped parts, copies of input and slow notaries under random faults. |
| [lab](lab.md) | Real clusters and real liars on one machine. |
| [admitted-holes](admitted-holes.md) | Judging each hole that the threat model admitted. |
| [admitted-faults](admitted-faults.md) | Every fault that our documents once admitted, and how it ended. |
| [overflow-checks](overflow-checks.md) | Why release builds check for overflows. |
| [libraries](libraries.md) | What is still written by hand, and why. |
| [smaller-house](smaller-house.md) | Untying circles between files, and why the constants of time hardly got fewer. |
| [build-time](build-time.md) | A quicker first build, and a smaller program for volunteers. |
| [test-time](test-time.md) | One queue for all tests, and where their time goes. |

## Runs and checks

| | |
|---|---|
| [baseline](runs/baseline.md) | The price of trust and the cost against KMC, first version against last. |
| [second-round](runs/second-round.md) | The benchmarks of the second round of work against those of the first, run alternately. |
| [third-round](runs/third-round.md) | The third round's aims against what was measured: `homes` finishes, and `miniature` got slower. |
| [attack](runs/attack.md) | Independent attacks: those that are still open, those that are closed and by which test, and those that failed. |
| [attack-on-operations](runs/attack-on-operations.md) | A second independent attack, on deletion, rotation, membership, versions, prefetching, self-update and the public page. |
| [third-attack](runs/third-attack.md) | A third independent attack, on the new transport, sources and archives, WASI, publishing and the backstop. |
| [third-check](runs/third-check.md) | An independent check of release 0.3.0 under faults, and whether the tests that it replaced are as strict. |
| [fourth-check](runs/fourth-check.md) | An independent check of the work during an upload, the shared tallies, and the tests that were put back. |
| [after-the-fixes](runs/after-the-fixes.md) | The torture and the liars after the fixes for 0.4.0, and what such runs did not find. |
| [fuzzing](runs/fuzzing.md) | Coverage-guided fuzzing of the decoders of untrusted bytes: what it found, and which planted bug it missed. |
| [mutation-testing](runs/mutation-testing.md) | Breaking the ledger and the scheduler on purpose, and what no test noticed. |
| [ordinary-days](runs/ordinary-days.md) | Queued jobs, a crowd that comes late, PCs that reboot, and one hot bucket: what each rule gained. |
| [terabytes](runs/terabytes.md) | A terabyte on 800 workers, with and without faults; how three runs with 400 workers collapsed, and what a wide shuffle costs. |
| [twenty-terabytes](runs/twenty-terabytes.md) | 1, 4 and 20 TB on real machines, and what each run broke. |
| [first-users-terms](runs/first-users-terms.md) | A thousand workers behind a real limit of 1 Gbit/s, and how the first such run collapsed. |
| [twenty-terabytes-unaided](runs/twenty-terabytes-unaided.md) | Two more tries of 20 TB that failed, in two new ways, and a fifth of it that ended. |
| [the-links-last-tenth](runs/the-links-last-tenth.md) | The first user's job, simulated after the mends that real machines asked for. |
| [trusted-share](runs/trusted-share.md) | Each step of the trusted side beside its limit. The aim of 0.75 is still missed. |
| [fifth-release](runs/fifth-release.md) | 0.5.0 against 0.4.0, the checks that were made, and those that were not. |
| [sixth-release](runs/sixth-release.md) | Mending the losses and wrong answers of 0.5.0: what the checks found before and after, and the leads that are left. |
| [seventh-release](runs/seventh-release.md) | Mending the stalls and false grants of 0.6.0: what the checks found, what it cost, and what is left. |
| [admitted-faults](runs/admitted-faults.md) | Going through every admitted fault: what the checks found, which fixes broke something, and the planted bugs. |
| [eighth-release](runs/eighth-release.md) | The worst that was left, the fixes that broke something, the last checks, and what all the fixes cost. |
| [first-users-link](runs/first-users-link.md) | Mending the losses of 0.8.0, and the first user's wait on 1 Gbit/s, before and after. |
| [half-the-bytes](runs/half-the-bytes.md) | Grouped reads, packed witnesses and copies of the input, beside the start: the gains, the costs, the checks and the misses. |
| [ninth-release](runs/ninth-release.md) | What 0.9.0 aimed at and what it missed, and its last checks. |
| [ninth-release-benchmarks](runs/ninth-release-benchmarks.md) | 0.9.0 in turn with the round's start and the first version, on real processes: every run, and what got worse. |
| [seal-without-witness](runs/seal-without-witness.md) | A prototype of the seal with no witness: 27% less wait, simulated. Its trusted share is a measured 0.8 to 1.1, so it is not built. |
| [separate-machines](runs/separate-machines.md) | 25, 50 and 100 machines with delay and loss, and twice the notaries. |
| [attack-on-open-uploads](runs/attack-on-open-uploads.md) | An independent attack on the work that is done during an upload: what held, four mends, and what stays open. |
| [check-of-inputs-and-results](runs/check-of-inputs-and-results.md) | An independent check of readers, imports, unitigs, merges and look-ups, against other tools: what broke, and what was tried in vain. |
| [check-of-studies](runs/check-of-studies.md) | An independent check of studies, sheets and trimming, also under faults. |
| [check-of-pipelines](runs/check-of-pipelines.md) | An independent check of audits, scratch files, the seals and the store. |
| [check-before-the-ninth-release](runs/check-before-the-ninth-release.md) | An independent check of the last day's changes, and every script of an earlier bug once more. |
| [new-users](runs/new-users.md) | All three roles tried from the documents alone, and what got in the way. |
| [promises-of-the-ninth-release](runs/promises-of-the-ninth-release.md) | An independent record of what clients got under load and faults, checked against each promise: no wrong answer, and two delays. |
| [readability](runs/readability.md) | Independent readers explain files drawn at random, and the way of one piece: what was misread, and what was rewritten. |
| [study-model](runs/study-model.md) | An independent model of a study, against 10,000 random steps on a real grid. |
| [tenth-release](runs/tenth-release.md) | The checks of 0.10.0: what they found, which bugs our own fixes caused, what the fixes cost, and what is left. |

## Replaced designs

| | |
|---|---|
| [buffers](replaced/buffers.md) | One bound on the memory that peers can take up, under which nobody starves, and why QUIC's own windows are not enough. |
| [silent-workers](replaced/silent-workers.md) | How long to wait for a worker that has missed its heartbeats. |
| [tunnel-or-https](replaced/tunnel-or-https.md) | Why notaries once kept a TLS tunnel of their own. |
| [shuffle-group](replaced/shuffle-group.md) | How many workers take part in a shuffle, and where the time of the `home` benchmark went. |
| [tail](replaced/tail.md) | Where the bytes of the `home` benchmark go, and why its last ten seconds were idle. |
| [full-size](replaced/full-size.md) | 20 TB on 25,000 PCs, simulated. |
