//! One step of the scheduler: it asks the policies what to do, and does it.

mod announce;
pub(crate) mod attempts;
mod cut_off;
pub(crate) mod early;
mod forwarding;
mod handover;
pub(crate) mod prefetch;
pub(crate) mod presence;
pub(crate) mod probation;
mod reconsider;
mod room;
mod tick;

use assay_ledger::Ledger;
use rand::Rng;

use crate::throughput::timing;
use crate::{backstop, state::State};

pub(crate) fn run(state: &mut State, rng: &mut impl Rng, ledger: &Ledger) {
    if state.takeover.is_listening(state.now) {
        return;
    }
    if state.now >= state.next_tick {
        cut_off::tick(state, rng);
        early::tick(state, ledger);
        room::tick(state, ledger);
        let elapsed = state.now - state.last_tick;
        state.working_jobs(ledger).into_iter().for_each(|job| backstop::tick(state, rng, job, elapsed));
        handover::tick(state, ledger);
        timing::tick(state, ledger);
        tick::run(state, ledger);
        prefetch::tick(state, ledger);
    }
    reconsider::dirty_tasks(state, rng, ledger);
    attempts::place_queued(state, ledger);
    announce::changed_sources(state, ledger);
    announce::to_returned_attempts(state, ledger);
}
