//! Servers that share one link by need.
//!
//! Each has an even *share*, which it may use without asking. Two of them are also [`Lender`]s. A server that is at work tells each
//! once a period what it has used, and borrows for the next period from what all have left unused. It takes the first lender's loan, or
//! while that lender is late, the larger one. Each hears of all that is used, so together the servers keep to the link, over any time
//! longer than a few periods. Without a lender they have their shares. `journal/full-link.md` has the alternatives.

use std::{pin::pin, sync::Mutex};

use tokio::time::{sleep, timeout};

use crate::{Link, TokenBucket, params::LOAN_PERIOD};

/// A server asks for so much that it could use this many times what it has just used.
const GROWTH: u64 = 2;
/// The lender saves up so many periods of the link. That must cover what is borrowed and comes back unused.
const PERIODS_SAVED: f64 = GROWTH as f64 + 1.0;

/// For each direction, up first: the bytes that a server has used beyond its last loan, which are negative if it returns some,
/// and the bytes that it wants for the next period.
pub type LoanRequest = [(i64, u64); 2];
/// The bytes that it may use in the next period, beyond its share, in each direction.
pub type Loan = [u64; 2];

/// The account of what a shared link has to spare.
pub struct Lender {
    spare: Mutex<[TokenBucket; 2]>,
    saved_bytes_max: f64,
}

impl Lender {
    /// For a link that carries this much each way.
    pub fn new(bytes_per_second: u64) -> Self {
        let saved_bytes_max = bytes_per_second as f64 * LOAN_PERIOD.as_secs_f64() * PERIODS_SAVED;
        Self {
            spare: [TokenBucket::new(bytes_per_second as f64, saved_bytes_max); 2].into(),
            saved_bytes_max,
        }
    }

    /// Answers one server's request.
    pub fn lend(&self, request: LoanRequest) -> Loan {
        let mut spare = self.spare.lock().unwrap();
        [0, 1].map(|way| {
            let (spare, (used_bytes, wanted_bytes)) = (&mut spare[way], request[way]);
            // Only a late report can leave a deep debt, and the link has carried those bytes already.
            let charged_bytes = (used_bytes as f64).min(spare.balance() + self.saved_bytes_max);
            spare.grant(-charged_bytes, self.saved_bytes_max);
            let lent_bytes = wanted_bytes.min(spare.balance() as u64);
            spare.spend(lent_bytes as f64);
            lent_bytes
        })
    }
}

impl Link {
    /// Borrows for ever, on top of the limits that are set. `ask` reaches lender 0 or 1, or gives `None`.
    pub async fn keep_borrowing<F: Future<Output = Option<Loan>>>(
        &self,
        ask: impl Fn(usize, LoanRequest) -> F,
    ) {
        let (ask, loans) = (&ask, &Mutex::new([(Loan::default(), false); 2]));
        let from = |lender: usize| {
            let set_loan = move |loan, is_late| {
                let mut loans = loans.lock().unwrap();
                loans[lender] = (loan, is_late);
                let [(first, is_first_late), (second, _)] = *loans;
                for (way, limiter) in [&self.up, &self.down].into_iter().enumerate() {
                    let bytes = if is_first_late { first[way].max(second[way]) } else { first[way] };
                    limiter.set_borrowed_bytes_per_second((bytes as f64 / LOAN_PERIOD.as_secs_f64()) as u64);
                }
            };
            self.keep_borrowing_from(move |request| ask(lender, request), set_loan)
        };
        tokio::join!(from(0), from(1));
    }

    async fn keep_borrowing_from<F: Future<Output = Option<Loan>>>(
        &self,
        ask: impl Fn(LoanRequest) -> F,
        set_loan: impl Fn(Loan, bool),
    ) {
        let ways = [&self.up, &self.down];
        let (mut loan, mut paid_bytes) = (Loan::default(), ways.map(|way| way.paid_bytes()));
        loop {
            sleep(LOAN_PERIOD).await;
            let paid_before = std::mem::replace(&mut paid_bytes, ways.map(|way| way.paid_bytes()));
            let request = [0, 1].map(|way| {
                let used_bytes = paid_bytes[way] - paid_before[way];
                let share_bytes =
                    ways[way].bytes_per_second().unwrap_or(0) as f64 * LOAN_PERIOD.as_secs_f64();
                (
                    used_bytes as i64 - loan[way] as i64,
                    (GROWTH * used_bytes).saturating_sub(share_bytes as u64),
                )
            });
            if (request, loan) == Default::default() {
                continue;
            }
            let mut asking = pin!(ask(request));
            let (answer, is_late) = match timeout(LOAN_PERIOD, &mut asking).await {
                Ok(answer) => (answer, answer.is_none()),
                Err(_) => {
                    set_loan(Loan::default(), true);
                    (asking.await, true)
                }
            };
            loan = answer.unwrap_or_default();
            set_loan(loan, is_late);
        }
    }
}

#[cfg(test)]
mod tests {
    use std::{future::pending, sync::Arc, time::Duration};

    use super::*;

    const LINK: u64 = 12_000_000;

    /// The share of the link that `servers` use together in 20 s, if `busy` of them send all that they may. Each lender freezes after so
    /// many periods.
    async fn share_used(servers: u64, busy: u64, answers: [u32; 2]) -> f64 {
        let (lender, mut tasks, mut links) =
            (Arc::new([LINK; 2].map(Lender::new)), tokio::task::JoinSet::new(), vec![]);
        let frozen_at = answers.map(|answers| tokio::time::Instant::now() + answers * LOAN_PERIOD);
        for server in 0..busy {
            let (link, lender) = (Link::default(), lender.clone());
            link.up.set_bytes_per_second(Some(LINK / servers));
            links.push(link.clone());
            tasks.spawn(async move {
                let lender = &lender;
                let ask = |at: usize, request| async move {
                    // The lenders hear the servers in different orders.
                    sleep(Duration::from_millis(at as u64 * (server * 7 % 20))).await;
                    if tokio::time::Instant::now() > frozen_at[at] {
                        pending().await
                    } else {
                        Some(lender[at].lend(request))
                    }
                };
                tokio::join!(link.keep_borrowing(ask), link.up.take(usize::MAX))
            });
        }
        sleep(Duration::from_secs(20)).await;
        links.iter().map(|link| link.up.bytes()).sum::<u64>() as f64 / (20 * LINK) as f64
    }

    #[tokio::test(start_paused = true)]
    async fn any_number_of_busy_servers_fill_the_link_and_keep_to_it() {
        for (servers, busy) in [(3, 1), (3, 3), (10, 4), (48, 1), (48, 20), (48, 48)] {
            for answers in [[1000, 1000], [10, 1000], [1000, 10]] {
                let used = share_used(servers, busy, answers).await;
                assert!((0.97..1.02).contains(&used), "{busy} of {servers}, {answers:?}: {used}");
            }
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_loan_ends_when_both_lenders_freeze() {
        let used = share_used(10, 1, [10, 10]).await;
        assert!((0.1..0.17).contains(&used), "{used}");
    }
}
