//! Noting in the ledger the little soft state whose loss would cost more than time.
//!
//! Elections may follow each other faster than a deadline passes, so the backstop's waits have to outlast them. And attackers
//! can be the first to find a new leader, so that must know whom to wait for before it draws auditors.

use std::collections::BTreeSet;

use assay_ledger::{Command, HandoverNote, Ledger};

use crate::{
    ProposalId, backstop,
    params::{
        NOTE_PERIOD_MIN, NOTE_PERIOD_PER_ACCOUNT, NOTED_WAITS_MAX, OVERDUE_MIN, UNNOTED_ACCOUNTS_ONE_IN,
    },
    standstill,
    state::State,
};

pub(super) fn tick(state: &mut State, ledger: &Ledger) {
    let here = state.fleet.eligible_accounts();
    state
        .takeover
        .accounts_missing
        .retain(|(it, until)| state.now < *until && here.binary_search(it).is_err());
    if state.now >= state.note_waits_at {
        note_waits(state, ledger);
    }
    if state.now >= state.note_accounts_at {
        note_accounts(state, ledger);
    }
}

/// Goes on from where an earlier leader's notes say that it was.
pub(crate) fn resume(state: &mut State, ledger: &Ledger) {
    super::passes::resume(state, ledger);
    backstop::resume(state, ledger);
    standstill::note::resume(state, ledger);
}

/// One note has the waits of both guards, and the rescues that are under way.
fn note_waits(state: &mut State, ledger: &Ledger) {
    // However short its term turns out to be, a leader has noted most of it.
    state.note_waits_at = state.now + (state.now / 4).clamp(NOTE_PERIOD_MIN, OVERDUE_MIN);
    let mut waits = backstop::notes(state);
    waits.sort_by_key(|wait| (wait.rescue.is_none(), wait.left));
    waits.truncate(NOTED_WAITS_MAX);
    waits.extend(standstill::note::notes(state));
    if waits != *ledger.handover().waits {
        state.propose_once(ProposalId::Waits, Command::HandOver(HandoverNote::Waits(waits)));
    }
}

fn note_accounts(state: &mut State, ledger: &Ledger) {
    // Those that this leader still waits for must be waited for by the next one too.
    let awaited: Vec<_> =
        state.takeover.accounts_missing.iter().map(|&(it, until)| (it, until - state.now)).collect();
    let accounts: BTreeSet<_> =
        state.fleet.eligible_accounts().iter().copied().chain(awaited.iter().map(|it| it.0)).collect();
    let noted = ledger.handover().accounts.iter().copied().collect();
    state.note_accounts_at = state.now + NOTE_PERIOD_MIN.max(NOTE_PERIOD_PER_ACCOUNT * accounts.len() as u32);
    let has_changed =
        accounts.symmetric_difference(&noted).count() * UNNOTED_ACCOUNTS_ONE_IN > accounts.len();
    if has_changed || awaited != *ledger.handover().awaited {
        let note = HandoverNote::Accounts(accounts.into_iter().collect(), awaited);
        state.propose_once(ProposalId::Accounts, Command::HandOver(note));
    }
}
