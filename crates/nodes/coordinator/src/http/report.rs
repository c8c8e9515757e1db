//! The ledger's facts, in the shapes that clients see.
//!
//! The cost is in stages and convictions, never in tasks: a job of 400,000 is reported as fast as a job of 4.

use std::collections::BTreeSet;

use assay_api::{
    Activity, Ancestor, Cause, Conviction, Evidence, JobInput, JobProgress, JobStatus, MissingProgram, Phase,
    Problem, Receipt, RemainingRisk, RoomWait, StageActivity, StageProof, StageStatus, numeric_params,
};
use assay_commitment::{Hash, PieceRef};
use assay_ledger::{self as ledger, CaughtBy, Ending, Job, Ledger};
use assay_program::without_folders;
use assay_protocol::ProgramVersion;
use axum::http::{HeaderMap, header::USER_AGENT};

use crate::shared::{Shared, View, unix_time};

pub fn status(job: &Job, shared: &Shared) -> JobStatus {
    let (root, failure) = match &job.ending {
        Some(Ending::Finalized { root, .. }) => (Some(*root), None),
        Some(Ending::Failed { reason, .. }) => (None, Some(reason.clone())),
        None => (None, None),
    };
    let stages = job.pipeline.stages.iter().zip(&job.stages).map(|(stage, counts)| StageStatus {
        name: stage.name.clone(),
        tasks: stage.tasks,
        committed: counts.committed,
        recomputed: counts.recomputed,
        convictions: counts.convictions,
    });
    let mut seen = BTreeSet::new();
    JobStatus {
        id: job.id,
        name: job.name.clone(),
        study: shared.replica.peek(|ledger| {
            let (study, sample) = ledger.sample_of(job.id)?;
            Some(assay_api::SampleOf { id: study.id, name: study.name.clone(), sample: sample.into() })
        }),
        owner: job.owner_name().into(),
        phase: phase(job.phase),
        root,
        failure,
        deleted: job.is_deleted,
        dataset: job.dataset,
        dataset_deleted: shared.replica.peek(|ledger| ledger.deleted_dataset(job).is_some()),
        program: job.pipeline.program.name.clone(),
        params: numeric_params(&job.pipeline.program),
        input: JobInput {
            files: job.input_files,
            first_file: job.inputs.first().map(|file| file.shown().name),
        },
        parents: shared.replica.peek(|ledger| ledger.parents(job.id)),
        collusion_risk: shared.replica.peek(|ledger| ledger.collusion_risk(job)),
        stated_sound: shared.replica.peek(|ledger| ledger.is_stated_sound(job.id)),
        trusted_pipe: shared.replica.peek(|ledger| ledger.has_trusted_pipe(job.id)),
        submitted_at: job.submitted,
        progress: progress(job.progress),
        stages: stages.collect(),
        convicted: job
            .taints
            .iter()
            .map(|taint| taint.worker)
            .filter(|&worker| seen.insert(worker))
            .collect(),
        activity: activity(job, shared, &shared.view()),
    }
}

fn phase(phase: ledger::Phase) -> Phase {
    match phase {
        ledger::Phase::Accepted => Phase::Accepted,
        ledger::Phase::Running => Phase::Running,
        ledger::Phase::Verifying => Phase::Verifying,
        ledger::Phase::Finalized => Phase::Finalized,
        ledger::Phase::Failed => Phase::Failed,
    }
}

fn progress(progress: ledger::JobProgress) -> JobProgress {
    let ledger::JobProgress { tasks, committed, runs, audits, recomputed, regenerated, notary_runs } =
        progress;
    JobProgress { tasks, committed, runs, audits, recomputed, regenerated, notary_runs }
}

