//! Samples: sheets, pairs, and what tasks see of them.

use assay_program::InputFile;
use assay_sandbox::{SampleSheet, Samples, reference};

use super::*;

/// For each input, writes its sample's name, a colon, its bytes and a semicolon.
fn naming() -> Vec<u8> {
    let more = r#"(import "assay" "sample_of" (func $sample_of (param i32) (result i32)))
        (import "assay" "sample_field" (func $field (param i32 i32 i32 i32 i32) (result i32)))
        (data (i32.const 900) "sample:;")"#;
    let write = |at: u32, bytes: &str| format!("(call $write (i32.const 0) (i32.const {at}) {bytes})");
    let body = [
        write(
            0,
            "(call $field (call $sample_of (local.get $n)) (i32.const 900) (i32.const 6) (i32.const 0) (i32.const 99))",
        ),
        write(906, "(i32.const 1)"),
        write(0, "(call $read (local.get $n) (i32.const 0) (i32.const 800))"),
        write(907, "(i32.const 1)"),
    ];
    let next = "(br_if $next (i32.lt_u (local.tee $n (i32.add (local.get $n) (i32.const 1))) (local.get 2)))";
    module(&format!("(loop $next {} {next})", body.concat()), more)
}

/// What each task writes. A file named `sheet` is the sample sheet, and without one all files are the input.
fn outputs(input: &str, tasks: &str, files: &[(&str, &str)]) -> Result<Vec<String>, String> {
    let dir = tempfile::tempdir().unwrap();
    let path = |name: &str| dir.path().join(name);
    let stage = format!("{{ name = 'run', module = 'm.wasm', tasks = {tasks}, files = ['{{}}'] }}");
    fs::write(path("p.toml"), format!("input = {{ {input} }}\nstage = [{stage}]")).unwrap();
    fs::write(path("m.wasm"), naming()).unwrap();
    files.iter().for_each(|(name, text)| fs::write(path(name), text).unwrap());
    let run = || -> Result<_, Box<dyn std::error::Error>> {
        let sheet = path("sheet").exists().then(|| SampleSheet::read(&path("sheet"))).transpose()?;
        let paths =
            sheet.as_ref().map_or(files.iter().map(|(name, _)| path(name)).collect(), SampleSheet::files);
        let names: Vec<_> = paths.iter().map(|path| path.display().to_string()).collect();
        let samples = sheet.as_ref().map_or(Samples::Files(&names), Samples::Sheet);
        let user = UserPipeline::read_for(&path("p.toml"), Risk::default(), samples)?;
        let files: Vec<_> = paths.iter().map(|path| InputFile::at(path).unwrap()).collect();
        reference(&Sandbox::default(), &user, &files, &path("out"), 1)?;
        Ok((0..).map_while(|task| fs::read_to_string(path(&format!("out/{task:07}"))).ok()).collect())
    };
    run().map_err(|error| error.to_string().replace(&format!("{}/", dir.path().display()), ""))
}

#[test]
fn each_file_is_one_task_whatever_its_size() {
    let files = [("long.tar.txt", "abcdefghij"), ("empty", ""), ("exact.png", "1234"), ("short.fq.gz", "x")];
    assert_eq!(
        outputs("split = 'file', part_bytes = 4", "'samples'", &files).unwrap(),
        ["long.tar:abcd;long.tar:efgh;long.tar:ij;", "empty:;", "exact:1234;exact:;", "short:x;"]
    );
}

#[test]
fn samples_share_tasks_but_no_parts_and_rows_of_one_name_are_one_sample() {
    let sheet = "\u{feff}file,sample\r\na, ann \r\nb,\"bo, jr\"\r\nc,ann\r\n";
    let files = [("sheet", sheet), ("a", "1\n"), ("b", "2\n"), ("c", "3")];
    assert_eq!(outputs("split = 'lines', samples = true", "1", &files).unwrap(), ["ann:1\n3\n;bo, jr:2\n;"]);
}

