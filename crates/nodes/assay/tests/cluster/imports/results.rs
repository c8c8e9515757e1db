//! Earlier results as the input of a job.

use super::*;
use crate::pipelines::BUILD;

/// `copy` writes its inputs, and `side` its side input.
const KERNELS: &str = r#"#include "assay.h"
static char buffer[65536];
KERNEL(copy) {
    for (uint32_t input = 0; input < inputs; input++)
        for (uint32_t bytes; (bytes = assay_read(input, buffer, sizeof buffer));) assay_write(0, buffer, bytes);
}
KERNEL(side) {
    for (uint32_t at = 0, bytes; (bytes = assay_read_side(0, at, buffer, sizeof buffer)); at += bytes) assay_write(0, buffer, bytes);
}
"#;

#[test]
fn a_result_is_read_where_it_lies_as_input_as_a_sheets_cell_and_as_a_side_input() {
    let cluster = cluster("--coordinators 1 --notaries 3 --workers 2");
    let dir = tempfile::tempdir().unwrap();
    let write = |name: &str, text: &str| fs::write(dir.path().join(name), text).unwrap();
    write("k.c", KERNELS);
    Command::new(BUILD).arg(dir.path().join("k.c")).succeed().unwrap();
    let try_submit = |line: &str| {
        let mut submit = cluster.command(["job", "submit", "--json"]);
        submit.args(line.split(' ')).current_dir(&dir).env("TMPDIR", "/nonexistent");
        submit.json::<assay_api::Acknowledged>()
    };
    let run = |line: &str| cluster.wait(try_submit(line).unwrap().id).unwrap();
    let stage = "module = 'k.wasm', files = ['out/{}.fq']";
    write(
        "copy.toml",
        &format!("input = {{ split = 'fastq' }}\nstage = [{{ name = 'copy', tasks = 'samples', {stage} }}]"),
    );
    write(
        "side.toml",
        &format!("stage = [{{ name = 'side', tasks = 1, side_inputs = ['job:first/out'], {stage} }}]"),
    );
    // The first is large enough to be divided.
    let reads = [("4200K", 1), ("100K", 2), ("100K", 3)].map(|(bases, seed)| Reads::new(bases, seed));
    let [a, b, c] = reads.each_ref().map(|reads| reads.file.display().to_string());
    write("two.csv", &format!("sample,file\na,{a}\nb,{b}\n"));
    let first = run("--name first --pipeline copy.toml --samples two.csv").id;
    let both = [fs::read(&a).unwrap(), fs::read(&b).unwrap()].concat();

    let counted = run("job:first/out");
    write("folder.csv", "sample,file\nall,job:first/out\n");
    let joined = run("--pipeline copy.toml --samples folder.csv").id;
    write("rows.csv", "sample,file\na,job:first/out/0000000.fq\nb,job:first/out/0000001.fq\n");
    assert_eq!(run("--pipeline copy.toml --samples rows.csv").root, cluster.status(first).unwrap().root);
    let beside = run("--pipeline side.toml").id;
    let downloaded: u64 = crate::intake::counters(&cluster, "assay_notary_download_bytes_total").iter().sum();
    assert!(downloaded < 10_000, "{downloaded} bytes have gone to the client");

    let receipt = |job| block_on(cluster.client().receipt(job)).unwrap().receipt;
    assert_eq!(counted.root, Some(assay().reference([&a, &b]).unwrap()));
    assert_eq!(receipt(counted.id).inputs[1].name, format!("job:{first}/out/0000001.fq"));
    for job in [joined, beside] {
        assert!(fs::read(fetch(&cluster, job).join("out/0000000.fq")).unwrap() == both);
    }
    let side = &receipt(beside).program_files[1];
    assert_eq!((&side.name, side.sha256), (&format!("job:{first}/out"), assay_program::Sha256::of(&both)));

    write("list", &format!("{c}\njob:first/out\n"));
    assert_eq!(run("@list").root, Some(assay().reference([&a, &b, &c]).unwrap()));
    for twice in ["job:first job:first/out", "@list job:first"] {
        assert!(try_submit(twice).unwrap_err().to_string().contains("is given more than once"));
    }
}

