//! Commands that have scratch files.

use std::{
    io,
    path::Path,
    process::Command,
    sync::atomic::{AtomicU64, Ordering::Relaxed},
};

use assay_sandbox::{PLAIN_VERSION, VERSION};

use super::{commands::CC, *};

/// A command with the side input `data/side`, two outputs, and the extra `keys`. Its argument is the task's index.
fn build(source: &str, keys: &str) -> UserPipeline {
    let dir = tempfile::tempdir().unwrap();
    let stage = "name = 'c'\ncommand = ['m.wasm', '{task}']\nside_inputs = ['data/side']\ntasks = 9";
    let stages = format!("[[stage]]\n{stage}\nfiles = ['a{{}}', 'b{{}}']\n{keys}");
    fs::create_dir(dir.path().join("data")).unwrap();
    for (name, text) in [("m.c", source), ("p.toml", &stages), ("data/side", "0123456789")] {
        fs::write(dir.path().join(name), text).unwrap();
    }
    assert!(
        Command::new(CC).args(["-w", "m.c", "-o", "m.wasm"]).current_dir(&dir).status().unwrap().success()
    );
    UserPipeline::read(&dir.path().join("p.toml"), Risk::default()).unwrap()
}

fn with_main(body: &str, keys: &str) -> UserPipeline {
    let headers = ["dirent", "errno", "fcntl", "stdio", "stdlib", "string", "sys/stat", "unistd"];
    let headers = headers.map(|name| format!("#include <{name}.h>\n")).concat();
    build(
        &format!(
            "{headers} static char block[1 << 20]; int main(int c, char **v) {{ int task = atoi(v[1]); {body} }}"
        ),
        keys,
    )
}

/// The task's outputs, with a `|` between them.
fn run_on(scratch: Scratch, program: &dyn Program, task: u32) -> Result<Vec<u8>, Fault> {
    let mut outputs = vec![Vec::new(); 2];
    program.run(TaskId::new(0, task), &[], &mut outputs, &Workspace { memory_bytes: 1 << 30, scratch })?;
    Ok(outputs.join(&b'|'))
}

fn run_task(program: &dyn Program, task: u32) -> Result<Vec<u8>, Fault> {
    let dir = tempfile::tempdir().unwrap();
    let outcome = run_on(Scratch::unlimited(dir.path()), program, task);
    assert!(is_empty(dir.path()));
    outcome
}

fn is_empty(dir: &Path) -> bool {
    fs::read_dir(dir).unwrap().next().is_none()
}

fn text(body: &str) -> String {
    String::from_utf8(run_task(&*load(&with_main(body, "scratch_mib = 64")), 0).unwrap()).unwrap()
}

#[cfg(target_os = "linux")]
#[test]
fn random_calls_are_answered_as_linux_answers_them() {
    let (source, dir) = (include_str!("scratch/random_calls.c"), tempfile::tempdir().unwrap());
    fs::write(dir.path().join("m.c"), source).unwrap();
    assert!(Command::new("cc").args(["-O1", "m.c"]).current_dir(&dir).status().unwrap().success());
    let program = load(&build(source, "scratch_mib = 256"));
    for seed in 0..9 {
        let work = tempfile::tempdir().unwrap();
        let native = Command::new(dir.path().join("a.out")).arg(seed.to_string()).current_dir(&work).output();
        let native = String::from_utf8(native.unwrap().stdout).unwrap() + "|";
        let ours = String::from_utf8(run_task(&*program, seed).unwrap()).unwrap();
        assert_eq!((native.lines().count(), ours.lines().count()), (4001, 4001));
        let difference = native.lines().zip(ours.lines()).enumerate().find(|(_, (a, b))| a != b);
        assert_eq!(difference, None, "seed {seed}");
    }
}

#[test]
fn a_folder_is_listed_in_the_order_of_making_even_while_it_is_emptied() {
    let body = r#"
        struct dirent *entry;
        struct stat status;
        for (char *name = "zAa"; *name; name++) close(creat((char[]){*name, 0}, 0600));
        for (DIR *root = opendir("/"); (entry = readdir(root));) printf("%s ", entry->d_name);
        stat("z", &status), printf("%lld ", (long long)status.st_mtime);
        for (int n = 0; n < 999; n++) sprintf(block, "tmp/a-rather-long-name-%d", n), close(creat(block, 0600));
        DIR *tmp = opendir("tmp");
        int removed = 0;
        while ((entry = readdir(tmp))) removed += !unlinkat(dirfd(tmp), entry->d_name, 0);
        printf("%d", removed);"#;
    assert_eq!(text(body), ". .. dev out data tmp z A a 0 999|");
}

#[test]
fn no_path_leads_to_a_file_of_the_hosts_or_changes_a_side_input() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("thesis"), "mine").unwrap();
    let body = format!(
        r#"
        char *hosts[] = {{"thesis", "../thesis", "{}/thesis", "/tmp/../../../etc/passwd"}};
        for (int n = 0; n < 4; n++) printf("%d", open(hosts[n], O_RDONLY) < 0 && errno == ENOENT);
        write(creat("../../thesis", 0600), "new", 3), write(creat("data/side.index", 0600), "i", 1);
        printf(" %d%d", symlink("/etc", "link"), link("thesis", "link"));
        printf(" %d%d%d", open("tmp/../data/side", O_WRONLY), unlink("tmp/../data/side"), rename("data", "moved"));
        printf("%d%d%d ", rename("thesis", "data/side"), creat("/out/2", 0600), creat("/dev/sda", 0600));
        chdir("/tmp");
        char *own[] = {{"/thesis", "../data/side", "../data/side.index"}};
        for (int n = 0; n < 3; n++) printf("%.*s ", (int)read(open(own[n], O_RDONLY), block, 99), block);"#,
        dir.path().display()
    );
    let output = run_on(Scratch::unlimited(dir.path()), &*load(&with_main(&body, "scratch_mib = 1")), 0);
    assert_eq!(String::from_utf8(output.unwrap()).unwrap(), "1111 -1-1 -1-1-1-1-1-1 new 0123456789 i |");
    assert_eq!(fs::read(dir.path().join("thesis")).unwrap(), b"mine");
    assert_eq!(fs::read_dir(&dir).unwrap().count(), 1);
}

