//! Recording what has happened. Nothing is started here: events change facts, and mark the tasks that they touch as dirty.

mod inventory;
mod outcomes;
mod reports;

use assay_ledger::{AccountId, Change, Ledger};
use assay_protocol::ToRunner;
use rand::Rng;

use crate::{
    Event,
    state::{Runner, State},
    step::{prefetch, presence},
};

pub(crate) fn handle(state: &mut State, rng: &mut impl Rng, ledger: &Ledger, event: Event) {
    match event {
        Event::Present { runner, notary, build, inventory } => {
            inventory::take(state, rng, ledger, runner, notary, build, inventory)
        }
        Event::Report { runner, report } => reports::take(state, ledger, runner, report),
        Event::Away(runner) => {
            let until = state.now + state.reconnect_time();
            state.fleet.update(runner, |runner| _ = runner.away_until.get_or_insert(until));
        }
        Event::Gone(runner) => presence::remove(state, ledger, runner),
        Event::Changed(Change::Job(id)) => match ledger.running_job(id) {
            Some(job) if !state.jobs.contains_key(&id) => {
                prefetch::note_acknowledged(state, job);
                state.open_job(job);
            }
            Some(job) => state.open_job(job),
            None => state.close_job(id),
        },
        Event::Changed(Change::Task(job, task)) => {
            if let Some(job) = ledger.running_job(job) {
                state.dirty.insert((job.id, task));
                state.wake_readers(job, task);
            }
        }
        Event::Changed(Change::Account(account)) => remove_unadmitted(state, ledger, account),
        Event::Decided { proposal, outcome } => outcomes::decided(state, ledger, proposal, outcome),
        Event::Heartbeat(heartbeat) => state.heartbeat = heartbeat,
    }
}

fn remove_unadmitted(state: &mut State, ledger: &Ledger, account: AccountId) {
    for worker in state.fleet.of_account(account).map(Runner::id).collect::<Vec<_>>() {
        if let Err(refusal) = ledger.members().admit(worker) {
            presence::remove(state, ledger, worker);
            state.send(vec![worker], ToRunner::Refused(refusal.to_string()));
        }
    }
}
