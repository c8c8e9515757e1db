//! A job's state in plain sentences.
//!
//! The reasons mirror the ledger's rule for finalizing: every result file proven and stored, and no audit or
//! dispute open. They are made from counts alone, so no tally can find its way into one.

use std::{
    collections::BTreeSet,
    time::{Duration, UNIX_EPOCH},
};

use assay_api::{Explanation, HeldBack, Limit, StageActivity, StageTaint, Taint};
use assay_commitment::NodeId;
use assay_dashboard::limit_of_wait;
use assay_dataflow::{ProofMethod, Stage};
use assay_ledger::{self as ledger, CaughtBy, Ending, Job, Ledger};
use assay_protocol::FailureKind;
use assay_scheduler::{
    ACTIVE_JOBS_MAX, Awaited, JobActivity, LongestWait, Outage, Standstill, WaitReason, jobs_to_wait_for,
    waits_for_turn,
};

use super::report;
use crate::shared::Shared;

/// A task may have dozens of auditors.
const WORKERS_NAMED_MAX: usize = 3;

pub fn explain(ledger: &Ledger, job: &Job, shared: &Shared) -> Explanation {
    let id = job.id;
    let (headline, waiting_for) = match &job.ending {
        Some(Ending::Finalized { root, .. }) if job.is_deleted => {
            (format!("Job {id} was finalized, with root {root}. Its result has since been deleted."), vec![])
        }
        Some(Ending::Finalized { root, .. }) => (
            format!("Job {id} is finalized, with root {root}. Its receipt says how each stage was proven."),
            vec![],
        ),
        Some(Ending::Failed { reason, .. }) => {
            (format!("Job {id} failed, and has no result: {reason}"), vec![])
        }
        None => (format!("Job {id} is not final yet."), obstacles(ledger, job, shared)),
    };
    let convictions = job.taints.iter().map(|taint| tell(ledger, job, taint)).collect();
    let ancestors = report::ancestors(ledger, job);
    let risk = report::risk(ledger, job, &ancestors);
    let held_back = job.ending.is_none().then(|| held_back(ledger, job, shared)).flatten();
    Explanation {
        headline,
        held_back,
        waiting_for,
        convictions,
        proof: job.pipeline.proof_terms(),
        ancestors,
        risk,
    }
}

fn held_back(ledger: &Ledger, job: &Job, shared: &Shared) -> Option<HeldBack> {
    let (reason, behind) = match shared.view().jobs.get(&job.id).and_then(|it| it.waits_for) {
        _ if job.waits_for_room() => (Limit::StoreRoom, None),
        Some(WaitReason::Turn { first }) => (Limit::Turn, Some(first)),
        Some(reason) => (limit_of_wait(reason), None),
        None => waits_for_turn(ledger, job).then_some((Limit::Turn, None))?,
    };
    Some(HeldBack { reason, behind })
}

fn obstacles(ledger: &Ledger, job: &Job, shared: &Shared) -> Vec<String> {
    let view = shared.view();
    let activity = report::activity(job, shared, &view);
    let warnings = activity.warnings();
    let stages = job.pipeline.stages.iter().zip(&job.stages).zip(activity.stages);
    let mut reasons: Vec<String> =
        stages.flat_map(|((stage, counts), now)| stage_obstacles(stage, counts.committed, now)).collect();
    if reasons.is_empty() {
        reasons.push(
            "Everything is proven and stored. A notary is writing the list of the result's files.".into(),
        );
    }
    let queues = [(activity.queued_for_workers, "worker"), (activity.queued_for_notaries, "notary")];
    for (runs, runner) in queues.into_iter().filter(|&(runs, _)| runs > 0) {
        reasons.push(format!(
            "{runs} {} for a free {runner}.",
            if runs == 1 { "run waits" } else { "runs wait" }
        ));
    }
    if let Some(wait) = view.jobs.get(&job.id).and_then(|job| job.longest_wait.as_ref()) {
        let name = |&worker: &NodeId| match ledger.members().account_of(worker) {
            Some(account) => {
                format!("worker {worker:.12}, of account {}", ledger.members().account(account).name)
            }
            None => format!("worker {worker:.12}"),
        };
        let workers: Vec<_> = wait.workers.iter().take(WORKERS_NAMED_MAX).map(name).collect();
        reasons.push(name_wait(wait, &job.pipeline.stage(wait.task.stage).name, &workers));
    }
    reasons.splice(..0, Standstill::of(ledger, job.id).map(name_standstill));
    if let Some(outage) = view.jobs.get(&job.id).and_then(|job| job.outage.as_ref()) {
        reasons.insert(0, name_outage(outage, view.jobs[&job.id].uploads_in_the_way_bytes));
    }
    reasons.splice(..0, view.jobs.get(&job.id).and_then(name_pass));
    if let Some(shortage) = view.jobs.get(&job.id).and_then(name_shortage) {
        reasons.insert(0, shortage.into());
    }
    if !view.jobs.contains_key(&job.id) && assay_scheduler::may_wait_for_task_room(ledger) {
        reasons.insert(0, "The job waits for earlier ones to end, since they have as many tasks as the grid works on at once.".into());
    }
    reasons.splice(..0, name_turn(jobs_to_wait_for(ledger, job)).into_iter().chain(warnings));
    let notaries = &shared.config.roster.notaries;
    let has_other = notaries.iter().any(|it| !view.cut_off_notaries.contains(&it.peer.id));
    for notary in notaries.iter().filter(|it| view.cut_off_notaries.contains(&it.peer.id)) {
        reasons.insert(0, name_cut_off(&notary.name, has_other));
    }
    if view.fleet.notaries == 0 {
        reasons.insert(0, "No notary is online, and nothing can be proven without one.".into());
    }
    if view.fleet.workers == 0 {
        reasons.insert(0, "No worker is online. The job will wait for volunteers; it will not fail.".into());
    }
    reasons
}

