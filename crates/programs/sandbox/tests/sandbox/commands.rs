//! WASI commands, written in C and built with a real C library.

use std::process::Command;

use rand::{SeedableRng, rngs::StdRng, seq::IndexedRandom};

use super::*;

pub const CC: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../sdk/wasi/cc");

/// Runs task 1 of 2 of a command whose `main` does `body`. It has the side input `data/side`, and two outputs.
fn run_c(body: &str, inputs: &[&[u8]]) -> Result<Vec<String>, Fault> {
    run_built(&[], ("", body), inputs, assay_sandbox::VERSION)
}

/// As [`run_c`], with flags for the compiler, `functions` beside `main`, and a version of the sandbox.
fn run_built(
    flags: &[&str],
    (functions, body): (&str, &str),
    inputs: &[&[u8]],
    version: u32,
) -> Result<Vec<String>, Fault> {
    let dir = tempfile::tempdir().unwrap();
    let headers = ["errno", "fcntl", "math", "pthread", "stdio", "stdlib", "sys/stat", "time", "unistd"];
    let headers = headers.map(|name| format!("#include <{name}.h>\n")).concat();
    let stage =
        "name = 'c', command = ['m.wasm', 'two words', '{task}/{tasks}'], side_inputs = ['data/side']";
    let stages =
        format!("input.split = 'lines'\nstage = [{{ {stage}, tasks = 2, files = ['a{{}}', 'b{{}}'] }}]");
    fs::create_dir(dir.path().join("data")).unwrap();
    let source = format!("{headers} {functions} int main(int argc, char **argv) {{ {body} }}");
    for (name, text) in [("m.c", &*source), ("p.toml", &stages), ("data/side", "0123456789")] {
        fs::write(dir.path().join(name), text).unwrap();
    }
    assert!(
        Command::new(CC)
            .args(flags)
            .args(["m.c", "-o", "m.wasm"])
            .current_dir(&dir)
            .status()
            .unwrap()
            .success()
    );

    let mut user = UserPipeline::read(&dir.path().join("p.toml"), Risk::default()).unwrap();
    user.draft.program.version = version;
    let inputs: Vec<_> = inputs.iter().map(|input| Piece::from_bytes(input.to_vec())).collect();
    let workspace = Workspace { memory_bytes: 1 << 30, scratch: Scratch::unlimited("") };
    let mut outputs = vec![Vec::new(); 2];
    load(&user).run(TaskId::new(0, 1), &inputs, &mut outputs, &workspace)?;
    Ok(outputs.into_iter().map(|output| String::from_utf8(output).unwrap()).collect())
}

#[test]
fn a_command_has_arguments_and_reads_all_inputs_as_one_that_it_can_rewind() {
    let body = r#"
        while (*argv) printf("[%s]", *argv++);
        printf("%s ", getenv("ASSAY_TASK"));
        for (int c; (c = getchar()) != EOF;) putchar(c);
        fseek(stdin, -4, SEEK_END), putchar(getchar());
        putchar(fgetc(fopen("/dev/stdin", "r")));"#;
    assert_eq!(run_c(body, &[b"abc", b"", b"def"]).unwrap(), ["[m][two words][1/2]1 abcdefca", ""]);
}

#[test]
fn a_command_can_open_its_side_inputs_and_outputs_and_nothing_else() {
    let body = r#"
        char text[9] = {0};
        struct stat status;
        stat("./data/side", &status), pread(open("/data/side", O_RDONLY), text, 8, 7);
        FILE *out = fopen("/out/1", "w");
        fprintf(out, "%lld %s", status.st_size, text), fflush(out);
        printf("%d", fseek(out, 0, SEEK_SET) == -1 && errno == ESPIPE);
        const char *missing[] = {"/etc/passwd", "../p.toml", "p.toml", "/proc/self/maps", "/out/2"};
        for (int i = 0; i < 5; i++) printf("%d", !fopen(missing[i], "r") && errno == ENOENT);
        printf("%d", !fopen("new", "w") && errno == EROFS);
        printf("%d", !fopen("data/side", "a") && errno == EROFS);
        printf("%d", mkdir("folder", 0777) == -1 && errno == ENOSYS);
        while (open("data/side", O_RDONLY) >= 0) {}
        printf("%d", errno == EMFILE);"#;
    assert_eq!(run_c(body, &[]).unwrap(), ["1111111111", "10 789"]);
}

