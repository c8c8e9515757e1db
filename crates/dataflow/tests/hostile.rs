//! A client may send any pipeline at all, and every coordinator replays it.

use assay_commit::PieceRef;
use assay_dataflow::{
    Cover, Edge, Extra, JobId, Listing, Pipeline, ProgramRef, ResultFile, Risk, Stage, TaskId,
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
    let cover =
        select(&[Cover::NextSeal, Cover::Seal, Cover::NotaryRun, Cover::FullAudit(3), Cover::FullAudit(255)]);
    let path = prop_oneof![4 => "[a-z]{1,3}\\{\\}", 1 => "[a./{}\\\\]{0,6}"];
    let extra =
        prop_oneof![8 => path.prop_map(Extra::File), 1 => Just(Extra::Witness), 1 => Just(Extra::Root)];
    (width(), edge, cover, vec(extra, 0..3), any::<u64>()).prop_map(
        |(tasks, edge, cover, extras, output_bytes_max)| Stage {
            name: "stage".into(),
            tasks,
            edge,
            extras,
            output_bytes_max,
            cover,
        },
    )
}

fn pipeline() -> impl Strategy<Value = Pipeline> {
    let share = prop_oneof![9 => 0.001..0.999, 1 => any::<f64>()];
    (width(), vec(stage(), 0..4), share).prop_map(|(parts, stages, hostile_share)| {
        let program =
            ProgramRef { name: "any".into(), version: 1, params: String::new(), attachments: Vec::new() };
        Pipeline { program, parts, stages, risk: Risk { hostile_share, ..Risk::default() } }
    })
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(20_000))]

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
