# Mapping and shuffling during the upload

- **Problem.** The fleet idled while the input was uploaded. [Prefetching](prefetch.md) used the notaries' outbound link meanwhile, but not the volunteers' uplinks, which the shuffle waits for.
- **Decision.** An open upload has a hidden job with spare mappers. The client passes on each saved part, the ledger deals it to a mapper, and the reducers collect pieces. The submission
  closes the input, and takes over the mappers' work. Parts are no longer prefetched.
- **Status.** Current. The rules are in [`ledger/early`](../crates/core/ledger/src/early.rs), and the widths in [`tidewater/plan/early`](../crates/programs/tidewater/src/plan/early.rs).

## The design

| Choice | Why, and what else was considered |
|---|---|
| The early pipeline has more mappers than the job will need, and the close cuts them off. | A first stage that grows would change every reducer's assignment each second. This way there are two pipelines in all, and the scheduler needs one new rule: a mapper is ready when it has a split. |
| One mapper never gets a split, even at the close. | So no reducer has a manifest before the close, by the rule that has always held. And a reducer that misses the close cannot finish under the early pipeline, whose graph stage is wrong. It would sign a false table for the true inputs, and be convicted. |
| The ledger deals the parts, and at the close those that are left. | The client says only what is saved and what is submitted. It cannot append a part twice or leave one out, and need not remember anything when it resumes. A file that is named twice is mapped once early, and once after the close. |
| If a mapped part is not submitted, the job begins afresh. | That happens when a pipe or a source is resumed with other reads. Refusing would lose a day's upload. Keeping the other mappers would need a new way to void a task, in the code that decides finality. |
| The client passes parts on, and not the notaries. | Their reports were lost with each leader, and only the client knows how long its input is. |
| A notary learns one mapper's split at a time. | It then has no list that it could take for the whole input, and is not sent 36,000 names each second. |
| Reducers are told of the final pipeline, and go on. | Assigning them again would send each of 2,000 a list of 5,000 sources, just when the job waits for them. |
| The splits are in the job, and not in the pipeline. | Each of 400,000 assignments carries the pipeline. |
| Users' pipelines wait for the acknowledgement. | Their code could use volunteers without ever being charged for its outputs, and their splits are part of their result. |
| An early job that fails is forgotten. | The submitted job meets the same fault by itself, and reports it in the usual way. |