#[test]
fn a_pipelines_finished_samples_are_not_fetched_again() {
    let site = Site::serve(["a", "b"].map(|name| (name.into(), format!("{name}\n").into())));
    let cluster = cluster(&format!("{FLAGS} --bucket {}", site.url));
    let dir = tempfile::tempdir().unwrap();
    fs::write(dir.path().join("k.c"), KERNELS).unwrap();
    Command::new(BUILD).arg(dir.path().join("k.c")).succeed().unwrap();
    let stage = "name = 'copy', tasks = 'samples', module = 'k.wasm', files = ['{}']";
    let pipeline = dir.path().join("copy.toml");
    fs::write(&pipeline, format!("input = {{ split = 'lines' }}\nstage = [{{ {stage} }}]")).unwrap();
    let args = ["--key", "k", "--pipeline", pipeline.to_str().unwrap(), "s3://lab/a", "s3://lab/b"];
    let mut first_fetched = None;
    site.set(move |request, reply| match (request.key.as_str(), first_fetched) {
        _ if request.is_head => {}
        ("a", _) => first_fetched = Some(std::time::Instant::now()),
        (_, Some(time)) if time.elapsed() > Duration::from_secs(5) => *reply = Reply::empty(403),
        _ => *reply = Reply::empty(503),
    });
    refusal(&cluster, &args);
    cluster
        .nodes(assay_lab::Role::Notary)
        .for_each(|notary| _ = fs::remove_dir_all(notary.dir.join("imports")));
    site.set(|request, reply| {
        if request.key == "a" && !request.is_head {
            *reply = Reply::empty(403);
        }
    });
    let result = fetch(&cluster, cluster.wait(cluster.submit(args).unwrap()).unwrap().id);
    assert_eq!(
        ["0000000", "0000001"].map(|name| fs::read_to_string(result.join(name)).unwrap()),
        ["a\n", "b\n"]
    );
}

#[test]
fn each_file_of_a_folder_that_is_a_side_input_is_decompressed_by_itself() {
    let cluster = cluster(FLAGS);
    let dir = tempfile::tempdir().unwrap();
    let write = |name: &str, text: &str| fs::write(dir.path().join(name), text).unwrap();
    write("k.c", KERNELS);
    Command::new(BUILD).arg(dir.path().join("k.c")).succeed().unwrap();
    for name in ["a", "b", "c"] {
        write(name, &format!("{name}\n"));
    }
    Command::new("gzip").arg(dir.path().join("b")).succeed().unwrap();
    let stage = "module = 'k.wasm', files = ['out/{}']";
    let input = "input = { split = 'file', inflate = false }";
    write("copy.toml", &format!("{input}\nstage = [{{ name = 'copy', tasks = 'samples', {stage} }}]"));
    write(
        "side.toml",
        &format!("stage = [{{ name = 'side', tasks = 1, side_inputs = ['job:first/out'], {stage} }}]"),
    );
    let run = |line: &str| {
        let mut submit = cluster.command(["job", "submit", "--json"]);
        let job = submit.args(line.split(' ')).current_dir(&dir).json::<assay_api::Acknowledged>().unwrap();
        cluster.wait(job.id).unwrap().id
    };
    run("--name first --pipeline copy.toml a b.gz c");
    let job = run("--pipeline side.toml");
    assert_eq!(fs::read(fetch(&cluster, job).join("out/0000000")).unwrap(), b"a\nb\nc\n");
    let raw = ["a", "b.gz", "c"].map(|name| fs::read(dir.path().join(name)).unwrap()).concat();
    let receipt = block_on(cluster.client().receipt(job)).unwrap().receipt;
    assert_eq!(receipt.program_files[1].sha256, assay_program::Sha256::of(&raw));
}
