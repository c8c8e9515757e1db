//! Bugs that are still open, each shown on real processes by a script in `tests/known-bugs` and expected to fail.
//!
//! A test passes if its bug shows, and also if it does not, since most depend on timing. It fails on any other outcome,
//! so that no script rots unseen.

#![cfg(all(target_os = "linux", feature = "lab"))]

#[path = "support/script.rs"]
mod script;
#[path = "support/skip.rs"]
mod skip;

use std::io::{self, Write};

/// Only a script that hangs gets this far, even on two cores.
const SECONDS_MAX: &str = "1500";

/// `symptom` is what the script's verdict says when the bug that it is meant for has shown.
#[allow(dead_code, reason = "at times no open bug has a script")]
fn expect_failure(script: &str, symptom: &str) {
    play(script, Some(symptom));
}

/// With no `symptom`, the bug is mended, and must not show. The script's name may be followed by its flags.
fn play(script: &str, symptom: Option<&str>) {
    let Some(played) = script::run(script, SECONDS_MAX) else { return };
    let (said, errors) = (String::from_utf8_lossy(&played.stdout), String::from_utf8_lossy(&played.stderr));
    let verdict = said.lines().last().and_then(|line| line.split_once(": "));
    let line = match (played.status.code(), verdict) {
        (Some(1), Some(("BUG", what))) if symptom.is_some_and(|symptom| what.contains(symptom)) => {
            format!("EXPECTED FAILURE {script}: {what}\n")
        }
        (Some(0), Some(("HELD", _))) if symptom.is_none() => return,
        (Some(0), Some(("HELD", what))) => format!("The known bug {script} did not show: {what}\n"),
        _ => panic!("{script} did not end as expected ({}):\n{said}\n{errors}", played.status),
    };
    // Not `eprintln!`, whose output the test harness hides when a test passes.
    io::stderr().write_all(line.as_bytes()).unwrap();
}

#[test]
fn a_late_deletion_erases_no_result_whose_job_was_closed_again_after_it() {
    play("late-delete-after-close", None);
}

#[test]
fn deleting_an_upload_that_a_restore_reopened_frees_its_result() {
    play("deleted-upload-keeps-result", None);
}

#[test]
fn a_notary_uses_a_disk_that_is_grown_while_it_runs() {
    play("grown-disk-needs-restart", None);
}

#[test]
fn an_endless_output_fails_its_job_on_well_filled_disks() {
    play("endless-output-never-fails", None);
}

#[test]
fn an_output_that_no_notary_can_hold_fails_its_job_although_the_store_is_full_too() {
    play("large-output-never-fails", None);
}

#[test]
fn an_import_that_waits_for_a_full_store_downloads_nothing_again() {
    play("full-store-downloads-again", None);
}

#[test]
fn what_an_import_has_downloaded_takes_no_room_from_its_parts() {
    play("full-store-downloads-again --late-parts", None);
}

#[test]
fn an_import_of_pairs_does_not_wait_for_its_own_connection() {
    play("pairs-wait-for-own-connection", None);
}

#[test]
fn an_upload_leaves_the_room_that_a_running_job_has_declared() {
    play("upload-still-stalls-jobs", None);
}

#[test]
fn a_job_that_does_not_fit_beside_an_earlier_upload_ends() {
    play("earlier-upload-stalls-jobs", None);
}

#[test]
fn a_result_that_fits_beside_an_earlier_upload_is_stored() {
    play("earlier-upload-stalls-jobs --fits", None);
}

#[test]
fn jobs_whose_results_do_not_fit_together_take_turns_on_the_notaries_disks() {
    play("jobs-deadlock-on-notaries --patient", None);
}

#[test]
fn jobs_whose_inputs_would_leave_room_for_no_result_wait_at_the_door() {
    play("jobs-deadlock-on-notaries --inputs --patient", None);
}

#[test]
fn a_job_that_has_failed_for_want_of_room_is_run_again_from_its_dataset() {
    play("result-outgrows-store", None);
}

#[test]
fn a_pipeline_that_has_failed_for_want_of_room_is_run_again_from_its_dataset() {
    play("result-outgrows-store --pipeline", None);
}

#[test]
fn small_outputs_of_a_notarys_own_runs_leave_its_disk_as_they_are_stored() {
    play("granted-room-is-not-there", None);
}

#[test]
fn files_are_granted_their_whole_blocks() {
    play("granted-room-is-not-there --blocks", None);
}

#[test]
fn the_room_of_the_files_that_a_restore_has_replaced_is_not_granted() {
    play("granted-room-is-not-there --restored", None);
}

#[test]
fn workers_get_their_input_past_notaries_that_cannot_reach_the_coordinators() {
    play("notary-without-coordinators", None);
}

#[test]
fn a_job_whose_task_no_notary_has_the_memory_for_says_so_and_ends_once_one_has() {
    play("task-outgrows-notaries", None);
}

#[test]
fn an_old_storage_acknowledgement_gets_no_job_without_input_acknowledged() {
    play("old-acknowledgement", None);
}

#[test]
fn reference_keeps_to_its_limits_on_memory_and_scratch_space() {
    play("reference-limits", None);
}

#[test]
fn a_restart_makes_no_worker_trust_a_thiefs_roster() {
    play("restart-confirms-thief", None);
}

#[test]
fn notaries_stay_ready_during_an_upload_over_a_limited_link() {
    play("survey-repeats-copies", None);
}

#[test]
fn one_worker_that_loses_udp_does_not_have_the_shuffle_forwarded() {
    play("one-reducer-forwards-the-shuffle", None);
}

