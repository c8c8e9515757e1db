# Jobs were slow while one site's notaries could not dial the other's

- **Found by** an independent check of the fix for [firewalled-notaries-win](firewalled-notaries-win.md).
- **How it showed:** Clients and workers reached every notary, and nobody withdrew. Jobs of 1 s took 4 to 27 s, and one had not ended after 180 s.
- **Cause:** Since that fix, a notary whose pings still come is no other side. So those that could not dial it went on taking work, and could not read what only its side held.
- **Fix:** The side that cannot be dialled withdraws. A notary knows that another cannot dial it once that one has answered eight pings and sent none. It gives way if those are online, and enough to save.
  One that reaches too few others now tells the coordinators so too, so that nobody gives way to it.
- **Test:** `a_side_that_the_other_cannot_dial_withdraws`, and the fifth part of `of_six_notaries_that_are_split_in_halves_one_half_withdraws_and_jobs_and_fetches_go_on`.
- **Cost:** The closed side withdraws even if it is the larger, since clients may not reach it either. As in any split, a running job waits for the network if it needs an object that only that side holds.
