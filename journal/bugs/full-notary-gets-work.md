# A notary whose disk was full went on getting work, and several could cut a job into passes

- **Found by** [the run of 1 TB](../runs/first-users-terms.md), and the passes by [an independent check](../runs/check-of-pipelines.md).
- **How it showed:** One notary of 24 gave up 144 attempts in under ten minutes, nearly all of them seals. In the simulator, twelve full notaries of fifteen had a job cut into passes, although three had room.
- **Cause:** Only a failed write shows that a notary is full, and the leader remembered that for one task alone. A notary that gives everything up is the least busy, so it was chosen first.
  A pass was halved after five tries, whoever had made them. It was also halved for a run that only settles a dispute, whose output a notary need not keep.
- **Fix:** The leader [remembers the failure](../../crates/core/scheduler/src/policy/full_notaries.rs) for that stage and kind of attempt, until the notary finishes such an attempt. Meanwhile it gets one every 30 s, and more only if no other notary can take them.
  A pass is halved only once every notary has lacked room, and never for the output of a run that settles a dispute.

| In the simulator, one run each | Before | After |
|---|---|---|
| Of 160 seals, those given to one full notary among four | 57 | 4 |
| That job's time | 108 s | 99 s |
| Twelve full notaries of fifteen, and six liars | Passes, 2,210 s | None, 955 s |
| The same notaries, and workers that all stall at first | Passes, 3,000 s | None, 721 s |

On real processes, four notaries ran a pipeline of 300 tasks that need 20 MiB of scratch space each. The one whose disk a file had filled gave up 145 attempts before the change, and 1 after it, in one run each.

| Option | Why not |
|---|---|
| Notaries report their free room | It changes the protocol, and cached files and other jobs' outputs give way, so free room says too little. |
| Remember a full notary for all jobs | One submitter's oversized tasks could keep everybody's work from healthy notaries. |
| A full notary withdraws | It would serve no input either, and on a full store all would withdraw. |

- **Test:** [`full_notaries`](../../crates/testing/sim/tests/policies/full_notaries.rs), and two tests of notaries that are `too_full_for_a_mapper`. Those replace one that demanded the halving after a lie.
- **Cost:** Each stage of each job finds a full notary anew, and so does a new leader. If every one of many notaries is full and a lone mapper must be kept, each is tried before the pass is halved, up to 30 s apart.
- **Left as it is:** The notary of that run also stayed "not ready", since it had no room for the copies that it lacked. That is true, and its status says that the disk is full. If it said "ready", an operator might take away a disk that holds those copies.
