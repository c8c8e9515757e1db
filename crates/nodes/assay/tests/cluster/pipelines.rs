//! Users' own pipelines: the example, modules that misbehave, and workers who lie about them.

use std::{env, process::Command};

use assay_client::{InputSource, JobRequest, ProgressBar};
use assay_commitment::Piece;
use assay_lab::waiting::block_on;
use assay_sandbox::{Sandbox, UserPipeline};

use super::*;

pub const EXAMPLE: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../examples/pipeline");
pub const BUILD: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../sdk/c/build");

/// The example, built in a folder of its own, with some text to count.
pub struct Words(TempDir);

impl Words {
    pub fn new() -> Self {
        Self::with("")
    }

    /// With `fault` at the start of the `merge` kernel, which is given little fuel and room.
    pub fn with(fault: &str) -> Self {
        let words = Self(tempfile::tempdir().unwrap());
        let copy = |name: &str, after: &str, more: &str| {
            let original = fs::read_to_string(Path::new(EXAMPLE).join(name)).unwrap();
            assert!(original.contains(after));
            fs::write(words.path(name), original.replace(after, &format!("{after}{more}"))).unwrap();
        };
        copy("words.c", "KERNEL(merge) {", fault);
        copy("words.toml", "name = \"merge\"", "\nfuel = 500_000_000\noutput_mib = 4");
        Command::new(BUILD).arg(words.path("words.c")).succeed().unwrap();
        fs::write(words.path("text"), include_str!("../../../../../Cargo.lock").repeat(4)).unwrap();
        words
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    pub fn args(&self, flags: &str) -> Vec<OsString> {
        let files = ["--pipeline".into(), self.path("words.toml").into(), self.path("text").into()];
        flags.split_whitespace().map(OsString::from).chain(files).collect()
    }

    /// Runs jobs until a lie is told in one. Each must come out right, and only liars may be convicted.
    fn run_until_lied_in(&self, cluster: &Cluster, flags: &str) -> JobStatus {
        let reference = assay().reference(self.args("")).unwrap();
        for _ in 0..50 {
            let status = cluster.wait(cluster.submit(self.args(flags)).unwrap()).unwrap();
            assert_eq!((status.failure.as_deref(), status.root), (None, Some(reference)));
            assert_eq!(cluster.wrongly_convicted().unwrap(), [].into());
            if !cluster.lies().unwrap().is_empty() {
                return status;
            }
        }
        panic!("the liars were never given a task");
    }
}

#[test]
fn the_example_runs_as_its_script_says() {
    Command::new(Path::new(EXAMPLE).join("run")).env("ASSAY", assay().path()).succeed().unwrap();
}

#[test]
fn the_guides_kernel_works_and_its_defaults_and_price_are_true() {
    let (guide, dir) = (include_str!("../../../../../docs/pipelines.md"), tempfile::tempdir().unwrap());
    let block = |language: &str| guide.split("```").find_map(|block| block.strip_prefix(language)).unwrap();
    let write = |name: &str, text: &str| {
        fs::write(dir.path().join(name), text).unwrap();
        dir.path().join(name)
    };
    Command::new(BUILD).arg(write("bytes.c", block("c\n"))).succeed().unwrap();
    let (stages, out) = (block("toml\n"), dir.path().join("result"));
    let mut reference = assay().command(["reference", "--pipeline"]);
    reference
        .args([write("bytes.toml", stages), write("text", guide)])
        .arg("--out")
        .arg(&out)
        .succeed()
        .unwrap();
    let count = |value| guide.bytes().filter(|&byte| byte == value).count() as u64;
    let histogram: Vec<_> = (0..=255).map(count).flat_map(u64::to_le_bytes).collect();
    assert_eq!(fs::read(out.join("histogram.bin")).unwrap(), histogram);

    let read = |stages: &str| UserPipeline::read(&write("bytes.toml", stages), Default::default()).unwrap();
    let defaults =
        "from = 'count'\nedge = 'fan-in'\nfuel = 20_000_000_000\nmemory_mib = 64\noutput_mib = 256";
    assert_eq!(read(&format!("{stages}{defaults}")).draft, read(stages).draft);
    assert_eq!(read(stages).part_bytes, 4 << 20);
    assert_eq!(1 + read(&stages.replace("tasks = 8", "tasks = 999")).auditors, 7);
}

#[test]
fn the_guides_seal_passes_pipeline_check() {
    let (guide, dir) = (include_str!("../../../../../docs/pipelines.md"), tempfile::tempdir().unwrap());
    let blocks = |language| guide.split("```").filter_map(move |block| block.strip_prefix(language));
    let stages = blocks("toml\n").next().unwrap().replace("[[stage]]", "[[stage]]\nseal = 'tally'");
    fs::write(dir.path().join("bytes.c"), blocks("c\n").collect::<String>()).unwrap();
    fs::write(dir.path().join("bytes.toml"), stages).unwrap();
    Command::new(BUILD).arg(dir.path().join("bytes.c")).succeed().unwrap();
    let mut check = assay().command("pipeline check --mutations 100 bytes.toml bytes.c".split(' '));
    assert!(check.current_dir(&dir).succeed().unwrap().contains("LIES REFUSED"));
}

#[test]
fn a_job_that_ends_at_once_does_not_earn_the_fuel_that_it_declared() {
    let (cluster, words) = (cluster("--workers 3"), Words::new());
    cluster.wait(cluster.submit(words.args("--risk 0.5")).unwrap()).unwrap();
    let accounts = block_on(cluster.client().accounts()).unwrap();
    let runs: u64 = accounts.iter().map(|account| account.tasks).sum();
    let points: u64 = accounts.iter().map(|account| account.points).sum();
    // A run declares about 5,000 points, and would get 1,000 if no report arrived.
    assert!(runs >= 13 && (13..100 * runs).contains(&points), "{points} for {runs} runs");
}

#[test]
fn the_price_is_told_first_and_the_receipt_states_the_terms() {
    let (cluster, words) = (cluster("--workers 6"), Words::new());
    let terms = words.args("--risk 0.02 --hostile-share 0.1");
    let submitted = cluster.command(["job", "submit"]).args(terms).output().unwrap();
    assert!(String::from_utf8_lossy(&submitted.stderr).starts_with("Each task will cost 5 runs"));
    let job = String::from_utf8(submitted.stdout).unwrap().trim().parse().unwrap();
    let status = cluster.wait(job).unwrap();
    assert!(status.progress.audits >= 4 * status.progress.tasks, "{status:?}");

    let out = words.path("result");
    cluster.command(["job", "fetch", &job.to_string(), "--out"]).arg(&out).succeed().unwrap();
    // A module can write files that look like any program's, so the verdict must say whose they are.
    let verdict = cluster.command(["result", "verify"]).arg(&out).output().unwrap();
    let words_of_it =
        String::from_utf8_lossy(&verdict.stdout).split_whitespace().collect::<Vec<_>>().join(" ");
    assert!(verdict.status.success() && words_of_it.contains("program wasm "), "{verdict:?}");
    assert!(words_of_it.contains("risk of collusion 1.6e-2"), "{words_of_it}");
    let risk = block_on(cluster.client().receipt(job)).unwrap().receipt.risk;
    assert!((risk.collusion - 13.0 * 5.0 * 1e-4 * 2.0 / 0.81).abs() < 1e-12, "{risk:?}");
    assert!(risk.assumptions.concat().contains("10.0%"), "{risk:?}");
}

#[test]
fn a_module_that_traps_loops_or_floods_fails_its_job_and_convicts_nobody() {
    let cluster = cluster("--workers 6");
    for (fault, reason) in [
        ("if (task == 2) __builtin_trap();", "trapped"),
        ("for (volatile int ever = 1; ever;) {}", "fuel"),
        ("for (;;) assay_write(0, table, 65536);", "wrote over 4194304 bytes"),
        ("__builtin_wasm_memory_grow(0, 60000);", "memory"),
    ] {
        let words = Words::with(fault);
        let failure = cluster.wait(cluster.submit(words.args("")).unwrap()).unwrap().failure.unwrap();
        assert!(failure.contains("stage \"merge\"") && failure.contains(reason), "{failure}");
    }
    assert_eq!(block_on(cluster.client().convictions()).unwrap(), []);

    let words = Words::new();
    let status = cluster.wait(cluster.submit(words.args("")).unwrap()).unwrap();
    assert_eq!(status.root, Some(assay().reference(words.args("")).unwrap()));
    assert_eq!((status.activity.workers_online, cluster.panicked()), (6, vec![]));
}

#[test]
fn the_key_of_a_failed_job_with_several_attachments_still_finds_it() {
    let (cluster, words) = (cluster("--workers 2"), Words::with("__builtin_trap();"));
    let pipeline = fs::read_to_string(words.path("words.toml")).unwrap();
    let with_side = pipeline.replace("name = \"merge\"", "name = \"merge\"\nside_inputs = [\"words.c\"]");
    fs::write(words.path("words.toml"), with_side).unwrap();
    let job = cluster.submit(words.args("--key mine")).unwrap();
    assert!(cluster.wait(job).unwrap().failure.is_some());
    assert_eq!(cluster.submit(words.args("--key mine")).unwrap(), job);
}

/// The command line would refuse these itself, so they go through the library, which trusts its caller.
#[test]
fn the_grid_itself_refuses_an_unfit_module_before_there_is_a_job() {
    let (cluster, words) = (cluster("--workers 1"), Words::new());
    let spoilers: [(fn(&mut UserPipeline), _); 2] = [
        (|user| user.attachments[0] = Piece::from_bytes(b"junk".to_vec()), "not a WebAssembly module"),
        (
            |user| user.draft.program.params = user.draft.program.params.replace("merge", "mangle"),
            "no function",
        ),
    ];
    for (spoil, cause) in spoilers {
        let mut user = UserPipeline::read(&words.path("words.toml"), Default::default()).unwrap();
        spoil(&mut user);
        user.draft.program.attachments = user.attachments.iter().map(Piece::name).collect();
        let input = InputSource::inspect(&[words.path("text")]).unwrap();
        let request = JobRequest {
            datasets: Vec::new(),
            room: Default::default(),
            name: None,
            options: assay_client::ReadOptions {
                stated: Default::default(),
                threads: 1,
                checksums: true,
                allow_repeats: false,
                grouping: Default::default(),
            },
            plan: Box::new(user),
            input,
            key: JobRequest::fresh_key(),
        };
        let submitted =
            block_on(cluster.client().submit(&request, &Sandbox::default(), &ProgressBar::hidden()));
        let refusal = format!("{:#}", submitted.unwrap_err());
        assert!(refusal.contains(cause), "{refusal}");
    }
    assert_eq!(block_on(cluster.client().jobs()).unwrap(), []);
}

#[test]
fn a_false_claim_of_a_trap_convicts_its_maker_and_cannot_fail_the_job() {
    let status = Words::new().run_until_lied_in(&cluster("--workers 8 --liars reject=2"), "");
    assert_ne!(status.convicted, []);
}

/// `examples/pipeline/liars` makes it 100 jobs.
#[test]
fn colluding_liars_who_each_lie_once_are_caught() {
    let jobs = env::var("ASSAY_PIPELINE_JOBS").map_or(3, |jobs| jobs.parse().unwrap());
    let words = Words::new();
    for (seed, stage) in (1..=jobs).zip(["count", "merge", "rank"].iter().cycle()) {
        let cluster = cluster(&format!("--workers 15 --seed {seed} --liars once@{stage}=3"));
        let status = words.run_until_lied_in(&cluster, "--hostile-share 0.2");
        let (lies, convicted) = (cluster.lies().unwrap(), &status.convicted);
        println!("job {seed}: {} false answers in {stage}, {} convicted", lies.len(), convicted.len());
        assert_ne!(*convicted, [], "{lies:?}");
    }
}

/// The control: it is the audits that keep these lies out of the result.
#[test]
fn without_audits_the_same_liars_spoil_the_result() {
    let (cluster, words) = (cluster("--workers 2 --liars once@rank=2 --assurance none"), Words::new());
    let root = cluster.wait(cluster.submit(words.args("")).unwrap()).unwrap().root;
    assert_ne!(root.unwrap(), assay().reference(words.args("")).unwrap());
}

/// Its standard library brings floating-point code with it.
#[test]
fn the_rust_template_reads_fastq_and_a_side_input_and_a_panic_reaches_its_author() {
    let (cluster, dir) = (cluster("--workers 2"), tempfile::tempdir().unwrap());
    let template = dir.path().join("mine");
    assay().command(["pipeline", "new"]).arg(&template).succeed().unwrap();
    let again = assay().command(["pipeline", "new"]).arg(&template).succeed().unwrap_err();
    assert!(again.to_string().contains("is not empty"), "{again}");
    let mut cargo = Command::new(env!("CARGO"));
    cargo
        .args(["build", "--release", "--target-dir", "target"])
        .env_remove("RUSTFLAGS")
        .current_dir(&template)
        .succeed()
        .unwrap();
    let reads = ["ACGTA", "TTAGA", "ACGTC", "CCCCC"].map(|bases| format!("@read\n{bases}\n+\nIIIII\n"));
    fs::write(template.join("reads.fq"), reads.concat()).unwrap();
    let args = [template.join("pipeline.toml"), template.join("reads.fq")];
    assay().command(["pipeline", "check", "--mutations", "100"]).args(&args).succeed().unwrap();

    let run =
        || cluster.wait(cluster.submit(["--pipeline".as_ref(), &*args[0], &*args[1]]).unwrap()).unwrap();
    assert_eq!(
        fs::read_to_string(fetch(&cluster, run().id).join("counts.tsv")).unwrap(),
        "ACGT\t2\nTTAG\t1\n"
    );

    fs::write(template.join("barcodes.txt"), "\u{feff}ACGT \r\n\ngatt\rTTAG\n\n").unwrap();
    assert_eq!(
        fs::read_to_string(fetch(&cluster, run().id).join("counts.tsv")).unwrap(),
        "ACGT\t2\nTTAG\t1\n"
    );

    // A seal would meet the panic first, and keep its message to itself.
    fs::write(template.join("barcodes.txt"), "").unwrap();
    let refusal = cluster.submit(["--pipeline".as_ref(), &*args[0], &*args[1]]).unwrap_err().to_string();
    assert!(refusal.contains("`assay pipeline check` shows why") && !refusal.contains("empty"), "{refusal}");
    let unsealed = fs::read_to_string(&args[0]).unwrap().replace("seal =", "#").replace("cheats =", "#");
    fs::write(&args[0], unsealed).unwrap();
    let failure = run().failure.unwrap();
    assert!(
        failure.contains("src/lib.rs:") && failure.contains("the list of barcodes is empty"),
        "{failure}"
    );
}
