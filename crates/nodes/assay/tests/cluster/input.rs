//! Input that is compressed, or not what its user thinks it is: the answer is right, or the user is told.

#[cfg(unix)]
mod advice;
#[cfg(unix)]
mod naming;

use std::process::Command;

use super::{pipelines::BUILD, *};

/// Counts reads and bases as most FASTQ kernels would: by taking every fourth line of a part for a sequence.
const KERNELS: &str = r#"
#include "assay.h"
static uint64_t totals[2], more[2];
static char text[65536];

KERNEL(measure) {
    for (uint32_t input = 0; input < inputs; input++)
        for (uint32_t line = 0, n; (n = assay_read(input, text, sizeof text));)
            for (uint32_t at = 0; at < n; at++)
                if (text[at] == '\n') totals[0] += line++ % 4 == 1;
                else totals[1] += line % 4 == 1;
    assay_write(0, totals, sizeof totals);
}

KERNEL(sum) {
    for (uint32_t input = 0; input < inputs; input++)
        assay_read(input, more, sizeof more), totals[0] += more[0], totals[1] += more[1];
    assay_write(0, totals, sizeof totals);
}
"#;

const STAGES: &str = r#"
input = { split = "fastq", part_bytes = 1000 }
stage = [
    { name = "measure", module = "reads.wasm", tasks = 3 },
    { name = "sum", module = "reads.wasm", tasks = 1, files = ["totals"] },
]"#;

/// Returns what `submit` printed for people, and the job if there is one.
fn submit(cluster: &Cluster, dir: &Path, args: &str) -> (String, Option<JobId>) {
    let output = cluster.command(["job", "submit"]).args(args.split(' ')).current_dir(dir).output().unwrap();
    let job = String::from_utf8(output.stdout).unwrap().trim().parse().ok();
    (String::from_utf8(output.stderr).unwrap(), job)
}

#[test]
fn a_pipeline_gets_whole_fastq_records_from_gzip_and_its_user_hears_of_mistakes() {
    let (cluster, dir) = (cluster("--workers 3"), tempfile::tempdir().unwrap());
    let (dir, record) = (dir.path(), "@read\nACGTACGTACGTACGTACGT\n+\n@@@@@@@@@@++++++++++\n");
    fs::write(dir.join("reads.c"), KERNELS).unwrap();
    Command::new(BUILD).arg(dir.join("reads.c")).succeed().unwrap();
    fs::write(dir.join("fastq.toml"), STAGES).unwrap();
    fs::write(dir.join("lines.toml"), STAGES.replace("fastq", "lines")).unwrap();
    fs::write(dir.join("torn.fq"), format!("{record}@read\nACGT\n")).unwrap();
    fs::write(dir.join("reads.fq"), record.repeat(500)).unwrap();
    Command::new("gzip").arg(dir.join("reads.fq")).succeed().unwrap();

    let (said, job) = submit(&cluster, dir, "--pipeline fastq.toml reads.fq.gz");
    let status = cluster.wait(job.unwrap()).unwrap();
    let totals = fs::read(fetch(&cluster, status.id).join("totals")).unwrap();
    assert_eq!(totals, [500_u64, 500 * 20].map(u64::to_le_bytes).concat());

    // Three accounts cannot make a full audit, and `submit` must not promise one.
    assert!(said.contains("notaries will run every task") && !said.contains("will cost"), "{said}");
    assert!(status.progress.notary_runs >= status.progress.tasks, "{status:?}");

    let (said, job) = submit(&cluster, dir, "--pipeline fastq.toml torn.fq");
    assert!(job.is_none() && said.contains("torn.fq: line 5: the file ends within this record"), "{said}");
    let (said, job) = submit(&cluster, dir, "--pipeline lines.toml reads.fq.gz");
    assert!(job.is_none() && said.contains("error: reads.fq.gz: it looks like FASTQ"), "{said}");
}

