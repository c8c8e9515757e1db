//! A client may send any pipeline at all, and every coordinator replays it.

use assay_commitment::PieceRef;
use assay_dataflow::{
    Edge, Extra, JobId, Listing, Pipeline, ProgramRef, ProofMethod, ResultFile, Risk, Stage, TaskId,
};
use proptest::{
    collection::vec,
    prelude::*,
    sample::{Index, select},
};

fn width() -> impl Strategy<Value = u32> {
    prop_oneof![12 => 1..6u32, 1 => select(&[0, 65_536, 65_537, 4_000_000, u32::MAX])]
}

fn stage() -> impl Strategy<Value = Stage> {
    let edge = select(&[Edge::FanIn, Edge::FanIn, Edge::FanOut, Edge::AllToAll]);
    let proof_method = select(&[
        ProofMethod::NextSeal,
        ProofMethod::Seal,
        ProofMethod::NotaryRun,
        ProofMethod::FullAudit(3),
        ProofMethod::FullAudit(255),
    ]);
    let path = prop_oneof![4 => "[a-z]{1,3}\\{\\}", 1 => "[a./{}\\\\]{0,6}"];
    let extra =
        prop_oneof![8 => path.prop_map(Extra::File), 1 => Just(Extra::Witness), 1 => Just(Extra::Root)];
    (width(), edge, proof_method, vec(extra, 0..3), any::<u64>()).prop_map(
        |(tasks, edge, proof_method, extras, output_bytes_max)| Stage {
            name: "stage".into(),
            tasks,
            edge,
            extras,
            output_bytes_max,
            budget: None,
            proof_method,
        },
    )
}

fn pipeline() -> impl Strategy<Value = Pipeline> {
    let share = prop_oneof![9 => 0.001..0.999, 1 => any::<f64>()];
    (width(), vec(stage(), 0..4), share).prop_map(|(parts, stages, hostile_share)| {
        let program = ProgramRef {
            name: "any".into(),
            version: 1,
            params: String::new(),
            attachments: Vec::new(),
            seals: Vec::new(),
        };
        Pipeline {
            program,
            parts,
            input_ends: Vec::new(),
            stages,
            risk: Risk { hostile_share, ..Risk::default() },
        }
    })
}

/// A pipeline whose one stage has this name and writes these files.
fn writing(name: &str, tasks: u32, paths: &[&str]) -> Pipeline {
    let extras = paths.iter().map(|&path| Extra::File(path.into())).collect();
    let (name, edge, proof_method) = (name.into(), Edge::FanIn, ProofMethod::NotaryRun);
    let program = ProgramRef {
        name: "any".into(),
        version: 1,
        params: String::new(),
        attachments: vec![],
        seals: Vec::new(),
    };
    let stages = vec![Stage { name, tasks, edge, extras, output_bytes_max: 0, budget: None, proof_method }];
    Pipeline { program, parts: 0, input_ends: Vec::new(), stages, risk: Risk::default() }
}

/// Such a job would be finalized, and then be fetched with a file missing, or not at all.
#[test]
fn no_file_of_a_result_can_take_anothers_place() {
    let clashes: [(_, &[_]); 6] = [
        (2, &["{}1", "0{}"]),
        (2, &["{}/a", "{}/A"]),
        (1, &["a", "a/b"]),
        (1, &["a", "a."]),
        (1, &["receipt.json/a"]),
        (1, &["Receipt.json"]),
    ];
    let is_valid = |(tasks, paths): &&(u32, &[&str])| writing("stage", *tasks, paths).validate().is_ok();
    assert_eq!(clashes.iter().filter(is_valid).collect::<Vec<_>>(), [&(0, &[""][..]); 0]);
    assert!(is_valid(&&(2, &["a/{}", "a/{}.txt", "ab/{}", "a/b{}", "1-{}", "2-{}"])));
    assert!(is_valid(&&(1, &["a", "ab", "a.b", "b/receipt.json"])));
}

/// Other people's terminals show it, in a job's status and in the verdict on its receipt.
#[test]
fn a_stages_name_is_printable() {
    assert!(writing("z\u{e4}hlen 2", 1, &["a"]).validate().is_ok());
    assert!(writing("graph\ta notary's seal\n\x1b[8m", 1, &["a"]).validate().is_err());
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

    #[test]
    fn unequal_shares_are_refused_or_give_each_part_to_one_task(tasks in 1..4u32, parts in 0..4u32, input_ends in vec(0..5u32, 0..5)) {
        let pipeline = Pipeline { parts, input_ends, ..writing("stage", tasks, &["{}"]) };
        if pipeline.validate().is_ok() {
            prop_assert!(pipeline.tasks().flat_map(|task| pipeline.reads(task).producers).eq(0..parts));
        }
    }

    #[test]
    fn a_pipeline_is_refused_or_its_readers_and_writers_agree(pipeline in pipeline(), stage: Index, index: Index, other: Index) {
        if pipeline.validate().is_err() {
            return Ok(());
        }
        prop_assert!((0.0..=1.0).contains(&pipeline.collusion_risk()));
        let stage = stage.index(pipeline.stages.len()) as u8;
        let task = TaskId::new(stage, index.index(pipeline.stage(stage).tasks as usize) as u32);
        let mut consumers = pipeline.consumers(task);
        let piece = other.index(consumers.len().max(1));
        if let Some(consumer) = consumers.nth(piece) {
            prop_assert!(pipeline.contains(consumer));
            let reads = pipeline.reads(consumer);
            prop_assert!(reads.producers.contains(&task.index) && reads.piece as usize == piece);
        }
        for (_, extra) in pipeline.extras(task) {
            let Extra::File(template) = extra else { continue };
            let path = ResultFile::new(template, task.index, PieceRef::of(&[])).path;
            prop_assert!(path.split('/').all(|name| !["", ".", ".."].contains(&name) && !name.contains('\\')));
        }
    }

    #[test]
    fn no_damage_to_a_listing_or_a_job_id_makes_its_decoder_panic(at: Index, byte: u8, cut: Index, text in ".{0,20}") {
        let files = (0..3).map(|index| ResultFile::new("graph/{}", index, PieceRef::of(&[]))).collect();
        let mut bytes = Listing::new(files).encode();
        *at.get_mut(&mut bytes) = byte;
        let _ = (Listing::decode(&bytes), Listing::decode(&bytes[..cut.index(bytes.len())]), text.parse::<JobId>());
    }
}
