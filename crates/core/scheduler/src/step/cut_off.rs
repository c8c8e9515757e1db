//! Finding the notaries that workers cannot connect to, as behind a firewall that was set up for the other servers only.
//!
//! Such a notary seems well to everybody else. It says when its summonses go unanswered, but those may be to workers that are
//! hostile or gone. So random accounts are asked to call it. If none does, it is given no work while another notary can be reached.
//! The first call ends that.

use assay_commitment::NodeId;
use assay_protocol::ToRunner;
use rand::{Rng, RngExt, seq::IndexedRandom};

use super::probation;
use crate::{
    Discard, DiscardRule,
    params::{CALL_ROUND_MIN, CALL_ROUNDS, CALLS_PER_ROUND, CUT_OFF_ROUND_FACTOR},
    state::{CallRounds, RunnerState, SlotPool, State},
};

pub(super) fn tick(state: &mut State, rng: &mut impl Rng) {
    let due = |it: &RunnerState| Some((it.id(), it.call_rounds.filter(|it| state.now >= it.next_at)?.begun));
    for (notary, begun) in state.fleet.notaries().filter_map(due).collect::<Vec<_>>() {
        let drawn = state.fleet.eligible_accounts().sample(rng, CALLS_PER_ROUND);
        let callers = drawn.filter_map(|&account| state.fleet.of_account(account).find(|it| it.takes_work()));
        let callers: Vec<_> = callers.map(RunnerState::id).collect();
        if callers.is_empty() {
            continue;
        }
        state.send(callers, ToRunner::Summoned { notary, id: rng.random() });
        let gap =
            CALL_ROUND_MIN.max(state.heartbeat) * if begun < CALL_ROUNDS { 1 } else { CUT_OFF_ROUND_FACTOR };
        let rounds = CallRounds { begun: begun.saturating_add(1), next_at: state.now + gap };
        state.fleet.update(notary, |notary| notary.call_rounds = Some(rounds));
        if begun == CALL_ROUNDS {
            let (rule, inputs) = (DiscardRule::NotaryCutOff, format!("no call in {CALL_ROUNDS} rounds"));
            state.discards.push(Discard {
                rule,
                job: None,
                runner: Some(notary),
                inputs,
                outputs: 0,
                bytes: 0,
            });
            // It has made the holders that it waited for seem slow.
            probation::excuse_outage(state);
        }
        if begun >= CALL_ROUNDS {
            pass_reads_on(state, notary);
        }
    }
}

/// Ends those of a notary's attempts that wait for bytes, if another notary can get them.
fn pass_reads_on(state: &mut State, notary: NodeId) {
    if !state.fleet.notaries().any(|it| it.serves(SlotPool::Notary) && it.call_rounds.is_none()) {
        return;
    }
    for id in state.attempts_of(notary) {
        let attempt = &state.attempts[&id];
        let is_waiting = attempt.reading.as_ref().is_some_and(|it| it.lacking().next().is_some());
        if is_waiting && !attempt.is_reported && !state.is_rescuer(attempt) {
            state.end_attempt(id);
        }
    }
}
