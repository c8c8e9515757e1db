//! Asking the notaries whether an upload's pieces are stored.
//!
//! A coordinator need not be able to dial a notary, so the notaries come for the questions. Each goes to the first that
//! comes, and to one more whenever a notary fails or is slow.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Mutex,
};

use assay_api::{Cause, Problem, STILL_CONFIRMING};
use assay_commitment::{NodeId, PieceRef};
use assay_dataflow::JobId;
use tokio::{
    sync::{Notify, mpsc},
    time::{Instant, timeout},
};

use crate::params::{ANSWER_WAIT_MIN, ANSWER_WAIT_PER_PIECE, HEDGE_AFTER, UNTAKEN_MAX};

/// The questions that wait for an answer, by their numbers.
#[derive(Default)]
pub(crate) struct InputQuestions {
    open: Mutex<BTreeMap<u64, Question>>,
    offered: Notify,
}

struct Question {
    upload: JobId,
    pieces: Vec<PieceRef>,
    /// Whether one more notary is wanted.
    is_offered: bool,
    taken_by: BTreeSet<NodeId>,
    answers: mpsc::UnboundedSender<Result<(), Problem>>,
}

/// Withdraws a question when its asker has gone.
struct Asking<'a>(&'a InputQuestions, u64);

impl Drop for Asking<'_> {
    fn drop(&mut self) {
        self.0.open.lock().unwrap().remove(&self.1);
    }
}

impl InputQuestions {
    /// Succeeds once a notary says that each of `pieces` has its copies.
    pub async fn ask(&self, upload: JobId, pieces: &[PieceRef]) -> Result<(), Problem> {
        let ((answers, mut answered), asking) = (mpsc::unbounded_channel(), Asking(self, rand::random()));
        let question =
            Question { upload, pieces: pieces.into(), is_offered: false, taken_by: BTreeSet::new(), answers };
        self.open.lock().unwrap().insert(asking.1, question);
        let (began, mut failures, mut why) = (Instant::now(), 0, "none answers".to_owned());
        loop {
            let is_with_a_notary = self.offer(asking.1) > failures;
            if is_with_a_notary
                && began.elapsed() >= ANSWER_WAIT_MIN + ANSWER_WAIT_PER_PIECE * pieces.len() as u32
            {
                return Err(Cause::Unavailable.because(format!("{STILL_CONFIRMING}; send the request again")));
            }
            if !is_with_a_notary && began.elapsed() >= UNTAKEN_MAX {
                return Err(Cause::Unavailable
                    .because(format!("no notary can confirm that the input is stored: {why}")));
            }
            match timeout(HEDGE_AFTER, answered.recv()).await {
                Ok(Some(Err(problem))) if problem.cause != Cause::Lost => {
                    (failures, why) = (failures + 1, problem.message)
                }
                Ok(Some(answer)) => return answer,
                Ok(None) | Err(_) => {}
            }
        }
    }

    /// Lets one more notary take the question, and returns how many have.
    fn offer(&self, number: u64) -> usize {
        let mut open = self.open.lock().unwrap();
        let question = open.get_mut(&number).expect("only its asker withdraws a question");
        question.is_offered = true;
        self.offered.notify_waiters();
        question.taken_by.len()
    }

    pub async fn next_for(&self, notary: NodeId) -> (u64, JobId, Vec<PieceRef>) {
        loop {
            let offered = self.offered.notified();
            let is_for_it = |(_, it): &(_, &mut Question)| it.is_offered && !it.taken_by.contains(&notary);
            if let Some((&number, question)) = self.open.lock().unwrap().iter_mut().find(is_for_it) {
                question.is_offered = false;
                question.taken_by.insert(notary);
                return (number, question.upload, question.pieces.clone());
            }
            offered.await;
        }
    }

    pub fn answer(&self, number: u64, answer: Result<(), Problem>) {
        self.open.lock().unwrap().get(&number).inspect(|question| _ = question.answers.send(answer));
    }
}

#[cfg(test)]
mod tests {
    use assay_commitment::SecretKey;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_question_passes_a_frozen_notary_and_a_failing_one_and_does_not_wait_long_for_none() {
        let questions = InputQuestions::default();
        let notaries = async {
            for (seed, answer) in
                [(1, None), (2, Some(Err(Cause::Unavailable.because("cut off")))), (3, Some(Ok(())))]
            {
                let (number, ..) = questions.next_for(SecretKey::from_bytes([seed; 32]).id()).await;
                answer.into_iter().for_each(|answer| questions.answer(number, answer));
            }
        };
        let began = Instant::now();
        assert_eq!(tokio::join!(questions.ask(JobId(1), &[]), notaries).0, Ok(()));
        assert_eq!(questions.ask(JobId(1), &[]).await.unwrap_err().cause, Cause::Unavailable);
        assert_eq!(began.elapsed(), HEDGE_AFTER + UNTAKEN_MAX);
        assert!(questions.open.lock().unwrap().is_empty());
    }
}