#[test]
fn reads_that_yield_no_kmer_or_are_not_dna_draw_a_warning() {
    let (cluster, dir) = (cluster("--workers 1"), tempfile::tempdir().unwrap());
    let dna = "GATTACAGGCCATGACGTTCATTGACCGTAAGCTT";
    // A rare N is no cause for a warning.
    let rna = dna.repeat(10).replace("TT", "UU").replacen('U', "T", 8);
    let good = [dna.repeat(5), dna.repeat(5)].join("N");
    for (name, sequence) in
        [("short", &dna[..30]), ("protein", "MKVLAAGIVALLLAWSSHEQ"), ("good", &good), ("rna", &rna)]
    {
        fs::write(dir.path().join(name), format!(">a\n{sequence}\n")).unwrap();
    }
    let mut reference = assay().command("reference --as-is --out result short protein good rna".split(' '));
    let alone = String::from_utf8(reference.current_dir(&dir).output().unwrap().stderr).unwrap();
    for said in [submit(&cluster, dir.path(), "--as-is short protein good rna").0, alone] {
        assert!(said.contains("warning: short: it yields no k-mer"), "{said}");
        assert!(said.contains("warning: rna: its sequences have letters that DNA has not"), "{said}");
        assert!(
            said.contains("warning: protein: its sequences have letters") && !said.contains("good:"),
            "{said}"
        );
    }
}

#[test]
fn every_format_gives_the_same_root_and_one_that_is_not_read_is_named_with_a_way_round() {
    let (cluster, reads) = (cluster("--coordinators 1 --workers 2"), Reads::new("200K", 6));
    let dir = reads.file.parent().unwrap();
    let script = "zstd -q reads.fq && xz -k reads.fq && bzip2 -k reads.fq
        samtools import -0 reads.fq -o reads.bam && samtools view -C -o reads.cram reads.bam
        split -l 2000 reads.fq part- && ls part-* > list.txt";
    Command::new("sh").args(["-ec", script]).current_dir(dir).succeed().unwrap();

    for name in ["reads.fq.zst", "reads.fq.xz", "reads.fq.bz2", "reads.bam", "@list.txt"] {
        let (said, job) = submit(&cluster, dir, name);
        reads.expect_result(&cluster, job.unwrap_or_else(|| panic!("{name}: {said}")));
    }
    let mut piped = cluster.command(["job", "submit", "-"]);
    let job = piped.stdin(fs::File::open(dir.join("reads.fq.zst")).unwrap()).output().unwrap().stdout;
    reads.expect_result(&cluster, str::from_utf8(&job).unwrap().trim().parse().unwrap());

    for (name, advice) in [
        ("reads.cram", ["CRAM", "samtools fastq"]),
        ("list.txt", ["list of files", "@LIST"]),
        ("SRR000001", ["SRA", "ENA"]),
        ("https://example.org/reads.fq", ["ask the operator", "curl"]),
        ("ftp://example.org/reads.fq", ["FTP", "curl"]),
    ] {
        let (said, job) = submit(&cluster, dir, name);
        let said = said.replace(name, "");
        assert!(job.is_none() && advice.iter().all(|words| said.contains(words)), "{name}: {said}");
    }
}

