//! The third decision, and its one rule: **work is redone when waiting for it is expected to take twice as long as a fresh attempt.**
//!
//! In a shuffle every uplink is full for minutes on end, so an honest holder is slow, and no fixed rate or timeout can
//! tell it from an attacker. This rule does not try to. It compares two estimates, as LATE (Zaharia et al. 2008) and
//! Mantri (Ananthanarayanan et al. 2010) do in trusted clusters, and treats a slow PC, a staller and a slow sender alike.
//!
//! Neither estimate rests on the word of the worker in question:
//!
//! - A *holder* is expected to need what it owes a job over its rate for that job, both as its readers report them ([`outputs`]).
//! - Nobody else can see an *attempt's* progress ([`attempts`]), or tell when a PC that is silent or has left will be back. Those are
//!   waited for as long as redoing their work would take, which is the break-even rule of the ski-rental problem.
//!
//! Redoing cannot feed itself, because a fresh attempt's estimate includes the wait for capacity, and because the
//! margin grows with the share of the stage that has been redone. Slow work is never cancelled: the first to finish wins.
//!
//! Where lines are idle a fresh attempt costs next to nothing, and blames nobody ([`idle_lines`]). A worker that plainly keeps its outputs
//! from the notaries is not weighed at all ([`withheld`]). A user's task may simply be longer than the others ([`long_tasks`]).
//! A slow notary is compared with the others ([`notaries`]).

pub(crate) mod attempts;
pub(crate) mod cut_off;
pub(crate) mod idle_lines;
pub(crate) mod long_tasks;
pub(crate) mod notaries;
pub(crate) mod outputs;
pub(crate) mod withheld;

use std::time::Duration;

use assay_ledger::Job;

use crate::{
    params::{SPECULATION_MARGIN, few_of},
    state::State,
};

/// The rule itself. Waiting is expected to take `expected_s`. A fresh attempt needs `make_s` to make the output
/// again, which is wasted work, and `send_s` to send what is still wanted.
fn is_worth_redoing(state: &State, job: &Job, stage: u8, expected_s: f64, make_s: f64, send_s: f64) -> bool {
    expected_s > SPECULATION_MARGIN * (waste_factor(state, job, stage) * make_s + send_s)
}

/// How many times its true cost the making of an output is counted as. It starts at 1, and rises by 1 each time that
/// the stage's budget for speculation is spent, so a stage that has been redone a lot is redone ever more
/// reluctantly.
fn waste_factor(state: &State, job: &Job, stage: u8) -> f64 {
    let budget = few_of(job.expected_tasks(stage));
    1.0 + f64::from(state.stage(job.id, stage).budget_spent) / f64::from(budget)
}

/// The rule as it applies to a runner that says nothing.
fn has_outlasted(state: &State, job: &Job, stage: u8, suspect_since: Duration, redo_s: f64) -> bool {
    (state.now - suspect_since).as_secs_f64() >= waste_factor(state, job, stage) * redo_s
}
