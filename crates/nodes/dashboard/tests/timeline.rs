//! The chart of a job that began during its upload.

use std::collections::BTreeMap;

use assay_commitment::{Hash, PieceRef};
use assay_dashboard::Timelines;
use assay_dataflow::{Edge, Extra, JobId, Pipeline, ProgramRef, ProofMethod, Stage};
use assay_ledger::{AuditPolicy, Command, Extension, Ledger, Submission, Upload};
use assay_scheduler::{Forecast, JobActivity};

const JOB: JobId = JobId(1);
const OPENED: u64 = 1000;
const ACKNOWLEDGED: u64 = OPENED + 30;

fn pipeline(mappers: u32) -> Pipeline {
    let stage = |tasks, edge, proof_method, extras| Stage {
        name: "stage".into(),
        tasks,
        edge,
        extras,
        output_bytes_max: 9,
        budget: None,
        proof_method,
    };
    let (params, attachments, seals) = Default::default();
    let program = ProgramRef { name: "test".into(), version: 1, params, attachments, seals };
    let stages = vec![
        stage(mappers, Edge::FanIn, ProofMethod::NextSeal, vec![]),
        stage(1, Edge::AllToAll, ProofMethod::Seal, vec![Extra::File("{}".into())]),
    ];
    Pipeline { program, parts: 0, input_ends: Vec::new(), stages, risk: Default::default() }
}

#[test]
fn a_job_is_charted_from_its_acknowledgement_however_long_its_upload_took() {
    let (mut ledger, mut timelines) = (Ledger::default(), Timelines::default());
    let activity = JobActivity { forecast: Some(Forecast::default()), ..Default::default() };
    let activities = BTreeMap::from([(JOB, activity)]);
    let (parts, audits) = (vec![PieceRef::of(b"a"), PieceRef::of(b"b")], AuditPolicy::Weighted);

    let (owner, expected_bytes, sources) = Default::default();
    let (key, fingerprint, draft) = ("key".into(), Hash([0; 32]), pipeline(12).into());
    let upload = Upload { job: JOB, key, fingerprint, draft, owner, opened: OPENED, expected_bytes, sources };
    ledger.apply(Command::Open(upload.into()), &mut Vec::new());
    let extension = Extension {
        upload: JOB,
        pipeline: pipeline(12),
        audits,
        parts: parts.clone(),
        split_bytes: 1,
        expected_bytes: 0,
        at: OPENED,
    };
    ledger.apply(Command::Extend(extension.into()), &mut Vec::new());
    assert!(ledger.running_job(JOB).is_some_and(|job| job.is_open()));
    (OPENED..ACKNOWLEDGED).for_each(|now| timelines.record(&ledger, &activities, now));

    let submission = Submission::bare(JOB, Pipeline { parts: 2, ..pipeline(1) }, parts, audits);
    ledger.apply(Command::Submit(Submission { at: ACKNOWLEDGED, ..submission }.into()), &mut Vec::new());
    (ACKNOWLEDGED..ACKNOWLEDGED + 3).for_each(|now| timelines.record(&ledger, &activities, now));

    let points = serde_json::to_value(timelines.of(JOB)).unwrap();
    let seconds: Vec<_> = points.as_array().unwrap().iter().map(|point| point[0].as_u64().unwrap()).collect();
    assert_eq!(seconds, [0, 1, 2]);
}