#[test]
fn temporary_files_work_and_one_can_be_renamed_to_an_output() {
    let body = r#"
        char folder[] = "/tmp/XXXXXX", file[] = "part.XXXXXX";
        FILE *nameless = tmpfile(), *whole = fdopen(mkstemp(file), "w");
        fputs("kept", nameless), rewind(nameless), printf("%s %s %s", fgets(block, 9, nameless), mkdtemp(folder), file);
        fputs("? body", whole), rewind(whole), fputs("1", whole), fseek(whole, 0, SEEK_END), fputs(" end", whole);
        return rename(file, "/out/1") || fclose(whole) || !access(file, F_OK);"#;
    assert_eq!(text(body), "kept /tmp/aaaaac part.aaaaab|1 body end");
}

#[test]
fn the_limit_is_exact_and_passing_it_cannot_go_unnoticed() {
    let body = r#"
        int most = (1 << 20) - 16384, fd = creat("a", 0600);
        for (int n = 0; n < 9; n++) write(fd, block, most), unlink("a"), close(fd), fd = creat("a", 0600);
        if (task == 1) write(fd, block, most + 1);
        if (task == 2) ftruncate(fd, 1ll << 62);
        if (task == 3) pwrite(fd, block, 1, 1ll << 62);
        if (task == 4) write(fd, block, most), unlink("a"), creat("b", 0600);
        if (task == 5) for (;;) sprintf(block, "%d", task++), mkdir(block, 0700);"#;
    let program = load(&with_main(body, "scratch_mib = 1"));
    run_task(&*program, 0).unwrap();
    (1..=5).for_each(|task| assert_rejected(run_task(&*program, task), "over 1 MiB of scratch files"));
}

#[test]
fn a_hosts_full_disk_is_its_own_fault_and_the_whole_limit_counts_against_its_quota() {
    let body = "int fd = creat(\"a\", 0600); for (int n = 0; n < 6; n++) write(fd, block, sizeof block);";
    let (program, dir) = (load(&with_main(body, "scratch_mib = 9")), tempfile::tempdir().unwrap());
    let run_with = |leases_max: u64| {
        let (leases, path) = (AtomicU64::new(0), dir.path().to_owned());
        let lease = move |bytes| {
            let earlier = leases.fetch_add(1, Relaxed);
            assert!(earlier > 0 || bytes == 9 << 20);
            // Windows shows a file that it will delete when the process ends.
            assert!(cfg!(windows) || is_empty(&path), "a kill now would leave something behind");
            if earlier < leases_max { Ok(()) } else { Err(io::ErrorKind::StorageFull.into()) }
        };
        run_on(Scratch::limited(dir.path(), lease), &*program, 0)
    };
    run_with(u64::MAX).unwrap();
    for leases_max in [0, 100] {
        assert!(
            matches!(run_with(leases_max), Err(Fault::Local(it)) if it.kind() == io::ErrorKind::StorageFull)
        );
    }
}

/// If this fails, old and new builds would convict each other: raise `VERSION`, then the figure.
#[test]
fn scratch_files_cost_the_fuel_that_they_always_have() {
    let more = r#"(import "wasi_snapshot_preview1" "path_open"
            (func $open (param i32 i32 i32 i32 i32 i64 i64 i32 i32) (result i32)))
        (import "wasi_snapshot_preview1" "fd_pwrite" (func $pwrite (param i32 i32 i32 i64 i32) (result i32)))
        (data (i32.const 0) "a\00\00\00" "\00\00\00\00\00\00\0f\00")"#;
    let write = |mib: u64| {
        format!(
            "(drop (call $pwrite (i32.const 4) (i32.const 4) (i32.const 1) (i64.const {}) (i32.const 16)))",
            mib << 20
        )
    };
    let body = format!(
        "(drop (call $open (i32.const 3) (i32.const 0) (i32.const 0) (i32.const 1) (i32.const 1) (i64.const -1)
            (i64.const 0) (i32.const 0) (i32.const 16))) {} (call $write (i32.const 0) (i32.const 0) (i32.const 1))",
        [0, 1, 0, 2, 3, 1].map(write).concat()
    );
    let with = |fuel: u64| run(&format!("scratch_mib = 9\nfuel = {fuel}"), &module(&body, more), &[]);
    const ENOUGH: u64 = 18_139_292;
    assert_eq!(with(ENOUGH).unwrap(), b"a");
    assert_rejected(with(ENOUGH - 1), "fuel");
}

#[test]
fn only_a_job_with_scratch_files_needs_the_new_version_and_it_cannot_claim_the_old() {
    let with = |keys: &str| read(&format!("{ONE_STAGE}{keys}"), &module("", ""));
    assert_eq!(with("").unwrap().draft.program.version, PLAIN_VERSION);
    let mut user = with("scratch_mib = 3").unwrap();
    assert_eq!((user.draft.program.version, user.draft.program.scratch_bytes()), (VERSION, vec![3 << 20]));
    user.draft.program.version = PLAIN_VERSION;
    assert!(Sandbox::default().validate(&user.draft, &[]).is_err());
    assert!(with("scratch_mib = 16385").err().unwrap().cause.contains("scratch_mib is over 16384"));
}
