//! Seals that users write: sound ones against liars, and unsound and hostile ones against the grid.

use std::{collections::BTreeSet, io::Write, net::TcpStream, process::Command, time::Duration};

use assay_api::{
    NewUpload,
    notary::{attachment_path, part_path},
};
use assay_commitment::Piece;
use assay_lab::{
    Metrics, Role, Spec,
    waiting::{block_on, until},
};
use assay_sandbox::UserPipeline;

use super::{
    pipelines::{BUILD, EXAMPLE},
    *,
};

const SDK: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../sdk/c");

/// More stages for the word count, so that every kind of seal can follow every kind of stage.
const MORE_PARTS: &str = r#"
// Passes its lines on. Its check holds that they are the same lines, in the same places.
KERNEL(copy) {
    static char bytes[4096];
    for (uint32_t input = 0; input < inputs; input++)
        for (uint32_t n; (n = assay_read(input, bytes, sizeof bytes));) assay_write(0, bytes, n);
}

static uint64_t number_lines(uint32_t account, uint32_t input, uint64_t number) {
    static char item[8 + LINE_BYTES_MAX];
    Lines *lines = open_lines(input, 0);
    for (Text line; next_line(lines, &line); number++) {
        __builtin_memcpy(item, &number, 8), __builtin_memcpy(item + 8, line.at, line.bytes);
        assay_item(account, item, 8 + line.bytes, 1);
    }
    return number;
}

CHECK(copy) {
    for (uint64_t input = 0, number = 0; input < inputs; input++) number = number_lines(0, input, number);
    number_lines(1, OUTPUT(0), 0);
}
"#;

/// The sealed word count, built in a folder of its own.
struct Words(TempDir);

impl Words {
    fn new() -> Self {
        Self::with(&[])
    }

    /// With some text of the reusable parts, or of the pipeline file, replaced.
    fn with(edits: &[(&str, &str)]) -> Self {
        let words = Self(tempfile::tempdir().unwrap());
        let read = |folder, name| fs::read_to_string(Path::new(folder).join(name)).unwrap();
        let mut texts = [read(SDK, "parts.c") + MORE_PARTS, read(EXAMPLE, "sealed.toml")];
        for (old, new) in edits {
            let text = texts.iter_mut().find(|text| text.contains(old)).expect(old);
            *text = text.replace(old, new);
        }
        let [parts, stages] = texts;
        let text = include_str!("../../../../../Cargo.lock").into();
        for (name, text) in [
            ("parts.c", parts),
            ("sealed.c", read(EXAMPLE, "sealed.c")),
            ("sealed.toml", stages),
            ("text", text),
        ] {
            fs::write(words.path(name), text).unwrap();
        }
        for source in ["parts.c", "sealed.c"] {
            Command::new(BUILD).arg(words.path(source)).succeed().unwrap();
        }
        words
    }

    fn path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn args(&self) -> [OsString; 3] {
        ["--pipeline".into(), self.path("sealed.toml").into(), self.path("text").into()]
    }

    fn run(&self, cluster: &Cluster) -> JobStatus {
        let status = cluster.wait(cluster.submit(self.args()).unwrap()).unwrap();
        assert_eq!((cluster.wrongly_convicted().unwrap(), cluster.panicked()), ([].into(), vec![]));
        status
    }

    #[track_caller]
    fn expect_result(&self, cluster: &Cluster) -> JobStatus {
        let status = self.run(cluster);
        assert_eq!(
            (status.failure.as_deref(), status.root),
            (None, Some(assay().reference(self.args()).unwrap()))
        );
        status
    }

    /// What `pipeline check` finds wrong, if anything.
    fn flaw(&self) -> Option<String> {
        let mut check = assay().command(["pipeline", "check", "--mutations", "300"]);
        let output = check.args(&self.args()[1..]).output().unwrap();
        (!output.status.success()).then(|| String::from_utf8(output.stderr).unwrap())
    }
}

