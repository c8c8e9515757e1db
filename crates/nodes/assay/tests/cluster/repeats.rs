//! A file counts once unless its user means otherwise, and what is said of it can be trusted as far as it claims.

use std::process::{Command, Stdio};

use assay_lab::BucketServer;

use super::*;

const READ: &str = "GATTACAGGCCATGACGTTCATTGACCGTAAGCTT";

/// A grid, and a folder that is also its bucket. Each of `a.fa` and `b.fa` has one read of five k-mers.
struct Scene {
    cluster: Cluster,
    dir: TempDir,
    _bucket: BucketServer,
}

impl Scene {
    fn new() -> Self {
        let dir = tempfile::tempdir().unwrap();
        for (name, text) in
            [("a.fa", format!(">a\n{READ}\n")), ("b.fa", format!(">b\n{READ}\n")), ("empty", "".into())]
        {
            fs::write(dir.path().join(name), text).unwrap();
        }
        let bucket = BucketServer::serve(dir.path()).unwrap();
        let cluster =
            cluster(&format!("--coordinators 1 --notaries 1 --workers 2 --bucket {}", bucket.endpoint()));
        Self { cluster, dir, _bucket: bucket }
    }

    /// Runs a line of bash, and returns its output.
    fn run(&self, line: &str) -> anyhow::Result<String> {
        let (assay, mut bash) = (self.cluster.command([""; 0]), Command::new("bash"));
        bash.envs(assay.get_envs().filter_map(|(name, value)| Some((name, value?)))).current_dir(&self.dir);
        let script = format!("assay() {{ {:?} \"$@\"; }}; {line}", assay.get_program());
        Ok(bash.args(["-c", &script]).succeed()?.trim().into())
    }

    #[track_caller]
    fn expect_refusal(&self, line: &str) {
        let said = self.run(line).expect_err(line).to_string();
        assert!(said.contains("is given more than once") && said.contains("give --allow-repeats"), "{said}");
    }

    #[track_caller]
    fn expect_reads(&self, line: &str, reads: u64) {
        let job = self.run(line).unwrap().parse().unwrap();
        self.cluster.wait(job).unwrap();
        let spectrum = fs::read_to_string(fetch(&self.cluster, job).join("spectrum.histo")).unwrap();
        assert_eq!(spectrum, format!("{reads} 5\n"), "{line}");
    }
}

#[test]
fn a_file_that_is_given_twice_by_any_path_pattern_or_pipe_is_refused_unless_that_is_meant() {
    let scene = Scene::new();
    scene.run("ln a.fa hard && ln -s a.fa soft && cp a.fa copy").unwrap();
    for twice in [
        "a.fa ./a.fa",
        "a.fa copy",
        "--no-checksums s3://lab/a.fa s3://lab/copy",
        "a.fa hard",
        "soft a.fa",
        "a.fa <(cat a.fa)",
        "'s3://lab/a*' 's3://lab/*a.fa'",
    ] {
        scene.expect_refusal(&format!("assay job submit {twice}"));
        scene.expect_reads(&format!("assay job submit --allow-repeats {twice}"), 2);
    }
    scene.expect_refusal("assay reference --out result a.fa b.fa hard");
    scene.expect_refusal("assay reference --out result a.fa - < a.fa");
    scene.run("assay reference --out result --allow-repeats a.fa hard").unwrap();
    scene.expect_reads("assay job submit empty a.fa empty b.fa", 2);
}

#[test]
fn a_part_of_a_files_reads_is_refused_beside_it_wherever_that_is_and_no_receipt_has_its_sample() {
    let scene = Scene::new();
    scene.run("assay lab reads --bases 300K --out all.fq other.fq").unwrap();
    // A third of the reads, without their last ten bases.
    scene.run("awk 'int((NR - 1) / 4) % 3 == 0 { print NR % 2 ? $0 : substr($0, 1, length - 10) }' all.fq > part.fq").unwrap();
    scene.run("tar cf both.tar part.fq other.fq all.fq").unwrap();
    for files in ["all.fq other.fq part.fq", "both.tar", "s3://lab/part.fq s3://lab/all.fq"] {
        scene.expect_refusal(&format!("assay job submit {files}"));
    }

    let id = scene.run("assay job open --sources 2").unwrap();
    scene.run(&format!("assay job add {id} --source 0 all.fq")).unwrap();
    scene.expect_refusal(&format!("assay job add {id} --source 1 part.fq"));
    scene.run(&format!("assay job add {id} --source 1 other.fq && assay job close {id}")).unwrap();

    scene
        .run("printf 'sample,file\\nall,all.fq\\n' > 1.csv; printf 'sample,file\\npart,part.fq\\n' > 2.csv")
        .unwrap();
    let add = "assay job submit --wait --name march --min-count 1 --keep-input --samples";
    scene.run(&format!("{add} 1.csv")).unwrap();
    scene.expect_refusal("assay job submit study:march part.fq");
    scene.run("assay job submit study:march other.fq && assay job fetch march-all --out all").unwrap();
    scene.expect_refusal(&format!("{add} 2.csv"));
    let receipt = scene.run("cat all/receipt.json").unwrap();
    assert!(receipt.contains("fingerprints") && !receipt.contains("samples"), "{receipt}");
}