pub fn activity(job: &Job, shared: &Shared, view: &View) -> Activity {
    let soft = view.jobs.get(&job.id).filter(|_| job.ending.is_none()).cloned().unwrap_or_default();
    let running = |stage: usize| soft.stages.get(stage).map_or(0, |stage| stage.running);
    let dropped = shared.timelines().dropped_runs(job.id);
    Activity {
        dropped,
        data_lost: has_lost_data(job, shared),
        dataset_lost: shared.replica.peek(|ledger| shared.notary_alerts.has_lost_dataset(ledger, job)),
        waits_for_turn: false,
        waits_for_memory: soft.outage.as_ref().is_some_and(|outage| {
            outage.is_from_notary && outage.error.kind == assay_protocol::FailureKind::OutOfMemory
        }),
        waits_for_room: room_wait(job, shared),
        set_aside: soft.outage.as_ref().is_some_and(|outage| outage.is_schedulers_bug()),
        stored_bytes: shared.replica.peek(|ledger| ledger.charged_bytes(job)),
        expires_at: shared
            .replica
            .peek(|ledger| ledger.time_left(job))
            .map(|left| unix_time().saturating_add(left.as_secs())),
        notaries_absent: if job.ending.is_none() { absent_notaries(shared, view) } else { vec![] },
        missing_program: missing_program(job, view),
        workers_online: view.fleet.workers,
        running: soft.stages.iter().map(|stage| u64::from(stage.running)).sum(),
        queued_for_workers: soft.queued_for_workers,
        queued_for_notaries: soft.queued_for_notaries,
        eta_s: soft.forecast.and_then(|forecast| forecast.eta_s),
        work_done_percent: match job.phase {
            ledger::Phase::Finalized => Some(100),
            _ => soft.forecast.map(|forecast| forecast.work_done_percent),
        },
        stages: (0..job.stages.len()).map(|stage| stage_activity(job, stage as u8, running(stage))).collect(),
    }
}

/// What an ended job's kept input has lost is shown with that dataset.
pub(super) fn has_lost_data(job: &Job, shared: &Shared) -> bool {
    let alerts = &shared.notary_alerts;
    match job.ending {
        None => {
            alerts.has_lost_data(job.id, false) || shared.replica.peek(|it| alerts.has_lost_input(it, job.id))
        }
        Some(Ending::Finalized { .. }) => !job.is_deleted && alerts.has_lost_data(job.id, true),
        Some(Ending::Failed { .. }) => false,
    }
}

fn room_wait(job: &Job, shared: &Shared) -> Option<RoomWait> {
    Some(match shared.replica.peek(|ledger| ledger.room_wait(ledger.running_job(job.id)?))? {
        ledger::RoomWait::OtherJobs => RoomWait::OtherJobs,
        ledger::RoomWait::ShrunkenStores | ledger::RoomWait::Backup => RoomWait::Operator,
    })
}

pub fn room(ledger: &Ledger) -> assay_api::Room {
    let ledger::Room { kept_bytes, granted_bytes, free_bytes } = ledger.room();
    assay_api::Room { kept_bytes, granted_bytes, free_bytes }
}

fn missing_program(job: &Job, view: &View) -> Option<MissingProgram> {
    let soft = view.jobs.get(&job.id).filter(|_| job.ending.is_none())?;
    let roles = [
        ("notary", view.fleet.notaries, soft.able_notaries),
        ("worker", view.fleet.workers, soft.able_workers),
    ];
    let (role, ..) = roles.into_iter().find(|&(_, online, able)| online > 0 && able == 0)?;
    let needed = job.pipeline.capacity_needed();
    Some(MissingProgram {
        program: ProgramVersion::from(&job.pipeline.program).to_string(),
        role: role.into(),
        offer_needed: (role == "worker" && needed != Default::default()).then(|| needed.to_string()),
    })
}

fn absent_notaries(shared: &Shared, view: &View) -> Vec<String> {
    let roster = shared.config.roster.notaries.iter();
    let absent = roster.filter(|notary| {
        !view.notaries.contains(&notary.peer.id)
            || shared.notary_alerts.why_not_ready(notary.peer.id).is_some()
    });
    absent.map(|notary| notary.name.clone()).collect()
}

fn stage_activity(job: &Job, stage: u8, running: u32) -> StageActivity {
    let counts = job.shown_counts(stage);
    StageActivity {
        running,
        current: counts.current,
        proven: counts.proven,
        stored: counts.stored,
        auditing: counts.auditing,
        disputed: counts.disputed,
        broken_seals: counts.broken,
        bytes: counts.bytes,
    }
}

