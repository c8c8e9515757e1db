//! What publishing a result means for deleting it.

use assay_ledger::{Publication, Retention};

use super::*;

#[test]
fn a_published_result_neither_expires_nor_can_be_deleted_until_it_is_unpublished() {
    let publish = |at| {
        Command::SetPublication(JOB, Some(Publication { title: "a".into(), description: String::new(), at }))
    };
    let mut grid = Grid::new(ProofMethod::NextSeal, ProofMethod::Seal);
    assert_eq!(grid.apply(publish(1)), Outcome::Refused(Refusal::NoResult));
    grid.answer(0, FIRST, TRUTH);
    grid.answer(1, LAST, TRUTH);
    grid.seal(TRUTH, true);
    assert!(grid.finalizes());
    assert_eq!([1, 2].map(|at| grid.apply(publish(at))), [Outcome::Done, Outcome::Done]);

    grid.apply(Command::SetRetention(Some(Retention { seconds: 10, clock: 1000 })));
    grid.apply(Command::Expire { now: 1000 });
    assert_eq!(grid.apply(Command::Delete(JOB)), Outcome::Refused(Refusal::Published));
    let (job, page) = grid.ledger.published(JOB).unwrap();
    assert_eq!((job.is_deleted, page.at), (false, 1));

    grid.apply(Command::SetPublication(JOB, None));
    grid.apply(Command::Expire { now: 1000 });
    assert!(grid.ledger.job(JOB).unwrap().is_deleted);
    assert_eq!(grid.apply(publish(3)), Outcome::Refused(Refusal::NoResult));
}

#[test]
fn a_result_whose_receipt_has_a_urls_query_is_not_published() {
    let name = "https://host/reads?token=secret".into();
    let file = assay_program::InputSummary { name, bytes: 0, records: 0, ..Default::default() };
    let mut grid = Grid::running_on(pipeline(ProofMethod::NextSeal, ProofMethod::Seal), vec![file]);
    grid.answer(0, FIRST, TRUTH);
    grid.answer(1, LAST, TRUTH);
    grid.seal(TRUTH, true);
    assert!(grid.finalizes());
    let page = Publication { title: "a".into(), description: String::new(), at: 1 };
    assert_eq!(
        grid.apply(Command::SetPublication(JOB, Some(page))),
        Outcome::Refused(Refusal::SecretInReceipt)
    );
}
