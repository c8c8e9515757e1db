# Can a stranger explain a file?

- **Problem.** The code and the journal had been rewritten for strangers, but only people who knew the project had judged the result.
- **Decision.** An independent reader, who knew Rust and distributed systems, explained ten source files and three journal entries that were drawn at random, and the threat model.
  It had only each file and the glossary. It then read the code around each, marked its own explanations, and rewrote what it had misread or guessed.
  [A second reader](#a-second-reader) then did the same with the five files that the first had misread, five new ones, three new entries and the threat model.
- **Result.** Of the first reader's ten source files, five were explained rightly and five partly wrongly. The three journal entries were right, and the threat model partly wrong. No file's purpose was
  mistaken, but every source file needed guesses. Most came from a word that is defined in another file, or has two meanings.
  The second reader repeated none of the first's mistakes, but made new ones in four of the five rewritten files, in two of the five new ones, and in the threat model.
- **Status.** Current. Each reader marked its own work, and together they saw 15 of about 284 files. Nobody has read the second rewriting cold.

## Method

The reader first read the README, the opening of ARCHITECTURE.md and the glossary. The source files were drawn with `shuf` from the product's files of over 100 lines at commit b10c4c1: at most one from a crate,
and one from the scheduler's policies. The explanations and every guess were written down before anything else was opened. One wrong statement about how a file works made it *partly wrong*.

## Marks

| File | Mark | Misread | Guessed rightly |
|---|---|---|---|
| [`scheduler/policy/prefetch`](../../crates/core/scheduler/src/policy/prefetch.rs) | Partly wrong | Took the *narrow* pool to be for small tasks: it is for those that read across no shuffle. Took a mapper's "second run" for a rival: it is an audit. | attachment, draft, lease, `head` |
| [`sandbox/abi`](../../crates/programs/sandbox/src/abi.rs) | Partly wrong | Thought that accounts are sums modulo a prime and must end at zero. They are modulo 2^128, and are compared. | that *account* is not the glossary's; `side`, `at` |
| [`raft/serve`](../../crates/infra/raft/src/serve.rs) | Partly wrong | Could not see how a member that "takes no part in Raft" catches up, since the glossary left out the state between fenced and active. Guessed wrongly what a `Promise` promises. | `open`, `admit`, why a vote poses as a transfer of leadership |
| [`ledger/work/replace`](../../crates/core/ledger/src/work/replace.rs) | Partly wrong | Took `counted_by` for credit to accounts: it lists taints. | that a new output does not inherit `proven`, although the field is copied; `revision`; what follows from each error |
| [`tidewater/stage/counter`](../../crates/programs/tidewater/src/stage/counter.rs) | Partly wrong | Placed it in the *count* stage. That stage is the mappers, and the counting is done in the *shuffle* stage. | weight, class, place, isolated, "the room" |
| [`coordinator/http/grid`](../../crates/nodes/coordinator/src/http/grid.rs) | Right | | `View`, `Reader`, who fills in `store` |
| [`program/cut/slices`](../../crates/core/program/src/cut/slices.rs) | Right | | that *share* and *bucket* are not the glossary's; why slices must be deterministic |
| [`notary/jobs`](../../crates/nodes/notary/src/jobs.rs) | Right | | draft, metered |
| [`client/notaries`](../../crates/nodes/client/src/notaries.rs) | Right | | an order that was described from last to first |
| [`commitment/piece`](../../crates/core/commitment/src/piece.rs) | Right | | name, chunk; that a `Piece` is more than the glossary's piece |
| [third-pipeline](../third-pipeline.md) | Right | | fuel and how it is earned, "a tenth of one", "holes" |
| [versions](../versions.md) | Right | | "the gate", "the able", "the keys", "the link" |
| [memory](../memory.md) | Right | | which figures were from before the change |
| [The threat model](../../docs/threat-model.md) | Partly wrong | The guarantees and the worst case were right. But it took "three times a task's time" for a bound, and the delays of all hostile accounts to add up. The wait is longer while bytes flow, while tasks are queued and once much has been redone, and stalls of different tasks overlap. | "passed" for exceeded, "folder" for settings, the ports |

## What was rewritten

- **Each source file** now says, in its opening or beside the line in question, what the reader had to guess. Four private names changed, such as `open` to `require_active`. No behaviour did.
- **The glossary** gained *fleet*, *soft state*, *slot* and *pool*, *draft*, *width*, *cut*, *side input*, *attachment*, *fuel*, *name* and *weight*, and the k-mer job's stages. It now gives the second
  meanings of *account*, *share*, *bucket* and *piece*, and says how a fenced coordinator catches up.
- **The journal entries** name what they had only alluded to. Every figure is as it was.
- **The threat model** says when a delay exceeds three times a task's time, and its summary mentions the release key.

## A second reader

A second independent reader followed the same method at commit 2721168, without opening this entry until its explanations were written down. It read the five files that had been misread and rewritten, and five more that were
drawn with `shuf`: at most one from a crate, and none from the scheduler. The three journal entries were drawn too. A wrong guess counted as a wrong statement, even if it was marked as a guess.

| File | Mark | Misread | Guessed rightly |
|---|---|---|---|
| [`scheduler/policy/prefetch`](../../crates/core/scheduler/src/policy/prefetch.rs), again | Partly wrong | Took "one part for each mapper" to mean that parts are dealt to mappers in turn. It is only a count: nobody knows yet which mapper will read a part. | `waiting`; that `head` stays queued |
| [`sandbox/abi`](../../crates/programs/sandbox/src/abi.rs), again | Partly wrong | Thought that a seal has two kinds of function. There is a third, which compares two accounts of its own. | rejections against local faults; what an interrupt is |
| [`raft/serve`](../../crates/infra/raft/src/serve.rs), again | Partly wrong | Thought that a promise fences a member that is catching up. It changes only one that is fenced already. | the token; why a recovery vote passes the second check |
| [`ledger/work/replace`](../../crates/core/ledger/src/work/replace.rs), again | Partly wrong | Thought that a notary's malformed answer fails the job. It is ignored. | dissenters; why an earlier rejection counts as no output |
| [`tidewater/stage/counter`](../../crates/programs/tidewater/src/stage/counter.rs), again | Right | | slice; that a `Sorter` adds up equal keys; `kmers_max` |
| [`deploy/changes`](../../crates/nodes/deploy/src/changes.rs) | Partly wrong | Took a `GridStatus` for one answer from each coordinator. It is the same question asked twice. | what a `Grid` is; a revision of `None`; tally generations |
| [`sandbox/admit`](../../crates/programs/sandbox/src/admit.rs) | Partly wrong | Thought that floating-point arithmetic runs, with its NaNs made canonical. It traps. | what `rewrite` counts; Lime1; that `kernels` includes seals |
| [`runner/fetch/names`](../../crates/nodes/runner/src/fetch/names.rs) | Right | | source, column; that *slot* is not the glossary's |
| [`notary/tally_keys`](../../crates/nodes/notary/src/tally_keys.rs) | Right | | implies; why a new round begins |
| [`limits/failover`](../../crates/infra/limits/src/failover.rs) | Right | | No guess was needed. |
| [copies](../copies.md) | Right | | "the shelf", "flat"; that *holders* are the glossary's owners |
| [trusted-cpu](../trusted-cpu.md) | Right | | `dispatch`, `cpu_vs_kmc`, "no item in it" |
| [lineage](../lineage.md) | Right | | "testimony", "diagnosis", "hedge", "a task that gathers" |
| [The threat model](../../docs/threat-model.md) | Partly wrong | Thought that a coordinator which was away for 10 s is fenced again. It is demoted, and only in a grid of five or more. | that the limit of 64 times a task's share and the k-mer job's lower limits both apply |

The first rewriting worked as far as it went: none of the first reader's misreadings recurred. But it did not make the files proof against a new reader. Every new mistake in a source file was a guess at what
a caller or a neighbouring module does, and none was about the file's purpose.

All of these but `limits/failover` now say what had to be guessed. The glossary gained *demoted*, *source*, *implies*, *tally round*, *restore* and *tunnel*, and the second meanings of *slot*, *table* and *holder*. Only comments and documents changed.

## The way of one piece

After the transport was replaced, an independent reader traced two things through the code at commit ea4d42b, and only then opened ARCHITECTURE.md. It ran nothing, and marked its own work.

- **Explained.** How a piece goes from a mapper to a reducer, and what the reader, the coordinator and the scheduler do when its holder falls silent. Both agreed with ARCHITECTURE.md in outline.
  The first took about twelve files. The second took as many, in seven crates, and no place had its times together.
- **Misread at first.** That a request has no deadline: it has 10 s to be acknowledged, and dies with its connection. That a dead connection is dropped after 25 s: the reader's ping restarts that timer, so it may take 40 s.
  That a connection closes with its last request: it lingers. That the retry budget covers requests for pieces. That `node.peers` holds connections: it holds rate limiters.
- **Mended.** Those comments, and [`runner/fetch`](../../crates/nodes/runner/src/fetch/mod.rs) now has a table of the times. ARCHITECTURE.md said that all traffic with servers is TCP, and that a piece's hash always comes from a notary.
  It also left out what follows from the loss of a worker's coordinator. No guide still spoke of iroh, the relay or tunnels.
- **Seen in the code, and not reproduced.** A turn to dial is taken by each request, and not by each dial. So many attempts that ask one dead holder can take all 32 turns, and hold up the dials to live ones.
  And any change in a holder's `Peer`, even a renewed handle, fails the transfer that is under way.
- **To simplify.** Take the turn inside the shared dial, so that `Role` need not know of turns. Start a request's 10 s when it is sent, which removes the main reason for the driver's `unpaid`.
  Rename `node.peers` to `links`, and the holder's `Reader` to something like `AdmittedRequest`. Give QUIC's idle timeout a constant of its own. `--relay-only` names a relay that is gone.

## What is left

The two meanings of *account*, *share* and *bucket* are explained, and not removed. Nor is the stage called *count* renamed, although it does not count. Those names are public. If the
fifteen files are typical, about half of the other files would also leave a stranger with a wrong detail.
