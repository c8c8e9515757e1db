//! Whatever loses its protection gets a whole period, and a published version keeps its page.

use assay_ledger::{Amendment, Barrable, Publication, SampleChange, StudyAction, Terms, VersionPage};

use super::*;

const STUDY: JobId = JobId(100);
const PERIOD: u64 = 30 * DAY;

fn page(title: &str, at: u64) -> Publication {
    Publication { title: title.into(), description: String::new(), at }
}

impl Grid {
    /// Version 1 of the study has job 1 as its sample, and version 2 has job 2 in its place.
    fn with_two_versions(format: u32) -> Self {
        let mut grid = Self::in_format(format);
        assert_eq!(grid.keep_results(PERIOD), Outcome::Done);
        let (owner, name, params) = (OWNER.into(), "march".into(), String::new());
        grid.order(Action::Study(StudyAction::Open { id: STUDY, owner, name, params, at: 0 }.into()));
        for (job, replaces) in [(1, None), (2, Some(JobId(1)))] {
            grid.run(job, 0);
            let samples = vec![("a".into(), [].into(), SampleChange::Job { job: JobId(job), replaces })];
            grid.on_study(StudyAction::Amend(STUDY, Amendment { params: String::new(), samples }));
        }
        grid
    }

    fn on_study(&mut self, action: StudyAction) {
        assert_eq!(self.order(Action::Study(action.into())), Outcome::Done);
    }

    fn publish_version(&mut self, version: u32, title: &str, at: u64) {
        let page = VersionPage { page: page(title, at), authors: Vec::new(), licence: None, doi: None };
        self.on_study(StudyAction::Publish(
            STUDY,
            version,
            page.with(Default::default(), Default::default()),
        ));
    }

    fn titles_and_dates(&mut self) -> Vec<(String, u64)> {
        self.reload();
        let pages = self.ledger.version_pages(self.ledger.study(STUDY).unwrap());
        pages.values().map(|it| (it.page.title.clone(), it.page.at)).collect()
    }

    #[track_caller]
    fn expect_whole_period(&mut self, is_kept: impl Fn(&Self) -> bool) {
        self.let_pass(PERIOD - 1);
        assert!(is_kept(self));
        self.let_pass(1);
        assert!(!is_kept(self));
    }
}

#[test]
fn an_unpublished_result_gets_one_whole_period() {
    let mut grid = Grid::with_two_versions(9);
    grid.order(Action::SetPublication(JobId(1), Some(page("One", 0))));
    grid.let_pass(2 * PERIOD);
    grid.order(Action::SetPublication(JobId(1), None));
    grid.let_pass(PERIOD - 1);
    assert!(grid.has_result(1));
    grid.order(Action::SetPublication(JobId(1), None));
    grid.let_pass(1);
    assert!(!grid.has_result(1), "it was not published the second time");
}

#[test]
fn the_samples_of_a_withdrawn_study_get_a_whole_period_but_old_logs_replay_as_they_did() {
    for format in [8, 9] {
        let mut grid = Grid::with_two_versions(format);
        [1, 2].into_iter().for_each(|version| grid.publish_version(version, "March", 0));
        grid.let_pass(2 * PERIOD);
        assert_eq!(grid.ledger.would_expire_soon(JobId(1)), format == 8);
        grid.on_study(StudyAction::Unpublish(STUDY));
        if format == 8 {
            grid.let_pass(0);
            assert!(!grid.has_result(1));
        } else {
            grid.expect_whole_period(|grid| grid.has_result(1) && grid.has_result(2));
        }
    }
}

#[test]
fn a_version_that_stays_hidden_after_a_restore_gets_a_whole_period() {
    let mut grid = Grid::with_two_versions(9);
    [1, 2].into_iter().for_each(|version| grid.publish_version(version, "March", 0));
    grid.let_pass(2 * PERIOD);
    let subject = Barrable::Result(STUDY);
    let (_, standing) = grid.ledger.standings().find(|(it, _)| *it == subject).unwrap();
    grid.apply(Command::ColdStart { term: 9 });
    grid.apply(grid.ledger.due_recall(&subject, standing.barred_over_any_list()).unwrap());
    assert_eq!(grid.order(Action::Confirm { delete_older: false }), Outcome::Done);

    grid.publish_version(1, "March", 0);
    grid.expect_whole_period(|grid| grid.has_result(2));
    assert!(grid.has_result(1));
}

#[test]
fn a_dataset_gets_a_whole_period_when_what_included_it_is_deleted() {
    for is_upload in [true, false] {
        let mut grid = Grid::with_store();
        let january = grid.keep(1, &[], &[1]);
        let deletion = if is_upload {
            grid.begin(2, Terms { datasets: vec![january], ..Terms::default() });
            Action::Abandon(JobId(2))
        } else {
            Action::DeleteDataset(grid.keep(2, &[january], &[1, 2]))
        };
        grid.let_pass(DAY);
        assert_eq!(grid.keep_results(PERIOD), Outcome::Done);
        assert_eq!(grid.order(deletion), Outcome::Done);
        grid.expect_whole_period(|grid| grid.ledger.kept_input(january).is_ok());
    }
}

#[test]
fn a_version_keeps_its_page_through_an_upgrade_a_later_version_and_a_withdrawal() {
    let mut grid = Grid::with_two_versions(8);
    grid.publish_version(1, "First", 2026);
    grid.activate(9);
    grid.publish_version(2, "Second", 2027);
    let both = [("First".into(), 2026), ("Second".into(), 2027)];
    assert_eq!(grid.titles_and_dates(), both);
    assert_eq!(grid.ledger.published_sample(JobId(1)).unwrap().1.page.title, "First");

    grid.on_study(StudyAction::Unpublish(STUDY));
    grid.publish_version(1, "First", 2028);
    assert_eq!(grid.titles_and_dates(), both);
    assert!(grid.ledger.published_sample(JobId(2)).is_none());
}

#[test]
fn a_list_that_missed_a_withdrawal_learns_of_it_after_the_study_is_deleted() {
    let mut grid = Grid::with_two_versions(9);
    let standing = |grid: &Grid| grid.ledger.standings().find(|(it, _)| *it == Barrable::Result(STUDY));
    grid.publish_version(1, "March", 0);
    let (subject, public) = standing(&grid).unwrap();
    grid.on_study(StudyAction::Unpublish(STUDY));
    grid.on_study(StudyAction::Delete(STUDY, 0));
    grid.run(3, 0);
    for page in [Some(page("Three", 0)), None] {
        grid.order(Action::SetPublication(JobId(3), page));
    }
    assert_eq!(standing(&grid), Some((subject.clone(), public.barred())));

    grid.apply(grid.ledger.due_recall(&subject, public.barred_over_any_list()).unwrap());
    assert!(
        grid.ledger.due_recall(&subject, public.barred_over_any_list()).is_none(),
        "it would be logged for ever"
    );
}

#[test]
fn what_was_withdrawn_before_the_activation_gets_a_whole_period_from_then() {
    let mut grid = Grid::with_two_versions(8);
    grid.run(3, 0);
    grid.publish_version(1, "March", 0);
    grid.let_pass(PERIOD / 3);
    assert!(!grid.ledger.would_expire_soon(JobId(1)));
    grid.on_study(StudyAction::Unpublish(STUDY));
    grid.activate(9);
    grid.expect_whole_period(|grid| grid.has_result(1) && !grid.has_result(3));
    assert!(!grid.has_result(1));
}