/// Made only of facts that no later command can change: not, for one, of whether an account is still suspended.
pub fn receipt(ledger: &Ledger, job: &Job, root: Hash, listing: PieceRef) -> (Receipt, Vec<Ancestor>) {
    let convictions = job.taints.iter().map(|taint| evidence(&ledger.convictions()[taint.conviction]));
    let ancestors =
        if ledger.has_receipt_without_ancestors(job.id) { Vec::new() } else { ancestors(ledger, job) };
    let mut inputs = job.inputs.to_vec();
    // A receipt may be published, and a sample lets anybody test whether a file has some read.
    assay_program::InputSummary::shrink_samples(&mut inputs, 0);
    if !can_be_summed(job) {
        inputs.iter_mut().for_each(|file| file.fingerprints.clear());
    }
    let mut receipt = Receipt {
        format: Receipt::format_for(&inputs, &ancestors),
        job: job.id,
        root,
        listing,
        program: job.pipeline.program.clone(),
        program_files: job.program_files.to_vec(),
        inputs,
        input_root: job.input.hash,
        stages: StageProof::of(&job.pipeline),
        risk: risk(ledger, job, &ancestors),
        convictions: convictions.collect(),
    };
    // The same bytes are served to the public if the job is ever published.
    if !ledger.receipt_has_folders(job) {
        receipt.file_names_mut().for_each(|name| *name = without_folders(name).into());
    }
    (receipt, ancestors)
}

pub fn risk(ledger: &Ledger, job: &Job, ancestors: &[Ancestor]) -> RemainingRisk {
    let mut risk = RemainingRisk::of(&job.pipeline).inheriting(ancestors);
    risk.assumptions.extend(ledger.is_stated_sound(job.id).then(|| RemainingRisk::STATED_SOUND.into()));
    risk.assumptions.extend(ledger.has_trusted_pipe(job.id).then(|| RemainingRisk::TRUSTED_PIPE.into()));
    risk
}

/// Refuses a receipt with fingerprints to a client before 0.9.0, which would drop them, and then take the signature for a forgery.
pub fn check_can_verify(request: &HeaderMap, job: &Job) -> Result<(), Problem> {
    let client = request.get(USER_AGENT).and_then(|name| name.as_bytes().strip_prefix(b"assay/0."));
    if matches!(client, Some([b'0'..=b'8', b'.', ..]))
        && can_be_summed(job)
        && job.inputs.iter().any(|file| !file.fingerprints.is_empty())
    {
        return Err(Cause::Invalid.because("this result's receipt needs assay 0.9.0 or later; upgrade assay"));
    }
    Ok(())
}

/// Only a count of every k-mer can go into a sum. No other receipt has fingerprints, so that release 0.8.0 can still check those.
fn can_be_summed(job: &Job) -> bool {
    serde_json::from_str::<serde_json::Value>(&job.pipeline.program.params)
        .is_ok_and(|it| it["min_count"] == 1)
}

pub fn ancestors(ledger: &Ledger, job: &Job) -> Vec<Ancestor> {
    ledger.ancestors(job.id).into_iter().map(ancestor).collect()
}

pub fn ancestor(ancestor: ledger::Ancestor) -> Ancestor {
    Ancestor {
        job: ancestor.job,
        generation: ancestor.generation,
        root: ancestor.result.map(|(root, _)| root),
        collusion: ancestor.collusion(),
        proof: ancestor.result.map(|(_, terms)| terms.clone()),
        has_lost_inputs: ancestor.has_lost_inputs,
    }
}

pub fn conviction(ledger: &Ledger, conviction: &ledger::Conviction) -> Conviction {
    let account = ledger.members().account(conviction.account).name.clone();
    Conviction { account, evidence: evidence(conviction) }
}

fn evidence(conviction: &ledger::Conviction) -> Evidence {
    let (job, task) = (conviction.lie.body.job, conviction.lie.body.task);
    let caught_by = match conviction.caught_by {
        CaughtBy::Audit => "audit",
        CaughtBy::SpotCheck => "spot-check",
        CaughtBy::Seal => "seal",
        CaughtBy::NotaryRun => "notary-run",
    };
    Evidence {
        worker: conviction.worker(),
        job,
        stage: conviction.stage.clone(),
        task: task.index,
        caught_by: caught_by.into(),
        at: conviction.at,
        lie: conviction.lie.clone(),
        truth: conviction.truth.clone(),
    }
}
