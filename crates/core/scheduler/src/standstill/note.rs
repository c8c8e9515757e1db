//! A job's standstill, as it is noted in the ledger for the next leader and for `job explain`.
//!
//! It is a [`NotedWait`] of the job as a whole. That names a stage which no pipeline has, so a leader of an earlier release passes it over.

use assay_dataflow::{JobId, TaskId};
use assay_ledger::{Ledger, NotedWait, RescueStep, UnixTime};

use crate::state::{Alarm, State, Step, WHOLE_WAIT};

/// The stage of such a note. Its index is the date on which the job last moved.
const WHOLE_JOB: u8 = u8::MAX;
/// The first three steps. All later ones are noted as the third.
const STEPS: [RescueStep; 3] = [RescueStep::Notary, RescueStep::LackedInputs, RescueStep::AllInputs];

/// A job that has stopped moving.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Standstill {
    /// When it last moved without help.
    pub since: UnixTime,
    /// How many of the three steps have been taken: the notaries' help, the end of the attempts that wait, and a narrower pass.
    pub steps: u32,
}

impl Standstill {
    /// What the leader has last noted of a job, if that stands still.
    pub fn of(ledger: &Ledger, job: JobId) -> Option<Self> {
        let noted = noted(ledger).find(|it| it.job == job)?;
        Some(Self { since: noted.task.index.into(), steps: number_of(noted.rescue.as_ref()?.0) })
    }
}

fn noted(ledger: &Ledger) -> impl Iterator<Item = &NotedWait> {
    ledger.handover().waits.iter().filter(|it| it.task.stage == WHOLE_JOB)
}

fn number_of(step: RescueStep) -> u32 {
    1 + STEPS.partition_point(|&it| it < step) as u32
}

/// One for each job that has not just moved.
pub(crate) fn notes(state: &State) -> impl Iterator<Item = NotedWait> {
    let watches = state.jobs.iter().map(|(&job, soft)| (job, &soft.watch));
    watches.filter(|(_, watch)| watch.spent > 0.0 || watch.alarm.is_some()).map(|(job, watch)| NotedWait {
        job,
        task: TaskId::new(WHOLE_JOB, watch.moved_on.try_into().unwrap_or(u32::MAX)),
        is_for_answer: false,
        is_lacked: watch.holds_readers,
        left: ((1.0 - watch.spent) * WHOLE_WAIT as f64) as u32,
        rescue: watch.alarm.as_ref().map(|alarm| {
            (STEPS[STEPS.len().min(alarm.step.number as usize) - 1], watch.helpers.iter().copied().collect())
        }),
    })
}

/// Goes on from where an earlier leader was.
pub(crate) fn resume(state: &mut State, ledger: &Ledger) {
    for noted in noted(ledger) {
        let Some(watch) = state.jobs.get_mut(&noted.job).map(|job| &mut job.watch) else { continue };
        watch.spent = 1.0 - f64::from(noted.left) / WHOLE_WAIT as f64;
        (watch.moved_on, watch.holds_readers) = (noted.task.index.into(), noted.is_lacked);
        if let Some((step, helpers)) = &noted.rescue {
            watch.alarm = Some(Alarm {
                step: Step { number: number_of(*step), ..Step::default() },
                ..Alarm::default()
            });
            watch.helpers.extend(helpers);
        }
    }
}