#[test]
fn min_quality_masks_an_upload_a_source_and_an_import_alike_and_is_on_the_receipt() {
    let reads = Reads::new("200K", 7);
    let dir = reads.file.parent().unwrap();
    let script =
        r#"sed -E '4~4{s/./5/g; s/./4/60}' reads.fq > poor.fq && sed '2~4s/./N/60' reads.fq > masked.fq"#;
    Command::new("sh").args(["-ec", script]).current_dir(dir).succeed().unwrap();
    let poor = dir.join("poor.fq").display().to_string();
    let root = assay().reference([dir.join("masked.fq")]).unwrap();
    assert_ne!(root, reads.root);
    assert_eq!(assay().reference(["--min-quality", "20", &poor]).unwrap(), root);

    let bucket = assay_lab::BucketServer::serve(dir).unwrap();
    let cluster = cluster(&format!("--coordinators 1 --workers 2 --bucket {}", bucket.endpoint()));
    let opened = cluster.command("job open --sources 1 --min-quality 20".split(' ')).output().unwrap().stdout;
    let opened = str::from_utf8(&opened).unwrap().trim();
    cluster.command(["job", "add", opened, "--source", "0", &poor]).succeed().unwrap();
    cluster.command(["job", "close", opened]).succeed().unwrap();
    let submitted =
        [&poor, "s3://lab/poor.fq"].map(|input| cluster.submit(["--min-quality", "20", input]).unwrap());

    let reads = Reads { root, ..reads };
    for job in submitted.into_iter().chain([opened.parse().unwrap()]) {
        reads.expect_result(&cluster, job);
        let receipt = fs::read_to_string(fetch(&cluster, job).join("receipt.json")).unwrap();
        assert!(receipt.contains(r#"\"min_quality\":20"#), "{receipt}");
    }
}

/// The object is large enough for the notaries to share it, and only one of them reads the last record of `late.fq`.
#[test]
fn an_import_judges_the_encoding_by_the_whole_object_or_takes_it_as_stated() {
    let reads = Reads::new("4500K", 7);
    let dir = reads.file.parent().unwrap();
    let script = "sed '4~4{s/./`/g; s/./J/60}' reads.fq > old.fq; sed '$s/./5/' old.fq > late.fq
        sed '2~4s/./N/60' reads.fq > masked.fq";
    Command::new("sh").args(["-ec", script]).current_dir(dir).succeed().unwrap();
    let bucket = assay_lab::BucketServer::serve(dir).unwrap();
    let cluster =
        cluster(&format!("--coordinators 1 --notaries 3 --workers 2 --bucket {}", bucket.endpoint()));
    let root = |args: &str| {
        let job = cluster.submit(format!("--min-quality 20 {args}").split(' '))?;
        anyhow::Ok(cluster.wait(job)?.root.unwrap())
    };
    assert!(root("s3://lab/old.fq").unwrap_err().to_string().contains("--quality-offset 64"));
    let masked = assay().reference([dir.join("masked.fq")]).unwrap();
    assert_eq!(root("--quality-offset 64 s3://lab/old.fq").unwrap(), masked);
    assert_eq!(root("s3://lab/late.fq").unwrap(), reads.root);
}

/// A way to the coordinator on which our client calls itself `release`, and hears `instead` for `text`, which is as long.
pub fn api_as(cluster: &Cluster, release: &str, (text, instead): (&str, &str)) -> String {
    use std::net::{Shutdown, TcpListener, TcpStream};

    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let pass_on = |mut from: TcpStream, mut to: TcpStream, changes: Vec<(String, String)>| {
        let mut buffer = [0; 1 << 16];
        while let Ok(count @ 1..) = std::io::Read::read(&mut from, &mut buffer) {
            let said = String::from_utf8_lossy(&buffer[..count]).into_owned();
            let said = changes.iter().fold(said, |said, (text, instead)| said.replace(text, instead));
            if std::io::Write::write_all(&mut to, said.as_bytes()).is_err() {
                break;
            }
        }
        _ = to.shutdown(Shutdown::Both);
    };
    let name = concat!("assay/", env!("CARGO_PKG_VERSION"));
    let in_requests = vec![(name.into(), format!("assay/{release}"))];
    // The client must not learn of another way.
    let in_replies =
        vec![(assay_api::COORDINATORS_HEADER.into(), "nothing".into()), (text.into(), instead.into())];
    let address = cluster.manifest().api[0].trim_start_matches("http://").to_owned();
    std::thread::spawn(move || {
        for client in listener.incoming().flatten() {
            let server = TcpStream::connect(&address).unwrap();
            let up = (client.try_clone().unwrap(), server.try_clone().unwrap(), in_requests.clone());
            for (from, to, changes) in [up, (server, client, in_replies.clone())] {
                std::thread::spawn(move || pass_on(from, to, changes));
            }
        }
    });
    url
}
