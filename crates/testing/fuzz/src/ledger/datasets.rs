//! A seed for the ledger's target that takes uploads, datasets and chained jobs through every way in which they end.

use std::time::Duration;

use assay_commitment::{Hash, PieceRef, PieceTable};
use assay_dataflow::{DatasetName, JobId, Pipeline, ResultSize, TaskId};
use assay_ledger::{
    Action, Amendment, AuditPolicy, Backup, Command, DiskFacts, Extension, FinishedSource, Ledger, Order,
    SampleChange, StoreMeasure, StudyAction, Submission, Terms, Upload,
};
use assay_program::InputSummary;
use assay_protocol::{Copies, FORMATS};

use crate::{coordinator::pipeline, key};

/// A log, and the ledger that has applied it.
struct History(Vec<Command>, Ledger);

/// Commands for this ledger. They also end the jobs and uploads that it has.
pub fn log(start: &Ledger) -> Vec<Command> {
    let mut history = History(Vec::new(), start.clone());
    let (copies, notary) = (Copies { quorum: 1, input: 1, other: 1 }, key(1).id());
    history.begin_early(JobId(5));
    history.apply(super::activate(4));
    history.apply(Command::Measured(StoreMeasure {
        notary,
        disk_bytes: Some(1 << 30),
        copies,
        gone: start.measured_notaries().collect(),
    }));

    let kept = history.submit(JobId(1), &[], true, &["one"]);
    let joined = history.submit(JobId(2), &[kept], true, &["one", "two"]);
    history.submit(JobId(3), &[joined], false, &["one", "two", "three"]);
    history.apply(Command::Grow { job: JobId(3), task: TaskId::new(2, 0), bytes: 1 << 31, at: 1 });
    history.apply(super::activate(FORMATS.newest));
    let measure = StoreMeasure { notary, disk_bytes: Some(1 << 30), copies, gone: Vec::new() };
    history.apply(Command::MeasuredAt(measure.into(), DiskFacts { site: notary, empty_bytes: 1 << 31 }));
    history.order(Action::NoteCopied(JobId(5), vec![kept]));
    history.order(Action::NoteOlderReader(JobId(5)));
    history.order(Action::NoteInputVersion(JobId(5), Hash::of(b"")));
    history.order(Action::NoteUnpacked(JobId(5), vec![(assay_commitment::PieceRef::of(b"one"), 9)]));
    let [ledgers_copied, ledgers_due, stores_due] = Default::default();
    history.order(Action::BeginBackup(Backup {
        id: 1,
        revision: 0,
        ledgers_copied,
        ledgers_due,
        stores_due,
    }));
    history.submit(JobId(4), &[joined], false, &["one", "two"]);
    history.make_study(JobId(100), [1, 2, 4].map(JobId));
    history.order(Action::DeleteDataset(kept));
    for job in [1, 2].map(JobId).into_iter().chain(start.jobs().map(|job| job.id)) {
        history.order(Action::Fail { job, reason: "cancelled".into(), at: 1 });
        history.order(Action::Delete(job));
    }
    history.submit(JobId(5), &[], false, &["one", "two"]);
    history.order(Action::Fail { job: JobId(5), reason: "cancelled".into(), at: 1 });
    history.order(Action::KeepUpload(JobId(2)));
    history.order(Action::Abandon(JobId(4)));
    history.order(Action::Study(StudyAction::Delete(JobId(100), 1).into()));
    history.order(Action::DeleteDataset(joined));
    history.order(Action::SetRetention { seconds: Some(60), delete_older: true });
    history.apply(Command::ColdStart { term: 1 << 60 });
    history.order(Action::Confirm { delete_older: true });
    for _ in 0..4 {
        history.apply(Command::Tick { from: history.1.clock(), elapsed: Duration::from_secs(1 << 20) });
    }
    assert_eq!((history.1.kept_inputs().count(), history.1.uploads().count()), (0, 0));
    history.0
}

impl History {
    fn apply(&mut self, command: Command) {
        self.1.apply(command.clone(), &mut Vec::new());
        self.0.push(command);
    }

    fn order(&mut self, action: Action) {
        let (request, edits_seen) = (Hash([self.0.len() as u8; 32]), self.1.edit_mark());
        self.apply(Command::Order(
            Order { token: Hash([0; 32]), request, edits_seen, is_tagged: true, action }.into(),
        ));
    }

    /// Its one sample has these jobs in turn.
    fn make_study(&mut self, id: JobId, jobs: [JobId; 3]) {
        let (owner, name, params) = ("ada".into(), "march".into(), String::new());
        self.order(Action::Study(StudyAction::Open { id, owner, name, params, at: 1 }.into()));
        let mut replaces = None;
        for job in jobs {
            let samples = vec![("ann".into(), Default::default(), SampleChange::Job { job, replaces })];
            self.order(Action::Study(
                StudyAction::Amend(id, Amendment { params: String::new(), samples }).into(),
            ));
            replaces = Some(job);
        }
    }

    fn begin_early(&mut self, id: JobId) {
        let (mut plan, parts) = (Pipeline { parts: 0, ..pipeline(0) }, parts(&["one", "two"]));
        plan.stages[0].tasks = 20;
        self.apply(Command::Open(Upload { sources: vec![None], ..upload(id) }.into()));
        let source = FinishedSource { parts: parts.clone(), inputs: Vec::new() }.into();
        let audits = AuditPolicy::Weighted;
        let extension =
            Extension { upload: id, pipeline: plan, audits, parts, split_bytes: 1, expected_bytes: 9, at: 1 };
        self.apply(Command::Extend(extension.into()));
        self.apply(Command::FinishSource { upload: id, index: 0, source });
    }

    /// Submits a job that names every other as its parent, and returns the name of its input.
    fn submit(
        &mut self,
        id: JobId,
        datasets: &[DatasetName],
        keeps_input: bool,
        texts: &[&str],
    ) -> DatasetName {
        let (parts, result) = (parts(texts), ResultSize::Estimated { bytes: 1000, percent_of_input: 50 });
        self.apply(Command::Begin(
            upload(id).into(),
            Terms { datasets: datasets.into(), keeps_input, input_bytes: 9, result },
        ));
        self.apply(Command::Charge { upload: id, piece: parts[parts.len() - 1] });
        let file =
            |job| InputSummary { name: format!("job:{job}/out"), bytes: 1, records: 1, ..Default::default() };
        let plan = Pipeline { parts: parts.len() as u32, ..pipeline(0) };
        let inputs = self.1.jobs().map(|job| file(job.id)).collect();
        self.apply(Command::Submit(
            Submission { inputs, ..Submission::bare(id, plan, parts.clone(), AuditPolicy::Weighted) }.into(),
        ));
        DatasetName::of(id, PieceTable(parts).root().0)
    }
}

fn parts(texts: &[&str]) -> Vec<PieceRef> {
    texts.iter().map(|text| PieceRef::of(text.as_bytes())).collect()
}

fn upload(job: JobId) -> Upload {
    let (owner, key, fingerprint, draft) = ("ada".into(), job.to_string(), Hash([0; 32]), pipeline(0).into());
    Upload { job, owner, key, fingerprint, draft, opened: 1, expected_bytes: 9, sources: Vec::new() }
}
