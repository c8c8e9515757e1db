//! A study's versions never change, and what it publishes is kept and nothing more is shown.

use std::time::Duration;

use assay_ledger::{
    Amendment, AskedRow, Barrable, Publication, RowJob, RowRead, SampleChange, SampleState, SettledRow,
    StudyAction, StudyPublication, StudyRefusal,
};

use super::*;

const STUDY: JobId = JobId(100);
const COUNTED: SampleState = SampleState::Counted(Hash([7; 32]));

fn action(action: StudyAction) -> Action {
    Action::Study(action.into())
}

fn open(id: JobId, owner: &str, params: &str) -> Action {
    action(StudyAction::Open { id, owner: owner.into(), name: "march".into(), params: params.into(), at: 0 })
}

fn job(job: u64, replaces: Option<u64>) -> SampleChange {
    SampleChange::Job { job: JobId(job), replaces: replaces.map(JobId) }
}

fn amend(samples: &[(&str, SampleChange)]) -> Action {
    let samples = samples.iter().map(|(name, change)| (name.to_string(), Default::default(), change.clone()));
    action(StudyAction::Amend(STUDY, Amendment { params: "k31".into(), samples: samples.collect() }))
}

/// The two orders of a sheet that has just read the study, and gives the sample "a" this job.
fn sheet(grid: &Grid, job: u64) -> [Action; 2] {
    let now = grid.ledger.current_rows(grid.ledger.study(STUDY).unwrap());
    let read = RowRead {
        name: "a".into(),
        revision: now.row("a").map_or(0, |row| row.revision),
        job: now.record("a").and_then(|record| record.job),
        wish: Some(Hash::of_value("wish", &job)),
    };
    let asked = AskedRow { read: read.clone(), unsent: Vec::new(), replaces: false };
    let outcome = Ok(RowJob { job: JobId(job), files: Vec::new(), settles: Vec::new(), is_kept: false });
    let settled = SettledRow { read, fields: Default::default(), outcome };
    [StudyAction::Ask(STUDY, vec![asked]), StudyAction::Settle(STUDY, "k31".into(), vec![settled])]
        .map(action)
}

fn publish(version: u32) -> Action {
    let page = Publication { title: "March".into(), description: String::new(), at: 0 };
    let (authors, licence, doi, versions, jobs) = Default::default();
    action(StudyAction::Publish(
        STUDY,
        version,
        StudyPublication { page, authors, licence, doi, versions, jobs },
    ))
}

fn refused(refusal: StudyRefusal) -> Outcome {
    Outcome::Refused(refusal.into())
}

impl Grid {
    /// Jobs 1 to 3 are finalized. Version 1 of the study has the first as the sample "a".
    fn with_study() -> Self {
        let mut grid = Self::new();
        (1..=3).for_each(|job| grid.run(job, 0));
        assert_eq!(grid.order(open(STUDY, OWNER, "k31")), Outcome::Opened(STUDY));
        assert_eq!(grid.order(amend(&[("a", job(1, None))])), Outcome::Done);
        grid
    }

    /// Every version from 1, as its samples' names, jobs and states.
    fn versions(&mut self) -> Vec<Vec<(String, Option<u64>, SampleState)>> {
        self.reload();
        let study = self.ledger.study(STUDY).unwrap();
        let samples = |version| {
            study
                .samples_in(version)
                .map(|(name, it)| (name.into(), it.job.map(|job| job.0), it.state.clone()))
        };
        (1..=study.version).map(|version| samples(version).collect()).collect()
    }

    fn public_jobs(&self) -> Vec<u64> {
        (1..=3).filter(|&job| self.ledger.published(JobId(job)).is_some()).collect()
    }

    fn order_as_owner(&mut self, action: Action) -> Outcome {
        let Command::Order(order) = self.draft(action) else { unreachable!() };
        self.apply(Command::Order(Order { token: Hash([1; 32]), ..*order }.into()))
    }

    fn let_everything_expire(&mut self) {
        self.order(Action::SetRetention { seconds: Some(10), delete_older: true });
        for _ in 0..2 {
            self.apply(Command::Tick { from: self.ledger.clock(), elapsed: Duration::from_secs(DAY) });
        }
    }
}

