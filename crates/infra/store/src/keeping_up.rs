//! Whether a notary that has withdrawn as [slow](crate::laggards) keeps up with the writes that it misses.
//!
//! On a busy grid it has never caught up, since it misses more during each round of repair. But on a good line those rounds are short,
//! and on one that cannot carry its share each is longer than the last. A line may also suffice only while its notary is out. So a
//! notary that returns by this rule, and soon lags again, must keep up for twice as long.

use std::{ops::Range, time::Duration};

use tokio::time::Instant;

use crate::params::{COMPLAINT_LASTS, KEEP_UP_FOR, LAG_MIN, RELAPSE_WITHIN, SUSPECT_AFTER};

#[derive(Default)]
pub(crate) struct KeepingUp {
    last_complaint: Option<Instant>,
    /// The time in its latest absence through which no round has copied for as long as a write takes to lag.
    quick_rounds: Option<Range<Instant>>,
    relapses: u32,
}

fn is_within(time: Duration, of: Option<Instant>) -> bool {
    of.is_some_and(|at| at.elapsed() < time)
}

impl KeepingUp {
    /// Notes a complaint by a notary whose last one came at `previous`.
    ///
    /// One that has let this notary back falls silent, and needs [`LAG_MIN`] to find it slow again. The old complaints may still
    /// stand then, so a relapse shows by that gap, and not by a new withdrawal.
    pub fn note_complaint(&mut self, previous: Option<Instant>) {
        let is_relapse = self.is_shown() && !is_within(SUSPECT_AFTER, previous);
        if is_relapse || !is_within(COMPLAINT_LASTS, self.last_complaint) {
            let is_soon = is_within(RELAPSE_WITHIN, self.last_complaint);
            self.relapses = if is_soon { self.relapses + u32::from(is_relapse) } else { 0 };
            self.quick_rounds = None;
        }
        self.last_complaint = Some(Instant::now());
    }

    /// Notes a round whose copying `began` then and has just ended, and whether it has left nothing out.
    pub fn note_round(&mut self, began: Instant, is_whole: bool) {
        if !is_within(COMPLAINT_LASTS, self.last_complaint) {
            return;
        }
        if began.elapsed() >= LAG_MIN {
            self.quick_rounds = None;
        } else if is_whole {
            self.quick_rounds.get_or_insert(began..began).end = began;
        }
    }

    pub fn is_shown(&self) -> bool {
        let needed = KEEP_UP_FOR.saturating_mul(2u32.saturating_pow(self.relapses));
        self.quick_rounds.as_ref().is_some_and(|it| it.end - it.start >= needed)
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::sleep;

    use super::*;

    /// Another notary complains until so many rounds have ended, or 600, and is then silent for as long as a write takes to lag.
    async fn rounds_out(state: &mut KeepingUp, copying: Duration, is_whole: bool) -> u32 {
        let mut rounds = 0;
        state.note_complaint(state.last_complaint);
        while rounds < 600 && !state.is_shown() {
            let began = Instant::now();
            sleep(copying).await;
            state.note_complaint(Some(Instant::now()));
            state.note_round(began, is_whole);
            rounds += 1;
        }
        sleep(LAG_MIN).await;
        rounds
    }

    #[tokio::test(start_paused = true)]
    async fn slow_or_failed_rounds_show_nothing_and_each_relapse_doubles_the_absence() {
        let (mut state, second) = (KeepingUp::default(), Duration::from_secs(1));
        assert_eq!(rounds_out(&mut state, LAG_MIN, true).await, 600);
        assert_eq!(rounds_out(&mut state, second, false).await, 600);
        for rounds in [31, 61, 121, 241, 481, 600] {
            assert_eq!(rounds_out(&mut state, second, true).await, rounds);
        }
        sleep(RELAPSE_WITHIN).await;
        assert_eq!(rounds_out(&mut state, second, true).await, 31);
    }
}
