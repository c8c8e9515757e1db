//! No submitter's order changes what is another's.

use assay_ledger::{Format, Terms};

use super::*;

const STRANGER: &str = "eve";

impl Grid {
    /// A new request by a token that may submit under this name.
    fn draft_as(&mut self, name: &str, action: Action) -> Command {
        let (token, root) = (Hash::of(name.as_bytes()), Hash([2; 32]));
        self.apply(Command::Admin(Admin::IssueToken {
            token,
            name: name.into(),
            scope: Scope::Submit,
            root,
        }));
        let Command::Order(order) = self.draft(action) else { unreachable!() };
        Command::Order(Order { token, ..*order }.into())
    }
}

#[test]
fn a_strangers_order_changes_nothing_and_overtakes_none_of_the_owners() {
    let mut grid = Grid::new();
    let dataset = grid.keep(1, &[], &[1]);
    grid.open(2);
    grid.open(3);
    grid.submit(3, &[]);
    let owners = grid.draft_as(OWNER, Action::DeleteDataset(dataset));
    let reading = Terms { datasets: vec![dataset], ..Terms::default() };
    for action in [
        Action::DeleteDataset(dataset),
        Action::Begin(Upload { owner: STRANGER.into(), ..grid.upload(4, "4", 0) }.into(), reading),
        Action::Begin(grid.upload(4, "4", 0).into(), Terms::default()),
        Action::Delete(JobId(1)),
        Action::SetPublication(JobId(1), None),
        Action::KeepUpload(JobId(2)),
        Action::Abandon(JobId(2)),
        Action::Submit(
            Submission::bare(JobId(2), grid.pipeline.clone(), vec![], AuditPolicy::Weighted).into(),
        ),
        Action::Fail { job: JobId(3), reason: "cancelled".into(), at: 0 },
        Action::DeleteForgotten(JobId(9)),
        Action::SetRetention { seconds: Some(1), delete_older: true },
    ] {
        let order = grid.draft_as(STRANGER, action.clone());
        let before = postcard::to_stdvec(&grid.ledger).unwrap();
        assert_eq!(grid.apply(order), Outcome::Refused(Refusal::NotPermitted), "{action:?}");
        assert!(postcard::to_stdvec(&grid.ledger).unwrap() == before, "{action:?}");
    }
    assert_eq!(grid.apply(owners), Outcome::Done);
}

#[test]
fn a_strangers_deletion_in_a_log_of_format_4_replays_as_it_was_applied() {
    let mut grid = Grid::in_format_4();
    for (job, outcome) in [(1, Outcome::Done), (2, Outcome::Refused(Refusal::NotPermitted))] {
        let dataset = grid.keep(job, &[], &[1]);
        let order = grid.draft_as(STRANGER, Action::DeleteDataset(dataset));
        assert_eq!(grid.apply(order), outcome);
        grid.apply(Command::Activate(Format::V5));
    }
}
