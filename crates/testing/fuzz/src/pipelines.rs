//! What a submitter writes: a pipeline, as JSON or as a TOML file, and its WebAssembly modules.

use std::{
    path::{Component, Path},
    sync::LazyLock,
};

use assay_api::{NewUpload, RemainingRisk, StageProof};
use assay_commitment::{Hash, Piece};
use assay_dataflow::{Extra, Pipeline, ResultFile, Risk, TaskId};
use assay_program::{Catalog, TallyKey};
use assay_sandbox::{Samples, Sandbox, UserPipeline};
use assay_tidewater::{
    Params,
    plan::{self, FleetSize, Overrides},
};

use crate::{FuzzTarget, TempFolder, piece, unless_rejected, workspace};

/// The JSON that opens an upload. A pipeline that passes validation is trusted everywhere afterwards, so its edges must
/// agree from both ends, its files must stay inside the result's folder, and its tasks must be fit to run.
pub const SUBMISSION: FuzzTarget = FuzzTarget {
    name: "submission",
    seeds: || {
        let widths = Overrides { mappers: Some(2), reducers: Some(3), graph_tasks: Some(7) };
        let draft = plan::draft(Params::default(), 0, FleetSize::default(), widths).pipeline;
        let seed = |draft| {
            serde_json::to_vec(&NewUpload {
                room: Default::default(),
                key: "key".into(),
                fingerprint: Hash([0; 32]),
                draft,
                expected_bytes: 0,
                sources: 0,
            })
        };
        [plan::finish(&draft, widths, &[100, 100]), USER_PIPELINE.draft.clone()]
            .map(|draft| seed(draft).unwrap())
            .into()
    },
    run: |input| {
        let Ok(NewUpload { draft, .. }) = serde_json::from_slice(input) else { return false };
        if draft.validate().is_err() {
            return false;
        }
        let _ = (StageProof::of(&draft), RemainingRisk::of(&draft));
        sample_tasks(&draft).for_each(|task| check_task(&draft, task));
        let is_kmer_job = assay_tidewater::validate(&draft).is_ok();
        if is_kmer_job {
            let program = assay_tidewater::load(&draft).unwrap();
            for task in sample_tasks(&draft) {
                let mut output = vec![Vec::new(); draft.pieces(task) as usize];
                unless_rejected(program.run(task, &[], &mut output, &workspace(1 << 20)));
            }
        }
        is_kmer_job || Sandbox::default().validate(&draft, &USER_PIPELINE.attachments).is_ok()
    },
};

/// The first, a middle and the last task of each stage.
fn sample_tasks(pipeline: &Pipeline) -> impl Iterator<Item = TaskId> {
    let of_stage = |(at, tasks): (u8, u32)| [0, tasks / 2, tasks - 1].map(|index| TaskId::new(at, index));
    (0..).zip(pipeline.stages.iter().map(|stage| stage.tasks)).flat_map(of_stage)
}

fn check_task(pipeline: &Pipeline, task: TaskId) {
    let read = pipeline.reads(task).piece as usize;
    for producer in pipeline.producers(task).take(2) {
        assert!(pipeline.contains(producer) && pipeline.consumers(producer).nth(read) == Some(task));
    }
    for (_, extra) in pipeline.extras(task) {
        if let Extra::File(template) = extra {
            let path = ResultFile::new(template, task.index, piece(&[]).name()).path;
            assert!(Path::new(&path).components().all(|part| matches!(part, Component::Normal(_))), "{path}");
        }
    }
}

/// A pipeline file. What the client makes of one must not be refused by the grid.
pub const FILE: FuzzTarget = FuzzTarget {
    name: "pipeline-file",
    seeds: || vec![PIPELINE_FILE.into()],
    run: |input| {
        // A pipeline file names other files, and the fuzzer must not have us read whatever is on this machine.
        if input.contains(&b'/') || input.contains(&b'\\') {
            return false;
        }
        let Some(user) = read_pipeline(input, &WASM) else { return false };
        user.draft.validate().unwrap();
        Sandbox::default().validate(&user.draft, &user.attachments).unwrap();
        true
    },
};

