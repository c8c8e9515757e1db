//! A sealed program small enough to read: it sorts bytes. Zero is the one malformed byte.
//!
//! Two mappers deal bytes to six reducers, each reducer hands a low and a high half to two shards, and one last
//! task hashes the shards.

use std::{
    collections::BTreeSet,
    io::{self, Read},
    sync::{Arc, Mutex},
};

use assay_commitment::{Hash, Piece};
use assay_dataflow::{
    ContentSum, Edge, Extra, PartContents, Pipeline, ProgramRef, ProofMethod, Risk, Stage, TaskId,
};
use assay_program::{
    Catalog, CutError, CutOptions, Emit, Fault, InputFile, InputSummary, Program, Seal, Sink, Tallied, Tally,
    TallyKey, Workspace, in_order,
};

pub const REDUCERS: u8 = 6;
/// Its seal's limit for any piece or output.
pub const BYTES_MAX: u64 = 16 << 20;

/// Every key that a notary in this process has tallied with, so that tests can look for them on disk.
pub static KEYS_SEEN: Mutex<BTreeSet<[u8; 16]>> = Mutex::new(BTreeSet::new());

pub fn pipeline(parts: u32) -> Pipeline {
    let stage = |name: &str, tasks, edge, extras, proof_method| Stage {
        name: name.into(),
        tasks,
        edge,
        extras,
        output_bytes_max: 1 << 30,
        budget: None,
        proof_method,
    };
    let stages = vec![
        stage("deal", 2, Edge::FanIn, vec![], ProofMethod::NextSeal),
        stage("sort", REDUCERS.into(), Edge::AllToAll, vec![], ProofMethod::Seal),
        stage(
            "shard",
            2 * u32::from(REDUCERS),
            Edge::FanOut,
            vec![Extra::File("{}".into())],
            ProofMethod::Seal,
        ),
        stage("hash", 1, Edge::FanIn, vec![Extra::Root], ProofMethod::NotaryRun),
    ];
    let program = ProgramRef {
        name: "toy".into(),
        version: 1,
        params: "{}".into(),
        attachments: vec![],
        seals: Vec::new(),
    };
    Pipeline { program, parts, input_ends: Vec::new(), stages, risk: Risk::default() }
}

/// Has each reducer's seal read its two shards together. Their witnesses stay empty.
pub fn seal_jointly(pipeline: &mut Pipeline) {
    pipeline.stages[2].proof_method = ProofMethod::JointSeal;
    pipeline.stages[2].extras.extend([Extra::Witness, Extra::Witness]);
}

/// Changes an output before it is committed.
pub type Lie = fn(&mut [Vec<u8>]);

#[derive(Clone, Copy, Default)]
pub struct Toy(pub Option<Lie>);

impl Catalog for Toy {
    fn programs(&self) -> Vec<(&'static str, u32)> {
        vec![("toy", 1)]
    }

    fn load(&self, _: &Pipeline, _: &[Piece]) -> Result<Arc<dyn Program>, Fault> {
        Ok(Arc::new(*self))
    }
}

pub fn tally(key: &TallyKey, bytes: &[u8]) -> Tally {
    KEYS_SEEN.lock().unwrap().insert(*key.secret());
    let of = |byte| {
        let mut secret = [0; Tally::BYTES];
        blake3::Hasher::new().update(key.secret()).update(&[byte]).finalize_xof().fill(&mut secret);
        Tally::from_secret_bytes(secret)
    };
    let table: Vec<_> = (0..=u8::MAX).map(of).collect();
    bytes.iter().map(|&byte| table[usize::from(byte)]).sum()
}

pub fn deal(bytes: &[u8]) -> Vec<Vec<u8>> {
    (0..REDUCERS).map(|to| bytes.iter().copied().filter(|byte| byte % REDUCERS == to).collect()).collect()
}

fn halves(mut bytes: Vec<u8>) -> Vec<Vec<u8>> {
    bytes.sort();
    let high = bytes.split_off(bytes.partition_point(|&byte| byte < 128));
    vec![bytes, high]
}

/// The shards that a right run ends with.
pub fn shards(input: &[u8]) -> Vec<Vec<u8>> {
    deal(input).into_iter().flat_map(halves).collect()
}

