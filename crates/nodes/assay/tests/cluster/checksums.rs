//! A receipt has a checksum of every file that went into its job, and `sha256sum` agrees with each.

use std::{fs, path::Path, process::Command};

use assay_api::{Acknowledged, Receipt};
use assay_dataflow::JobId;
use assay_lab::{BucketServer, Cluster, RunToEnd, waiting::block_on};

use crate::{
    Reads, cluster, fetch,
    pipelines::{BUILD, EXAMPLE},
};

fn sha256sum(file: &Path) -> String {
    Command::new("sha256sum").arg(file).succeed().unwrap()[..64].into()
}

fn receipt(cluster: &Cluster, job: JobId) -> Receipt {
    cluster.wait(job).unwrap();
    block_on(cluster.client().receipt(job)).unwrap().receipt
}

fn checksums(receipt: Receipt) -> Vec<String> {
    receipt.inputs.iter().flat_map(|file| file.sha256).map(|sha256| sha256.to_string()).collect()
}

#[test]
fn split_compressed_empty_piped_and_imported_files_have_the_checksums_of_sha256sum() {
    let (large, small, dir) = (Reads::new("5M", 1), Reads::new("100K", 2), tempfile::tempdir().unwrap());
    let script = "cp $0 a.fq && cp $1 b.fq && gzip <b.fq >b2.gz && zstd <b.fq >b4.zst && xz <b.fq >b3.xz && bzip2 <b.fq >b1.bz2 && touch c.fq";
    Command::new("sh")
        .args(["-c", script])
        .args([&large.file, &small.file])
        .current_dir(&dir)
        .succeed()
        .unwrap();
    let files =
        ["a.fq", "b.fq", "b1.bz2", "b2.gz", "b3.xz", "b4.zst", "c.fq"].map(|name| dir.path().join(name));
    assert!(fs::metadata(&files[0]).unwrap().len() > 8 << 20, "a smaller file is not split");
    let expected = files.each_ref().map(|file| sha256sum(file));
    let bucket = BucketServer::serve(dir.path()).unwrap();
    let cluster = cluster(&format!("--coordinators 1 --workers 2 --bucket {}", bucket.endpoint()));

    let job = cluster.submit(files.iter().chain([&"--allow-repeats".into()])).unwrap();
    assert_eq!(checksums(receipt(&cluster, job)), expected);
    let verified = cluster.command(["result", "verify"]).arg(fetch(&cluster, job)).succeed().unwrap();
    assert!(verified.contains(&expected[0]), "{verified}");
    assert_eq!(
        checksums(receipt(&cluster, cluster.submit(["--allow-repeats", "s3://lab/*"]).unwrap())),
        expected
    );

    for (flags, expected) in [("-", &expected[3..4]), ("--no-checksums -", &[])] {
        let mut submit = cluster.command(["job", "submit", "--json"]);
        let output =
            submit.args(flags.split(' ')).stdin(fs::File::open(&files[3]).unwrap()).output().unwrap();
        let job = serde_json::from_slice::<Acknowledged>(&output.stdout).unwrap().id;
        assert_eq!(checksums(receipt(&cluster, job)), expected);
    }
}

#[test]
fn modules_and_side_inputs_are_named_with_their_checksums() {
    let (cluster, dir) = (cluster("--coordinators 1 --notaries 1 --workers 6"), tempfile::tempdir().unwrap());
    let path = |name: &str| dir.path().join(name);
    fs::copy(Path::new(EXAMPLE).join("words.c"), path("words.c")).unwrap();
    Command::new(BUILD).arg(path("words.c")).succeed().unwrap();
    Command::new("gzip").arg("-k").arg(path("words.c")).succeed().unwrap();
    let stages = fs::read_to_string(Path::new(EXAMPLE).join("words.toml")).unwrap();
    fs::write(path("words.toml"), stages.replace("tasks = 8", "tasks = 8\nside_inputs = [\"words.c.gz\"]"))
        .unwrap();

    let job = cluster.submit(["--pipeline".into(), path("words.toml"), path("words.c")]).unwrap();
    let receipt = receipt(&cluster, job);
    let named = receipt
        .program_files
        .iter()
        .map(|file| (&*file.name, file.sha256.to_string(), file.attachments.clone()));
    let expected =
        [("words.wasm", 0..1), ("words.c.gz", 1..2)].map(|(name, at)| (name, sha256sum(&path(name)), at));
    assert_eq!(Vec::from_iter(named), expected);
    assert_eq!(checksums(receipt), [sha256sum(&path("words.c"))]);
}
