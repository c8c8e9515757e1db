# Some fixes had no test, and some tests were eased, could hardly fail, or failed now and then

- **Found by** an independent reading of this journal.
- **How it showed:** The entries that are linked below say so themselves.
- **Cause:** The tests were left for later, or outlived the mechanism that they were written for.
- **Fix:** No new test found a bug in the program, so only tests changed.
- **Test:** One line for each below. *Seen to fail* means with the rule switched off once.
- **Cost:** About a minute of one core in the suite.

## Tests that were missing

All were seen to fail, but for the last two.

| Rule | Test |
|---|---|
| [The ledger does not walk to each reader](../runs/attack-on-open-uploads.md) | `an_answer_that_changes_the_most_pieces_possible_does_not_hold_up_the_log`: 2 ms, and 4 s with the walk. |
| The chart begins at the acknowledgement | `a_job_is_charted_from_its_acknowledgement_however_long_its_upload_took` |
| [Dial storms](../four-hundred-homes.md): names and dials | `no_holder_is_dialled_until_a_long_list_of_names_is_known_whole`, `all_dials_together_have_one_turn_at_the_uplink` |
| The same: the socket's queue | `no_piece_is_let_in_while_packets_wait_at_the_socket`, `what_the_limiter_lets_in_at_once_after_a_pause_leaves_at_once` |
| [Overtaken findings](../runs/attack.md) | `a_notarys_finding_that_was_overtaken_by_a_replaced_input_is_no_failure` |
| Repeated capabilities in an inventory | `an_inventory_keeps_one_capability_for_each_attempt` |
| [Requests behind the uplink's debt](../fetching.md) | `requests_are_opened_one_at_a_time_only_while_the_uplink_is_in_debt` |
| [The limit on TLS handshakes](../public-page.md) | `one_address_gets_a_hundred_handshakes_a_second_and_the_rest_wait_their_turn` |
| [The limit on summarizing](../swarm.md) | It had a unit test. In one simulated job of 394,240 tiny tasks on 200 workers, at most 32 of the 385 that gather them ran at once, on workers and on notaries. It has still not run at full size on real processes. |
| [Side inputs](../runs/fourth-check.md): a quarter of a disk, an hour, a new leader | Three tests in [takeover.rs](../../crates/core/scheduler/src/policy/tests/takeover.rs). |
| A new leader knows which accounts to wait for | `a_new_leader_draws_no_auditor_until_the_accounts_of_a_lost_coordinator_are_back`, on real coordinators. |
| [A hostile kernel in a dispute](../fair-cpu.md) | `other_jobs_finish_while_the_notary_runs_a_hostile_kernel_to_settle_a_dispute`, on real processes. |
| [Jobs beyond the 256th at a new leader](../many-jobs.md) | `work_that_is_brought_for_a_job_beyond_the_active_ones_is_set_aside_and_done_again_in_its_turn` |
| [An owner who downloads](../governor.md) | `the_owners_download_or_film_gets_the_downlink_within_seconds_and_gives_it_back`, on a modelled line only. Its limit of a fifth came from its first result, 15%. |
| [The `signal` fuzz target](../runs/fuzzing.md) | `no_datagram_near_an_honest_signal_harms_the_introducer` tries every change of one byte, and 150,000 get past the decoder. It has still not run under libFuzzer. |
| [Deletion under faults](../deletion.md) | `lab torture` now deletes. |

## Tests that could hardly fail

| Test | Outcome |
|---|---|
| `two_percent_of_the_workers_cannot_hold_up_a_job_with_the_parts_that_they_hold` | It now also demands that the backstop was unused. The new `two_percent_of_the_workers_cannot_hold_up_the_auditors_that_ask_them_for_parts` demands that workers served parts and that the attackers were asked. It fails if readers keep to one holder and audits are never late, where the old one passes. |
| `a_job_finalizes_when_no_worker_can_use_udp` | It demands 100 kB of the 281 that are forwarded. It waits for that figure, which it used to read once, at times too early. Its first demand, 450 kB from the notaries, depends on placement: 4 runs of 30 sent just less. |
| `two_stages_of_seqtk_equal_the_native_pipe` | Its trimming left no read, so it compared two empty files. It now demands 3,366 equal reads. |
| The coordinator's flood | Each kind of flood goes on until it is turned away, and an honest worker joins after each. Seen to fail without either limit, and without the sharing of joins by address. |
| The governor with jitter | It has a calm line's bounds on delay and loss. Seen to fail. |
| The store's `no_request_panics_or_stores_wrong_bytes` | Beside it, `a_nearly_true_request_panics_nowhere_and_only_true_bytes_are_stored` sends true requests with at most one flaw. Seen to fail. |

## Tests that were eased, or failed now and then

No limit was changed.

| Test | Outcome |
|---|---|
| `a_strangers_claim…` and `a_lost_output_does_not_wait…` | Both still hold a killed worker to the first 3 and 5 s. Waiting for a silent one is [deliberate](../liveness.md): without it, `short_silences_cost_no_output` sees 49 outputs made again for naps of 5 s. |
| `a_worker_keeps_to_its_rates_on_the_wire` | It passed 8 runs of 8, two at a time on three busy cores, and 4 of 4 with three workers stopped for 2.8 s in every 7.8. No failure was seen, so nothing was mended. |
| `other_jobs_go_on_beside_an_endless_seal_or_kernel…` | It passed 4 runs of 4 in under 30 s of its 600, beside six busy loops and other tests on three cores. |
| Its check that nodes spin | It demanded a tenth of a core, which a busy machine may not give. It now demands a fifth of a second of processor time before the nodes rest. After the cancel they must rest, and then stay under a tenth of a core, within eight seconds of processor time. Seen to fail with code that is never stopped. |
| The limits on `pilot` | **Still thin.** On ten other seeds, 11 to 20, three tests held on all. `liars_and_churn_do_not_hold_up_a_job` gave 1.55 to 1.83 against its 1.75, and one seed was over. Its seeds are fixed, so load cannot fail it, but a change to the scheduler can. Seeds 1 to 30 were run later: 1.55 to 1.83, with a median of 1.64. Seeds 9, 15 and 29 were over. All were right. Seed 15 needed no rescue, and never went over 8 s without proving a table: it made 92 outputs again for churn and liars. The limit guards speed, and no promise rests on it. |
| Two tests that failed at a load of 400 | Nothing names them, so they could not be looked for. |
