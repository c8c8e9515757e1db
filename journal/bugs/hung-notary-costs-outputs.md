# Beside a notary whose disk hangs, two outputs are rarely made again without need

**This bug is open.**

- **Found by** `a_notary_with_a_hung_disk_withdraws_and_no_worker_pays_for_it`, on an overloaded machine.
- **How it showed:** It failed in 2 of 178 runs, both times with two outputs made again. The result was right.
- **Cause:** Not found. Probably readers that wait for the hung notary make a holder look slow.
- **Fix:** None yet.
- **Test:** That one, which is unchanged, and must pass.
