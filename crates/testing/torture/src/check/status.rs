//! The promises about a job's status: it never moves backward, and never says "finalized" too soon.

use super::{Findings, Promise, for_ordered_pairs, jobs::RecordIndex};
use crate::record::{Phase, StageProgress, Status};

pub(super) fn check(history: &RecordIndex, found: &mut Findings) {
    for (id, job) in &history.jobs {
        for (entry, status) in &job.statuses {
            if let Some(what) = malformed(id, status) {
                found.add(Promise::WellFormed, entry.start, id, what);
            }
            if let Some(what) = early(status) {
                found.add(Promise::NeverEarly, entry.start, id, what);
            }
        }
        for_ordered_pairs(&job.statuses, |(first, before), (second, after)| {
            if let Some(what) = step_back(before, after) {
                let what = format!("{what}, since the call at {}", first.start);
                found.add(Promise::NeverBackward, second.start, id, what);
            }
        });
    }
}

fn malformed(id: &str, status: &Status) -> Option<&'static str> {
    if status.id != id {
        Some("the status is another job's")
    } else if status.root.is_some() != (status.phase == Phase::Finalized) {
        Some("a job has a root exactly when it is finalized")
    } else if status.failure.is_some() != (status.phase == Phase::Failed) {
        Some("a job gives a reason exactly when it has failed")
    } else if status.stages.len() != status.activity.stages.len() {
        Some("its stages are not those of its activity")
    } else {
        None
    }
}

fn early(status: &Status) -> Option<String> {
    if status.phase != Phase::Finalized {
        return None;
    }
    status.stages.iter().zip(&status.activity.stages).enumerate().find_map(|(index, (stage, now))| {
        let covered = stage.committed == stage.tasks && now.proven == stage.tasks;
        (!covered || now.auditing > 0 || now.disputed > 0)
            .then(|| format!("finalized with stage {index} at {stage:?}, {now:?}"))
    })
}

fn step_back(before: &Status, after: &Status) -> Option<String> {
    let ending = |status: &Status| (status.phase, status.root.clone(), status.failure.clone());
    if after.phase < before.phase || before.phase.is_final() && ending(before) != ending(after) {
        return Some(format!("went from {:?} to {:?}", ending(before), ending(after)));
    }
    if let Some((name, was)) =
        before.progress.iter().find(|(name, was)| after.progress.get(*name) < Some(was))
    {
        return Some(format!("`{name}` fell from {was} to {:?}", after.progress.get(name)));
    }
    if !after.convicted.starts_with(&before.convicted) {
        return Some("a conviction vanished".into());
    }
    let figures = |stage: &StageProgress| [stage.tasks, stage.committed, stage.recomputed, stage.convictions];
    let [was, is] = [before, after].map(|status| status.stages.iter().flat_map(figures).collect::<Vec<_>>());
    let fell = is.len() < was.len() || was.iter().zip(&is).any(|(was, is)| is < was);
    fell.then(|| format!("its stages fell from {was:?} to {is:?}"))
}
