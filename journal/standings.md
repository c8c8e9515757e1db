# The latest list decides what stays barred after a restore

- **Problem.** [The lists of revocations](revocations.md) can be united, since no revocation is ever undone. Suspensions and withdrawn publications are. So a coordinator that had been down [undid a pardon](bugs/old-list-undoes-pardon.md), and our first [list of unpublished results](bugs/restore-publishes-again.md) let a published one expire.
- **Decision.** In format 6 the ledger counts each account's pardons and each result's publications, and the lists carry those counts. The highest wins. A list only hides a result, which is kept as a published one is. A list takes back only what another list has done, and yields to any order since the cold start.
- **Status.** Current: [`ledger/standing`](../crates/core/ledger/src/standing.rs).

| Option | Why not |
|---|---|
| Unpublish what a list names (built, and undone) | An old list shortened a result's life. |
| Hide every published result until the operator confirms | Cited links would break after each power cut, and the result would be public afterwards all the same. |
| Date each list by its place in the log | Places of two histories cannot be compared, and a list outlives several restores. |
| Let the coordinators compare lists before they answer | They would wait for a host that is restored late. |

## Limits

- A ledger of format 5 takes no such command. After the restore of an earlier release's backup, the result is public until `assay cluster activate`, and [nothing can be published](bugs/activate-hides-published-result.md) before that.
- A result for which no list vouches [is hidden](bugs/unpublished-before-activate-returns.md), whether or not it was unpublished. Lists vouch only if [a majority's have survived](bugs/stale-list-vouches-for-unpublished.md).
- If only an old list survives, it hides a result that was published again, or suspends an account that was pardoned. One command mends either, and nothing is lost.
