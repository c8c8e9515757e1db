# Every fault that 0.5.0 admitted, and how it ended

- **Problem.** An independent reading of 0.5.0 listed 64 faults that our documents admitted (K), 15 places where they contradicted each other or the project's aims (C), and 21 caveats that stood in for a fix (W). Admitting a fault does not mend it.
- **Rule.** Each is **Fixed,** with its test; **No bug,** with the reason; **No fix,** where none is possible or an attempt failed; or **Open,** with a test that is expected to fail, unless its line says otherwise. A fault with several parts has a line for each.
- **Result.** Of 144 lines, 58 are fixed, 34 no bug, 36 without a fix, and 16 open. The verdicts are model-labelled, and most of the second and third kinds come from reading. A test that a line does not name is in the entry that it links to.
- **Status.** Current.

| | Fault | Verdict | Why, or its test |
|---|---|---|---|
| K1 | A whole restore forgets later jobs, whose files cannot be fetched. | No fix | The operator asks for that, and the replaced ledger is kept: [the argument](limits-of-restores.md). |
| K2 | Snapshots beside a cut-off coordinator take the grid back, and expiry goes on. | Fixed | [How](bugs/snapshots-beside-a-cut-off-host.md). Test: [`snapshots_that_forget_a_commit_are_a_cold_start_though_a_member_that_was_cut_off_has_stayed_up`](../crates/infra/raft/src/tests/epochs.rs). |
| K2 | Snapshots catch up from any newer host. | No bug | An old disk must catch up. A snapshot has the bytes of a host that fell behind. |
| K3 | A deletion without `Assay-Edit` outlives `cluster confirm`. | Fixed | [How](bugs/deletion-outlives-confirmation.md). Test: [`an_order_of_unknown_age_destroys_nothing_older_than_a_cold_start_even_after_the_confirmation`](../crates/core/ledger/tests/storage/cold_starts.rs). |
| K3 | The last entry of a snapshot's log takes effect. | No fix | It may have been acknowledged: [the argument](admitted-holes.md#the-end-of-a-snapshots-log). |
| K4 | Plain copies, and early backups, start without `assay restore`. | No fix | They have the bytes of a moved folder: [the argument](limits-of-restores.md). One of an abandoned history [replaces no ledger](../tests/known-bugs/abandoned-backup-wins). |
| K5 | Losing every copy loses data, and a forced recovery can lose jobs. | No fix | Any number of copies is lost with as many disks: [the argument](limits-of-restores.md). |
| K6 | The first host with its old settings becomes a second grid. Disks of 0.3.0 name no grid. | No fix | It has every byte of a grid of one: [the argument](limits-of-restores.md). |
| K7 | A pipe whose writer dies between records counts as whole. | No fix | The two send the same bytes. [An attempt to ask the writer failed](bugs/pipe-cut-between-records.md). |
| K8 | Files that are cut at a boundary pass. | No fix | [Each is, byte for byte, a legal file](unseen-cuts.md). |
| K8 | Bgzip FASTQ of a killed `samtools` passes. | Fixed | [How](bugs/killed-samtools-passes-for-whole.md). Test: [`samtools_that_is_killed_before_a_long_read_is_not_taken_to_have_finished`](../crates/core/program/tests/compression.rs). |
| K9 | A file and its compressed copy of the same name count twice. | Fixed | [How](bugs/compressed-copy-counted-twice.md). Test: [`a_file_beside_its_compressed_copy_is_refused`](../crates/nodes/assay/tests/cluster/input/naming/repeats.rs). |
| K9 | `reference` and `--no-checksums` miss a pipe that repeats a file. | Fixed | Test: [`a_pipe_that_repeats_another_input_is_refused_without_checksums_and_without_a_grid`](../crates/nodes/assay/tests/cluster/input/naming/repeats.rs). |
| K9 | The same reads in two otherwise distinct files count twice. | No bug | Distinct files may hold equal reads, and the count is that of the files given. |
| K10 | A receipt's file names, sums and parents are the submitter's word. | No fix | The grid sees only packed parts, and a fetched file [may be changed at will](parents-risk.md) before it comes back. `result verify` says whose word they are. Test: [`a_files_name_forges_no_line_and_is_said_to_be_the_submitters_word`](../crates/nodes/assay/tests/cluster/repeats.rs). |
| K11 | After an election, the stated risk could be a little low. | Fixed | [How, and its test](bugs/draws-after-an-election.md). |
| K12 | Some mean abundances differ from BCALM's. | Fixed | [How](bugs/mean-abundance-differs-from-bcalm.md). Test: [`a_mean_abundance_that_is_a_tie_is_rounded_as_bcalm_rounds_it`](../crates/programs/tidewater/src/tests/unitigs.rs). |
| K13 | One silent worker all but stops a job in passes. | Fixed | [How](bugs/silent-workers-on-small-disks.md). Test: [`a_hostile_worker_costs_a_small_fleet_little_in_passes`](../crates/testing/sim/tests/policies/passes.rs). |
| K13 | So does a withholder. | Fixed | [How](bugs/withheld-seals-stop-job-in-passes.md). Test: [`a_withholder_among_three_never_stops_a_job_of_many_reducers_in_passes`](../crates/testing/sim/tests/standstills.rs). |
| K14 | 20 TB stalled in all three runs. | Fixed | [How](standstills.md). Tests: [a small twin](../tests/known-bugs/small-twin-of-20-tb) on real processes, and [`a_fifth_of_twenty_terabytes_on_tight_disks_never_stands_still`](../crates/testing/sim/tests/standstills.rs). 20 TB itself has not run since. |
| K15 | A coordinator stopped when the disk that it shared with a notary filled. | Fixed | [How](bugs/ballast-let-go-too-late.md). Test: [`a_full_disk_delays_the_ledger_and_stops_no_coordinator`](../crates/nodes/assay/tests/hosts.rs). |
| K16 | On tiny disks five jobs had not ended 180 s after the last fault. | Fixed | [The likely cause](bugs/large-task-tours-the-fleet.md). With that seed and 180 s of faults, the longest wait is now 48 s. Test: [`a_task_that_fits_on_no_worker_does_not_try_each_that_has_a_spare_copy`](../crates/testing/sim/tests/policies/disks.rs). |
| K17 | After a mapper lied, auditors spread a shuffle over the fleet. | Fixed | [How](swarm.md#auditors-spread-the-shuffle). Test: [`liars_churn_and_a_failover_do_not_spread_a_swarms_shuffle_over_the_fleet`](../crates/nodes/assay/tests/cluster/sessions.rs). |
| K18 | The swarm of 100,000 ran out of memory. | No bug | All 100,000 shared one machine, at about 1.2 MB each. With a quarter of the pieces [it finishes](large-fleets.md#the-swarm-finishes). The first shape still does not fit there. |
| K19 | Small jobs can keep a large one at the door for ever. | Fixed | [How](door-queue.md). Test: [`a_stream_of_small_uploads_does_not_keep_a_large_one_out`](../crates/core/ledger/tests/storage/queue.rs). |
| K20 | A job waits for the operator if no disk or memory can hold its work, or a disk is lost or filled. | No bug | No software supplies that room. The promise is that faults fail no job, so it waits, says why, and ends once there is room: [`task-outgrows-notaries`](../tests/known-bugs/task-outgrows-notaries). Its owner can cancel it. |
| K21 | A seal can wait 30 s. | Fixed | The two such waits that we found: [a confirmation](bugs/confirmation-waits-on-dropped-connections.md) and [a write](bugs/write-waits-on-dropped-connections.md), with their tests. |
| K21 | A connection that is dropped later in a write costs one timeout. | No bug | A fault may cost time, and only silence shows this one. |
| K21 | Newcomers wait about a minute. | Fixed | [How](bugs/places-kept-for-nobody.md). Test: [`no_place_is_kept_if_all_who_were_at_work_have_sessions_elsewhere`](../crates/nodes/coordinator/src/gateway/capacity.rs). |
| K22 | A stage's only task claims a huge output. | Open | [It costs 100 s, and no longer 12 minutes.](bugs/lone-claim-slows-a-job.md) Test: [`the_size_that_a_stages_only_task_claims_does_not_hold_up_a_job`](../crates/testing/sim/tests/attacks/slow_senders.rs). |
| K23 | After a wave of repairs, few tables are proven. | Fixed | [How](bugs/tables-are-proven-in-bursts.md). Test: [`tables_that_are_ready_together_are_read_a_few_at_a_time`](../crates/testing/sim/tests/many_liars.rs). |
| K24 | Damage to `FORMAT` keeps a coordinator down. | Fixed | [How](bugs/damaged-stamp-looks-newer.md). Test: [`no_damage_to_two_bytes_of_a_stamp_keeps_a_node_down`](../crates/core/protocol/src/stamp.rs). |
| K25 | A notary that restarts on a split's smaller side takes uploads. | Fixed | [How](bugs/withdrawn-side-rejoins-at-failover.md). Test: [`a_notary_that_has_just_started_takes_no_work_before_it_has_heard_the_others`](../crates/infra/store/src/self_check.rs). |
| K25 | A job waits for what only the smaller side holds. | No fix | Input cannot be made again, and all its copies are across the cut. |
| K26 | A notary's probe of the bucket can differ from its writes. | Open | [Why](bugs/bucket-cut-slows-jobs.md). It costs only time. Tests: [`a_notary_that_can_open_no_new_connection_to_the_bucket_withdraws`, `a_notary_whose_writes_get_through_does_not_withdraw_for_its_probes`](../crates/nodes/assay/tests/cluster/buckets.rs). |
| K27 | Workers restart at their limit of memory, at 4 and 20 TB. | Open | It has no test. The restart is how that limit is kept, and costs only time. What fills the memory is unknown: [counting the hashers](bugs/wide-shuffle-restarts-workers.md) explained 15 MB, and those runs cannot be repeated on one machine. |
| K28 | An archive that answers 429 or 503 keeps its import for ever. | Fixed | It gets three days. [How](bugs/import-waits-for-dead-server.md). Test: [`a_server_that_is_busy_for_ever_is_given_up`](../crates/nodes/notary/src/http/import/patience.rs), [`a_files_server_is_waited_for_three_days_and_the_grid_for_longer`](../crates/nodes/client/src/upload/import.rs). |
| K29 | After a cold start with a dead host, the coordinators wait. | No fix | The dead host may have the only copy of a job: [the argument](rejoin.md#five-with-one-dead). |
| K29 | A long outage, or clocks minutes apart, expire fetch capabilities. | No bug | It costs time, and no data or answer. Expiry is what ends a former worker's access. [They are renewed](../crates/nodes/coordinator/src/tests.rs) while there is a leader. |
| K30 | A stolen server, disk or release key lets its thief forge anything. | No bug | These are what the grid trusts. The design has servers crash, and only workers lie. |
| K31 | A break-in outlasts a rotation. | No fix | A node that reaches only the thief cannot tell the thief from the grid, and the thief's invitations look like any other. [The runbook](../docs/growing.md#if-a-secret-was-stolen) revokes them. |
| K32 | A whole restore revives revoked tokens, and forgets suspensions. | Fixed | [How](revocations.md). Test: `whoever_was_shut_out_since_the_backup_stays_out_after_each_restore`. |
| K32 | It still does if no coordinator's disk survives. | No fix | Nothing then has what happened after the backup. |
| K33 | On Windows another user can read the page's token in an open `--dir`. | Fixed | [How](bugs/token-in-open-folder.md). It has not run on Windows. Test, of the path alone: [`each_folder_outside_the_profile_has_its_own_place_for_the_token_inside_it`](../crates/nodes/worker/src/folder.rs). |
| K33 | Any user can put a false page on a stopped worker's port. | No fix | A stopped program cannot hold a port. Each start has a new port and token. |
| K34 | Seven tokens can keep restarting others' slow seals. | Open | [Why](bugs/slow-seals-restarted.md). Test: [`seven_submitters_cannot_keep_restarting_anothers_slow_seal`](../crates/nodes/runner/src/fair_cpu/queue.rs). |
| K35 | Transfers that never end pin memory. | Fixed | [How](bugs/transfers-drip-for-ever.md). Test: [`a_request_may_come_over_a_slow_line_but_may_not_drip`](../crates/nodes/coordinator/src/http/bodies.rs). |
| K35 | A submitter can claim more room than their quota. | Fixed | [How](bugs/claims-escape-quota.md). Test: [`a_submitter_cannot_claim_more_room_than_their_quota`](../crates/nodes/assay/tests/cluster/revocation.rs). |
| K35 | A submitter with no quota can fill the store or their share of the ledger, or use notaries' cores for hours. | No bug | The operator's token grants that, and one real job needs most of a grid. Others are refused before any acknowledgement, [cores are shared by submitter](fair-cpu.md), and revoking ends it. |
| K36 | Floods from many addresses keep others out. One can spend 4% of a volunteer's cap. | No fix | A server cannot tell many strangers from one with many addresses, and no program stops bytes that are sent to its line. Service returns when the flood ends. |
| K37 | `/metrics` needs no token on its host. | Fixed | [How](bugs/proxy-opens-metrics.md). Test: [`a_proxy_that_adds_no_header_does_not_open_the_metrics_of_its_host`](../crates/infra/api/src/scrapers.rs). |
| K37 | A convicted worker fetches for 15 minutes more. | Open | [Notaries now refuse it, and other workers do not](bugs/suspended-worker-fetches-on.md). Test: [`a_suspended_worker_can_fetch_no_more_from_other_workers`](../crates/nodes/assay/tests/cluster/revocation.rs). |
| K37 | Any token reads every job, and an import's host and path are public. | No bug | No secrecy is promised: every volunteer sees input. |
| K37 | Old receipts have a URL's query. | No fix | A receipt never changes. [Such a result cannot be published](bugs/old-receipt-published.md). |
| K38 | A mistyped name, or another's, finds that job for reading. Accounts' names can be look-alikes, or be taken first. | No bug | Any token may read any job, and [no such slip changes one](bugs/deletes-wrong-job.md). A name gives no right, and [nobody is invited to an applicant's account by accident](bugs/stranger-shares-account.md). |
| K39 | A hostile account spends its partners' caps. | Fixed | [How](caps-follow-assignments.md). Test: [`greedy_readers_do_not_get_their_holder_stopped`](../crates/testing/sim/tests/policies/caps.rs). |
| K39 | A cap can be overrun, more so with no leader. | No fix | Notaries that cannot reach each other cannot share one count. [To refuse then](caps-follow-assignments.md#what-is-left) would stop the honest for our own outage. It ends when the capabilities expire. |
| K40 | Most of a stage's accounts can set its credit. | Open | [Why](bugs/declared-fuel-inflates-credit.md). Test: [`most_of_a_stages_accounts_together_cannot_set_its_pay`](../crates/core/ledger/tests/rules/credit.rs). |
| K41 | Over a tenth of a small grid slows a job until the backstop acts. | Open | [Why](bugs/few-accounts-slow-a-job.md). Test: [`three_accounts_in_twenty_three_do_not_need_the_backstop`](../crates/testing/sim/tests/attacks/strategies.rs). |
| K42 | A holder gets an honest reader put on probation. | Open | [Why](bugs/withholder-gets-readers-blamed.md). Test: [`a_holder_that_starves_one_reader_and_serves_its_rival_leaves_that_reader_in_good_standing`](../crates/testing/sim/tests/policies/probation.rs). |
| K43 | Beside a batch, a job of a second takes a minute. | Open | [Why](bugs/small-job-waits-beside-a-batch.md). Test: [`a_batch_does_not_slow_another_submitters_job_at_a_starved_notary`](../crates/testing/sim/tests/many_jobs.rs). |
| K44 | A job that outgrows its claim fails at once if another's result takes the room. | No bug | It asked for more than it was promised, fails with a reason, and keeps its input. Waiting for a deletion [would shut the door without bound](door-queue.md#a-job-that-outgrows-its-claim-still-fails-at-once). |
| K45 | A small source that ends first fixes a large job's reducers. | Open | [It costs only time](bugs/small-source-fixes-reducers.md). Test: [`a_small_source_that_ends_first_leaves_a_large_job_enough_reducers`](../crates/programs/tidewater/src/tests/plans.rs). |
| K46 | A computed `goto` beside `pthread_exit` may not compile. | Fixed | [How](bugs/pthread-exit-beside-computed-goto.md). Test: [`a_function_with_a_computed_goto_may_call_pthread_exit`](../crates/programs/sandbox/tests/sandbox/commands.rs). |
| K47 | Zlib and unusual LZMA get a false cause. | Fixed | [How](bugs/zlib-called-not-fasta.md). Test: [`what_cannot_be_read_is_refused_with_a_way_round`](../crates/core/program/tests/compression.rs). |
| K47 | Whole bgzip with no marker and a full last block is refused. | No fix | [A killed writer leaves the same bytes](compressed-input.md#the-end-marker). The refusal names a command that reads it. |
| K47 | Windows of over 128 MiB, and a bucket that ignores ranges, are refused. | No bug | The first keeps the bound on memory, and names a command that reads the file. Ranges are part of S3's interface. |
| K48 | The share done read 98% far too early. | Fixed | [How](bugs/share-done-too-early.md). 20 TB has not run again. Test: [`input_that_went_out_before_the_forecast_began_does_not_make_the_job_look_done`](../crates/core/scheduler/src/forecast.rs). |
| K48 | The ETA is poor where cores are the limit, in stalls, and before a user's heavy stage. | No bug | No accuracy is promised, and no decision reads it. [Two attempts failed](eta.md#one-tail). |
| K49 | Some lies go unpunished. | No bug | None reaches a result, and to find them all, every task would have to run twice. Test: [`a_hidden_false_table_or_a_respelled_witness_changes_no_root_and_frames_nobody`](../crates/nodes/assay/tests/cluster/liars.rs). |
| K50 | A pipeline's upload cannot be resumed under a newer program. | Fixed | [How](bugs/key-lost-in-upgrade.md). Test: [`a_client_that_has_been_upgraded_resumes_its_upload_under_the_earlier_program`](../crates/nodes/coordinator/tests/http/jobs.rs). |
| K50 | A very late write is freed only at the next start. | Fixed | [How](bugs/late-write-never-freed.md). Test: [`a_write_that_was_given_up_is_looked_for_ever_more_seldom_while_its_job_is_kept`](../crates/infra/store/src/given_up.rs). |
| K51 | A test of the notary's seals failed once. | Fixed | [Three faults of its harness](bugs/notary-tests-share-ports.md), each with a test that forces it. Which one it was is unknown. |
| K52 | `full-store-downloads-again` failed once. | Fixed | [How](bugs/spool-takes-granted-room.md). Test: [`what_an_import_has_downloaded_takes_no_room_from_its_parts`](../crates/nodes/assay/tests/known_bugs.rs), which forces that order. |
| K53 | The test of a shared disk accepts either refusal. | Fixed | [`shared-disk.sh`](../crates/nodes/assay/tests/hosts/shared-disk.sh) now forces the door's refusal and the notary's in turn, and checks the ledger's reserve after each. |
| K54 | Tests of forwarding shrank, or went. | Fixed | [Each one](bugs/eased-tests-of-reach-and-silence.md), as far as it applies to passing through. [Tests](../crates/testing/sim/tests/policies/reach.rs). |
| K55 | Changes to the torture's backups, and to the check of large inventories, had no second check. | Fixed | [An independent check](runs/admitted-faults.md#tests-that-were-changed) has read them. |
| K55 | Nor had a change to an outside check of rotations. | No fix | That copy is lost. [We adapted the check anew](runs/admitted-faults.md#tests-that-were-changed). |
| K56 | The control of `small-log-deadlocks-jobs` once failed a job, with a guessed cause. | Fixed | [The cause is confirmed](bugs/small-log-deadlocks-jobs.md). [The script](../tests/known-bugs/small-log-deadlocks-jobs) forces its order, runs in CI, and still fails on 0.4.0. |
| K56 | Two older scripts held only at a second try, or with more work. | No fix | [The record](runs/fifth-release.md#checks) does not name them. [A later run](runs/seventh-release.md) of all 135 left only the seven that need adapting. |
| K57 | The planted bug `unsynced-log` was missed. | Fixed | [Its patch no longer planted it](bugs/planted-bugs-uncaught.md). |
| K58 | A test missed its limit on three seeds, and two give a silent worker more time. | Fixed | [How](bugs/eased-tests-of-reach-and-silence.md). Test: [`liars_and_churn_do_not_hold_up_a_job`](../crates/testing/sim/tests/targets.rs). The other two now allow no delay at all beyond the wait for a silent worker. |
| K58 | Two tests failed under load. | No fix | Nothing names them. |
| K59 | No independent record covered passes, datasets or `assay restore`. | Fixed | [One has since](runs/fifth-release.md). It is a gap in the evidence, which opens again with each change: [the latest runs](runs/admitted-faults.md) say which code they had. |
| K60 | Two liars at 4 and 20 TB were not convicted. | No fix | Nobody recorded whether they struck, and [those runs](runs/twenty-terabytes.md) cannot be repeated on one machine. |
| K60 | Notaries took each other for silent 16,000 times. | No bug | Each had one busy core, and suspicion loses nothing. |
| K61 | Handshakes starved the coordinators, or took all of 128 files. | No bug | [The lab's doing](large-fleets.md#a-surge): 320 notaries on one machine, and a limit that no deployed coordinator has. |
| K61 | A surge of newcomers slows a job. | Open | It has no test, since only a benchmark shows it. [Three mends](large-fleets.md#the-surge-again) took it from 2.5 times to 1.5. The rest is untraced, and costs only speed. |
| K62 | Second rounds of tallies have no grant. | Open | [Why](bugs/claim-is-not-there.md). Test: [`a_part_is_granted_room_for_both_rounds_of_its_tallies`](../crates/core/ledger/tests/storage/disks.rs). |
| K62 | Blocks over 4 KiB are not counted. | Open | [Why](bugs/claim-is-not-there.md). Test: [`a_claim_for_small_files_fits_a_disk_with_blocks_of_64_kib`](../crates/core/ledger/tests/storage/disks.rs). |
| K63 | Two entries on imports still say "open". | Fixed | [Both](bugs/pairs-wait-for-own-connection.md) [bugs](bugs/slow-imports-keep-others-waiting.md) were mended, and their entries now say so. Tests: [`an_import_of_pairs_does_not_wait_for_its_own_connection`](../crates/nodes/assay/tests/known_bugs.rs), [`two_slow_imports_do_not_keep_a_third_waiting`](../crates/nodes/notary/src/http/import/lanes.rs). |
| K64 | Real routers, other systems, real buckets and some sizes were never tried. | No bug | It is a gap in the evidence, and it stands. No fault is known, and none of them can be tried on one Linux machine. |
| C1 | "No open bug loses data" stood beside limits that can. | Fixed | That sentence is gone, and [the README](../README.md#known-issues) lists both. It was a false statement, so it has no test. The limits themselves are K1 to K10. |
| C2 | "No worker can stop" a job, but a silent one all but could. | Fixed | As K13. |
| C3 | The ledger keeps room on a shared disk, but a coordinator stopped there. | Fixed | [How](bugs/ballast-let-go-too-late.md). Test: [`a_full_disk_delays_the_ledger_and_stops_no_coordinator`](../crates/nodes/assay/tests/hosts.rs). |
| C4 | Jobs that fit no volunteer's disk "all end", but may wait for disk. | No bug | They wait only if the notaries have no room either, when nothing could run them. |
| C4 | Such jobs have stalled. | Fixed | [How](standstills.md). Test: [`small-twin-of-20-tb`](../tests/known-bugs/small-twin-of-20-tb). |
| C5 | Only lost input fails a job, yet jobs fail for room. | No bug | The promise is about faults, and now says so. The sentence on k-mer jobs is about quotas, and now says so too. |
| C5 | Until activation, a filled disk fails a job from 0.4.0. | No fix | Format 4 is frozen, and [our attempt lost input](bugs/upgraded-job-fails-for-filled-disk.md#why-it-stays-until-activation). Its script is expected to fail. |
| C6 | "No report" adds to credit, but fuel is the workers' word. | Open | As K40. The promise now names the bug, and the changelog has the change. |
| C7 | A dataset "stays until it is deleted", and serves "every k". | No bug | Retention is the operator's own order to delete. Releases before 0.5.0 dropped what other k need, so those are refused. The two documents now say both. |
| C8 | Snapshots turn a grid back with no cold start, against the guarantees. | Fixed | As K2: it is a cold start, and nothing expires. The guarantees now name such snapshots among the operator's ways back. |
| C9 | "Results can always be fetched", but not during a cold start or a move. | No bug | The sentence is about full disks, and now says so. An outage may cost time, and [a fetch waits it out](bugs/fetch-gives-up-at-cold-start.md). |
| C10 | Two pages disagree on which uploads a full store refuses. | No bug | The table in `docs/storage.md` is right: an upload waits for room that will come, and is otherwise refused, unacknowledged and with its parts kept. `docs/input.md` is corrected. |
| C11 | 128 MiB is the limit, but `zstd --long` and `xz -9` are read. | No bug | Their windows are 128 and 64 MiB, and the decoder takes a little more. Tests of both sides: [`the_formats_options_are_read`](../crates/core/program/tests/compression.rs), [`what_cannot_be_read_is_refused_with_a_way_round`](../crates/core/program/tests/compression.rs). |
| C12 | "Slowness is never punished", but there is probation. | No bug | The threat model misdescribed it, and now says that slowness gets no account suspended. Probation only decides who gets work first. |
| C13 | Beside an endless kernel, other jobs both get their share and wait. | Fixed | They get their share, and the other line is gone. Test: [`other_jobs_finish_while_endless_kernels_fill_every_worker`](../crates/nodes/assay/tests/cluster/user_seals.rs). |
| C14 | The notaries take in 190 or 175 GB for each TB. | No bug | The first figure included tables, which are no longer read. [The page](../docs/sizing.md) is corrected. |
| C15 | The design has sampled audits, but notaries check every output, and an unsealed task runs about seven times. | No bug | [A sample alone cannot keep the project's promise](why-seals.md) of a right result. Sampled audits still run, and no vote decides: a notary's run settles every mismatch. |
| W1 | The upgrade from 0.4.0 stops every host, though 0.4.0 promised otherwise. | No fix | We ruled a fix out, and tried none. The promise was broken by 0.5.0, which is released, and keeping it now would take code that only keeps old programs running. No data is lost, and later upgrades [go host by host](../crates/nodes/assay/tests/cluster/upgrade.rs). |
| W2 | "All its copies" can be said for a week of a file that was damaged in place. | No fix | [Only a read can show it](bugs/all-copies-said-of-damaged-file.md). A drain reads everything before a disk may go. |
| W3 | Cut bgzip FASTQ of `bgzip` or `samtools` passes as whole. | Fixed | [How](bugs/killed-samtools-passes-for-whole.md). Test: [`samtools_that_is_killed_before_a_long_read_is_not_taken_to_have_finished`](../crates/core/program/tests/compression.rs). |
| W3 | That of a killed bcl2fastq2 still can. | No fix | [Its whole files have no marker either](compressed-input.md#the-end-marker). |
| W4 | Pipes and files that are cut at a boundary count as whole. | No fix | [They are legal input](unseen-cuts.md), and [asking the writer failed](bugs/pipe-cut-between-records.md). |
| W5 | `submit` waits in no order. | Fixed | [How](door-queue.md). Test: [`a_stream_of_small_uploads_does_not_keep_a_large_one_out`](../crates/core/ledger/tests/storage/queue.rs). |
| W5 | A job that could never fit waits for good, and keeps all others out. | Fixed | [How](bugs/upgraded-upload-deadlocks-job.md#a-second-cause). Test: [`a_job_that_would_not_have_fitted_before_a_disk_shrank_fails`](../crates/core/ledger/tests/storage/room.rs). |
| W5 | After a loss of over a sixteenth of a disk, such a job waits until the room is back. | No fix | Only an estimate could tell it from one that fits, and [that failed jobs that fitted](bugs/filled-disk-fails-job-that-fits.md). |
| W5 | An acknowledged job can fail for room. | No bug | Only beyond its claim, with a reason, and with its input kept. When such jobs waited, they [deadlocked](grants.md). |
| W6 | After a power cut nothing expires until `cluster confirm`. | No fix | A power cut looks like a restore of snapshots, and the design that guessed lost results: [the options](cold-starts.md). |
| W7 | Snapshots let results expire by a forgotten period. | Fixed | As K2. |
| W8 | With one of three coordinators dead, restarting another stops the grid until the third seat is filled. | No fix | Two of three have then crashed, and no job is lost. The same disks and messages arise if the survivor missed a write and the restarted disk is an old copy, where going on [loses it](../crates/infra/raft/src/tests/rejoin.rs) (`without_recovery_an_acknowledged_write_is_lost`). Demoting the dead one would stop the grid at [a single crash as a cut heals](rejoin.md#five-with-one-dead). |
| W9 | A job that stands still has no useful deadline. | Fixed | [The rule of progress](standstills.md). [Tests](../crates/testing/sim/tests/standstills.rs). |
| W9 | For one that attackers keep crawling, the bound is still months at 20 TB. | Open | As K22 and K41, and [readers can put off that rule](bugs/readers-put-off-the-first-step.md). |
| W10 | An unsealed stage has a risk, and an unsound seal gives a wrong result. | No fix | Any sample of auditors may be all hostile, so only running every task on trusted machines has no risk. Whether a user's seal is sound cannot be decided. The project's k-mer job has neither limit. |
| W10 | A result that is fetched and uploaded again sheds its risk. | No fix | [Nothing ties a changed copy to its source](parents-risk.md). `job:ID` carries the risk. |
| W11 | A false table with true shards goes unpunished. | No bug | As K49. The table is in no result, and [no notary has to read it](joint-seal.md). |
| W12 | A departed PC's outputs may be waited for. | No bug | Only where most PCs come back, and for about as long as making them again would take. Tests: [`pcs_that_reboot_keep_their_work` and `a_withholder_gains_little_by_rebooting_again_and_again`](../crates/testing/sim/tests/days.rs). |
| W13 | A whole restore revives revoked tokens, and publications. | Fixed | [Revocations](revocations.md) and [publications](standings.md), if a coordinator's disk survives. Test: [`a_restore_keeps_a_result_private_and_an_old_list_undoes_no_publication_or_pardon`](../crates/nodes/assay/tests/cluster/incarnations/files.rs), and that of a revoked token beside it. |
| W13 | It forgets later jobs. | No fix | As K1. |
| W13 | It revives deleted results. | No bug | Getting those back is what a restore is for. |
| W14 | Stalls on full disks, and a stopped coordinator, are listed and not fixed. | Fixed | [Room](real-room.md), [compaction](bugs/failed-compaction-keeps-surplus.md), [the coordinator](bugs/ballast-let-go-too-late.md). Tests: [`stand-in-copies-deadlock-job`](../tests/known-bugs/stand-in-copies-deadlock-job), [`a_compaction_that_was_cut_short_is_finished_although_no_surplus_is_left`](../crates/infra/store/tests/disks/surplus.rs). |
| W14 | A very large file, or a deletion just before a backup, makes a job wait within its claim. | Fixed | The first fails it, and the second keeps it at the door: [how](bugs/claim-is-not-there.md). Test: [`claim-is-not-there`](../tests/known-bugs/claim-is-not-there). |
| W14 | So does a backup that begins just after the job got a deletion's room. | Open | [Why](bugs/claim-is-not-there.md). Test: [`room_that_was_just_freed_and_granted_again_is_there_during_a_backup`](../crates/core/ledger/tests/storage/room.rs). |
| W15 | One damaged digit in `FORMAT` keeps a coordinator down. | Fixed | As K24. |
| W16 | There is no quota by default. | No bug | Submitters hold the operator's tokens, and the first user's one job needs most of a grid, so no default fits. Others are refused before any acknowledgement, and `assay quota set` bounds each. |
| W17 | There is no data cap by default. | No bug | Only the owner knows the plan. The page asks before anything runs. |
| W17 | Strangers can spend 4% of a cap, and more uncounted. | No fix | [What is sent to a closed port](bugs/junk-spends-cap.md) never reaches the program. |
| W18 | Volunteers see an abandoned upload and a sheet's columns. A URL's path is in the receipt. | No bug | Volunteers must see what they compute on, and a receipt must name its files. The design promises no secrecy of input. |
| W18 | Receipts from before 0.4.0 show a URL's query. | No fix | [The query is part of the signed bytes](bugs/url-secret.md), which never change. They cannot be published. |
| W19 | Behind a local proxy, `/metrics` is open to all. | Fixed | As K37. |
| W19 | The private and public keys share the name `grid_key`. | Fixed | [How](bugs/two-keys-one-name.md). Test: [`the_private_key_is_not_under_the_name_that_users_ask_for_even_in_an_older_folder`](../crates/nodes/assay/tests/offline.rs). |
| W20 | A ported program can be wrong with no error. | No fix | No compiler can tell that a program relies on a `long` of 64 bits, or on what C leaves undefined. The grid still gives the reference's root. Differences of the library are mended as found, [the latest](bugs/ported-mmap-is-unaligned.md) with [`a_ported_programs_mappings_begin_at_a_page`](../crates/programs/sandbox/tests/sandbox/getopt.rs). |
| W20 | An image of the first host with its old settings starts a second grid. | No fix | As K6. |
| W21 | Pipes and imports take more memory than in 0.4.0. | No bug | Both are bounded, and the manual has the bounds. The changelog of 0.5.0 now has them too. |
