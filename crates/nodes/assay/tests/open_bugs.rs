//! Bugs that are still open, each shown on real processes by a script in `tests/known-bugs`, and expected to fail.
//!
//! A test passes if its bug shows. It also passes if it does not, or if the grid never reaches the state in which it would, since
//! both depend on timing. It fails if another bug shows, or if its script no longer fits the program.

#![cfg(all(target_os = "linux", feature = "lab"))]

#[path = "support/script.rs"]
mod script;
#[path = "support/skip.rs"]
mod skip;

use std::io::{self, Write};

/// A job that crawls, and never quite stops, could keep its script for a quarter of an hour.
const SECONDS_MAX: &str = "360";
/// What Python and the program's parser say of a script that is wrong, whatever the timing.
const SIGNS_OF_ROT: [&str; 6] = [
    "SyntaxError",
    "ImportError",
    "ModuleNotFoundError",
    "NameError",
    "unexpected argument",
    "unrecognized subcommand",
];

/// `symptom` is what the script's verdict says when the bug that it is meant for has shown.
fn expect_failure(name: &str, symptom: &str) {
    let Some(played) = script::run(name, SECONDS_MAX) else { return };
    let (said, errors) = (String::from_utf8_lossy(&played.stdout), String::from_utf8_lossy(&played.stderr));
    let verdict = |mark| said.rsplit_once(mark).map(|(_, verdict)| verdict.trim());
    let has_rotted = SIGNS_OF_ROT.iter().any(|sign| said.contains(sign) || errors.contains(sign));
    let (outcome, verdict) = match played.status.code() {
        Some(0) => ("NOT SHOWN", verdict("HELD: ")),
        Some(1) => ("EXPECTED FAILURE", verdict("BUG: ").filter(|it| it.contains(symptom))),
        None => ("NOT REACHED", Some("it was stopped before its verdict")),
        Some(_) => ("NOT REACHED", verdict("SET-UP FAILED: ").filter(|_| !has_rotted)),
    };
    let Some(verdict) = verdict else {
        panic!("{name} did not end as expected ({}):\n{said}\n{errors}", played.status)
    };
    say(&format!("{outcome} {name}: {verdict}"));
}

/// Not `eprintln!`, whose output the test harness hides when a test passes.
fn say(line: &str) {
    io::stderr().write_all(format!("{line}\n").as_bytes()).unwrap();
}

#[test]
fn nested_passes_on_small_notaries() {
    expect_failure("nested-passes-on-small-notaries", "has not ended");
}

#[test]
fn restore_shows_anonymous_volunteer() {
    expect_failure("restore-shows-anonymous-volunteer", "sees the hidden name");
}

#[test]
fn mates_in_two_sources() {
    expect_failure("mates-in-two-sources", "the cut mate was counted");
}

#[test]
fn renamed_part_counts_twice() {
    expect_failure("renamed-part-counts-twice", "counted twice");
}

#[test]
fn mixed_quality_study_cannot_be_pooled() {
    expect_failure("mixed-quality-study-cannot-be-pooled", "cannot be pooled");
}

#[test]
fn old_image_starts_second_grid() {
    expect_failure("old-image-starts-second-grid", "acknowledged jobs are lost");
}

#[test]
fn snapshots_forget_job() {
    expect_failure("snapshots-forget-job", "new jobs are taken");
}

#[test]
fn restore_forgets_later_job() {
    expect_failure("restore-forgets-later-job", "there is no job");
}

#[test]
fn plain_copies_lose_job() {
    expect_failure("plain-copies-lose-job", "cannot be fetched or run again");
}

#[test]
fn complete_backup_has_one_copy() {
    expect_failure("complete-backup-has-one-copy", "the result is lost");
}

#[test]
fn replaced_disk_had_last_good_copy() {
    expect_failure("replaced-disk-had-last-good-copy", "DATA IS LOST");
}

#[test]
fn one_lie_fails_scratch_job() {
    expect_failure("one-lie-fails-scratch-job", "fit on no notary");
}

#[test]
fn sum_counts_trimmed_copy() {
    expect_failure("sum-counts-trimmed-copy", "every read twice");
}

#[test]
fn own_results_block_scratch_job() {
    expect_failure("own-results-block-scratch-job", "no progress for");
}

#[test]
fn lost_pcs_stall_scratch_job() {
    expect_failure("lost-pcs-stall-scratch-job", "no progress for");
}

#[test]
fn lost_pcs_fail_scratch_job() {
    expect_failure("lost-pcs-fail-scratch-job", "Job ");
}

#[test]
fn output_that_fits_nowhere_loops() {
    expect_failure("output-that-fits-nowhere-loops", "of CPU in the last");
}

#[test]
fn upload_waits_for_its_own_mappers() {
    expect_failure("upload-waits-for-its-own-mappers", "has stood still");
}

#[test]
fn many_submitters_restart_worker() {
    expect_failure("many-submitters-restart-worker", "the worker restarted");
}

#[test]
fn fetch_only_discards_kept_files() {
    expect_failure("fetch-only-discards-kept-files", "were kept");
}

#[test]
fn short_outage_remakes_every_output() {
    expect_failure("short-outage-remakes-every-output", "outputs made again");
}

#[test]
fn brief_absence_cuts_job_into_passes() {
    expect_failure("brief-absence-cuts-job-into-passes", "outputs made again");
}

#[test]
fn lone_notary_of_a_site_holds_up_jobs() {
    expect_failure("lone-notary-of-a-site-holds-up-jobs", "has not ended");
}

#[test]
fn cut_mate_of_kept_file_passes() {
    expect_failure("cut-mate-of-kept-file-passes", "were counted");
}

#[test]
fn reads_twice_in_one_file_count_twice() {
    expect_failure("reads-twice-in-one-file-count-twice", "counted twice");
}

#[test]
fn small_import_skips_servers_checksum() {
    expect_failure("small-import-skips-servers-checksum", "was finalized");
}