#[test]
fn a_sealed_pipeline_costs_one_run_a_task_and_its_receipt_names_the_seals() {
    let (cluster, words) = (cluster("--workers 2 --audit-rate 0"), Words::new());
    let status = words.expect_result(&cluster);
    assert_eq!((status.progress.audits, status.progress.notary_runs), (0, 0), "{status:?}");
    assert!(status.progress.runs < 2 * status.progress.tasks, "{status:?}");

    let risk = block_on(cluster.client().receipt(status.id)).unwrap().receipt.risk;
    assert_eq!((risk.collusion, risk.forgery_per_try), (0.0, None));
    for module in ["sealed.wasm", "parts.wasm"] {
        let hash = Hash::of(&fs::read(words.path(module)).unwrap());
        assert!(
            risk.assumptions.concat().contains(&format!("{hash}, admits exactly one output")),
            "{risk:?}"
        );
    }

    let text = fs::read_to_string(words.path("text")).unwrap().to_lowercase();
    let count =
        text.split(|letter: char| !letter.is_ascii_alphabetic()).filter(|&word| word == "checksum").count();
    let ranking = fs::read_to_string(fetch(&cluster, status.id).join("top.tsv")).unwrap();
    assert!(ranking.contains(&format!("\nchecksum\t{count}\n")));
}

#[test]
fn seals_alone_catch_colluders_in_every_stage_of_a_users_pipeline() {
    let words = Words::new();
    for stage in ["count", "merge", "rank"] {
        // The one honest worker may be given every task of the stage.
        let cluster = cluster(&format!("--workers 6 --liars always@{stage}=5 --audit-rate 0"));
        assert!((0..50).any(|_| !words.expect_result(&cluster).convicted.is_empty()), "{stage}");
    }
}

#[test]
fn checks_tallies_and_full_audits_follow_one_another_in_any_order() {
    let stage = |name: &str, function: &str, seal: &str| {
        let seal = if seal.is_empty() { String::new() } else { format!("seal = '{seal}'") };
        format!(
            "[[stage]]\nname = '{name}'\nmodule = 'parts.wasm'\nfunction = '{function}'\ntasks = 2\n{seal}\n"
        )
    };
    for chain in [["tally", "check", "tally", "", "check"], ["check", "", "tally", "tally", ""]] {
        let function = |seal| if seal == "check" { "copy" } else { "sort" };
        let stages =
            chain.iter().enumerate().map(|(at, &seal)| stage(&format!("s{at}"), function(seal), seal));
        let words = Words::new();
        let input = "input = { split = 'lines', part_bytes = 20000 }\n";
        let last = stage("last", "sort", "tally").replace("tasks = 2", "tasks = 1\nfiles = ['sorted']");
        fs::write(words.path("sealed.toml"), format!("{input}{}{last}", stages.collect::<String>())).unwrap();
        assert_eq!(words.flaw(), None);

        // One liar cannot fill a full audit, so each must be caught by its stage's own proof method.
        let liars = (0..5).map(|at| format!("always@s{at}=1")).collect::<Vec<_>>().join(",");
        let cluster = cluster(&format!("--workers 14 --liars {liars} --audit-rate 0"));
        assert!((0..50).any(|_| !words.expect_result(&cluster).convicted.is_empty()));
    }
}

/// The seal is edited to take a mapper's lines in any order, as an author might leave it. So the liar's output passes every
/// check until it has to be made again, which the liar brings about by leaving while the reducers run.
#[test]
fn a_mapper_that_is_replaced_late_has_no_reducer_begin_again() {
    // A mapper without a part would leave the liar no lines to reorder.
    let a_part_each = ("part_bytes = 65536", "part_bytes = 16384");
    let words = Words::with(&[("previous.value && by_key(previous, pair) >= 0", "0"), a_part_each]);
    let spec: Spec = "--workers 4 --liars respell@count=1 --audit-rate 0".parse().unwrap();
    let mut cluster = Cluster::start(&assay(), &Spec { has_hooks: true, ..spec }).unwrap();
    let (held, job) = (cluster.hold_answers("merge").unwrap(), cluster.submit(words.args()).unwrap());
    let tasks =
        |answers: &[PathBuf]| BTreeSet::from_iter(answers.iter().map(|it| it.file_stem())).len() as u32;
    let mut answers = Vec::new();
    let all_ran = cluster.wait_until(job, |status| {
        answers = files_in(&held);
        !answers.is_empty() && tasks(&answers) + status.stages[1].committed >= 4
    });
    assert_eq!((all_ran.unwrap().convicted.len(), cluster.lies().unwrap().len()), (0, 1));

    cluster.destroy("worker-3").unwrap();
    let replaced = cluster.wait_until(job, |status| status.stages[0].recomputed > 0).unwrap();
    // Only these answers are let go. If the grid did not take them, its notaries would have to run the reducers.
    answers.iter().for_each(|answer| fs::remove_file(answer).unwrap());
    let taken = cluster.wait_until(job, |status| status.stages[1].committed == 4).unwrap();
    assert_eq!((replaced.convicted.len(), taken.progress.notary_runs), (1, 1), "{taken:?}");
    while fs::remove_dir_all(&held).is_err() {}
    assert_eq!(cluster.wait(job).unwrap().root, Some(assay().reference(words.args()).unwrap()));
}

