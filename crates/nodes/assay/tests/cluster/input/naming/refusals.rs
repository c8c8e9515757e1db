//! The client's refusals of names, flags and sources. None leaves a job.

use super::*;

#[test]
fn a_submission_that_is_wrongly_put_is_refused_with_its_cause() {
    let scene = Scene::new(1);
    scene.job("--name parent --pipeline copy c.fq");
    scene.write("sweep", "stage = [{ name = 'copy', tasks = 1, module = 'k.wasm', files = ['out'] }]");
    scene.write("empty", "\n");
    scene.write("sheet.csv", "sample,file\nann,a.fq\n");
    scene.write("kept.csv", "sample,file\nann,dataset:0\n");
    for beside in ["", "job:parent"] {
        for (words, cause) in [
            ("@absent", "cannot read the list"),
            ("@empty", "names no file"),
            (".", "is a folder"),
            ("- -", "can be read only once"),
            ("a.fq s3://lab/b.fq", "cannot be mixed"),
            ("ftp://127.0.0.1/a.fq", "does not speak FTP"),
            ("SRR1", "For an SRA run"),
            ("job:parent/ou", "has no file or folder"),
            ("--samples sheet.csv b.fq", "cannot be used with other FILES"),
            ("--pipeline each --samples sheet.csv b.fq", "cannot be used with other FILES"),
            ("--pipeline sweep a.fq", "takes no files"),
        ] {
            scene.expect_refusal(&format!("{words} {beside}"), cause);
        }
    }
    for (words, cause) in [
        ("--pipeline show", "give it some files"),
        ("--pipeline show --risk 1 a.fq", "must lie between"),
        ("--name '' a.fq", "printable text"),
        ("--samples kept.csv", "only as one of the FILES"),
        ("--pipeline each --samples kept.csv", "only as one of the FILES"),
    ] {
        scene.expect_refusal(words, cause);
    }
    let dataset = scene.keep("a.fq");
    scene.expect_refusal(&format!("{dataset} {dataset}"), "It can count only once");
}

#[test]
fn a_source_or_a_close_that_does_not_fit_its_upload_is_refused_with_its_cause() {
    let mut scene = Scene::new(1);
    scene.cluster.names(assay_lab::Role::Worker).iter().for_each(|worker| scene.cluster.kill(worker));
    let refuses = |words: String, cause: &str| {
        let said = scene.bash(&format!("assay job {words}")).succeed().expect_err(&words).to_string();
        assert!(said.contains(cause), "{said}");
    };
    refuses("submit <(head -c 20 a.fq)".into(), "are kept");
    let broken = block_on(scene.cluster.client().quotas()).unwrap()[0].uploads[0];
    refuses(format!("add {broken} --source 0 a.fq"), "takes no sources");

    let id = scene.run("assay job open --sources 1");
    refuses(format!("add {id} --source 1 a.fq"), "has the sources 0 to 0");
    refuses(format!("add {id} --source 0 dataset:0"), "only as one of the FILES");
    refuses(format!("add {id} --source 0 a.fq <(gzip < /dev/null)"), "a pipe brought no reads");
    refuses(format!("close {id}"), "not every source has finished");
    scene.run(&format!("assay job add {id} --source 0 a.fq"));
    refuses(format!("add {id} --source 0 b.fq"), "from other files");
    scene.run(&format!("assay job close {id} && assay job cancel {id}"));
    refuses(format!("close {id}"), "was cancelled");
    scene.run(&format!("assay job delete {id}"));
    refuses(format!("close {id}"), "was deleted");
}

