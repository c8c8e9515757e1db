# Beside a notary whose disk hung, honest workers' outputs were made again without need

- **Found by** `a_notary_with_a_hung_disk_withdraws_and_no_worker_pays_for_it`, on an overloaded machine.
- **How it showed:** It failed in 2 of 178 runs, and in 2 of 350 more with the leader's events logged. One or two mappers were made again, and their holder was put on probation. The result was right.
- **Cause:** A reducer asks a notary for the names of its pieces before it asks their holders. Until the hung notary had withdrawn, each such query took a second. The leader knew only that the reducers lacked the pieces, so after two
  queries in a row it took the holder for slow. The same held for a notary that reads its tallies, or an output's list of pieces, before it asks for the output.
- **Fix:** A progress report says when its attempt asks no holder for anything, because it waits for the store. A holder is judged only over a time in which the readers that did ask are enough to be believed. A reader that lies about this takes away only its own vote.
- **Test:** That one, which is unchanged; `no_holder_is_blamed_while_its_readers_wait_for_the_store`, in the simulator; `a_reader_says_when_it_waits_for_the_store_and_not_for_a_holder`; `readers_that_say_they_wait_for_the_store_shield_no_holder_from_the_others`.
- **Cost:** A byte more in each progress report, and a report or two more if the store is slow. A reader that waits for a holder and for the store at once still counts against all the holders of what it lacks.