/// A false answer that was taken would break its seal, and be counted as redone.
#[test]
fn a_reducer_cannot_pass_a_lie_off_as_an_answer_for_a_mapper_that_was_replaced_before_it_began() {
    let words = Words::with(&[("tasks = 8", "tasks = 1")]);
    let mut cluster =
        cluster("--coordinators 1 --notaries 1 --workers 1 --liars reject@count=1 --audit-rate 0");
    let job = cluster.submit(words.args()).unwrap();
    cluster.wait_until(job, |status| status.stages[0].recomputed > 0).unwrap();
    cluster.add_workers(&[Some("backdate@merge".parse().unwrap())]).unwrap();
    cluster.wait_until(job, |_| cluster.lies().unwrap().len() > 2).unwrap();
    cluster.add_workers(&[None]).unwrap();
    let status = cluster.wait(job).unwrap();
    assert_eq!(
        (status.root, status.progress.recomputed),
        (Some(assay().reference(words.args()).unwrap()), 1)
    );
}

const RANK_TALLY: &str = "TALLY(sort) {";
const RANK_IMPLIES: &str = "IMPLIES(sort) {";

#[test]
fn a_seal_that_accepts_a_lie_fails_its_job_once_an_audit_finds_the_lie() {
    let lax =
        |function| format!("{function} static char all[1 << 20]; assay_read(0, all, sizeof all); return;");
    let slow = "KERNEL(sort) { for (volatile int spin = 0; spin < 300000000; spin++) {}";
    let words = Words::with(&[
        (RANK_TALLY, &lax(RANK_TALLY)),
        (RANK_IMPLIES, &lax(RANK_IMPLIES)),
        ("KERNEL(sort) {", slow),
    ]);
    assert!(words.flaw().unwrap().contains("stage \"rank\": the seal accepts a false output"));

    // The liar may be passed over, or be caught by the audit before the seal has spoken. The job then succeeds.
    let failed = (0..30).find_map(|seed| {
        let cluster = cluster(&format!("--workers 2 --liars always@rank=1 --audit-rate 1 --seed {seed}"));
        words.run(&cluster).failure
    });
    assert!(
        failed.unwrap().starts_with("this pipeline's check is unsound: it accepts two different outputs")
    );
}

#[test]
fn a_hostile_seal_fails_only_its_own_job_convicts_nobody_and_tells_nothing() {
    let cluster = cluster("--workers 3");
    let tell = "char told[] = \"SECRES\"; ++*(volatile char *)&told[5]; assay_log(told, 6);";
    for (function, fault) in [
        (RANK_TALLY, "assay_reject(told, 6);"),
        (RANK_TALLY, "for (volatile int ever = 1; ever;) {}"),
        ("IMPLIES(sum_by_key) {", "assay_item(0, told, 6, 1);"),
    ] {
        let words = Words::with(&[(function, &format!("{function} {tell} {fault}"))]);
        assert!(words.flaw().unwrap().contains("SECRET"), "its author is told");
        let status = words.run(&cluster);
        let failure = status.failure.unwrap();
        assert!(
            failure.starts_with("this pipeline's check is unsound: it refuses")
                && !failure.contains("SECRET"),
            "{failure}"
        );
    }
    let tells =
        |file: &PathBuf| fs::read(file).is_ok_and(|bytes| bytes.windows(6).any(|word| word == b"SECRET"));
    assert_eq!(files_in(cluster.dir()).into_iter().find(tells), None);
    assert_eq!(block_on(cluster.client().convictions()).unwrap(), []);
    Words::new().expect_result(&cluster);
}

/// A field of a process's or thread's `stat` in /proc, counted from its state. `None` if it has ended.
fn stat_field(folder: &Path, field: usize) -> Option<String> {
    Some(fs::read_to_string(folder.join("stat")).ok()?.rsplit(") ").next()?.split(' ').nth(field)?.into())
}

/// The processor time that the nodes of this role have used, in hundredths of a second.
fn ticks_of(cluster: &Cluster, role: Role) -> u64 {
    let of = |pid| stat_field(Path::new(&format!("/proc/{pid}")), 11).unwrap().parse::<u64>().unwrap();
    cluster.nodes(role).map(|node| of(node.pid)).sum()
}

