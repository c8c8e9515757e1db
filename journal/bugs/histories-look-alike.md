# A coordinator could take another history for its own in silence

- **Found by** reading the fix of [restore-order](restore-order.md).
- **How it showed:** In the tests of the Raft crate. Two of 120 restores of one backup began the same term. And a leader that was killed as it acknowledged a command let a forced history overwrite that command.
- **Cause:** Histories are told apart by their terms, and a recovery drew one of only 1,024. A member notes what it has applied with its next write, so after a kill it took its last commands for uncommitted.
- **Fix:** A recovery draws one of 2^32 terms. If it cannot show that it has every commit, because most disks are absent, lost or restored, it also begins a new *epoch*, which is the term's top 16 bits. A member whose last command was dropped by a new epoch stays out, whether or not it remembers applying it. A log knows that it is restored by the time at which its file was made.
- **Test:** `no_two_restores_of_the_same_backups_look_alike`; `a_member_that_was_killed_as_it_acknowledged_keeps_what_the_others_lost`; `only_the_restore_of_a_majority_begins_an_epoch`; `a_force_among_intact_disks_drops_what_was_never_committed`.
- **Cost:** Terms have up to 20 digits, and the log has one more fact. After such a force, a returning host may stay out over a command that was never acknowledged. Moving most ledgers to other disks at once counts as a restore. A snapshot of a whole disk does not, since nothing on it can tell.
