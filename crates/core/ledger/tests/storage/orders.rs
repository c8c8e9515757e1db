//! No client's command takes effect late.

use assay_ledger::{EDITS_KEPT_MAX, FinishedSource, Publication};
use assay_protocol::{Project, ProjectField, QuotaField};

use super::*;

const OVERTAKEN: Outcome = Outcome::Refused(Refusal::Overtaken);

fn retention(seconds: u64) -> Action {
    Action::SetRetention { seconds: Some(seconds), delete_older: true }
}

/// Actions, each with its correction.
fn slips(grid: &Grid) -> Vec<(Action, Action)> {
    let page = Publication { title: "title".into(), description: String::new(), at: 0 };
    let quota = |jobs| Action::SetQuota {
        owner: OWNER.into(),
        quota: Quota { jobs, ..Quota::default() },
        fields: QuotaField::ALL.into(),
    };
    let project = |name: &str| {
        Action::SetProject(
            Project { name: name.into(), ..Project::default() }.into(),
            ProjectField::ALL.into(),
        )
    };
    let edit =
        |is| Action::Admin(Admin::EditAccount { account: "vol".into(), team: None, anonymous: Some(is) });
    let pardon = Admin::Pardon { account: "vol".into(), convictions: 0, suspensions: 9 };
    let open = |id| Action::Open(grid.upload(id, "2", 0).into(), 3);
    vec![
        (retention(25), retention(25 * DAY)),
        (Action::SetPublication(JobId(1), Some(page)), Action::SetPublication(JobId(1), None)),
        (quota(None), quota(Some(1))),
        (project("slip"), project("meant")),
        (edit(false), edit(true)),
        (Action::Admin(Admin::Suspend { account: "vol".into() }), Action::Admin(pardon)),
        (open(3), Action::Abandon(JobId(2))),
        (Action::Abandon(JobId(2)), open(3)),
    ]
}

fn facts(ledger: &Ledger) -> String {
    let (accounts, uploads): (Vec<_>, Vec<_>) =
        (ledger.members().accounts().collect(), ledger.uploads().collect());
    let settings = (ledger.retention(), ledger.quota(OWNER), ledger.project());
    format!("{:?}", (settings, ledger.published(JobId(1)).is_some(), accounts, uploads))
}

#[test]
fn a_command_that_arrives_after_its_correction_changes_nothing() {
    for a_copy_was_in_time in [false, true] {
        for (slip, correction) in slips(&Grid::new()) {
            let mut grid = Grid::new();
            grid.run(1, 0);
            grid.open(2);
            grid.order(Action::Admin(Admin::Invite {
                invitation: Hash([3; 32]),
                account: "vol".into(),
                expires: None,
            }));
            let late = grid.draft(slip);
            let expected = if a_copy_was_in_time { grid.apply(late.clone()) } else { OVERTAKEN };
            assert!(matches!(grid.order(correction), Outcome::Done | Outcome::Opened(_)));
            let corrected = facts(&grid.ledger);
            assert_eq!((grid.apply(late.clone()), facts(&grid.ledger)), (expected, corrected), "{late:?}");
        }
    }
}

#[test]
fn a_deletion_that_was_refused_does_not_succeed_later() {
    let mut grid = Grid::new();
    grid.open(1);
    grid.submit(1, &[]);
    let (delete, refused) = (grid.draft(Action::Delete(JobId(1))), Outcome::Refused(Refusal::JobRunning));
    assert_eq!(grid.apply(delete.clone()), refused);
    grid.finish(1, 0);
    assert_eq!((grid.apply(delete), grid.has_result(1)), (refused, true));
}

#[test]
fn commands_about_other_things_are_not_in_the_way_until_too_many_to_remember_have_come() {
    let mut grid = Grid::new();
    let quota =
        || Action::SetQuota { owner: OWNER.into(), quota: Quota::default(), fields: QuotaField::ALL.into() };
    let [in_time, too_late] = [retention(DAY), Action::SetProject(Box::default(), ProjectField::ALL.into())]
        .map(|it| grid.draft(it));
    (0..EDITS_KEPT_MAX).for_each(|_| assert_eq!(grid.order(quota()), Outcome::Done));
    assert_eq!([grid.apply(in_time), grid.apply(too_late)], [Outcome::Done, OVERTAKEN]);
}

#[test]
fn clients_that_race_under_one_key_find_one_upload() {
    let mut grid = Grid::new();
    let opens = [1, 2].map(|id| grid.draft(Action::Open(grid.upload(id, "key", 0).into(), 3)));
    assert_eq!(opens.map(|open| grid.apply(open)), [1, 1].map(|id| Outcome::Opened(JobId(id))));
}

