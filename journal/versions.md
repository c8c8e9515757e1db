# Mixing releases

- **Problem.** Any change to a message or to the ledger meant setting up a new grid from nothing. A worker of another protocol number exited, so an upgrade lost the fleet, and a runner with
  another kernel version was given tasks that it could only fail.
- **Decision.** Three version numbers: a protocol that is agreed for each session, a format for the whole grid that the operator activates once every host has it, and a
  program version that is fixed for each job. Released types only gain variants, and recorded schemas enforce that.
- **Result.** A grid of real processes is upgraded host by host to a second build, rolled back, and activated, with a job running at each step. That second build is a
  patch, since no later release exists. It costs the tests 2.2 minutes of CPU to compile, and 90 s to run.
- **Status.** Current, from release 0.2.0. [compatibility.md](../contributing/compatibility.md) has the rules. The options below were weighed by argument, and not built.

## When the format changes

| Option | Why not |
|---|---|
| Each host migrates its own disk when it starts | A new leader's snapshot is unreadable to an old follower, and notaries that share an S3 bucket break each other. There is no way back from the first host on. |
| The leader activates as soon as every host has the new release, as etcd does | The way back closes at the moment when the last host is upgraded, before anybody has seen the new release at work. |
| **The operator activates,** as with Kafka's metadata version | It is one more command, and can be forgotten. `cluster status` asks for it. |

Activation is a log entry, so every replica migrates at the same point. The check that all hosts support it uses the leader's soft state, and can race with a rollback. We did not close that
race, because it costs only time: the old release cannot decode the entry, and stops with a reason.

Until activation, a new release must write snapshots that the old one reads. We expected to need a serializer for each format. It was enough to make the ledger's first field an enum, whose
later variants hold the later tables: while the variant is the first, the bytes are the old ones.

## Keeping postcard

Protocol Buffers or CBOR would let a field be added freely. But commitments, receipts and roots are hashes and signatures of postcard bytes, which have one spelling, and those formats have many.
And an old replica that *ignores* a new field in a command is the very failure to prevent: it goes on with a different ledger. So with any encoding, a new command must wait until the format is activated. Given that rule,
a new variant does the job of a new field.

## Auditors who lack the kernel

Our first plan was to draw auditors among the accounts that have the job's version. That is a hole. When honest volunteers have moved on, colluders can stay behind, and be the
whole draw, although they are 2% of the grid. The simulator shows it with 6 colluders among 300 accounts: `colluders_who_alone_keep_an_old_version_do_not_audit_each_other` fails under that plan.

So where audits are the proof, the draw is among all accounts, and a notary runs the task if a drawn account lacks the version. The risk that the receipt states, that a task's producer and all its auditors collude, then holds unchanged. The price is that
with a share *f* of accounts that have the version and *d* auditors, notaries run 1 − *f*^*d* of such tasks: 47% for *f* = 0.9 and *d* = 6. That is calculated, not measured. Drawing more auditors from just those accounts
would be cheaper, but the number needed depends on *f*, which attackers can move between one draw and the next. Sealed stages pay nothing, since their audits prove nothing and are drawn among the accounts that have the version.

Filtering one ranking of workers by version was also wrong. Workers that lack the version are idle, so they are ranked first, and every placement would step over all of them. Each version in use has its own ranking.

## Noticing a change

| Option | Why not |
|---|---|
| Golden bytes of a sample of each message | A new variant has no sample until somebody remembers to write one, and an empty list hides its element's type. |
| The `serde-reflection` crate | It tells types apart by their bare names. We have `Signed<T>` for many `T`, and several types called `Report`, `Reply` and `Ticket`. |
| A hash of the source of every serializable type | It fails on each renaming, and misses types from other crates, such as openraft's. |
| **Our own tracer,** which records each type's shape through serde, as `serde-reflection` does | It is 250 lines to keep. It compares by position, so a renaming passes. |

A schema cannot see file names, signature domains or the sentences in a receipt. So each release also leaves the disks of a real grid, which later builds must resume.

## The second build

The upgrade test needs a later release, and none exists, so it builds a pretend one. A cargo feature would have put a pretend release's code into every real file. A patch keeps it out, and reads as a worked example, but it can stop applying. It did so within minutes, when the real
sandbox's version was raised. Compiling our own crates without optimization, and sharing everybody else's with the test build, keeps it cheap.

A k-mer result's shards and root used to include the kernel's version, so the first new kernel would have refused every published result. The result's format now has its own number.

## Breaking it on purpose

| Planted in the second build | What noticed |
|---|---|
| The new kernel runs under the old version number | The upgrade test: three honest workers were convicted within 5 s. That is the harm that version numbers prevent. |
| The ledger's migration drops the idempotency keys | The upgrade test: a submission that was repeated under its old key made a new job. |
| The store's migration skips the existing jobs | The upgrade test: files of the old format were left. |
| A new message is sent to old workers | **Nothing, at first.** They lost the session, joined again, and finished the jobs. The test now reads their logs. |
| A variant is added without raising the format | The ledger's schema. |
| Two fields of a message change places | The schemas of a runner's session and of a gateway's link to the leader. |
| The receipt's signature domain changes | The recorded grid: its result no longer verified. |

With nothing planted, the second build passes the schemas and resumes the recorded grid. A real binary of commit 658607a was tried by hand as a worker, a notary, a coordinator and a disk. Each was refused with a reason.
