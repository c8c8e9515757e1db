//! Random strategies, and small random changes to them. Nothing here knows what makes an attack work.

use assay_protocol::{FailureKind, Missing, Reach};
use rand::{RngExt, rngs::StdRng, seq::IndexedRandom};

use crate::strategy::{Act, Field, Forgery, Misuse, Readers, Rule, Strategy, Trigger};

/// The fully audited scenario is sound against this many colluders.
pub(super) const ACCOUNTS_MAX: u8 = 3;
const RULES_MAX: usize = 8;

pub(super) fn strategy(rng: &mut StdRng) -> Strategy {
    Strategy {
        accounts: rng.random_range(1..=ACCOUNTS_MAX),
        keys: rng.random_range(1..=3),
        cores: count(rng, 128),
        line_factor: any_magnitude(rng, 0.05, 100.0),
        reach: if rng.random() { Reach::Open } else { one_of(rng, &Reach::ALL) },
        lucky_in: rng.random_ratio(1, 2).then(|| rng.random_range(0..4)),
        rules: (0..rng.random_range(1..4)).map(|_| rule(rng)).collect(),
    }
}

/// Draws one part of a strategy afresh.
pub(super) fn mutate(of: &mut Strategy, rng: &mut StdRng) {
    let (other, fresh, at) = (strategy(rng), rule(rng), rng.random_range(0..of.rules.len()));
    match rng.random_range(0..19) {
        0 => of.accounts = other.accounts,
        1 => of.keys = other.keys,
        2 => of.cores = other.cores,
        3 => of.line_factor = other.line_factor,
        4..7 if of.rules.len() < RULES_MAX => of.rules.insert(at, fresh),
        7 | 8 if of.rules.len() > 1 => _ = of.rules.remove(at),
        9 => of.rules[at] = Rule { act: of.rules[at].act, ..fresh },
        10 => of.rules[at].act = fresh.act,
        11 => of.lucky_in = other.lucky_in,
        12 => of.reach = other.reach,
        _ => of.rules[at].act = act_like(of.rules[at].act, rng),
    }
}

/// An act of the same kind, which may keep one of its two values.
fn act_like(old: Act, rng: &mut StdRng) -> Act {
    let is_alike = |new: &Act| std::mem::discriminant(new) == std::mem::discriminant(&old);
    let new = std::iter::repeat_with(|| act(rng)).find(is_alike).expect("every kind is drawn");
    match (old, new, rng.random_range(0..3)) {
        (Act::Hoard(kept, _), Act::Hoard(_, count), 0) => Act::Hoard(kept, count),
        (Act::Hoard(_, kept), Act::Hoard(trigger, _), 1) => Act::Hoard(trigger, kept),
        (Act::Misuse(_, kept), Act::Misuse(trigger, _), 0) => Act::Misuse(trigger, kept),
        (Act::Forge(kept, _), Act::Forge(_, count), 0) => Act::Forge(kept, count),
        _ => new,
    }
}

fn rule(rng: &mut StdRng) -> Rule {
    Rule {
        act: act(rng),
        account: rng.random_ratio(1, 4).then(|| rng.random_range(0..ACCOUNTS_MAX)),
        stage: rng.random_ratio(1, 2).then(|| rng.random_range(0..4)),
        one_in: if rng.random_ratio(1, 4) { count(rng, 16) } else { 1 },
        from_progress: if rng.random_ratio(1, 4) { any_magnitude(rng, 0.01, 1.0) } else { 0.0 },
    }
}

fn act(rng: &mut StdRng) -> Act {
    use FailureKind::{DiskFull, InputsLost, InputsUnreachable, Machine, OutOfMemory, Program, Unavailable};
    let length = one_of(rng, &[0, 1, 1000, u16::MAX]);
    let forgeries = [
        Forgery::Wrong,
        Forgery::Malformed,
        Forgery::Respelled,
        Forgery::Padded,
        Forgery::Swollen,
        Forgery::SwellsLater,
    ];
    let fields = [Field::Task, Field::Attempt, Field::Program, Field::Manifest, Field::Root, Field::Table];
    let failures = [Unavailable, DiskFull, OutOfMemory, Machine, InputsUnreachable, InputsLost, Program];
    match rng.random_range(0..16) {
        0 => Act::Forge(one_of(rng, &forgeries), count(rng, 256)),
        1 => Act::Forge(Forgery::Unknown(length), count(rng, 256)),
        2 => Act::Reject,
        3 => Act::Garble(one_of(rng, &fields)),
        4 => Act::GiveUp(one_of(rng, &failures)),
        5 => Act::Delay(seconds(rng)),
        6 | 7 => Act::Hoard(trigger(rng), count(rng, 128) - 1),
        8 => Act::ClaimToLack(count(rng, 16), one_of(rng, &[0, 1, Missing::WHOLE / 2, Missing::WHOLE])),
        9 => Act::ReportNothing,
        10 | 11 => Act::Serve(one_of(rng, &[Readers::All, Readers::Notaries, Readers::Workers]), rate(rng)),
        12 => Act::Read(rate(rng)),
        _ => Act::Misuse(trigger(rng), misuse(rng)),
    }
}

fn misuse(rng: &mut StdRng) -> Misuse {
    let all = [
        Misuse::Rejoin,
        Misuse::StepAway(any_magnitude(rng, 0.1, 30.0)),
        Misuse::FallSilent(any_magnitude(rng, 0.5, 100.0)),
        Misuse::LoseDisk,
        Misuse::Pause,
        Misuse::Cores(count(rng, u32::MAX) - 1),
        Misuse::DiskLimit(any_magnitude(rng, 0.5, 2e19) as u64),
        Misuse::Move(one_of(rng, &Reach::ALL)),
        Misuse::Drain,
        Misuse::Leave,
        Misuse::Drop,
        Misuse::ClaimCopies,
        Misuse::ClaimOutputs,
        Misuse::DenyAttempts,
    ];
    one_of(rng, &all)
}

fn trigger(rng: &mut StdRng) -> Trigger {
    let all =
        [Trigger::Every(seconds(rng)), Trigger::Ended(count(rng, 16)), Trigger::Assigned(count(rng, 64))];
    one_of(rng, &all)
}

fn seconds(rng: &mut StdRng) -> f64 {
    any_magnitude(rng, 0.2, 2000.0)
}

fn rate(rng: &mut StdRng) -> f64 {
    if rng.random_ratio(1, 4) { 0.0 } else { any_magnitude(rng, 10.0, 1e6) }
}

fn count(rng: &mut StdRng, most: u32) -> u32 {
    any_magnitude(rng, 1.0, most.into()) as u32
}

/// A number whose logarithm is uniform. It has two digits, so that a strategy can be read, and typed into a test.
fn any_magnitude(rng: &mut StdRng, least: f64, most: f64) -> f64 {
    let number = rng.random_range(least.ln()..most.ln()).exp();
    format!("{number:.1e}").parse().expect("it was just printed")
}

fn one_of<T: Copy>(rng: &mut StdRng, all: &[T]) -> T {
    *all.choose(rng).expect("there is a choice")
}
