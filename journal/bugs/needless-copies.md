# Near a large job's end, thousands of outputs were made again without need

- **Found by** a real run of a terabyte, and the simulator.
- **How it showed:** simulated, the terabyte on 800 workers made 1,379 mappers again within six seconds. `tidewater 2` made 9,581 outputs again whose holders were there and serving.
- **Cause:** two.
  1. A notary that diagnoses a reducer is believed by itself, and asks only some of its thousands of sources at a time. The holders that it had yet to ask counted as slow all that while, and were given up on as soon as it lacked fewer.
  2. A holder is tolerated while the job has other transfers left. Outputs that waited their turn at the notaries' link were not counted among those, so the job seemed about to end all through its last stage.
- **Fix:** no time is counted against a mapper's holders while their only believed readers are receiving, and still lack over a sixteenth of their sources. Where the notaries' link is scarce, all that awaits a seal counts as left.
- **Test:** `a_notary_that_works_through_a_reducers_many_inputs_has_none_of_them_made_again` and `outputs_that_wait_their_turn_at_a_scarce_link_count_as_transfers_that_are_left`. `tidewater 2` now makes 139 such copies, and [three other full-size runs](many-liars-stop-sealing.md) 886 to 3,586, all of them shards.
- **Cost:** a holder that withholds from a notary is found later: once the notary has most other inputs, or after a tenth of the time that its link still needs.
  Shards are still copied from the holders that are furthest behind, as the rule for slowness intends. In `tenth 1` that was in the job's last minutes. The real terabyte has not been run again.
