//! One step of the scheduler: it asks the policies what to do, and does it.

mod announce;
pub(crate) mod attempts;
mod cut_off;
pub(crate) mod early;
pub(crate) mod eviction;
pub(crate) mod handover;
pub(crate) mod passes;
pub(crate) mod prefetch;
pub(crate) mod presence;
pub(crate) mod probation;
mod reconsider;
mod redo;
pub(crate) mod rescue;
pub(crate) mod splits;
mod tick;
pub(crate) mod withheld;

use assay_ledger::{Command, Job, Ledger};
use assay_protocol::ToRunner;
use rand::Rng;

use crate::throughput::timing;
use crate::{ProposalId, policy::admit, state::State};

pub(crate) fn run(state: &mut State, rng: &mut impl Rng, ledger: &Ledger) {
    if state.takeover.is_listening(state.now) {
        return;
    }
    let is_tick = state.now >= state.next_tick;
    if is_tick {
        let released = state.quarantine.release(state.now);
        released.into_iter().filter_map(|id| ledger.running_job(id)).for_each(|job| open_again(state, job));
        cut_off::tick(state, rng);
        early::tick(state, ledger);
        state.disks = state.fleet.census().disks();
        state.cores = state.fleet.cores();
        let elapsed = state.now - state.last_tick;
        state
            .active_jobs(ledger)
            .into_iter()
            .for_each(|job| rescue::overdue_tasks(state, rng, ledger, job, elapsed));
        state.active_jobs(ledger).into_iter().for_each(|job| rescue::still_job(state, ledger, job));
        if let Some(jobs) = admit::awaited_in_vain(state, ledger) {
            state.propose_once(ProposalId::Unrunnable, Command::Unrunnable(jobs));
        }
        passes::tick(state, ledger);
        for job in state.active_jobs(ledger) {
            if state.is_admitted(job.id) {
                eviction::make_room_for_mappers(state, job);
            }
        }
        handover::tick(state, ledger);
        let reviewed = state.fleet.take_for_review();
        timing::tick(state, ledger, &reviewed);
        splits::tick(state, ledger, &reviewed);
        tick::run(state, ledger, reviewed);
        prefetch::tick(state, ledger);
    }
    reconsider::dirty_tasks(state, rng, ledger);
    admit_jobs(state, ledger);
    attempts::place_queued(state, ledger);
    announce::changed_sources(state, ledger);
    announce::to_returned_attempts(state, ledger);
}

/// What the runners hold of a job was not noted while it was in quarantine.
fn open_again(state: &mut State, job: &Job) {
    state.open_job(job);
    state.send(state.fleet.iter().map(|runner| runner.id()).collect(), ToRunner::TakeInventory);
}

fn admit_jobs(state: &mut State, ledger: &Ledger) {
    let mut jobs = state.active_jobs(ledger);
    for job in &jobs {
        state.job_mut(job.id).place.class = admit::class(state, job);
    }
    jobs.sort_by_cached_key(|job| state.place(job.id));
    let (admissions, lanes) = admit::admit(state, &jobs);
    state.lanes = lanes;
    for (job, admission) in admissions {
        state.job_mut(job).admission = admission;
    }
}