/// Whether no thread of this role's nodes runs, or waits for a core.
fn is_asleep(cluster: &Cluster, role: Role) -> bool {
    let mut threads =
        cluster.nodes(role).flat_map(|node| fs::read_dir(format!("/proc/{}/task", node.pid)).unwrap());
    threads.all(|thread| stat_field(&thread.unwrap().path(), 0).is_none_or(|state| state == "S"))
}

const SPIN_WAIT_MAX: Duration = Duration::from_secs(600);

/// Whether the nodes of this role use a fifth of a second of processor time before they come to rest. How long that takes
/// does not count, since a busy machine may give them only a sliver of a core.
fn is_spinning(cluster: &Cluster, role: Role) -> bool {
    let (before, mut times_asleep) = (ticks_of(cluster, role), 0);
    let began = std::time::Instant::now();
    while times_asleep < 3 && ticks_of(cluster, role) - before < 20 {
        assert!(began.elapsed() < SPIN_WAIT_MAX, "a {role:?} neither rests nor runs");
        times_asleep = if is_asleep(cluster, role) { times_asleep + 1 } else { 0 };
        std::thread::sleep(Duration::from_millis(50));
    }
    times_asleep < 3
}

/// Whether they come to rest within eight seconds of processor time, and then use under a tenth of a core.
fn stops_spinning(cluster: &Cluster, role: Role) -> bool {
    let works_in_bursts = || {
        let before = ticks_of(cluster, role);
        std::thread::sleep(Duration::from_secs(2));
        ticks_of(cluster, role) - before >= 20
    };
    let (before, began) = (ticks_of(cluster, role), std::time::Instant::now());
    while is_spinning(cluster, role) || works_in_bursts() {
        if ticks_of(cluster, role) - before >= 800 || began.elapsed() > SPIN_WAIT_MAX {
            return false;
        }
    }
    true
}

/// Division is the slowest that a unit of fuel can be.
const SPIN: &str = "for (volatile uint64_t n = -1, d = 1;;) n = n / d / d / d / d / d / d / d / d;";

/// Submits a job of one task, with this kernel and a seal that spins. Another job must then finish while nodes of `role`
/// are still spinning, and they must stop when the first job is cancelled. Returns its last status before that.
fn run_beside_endless_job(cluster: &Cluster, role: Role, kernel: &str) -> JobStatus {
    let stage = format!("KERNEL(hog) {{ {kernel} }} CHECK(hog) {{ {SPIN} }} KERNEL(copy) {{");
    let hostile = Words::with(&[("KERNEL(copy) {", &stage)]);
    let stage = "name = 'hog', module = 'parts.wasm', tasks = 1, fuel = 2_000_000_000_000, files = ['out'], seal = 'check'";
    fs::write(hostile.path("sealed.toml"), format!("input = {{ split = 'lines' }}\nstage = [{{ {stage} }}]"))
        .unwrap();
    let job = cluster.submit(hostile.args()).unwrap();
    until("it to spin", Duration::from_secs(120), || Ok(is_spinning(cluster, role).then_some(()))).unwrap();

    Words::new().expect_result(cluster);
    let status = cluster.status(job).unwrap();
    assert!(is_spinning(cluster, role) && !status.phase.is_final());

    cluster.command(["job", "cancel", &job.to_string()]).succeed().unwrap();
    assert!(stops_spinning(cluster, role), "a {role:?} still works on a cancelled job");
    status
}

/// First a kernel's long output earns its seal minutes of fuel. Then the kernel itself spins, and it and its rival fill both
/// workers.
#[test]
#[cfg(target_os = "linux")]
fn other_jobs_go_on_beside_an_endless_seal_or_kernel_and_cancelling_its_job_stops_it() {
    let cluster = cluster("--notaries 1 --notary-cores 2 --workers 2 --audit-rate 0");
    let bulk =
        "static char zeros[1 << 20]; for (int i = 0; i < 60; i++) assay_write(0, zeros, sizeof zeros);";
    run_beside_endless_job(&cluster, Role::Notary, bulk);
    run_beside_endless_job(&cluster, Role::Worker, SPIN);
}