/// A job's table of samples, as a client that bypasses ours might attach it. A command's arguments are filled in from it.
pub const SAMPLES: FuzzTarget = FuzzTarget {
    name: "sample-table",
    seeds: || {
        vec![br#"{"columns":["sample","heat"],"samples":[{"fields":["ann","{heat}"],"files":1}]}"#.into()]
    },
    run: |table| {
        static SANDBOX: LazyLock<Sandbox> = LazyLock::new(Sandbox::default);
        let folder = TempFolder::new();
        folder.write(
            "m.wasm",
            &wat::parse_str(r#"(module (memory (export "memory") 1) (func (export "_start")))"#).unwrap(),
        );
        let stage = "name = 'run', command = ['m.wasm', '{sample}{heat}'], tasks = 'samples', files = ['{}']";
        let file = folder
            .write("pipeline.toml", format!("input.split = 'file'\nstage = [{{ {stage} }}]").as_bytes());
        let sheet =
            assay_sandbox::SampleSheet::read(&folder.write("sheet", b"sample,heat,file\nann,1,a")).unwrap();
        let UserPipeline { mut draft, mut attachments, .. } =
            UserPipeline::read_for(&file, Risk::default(), Samples::Sheet(&sheet)).unwrap();
        attachments[1] = piece(table);
        draft.program.attachments[1] = attachments[1].name();
        let (program, part) = (SANDBOX.load(&draft, &attachments).unwrap(), piece(b"\0\0\0\0text"));
        unless_rejected(program.run(TaskId::new(0, 0), &[part], &mut vec![Vec::new()], &workspace(1 << 30)))
            .is_some()
    },
};

/// A WebAssembly module, through admission, rewriting, compiling, and a run of its kernel and its seal. A module that
/// is admitted must compile, and its kernel must give the same outcome twice.
pub const MODULE: FuzzTarget = FuzzTarget {
    name: "wasm-module",
    seeds: || vec![WASM.clone()],
    run: |wasm| {
        static SANDBOX: LazyLock<Sandbox> = LazyLock::new(Sandbox::default);
        let Some(user) = read_pipeline(PIPELINE_FILE.as_bytes(), wasm) else { return false };
        let program = SANDBOX.load(&Pipeline { parts: 2, ..user.draft }, &user.attachments).unwrap();
        let (task, inputs, workspace) =
            (TaskId::new(1, 0), [piece(b"some input"), piece(b"")], workspace(1 << 30));
        let [first, second] = [(); 2].map(|()| {
            let mut output = vec![Vec::new(); 2];
            unless_rejected(program.run(task, &inputs, &mut output, &workspace)).map(|()| output)
        });
        assert!(first == second, "two runs differ");
        let Some(output) = first else { return false };
        let output: Vec<_> = output.into_iter().map(Piece::from_bytes).collect();
        unless_rejected(program.seal().unwrap().check(&TallyKey::new([7; 16]), task, &inputs, &output))
            .is_some()
    },
};

const PIPELINE_FILE: &str = r#"
[input]
split = "lines"
header = [1, 2]
part_bytes = 65536

[[stage]]
name = "run"
module = "m.wasm"
tasks = 2

[[stage]]
name = "merge"
from = "run"
edge = "all-to-all"
module = "m.wasm"
function = "run"
params = "text"
tasks = 1
files = ["out-{}"]
side_inputs = ["side"]
seal = "check"
witness = true
fuel = 2000000
memory_mib = 2
output_mib = 1
"#;

/// It calls most host functions, and has each construct that admission or rewriting treats specially.
static WASM: LazyLock<Vec<u8>> = LazyLock::new(|| {
    let text = r#"(module
        (type $unary (func (param i32) (result i32)))
        (import "assay" "read" (func $read (param i32 i32 i32) (result i32)))
        (import "assay" "write" (func $write (param i32 i32 i32)))
        (import "assay" "params" (func $params (param i32 i32) (result i32)))
        (import "assay" "log" (func $log (param i32 i32)))
        (import "assay" "reject" (func $reject (param i32 i32)))
        (import "assay" "read_side" (func $read_side (param i32 i64 i32 i32) (result i32)))
        (import "assay" "item" (func $item (param i32 i32 i32 i64)))
        (import "assay" "random" (func $random (param i64 i32 i32)))
        (import "assay" "add_products" (func $add_products (param i32 i32 i32 i32 i64)))
        (import "wasi_snapshot_preview1" "proc_exit" (func (param i32)))
        (memory (export "memory") 1)
        (global $calls (mut i32) (i32.const 0))
        (table 2 funcref)
        (elem (i32.const 0) $down $float)
        (data (i32.const 8) "data")
        (func $down (type $unary)
            (global.set $calls (i32.add (global.get $calls) (i32.const 1)))
            (if (result i32) (local.get 0)
                (then (call_indirect (type $unary) (i32.sub (local.get 0) (i32.const 1)) (i32.const 0)))
                (else (memory.grow (i32.const 1)))))
        (func $float (type $unary) (i32.trunc_f32_s (f32.sqrt (f32.const 2))))
        (func (export "run") (param i32 i32 i32 i32)
            (drop (call $down (i32.const 9)))
            (drop (call $params (i32.const 32) (i32.const 8)))
            (drop (call $read_side (i32.const 0) (i64.const 1) (i32.const 40) (i32.const 4)))
            (v128.store (i32.const 48) (i32x4.add (v128.load (i32.const 0)) (v128.load (i32.const 32))))
            (memory.copy (i32.const 20) (i32.const 8) (i32.const 4))
            (call $log (i32.const 8) (i32.const 4))
            (loop $more
                (call $write (i32.const 0) (i32.const 0) (i32.const 63))
                (br_if $more (call $read (i32.const 0) (i32.const 0) (i32.const 4)))))
        (func (export "run_check") (param i32 i32 i32 i32)
            (drop (call $read (i32.const 2) (i32.const 0) (i32.const 999)))
            (call $random (i64.const 1) (i32.const 0) (i32.const 16))
            (call $item (i32.const 0) (i32.const 0) (i32.const 8) (i64.const 0))
            (call $add_products (i32.const 0) (i32.const 0) (i32.const 8) (i32.const 1) (i64.const 0))))"#;
    wat::parse_str(text).unwrap()
});

static USER_PIPELINE: LazyLock<UserPipeline> =
    LazyLock::new(|| read_pipeline(PIPELINE_FILE.as_bytes(), &WASM).unwrap());

fn read_pipeline(text: &[u8], wasm: &[u8]) -> Option<UserPipeline> {
    let folder = TempFolder::new();
    folder.write("m.wasm", wasm);
    folder.write("side", b"a side input");
    let mut user = UserPipeline::read(&folder.write("pipeline.toml", text), Risk::default()).ok()?;
    // Side inputs are left in their files, which go with the folder.
    user.attachments.iter_mut().for_each(|attachment| *attachment = piece(&attachment.to_bytes().unwrap()));
    Some(user)
}
