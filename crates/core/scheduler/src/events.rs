//! Recording what has happened. Nothing is started here: events change facts, and mark the tasks that they touch as dirty.

mod inventory;
mod laps;
mod outcomes;
mod reports;

use assay_ledger::{AccountId, Change, Ledger};
use assay_protocol::ToRunner;
use rand::Rng;

pub(crate) use self::inventory::read_pages;
use crate::{
    SchedulerEvent,
    state::{RunnerState, State},
    step::{prefetch, presence},
};

pub(crate) fn handle(state: &mut State, rng: &mut impl Rng, ledger: &Ledger, event: SchedulerEvent) {
    match event {
        SchedulerEvent::Present { runner, notary, build, inventory } => {
            inventory::take(state, rng, ledger, runner, notary, build, inventory)
        }
        SchedulerEvent::Report { runner, report } => reports::take(state, ledger, runner, report),
        SchedulerEvent::Suspect(runner) => presence::suspect(state, runner),
        SchedulerEvent::Alive(runner) => presence::clear_suspicion(state, runner),
        SchedulerEvent::Gone(runner) => presence::remove(state, ledger, runner),
        SchedulerEvent::Changed(Change::Job(id)) => match ledger.running_job(id) {
            Some(job) if !state.submitters.contains(id) => {
                prefetch::note_acknowledged(state, job);
                state.open_job(job);
            }
            Some(job) => state.open_job(job),
            None => state.close_job(ledger, id),
        },
        SchedulerEvent::Changed(Change::Task(job, task)) => {
            if let Some(job) = ledger.running_job(job).filter(|job| job.pipeline.contains(task)) {
                state.dirty.insert((job.id, task));
                state.wake_readers(job, task);
            }
        }
        SchedulerEvent::Changed(Change::Account(account)) => remove_unadmitted(state, ledger, account),
        SchedulerEvent::Decided { proposal, outcome } => outcomes::decided(state, ledger, proposal, outcome),
        SchedulerEvent::Heartbeat(heartbeat) => state.heartbeat = heartbeat,
    }
}

fn remove_unadmitted(state: &mut State, ledger: &Ledger, account: AccountId) {
    for worker in state.fleet.of_account(account).map(RunnerState::id).collect::<Vec<_>>() {
        if let Err(refusal) = ledger.members().admit(worker) {
            presence::remove(state, ledger, worker);
            state.send(vec![worker], ToRunner::Refused(refusal.to_string()));
        }
    }
}
