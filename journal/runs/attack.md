# Attacks on the grid, open and closed

- **Problem.** Our own simulated liars misbehaved only in ways that we had thought of, and only within one attempt. None misused its session, and the
  scheduler believed too much of what a worker said that it held.
- **Decision.** Have independent reviews attack the documents and the code: as colluding workers with many identities, as a stranger, and as a client with a
  narrow token. Stage each attack that seems to work as a test, and then mend it.
- **Result.** No way was found to finalize a wrong k-mer result, to have an honest worker convicted, to lose an acknowledged job, to get in without credentials,
  or to leave the sandbox. One was found to [a wrong result of a user's pipeline](#the-k-mer-formats-and-users-seals), and is closed. **What broke again and again was
  progress:** one worker could fail a job, or hold it up for ever, and never be convicted.
- **Status.** Current. The many separate mends for slowness have since been replaced by [one rule](../slowness.md) and [a new fetcher](../fetching.md), and are marked † below.
  [slowness.md](../slowness.md#an-independent-attack) has seven later attacks on that rule. [The threat model](../../docs/threat-model.md#what-is-not-guaranteed) is the full list of what is not promised.

Besides [the glossary](../../docs/glossary.md)'s words, this page uses these. A *staller* takes a task and never answers. A *withholder* commits an output and does not serve it, and a *dripper*
serves it as slowly as it can. An *inventory* is a worker's report of what it holds and runs. A *ticket* lets an attempt fetch its inputs. To *restore* an output is to regenerate it.
In the old design a reader *complained* of a slow holder, which was then *shunned*: not listed to readers for a while.

## Still open

None of these can change a k-mer result. A cost was not staged unless its row says how it was measured.

| Attack | Cost | Why it stands |
|---|---|---|
| Stall a stage that is one long task for each core. | Simulated, two accounts in a hundred [make the job take 1.85 times as long](../slowness.md#stallers-in-a-job-that-is-bound-by-cpu), against an aim of 1.5 times. With two tasks for each core they stay just within the aim. | A stall shows only when the honest tasks have finished. Only running every task twice would avoid that. |
| Stall the same task from several accounts in turn. | About three times the task's time for each. Five accounts can put any task that they are given on the notaries. | Slowness cannot be proven, so it earns only probation. |
| Stall as an auditor whose inputs come from workers. | A notary runs the task. By arithmetic, 2% of accounts can put 11% of tasks there at six auditors a task. | A new draw would let the inputs' holder choose the auditor. |
| Earn many workers by honest work, and then turn them all at once. | They stall as much work as they attract. | They look just like a room full of PCs. |
| Collude with more than a sixteenth of a stage's readers. | Honest holders look slow, and their outputs are regenerated. | A holder is measured only by its readers' reports. |
| As an auditor, learn the root by reading that output for another task. | The audit can agree without computing. | The stated risk counts such an auditor as hostile. |
| Flood a coordinator from many keys or addresses. | Each key has its own allowance of messages, at each coordinator. 128 addresses can keep newcomers out. | Floods are bounded, and not repelled. Handshakes were not [shared by address](../connection-limiter.md) until after the first review. |
| Flood the relay as a member, or at its UDP port. | We set no limit on either. | Either limit means [rewriting part of the library](#hogs). |
| Announce long piece tables to a notary, and send nothing. | A job with over 3,000 reducers can be held up. | Room is [taken when a frame is announced](../replaced/buffers.md#what-is-left). The planner stops at 2,000 reducers. |
| Submit a module that is expensive to compile. | An estimated 20 s, on the cores that its own tasks were given. | Admission bounds only [the attacks that we thought of](../sandbox.md). |
| Submit seals that run for as long as their bytes pay for. | Other jobs' checks [take about twice as long](../fair-cpu.md). With three tokens, other WebAssembly jobs can be made to wait. | Each submitter gets an equal share of the notaries' cores. Before users' seals could be paused, other jobs' seals [waited for them](../user-seals.md#a-seals-fuel-is-bounded-for-the-job). |
| Take over a coordinator for a while, and stay in after the host is replaced and the secrets are rotated. | The thief's invitations still work ([tokens no longer do](../rotation.md#tokens)), and workers that it has sent elsewhere [stay there](#updates-membership-and-silent-workers). | The ledger cannot tell who issued an invitation, and a worker must believe a coordinator about the others. The guide now says to revoke them all. |
| No attacker: give a notary the wrong tally secret. | It cannot pass a lie or convict anybody, since its tallies have other names. But it cannot seal shards of tables that the others sealed, nor they of its. | It refuses to start only if the fingerprint beside the secret in its configuration differs. |

## Closed

Each mend has a test that failed before it, or with it taken out, unless the row says otherwise. **† marks a mend that has since been replaced** by
[the rule for slowness](../slowness.md) or [the new fetcher](../fetching.md). Its row records what was done at the time, and names the test that covers the attack today.

### Stalling or failing a job

These were staged in the simulator or against the ledger alone, and not on real processes, unless the row says otherwise.

| Attack | What it cost | The mend | The test |
|---|---|---|---|
| Write a table whose first count wraps to 0. It takes 127 particular bits, so random damage had never found it. | The real seal panicked in `ilog2(0)`. Notaries gave up 26 times, and **the job failed**. | The decoder rejects it. Also, a panic in a seal is a broken seal, an output that notaries cannot read is judged after 13 tries, and no job fails over a task whose inputs may yet be replaced. | `a_first_count_that_wraps_to_zero_is_rejected`, `an_output_that_no_notary_can_read_does_not_fail_the_job`, and `a_lie_breaks_the_seal_and_implies_nothing`, whose case was written with the mend |
| Withhold an output, and rejoin every second. | Each inventory made it available again, called off its restoration and wiped out the complaints: **a stall for ever**. | A new claim to hold an output is believed 3 times a task. That is now 3 times for each account that signed it. | `a_withholder_cannot_call_off_restorations_by_rejoining` |
| The same, by showing a spent ticket and answering again. | The same. | A leader adopts only earlier leaders' tickets, each once. | `a_withholder_cannot_become_a_holder_again_with_a_spent_capability` |
| Claim every task's output before it exists, and report it dropped, five times. | Every task had "failed" five times, and **the notaries ran the whole job**. | A claim must name the ledger's root, and is counted as above. | `claiming_and_dropping_outputs_does_not_leave_a_job_to_the_notaries` |
| Be drawn for a full audit, and then keep displacing one's own session. | The account was always about to return, and the audit waited **for ever**. | Only one absence is waited out. | `an_auditor_that_is_always_about_to_return_is_not_waited_for_for_ever` |
| Answer a restoration, which calls off all others, and hang up before the answer is logged. | No failure was counted, and it was first in line for the retry. **One worker held a job for ever.** | A worker that goes has failed at all its open attempts, answered or not. | `hanging_up_with_an_answer_on_its_way_into_the_log_is_a_failure` |
| Have mappers caught in turn while a notary judges a reducer. | By reading: its findings go stale, and 29 of them fail the job. | A finding that was overtaken by a replaced output is not a failure. | None was written. |
| Sign the true root, and attach another piece table. | A dispute, so a notary's run, and no conviction, since the root was true. | Only the root's own table is evidence. Any other makes the answer stale. | `the_true_root_with_another_table_does_not_buy_a_notarys_run` |
| Bring 1,000 idle identities of one account. | They got 17 of 20 mappers, among 20 accounts. | An account's second worker comes after every other's first, so they get 1. Once all accounts were busy, free identities still attracted more work, until [an account's workers were limited](../slowness.md#an-independent-attack). | `a_thousand_idle_identities_attract_one_accounts_share_of_the_mappers`, `many_keys_that_stall_long` |
| Merely stall a reducer. An attempt's clock started afresh whenever an input was out of reach, and among thousands of mappers one is always being restored. | At a fifth of full size, with 2% stalling: 1,089, 1,212 and 178 minutes. Our large simulated fleets had had liars, but no stallers. | † Once most of its stage was done, a reducer went by its age: 183, 190 and 162 minutes, against 70 to 75 with liars instead. | `churn_among_the_mappers_does_not_hide_a_stalling_reducer` |
| The same, before three quarters of the stage are done. | Each lost input started the wait afresh: five losses for each mapper. | † Four waits in all, from when every producer first had an output. | `lost_inputs_do_not_hide_a_staller_that_has_no_peers_to_be_compared_with` |
| As an auditor, complain of one's holders once a minute. | One account held a full audit **for ever**. Two friends did as much for any staller. | † An attempt could have 8 holders shunned. | `an_auditor_cannot_stop_its_own_clock_by_complaining`, `friends_cannot_stop_a_stallers_clock_by_complaining` |
| Complain of honest holders from two accounts. | By reading: 16 restorations a minute. | This stayed open until the rule for slowness, which does not believe so few readers. | `two_readers_cannot_have_honest_outputs_copied_by_saying_that_they_lack_them` |
| Stall four restorations whose holders have been forgiven. | They used up the stage's allowance of rivals, so a fifth staller was never late. | † Such a restoration ended when it was late. | `stalled_restorations_that_nobody_waits_for_do_not_use_up_the_hedges` |
| Stay silent as an auditor. These were the slowest recoveries in [the fault test](../torture.md). | One cost a task of milliseconds 40 s, and a second 80. | † Once most had answered, the rest got 10 s and four times the expected time. | `an_auditor_whose_peers_have_answered_is_not_waited_for_long` |
| Three ways to stall or steer a spot check, of which two were staged. | See [spot-checks.md](../spot-checks.md#what-an-independent-attack-did-to-it). | The same page has the mends. | `a_mapper_that_slows_its_spot_check_is_made_anew_once_the_others_have_passed` |

### Sending slowly

| Attack | What it cost | The mend | The test |
|---|---|---|---|
| Commit a table 1,000 times too large, and serve it just too fast to be complained of. | A notary's timeout grew with the claimed size: 1 TB bought 2.5 years. | † Sizes counted up to 4 shares of the job's input, or 64 MiB. Once half a stage was read, the timeout followed those reads. | `claiming_a_huge_output_buys_no_extra_time`, `a_table_that_is_sent_very_slowly_is_made_anew_once_the_others_are_sealed` |
| Pad most of a mapper's pieces, so that the median is padded too. | With few reducers, a spot check often read none of them. This was shown in the draw alone. | The measure became the pieces that were drawn. Each piece now has [a proven limit](../output-limits.md). | `an_output_that_is_too_long_is_refused_without_being_fetched` |
| Drip to a reader that has over eight slow transfers, or a third holder that it never asked. | The reader neither hedged nor complained. | † After two minutes it asked the next holder regardless, and complained when none was left. | `no_holders_can_keep_a_reader_from_an_honest_one` |
| Withhold, and change address every second. | That wiped the readers' record of its failures, so nobody complained. On real processes the job stalled for good. | † Failures outlasted a move. | `a_failing_holder_is_retried_ever_more_rarely_however_often_it_is_listed_anew` |
| Two holders take turns to send a little and hang up, or five to be listed. By reading, one account with two keys can be both. | One always looked hopeful, so no reader complained, and across a shuffle nothing else helped. This was shown in the reader's plan, and not on real processes. | † Tries were counted for each piece. | `holders_that_take_turns_to_be_listed_get_one_try_each` |
| Drip to a notary that is regenerating an output. | Its run ended whenever the slow holder was forgiven, after three hours at most. Simulated, a run that was stretched beyond that **never ended**. | † The run went on, as a worker's did, and its own inputs stayed wanted. | `a_notary_goes_on_making_an_output_anew_though_its_holder_is_forgiven` |
| Claim an output again after being struck off for dripping. | Simulated: the whole wait, three more times. | † No new claim was believed once a notary had failed at the task. | `a_slow_sender_that_was_replaced_cannot_claim_its_table_again` |
| Pass a table from dripper to dripper. | A notary's wait doubled with each. Simulated: seven waits for three drippers. | † Only the guess from its peers' times doubled, since a poorer line would be complained of. The next row's rule then replaced that. | `slow_senders_that_pass_a_table_on_get_no_longer_for_it` |
| Have a wait of hours multiplied by factors that were meant for seconds. | Simulated: [up to 50 hours](#waits-of-hours) for a job. | † All factors together added at most an hour to a wait. | `an_auditors_wait_of_hours_is_not_multiplied`, `a_notarys_wait_of_hours_is_not_multiplied` |

The withholder that moved was one of two stalls that were staged on real processes. After the mends their jobs, which had been stuck after 420 s, finalized in 4 s and 1 s.

### Audits, tickets and stored state

| Attack | What it cost | The mend | The test |
|---|---|---|---|
| Produce a task, knock one honest auditor off, and give up the producer's account whenever the draw is against the colluders, up to seven times. | **A full audit's risk was understated:** see below. | Every second retry takes one more auditor, and the receipt states the true bound. | `colluders_who_produce_everything_and_burn_accounts_stay_under_the_stated_risk` |
| Be the first back after a failover. | By reading: full audits were drawn from those few. | Draws wait for the rest. | `no_full_audit_is_drawn_from_those_who_are_first_back_after_a_failover` |
| Be the first back after a follower's death. | Its workers had left the draw. Simulated, with half the accounts away, those had 0 of 36 seats. | They stay in the draw, and one that is drawn is waited for once. No draw waits, so coming and going holds none up. | `those_who_are_between_coordinators_are_drawn_like_the_rest`, `workers_that_are_always_between_coordinators_do_not_hold_up_the_draws` |
| Keep using a ticket. | Tickets lasted as long as their job. | They last 15 minutes by the grid's clock, and the leader renews those of open attempts. That covers convictions and ended attempts, with no list to send to 25,000 holders. | `a_capability_runs_out_and_is_renewed_while_its_attempt_is_open` |
| Show an old ticket to a holder that has just restarted. | On real runners it took any ticket, as its clock began at 0. | Callers wait, for up to 15 s, until it has heard the grid's time. A volunteer's own clock is never asked. | `a_holder_that_has_just_started_judges_no_capability_until_it_has_heard_the_time` |
| Show an expired ticket to a new leader. | Simulated: it was adopted and renewed. | The attempt ends. Tickets are renewed with ten minutes left, so running tasks survive a shorter outage. | `a_new_leader_does_not_revive_an_expired_capability` |
| No attacker: a scratch disk changes a sorted run. | An honest worker would sign a wrong root, or a notary convict one. | Runs are checked as they are read back. What that costs a sort that spills was not measured. | `a_run_comes_back_as_it_was_written_or_not_at_all`, written with the mend |
| No attacker: a pardon is delayed in a frozen coordinator. | It would lift a later suspension. | It carries the number of convictions that the operator saw. | `a_conviction_suspends_every_identity_of_the_account_until_a_pardon`, written with the mend |
| No attacker: a coordinator's ledger is damaged. | It would not start. | It sets the files aside, and [rejoins as an empty disk](../rejoin.md). Files whose checksums hold are never set aside, or one bad upgrade would empty every member. | `a_member_sets_damaged_files_aside_and_catches_up` |
| No attacker: every coordinator is restored, from backups of different ages. | With whole members, the ledger forked. | See [rejoin.md](../rejoin.md). | `the_newest_backup_stops_instead_of_forking_if_it_is_started_too_late` |
| No attacker: one bad sector in a [pack](../store.md#many-small-shards). | It hid whole files, and ended every round of repair. By reading, after a passing fault pruning dropped what had not been read. | It costs only the objects in it, and such a pack is not rewritten. | `a_bad_sector_costs_only_the_objects_in_it` |

The old bound for a full audit, `tasks × f^(d+1)` for a hostile share `f` and `d` auditors, took the producer for a fair draw, and each task for one try.
We staged the attack on the real ledger, with `f` = 0.1 and two auditors, over 4,000 jobs of one task:

| | Chance of a wrong result |
|---|---|
| What the receipt used to say | 0.001 |
| Measured, under the old rules | 0.170 |
| Measured, now that every second retry takes one more auditor | 0.065 |
| What the receipt says now ([`risk.rs`](../../crates/core/dataflow/src/risk.rs)) | 0.074 |

The price is one more run a task at the default terms (7 for 1,000 tasks), and three more for 13 tasks at `f` = 0.2.

### Hogs

These use up a server's memory, disk, connections or time.

| Attack | What it cost | The mend | The test |
|---|---|---|---|
| List 200,000 invented jobs in an inventory. | As many replies. Two such lists at once outrun a gateway's queue of 250,000, which breaks its link. The replies were counted, but the break was not staged. | An inventory gets 64 replies. Repeated tickets are struck out before their signatures are checked. | `an_inventory_of_invented_jobs_gets_few_replies`. The tickets had none. |
| Open a new session for a new allowance of messages. | The allowance started afresh each time. | It is kept by key until it has been made up, and a frame is paid for before it is read. | `a_debt_outlasts_its_session_and_is_forgotten_once_it_is_made_up` |
| Start HTTP requests and never finish them. | They filled the server. | The address that holds the most connections yields. A quota would have shut out an institute behind one NAT. | `requests_that_never_finish_cannot_keep_another_address_out` |
| The same, from one IPv6 /48. | It counted as 65,536 parties. | It counts as one. | `all_the_subnets_of_one_ipv6_subscriber_are_one_party` |
| Commit a huge table. | It could pour 256 times the whole job's packed input onto a notary. | Beyond 64 times its task's share, two auditors must agree first. | `a_lie_the_size_of_a_disk_is_caught_before_a_notary_takes_it_in` |
| Ask a holder for pieces, and never read them. | Six keys took 885 MB of a real process. | [One bound on all buffers](../replaced/buffers.md). | `readers_who_never_read_neither_fill_a_holders_memory_nor_keep_others_from_it` |
| Announce long piece tables to a notary, and send nothing. | Every reducer's question waited behind them all: 250 s behind 100, in a test of the budget alone. | Only one long frame waits for the pool at a time, which makes it 5 s. [Long tables still wait](#still-open). | `a_short_frame_does_not_wait_for_all_who_have_announced_long_ones` |
| Send four uploads very slowly. Two honest clients on slow lines would do the same. | They held all of a notary's memory for uploads. A part of 4 bytes was still waiting after three minutes. | After 5 s an upload gives up the memory and goes on into a file ([`hall.rs`](../../crates/nodes/notary/src/http/upload_buffer.rs)). It has 12 hours. What the file costs a crowd of fast clients was not measured. | `slow_uploads_shut_nobody_out` |
| Start two imports, and never read their progress. | They held both turns, and another submitter was refused. | Each submitter gets one turn. An import waits a minute for its client, and 0.1 s more for each part. | `one_submitter_cannot_take_every_import_slot` |
| Submit a module that is slow to compile. | One lock was held for every compilation. A task whose module was ready waited behind 20 s for each other core, on a core that a k-mer task could have had. | A lock for each module. | `a_module_that_is_slow_to_compile_holds_up_no_other_and_is_compiled_once` |
| Submit a module that never ends. | It ran on for up to ten minutes after its attempt. | wasmtime's epochs stopped it, and [now its fuel does](../sandbox.md). | `a_silent_module_stops_when_its_attempt_ends_and_no_other_notices` |
| Open many connections to the relay as a member. | 12 of 12 were let in. | 8 a key, and 20,000 an invitation, since newcomers' keys are free. | `a_member_gets_only_a_few_connections`, `fresh_keys_get_an_invitation_no_more_connections` |

Two limits are still missing at the relay. iroh-relay's rate limit is one figure for every connection, set before the key is known. It would
have to suit a notary, and a hostile member would multiply it by its connections, so it would only ever slow the notaries. And the library opens the UDP
port itself and accepts every handshake: its `accept_conn_limit` is not implemented. Either limit means writing that part of the library anew.

### Getting in, the sandbox and the client

| Attack | What it cost | The mend | The test |
|---|---|---|---|
| Submit a k-mer job with one audit in place of the seals. | It was accepted, so a few colluders could have had any k-mers signed for. The collusion was not staged. | The grid demands the planner's own seals. | `a_tidewater_job_cannot_trade_its_seals_for_audits` |
| Cancel another submitter's job, or take over its upload. | Any submitter could. | Both belong to a token's name. | `only_its_owner_or_an_operator_may_change_an_upload_or_a_job` |
| Send a bad module through the raw API. | Its job failed. | A notary vets it before signing for it, and the coordinator vets the parameters. | `the_grid_itself_refuses_an_unfit_module_before_there_is_a_job` |
| Fill a module's segments and globals, which wasmtime compiles into one more function, or repeat `memory.grow`. | Admission counted none of these: see below. | Limits on each, and no arithmetic in constants. That made version 2 of the sandbox. | `what_sets_a_module_up_is_bounded_like_its_code` |
| Open a WebSocket to the relay, and never show a key. | Its library waits for ever. 3,000 strangers took 3.3 GB in the process that held both ends, and were all still there 40 s later. | We accept its connections ourselves, under the HTTP servers' limits. The same crowd took 1.2 GB, and was hung up on. A member from another address still got in. | `a_stranger_that_never_shows_a_key_is_hung_up_on` |
| Stay connected to the relay after a revocation. | It asked about a member only on connecting, so a revoked one went on using it. | It asks again, with five minutes between rounds. | `a_member_that_never_hangs_up_is_disconnected_once_its_invitation_is_revoked` |
| Subvert the relay. | It ran as the coordinator's user, and could read every key and the ledger. | It has a user of its own, with one file. This was tried with the stand-in for systemd, and not the real one. | [`runbook.sh`](../../crates/nodes/assay/tests/hosts/runbook.sh) |
| Write a pipeline whose files look like the k-mer job's, or whose stages' names steer a terminal. | `result verify` named neither the program nor the risk. The verdicts were shown, but no such module was written. | It names both. Names are printable, and so is the verdict. | `a_stages_name_is_printable`, `the_price_is_told_first_and_the_receipt_states_the_terms` |
| Name result files that clash: `{}1` and `0{}`, `a` and `a/b`, `Receipt.json`. | They were valid. A fetch would write one over the other, or always fail. | [`paths.rs`](../../crates/core/dataflow/src/paths.rs) refuses them. | `no_file_of_a_result_can_take_anothers_place` |
| No attacker: fetch twice into one folder. | The second fetch was let in. It deleted what the first had gathered, and the first could go on to report success. | A lock. | `two_fetches_cannot_share_a_folder` |

These are the costs of compiling, on a busy machine with dependencies at `opt-level = 2`. Every notary that judged such a task would have paid too.

| Module | CPU, and memory | Largest now admitted |
|---|---|---|
| 20,000 data segments; 100,000 | 20 s, 700 MB; stopped at 191 s, 1.7 GB | 0.2 s, 34 MB |
| A passive segment of a million functions | 11 s, 2.3 GB | 0.1 s, 35 MB |
| 100,000 globals, each a sum | the compiler panics | refused |
| `memory.grow` 32,000 times: one function, of the 16 that fit | 33 s, 770 MB | 4.1 s, 55 MB |

We then filled a function with each of 265 plain instructions in turn. The dearest, a rotation, took 1.5 s, so a whole module should take some
20 s. Calls that each return 32 vectors took 7 s and 280 MB. Both are still admitted.

### The k-mer formats and users' seals

This review (2027-01-05) attacked the new k-mer formats, the parallel reader of input and users' seals. The last two rows needed a submitter's token, and changed no result.

| Attack | What it cost | The mend | The test |
|---|---|---|---|
| Put two stages with `seal = "tally"` after an audited one, and fill one audit with colluders. | Both seals held on the lie. After the conviction all three tasks were redone, but the third seal still went by the lie. On a real notary, with the tests' toy program, **the false output passed again and the true one was refused.** | Every seal below an audited stage reads its inputs, as the first one always did. That costs storing those inputs. | `no_seal_below_an_audited_stage_relies_on_saved_tallies` |
| Earn a seal fuel with empty pieces. | One output of 2,000 held a notary's core for 4.0 s. By arithmetic, a shuffle of 2,000 by 2,000 bought 2.2 core-hours with one byte of input, and nothing limited a job's total. | [One amount for the whole job](../user-seals.md#a-seals-fuel-is-bounded-for-the-job). | `widening_a_job_buys_its_seal_no_more_fuel` |
| Cancel a job while its seal runs. | By reading: the seal held its core until its fuel ended. | It is stopped, as a kernel is. | `a_seal_stops_when_it_is_cancelled_and_that_is_no_finding` |

The wrong guess behind the first row was that only one output can ever pass a seal. So the tallies that the second stage implies were saved, and cached, under the task's name alone.
A full audit must fail first, so the attack lay within the receipt's stated risk, but it undid a repair that the ledger had made.

### Faults that the mends brought in

One review read only what the earlier ones had changed. It found no deadlock among the buffers' loans, and no way to a wrong result or past a ticket. Its one attack is among [the hogs](#hogs). These three needed no attacker.

| Fault | What it cost | The mend | The test |
|---|---|---|---|
| A worker's dial comes both directly and through the relay, and a crowded coordinator challenged both. No test of handshakes had a relay. | **The workers of any grid with a relay were shut out.** On loopback, 39 and 60 of 60 dials failed. | [One challenge a dial](../connection-limiter.md#shares). | `a_dial_that_comes_both_directly_and_through_the_relay_can_answer_a_retry` |
| The headers of an honest reply counted as bytes that nobody had asked for. | They were 0.4 to 0.9% on loopback, so by arithmetic a holder was cut off every 4 to 8 GB. | [An allowance for them](../replaced/buffers.md). | `a_long_reply_that_has_been_read_leaves_nothing_that_seems_unsolicited` |
| While a notary read a table, a crowd at the same 2 Mbit/s holder waited past the 10 s at which readers gave up. | In a test of the holder's queue alone: 21 s for 1,500 readers, and 15 s for 600. | † [Notaries went first only while others' turns were on time](../replaced/tail.md). | `a_reader_waits_in_a_busy_holders_queue_for_longer_than_any_timeout_and_nothing_is_sent_twice` |

### Fair sharing and the shared limiters

This review attacked the [sharing of a notary's cores](../fair-cpu.md), and read the code that had just been merged or renamed. Three attacks worked, and each needs a submitter's token.
None changes a result. They ran on real processes, on a busy machine: one coordinator, one notary with one core, and two workers.

| Attack | What it cost | The mend | The test |
|---|---|---|---|
| Upload a part whose seal is slow, and then a side input of 64 MiB eight times. | An attachment is vetted on a core, after its own job's paused seals. Meanwhile it held memory outside the half that parts were limited to, so **no other upload got into that notary.** The test was stopped after 120 s. | The limit covers all that is sent for a job with users' seals. The test takes 7 s. | `attachments_that_wait_behind_a_hostile_seal_shut_no_other_upload_out` |
| Fill one's own slots for paused code with five slow seals. Then submit jobs with two bytes of input, whose seals wait for those slots. Submitting 4,000 took under 30 s. | A k-mer job took 0.5 s beside 500 such jobs, and 3.4 s beside 2,000. Beside 4,000 it had not finished after 45 s, and the leader's scheduler was using a whole core. | [Only 256 of a submitter's jobs are active](../many-jobs.md), and they have one share of the workers. Beside 4,000, the k-mer job takes 0.45 s. | `thousands_of_jobs_delay_another_submitters_no_more_than_dozens_do` |
| Upload parts for six pipelines whose modules are slow to compile. | Compiling is charged to nobody, so four threads ran beside the notary's one core. With the notary pinned to one processor, a k-mer job took 1.9 to 2.0 s. It took 0.9 to 1.2 s alone, and 1.1 s beside a slow seal. | None. The slots for paused code bound the number of threads. | |

**A mend for the second that failed.** A profile put half of the leader's time in `place_queued`, which searches all waiting jobs once for each of them. With an ordered map in its place, in the tests' build,
the k-mer job still took 44 s beside 4,000 jobs, and over 45 s beside 8,000. So that was not kept. By reading, two more things stood in the way. Workers were shared between jobs and not between submitters, with the older job first.
And each job may have one attempt on the notaries beyond their slots, until a notary has 8,192, after which nobody gets any. [The later mend](../many-jobs.md) deals with all three.

These attacks failed. Only the first was run.

| Attack | What stops it |
|---|---|
| Fill a coordinator's 768 HTTP connections with unfinished requests, now that eviction needs a difference of two. | A newcomer got in past 1, 384 and 767 addresses. It took 768 to keep it out, as the threat model says. |
| Escape being paused by returning from a deep recursion, since fuel is checked only on entering a function or a loop. | A frame weighs its bytes of code, so all frames together hold at most 1 MiB of it. |
| Have a notary and a worker run out of fuel at different points, or a stopped seal count as a refusal. | Pausing does not change the fuel that is left, and a stopped run is a local fault. |
| Choose one's submitter byte, or get a new one with each job. | The coordinator derives it from the token's name, which the operator chooses. |
| Pass the merged TLS verifier by presenting one key and signing with another, or with TLS 1.2. | The signature is checked against the expected key, and never against what was presented. TLS 1.2 is refused. |
| Keep a table of token buckets growing, or regain tokens by reconnecting. | Only full buckets are forgotten, and an address gets a bucket only while the total has room. |
| Have a save counted from too few copies, or a missed write go unreported, after the change to the failover helpers. | Each location is asked once. Missed writes are reported however the save ends, also if it is cancelled. |
| As an auditor, claim an outage of the notaries to get a free retry. | An audit's failure is never waited out. |
| Use a notary's second socket, or the delayed relay path, to get past a check of keys. | That socket accepts no protocol. Both paths end in the same handshake, and a worker with `--relay-only` still opens no socket. |

For twenty commits that only renamed or documented, we compared how often each literal and each comparison occurs in the code before and after. The differences were messages, serde's former names, and the merging of the web pages' headers, which we read.
No domain string changed. That comparison would not notice two names that were swapped.

### Updates, membership and silent workers

This review attacked the final form of prefetching, sign-up, self-update, changes of membership and the worker's page, and the rule that lets a worker keep its attempts through a short silence.
It found no wrong result, no lost job or result, and no conviction of an honest worker. Two attacks worked on real processes. Each needs a login on the volunteer's PC, and an
administrator who runs `sudo assay worker status --dir` on the attacker's folder.

| Attack | What it cost | The mend | The test |
|---|---|---|---|
| Plant an update, and rename its folder to and fro. The check of owners passed a path that was absent at that instant. | **The planted program ran as root,** in 29 and in 45 tries of 500. | Every folder on the way must exist, and belong to the caller or to root. They are checked from the top down. It then ran in none of 500. | `an_update_below_another_users_folder_is_not_run` |
| Make the flag that asks for the status a link to one of root's files. | **That file was emptied.** | Flags and locks follow no link. | `a_link_in_the_folder_cannot_have_another_file_made_or_emptied` |

Both tests fail without their mends. The first mend has a price: a worker whose folder lies below another user's, as on some containers' volumes, no longer updates itself, and says why.
Starting or installing a worker there could still overwrite root's files. Root now refuses every worker command in such a folder, so a container must run as its volume's owner.
Becoming that user would have spared the refusal, but would hand the administrator's terminal to that user's program.

**Recovering from a break-in takes more than the guide said.** On real processes, an operator's token that was made before both secrets were rotated still worked afterwards. By reading, so do invitations,
and a worker saves whatever list of coordinators it is welcomed with, and asks nobody else while one of those answers. [That stays open](#still-open), and [the guide](../../docs/growing.md#if-a-secret-was-stolen) now has the missing steps.

These were run on real processes, from scripts that are not kept.

| Tried | Outcome |
|---|---|
| During an upload, damage all eight parts that the workers had prefetched: flip a bit, cut them short, swap them, or delete them. | Each of the four jobs gave the reference's root, and nobody was convicted. |
| Keep pausing four of ten workers for 2 to 4 s, with a staller, a withholder and one that corrupts what it serves among the ten. | Each of three jobs gave the reference's root, and no honest worker was convicted. |
| Add three hosts, drain all three old ones and begin to rotate both secrets, all in one install, with an upload open. | An earlier result was whole on each new notary, and verified. The upload did not finish, which [has since been mended](../long-uploads.md). |
| Sign up as a foreign page could, with a form's content type, or after a preflight request. | Refused. |
| Send 60 requests for accounts at once, each with another `X-Forwarded-For`. | The queue stopped at the address's limit of 20. |
| Ask for an existing account's name. Use a request's id as its secret, or its secret as a token. Send the request again after its invitation was revoked. | The first got a new account, and the others nothing. |
| Reach the worker's API by six odd spellings of its path, a token in the query, three hosts that only look like loopback, or `Origin: null`. | Refused. |

**Silence gains a staller next to nothing.** These figures are **simulated**. Two of 20 workers stall a job of 50 Gbases. Each figure is the job's median (worst) time in seconds, over 20 seeds.

| The two workers | Sealed | Fully audited |
|---|---|---|
| Are honest | 1,283 (1,326) | 1,528 (1,676) |
| Stall, and stay connected | 2,684 (3,000) | 2,211 (2,610) |
| Stall, and hang up and return every second | 2,684 (3,070) | 2,140 (2,256) |
| Stall, and are cut off for 3 s in every 4 | 2,777 (3,225) | 2,078 (2,237) |
| Stall, and are cut off for 10, 40 or 70 s at a time: the largest figures of the three | 1,659 (1,793) | 1,684 (1,955) |

So a staller that hangs up briefly costs about what one that stays does: at most 3% more in the median. Besides, 3,000 simulated jobs had up to five hostile workers that hung up at random. In about two thirds, honest workers
were cut off too, and leaders changed. All finalized rightly, with no honest worker convicted, and the slowest took 2.1 hours.

These were only read.

- **Silence.** A silent worker's probation and measured speed are kept, and its audits fail at once, as before. Its reports reach the leader only after a new inventory, and an answer whose inputs have been replaced is refused as before.
- **Idle workers.** Counting a waiting restorer as idle allows more copies, but each still raises the price of the next.
- **Prefetching.** Only a notary can announce a part. A false claim to hold one costs its readers a request. A prefetch's capability for one part opens no other.
- **Self-update.** Neither a coordinator nor the download site can choose the key, the platform or an older version. A worker also looks for an update when the grid has a program that it lacks, which the threat model had left out.
- **Users' seals,** briefly: only a yes or a no comes out, a local fault is never a verdict, and an unread byte of output is a refusal, unless it is a witness's.

## What was tried and did not work

### Attacks that failed

These were by reading.

| Attack | What stops it |
|---|---|
| Change a byte that no tally covers: a header, padding, a piece boundary, a spectrum, a degree, a hash. | The seal then wrote the output again from what it decoded, and compared every byte. It now [checks the form directly](../kmer-seals.md). |
| Make a k-mer weak, or move it to another piece or bucket. | The witness is tallied too, the bucket is in the item, and each piece has its own range of buckets. |
| Give a shard another spectrum. | Its lines are items, implied by the proven table. |
| Have a lying mapper's piece make honest reducers differ, by way of the secret hash factors or the room. | Ties are broken by the k-mer alone; a collision only ends a stretch early; every overflow is one of a sum, whatever its order. |
| Send a piece that tallies rightly and is still rejected, so that a seal breaks with nobody to blame. | Diagnosis and reducer share one decoder, and equal tallies bound the weights. |
| Get a proof carried over to another root, or a listing of replaced outputs. | Findings name their root, key round and revision. A replaced output loses its seal. |
| Convict a worker for a run on inputs that were then replaced. | Testimony is struck off when a piece changes, and a notary does the comparing of tables. |
| Make a runner sign a manifest that it did not read, or a copied output as its own. | No news is taken between the last piece and the manifest. Only its own runs are remembered. |
| Lie about a piece's length. | The tree's last chunk pins it. |
| Vouch without being drawn, twice, or for one's own account. | The ledger counts drawn accounts only. |
| Have the store delete a running job's input, or a result. | Only a linearizable word that the job has ended deletes, and the listing is saved before it can be said. |
| Use another's ticket, a pass for another job or use, or a read token to write. | Bearers are bound to the connection's key, and a handler cannot get the ledger without naming a scope. |
| Add, link or edit a file in a result, or its receipt. | One encoding, a pinned listing, and a walk of the folder. |
| Write a module that ends differently on two hosts. | No floating-point arithmetic, threads or imports; depth and fuel are counted; a host's refusal is never shown to the module. |

Also by reading: the sandbox's depth counter cannot be named or made to wrap. An import's URL chooses neither host nor credentials, and `..` is refused. Tallies in a bucket that is also open to
imports are still encrypted. A listing cannot lead out of its folder. The dashboard makes only text nodes. Secrets are written for their owner alone. Both ends of a tunnel, and the relay,
must sign with a pinned key. Compiling could never stall a job without end, since cores go to the oldest attempt, and the k-mer job never enters the sandbox.

These were run. The last five ran once, from scripts that are not kept.

| Tried | Cases | Found |
|---|---|---|
| Every SIMD float opcode without immediates | | None got past admission. Floats are [now rewritten into traps](../sandbox.md) instead. |
| Tables and shards of the earlier formats, with up to three nearby bits flipped, at five values of k. Each table grew from the last that passed, and none had a bucket of several blocks. | 39 million | The 10.5 million that passed were each just what the writer makes of their contents. By reading, too, every field has one spelling. |
| Segments that no read has, at every k, up to 150,000 in one bucket. Reducer and graph task ran at four sizes of memory and each width of vector. | 3,742 | No two runs differed, and no honest output was refused. |
| Their tables and shards with bits flipped, or frames dropped, doubled, swapped, emptied or relabelled | Up to 30 each | None passed, and nothing panicked. Graph tasks made the same shard of a false table in every run. |
| Poly-A, palindromes, tandem repeats, runs of N, and reads of 0 to 300,000 bases, at every k. Each as FASTA, FASTQ, bgzip and a gzip pipe, on 1 to 4 threads. | 179 | One root each, and the same counts as KMC. |
| Such reads on a grid of real processes, half of them through a pipe, with every task audited | 172 | The reference's root each time. No seal or spot check failed. |
| `assay pipeline check --mutations 20000` on the word count and on kinship, and a reading of their seals | 101,936 lies | All were refused. |

### Decoders

These are the places where bytes from elsewhere became a value at the time of the review, and the property test that feeds each. Those marked new had none.
None of them found a fault.

| From | Decoded | Test |
|---|---|---|
| workers, strangers | session frames, questions and replies | `no_content_makes_a_decoder_panic` |
| | tickets, queries, deposited tables | `no_request_makes_a_decoder_panic` |
| | pieces on the wire | `a_transfer_is_cut_at_its_first_wrong_chunk`, `no_claimed_size_upsets_a_decoder` |
| | k-mer pieces, tables, shards, digests | `damaged_pieces_are_used_or_rejected`, `extreme_counts_weights_and_gaps_are_used_or_rejected` |
| | passes | new: `an_altered_capability_is_refused_without_panic` |
| clients | pipelines | new: `a_pipeline_is_refused_or_its_readers_and_writers_agree` |
| | modules and their parameters | `a_mangled_module_runs_or_is_rejected`, `mangled_parameters_run_or_are_rejected` |
| | FASTA and FASTQ, lines, pipeline files | new: `mangled_text_is_cut_or_refused`, `any_text_is_cut_between_its_lines_and_loses_none`, `a_mangled_pipeline_file_is_refused_or_valid` |
| | hashes, ids, invitations | new: the two `no_damage_to_a_…` tests, `a_mistyped_invitation_makes_no_panic_and_half_of_one_is_refused` |
| the grid, to a client | receipts; listings | `spliced_receipts_are_refused_without_panic`; new: `no_damage_to_a_listing_…` |
| trusted nodes | Raft's messages; the store's | `no_bytes_make_a_decoder_panic`; `no_request_panics_or_stores_wrong_bytes` |
| our own disks | snapshots, shelves, packs, tallies, stored tables | a test beside each |

[Coverage-guided fuzzing](fuzzing.md) came later. Not fuzzed at the time, since each is a derived decoder or reads only the operator's own words: JSON bodies, the gateways' link to the
leader, a notary's replies to runners, configuration files and flags.

### Mends that failed, or were not built

- **Capping a slow table's size was not enough.** The job still stalled: the restoration got a rival, and the dripper, whose inputs were at hand, won the race. So a task that had kept a notary waiting got no rival for merely lagging. †
- **Sending that task straight to a notary** made both tests of the slow table fail, as the notary then had to fetch the mappers' pieces from the same dripper.
- **Having a notary run any task whose table is outsized** needs no luck, and we built that first. The same two tests failed at once, for the same reason.
- **Vetting passed every module at first.** The lab wraps the catalog, and its wrapper had kept the default.
- **Drawing a full audit's producer as well** would save a run. But it gives up placement by room and locality, and a producer that declines is drawn again. Not built.
- **Giving a fully audited task to a notary after so many tries** lets that many accounts, burned before a shuffle, put a whole stage on the notaries. Not built.
- **A least rate for uploads** cannot tell a dripper from a scientist at 1 Mbit/s, who rightly takes half an hour over 256 MiB. **A share for each token** leaves two such scientists shutting out a third.
  Neither was built. With a file, nobody needs telling apart, and a fast upload takes the path that it took before.
- **Naming saved tallies by their output's root** would save storing a seal's inputs, but would add a question to the ledger for every seal. Not built.

## Searching for stalls at random

Every figure in this section is **simulated**, and is of the scheduler and reader from before the rewrite. The searches for misuse and for steady habits are still tests.

| Search | Result |
|---|---|
| Three workers misuse their sessions, up to ten times a second each: they rejoin, replay tickets, claim and drop outputs, and complain of everybody (`no_misuse_of_sessions_keeps_a_job_from_finalizing`). | All 3,000 seeds finalized rightly, and 200 ran with the tests. With the limit on claims taken out, seed 123 was the first to stall. |
| Up to 13 colluders each keep a random set of *steady* habits, since random misuse had never kept anything up for long enough. | The scheduler stalled on 321 seeds before we stopped the search. With the mends all 40,000 finalized, the slowest in 5.7 hours. Drippers were left out, as 14 of 3,000 seeds stalled with them in. |
| The same with holders that send at 130 B/s, 19 kB/s and 21 kB/s ([`periodic_misuse.rs`](../../crates/testing/sim/tests/periodic_misuse.rs)). The test ran the first 300 seeds. | It found four of the attacks above. Then all of 60,000 seeds finalized, but 33 took longer than the day that the test allows, and the slowest 50 hours. |
| The real reader's plan, with up to four holders that each have their own rate and their own moment to hang up. | In 20,000 cases the piece came, or a complaint went, within three tries a holder. Under 128 B/s a transfer failed, under 20 kB/s it was complained of after two minutes, and above that it ended. |

Honest runs got no slower: `tidewater` at seeds 11 to 13 took 1.68, 1.71 and 1.74 hours before the mends for drippers, and 1.59, 1.69 and 1.66 after. The reader changed between the two as well.

**The simulator had faults of its own.** It issued every ticket at time 0, and began each leader's clock there too, so none ever expired. Now it keeps the date, and delivers renewals.
Its reader was weaker than the real one, until it kept failures across updates, counted a holder that keeps leaving the list, and as a notary complained of slow pieces. It then gave up on a holder that had left
the list three times, where the real one also waited two minutes, so we made both wait. Every older test passed with the old reader as well as the new. The simulator [now runs the real reader](../simulated-network.md).

### Waits of hours

We traced 13 of those 33 seeds. In nearly all, factors meant for guesses of seconds had been applied to a wait of hours.
670 MB take 3.7 hours on a poor line. A notary or an auditor got four times that, and after one silence an auditor got eight: 30 hours. Drippers
also raised a stage's mean time, of which an auditor got 12 or 24 times. And stallers in a row had 1.4, 2.8 and 5.6 hours for one mapper.

| Tried, on the 171 slowest seeds | Over a day |
|---|---|
| No doubling of the time for an auditor's bytes, and a spot check's claim scaled to the pieces that it reads | 10 |
| Besides, twice a poor line's time for auditors and notaries, not four times | 4 |
| A poor line's time for all, never multiplied | 1 |

Each of those shortens honest waits of minutes too, and none touches the mean. We kept one rule instead: all factors together added at most an hour to a wait. †
None of the 60,000 seeds was then over the limit. Half took about 4 minutes, 1 in 100 over 3.9 hours, and the slowest 18.7. Seeds 15792 and 44087 became
tests of their own, and failed without the rule. That was a measurement and no bound: five stallers in a row at a larger task still took longer.

The rule had a price. An honest holder under 0.4 Mbit/s, with hours of bytes to send, was replaced, and in the end a notary ran the task.
Of 16 slow honest grids, all finalized and 13 took just as long as before. With one 670 MB piece and every uplink at 0.2 or 0.3 Mbit/s, 12.7 hours became 15.6,
and 9.9 became 15.1. A full audit of 10-hour tasks took 55 hours, not 50. `tidewater` at seeds 11 to 13 took 1.59, 1.67 and 1.56 hours, with the rule and without.

## What the reviews covered

Each was made by somebody who had written none of the code, mostly by reading.

| Review | Read | Left out |
|---|---|---|
| The first | The documents and most of the code | `replica`, which has its own model check; the FASTQ parser and the vectorised scan; the dashboard's page; the insides of wasmtime and iroh |
| The second and third | What the first had left out, and all that had been written since | The relay, S3 and most of the client |
| The fourth | The relay, the bucket import, the client, the setup, the dashboard, the tunnels and the sandbox, with the parts of wasmtime and iroh-relay that they lean on | |
| The fifth | All of `ledger` and `schedule`, the notary's checks, the fetching of pieces, and the seals with their formats | |
| The sixth | What the earlier ones had changed | |
| The seventh | The new k-mer formats, the parallel reader and users' seals | |
| The eighth | The sharing of a notary's cores and upload memory, the `limits` crate, the TLS verifier, the store's saves, and the guard of the worker's page | Prefetching, sign-up, self-update and membership, which [the review of operations](attack-on-operations.md) had read. The smaller QUIC windows were read, and not flooded. |
| The ninth | Prefetching, sign-up, self-update, drains and rotations, the worker's page, and the rule for silent workers | Changes of voters, ACME, stores in buckets, Windows and floods. Users' seals were only skimmed. |
