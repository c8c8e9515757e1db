//! How good a job's ETAs were, judged once it has ended. The benchmarks judge real runs by the same rules.

use std::fmt;

use serde::Serialize;

/// The aim is for an ETA to be off by no more than this share.
const TOLERANCE: f64 = 0.25;

/// The errors of the ETAs from a third of the way through a job. A missing ETA counts as one of 0.
#[derive(Clone, Copy, Debug, Default, Serialize)]
pub struct EtaErrors {
    /// The worst error in the time of the job's end, as a share of the job's whole time.
    pub worst_of_total: f64,
    /// The worst error as a share of the time that was really left, up to nine tenths of the way. After that the divisor
    /// goes to zero, so that an error of one second is eventually infinite.
    pub worst_of_remaining: f64,
    /// The share of all these ETAs, to the very end, that were within a quarter of the time that was really left.
    pub share_within_a_quarter: f64,
    /// The share of them that were less than a quarter of that time, like "1 s" with a minute to go.
    pub share_far_too_low: f64,
}

impl EtaErrors {
    /// `etas` has the time of each look at the job and the ETA that it showed. All times count from its acknowledgement.
    pub fn of(etas: &[(f64, Option<u64>)], total_s: f64) -> Self {
        let (mut errors, mut judged, mut within, mut too_low) = (Self::default(), 0, 0, 0);
        for &(at_s, eta_s) in etas.iter().filter(|(at_s, _)| (total_s / 3.0..total_s).contains(at_s)) {
            let left_s = total_s - at_s;
            let error_s = (eta_s.unwrap_or(0) as f64 - left_s).abs();
            errors.worst_of_total = errors.worst_of_total.max(error_s / total_s);
            if at_s <= 0.9 * total_s {
                errors.worst_of_remaining = errors.worst_of_remaining.max(error_s / left_s);
            }
            (judged, within) = (judged + 1, within + u32::from(error_s <= TOLERANCE * left_s));
            too_low += u32::from((eta_s.unwrap_or(0) as f64) < TOLERANCE * left_s);
        }
        let share = |count: u32| f64::from(count) / f64::from(judged.max(1));
        Self { share_within_a_quarter: share(within), share_far_too_low: share(too_low), ..errors }
    }
}

impl fmt::Display for EtaErrors {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let [total, left, within, too_low] = [
            self.worst_of_total,
            self.worst_of_remaining,
            self.share_within_a_quarter,
            self.share_far_too_low,
        ]
        .map(|it| 100.0 * it);
        write!(
            out,
            "the ETA was off by at most {total:.0}% of the job and {left:.0}% of the time left, and {within:.0}% were within a quarter of that; \
             {too_low:.0}% were far too low"
        )
    }
}

#[test]
fn early_etas_are_excused_and_late_ones_count_against_the_total() {
    let errors = EtaErrors::of(&[(10.0, None), (50.0, Some(60)), (95.0, Some(25))], 100.0);
    assert_eq!(
        [errors.worst_of_total, errors.worst_of_remaining, errors.share_within_a_quarter],
        [0.2, 0.2, 0.5]
    );
}