fn read(pieces: &[Piece]) -> Result<Vec<u8>, Fault> {
    let bytes = pieces.iter().map(Piece::to_bytes).collect::<io::Result<Vec<_>>>()?.concat();
    if bytes.contains(&0) { Err(Fault::Rejected("a zero".into())) } else { Ok(bytes) }
}

/// A part that begins with this counts as compressed to a tenth.
pub const COMPRESSED: &[u8] = b"compressed";

pub fn contents(part: &[u8]) -> PartContents {
    let unpacked_bytes = part.len() as u64 * if part.starts_with(COMPRESSED) { 10 } else { 1 };
    PartContents { unpacked_bytes, sum: ContentSum(part.iter().map(|&byte| u128::from(byte)).sum()) }
}

fn output(stage: u8, input: Vec<u8>) -> Vec<Vec<u8>> {
    match stage {
        0 => deal(&input),
        1 => halves(input),
        2 => vec![input.clone(), input],
        _ => vec![Hash::of(&input).0.into()],
    }
}

impl Program for Toy {
    fn cut(
        &self,
        files: &[InputFile],
        cutting: &CutOptions,
        emit: &Emit,
    ) -> Result<Vec<InputSummary>, CutError> {
        let mut emit = in_order(emit);
        let cut = |file: &InputFile| {
            let mut bytes = Vec::new();
            let read = file.open().and_then(|mut reader| reader.read_to_end(&mut bytes));
            read.map_err(|cause| CutError::Unreadable { file: file.name.clone(), cause })?;
            bytes
                .chunks(cutting.part_bytes)
                .try_for_each(|part| emit(part.into()))
                .map_err(CutError::Emit)?;
            Ok(InputSummary {
                name: file.name.clone(),
                bytes: bytes.len() as u64,
                records: 1,
                ..Default::default()
            })
        };
        files.iter().map(cut).collect()
    }

    fn run(&self, task: TaskId, inputs: &[Piece], sink: &mut dyn Sink, _: &Workspace) -> Result<(), Fault> {
        let mut pieces = output(task.stage, read(inputs)?);
        self.0.inspect(|lie| lie(&mut pieces));
        (0..).zip(pieces).try_for_each(|(at, piece)| sink.write(at, &piece))
    }

    fn seal(&self) -> Option<&dyn Seal> {
        Some(self)
    }
}

impl Seal for Toy {
    fn tally_part(&self, key: &TallyKey, part: &Piece) -> Result<Vec<Tally>, Fault> {
        Ok(deal(&read(std::slice::from_ref(part))?).iter().map(|bytes| tally(key, bytes)).collect())
    }

    fn contents_of(&self, part: &Piece) -> Result<Option<PartContents>, Fault> {
        Ok(Some(contents(&part.to_bytes()?)))
    }

    fn tally_output(
        &self,
        key: &TallyKey,
        task: TaskId,
        pieces: &[Piece],
        _: &Workspace,
    ) -> Result<Tallied, Fault> {
        assert!(pieces[0].name().bytes > 0, "a planted bug, which only a lie finds");
        let items = read(if task.stage == 1 { pieces } else { &pieces[..1] })?;
        let canonical = output(task.stage, items.clone());
        let names = canonical.iter().map(|bytes| Hash::of(bytes));
        if !items.is_sorted() || !names.eq(pieces.iter().map(|piece| piece.name().hash)) {
            return Err(Fault::Rejected("out of order".into()));
        }
        let implied = canonical.iter().filter(|_| task.stage == 1).map(|half| tally(key, half)).collect();
        Ok(Tallied { tally: tally(key, &items), implied })
    }

    fn tally_jointly(
        &self,
        key: &TallyKey,
        _: TaskId,
        outputs: &mut [Piece],
        _: &Workspace,
    ) -> Result<Tally, Fault> {
        outputs.chunks(outputs.len() / 2).map(|output| Ok(tally(key, &read(&output[..1])?))).sum()
    }

    fn input_bytes_max(&self, _: TaskId, _: Tally) -> u64 {
        BYTES_MAX
    }

    fn output_bytes_max(&self, _: TaskId, _: Tally) -> u64 {
        BYTES_MAX
    }

    fn tally_input(&self, key: &TallyKey, _: TaskId, piece: &Piece) -> Result<Tally, Fault> {
        Ok(tally(key, &read(std::slice::from_ref(piece))?))
    }
}