#[test]
fn each_change_makes_one_version_and_leaves_the_earlier_ones_as_they_were() {
    let mut grid = Grid::with_study();
    grid.open(4);
    grid.submit(4, &[]);
    let bad = SampleChange::Unsubmitted("cut short".into());
    let sheet = amend(&[("a", bad.clone()), ("b", job(4, None)), ("c", bad)]);
    assert_eq!([grid.order(sheet.clone()), grid.order(sheet)], [Outcome::Done, Outcome::Done]);
    assert_eq!(grid.order(publish(2)), refused(StudyRefusal::Incomplete));
    grid.order(amend(&[("a", job(2, Some(1))), ("c", SampleChange::Remove)]));
    grid.apply(Command::Fail { job: JobId(4), reason: "cancelled".into(), at: 0 });
    grid.order(Action::Delete(JobId(1)));
    grid.order(Action::Delete(JobId(2)));

    let (a, b) =
        (|job, state| ("a".to_owned(), Some(job), state), ("b".to_owned(), Some(4), SampleState::Failed));
    let c = ("c".to_owned(), None, SampleState::Unsubmitted("cut short".into()));
    let expected = [
        vec![a(1, COUNTED)],
        vec![a(1, COUNTED), b.clone(), c],
        vec![a(2, COUNTED), b.clone()],
        vec![a(2, SampleState::Deleted), b],
    ];
    assert_eq!(grid.versions(), expected);
    assert_eq!([1, 2].map(|job| grid.ledger.is_superseded(JobId(job))), [true, false]);
    assert_eq!(grid.order(publish(3)), refused(StudyRefusal::SampleDeleted("a".into())));
}

#[test]
fn a_sheet_gives_way_to_a_later_one_and_to_a_removal_but_not_to_its_own_repeat() {
    let (mut grid, overtaken) = (Grid::with_study(), Outcome::Refused(Refusal::Overtaken));
    let [ask, earlier] = sheet(&grid, 2);
    grid.order(ask);
    let ([ask, later], [again, repeat]) = (sheet(&grid, 3), sheet(&grid, 3));
    let outcomes = [ask, again, earlier, later, repeat].map(|action| grid.order(action));
    assert_eq!(outcomes, [Outcome::Done, Outcome::Done, overtaken.clone(), Outcome::Done, Outcome::Done]);

    for is_removed_first in [true, false] {
        let mut grid = Grid::with_study();
        let ([ask, settle], remove) = (sheet(&grid, 2), amend(&[("a", SampleChange::Remove)]));
        for action in if is_removed_first { [remove, ask] } else { [ask, remove] } {
            assert_eq!(grid.order(action), Outcome::Done);
        }
        assert_eq!((grid.order(settle), grid.versions().pop()), (overtaken.clone(), Some(Vec::new())));
    }
    assert_eq!(grid.versions()[1..], [[("a".to_owned(), Some(3), COUNTED)]]);
}

#[test]
fn a_deletion_that_was_held_up_does_not_take_what_a_later_sheet_has_confirmed() {
    let mut grid = Grid::with_study();
    let late = grid.draft(Action::Delete(JobId(1)));
    assert_eq!(sheet(&grid, 1).map(|action| grid.order(action)), [Outcome::Done, Outcome::Done]);
    assert_eq!(grid.apply(late), Outcome::Refused(Refusal::Overtaken));

    // And no sheet confirms what has been deleted since it looked.
    let [ask, settle] = sheet(&grid, 1);
    assert_eq!(
        [ask, Action::Delete(JobId(1))].map(|action| grid.order(action)),
        [Outcome::Done, Outcome::Done]
    );
    assert_eq!(grid.order(settle), Outcome::Refused(Refusal::Overtaken));
}

#[test]
fn a_sheet_that_does_not_fit_changes_nothing() {
    let mut grid = Grid::with_study();
    grid.order(amend(&[("a", job(2, Some(1)))]));
    let before = grid.versions();
    let stale = amend(&[("b", SampleChange::Unsubmitted("absent".into())), ("a", job(3, Some(1)))]);
    assert_eq!(grid.order(stale), refused(StudyRefusal::SampleChanged("a".into())));
    assert!(matches!(grid.order(amend(&[("b", job(2, None))])), Outcome::Refused(Refusal::InvalidJob(_))));
    let twice = amend(&[("b", job(3, None)), ("b", SampleChange::Fields)]);
    assert!(matches!(grid.order(twice), Outcome::Refused(Refusal::InvalidJob(_))));
    assert_eq!(grid.order(amend(&[("b", job(9, None))])), Outcome::Refused(Refusal::UnknownJob));
    assert_eq!(grid.order(open(JobId(101), OWNER, "k21")), refused(StudyRefusal::OtherParams("k31".into())));
    let fields = [("note".into(), "x".repeat(32 << 20))].into();
    let huge = Amendment { params: "k31".into(), samples: vec![("b".into(), fields, job(3, None))] };
    assert_eq!(grid.order(action(StudyAction::Amend(STUDY, huge))), refused(StudyRefusal::TooLarge));
    assert_eq!(grid.versions(), before);
    assert!(grid.ledger.sample_of(JobId(3)).is_none());
}