#[test]
fn no_job_is_acknowledged_whose_input_its_disks_have_silently_damaged() {
    play("silent-damage", None);
}

#[test]
fn a_full_grid_that_restarts_keeps_places_for_the_workers_that_it_had() {
    play("newcomers-displace-holders", None);
}

#[test]
fn one_coordinators_alert_keeps_no_newcomer_from_the_others() {
    play("one-alert-keeps-newcomers-out", None);
}

#[test]
fn a_worker_with_a_data_cap_frees_the_disk_that_its_job_has_filled() {
    play("job-data-is-stranded --restarted", None);
}

#[test]
fn a_worker_that_is_turned_away_deletes_its_job_data() {
    play("job-data-is-stranded --suspended", None);
}

#[test]
fn a_running_worker_that_cannot_save_its_count_frees_the_disk() {
    play("job-data-is-stranded --running", None);
}

#[test]
fn no_damaged_ledger_is_saved_as_a_backup() {
    play("backup-saves-damaged-ledger", None);
}

#[test]
fn a_notarys_reboot_during_an_upload_takes_no_room_from_its_job() {
    play("stand-in-copies-deadlock-job", None);
}

#[test]
fn a_job_with_a_small_log_and_a_later_one_are_both_finalized() {
    play("small-log-deadlocks-jobs", None);
}

#[test]
fn unequal_sites_leave_less_room() {
    play("room-follows-the-disks --sites", None);
}

#[test]
fn a_dead_notarys_disk_does_not_limit_a_bucket() {
    play("room-follows-the-disks --bucket", None);
}

#[test]
fn garbage_that_a_backup_spares_is_not_granted_again() {
    play("room-follows-the-disks --spared", None);
}

#[test]
fn a_dataset_that_is_larger_than_a_disk_is_read_while_a_notary_is_down() {
    play("room-follows-the-disks --dataset", None);
}

#[test]
fn a_worker_whose_folder_is_moved_stops_and_keeps_its_pause() {
    play("moved-folder-unpauses-worker", None);
}

#[test]
fn a_small_twin_of_the_20_tb_job_goes_on_when_waiting_reducers_have_filled_the_disks() {
    play("small-twin-of-20-tb", None);
}

#[test]
fn a_job_whose_folder_gives_a_read_error_is_not_left_out_of_a_move() {
    play("stat-error-erases-moved-job", None);
}

#[test]
fn a_job_whose_pcs_are_all_firewalled_says_that_it_stands_still_and_ends() {
    play("every-pc-is-firewalled", None);
}

#[test]
fn a_whole_restore_makes_no_unpublished_result_public() {
    play("restore-publishes-again", None);
}

#[test]
fn a_whole_restore_starts_although_most_files_are_of_an_earlier_incarnation() {
    play("earlier-files-stop-restore", None);
}

#[test]
fn a_coordinator_that_cannot_read_its_log_catches_up() {
    play("unreadable-ledger", None);
}

#[test]
fn no_ledger_is_given_up_while_no_coordinator_can_read_its_own() {
    play("unreadable-ledger --all", None);
}

#[test]
fn a_job_that_is_finalized_between_two_hosts_backups_is_restored() {
    play("rolling-backup-loses-job", None);
}

#[test]
fn a_pack_that_cannot_be_read_neither_loops_its_job_nor_grows() {
    play("unreadable-pack-loops-job", None);
}

#[test]
fn a_plain_copy_of_an_abandoned_history_replaces_no_ledger() {
    play("abandoned-backup-wins", None);
}

#[test]
fn a_restored_copy_of_an_abandoned_history_replaces_no_ledger() {
    play("abandoned-backup-wins --command", None);
}

#[test]
fn clocks_that_were_slow_at_the_start_make_no_result_expire_early() {
    play("retention-early", None);
}

#[test]
fn a_task_that_fits_nowhere_is_tried_ever_more_seldom() {
    play("outgrown-task-retries-without-pause", None);
}

#[test]
fn a_dataset_does_not_expire_while_its_job_waits_for_room() {
    play("dataset-expires-at-the-door", None);
}

#[test]
fn a_host_with_a_new_disk_serves_nothing_that_was_barred_before_a_restore() {
    play("new-disk-serves-before-recall", None);
}

#[test]
fn a_false_table_that_fills_every_disk_stops_no_job() {
    play("swollen-output-stops-job", None);
}

#[test]
fn a_restore_revives_no_capability_of_a_token_that_it_has_forgotten() {
    play("restore-revives-revoked-pass", None);
}

#[test]
fn no_backup_is_complete_whose_hosts_were_saved_without_their_ledgers() {
    play("complete-backup-has-no-ledger", None);
}

#[test]
fn a_whole_restore_cannot_begin_from_a_file_with_no_ledger() {
    play("restore-begun-on-draining-host", None);
}

#[test]
fn a_host_with_only_a_notary_is_installed_like_any_other_in_a_new_grid() {
    play("notary-only-host-cannot-begin-again", None);
}

#[test]
fn every_signed_version_of_a_random_history_is_what_the_model_of_a_study_says() {
    play("study-model --seed 1 --steps 150", None);
}

#[test]
fn the_mates_of_an_amplicon_are_not_taken_for_copies() {
    play("amplicon-mates-taken-for-copies", None);
}

#[test]
fn an_empty_mate_is_refused() {
    play("empty-mate-passes", None);
}

#[test]
fn a_cut_mate_is_refused_beside_index_reads_too() {
    play("cut-mate-beside-index-reads-passes", None);
}