fn name_wait(wait: &LongestWait, stage: &str, workers: &[String]) -> String {
    let awaited = match (wait.awaited, workers.join(", and ")) {
        (Awaited::NotaryRun, _) => "a notary to run it".into(),
        (Awaited::Bytes, _) if wait.is_with_notary => "a notary to check its output, which it has".into(),
        (_, workers) if workers.is_empty() => "a worker to take it".into(),
        (Awaited::Answer, workers) => format!("an answer from {workers}"),
        (Awaited::Audits, workers) => format!("an audit by {workers}"),
        (Awaited::Bytes, workers) => format!("a notary to get its output from {workers}"),
    };
    let waited = humantime::format_duration(Duration::from_secs(wait.seconds));
    let rescue =
        if wait.is_rescued { " That is past its deadline, so it is being run elsewhere too." } else { "" };
    format!("The longest wait is that of {stage} task {}: {waited}, for {awaited}.{rescue}", wait.task.index)
}

fn name_standstill(Standstill { since, steps }: Standstill) -> String {
    let tried = [
        "Notaries now run the tasks that it waits for, and PCs that send them nothing are left out.",
        "Tasks that wait for their inputs give up their room, if others need it.",
        "If the notaries have no room either, its shuffle is cut into narrower passes.",
    ];
    let since = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_secs(since));
    format!("The job has not moved by itself since {since}. {}", tried[..steps as usize].join(" "))
}

fn name_cut_off(notary: &str, has_other: bool) -> String {
    let effect = if has_other { ", so it gets no work while they can reach another notary" } else { "" };
    format!(
        "Workers cannot connect to {notary}{effect}. Ask the operator to check its firewall and its public address."
    )
}

fn name_turn(jobs_to_wait_for: usize) -> Option<String> {
    (jobs_to_wait_for > 0).then(|| {
        format!(
            "The job waits for its turn, since the grid works on {ACTIVE_JOBS_MAX} of a submitter's jobs at once. \
             It starts after {jobs_to_wait_for} more of the earlier ones {} ended.",
            if jobs_to_wait_for == 1 { "has" } else { "have" }
        )
    })
}

fn name_pass(job: &JobActivity) -> Option<String> {
    let pass = job.stages.iter().find_map(|stage| stage.pass)?;
    Some(format!(
        "The volunteers' disks cannot hold the job's whole shuffle, so it runs in passes, each of which reads the input again. \
         This one is for reducers {} to {}. More volunteers, or more disk for each, would make fewer passes.",
        pass.start,
        pass.end - 1
    ))
}

