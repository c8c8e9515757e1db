//! Existing programs as kernels, and heavy ones. Each example's script builds one, and holds its output against the native program's.

use std::process::Command;

use super::{
    pipelines::BUILD,
    volunteer::{Pc, await_cores},
    *,
};

fn run_example(name: &str) -> String {
    let script = format!("{}/../../../examples/{name}/run", env!("CARGO_MANIFEST_DIR"));
    Command::new(script).env("ASSAY", assay().path()).succeed().unwrap()
}

#[test]
fn minimap2_among_liars_aligns_as_the_native_program_does() {
    let report = run_example("minimap2");
    assert!(report.contains("All 5642 alignments equal") && !report.contains("; 0 liars"), "{report}");
}

#[test]
fn the_template_for_assembly_gives_the_native_contigs_among_liars() {
    assert!(run_example("assemble").contains(r#""samples_equal":6"#));
}

#[test]
fn two_stages_of_seqtk_equal_the_native_pipe() {
    assert!(run_example("seqtk").contains("All 3366 reads equal"));
}

/// Prodigal appends so. Its first port passed every check, and had lost most of each line.
#[test]
fn a_port_that_appends_with_sprintf_writes_what_it_does_with_glibc() {
    let dir = tempfile::tempdir().unwrap();
    let source = r#"#include <stdio.h>
        int main(void) { static char text[9000]; for (int n = 0; n < 999; n++) sprintf(text, "%s%d,", text, n); puts(text); }"#;
    fs::write(dir.path().join("port.c"), source).unwrap();
    fs::write(
        dir.path().join("port.toml"),
        "stage = [{ name = 'a', command = ['port.wasm'], tasks = 1, files = ['out'] }]",
    )
    .unwrap();
    let build = r#"(. "$0/debian.sh") && "$0/cc" port.c -o port.wasm"#;
    let sdk = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../sdk/wasi");
    Command::new("bash").args(["-c", build, sdk]).current_dir(&dir).succeed().unwrap();
    assay()
        .command("reference --pipeline port.toml --out result".split(' '))
        .current_dir(&dir)
        .succeed()
        .unwrap();
    let expected: String = (0..999).map(|n| format!("{n},")).collect();
    assert_eq!(fs::read_to_string(dir.path().join("result/out")).unwrap(), expected + "\n");
}

#[test]
fn a_heavy_job_needs_the_operators_leave_and_waits_for_a_volunteer_who_offers_enough() {
    let (cluster, dir) = (cluster("--workers 2 --audit-rate 0"), tempfile::tempdir().unwrap());
    // Only the ends of 3 GiB are touched, so the test needs little memory.
    let source = r#"#include "assay.h"
        KERNEL(far) { __builtin_wasm_memory_grow(0, 3 << 14); *(char *)(3u << 30) = 7; assay_write(0, (char *)(3u << 30), 1); }
        CHECK(far) { char byte = 0; if (assay_read(OUTPUT(0), &byte, 1) != 1 || byte != 7) REJECT("it is not 7"); }"#;
    let stage = "name = 'far', module = 'far.wasm', tasks = 1, files = ['out'], seal = 'check'";
    let limits = "fuel = 14_400_000_000_000, memory_mib = 4096";
    fs::write(dir.path().join("far.c"), source).unwrap();
    fs::write(
        dir.path().join("far.toml"),
        format!("input.split = 'lines'\nstage = [{{ {stage}, {limits} }}]"),
    )
    .unwrap();
    Command::new(BUILD).arg(dir.path().join("far.c")).succeed().unwrap();
    let token = cluster.command(["token", "create", "ada"]).succeed().unwrap();
    let submit = || {
        let mut submit = cluster.command("job submit --pipeline far.toml far.c".split(' '));
        submit.env("ASSAY_TOKEN", token.trim()).current_dir(&dir).succeed()
    };

    assert!(submit().unwrap_err().to_string().contains("--heavy-tasks yes"));
    cluster.command("quota set ada --heavy-tasks yes".split(' ')).succeed().unwrap();
    let job = submit().unwrap().trim().parse().unwrap();

    let pc = Pc::join(&cluster, "ann", "worker run --long-tasks yes");
    await_cores(&cluster, 3);
    let waiting = cluster.wait_until(job, |status| status.activity.missing_program.is_some()).unwrap();
    assert!(
        waiting.activity.warnings().concat().contains("long tasks of 4 GiB") && waiting.progress.runs == 0,
        "{waiting:?}"
    );

    pc.tell("set --memory 9GB").unwrap();
    let status = cluster.wait(job).unwrap();
    assert_eq!((status.progress.runs, status.progress.notary_runs), (1, 0), "{status:?}");
    assert_eq!(fs::read(fetch(&cluster, job).join("out")).unwrap(), [7]);
}

#[test]
fn scratch_files_go_to_a_pc_with_the_room_and_a_kill_leaves_none_behind() {
    let (cluster, dir) = (cluster("--workers 0 --audit-rate 0"), tempfile::tempdir().unwrap());
    // It writes 40 MB and reads them back, as often as `{rounds}` says.
    let source = r#"#include <stdio.h>
        #include <stdlib.h>
        int main(int argc, char **argv) {
            FILE *file = tmpfile();
            unsigned sum;
            for (int rounds = atoi(argv[1]); rounds--;) {
                rewind(file), sum = 0;
                for (int n = 0; n < 10000000; n++) putw(n, file);
                rewind(file);
                for (int n = 0; n < 10000000; n++) sum += getw(file);
            }
            putw(sum, stdout);
        }"#;
    let seal = r#"#include "assay.h"
        CHECK(sum) { uint32_t sum = 0; assay_read(OUTPUT(0), &sum, 4); if (sum != (uint32_t)49999995000000) REJECT("wrong"); }"#;
    fs::write(dir.path().join("sum.c"), source).unwrap();
    fs::write(dir.path().join("seal.c"), seal).unwrap();
    Command::new(BUILD).arg(dir.path().join("seal.c")).succeed().unwrap();
    let cc = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../sdk/wasi/cc");
    Command::new(cc).args(["sum.c", "-o", "sum.wasm"]).current_dir(&dir).succeed().unwrap();
    let submit = |rounds: u32| {
        let stage = format!("name = 'sum', command = ['sum.wasm', '{rounds}'], tasks = 1, files = ['out']");
        let keys = "seal = 'check', seal_module = 'seal.wasm', scratch_mib = 1500, fuel = 2_000_000_000_000";
        fs::write(dir.path().join("sum.toml"), format!("stage = [{{ {stage}, {keys} }}]")).unwrap();
        let mut submit = cluster.command("job submit --pipeline sum.toml".split(' '));
        submit.current_dir(&dir).succeed().unwrap().trim().parse().unwrap()
    };
    let small = Pc::join(&cluster, "ann", "worker run --disk 1GB");
    let mut large = Pc::join(&cluster, "bob", "worker run --disk 2GB");
    await_cores(&cluster, 2);

    let job = submit(1);
    let status = cluster.wait(job).unwrap();
    assert_eq!(status.progress.notary_runs, 0, "{status:?}");
    assert_eq!(
        fs::read(fetch(&cluster, job).join("out")).unwrap(),
        (49_999_995_000_000u64 as u32).to_le_bytes()
    );
    assert!(!small.log().contains("disk limit"), "{}", small.log());

    submit(1000);
    large.await_status(|status| status["disk_bytes"].as_u64() >= Some(1500 << 20));
    large.process.kill();
    assert_eq!(fs::read_dir(large.dir.join("scratch")).unwrap().count(), 0);
}