#[test]
fn a_sheet_means_the_same_however_a_spreadsheet_saved_it() {
    let read = |sheet| {
        outputs("split = 'lines', samples = true", "1", &[("sheet", sheet), ("a", "1\n"), ("b", "2\n")])
    };
    for sheet in [
        "sample,file\nann,a\n,\nbo,b\n,\n  \n",
        "\n \nSample\tFILE\t\t\nann\ta\t\t\nbo\tb\t\t\t\n",
        "sample;\"mass, kg\";Fastq_1\r\nann;1,5;a\r\nbo;2;b\r\n;;\r\n",
        ",sample,file,a;b\r,ann,a,\r,bo,b,\r",
    ] {
        assert_eq!(read(sheet).unwrap(), ["ann:1\n;bo:2\n;"], "{sheet:?}");
    }
    assert!(
        read("sample,file\n,\nann,a,b\n").unwrap_err().contains("line 3 has 3 fields, but the first has 2")
    );
}

fn fastq(names: &[&str]) -> String {
    names.iter().map(|name| format!("@{name}\nA\n+\nI\n")).collect()
}

#[test]
fn a_read_and_its_mate_are_one_record() {
    let (reads, mates) = (fastq(&["a/1", "b 1:N"]), fastq(&["a/2", "b 2:N"]));
    let files = [("ann_R1_001.fq", &*reads), ("ann_R2_001.fq", &*mates)];
    assert_eq!(
        outputs("split = 'fastq-pairs', part_bytes = 1", "'samples'", &files).unwrap(),
        [format!("ann:{};ann:{};ann:;", fastq(&["a/1", "a/2"]), fastq(&["b 1:N", "b 2:N"]))]
    );
}

#[test]
fn mates_may_be_numbered_as_fastq_dump_numbers_them() {
    let pair = |read, mate| {
        outputs(
            "split = 'fastq-pairs'",
            "'samples'",
            &[("a_1.fq", &fastq(&[read])), ("a_2.fq", &fastq(&[mate]))],
        )
    };
    assert_eq!(pair("R.7.1 7", "R.7.2 7").unwrap(), [format!("a:{};", fastq(&["R.7.1 7", "R.7.2 7"]))]);
    assert!(pair("R.7.1", "R.8.2").unwrap_err().contains("is not the mate"));
    assert!(pair("R.1", "R.2").unwrap_err().contains("is not the mate"));
}

#[test]
fn files_that_are_not_mates_are_refused() {
    let many = fastq(&["a"; 100_000]);
    for (first, second, message) in [
        (&*many, &*(fastq(&["a", "b"]) + &many), "2.fq: read 2: @b is not the mate of @a in 1.fq"),
        (&many, &fastq(&["a"]), "2.fq: read 2: the file ends, but 1.fq has more reads"),
        (&many, &(many.clone() + &many), "1.fq: read 100001: the file ends, but 2.fq has more reads"),
        (&many, "@a\nAC\n+\nI\n", "2.fq: line 4: 1 qualities for 2 bases"),
    ] {
        assert_eq!(
            outputs("split = 'fastq-pairs'", "1", &[("1.fq", first), ("2.fq", second)]).unwrap_err(),
            message
        );
    }
    assert!(outputs("split = 'fastq-pairs'", "1", &[("1.fq", "")]).unwrap_err().contains("it has no mate"));
}

#[test]
fn what_would_mix_samples_up_is_refused_with_its_cause() {
    let (lines, each) = ("split = 'lines'", "'samples'");
    for (input, tasks, sheet, cause) in [
        (lines, "1", "sample\tfile\nann\ta", "p.toml:1: it would mix the sheet's samples"),
        (lines, each, "ann\ta", "sheet: its first line must name the columns"),
        (lines, each, "sample,file\nann,a\nbo,", "sheet:3: it names no file"),
        (
            "split = 'fastq-pairs'",
            each,
            "sample,fastq_1,fastq_2\nann,a,\nbo,a,",
            "line 2 of the sheet has no mate",
        ),
        ("split = 'file'", "2", "sample,file\nann,a", "needs tasks = \"samples\""),
        (lines, "'many'", "sample,file\nann,a", "expected a number of tasks, or \"samples\""),
    ] {
        let refusal = outputs(input, tasks, &[("sheet", sheet), ("a", "")]).unwrap_err();
        assert!(refusal.contains(cause), "{refusal}");
    }
    let twins = outputs(lines, each, &[("a.fq", ""), ("a.fa", "")]).unwrap_err();
    assert!(twins.contains("a.fq and a.fa would both be the sample \"a\""), "{twins}");
    assert!(outputs(lines, "1", &[("a", "1")]).unwrap_err().contains("only a first stage with samples"));
}