fn name_shortage(job: &JobActivity) -> Option<&'static str> {
    match job.waits_for {
        Some(WaitReason::Turn { .. }) => Some(
            "Its submitter's earlier jobs fill the fleet. Jobs run in turn, and this one uses what they leave idle.",
        ),
        Some(WaitReason::WorkersDisks) => Some(
            "The volunteers' disks cannot hold this job beside the earlier ones, which have the first claim to them. \
             It goes on when they end or more volunteers join.",
        ),
        Some(WaitReason::NotariesScratch) => Some(
            "Earlier jobs need all the scratch space on the notaries' disks. This job goes on when they end.",
        ),
        None if job.tasks_left_to_notaries > 0 => Some(
            "The job is too large for the room on the volunteers' disks, so notaries run the tasks that do not fit, which is slow. \
             More volunteers, or more disk for each, would help.",
        ),
        None => None,
    }
}

fn name_outage(outage: &Outage, upload_bytes: Option<u64>) -> String {
    if outage.is_schedulers_bug() {
        return outage.error.to_string();
    }
    let runner = if outage.is_from_notary { "notary" } else { "worker" };
    let awaited = match outage.error.kind {
        FailureKind::DiskFull if !outage.is_from_notary => "room on the volunteers' disks",
        FailureKind::DiskFull | FailureKind::OutputTooLarge => "room on a notary's disk",
        FailureKind::Unavailable if upload_bytes.is_some() => "room on a notary's disk",
        FailureKind::OutOfMemory => "a notary with more memory",
        FailureKind::Machine => "a notary's machine to be repaired",
        FailureKind::InputsUnreachable => "a task's inputs to be reachable",
        FailureKind::Unavailable
        | FailureKind::InputsLost
        | FailureKind::Program
        | FailureKind::ModuleTooLarge => "an outage to end",
    };
    let outlook = match outage.error.kind {
        FailureKind::OutputTooLarge => {
            "A pipeline fails if no notary has room for a file of its result, or for a sealed output. For any other \
             output, a worker with a larger disk will do too"
        }
        _ => "It will not fail, however long that takes",
    };
    let remedy = upload_bytes.map_or_else(String::new, |bytes| {
        format!(
            " Unfinished uploads hold {} MB of that notary's disk. To make room, delete results or uploads, or cancel \
             another running job.",
            bytes.div_ceil(1_000_000)
        )
    });
    let lasted = humantime::format_duration(Duration::from_secs(outage.latest.saturating_sub(outage.since)));
    format!(
        "The job is waiting for {awaited}, and has retried for {lasted}. {outlook}. \
         A {runner} says: {}.{remedy}",
        outage.error
    )
}

fn stage_obstacles(stage: &Stage, committed: u32, now: StageActivity) -> impl Iterator<Item = String> {
    let proof = match stage.proof_method {
        ProofMethod::NextSeal => "done, and will be verified along with the next stage",
        ProofMethod::Seal | ProofMethod::JointSeal => "done, and not yet verified by a notary",
        ProofMethod::NotaryRun => "done, and not yet confirmed by a notary's own run",
        ProofMethod::FullAudit(_) => "done, and not yet confirmed by all the audits",
    };
    let unstored = if stage.writes_result() { now.proven.saturating_sub(now.stored) } else { 0 };
    let states = [
        (stage.tasks - committed, "not done yet"),
        (
            committed.saturating_sub(now.current.max(now.proven)),
            "affected by a wrong result, and being recomputed",
        ),
        (now.disputed, "in dispute, for a notary to settle"),
        (now.broken_seals, "held back by a failed check, while a notary finds the cause"),
        (now.auditing, "waiting for an auditor's answer"),
        (now.current.saturating_sub(now.proven), proof),
        (unstored, "verified, but not yet in the store"),
    ];
    states.into_iter().filter(|&(tasks, _)| tasks > 0).map(|(tasks, state)| {
        format!("{} {} {state}.", share(tasks, stage), if tasks == 1 { "is" } else { "are" })
    })
}

/// "3 of 48 shuffle tasks".
fn share(tasks: u32, stage: &Stage) -> String {
    format!("{tasks} of {} {} {}", stage.tasks, stage.name, if stage.tasks == 1 { "task" } else { "tasks" })
}

fn tell(ledger: &Ledger, job: &Job, taint: &ledger::Taint) -> Taint {
    let stages: Vec<_> =
        (0..).zip(&job.pipeline.stages).map(|(at, stage)| stage_taint(taint, at, stage)).collect();
    let story = format!("{}\n{}", the_lie(ledger, job, taint), the_cost(job, &stages, taint.spared));
    Taint { worker: taint.worker, story, stages, confirmed: taint.spared }
}