#[test]
fn a_late_deletion_discards_no_source_that_was_saved_after_it_and_sources_need_not_take_turns() {
    let mut grid = Grid::new();
    grid.order(Action::Open(Upload { sources: vec![None; 2], ..grid.upload(1, "1", 0) }.into(), 3));
    let late = grid.draft(Action::Abandon(JobId(1)));
    let source = || Box::new(FinishedSource { parts: Vec::new(), inputs: Vec::new() });
    let adds =
        [0, 1].map(|index| grid.draft(Action::FinishSource { upload: JobId(1), index, source: source() }));
    assert_eq!(adds.map(|add| grid.apply(add)), [Outcome::Done, Outcome::Done]);
    assert_eq!(grid.apply(late), OVERTAKEN);
    assert!(grid.ledger.upload(JobId(1)).is_some());
}

#[test]
fn a_late_cancellation_ends_no_job_that_was_acknowledged_after_it() {
    let mut grid = Grid::new();
    grid.open(1);
    grid.submit(1, &[]);
    let cancel = || Action::Fail { job: JobId(1), reason: "cancelled".into(), at: 0 };
    let late = grid.draft(cancel());
    assert_eq!(grid.order(Action::Open(grid.upload(2, "1", 0).into(), 3)), Outcome::Opened(JobId(1)));
    assert_eq!(grid.apply(late), OVERTAKEN);
    assert!(grid.ledger.job(JobId(1)).unwrap().ending.is_none());

    // Two that want the same are not in each other's way.
    for action in [cancel(), Action::Delete(JobId(1))] {
        let [first, second] = [action.clone(), action].map(|action| grid.draft(action));
        assert_eq!(grid.apply(first), Outcome::Done);
        assert_ne!(grid.apply(second), OVERTAKEN);
    }
}

/// An order that has been held up for who knows how long, and whose count is the coordinator's.
fn untagged(grid: &mut Grid, action: Action) -> Outcome {
    let Command::Order(order) = grid.draft(action) else { unreachable!() };
    grid.apply(Command::Order(Order { is_tagged: false, ..*order }.into()))
}

#[test]
fn an_order_of_unknown_age_is_taken_only_if_nothing_can_have_overtaken_it() {
    let (mut grid, refused) = (Grid::new(), Outcome::Refused(Refusal::Untagged));
    assert_eq!(untagged(&mut grid, retention(25)), refused);
    let cancel = |id| Action::Fail { job: JobId(id), reason: "cancelled".into(), at: 0 };
    for id in 1..=4 {
        let open = Action::Open(grid.upload(id, &id.to_string(), 0).into(), 3);
        assert_eq!(untagged(&mut grid, open), Outcome::Opened(JobId(id)));
    }
    (1..=3).for_each(|id| _ = grid.order(Action::KeepUpload(JobId(id))));
    assert_eq!(
        [3, 4].map(|id| untagged(&mut grid, Action::Abandon(JobId(id)))),
        [refused.clone(), Outcome::Done]
    );

    (1..=2).for_each(|id| _ = grid.submit(id, &[]));
    assert_eq!(grid.order(Action::Open(grid.upload(9, "1", 0).into(), 3)), Outcome::Opened(JobId(1)));
    assert_eq!([1, 2].map(|id| untagged(&mut grid, cancel(id))), [refused.clone(), Outcome::Done]);
    grid.finish(1, 0);
    assert_eq!([1, 2].map(|id| untagged(&mut grid, Action::Delete(JobId(id)))), [refused, Outcome::Done]);
}

#[test]
fn a_late_change_to_the_project_is_overtaken_only_in_the_fields_that_it_names() {
    let mut grid = Grid::new();
    let new = Project {
        name: "slip".into(),
        description: "slip".into(),
        sign_up_open: false,
        ..Project::default()
    };
    let [name, sign_up] = [ProjectField::Name, ProjectField::SignUpOpen]
        .map(|field| grid.draft(Action::SetProject(new.clone().into(), vec![field])));
    let meant = Project { description: "meant".into(), ..Project::default() };
    grid.order(Action::SetProject(meant.clone().into(), vec![ProjectField::Name, ProjectField::Description]));
    assert_eq!([grid.apply(name), grid.apply(sign_up)], [OVERTAKEN, Outcome::Done]);
    assert_eq!(*grid.ledger.project(), Project { sign_up_open: false, ..meant });
}