#[test]
fn publishing_shows_and_keeps_one_versions_results_until_it_is_withdrawn() {
    let mut grid = Grid::with_study();
    grid.order(amend(&[("b", job(2, None))]));
    assert_eq!(grid.order(publish(1)), Outcome::Done);
    assert_eq!(grid.public_jobs(), [1]);
    for deletion in [Action::Delete(JobId(1)), action(StudyAction::Delete(STUDY, 0))] {
        assert_eq!(grid.order(deletion), refused(StudyRefusal::Published(STUDY)));
    }
    grid.order(amend(&[("a", job(3, Some(1))), ("b", SampleChange::Remove)]));
    grid.order(publish(3));
    grid.let_everything_expire();
    assert_eq!(
        (grid.public_jobs(), [1, 2, 3].map(|job| grid.has_result(job))),
        (vec![1, 3], [true, false, true])
    );

    assert_eq!(grid.order_as_owner(action(StudyAction::Unpublish(STUDY))), Outcome::Done);
    grid.let_everything_expire();
    assert!(grid.public_jobs().is_empty() && !grid.has_result(1) && !grid.has_result(3));
    assert_eq!(grid.versions().pop().unwrap(), [("a".into(), Some(3), SampleState::Deleted)]);
}

#[test]
fn deleting_a_study_ends_its_jobs_and_spares_those_that_are_wanted_elsewhere() {
    let mut grid = Grid::with_study();
    grid.open(4);
    grid.submit(4, &[]);
    grid.order(amend(&[("a", job(2, Some(1))), ("b", job(3, None)), ("c", job(4, None))]));
    let page = Publication { title: "b".into(), description: String::new(), at: 0 };
    grid.order(Action::SetPublication(JobId(3), Some(page)));
    assert_eq!(grid.order_as_owner(action(StudyAction::Delete(STUDY, 0))), Outcome::Done);
    grid.reload();
    assert_eq!(
        [1, 2, 3, 4].map(|job| grid.ledger.job(JobId(job)).unwrap().is_deleted),
        [true, true, false, true]
    );
    assert_eq!(grid.order(amend(&[])), refused(StudyRefusal::Unknown));
}

#[test]
fn a_submitter_changes_only_their_own_studies_and_publishes_none() {
    let mut grid = Grid::with_study();
    let (other, not_permitted) = (JobId(101), Outcome::Refused(Refusal::NotPermitted));
    assert_eq!(grid.order(open(other, "bob", "k31")), Outcome::Opened(other));
    let taking = Amendment { params: "k31".into(), samples: vec![("a".into(), [].into(), job(1, None))] };
    let taking = action(StudyAction::Amend(other, taking));
    let of_bob = [StudyAction::Delete(other, 0), StudyAction::Unpublish(other)].map(action);
    for forbidden in [publish(1), open(other, "bob", "k31"), taking.clone()].into_iter().chain(of_bob) {
        assert_eq!(grid.order_as_owner(forbidden), not_permitted);
    }
    assert_eq!(grid.order(taking), Outcome::Refused(Refusal::UnknownJob));
}

#[test]
fn no_order_about_a_study_takes_effect_after_a_later_one() {
    let (delete, unpublish) = (action(StudyAction::Delete(STUDY, 0)), action(StudyAction::Unpublish(STUDY)));
    for (late, later) in [
        (publish(1), unpublish),
        (delete.clone(), open(JobId(101), OWNER, "k31")),
        (open(JobId(101), OWNER, "k31"), delete),
        (amend(&[("a", SampleChange::Remove)]), amend(&[("a", job(1, None))])),
    ] {
        let mut grid = Grid::with_study();
        let late = grid.draft(late);
        grid.order(later);
        assert_eq!(grid.apply(late), Outcome::Refused(Refusal::Overtaken));
    }
}

#[test]
fn a_restore_brings_no_withdrawn_version_back() {
    for is_published_again in [false, true] {
        let mut grid = Grid::with_study();
        grid.order(publish(1));
        let backup = grid.ledger.clone();
        grid.order(action(StudyAction::Unpublish(STUDY)));
        if is_published_again {
            grid.order(amend(&[("a", SampleChange::Remove), ("b", job(2, None))]));
            assert_eq!(grid.order(publish(2)), Outcome::Done);
        }
        let subject = Barrable::Result(STUDY);
        let (_, listed) = grid.ledger.standings().find(|(it, _)| *it == subject).unwrap();

        grid.ledger = backup;
        grid.apply(Command::ColdStart { term: 9 });
        grid.apply(grid.ledger.due_recall(&subject, listed).unwrap());
        assert!(grid.ledger.published_study(STUDY).is_none() && grid.public_jobs().is_empty());
        assert!(grid.ledger.due_recall(&subject, listed).is_none(), "it would be logged for ever");
        grid.order(amend(&[("a", SampleChange::Remove), ("b", job(2, None))]));
        grid.order(publish(2));
        assert_eq!(grid.public_jobs(), [2]);
    }
}

#[test]
fn a_grid_in_format_7_has_no_studies() {
    let mut grid = Grid::in_format(7);
    assert_eq!(grid.order(open(STUDY, OWNER, "k31")), Outcome::Stale);
    grid.activate(8);
    assert_eq!(grid.order(open(STUDY, OWNER, "k31")), Outcome::Opened(STUDY));
}