#[test]
fn a_file_that_two_sources_have_is_refused_unless_that_is_meant() {
    let scene = Scene::new();
    for (flags, again) in [("", "<(cat a.fa)"), ("--no-checksums", "a.fa")] {
        let id = scene.run("assay job open --sources 3").unwrap();
        let add = |source: u32, files: &str| format!("assay job add {id} {flags} --source {source} {files}");
        scene.run(&add(0, "a.fa empty")).unwrap();
        scene.expect_refusal(&add(1, &format!("b.fa {again}")));
        scene.run(&add(1, "--allow-repeats b.fa a.fa")).unwrap();
        scene.run(&add(2, "empty")).unwrap();
        scene.expect_refusal(&format!("assay job close {id}"));
        scene.expect_reads(&format!("assay job close {id} --allow-repeats"), 3);
        let late = scene.run(&add(2, "empty")).unwrap_err().to_string();
        assert!(late.contains("was closed with all its sources"), "{late}");
    }
}

/// The pipe opens once the client is past the coordinators, so it is a notary that refuses.
#[test]
fn a_repeated_source_that_a_close_overtakes_says_so() {
    let scene = Scene::new();
    let id = scene.run("assay job open --sources 1").unwrap();
    scene.run(&format!("assay job add {id} --source 0 a.fa && mkfifo pipe")).unwrap();
    let writer = format!("(exec 3>pipe; assay job close {id} >/dev/null 2>&1; cat a.fa >&3)");
    let late =
        scene.run(&format!("{writer} & assay job add {id} --source 0 --no-grouping pipe")).unwrap_err();
    assert!(late.to_string().contains("was closed with all its sources"), "{late}");
}

#[test]
fn a_files_name_forges_no_line_and_is_said_to_be_the_submitters_word() {
    let scene = Scene::new();
    let submit =
        r"name=$'a\nforged\tline' && mv a.fa $'a\nforged\tline' && IFS= && assay job submit --wait $name";
    let id = scene.run(submit).unwrap();
    let shown = scene
        .run(&format!("assay job fetch {id} --out result && assay result verify result && assay job list"));
    let shown = shown.unwrap();
    assert_eq!(shown.matches("a forged line").count(), 2, "{shown}");
    assert!(shown.contains("names, sizes and checksums are the submitter's word"), "{shown}");
    assert!(scene.run("assay result verify --json result").unwrap().contains(r#""inputs_checked":false"#));
}

#[test]
fn a_file_on_the_standard_input_that_changes_is_refused() {
    let (mut scene, coordinator) = (Scene::new(), std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    let path = scene.dir.path().join("a.fa");
    // The client looks at its input, then calls this stand-in, which never answers, and only then the grid.
    let api = format!("http://{},{}", coordinator.local_addr().unwrap(), scene.cluster.manifest().api[0]);
    let mut submit = scene.cluster.command(["job", "submit", "-"]);
    submit.env("ASSAY_API", api).stdin(fs::File::open(&path).unwrap()).stderr(Stdio::piped());
    scene.cluster.pause("coordinator-0").unwrap();
    let client = submit.spawn().unwrap();
    let _call = coordinator.accept().unwrap();
    fs::write(&path, format!(">longer\n{READ}\n")).unwrap();
    scene.cluster.resume("coordinator-0").unwrap();
    let said = String::from_utf8(client.wait_with_output().unwrap().stderr).unwrap();
    assert!(said.contains("it changed while it was read"), "{said}");
}