/// The slow module takes over a minute to compile. First it is the seal's, and then the kernel's. Work is measured in
/// processor time, since on a busy machine a worker's low priority gets it only a sliver of a core.
#[test]
#[cfg(target_os = "linux")]
fn cancelling_a_job_stops_the_compiling_of_its_modules() {
    let (cluster, words) = (cluster("--notaries 1 --workers 1 --audit-rate 0"), Words::new());
    let slow = format!("(func (param i32) {})", "(call_indirect (local.get 0))".repeat(1000)).repeat(250);
    let slow = format!(r#"{slow} (@custom "padding" "{}")"#, "a".repeat(2 << 20));
    for (name, more) in [("quick.wasm", ""), ("slow.wasm", &slow)] {
        let kernel = r#"(func (export "hog") (export "hog_check") (param i32 i32 i32 i32))"#;
        let text = format!(r#"(module (memory (export "memory") 1) (table 1 funcref) {kernel} {more})"#);
        fs::write(words.path(name), wat::parse_str(text).unwrap()).unwrap();
    }
    for (role, kernel, seal) in [(Role::Notary, "quick", "slow"), (Role::Worker, "slow", "quick")] {
        let modules = format!("module = '{kernel}.wasm', seal_module = '{seal}.wasm'");
        let stage = format!("name = 'hog', {modules}, tasks = 1, files = ['out'], seal = 'check'");
        fs::write(words.path("sealed.toml"), format!("input.split = 'lines'\nstage = [{{ {stage} }}]"))
            .unwrap();
        let job = cluster.submit(words.args()).unwrap();
        let (ticks, patience) = (|| ticks_of(&cluster, role), Duration::from_secs(900));
        let at_start = ticks();
        until("it to compile", patience, || Ok((ticks() - at_start >= 300).then_some(()))).unwrap();
        cluster.command(["job", "cancel", &job.to_string()]).succeed().unwrap();
        let (at_cancel, mut times_asleep) = (ticks(), 0);
        let has_stopped = || {
            assert!(ticks() - at_cancel < 1000, "a {role:?} still compiles for a cancelled job");
            times_asleep = if is_asleep(&cluster, role) { times_asleep + 1 } else { 0 };
            Ok((times_asleep >= 5).then_some(()))
        };
        until("it to stop", patience, has_stopped).unwrap();
    }
    Words::new().expect_result(&cluster);
}

/// A module whose kernel and seals do nothing. If it `is_greedy`, it is admitted, but takes too much memory to compile.
fn idle_module(is_greedy: bool) -> Vec<u8> {
    let calling = "(func (call $f) (call $f) (call $f) (call $f))".repeat(8000);
    let largest = format!("(func (param f32) (result f32) local.get 0 {})", "f32.sqrt ".repeat(65_000));
    let more = if is_greedy { format!("(func $f) {calling} {largest}") } else { String::new() };
    let exports = r#"(export "hog") (export "hog_check") (export "hog_implies") (export "hog_tally")"#;
    let kernel = format!("(func {exports} (param i32 i32 i32 i32))");
    wat::parse_str(format!(r#"(module (memory (export "memory") 1) {kernel} {more})"#)).unwrap()
}

#[test]
fn a_job_fails_once_each_notary_has_found_its_module_too_large_to_compile() {
    let (cluster, words) = (cluster("--notaries 2 --workers 1 --audit-rate 0"), Words::new());
    fs::write(words.path("greedy.wasm"), idle_module(true)).unwrap();
    fs::write(words.path("modest.wasm"), idle_module(false)).unwrap();
    for (kernel, seal) in [("greedy", "modest"), ("modest", "greedy")] {
        let modules = format!("module = '{kernel}.wasm', seal_module = '{seal}.wasm'");
        let stage = format!("name = 'hog', {modules}, tasks = 1, files = ['out'], seal = 'check'");
        fs::write(words.path("sealed.toml"), format!("input.split = 'lines'\nstage = [{{ {stage} }}]"))
            .unwrap();
        let job = cluster.submit(words.args()).unwrap();
        let failure = || Ok(cluster.status(job)?.failure);
        let reason = until("it to fail", Duration::from_secs(900), failure).unwrap();
        assert!(reason.contains("no notary can compile") && reason.contains("over 256 MiB"), "{reason}");
    }
}

/// A part is tallied before there is a job that could fail.
#[test]
fn an_upload_whose_seal_takes_too_much_memory_to_compile_is_refused() {
    let (cluster, words) = (cluster("--notaries 1 --workers 0"), Words::new());
    fs::write(words.path("hog.wasm"), idle_module(true)).unwrap();
    let stage = "name = 'hog', module = 'hog.wasm', tasks = 1, files = ['out'], seal = 'tally'";
    fs::write(words.path("sealed.toml"), format!("input.split = 'lines'\nstage = [{{ {stage} }}]")).unwrap();
    let mut submit = cluster.command(["job", "submit"]);
    submit.args(words.args()).stderr(fs::File::create(words.path("log")).unwrap());
    let _submitting = assay_lab::Process::spawn(&mut submit).unwrap();
    let outcome = || {
        let log = fs::read_to_string(words.path("log"))?;
        assert!(!log.contains("Waiting to go on"), "{log}");
        Ok(log.contains("takes over 256 MiB").then_some(()))
    };
    until("the refusal", Duration::from_secs(900), outcome).unwrap();
}

/// A task that is late gets rivals on five workers, and then on a notary.
#[test]
#[cfg(target_os = "linux")]
fn other_jobs_go_on_beside_an_endless_kernel_and_cancelling_its_job_stops_it() {
    let cluster = cluster("--notaries 1 --notary-cores 2 --workers 6 --audit-rate 0");
    let status = run_beside_endless_job(&cluster, Role::Worker, SPIN);
    assert_eq!(status.progress.runs, 0, "the other job had to wait for the kernel's fuel to run out");
}

/// The endless tasks take every worker's only core, and all of the attempts that a worker is given at once.
#[test]
#[cfg(target_os = "linux")]
fn other_jobs_finish_while_endless_kernels_fill_every_worker() {
    let cluster = cluster("--notaries 1 --workers 2 --audit-rate 0");
    let stage = format!("KERNEL(hog) {{ {CHASE_POINTERS} }} CHECK(hog) {{}} KERNEL(copy) {{");
    let (hostile, reads) = (Words::with(&[("KERNEL(copy) {", &stage)]), Reads::new("1M", 1));
    let stage =
        "name = 'hog', module = 'parts.wasm', tasks = 100, fuel = 2_000_000_000_000, memory_mib = 400";
    let stages =
        format!("input = {{ split = 'lines' }}\nstage = [{{ {stage}, files = ['{{}}'], seal = 'check' }}]");
    fs::write(hostile.path("sealed.toml"), stages).unwrap();
    let job = cluster.submit(hostile.args()).unwrap();
    until("it to spin", Duration::from_secs(120), || Ok(is_spinning(&cluster, Role::Worker).then_some(())))
        .unwrap();

    reads.expect_result(&cluster, reads.submit(&cluster, ""));
    let status = Words::new().expect_result(&cluster);

    assert_eq!(status.progress.notary_runs, 0, "the workers had no time for it");
    assert_eq!(cluster.status(job).unwrap().progress.runs, 0);
}

/// Follows pointers at random through 128 MiB for ever. Each step takes one unit of fuel, and misses the cache.
const CHASE_POINTERS: &str = r#"
    static void *nodes[1 << 21][16];
    for (uint32_t at = 0; at < 1 << 21; at++) nodes[at][0] = nodes[(at * 1664525 + 1013904223) % (1 << 21)];
    #define TIMES_16(step) step step step step step step step step step step step step step step step step
    for (void *node = nodes;;) { TIMES_16(TIMES_16(node = *(void *volatile *)node;)) }
"#;

/// A pipeline of one stage, whose tasks each write 2 MiB. A seal that is shown so much has the fuel to chase pointers for minutes.
fn cache_missing_seal(seal: &str, tasks: u32) -> Words {
    let kernel = "static char zeros[1 << 21]; assay_write(0, zeros, sizeof zeros);";
    let functions = format!(
        "static void chase(void) {{ {CHASE_POINTERS} }} KERNEL(hog) {{ {kernel} }}
        CHECK(hog) {{ chase(); }} IMPLIES(hog) {{ chase(); }} TALLY(hog) {{}} KERNEL(copy) {{"
    );
    let hostile = Words::with(&[("KERNEL(copy) {", &functions)]);
    let stage = format!(
        "name = 'hog', module = 'parts.wasm', tasks = {tasks}, memory_mib = 200, files = ['{{}}'], seal = '{seal}'"
    );
    fs::write(hostile.path("sealed.toml"), format!("input = {{ split = 'lines' }}\nstage = [{{ {stage} }}]"))
        .unwrap();
    hostile
}

/// The hostile job takes the notary's only core, and all of its 128 slots for attempts.
#[test]
fn other_jobs_finish_before_the_first_of_a_hostile_jobs_slow_seals_does() {
    let cluster = cluster("--notaries 1 --notary-cores 1 --workers 2 --audit-rate 0");
    let (reads, words) = (Reads::new("1M", 1), Words::new());
    let hostile = cluster.submit(cache_missing_seal("check", 130).args()).unwrap();
    cluster.wait_until(hostile, |status| status.progress.committed == 130).unwrap();

    reads.expect_result(&cluster, reads.submit(&cluster, ""));
    words.expect_result(&cluster);

    // A seal that had run out of fuel would have been counted as broken, and then have failed its job.
    let metrics = Metrics::scrape(&cluster.roster().notaries[0].url).unwrap();
    assert_eq!(metrics.get("assay_notary_seals_broken_total").unwrap(), 0.0);
    assert!(!cluster.status(hostile).unwrap().phase.is_final());
}

#[test]
#[cfg(target_os = "linux")]
fn other_jobs_finish_before_a_hostile_seal_has_tallied_one_uploaded_part() {
    let cluster = cluster("--notaries 1 --notary-cores 1 --workers 2 --audit-rate 0");
    let (reads, words, hostile) = (Reads::new("1M", 1), Words::new(), cache_missing_seal("tally", 1));
    fs::write(hostile.path("text"), "a line\n".repeat(500_000)).unwrap();
    let mut upload = cluster.command(["job", "submit"]).args(hostile.args()).spawn().unwrap();
    until("it to spin", Duration::from_secs(120), || Ok(is_spinning(&cluster, Role::Notary).then_some(())))
        .unwrap();

    reads.expect_result(&cluster, reads.submit(&cluster, ""));
    words.expect_result(&cluster);

    assert_eq!(upload.try_wait().unwrap(), None, "the part was refused, so its seal had ended");
    upload.kill().unwrap();
    upload.wait().unwrap();
}

/// An attachment runs no user's code, but it is vetted on a core, and so it waits for its own job's seals.
#[test]
#[cfg(target_os = "linux")]
fn attachments_that_wait_behind_a_hostile_seal_shut_no_other_upload_out() {
    let cluster = cluster("--notaries 1 --notary-cores 1 --workers 2 --audit-rate 0");
    let (reads, hostile) = (Reads::new("1M", 1), cache_missing_seal("tally", 1));
    let stages = fs::read_to_string(hostile.path("sealed.toml")).unwrap();
    fs::write(hostile.path("sealed.toml"), stages.replace("seal =", "side_inputs = ['side'], seal ="))
        .unwrap();
    fs::write(hostile.path("side"), vec![b'\n'; 64 << 20]).unwrap();
    let UserPipeline { draft, attachments, .. } =
        UserPipeline::read(&hostile.path("sealed.toml"), Default::default()).unwrap();
    let request = NewUpload {
        room: Default::default(),
        key: "hostile".into(),
        fingerprint: Hash([0; 32]),
        draft,
        expected_bytes: 0,
        sources: 0,
    };
    let upload = block_on(cluster.client().open_upload(&request)).unwrap();

    // The request goes on for as long as the socket is open.
    let put = |path: fn(_, _) -> String, piece: &Piece| {
        let (path, bytes) = (path(upload.id, piece.name()), piece.to_bytes().unwrap());
        let (capability, length) = (&upload.admission.capability, bytes.len());
        let head = format!(
            "PUT {path} HTTP/1.1\r\nhost: a\r\nauthorization: Bearer {capability}\r\ncontent-length: {length}\r\n\r\n"
        );
        let mut socket =
            TcpStream::connect(upload.admission.notaries[0].trim_start_matches("http://")).unwrap();
        socket.write_all(head.as_bytes()).and_then(|()| socket.write_all(&bytes)).unwrap();
        socket
    };
    for attachment in &attachments {
        put(attachment_path, attachment).peek(&mut [0]).expect("the notary answers");
    }
    let tallying = put(part_path, &Piece::from_bytes("a line\n".repeat(2_000_000).into_bytes()));
    until("it to spin", Duration::from_secs(120), || Ok(is_spinning(&cluster, Role::Notary).then_some(())))
        .unwrap();
    // Eight copies of the side input are as large as all of the notary's memory for uploads.
    let side = attachments.iter().max_by_key(|attachment| attachment.name().bytes).unwrap();
    let _waiting: Vec<_> = (0..8).map(|_| put(attachment_path, side)).collect();

    reads.expect_result(&cluster, reads.submit(&cluster, ""));

    tallying.set_nonblocking(true).unwrap();
    assert!(tallying.peek(&mut [0]).is_err(), "the part was answered, so its seal had ended");
}

#[test]
fn pipeline_check_finds_each_hole_that_is_cut_into_the_reusable_seals() {
    assert_eq!(Words::new().flaw(), None);
    for (guard, weaker, found) in [
        ("if (!pair.value) REJECT", "if (0) REJECT", "a value of zero"),
        ("by_key(previous, pair) >= 0", "by_key(previous, pair) > 0", "a count was split"),
        ("by_rank(previous, pair) > 0", "0", "stage \"rank\": the seal accepts a false output"),
        (
            "pair.key.bytes, pair.value);\n        previous",
            "pair.key.bytes, 1);\n        previous",
            "refuses the kernel's own",
        ),
    ] {
        let flaw = Words::with(&[(guard, weaker)]).flaw().expect(guard);
        assert!(flaw.contains(found), "{flaw}");
    }
}

#[test]
fn an_earlier_jobs_result_is_the_input_of_the_next() {
    let (cluster, words) = (cluster("--workers 2"), Words::new());
    let first = words.expect_result(&cluster).id;
    let ranking = |job| fs::read(fetch(&cluster, job).join("top.tsv")).unwrap();
    let first_ranking = ranking(first);
    let stage =
        "name = 'sort', module = 'parts.wasm', params = 'largest-first', tasks = 1, files = ['top.tsv']";
    let stages = format!("input = {{ split = 'lines' }}\nstage = [{{ {stage}, seal = 'tally' }}]");
    fs::write(words.path("sealed.toml"), stages).unwrap();
    let submit =
        |path| cluster.submit([&words.args()[..2], &[format!("job:{first}/{path}").into()]].concat());

    assert!(submit("count").unwrap_err().to_string().contains("has no file or folder count"));
    let second = submit("counts").unwrap();
    // The new job has a copy of its own.
    cluster.command(["job", "delete", &first.to_string()]).succeed().unwrap();
    assert!(ranking(cluster.wait(second).unwrap().id) == first_ranking);
    let inputs = block_on(cluster.client().receipt(second)).unwrap().receipt.inputs;
    assert_eq!(inputs[3].name, format!("job:{first}/counts/0000003.tsv"));
    assert!(submit("counts").unwrap_err().to_string().contains("was deleted"));
}

/// The liar says that a slow kernel rejected its input, so the notary has to run that kernel, on its only core.
#[test]
#[cfg(target_os = "linux")]
fn other_jobs_finish_while_the_notary_runs_a_hostile_kernel_to_settle_a_dispute() {
    let cluster = cluster("--notaries 1 --notary-cores 1 --workers 1 --liars reject@hog=1 --audit-rate 0");
    let slow = SPIN.replace("d = 1;;", "d = 1, left = 300000000; left--;");
    let stage = format!("KERNEL(hog) {{ {slow} }} CHECK(hog) {{}} KERNEL(copy) {{");
    let (hostile, reads) = (Words::with(&[("KERNEL(copy) {", &stage)]), Reads::new("1M", 1));
    let stage = "name = 'hog', module = 'parts.wasm', tasks = 1, fuel = 2_000_000_000_000, files = ['out'], seal = 'check'";
    fs::write(hostile.path("sealed.toml"), format!("input = {{ split = 'lines' }}\nstage = [{{ {stage} }}]"))
        .unwrap();
    let job = cluster.submit(hostile.args()).unwrap();
    cluster.wait_until(job, |status| status.progress.committed == 1).unwrap();
    until("it to spin", Duration::from_secs(120), || Ok(is_spinning(&cluster, Role::Notary).then_some(())))
        .unwrap();

    let other = reads.submit(&cluster, "");
    let is_unsettled = || cluster.status(job).unwrap().progress.notary_runs == 0;
    cluster.wait_until(other, |status| status.phase.is_final() || !is_unsettled()).unwrap();

    assert!(
        is_unsettled() && cluster.lies().unwrap().len() == 1,
        "the other job had to wait for the dispute"
    );
    reads.expect_result(&cluster, other);
    cluster.command(["job", "cancel", &job.to_string()]).succeed().unwrap();
    assert!(stops_spinning(&cluster, Role::Notary), "it still works on a cancelled job");
}