/// A client that bypasses ours may upload any part. Every machine must then reject it alike.
#[test]
fn a_part_with_a_false_label_is_rejected() {
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("p.toml"), ONE_STAGE.replace("tasks = 1", "tasks = 'samples'")).unwrap();
    fs::write(dir.path().join("m.wasm"), naming()).unwrap();
    let user = || {
        UserPipeline::read_for(&dir.path().join("p.toml"), Risk::default(), Samples::Files(&["a".into()]))
            .unwrap()
    };
    assert_eq!(run_in(1 << 30, user(), &[b"\0\0\0\0x"]).unwrap(), b"a:x;");
    for part in [&b""[..], b"\0\0", b"\x01\0\0\0x"] {
        assert_rejected(run_in(1 << 30, user(), &[part]), "a part of no sample");
    }
}

#[test]
fn volunteers_get_only_the_columns_that_are_listed_or_that_a_command_names() {
    let dir = tempfile::tempdir().unwrap();
    let path = |name: &str| dir.path().join(name);
    fs::write(path("sheet"), "patient,sample,site,heat\nCOHORT-1,ann,north,280").unwrap();
    let field = r#"(import "assay" "sample_field" (func $field (param i32 i32 i32 i32 i32) (result i32)))
        (data (i32.const 900) "site")"#;
    let body = "(call $write (i32.const 0) (i32.const 0) (call $field (i32.const 0) (i32.const 900) (i32.const 4) (i32.const 0) (i32.const 99)))";
    fs::write(path("m.wasm"), module(body, field)).unwrap();
    fs::write(
        path("c.wasm"),
        wat::parse_str(r#"(module (memory (export "memory") 1) (func (export "_start")))"#).unwrap(),
    )
    .unwrap();
    let read = |top: &str, code: &str| {
        let stage = format!("{{ name = 'run', {code}, tasks = 'samples', files = ['{{}}'] }}");
        fs::write(path("p.toml"), format!("{top}\nstage = [{stage}]")).unwrap();
        let sheet = SampleSheet::read(&path("sheet")).unwrap();
        UserPipeline::read_for(&path("p.toml"), Risk::default(), Samples::Sheet(&sheet))
    };
    let (kernel, listed) = ("module = 'm.wasm'", "columns = ['site']");
    for (top, code, fields) in [
        ("", kernel, r#"["ann"]"#),
        (listed, kernel, r#"["ann","north"]"#),
        ("", "command = ['c.wasm', '-t{heat}']", r#"["ann","280"]"#),
    ] {
        let table = read(top, code).unwrap().attachments.last().unwrap().to_bytes().unwrap();
        let table = String::from_utf8_lossy(&table);
        assert!(table.contains(fields) && !table.contains("patient"), "{table}");
    }
    let run = |top| reference(&Sandbox::default(), &read(top, kernel).unwrap(), &[], &path("out"), 1);
    assert!(run("").unwrap_err().to_string().contains("asked for \"site\" of sample 0"));
    run(listed).unwrap();
    assert_eq!(fs::read_to_string(path("out/0000000")).unwrap(), "north");
    assert!(read("columns = ['sight']", kernel).err().unwrap().cause.contains("lists \"sight\""));

    fs::write(path("sheet"), "sample,file,run,heat\nann,a,1,\"2\n80\"\nann,b,2,").unwrap();
    let (lines, listed) = ("input.split = 'lines'", "input.split = 'lines'\ncolumns = ['run']");
    assert!(read(lines, kernel).is_ok());
    let refusal = |top, code| read(top, code).err().unwrap().to_string();
    assert!(refusal(listed, kernel).contains("an earlier row has this sample's name"));
    assert!(
        refusal(lines, "command = ['c.wasm', '-t{heat}']")
            .contains("sheet:2: its field has a tab or a line end")
    );
}