fn stage_taint(taint: &ledger::Taint, at: u8, stage: &Stage) -> StageTaint {
    let sample: BTreeSet<u32> =
        taint.sample.iter().filter(|task| task.stage == at).map(|task| task.index).collect();
    let tainted = taint.tainted[usize::from(at)];
    StageTaint {
        stage: stage.name.clone(),
        tainted,
        spared: stage.tasks - tainted,
        sample: Vec::from_iter(sample),
    }
}

fn the_lie(ledger: &Ledger, job: &Job, taint: &ledger::Taint) -> String {
    let record = &ledger.convictions()[taint.conviction];
    let assay_api::Conviction { account, evidence } = report::conviction(ledger, record);
    let assay_api::Evidence { worker, stage, task, job: lied_in, .. } = evidence;
    let elsewhere = if lied_in == job.id { String::new() } else { format!(" of another job, {lied_in}") };
    let how = match record.caught_by {
        CaughtBy::Audit => "Two workers disagreed about it, so a notary ran the task",
        CaughtBy::SpotCheck => "A random spot check failed, so a notary ran the task",
        CaughtBy::Seal => "A notary's check (a seal) failed, so a notary ran the task",
        CaughtBy::NotaryRun => "A notary ran the task",
    };
    format!(
        "Worker {worker:.12}, of account {account}, signed a wrong output for {stage} task {task}{elsewhere}.\n\
         {how} and got another output. The worker was convicted, and its account suspended."
    )
}

fn the_cost(job: &Job, stages: &[StageTaint], confirmed: u32) -> String {
    let touched = job.pipeline.stages.iter().zip(stages).filter(|(_, cost)| cost.tainted > 0);
    let shares: Vec<String> = touched.map(|(stage, cost)| share(cost.tainted, stage)).collect();
    let spared: u32 = stages.iter().map(|cost| cost.spared).sum();
    let cost = match shares.as_slice() {
        [] => "It tainted no task of this job.".into(),
        _ => format!("It tainted {}, and spared {spared} of the job's tasks.", shares.join(", ")),
    };
    match confirmed {
        0 => cost,
        own => format!("{cost} Of the account's own outputs, {own} stood, having been confirmed by others."),
    }
}

#[cfg(test)]
mod tests {
    use assay_dataflow::Edge;

    use super::*;

    fn shuffle() -> Stage {
        let (edge, proof_method) = (Edge::AllToAll, ProofMethod::Seal);
        Stage {
            name: "shuffle".into(),
            tasks: 10,
            edge,
            extras: vec![],
            output_bytes_max: 0,
            budget: None,
            proof_method,
        }
    }

    #[test]
    fn the_longest_wait_names_its_task_and_its_worker() {
        let (task, awaited) = (assay_dataflow::TaskId::new(1, 7), Awaited::Bytes);
        let wait = LongestWait {
            task,
            awaited,
            seconds: 95,
            workers: Vec::new(),
            is_rescued: false,
            is_with_notary: false,
        };
        assert_eq!(
            name_wait(&wait, "shuffle", &["worker 0a1b, of account ada".into()]),
            "The longest wait is that of shuffle task 7: 1m 35s, for a notary to get its output from worker 0a1b, of \
             account ada."
        );
    }

    #[test]
    fn a_full_disk_is_put_down_to_whoever_has_it() {
        let error = FailureKind::DiskFull.because("full");
        let named = |is_from_notary| {
            name_outage(&Outage { error: error.clone(), is_from_notary, since: 0, latest: 0 }, None)
        };
        assert!(named(true).contains("a notary's disk") && named(false).contains("the volunteers' disks"));
    }

    #[test]
    fn each_thing_that_holds_a_stage_back_gets_a_sentence() {
        let now = StageActivity {
            current: 7,
            proven: 4,
            auditing: 2,
            disputed: 1,
            broken_seals: 1,
            ..Default::default()
        };
        let expected = [
            "1 of 10 shuffle tasks is not done yet.",
            "2 of 10 shuffle tasks are affected by a wrong result, and being recomputed.",
            "1 of 10 shuffle tasks is in dispute, for a notary to settle.",
            "1 of 10 shuffle tasks is held back by a failed check, while a notary finds the cause.",
            "2 of 10 shuffle tasks are waiting for an auditor's answer.",
            "3 of 10 shuffle tasks are done, and not yet verified by a notary.",
        ];
        assert_eq!(stage_obstacles(&shuffle(), 9, now).collect::<Vec<_>>(), expected);
    }
}
