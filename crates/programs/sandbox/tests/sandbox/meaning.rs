//! Pipelines that would run, and give another answer than they seem to ask for.

use assay_sandbox::{SampleSheet, Samples};

use super::*;

const LINES: &str = "input.split = 'lines'";
const SHEET: &str = "sample,file\nann,a\nbo,b";

/// Why these stages are refused, if they are. `m.wasm` is both a command and the kernel `run`.
fn refusal(input: &str, stages: &[&str], sheet: &str) -> Option<String> {
    let dir = tempfile::tempdir().unwrap();
    let stage = |(at, keys): (usize, &&str)| {
        let code = if keys.contains("command") { "" } else { "module = 'm.wasm', function = 'run'," };
        let files = if at + 1 == stages.len() && !keys.contains("files") { "files = ['{}']," } else { "" };
        format!("{{ name = 's{at}', {code} {files} {keys} }}")
    };
    let stages: Vec<_> = stages.iter().enumerate().map(stage).collect();
    fs::write(dir.path().join("p.toml"), format!("{input}\nstage = [{}]", stages.join(","))).unwrap();
    fs::write(dir.path().join("m.wasm"), module("", r#"(func (export "_start"))"#)).unwrap();
    fs::write(dir.path().join("sheet"), sheet).unwrap();
    let read =
        |sheet| UserPipeline::read_for(&dir.path().join("p.toml"), Risk::default(), Samples::Sheet(&sheet));
    SampleSheet::read(&dir.path().join("sheet")).and_then(read).err().map(|error| error.to_string())
}

#[track_caller]
fn assert_refused(refusal: Option<String>, cause: &str) {
    let refusal = refusal.expect("it was accepted");
    assert!(refusal.contains(cause), "{refusal}");
}

#[test]
fn a_stage_by_sample_is_refused_after_one_that_mixes_samples() {
    let (each, gathered) = ("tasks = 'samples'", "tasks = 'samples', edge = 'all-to-all'");
    assert_refused(refusal(LINES, &["tasks = 8", each], SHEET), "an even share of \"s0\"");
    assert_refused(refusal(LINES, &[each, "tasks = 2", each], SHEET), "an even share of \"s1\"");
    let command = "tasks = 8, command = ['m.wasm']";
    assert_refused(refusal(LINES, &[command, gathered], SHEET), "has mixed the samples");
    let command = "tasks = 'samples', command = ['m.wasm']";
    assert_refused(refusal(LINES, &[command, gathered], SHEET), "would go to the first sample");

    for stages in
        [[each, each], ["tasks = 8", gathered], ["tasks = 1", "tasks = 'samples', edge = 'fan-out'"]]
    {
        assert_eq!(refusal(LINES, &stages, SHEET), None);
    }
    assert_eq!(refusal("", &["tasks = 2", each], "sample\nann\nbo"), None);
}

#[test]
fn only_a_path_that_begins_with_out_shows_that_a_command_chooses_its_outputs() {
    let after = |argument: &str| {
        let command = format!("tasks = 'samples', command = ['m.wasm', '{argument}']");
        refusal(LINES, &[&command, "tasks = 'samples', edge = 'all-to-all'"], SHEET)
    };
    for other in
        ["ref/outgroup.fa", "--in=build/out/1", "/output", "/out/0", "/out/1", "./out/ref.fa", "-rbuild/out/"]
    {
        assert_refused(after(other), "would go to the first sample");
    }
    for output in [
        "/out",
        "--prefix=/out/",
        "-o/out/{task}",
        "./out/%d",
        "/out/0,/out/1",
        r#"print > "/out/" n"#,
        "open(/out/$n)",
    ] {
        assert_eq!(after(output), None, "{output}");
    }
}

#[test]
fn a_field_that_cannot_be_filled_in_is_refused() {
    let sweep = |tasks: &str, argument: &str, column: &str, more: &str| {
        let stage = format!("{more} tasks = {tasks}, command = ['m.wasm', '{argument}']");
        refusal(
            "input = { split = 'none', samples = true }",
            &[&stage],
            &format!("sample,{column}\na,1\nb,2"),
        )
    };
    let each = "'samples'";
    assert_refused(sweep("2", "--heat={heat}", "heat", ""), "{heat} needs tasks = \"samples\"");
    assert_refused(
        sweep(each, "{heat}", "Heat", ""),
        "none of the fields, which are task, tasks, sample, Heat",
    );
    assert_refused(sweep(each, "{haet}", "heat", ""), "none of the fields");
    assert_refused(sweep(each, "{task:03}", "heat", ""), "none of the fields");
    assert_refused(sweep(each, "{task}", "task", ""), "rename that column");

    assert_eq!(sweep(each, "{sample}{heat}{task}{tasks} {} a{2,3} {print $1}", "heat", ""), None);
    assert_eq!(sweep(each, "{print}", "heat", "verbatim = ['{print}'],"), None);
}

#[test]
fn a_wasi_reactor_is_refused() {
    let reactor = module("", r#"(func (export "_initialize"))"#);
    assert_refused(read(ONE_STAGE, &reactor).err().map(|error| error.to_string()), "is a WASI reactor");
}

#[test]
fn a_name_that_no_disk_could_hold_is_refused() {
    let stage = |fields: usize| format!("tasks = 'samples', files = ['{}']", "{}".repeat(fields));
    assert_refused(refusal(LINES, &[&stage(40)], SHEET), "a name of over 255 bytes");
    assert_eq!(refusal(LINES, &[&stage(36)], SHEET), None);
}

#[test]
fn a_sheet_with_two_columns_of_one_meaning_is_refused() {
    for header in ["sample,file,file", "sample,file,fastq_1", "sample,age,age"] {
        assert_refused(refusal(LINES, &["tasks = 'samples'"], &format!("{header}\nann,a,b")), "say the same");
    }
}

#[test]
fn a_sheet_whose_mates_would_be_taken_for_a_field_is_refused() {
    let read = |column: &str, field: &str| {
        let sheet = tempfile::NamedTempFile::new().unwrap();
        fs::write(&sheet, format!("sample,fastq_1,{column}\nann,a.fq,{field}")).unwrap();
        assay_sandbox::SampleSheet::read(sheet.path())
            .map(|sheet| sheet.files().len())
            .map_err(|why| why.to_string())
    };
    let slips = ["fastq2", "Fastq-2", "Mate 2", "file2"].map(|column| (column, "b.fa"));
    for (column, field) in
        [("R2", "b.fq"), ("reverse", "b.FASTQ.gz"), ("R2", "https://runs/b.fq.gz?signed=1.2")]
            .into_iter()
            .chain(slips)
    {
        assert!(read(column, field).is_err_and(|why| why.contains("would not be read")), "{column}");
    }
    for (column, field) in [("fastq_2", "b.fq"), ("Fastq_2", "b.fa"), ("Mate", "b.fa")] {
        assert_eq!(read(column, field), Ok(2));
    }
    for (column, field) in [("reference", "hg38.fa"), ("format", "fastq")] {
        assert_eq!(read(column, field), Ok(1));
    }
}

#[test]
fn a_field_that_names_a_file_like_the_input_must_be_put_to_some_use() {
    let dir = tempfile::tempdir().unwrap();
    let refusal = |file: &str, field: &str, keys: &str| {
        let at = |name: &str| dir.path().join(name).display().to_string();
        let keys = format!("tasks = 'samples', {}", keys.replace("FIELD", &at(field)));
        let [file, field] = [file, field].map(|name| if name.contains(':') { name.into() } else { at(name) });
        refusal(LINES, &[&keys], &format!("sample,file,R2\nann,{file},{field}"))
    };
    let pairs = [
        ("a.fa", "b.fa"),
        ("a.fna.gz", "b.FASTA"),
        ("a.bam", "b.bam"),
        ("a.txt", "b.txt"),
        ("a", "b"),
        ("a.fa.1.gz", "a.fa.2.gz"),
    ];
    pairs.iter().for_each(|(_, mate)| fs::write(dir.path().join(mate), ">b\nA\n").unwrap());
    for (file, mate) in pairs.into_iter().chain([("s3://runs/a.fa", "https://runs/b.fa?signed=1.2")]) {
        assert_refused(refusal(file, mate, "params = ''"), "column \"R2\" names a file");
    }
    for (file, field, keys) in [
        ("a.fq", "b.fa", "params = ''"),
        ("a.fa", "only-a-name.fa", "params = ''"),
        ("b.fa", "b.fa", "params = ''"),
        ("a", "https://papers/1", "params = ''"),
        ("a.fa", "b.fa", "side_inputs = ['FIELD']"),
        ("a.fa", "b.fa", "command = ['m.wasm', '--title={R2}']"),
    ] {
        assert_eq!(refusal(file, field, keys), None, "{field}, {keys}");
    }
}

#[test]
fn a_kernel_that_chooses_each_samples_task_may_not_print() {
    let dir = tempfile::tempdir().unwrap();
    let more = r#"(import "wasi_snapshot_preview1" "fd_write" (func $print (param i32 i32 i32 i32) (result i32)))
        (data (i32.const 4) "\01")"#;
    let print = "(drop (call $print (i32.const 1) (i32.const 0) (i32.const 1) (i32.const 8)))";
    fs::write(dir.path().join("m.wasm"), module(print, more)).unwrap();
    let keys = "tasks = 'samples', module = 'm.wasm', function = 'run'";
    let stages =
        format!("{{ name = 'a', {keys} }}, {{ name = 'b', {keys}, edge = 'all-to-all', files = ['{{}}'] }}");
    fs::write(dir.path().join("p.toml"), format!("{LINES}\nstage = [{stages}]")).unwrap();
    let samples = Samples::Files(&["ann".into(), "bo".into()]);
    let user = UserPipeline::read_for(&dir.path().join("p.toml"), Risk::default(), samples).unwrap();
    let workspace = Workspace { memory_bytes: 1 << 30, scratch: Scratch::unlimited("") };
    let ran = load(&user).run(TaskId::new(0, 0), &[], &mut vec![Vec::new(); 2], &workspace);
    assert_rejected(ran.map(|()| Vec::new()), "go to the first sample");
}