#[test]
fn a_command_that_tries_to_rewrite_an_output_is_rejected() {
    let then = |deed: &str| {
        format!(r#"FILE *out = fopen("/out/1", "w"); fputs("old", out), {deed}, fputs("new", out);"#)
    };
    let (rewind, reopen) = ("rewind(out)", r#"fclose(out), out = fopen("/out/1", "w")"#);
    for deed in [rewind, reopen] {
        assert_rejected(run_c(&then(deed), &[]).map(|_| Vec::new()), "/out/1, which can only be appended to");
        // Otherwise the upgrade would convict whoever ran such a task before it.
        assert_eq!(run_built(&[], ("", &then(deed)), &[], 6).unwrap()[1], "oldnew");
    }
    assert_eq!(run_c(&then(r#"fclose(out), out = fopen("/out/1", "a")"#), &[]).unwrap()[1], "oldnew");
    for deed in [
        r#"fflush(out), pwrite(fileno(out), "x", 1, 0)"#,
        r#"fflush(out), getc(fopen("/out/1", "r"))"#,
        r#"fflush(out), write(open("/out/1", O_WRONLY), "x", 1)"#,
        "fflush(out), ftruncate(fileno(out), 1)",
        "fflush(out), posix_fallocate(fileno(out), 0, 99)",
        r#"fflush(out), remove("/out/1")"#,
        r#"remove("/out/1")"#,
        r#"fflush(out), open("/out/1", O_WRONLY | O_TRUNC | O_APPEND)"#,
    ] {
        assert_rejected(run_c(&then(deed), &[]).map(|_| Vec::new()), "/out/1, which can only be appended to");
    }
    let header_if_empty = r#"for (int i = 0; i < 2; i++) {
        FILE *out = fopen("/out/1", "a");
        fseek(out, 0, SEEK_END), fputs(ftell(out) ? "row " : "head row ", out), fclose(out);
    }"#;
    assert_eq!(run_c(header_if_empty, &[]).unwrap()[1], "head row row ");
    let only_if_new = r#"for (int i = 0; i < 2; i++)
        if (access("/out/1", F_OK) && !fopen("/out/1", "r")) write(open("/out/1", O_WRONLY | O_CREAT), "once", 4);"#;
    assert_eq!(run_c(only_if_new, &[]).unwrap()[1], "once");
    let at_the_end = r#"fclose(out), out = fopen("/out/1", "r+"), fseek(out, 0, SEEK_END)"#;
    assert_eq!(run_c(&then(at_the_end), &[]).unwrap()[1], "oldnew");
    let as_a_pipe = r#"printf("a"), rewind(stdout), freopen("/dev/stdout", "w", stdout), printf("b");"#;
    assert_eq!(run_c(as_a_pipe, &[]).unwrap()[0], "ab");
}

#[test]
fn every_way_to_ask_whether_the_standard_output_is_a_file_gets_a_pipes_answer() {
    let body = r#"struct stat by_number, by_name, of_file;
        printf("head "), fflush(stdout), fstat(1, &by_number), stat("/dev/stdout", &by_name);
        fstat(fileno(fopen("/out/1", "w")), &of_file);
        printf("%d%d%d ", S_ISREG(by_number.st_mode), S_ISREG(by_name.st_mode), S_ISREG(of_file.st_mode));
        printf("%d %d %d ", (int)by_number.st_size, isatty(1), (int)lseek(1, 0, SEEK_CUR));
        printf("%d %d", (int)ftell(stdout), fseek(fopen("/dev/stdout", "a"), 0, SEEK_END));"#;
    assert_eq!(run_c(body, &[]).unwrap()[0], "head 001 0 0 -1 -1 -1");
    // Otherwise the upgrade would convict whoever ran such a task before it.
    assert_eq!(run_built(&[], ("", body), &[], 6).unwrap()[0], "head 111 0 0 5 15 0");
}

#[test]
fn every_way_to_ask_whether_an_output_is_new_gets_the_native_answer() {
    for body in [
        r#"FILE *f = fopen("/out/1", "w"); fputs("head ", f), fclose(f);
            f = fopen("/out/1", "a"), fputs(ftell(f) ? "row" : "head row", f);"#,
        r#"FILE *f = fopen("/out/1", "r+"); if (!f) fputs("head ", f = fopen("/out/1", "w")); fputs("row", f);"#,
        r#"fclose(fopen("/out/1", "a")), remove("/out/1"); FILE *f = fopen("/out/1", "wx"); if (f) fputs("head row", f);"#,
        r#"FILE *f = fopen("/out/1", "w"); fputs("head ", f), fclose(f), fputs("row", fdopen(open("/out/1", O_WRONLY), "a"));"#,
    ] {
        assert_eq!(run_c(body, &[]).unwrap()[1], "head row", "{body}");
    }
}

#[test]
fn a_command_that_only_appends_gets_the_native_answers() {
    let append = r#"FILE *h = fopen("/out/1", "w"); fputs("head ", h), fclose(h);
        int f = open("/out/1", O_WRONLY | O_APPEND);"#;
    for (body, natively) in [
        (r#"fcntl(f, F_SETFL, fcntl(f, F_GETFL) | O_NONBLOCK), write(f, "row", 3);"#, "head row"),
        (r#"for (int i = 0; i < 2; i++) dprintf(f, "%d", (int)lseek(f, 0, SEEK_CUR));"#, "head 06"),
        (r#"dprintf(f, "%d", (int)lseek(f, 2, SEEK_SET));"#, "head 2"),
        (r#"h = fopen("/out/1", "a"), rewind(h), fprintf(h, "%ld", ftell(h));"#, "head 0"),
        (r#"freopen("/out/1", "a", stdout), printf("%ld", ftell(stdout));"#, "head 5"),
        (r#"dprintf(f, "%d", ftruncate(f, 5));"#, "head 0"),
    ] {
        assert_eq!(run_c(&format!("{append} {body}"), &[]).unwrap()[1], natively, "{body}");
    }
    let removals = r#"printf("%d", unlink("/out/1") && errno == ENOENT);
        fclose(fopen("/out/1", "w")), printf("%d", unlink("/out/1"));"#;
    assert_eq!(run_c(removals, &[]).unwrap()[0], "10");
}

#[test]
fn sprintf_appends_to_its_own_buffer_in_c_and_in_cpp() {
    let body =
        r#"char text[99] = "gene"; for (int i = 1; i < 4; i++) sprintf(text, "%s;%d", text, i); puts(text);"#;
    for language in ["c", "c++"] {
        let output = run_built(&["-x", language], ("", body), &[], assay_sandbox::VERSION);
        assert_eq!(output.unwrap()[0], "gene;1;2;3\n");
    }
}

#[test]
fn getopt_reads_the_options_after_a_name_unless_it_is_told_not_to_or_is_the_programs_own() {
    let run = |functions, options: &str| {
        let body = format!(
            r#"char *words[] = {{"tool", "a", "-vq", "30", "-", "-v", "--", "-b", 0}};
            for (int letter; (letter = getopt(8, words, "{options}")) != -1;) printf("%c%s ", letter, letter == 'q' ? optarg : "");
            while (optind < 8) printf("[%s]", words[optind++]);"#
        );
        run_built(&[], (functions, &body), &[], assay_sandbox::VERSION).unwrap().remove(0)
    };
    assert_eq!(run("", "vq:"), "v q30 v [a][-][-b]");
    let own = "int optind = 1; char *optarg; int getopt(int n, char *const *w, const char *o) { return w[optind][0] == '-' ? w[optind++][1] : -1; }";
    for unread in [run("", "+vq:"), run(own, "vq:")] {
        assert_eq!(unread, "[a][-vq][30][-][-v][--][-b]");
    }
}

#[test]
fn optind_is_the_word_after_an_option_and_starts_at_one_even_if_getopt_is_never_called() {
    let run = |body| run_built(&[], ("", body), &[], assay_sandbox::VERSION).unwrap().remove(0);
    let two_values = r#"char *words[] = {"tool", "a", "-r", "20", "30", "b", "-r", "4", "5", 0};
        while (getopt(9, words, "r:") == 'r') printf("%s-%s ", optarg, words[optind]), optind++;
        while (optind < 9) printf("[%s]", words[optind++]);"#;
    assert_eq!(run(two_values), "20-30 4-5 [a][b]");
    assert_eq!(run(r#"printf("%d", optind);"#), "1");
}

#[test]
fn a_thread_that_would_go_on_after_pthread_exit_fails_its_task() {
    let functions = r#"void *leave(void *with) { pthread_exit(with); }
        void *go_on(void *with) { leave(with), puts("too far"); return 0; }
        void *hand_on(void *with) { void *result = leave(with); puts("too far"); return result; }
        void *recur(void *with) { if (!with) pthread_exit("done"); with = recur(0); puts("too far"); return with; }"#;
    let run = |start: &str| {
        let body = format!(
            r#"pthread_t thread; void *result;
            pthread_create(&thread, 0, {start}, "done"), pthread_join(thread, &result), puts(result);"#
        );
        run_built(&[], (functions, &body), &[], assay_sandbox::VERSION)
    };
    for start in ["leave", "(void *(*)(void *))&leave"] {
        assert_eq!(run(start).unwrap()[0], "done\n");
    }
    for start in ["go_on", "hand_on", "recur", "argc ? hand_on : leave"] {
        assert_rejected(run(start).map(|_| Vec::new()), "go on after pthread_exit");
    }
}

#[test]
fn a_method_with_the_name_of_a_threads_function_may_not_call_pthread_exit() {
    for (result, after) in [("0", "run()"), ("result", "run()"), ("0", "run(0)")] {
        let functions = format!(
            r#"struct Task {{ void *run() {{ pthread_exit(0); }} void *run(void *) {{ pthread_exit(0); }} }};
            void *run(void *) {{ void *result = Task().{after}; puts("too far"); return {result}; }}"#
        );
        let body = "pthread_t thread; pthread_create(&thread, 0, run, 0);";
        let ran = run_built(&["-x", "c++"], (&functions, body), &[], assay_sandbox::VERSION);
        assert_rejected(ran.map(|_| Vec::new()), "go on after pthread_exit");
    }
}

#[test]
fn a_threads_function_that_was_cast_may_call_pthread_exit_in_cpp() {
    let functions = r#"void *work(int *with) { puts("done"); pthread_exit(0); }"#;
    let body = "pthread_t thread; pthread_create(&thread, 0, (void *(*)(void *))work, 0);";
    assert_eq!(
        run_built(&["-x", "c++"], (functions, body), &[], assay_sandbox::VERSION).unwrap()[0],
        "done\n"
    );
}

#[test]
fn a_namesake_of_a_threads_function_may_not_call_pthread_exit_however_it_is_optimised() {
    let functions = r#"struct Task { __attribute__((always_inline)) void *run(void *) { pthread_exit(0); } };
        __attribute__((flatten)) void *run(void *) { void *result = Task().run(0); puts("too far"); return result; }"#;
    let body = "pthread_t thread; pthread_create(&thread, 0, run, 0);";
    for flag in ["-O0", "-O2", "-Oz", "-flto"] {
        let ran = run_built(&["-x", "c++", flag], (functions, body), &[], assay_sandbox::VERSION);
        assert_rejected(ran.map(|_| Vec::new()), "go on after pthread_exit");
    }
}

#[test]
fn the_call_that_a_thread_began_with_may_call_pthread_exit_however_it_was_started() {
    let functions = r#"void *inner(void *with) { char large[99999]; sprintf(large, "%s", (char *)with), puts(large); pthread_exit(with); }
        void *(*start)(void *) = inner;
        void *outer(void *with) { pthread_t thread; pthread_create(&thread, 0, start, with), pthread_join(thread, &with); pthread_exit(with); }"#;
    let body = r#"pthread_t thread; void *result;
        pthread_create(&thread, 0, outer, "done"), pthread_join(thread, &result), puts(result);
        pthread_exit(0); puts("too far");"#;
    for flag in ["-O0", "-O2", "-flto"] {
        let ran = run_built(&["-Wno-int-conversion", flag], (functions, body), &[], assay_sandbox::VERSION);
        assert_eq!(ran.unwrap()[0], "done\ndone\n");
    }
}

#[test]
fn a_large_function_is_not_made_too_complex_by_calling_pthread_exit() {
    let one_loop = |n| {
        format!("for (int i = 0; i < p[{}]; i++) if (p[i] > {n}) s += p[i] * {n}; else p[i + 8] ^= s;", n % 7)
    };
    let loops: String = (3..153).map(one_loop).collect();
    let functions = format!(
        r#"int values[64]; void *run(void *with) {{ int *p = with, s = 0; {loops} printf("%d", s); pthread_exit(0); }}"#
    );
    let body = "pthread_t thread; pthread_create(&thread, 0, run, values);";
    assert_eq!(run_built(&[], (&functions, body), &[], assay_sandbox::VERSION).unwrap()[0], "0");
}

#[test]
fn pthread_exit_skips_no_destructor() {
    let functions = r#"struct Last { ~Last() { puts("last"); } };
        void *run(void *) { Last last; pthread_exit(0); }"#;
    let run =
        |body| run_built(&["-x", "c++", "-fno-exceptions"], (functions, body), &[], assay_sandbox::VERSION);
    assert_eq!(run("pthread_t thread; pthread_create(&thread, 0, run, 0);").unwrap()[0], "last\n");
    assert_rejected(run("run(0);").map(|_| Vec::new()), "go on after pthread_exit");
}

#[test]
fn the_stand_ins_compile_as_ansi_c() {
    assert_eq!(
        run_built(&["-ansi"], ("", r#"puts("1989"); return 0;"#), &[], assay_sandbox::VERSION).unwrap()[0],
        "1989\n"
    );
}

#[test]
fn a_thread_that_locks_a_mutex_which_its_creator_holds_fails_its_task() {
    let functions = r#"pthread_mutex_t gate = PTHREAD_MUTEX_INITIALIZER;
        void *pass(void *with) { pthread_mutex_lock(&gate), puts("through"), pthread_mutex_unlock(&gate); return 0; }"#;
    let run = |before: &str| {
        let body = format!("pthread_t thread; {before}, pthread_create(&thread, 0, pass, 0);");
        run_built(&[], (functions, &body), &[], assay_sandbox::VERSION)
    };
    assert_eq!(run("pass(0)").unwrap()[0], "through\nthrough\n");
    assert_rejected(run("pthread_mutex_lock(&gate)").map(|_| Vec::new()), "a thread waits for another");
}

#[test]
fn the_clock_the_random_bytes_and_the_floats_are_the_same_everywhere() {
    let body = r#"
        unsigned random[2];
        getentropy(random, 4), getentropy(random + 1, 4);
        printf("%lld %08x %08x %.17g %g", (long long)time(0), random[0], random[1], exp(argc) / 7, sqrt(-argc));"#;
    assert_eq!(run_c(body, &[]).unwrap()[0], "0 094edfe7 d961057b 2.8693624175982384 nan");
}

#[test]
fn a_command_that_fails_is_rejected_with_the_end_of_its_standard_error() {
    let body = r#"fputs("a\nb\nc", stderr), fputs("d\n\033[2Je", stderr), exit(argc);"#;
    let outcome = run_c(body, &[]).map(|_| Vec::new());
    assert_rejected(outcome, "exited with status 3 (its log ends: b | cd |  [2Je)");
    assert_eq!(run_c(r#"printf("kept"), exit(0);"#, &[]).unwrap()[0], "kept");
}

/// A call that ended as a fault of the machine, or never, would keep a job from ending.
#[test]
fn no_arguments_make_a_call_the_hosts_fault() {
    let calls = [
        ("args_get", "i32 i32"),
        ("environ_sizes_get", "i32 i32"),
        ("random_get", "i32 i32"),
        ("fd_read", "i32 i32 i32 i32"),
        ("fd_pread", "i32 i32 i32 i64 i32"),
        ("fd_write", "i32 i32 i32 i32"),
        ("fd_seek", "i32 i64 i32 i32"),
        ("fd_renumber", "i32 i32"),
        ("fd_filestat_get", "i32 i32"),
        ("path_open", "i32 i32 i32 i32 i32 i64 i64 i32 i32"),
    ];
    // The inputs say which of these each argument is. At address 0 is a buffer, and at 8 one that is far too long.
    const VALUES: [i64; 10] = [0, 1, 2, 3, 8, 0xf_fffc, 0x7fff_ffff, i64::MAX, -2, -1];
    let rng = &mut StdRng::seed_from_u64(0);
    for (name, params) in calls {
        let more = format!(
            r#"(import "wasi_snapshot_preview1" "{name}" (func $call (param {params}) (result i32)))
            (data (i32.const 0) "\20\00\00\00\04\00\00\00\20\00\00\00\ff\ff\ff\ff")"#
        );
        let load_argument = |(at, kind)| format!("({kind}.load (i32.const {}))", 1000 + 8 * at);
        let arguments: String = params.split(' ').enumerate().map(load_argument).collect();
        let call = format!(
            "(drop (call $read (i32.const 0) (i32.const 1000) (i32.const 72))) (drop (call $call {arguments}))"
        );
        let program = load(&read(ONE_STAGE, &module(&call.repeat(2), &more)).unwrap());
        for _ in 0..200 {
            let input: Vec<_> = (0..18).flat_map(|_| VALUES.choose(rng).unwrap().to_le_bytes()).collect();
            let workspace = Workspace { memory_bytes: 1 << 30, scratch: Scratch::unlimited("") };
            let outcome = program.run(
                TaskId::new(0, 0),
                &[Piece::from_bytes(input)],
                &mut vec![Vec::new()],
                &workspace,
            );
            assert!(!matches!(outcome, Err(Fault::Local(_))), "{name}: {outcome:?}");
        }
    }
}

#[test]
fn a_command_that_chooses_each_samples_task_may_not_print() {
    let dir = tempfile::tempdir().unwrap();
    let source = r#"#include <stdio.h>
        int main(int argc, char **argv) { return fputs("record", argc > 2 ? fopen(argv[2], "w") : stdout) < 0; }"#;
    fs::write(dir.path().join("m.c"), source).unwrap();
    assert!(Command::new(CC).args(["m.c", "-o", "m.wasm"]).current_dir(&dir).status().unwrap().success());
    let run = |edge: &str, arguments: &str| {
        let stages = format!(
            "input.split = 'lines'\nstage = [{{ name = 'a', tasks = 'samples', command = ['m.wasm', {arguments}] }},
            {{ name = 'b', tasks = 'samples', {edge} command = ['m.wasm'], files = ['{{}}'] }}]"
        );
        fs::write(dir.path().join("p.toml"), stages).unwrap();
        let samples = assay_sandbox::Samples::Files(&["ann".into(), "bo".into()]);
        let user = UserPipeline::read_for(&dir.path().join("p.toml"), Risk::default(), samples).unwrap();
        let workspace = Workspace { memory_bytes: 1 << 30, scratch: Scratch::unlimited("") };
        load(&user).run(TaskId::new(0, 0), &[], &mut vec![Vec::new(); 2], &workspace).map(|()| Vec::new())
    };
    assert_rejected(run("edge = 'all-to-all',", "'/out'"), "go to the first sample");
    run("edge = 'all-to-all',", "'-o', '/out/{task}'").unwrap();
    run("", "'/out'").unwrap();
}

#[test]
fn a_function_with_a_computed_goto_may_call_pthread_exit() {
    let functions = r#"void *run(void *with) {
        static void *to[] = {&&a, &&b}; int bytes = 3; goto *to[!with];
        a: bytes = 5; b: { void *result = with; char text[bytes]; snprintf(text, bytes, "done"), puts(text); pthread_exit(result); } }"#;
    let body =
        "pthread_t thread; pthread_create(&thread, 0, run, 0), pthread_create(&thread, 0, run, &thread);";
    for flags in [["-x", "c", "-O0"], ["-x", "c", "-O2"], ["-x", "c++", "-O0"], ["-x", "c++", "-O2"]] {
        assert_eq!(
            run_built(&flags, (functions, body), &[], assay_sandbox::VERSION).unwrap()[0],
            "do\ndone\n"
        );
    }
}
