# A restarted coordinator keeps places for nobody

- **Status.** Open. It costs newcomers time, and no job anything.
- **Found by** an independent check, in a grid whose other two coordinators were full. The last of twelve newcomers got in after 47 s.
- **Cause.** After a restart, a coordinator keeps its share of places for one lease, for the workers that were at work (`gateway/capacity.rs`). It does not know that they have sessions elsewhere.
  A newcomer that it has put off counts it as full, and then asks it in only one round of three (`session/dial.rs`).
- **A cure** would keep places only for the accounts that the leader still misses, which gateways are not told.
- **Test.** [places-kept-for-nobody](../../tests/known-bugs/places-kept-for-nobody), which is expected to fail.