#[test]
fn a_client_from_before_release_0_8_0_is_told_to_upgrade_and_any_other_may_upload() {
    let scene = Scene::new(1);
    let id = scene.run("assay job open --sources 1");
    for (release, may_upload) in [("0.5.0", false), ("0.7.0", false), ("0.8.0", true), ("1.0.0", true)] {
        for words in ["submit a.fq".into(), format!("add {id} --source 0 a.fq")] {
            let api = api_as(&scene.cluster, release, ("", ""));
            match scene.bash(&format!("ASSAY_API={api} assay job {words}")).succeed() {
                Ok(_) => assert!(may_upload, "{release}"),
                Err(said) => assert!(!may_upload && said.to_string().contains("upgrade assay"), "{said}"),
            }
        }
    }
    // Releases before 0.5.0 gave no name, and nor do some other clients.
    for (version, status) in [(assay_tidewater::ONE_K_VERSION, 400), (assay_tidewater::VERSION, 200)] {
        let mut draft = assay_tidewater::plan::draft_for_pipes(
            Default::default(),
            Default::default(),
            Default::default(),
        );
        draft.program.version = version;
        let opening = serde_json::json!({ "key": "nameless", "fingerprint": Hash::of(b""), "draft": draft });
        let manifest = scene.cluster.manifest();
        let request = reqwest::Client::new().post(format!("{}/v1/uploads", manifest.api[0]));
        let reply = block_on(async { request.bearer_auth(&manifest.token).json(&opening).send().await });
        assert_eq!(reply.unwrap().status(), status);
    }
}

#[test]
fn a_finished_source_with_no_kmer_takes_no_other_file() {
    let scene = Scene::new(1);
    scene.write("one.fa", ">a\nACGT\n");
    scene.write("other.fa", ">a\nTTTT\n");
    let add = format!("assay job add {} --source 0", scene.run("assay job open --sources 1"));
    scene.run(&format!("{add} one.fa && {add} one.fa && {add} --no-checksums ./one.fa"));
    for other in ["other.fa", "--no-checksums other.fa"] {
        let said = scene.bash(&format!("{add} {other}")).succeed().expect_err(other).to_string();
        assert!(said.contains("from other files"), "{said}");
    }
}

#[test]
fn a_pipelines_input_of_too_many_parts_is_refused_unread_however_small_it_is_declared() {
    let scene = Scene::new(1);
    scene.run("truncate -s 1G a.fq");
    scene.expect_refusal("--pipeline show --input-size 1kB a.fq", "parts that a job may have");
    scene.run("gzip b.fq; truncate -s 100M b.fq.gz");
    for packed in ["b.fq.gz", "s3://lab/b.fq.gz"] {
        scene.expect_refusal(
            &format!("--pipeline show --input-size 1kB {packed}"),
            "parts that a job may have",
        );
    }
}

#[test]
fn a_pipelines_input_that_has_too_many_parts_only_once_unpacked_is_refused_before_its_upload() {
    let scene = Scene::new(1);
    scene.pipeline("lines", "split = 'lines', part_bytes = 1", "copy", "2");
    scene.run("yes | head -270000 | zstd > many.zst");
    scene.expect_refusal("--pipeline lines many.zst", "parts that a job may have");
    assert!(block_on(scene.cluster.client().quotas()).unwrap().iter().all(|it| it.uploads.is_empty()));
}

#[test]
fn a_client_of_0_8_0_gets_a_receipt_that_it_can_check_or_is_told_to_upgrade() {
    let scene = Scene::new(1);
    let api = api_as(&scene.cluster, "0.8.0", ("", ""));
    let [plain, summable] = ["a.fq", "--min-count 1 a.fq"].map(|words| scene.job(words).id);
    scene.run(&format!("ASSAY_API={api} assay job fetch {plain} --out plain"));
    scene.run(&format!("assay job publish {summable} --title Reads"));
    let kmer = "A".repeat(31);
    for command in
        [format!("job fetch {summable} --out all"), format!("result query {api}/results/{summable} {kmer}")]
    {
        let said = scene.bash(&format!("ASSAY_API={api} assay {command}")).succeed().unwrap_err().to_string();
        assert!(said.contains("upgrade assay"), "{said}");
    }
}

/// The coordinator here doubts nothing, as one of 0.8.0 refuses nothing. Only its replies say that the input is doubted.
#[test]
fn the_client_refuses_doubted_input_by_itself() {
    let scene = Scene::new(1);
    let (dataset, upload) = (scene.keep("a.fq"), scene.run("assay job open --sources 1"));
    scene.run(&format!("assay job add {upload} --source 0 a.fq"));
    // A client takes a missing field for false.
    let api = api_as(&scene.cluster, "0.9.0", ("read_as_today", "read_as_never"));
    for command in [format!("job submit {dataset}"), format!("job close {upload}")] {
        let said = scene.bash(&format!("ASSAY_API={api} assay {command}")).succeed().unwrap_err().to_string();
        assert!(said.contains("give --assume-sound"), "{said}");
    }
}
