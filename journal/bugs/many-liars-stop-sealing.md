# With hundreds of liars, no table was proven for an hour

- **Found by** the simulator at full size, and an independent check that repeated it.
- **How it showed:** with 500 liars among 8,000 workers, the proven tables stood at 14 of 2,000 for an hour, and 68,000 outputs were made again as their holders left meanwhile.
- **Cause:** four rules, each made for one liar.
  1. Once most seals broke, sealing stopped, and notaries diagnosed one reducer at a time. Only convictions of *reducers* allowed more. If fewer broke, they ran every broken reducer at once.
  2. A diagnosis was thrown away if any mapper was replaced while it ran. So of many at once, only the first few counted.
  3. No reducer was diagnosed or run again while any mapper was void. Every conviction, in any stage, voids the convict's honest mappers for minutes.
  4. Each replaced mapper overtakes every reducer that is computing. The fourth time counted as that worker's failure.
- **Fix:** notaries diagnose eight reducers at a time, and one more for each conviction on either side of the shuffle. Each conviction also lets eight more seals break before sealing stops.
  The mappers that a diagnosis names are disputed whatever has become of its reducer. Reducers wait only for disputed mappers, and an answer that a replaced mapper has overtaken is nobody's failure.
- **Test:** `forty_lying_mappers_do_not_stop_the_sealing`, where the longest time without a proof falls from 2,234 s to 204, with no help from the backstop. Rules 1 to 3 each have a test too:
  `notaries_diagnose_a_few_seals_at_a_time_and_one_more_for_each_conviction`, `a_diagnosis_names_its_liars_although_another_has_been_replaced_meanwhile` and `a_broken_seal_is_diagnosed_while_a_convicts_other_mappers_are_made_again`.
- **Cost:** notaries run more reducers, and read more tables whose seals then break. From format 3 on, a notary's finding for replaced inputs can dispute mappers.

These runs are simulated, with `cargo run --release -p assay-sim --example profile -- ARGUMENTS`. Every result was right, and the backstop never acted. They also have the mend of [needless copies](needless-copies.md).

| Arguments | Hours | Longest time with no table proven | Outputs made again | Before the fix | Made again though still held |
|---|---|---|---|---|---|
| `tidewater 1` | 1.53 | 184 s | 9,430 | | 1,126 |
| `tidewater 2` | 1.40 | 68 s | 7,662 | 37,000 | 139 |
| `tidewater 3` | 1.44 | 79 s | 10,127 | | 119 |
| `tidewater 1 --workers 8000` | 1.58 | 238 s | 15,966 | 68,000 | 886 |
| `tidewater 2 --workers 8000` | 1.60 | 289 s | 15,275 | 86,000 | 3,586 |
| `tidewater 3 --workers 8000` | 1.80 | 236 s | 15,671 | | 1,518 |

The others had lost their holders, and nearly all are shards that waited for a seal. Tables are still [proven in bursts](tables-are-proven-in-bursts.md).
