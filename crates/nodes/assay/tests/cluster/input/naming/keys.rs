//! What an idempotency key finds.

use std::{collections::BTreeSet, io::Write, process::Stdio, sync::Mutex};

use assay_api::NewUpload;
use assay_lab::Role;
use assay_program::InputFile;
use assay_tidewater::plan;

use super::*;

#[test]
fn a_pipe_is_not_submitted_from_its_middle_once_its_key_has_been_used_and_freed() {
    let scene = Scene::new(1);
    let submit = "assay job submit --key march --pipeline show -";
    let mut stalled = scene.bash(submit).stdin(Stdio::piped()).stderr(Stdio::piped()).spawn().unwrap();
    let is_open = || {
        anyhow::Ok(block_on(scene.cluster.client().quotas())?.into_iter().find(|it| !it.uploads.is_empty()))
    };
    until("its upload", TIMEOUT, is_open).unwrap();
    scene.run(&format!("assay job delete $(cat a.fq | {submit} --wait)"));
    // The client leaves before it has read it all.
    _ = stalled.stdin.take().unwrap().write_all(seeded::fastq(9, 10_000).as_bytes());
    let ended = stalled.wait_with_output().unwrap();
    let said = String::from_utf8_lossy(&ended.stderr);
    assert!(!ended.status.success() && said.contains("a pipe cannot be read again"), "{said}");
    assert!(is_open().unwrap().is_none());
}

#[test]
fn the_key_of_a_job_on_a_dataset_outlasts_the_datasets_own_job() {
    let mut scene = Scene::new(1);
    let hold = scene.cluster.names(Role::Worker);
    hold.iter().for_each(|worker| scene.cluster.kill(worker));
    let first =
        scene.run("assay job submit --keep-input --no-checksums --pipeline show a.fq").parse().unwrap();
    let dataset = scene.cluster.status(first).unwrap().dataset.unwrap();
    let submit = format!("assay job submit --key second --pipeline show dataset:{dataset}");
    let second = scene.run(&submit);
    hold.iter().for_each(|worker| scene.cluster.restart(worker).unwrap());
    scene.cluster.wait(first).unwrap();
    assert_eq!(scene.run(&submit), second);
}

#[test]
fn a_key_finds_its_job_by_parameters_and_contents_and_for_a_pipeline_by_their_order() {
    let scene = Scene::new(1);
    scene.write("long.fq", &seeded::fastq(4, 9));
    let counted = scene.job("--key counted a.fq b.fq long.fq").id;
    for same in ["b.fq a.fq long.fq", "long.fq a.fq b.fq", "--reducers 3 --input-size 1MB a.fq b.fq long.fq"]
    {
        assert_eq!(scene.job(&format!("--key counted {same}")).id, counted);
    }
    for other in
        ["a.fq c.fq long.fq", "a.fq b.fq", "--k 21 a.fq b.fq long.fq", "--keep-input a.fq b.fq long.fq"]
    {
        scene.expect_refusal(&format!("--key counted {other}"), "choose another key");
    }
    scene.job("--key shown --pipeline show a.fq long.fq");
    scene.expect_refusal("--key shown --pipeline show long.fq a.fq", "choose another key");
    scene.pipeline("show", "split = 'fastq', part_bytes = 300", "show", "3");
    scene.expect_refusal("--key shown --pipeline show a.fq long.fq", "choose another key");
}

/// A declared size changes the fingerprint, as the way in which release 0.4.0 fetched a result did.
#[test]
fn a_key_finds_its_job_on_a_result_whatever_the_fingerprint_was() {
    let scene = Scene::new(1);
    let folder = format!("job:{}/out", scene.job("--pipeline copy a.fq").id);
    let name = format!("{folder}/0000000.fq");
    let first = scene.job(&format!("--key step --pipeline show --input-size 1kB {name}")).id;
    assert_eq!(scene.job(&format!("--key step --pipeline show {folder}")).id, first);
    let other = scene.job("--pipeline copy b.fq").id;
    scene.expect_refusal(&format!("--key step --pipeline show job:{other}"), "choose another key");
}

#[test]
fn a_sample_keeps_its_job_when_the_sheet_is_sorted_or_moved_and_not_when_its_reads_change() {
    let scene = Scene::new(1);
    scene.write("sheet.csv", "sample,file\nann,b.fq\nann,a.fq\nbo,s3://lab/c.fq\nbo,s3://lab/a.fq\n");
    let first = scene.run("assay job submit --samples sheet.csv");
    scene.write("sheet.csv", "sample,file\nann,a.fq\nann,b.fq\nbo,s3://lab/a.fq\nbo,s3://lab/c.fq\n");
    assert_eq!(scene.run("assay job submit --samples sheet.csv"), first);
    assert_eq!(
        scene.run("mkdir new; cp ?.fq sheet.csv new; assay job submit --samples new/sheet.csv"),
        first
    );

    let changed = scene.run("cp c.fq new/b.fq; assay job submit --wait --samples new/sheet.csv");
    let ann = changed.split_whitespace().nth(1).unwrap().parse().unwrap();
    assert_eq!(
        (scene.cluster.status(ann).unwrap().root, scene.job_count()),
        (scene.reference("a.fq c.fq"), 3)
    );
    assert_eq!(scene.run("assay job submit --samples new/sheet.csv"), changed);
}

#[test]
fn a_sample_finds_the_job_of_the_key_that_release_0_5_0_gave_it() {
    let scene = Scene::new(1);
    let describe = |name| {
        let path = scene.path(name).canonicalize().unwrap();
        (path.display().to_string(), Some(path.metadata().unwrap().len()))
    };
    let files = Vec::from(["b.fq", "a.fq"].map(describe));
    let request = (None::<String>, "ann", files, (31u32, 2u64), "[None, None, None]");
    let job =
        scene.job(&format!("--key {} --name ann b.fq a.fq", Hash::of_value("assay sample", &request))).id;
    scene.write("sheet.csv", "sample,file\nann,b.fq\nann,a.fq\n");
    assert_eq!(scene.run("assay job submit --samples sheet.csv"), format!("ann\t{job}"));
}

#[test]
fn saying_that_qualities_are_phred_33_counts_no_sample_again() {
    let scene = Scene::new(1);
    scene.write("sheet.csv", "sample,file\nann,a.fq\nbo,s3://lab/b.fq\n");
    let submit = "assay job submit --min-quality 20 --samples sheet.csv";
    let first = scene.run(submit);
    assert_eq!(scene.run(&format!("{submit} --quality-offset 33")), first);
}

#[test]
fn a_source_is_cut_as_by_the_release_that_opened_its_upload() {
    let scene = Scene::new(1);
    scene.write("a.fq", &seeded::fastq(1, 2000));
    let mut draft = plan::draft_for_pipes(Default::default(), Default::default(), Default::default());
    draft.program.version = assay_tidewater::ONE_K_VERSION;
    let file = InputFile::at(&scene.path("a.fq")).unwrap();
    let cutting = plan::cutting(&draft, plan::estimate_bases(file.bytes().unwrap(), b"@"), 0, 1);
    let earlier = Mutex::new(BTreeSet::new());
    let note = |_, part: Vec<u8>| {
        earlier.lock().unwrap().insert(Hash::of(&part));
        Ok(())
    };
    assay_tidewater::load(&draft).unwrap().cut(&[file], &cutting, &note).unwrap();

    let (key, fingerprint, room) = ("old".into(), Hash::of(b""), Default::default());
    let opening = NewUpload { key, fingerprint, draft, expected_bytes: 0, sources: 1, room };
    let id = block_on(scene.cluster.client().open_upload(&opening)).unwrap().id;
    scene.run(&format!("assay job add {id} --source 0 a.fq"));
    let source = block_on(scene.cluster.client().upload_sources(id)).unwrap().sources.remove(0).unwrap();
    assert_eq!(BTreeSet::from_iter(source.parts.iter().map(|part| part.hash)), earlier.into_inner().unwrap());
}

/// A read whose qualities are good in Phred+33, and poor in Phred+64.
fn read_of_unclear_encoding() -> String {
    format!("@a\n{}\n+\n{}\n", "GATTACAGGC".repeat(6), "AAFILM".repeat(10))
}

#[test]
fn equal_files_find_no_job_that_an_earlier_release_may_have_read_otherwise() {
    let scene = Scene::new(1);
    scene.write("noted.fa", &format!(">a\n{0}\n;a cat\n{0}\n", "GATTACAGGC".repeat(4)));
    let first = scene.job("--key new a.fq noted.fa").id;
    assert_eq!(scene.job("--key new noted.fa a.fq").id, first);
    scene.write("sheet.csv", "sample,file\nann,noted.fa\n");
    let submit = "assay job submit --samples sheet.csv";
    assert_eq!(scene.run(submit), scene.run(&format!("{submit} --mappers 2")));

    let old = scene.run("assay job open --key old --sources 1 --keep-input");
    take_up_as_0_5_0(&scene.cluster, &old);
    scene.run(&format!("assay job add {old} --source 0 noted.fa && assay job close --assume-sound {old}"));
    // Today's reader has cut this one, so the file gives its parts.
    assert_eq!(scene.run("assay job submit --key old noted.fa"), old);

    let dataset = format!("dataset:{}", scene.cluster.wait(old.parse().unwrap()).unwrap().dataset.unwrap());
    let joined = scene.keep(&format!("--key joined --assume-sound {dataset} a.fq"));
    scene.expect_refusal("--key joined noted.fa a.fq", "they give other parts today");
    for (dataset, is_doubted) in [(dataset, true), (joined, true), (scene.keep("noted.fa"), false)] {
        assert_eq!(needs_statement(&scene, &format!("assay job submit {dataset}")), is_doubted);
    }
}

/// The job's parts are of one file, and it names another. That is what a misreading of any kind leaves.
#[test]
fn a_doubted_job_is_found_only_by_files_that_give_its_parts() {
    let scene = Scene::new(1);
    let as_0_5_0 = |words: &str, read: &str, named: &str| {
        let api = api_as(&scene.cluster, "0.5.0", (read, named));
        scene.run(&format!("ASSAY_API={api} assay job submit {words}"))
    };
    let [a, b] = ["a.fq", "b.fq"].map(|name| scene.run(&format!("sha256sum < {name} | head -c 64")));
    let sound = as_0_5_0("--key sound a.fq b.fq", &a, &a);
    assert_eq!(scene.run("assay job submit --key sound --mappers 2 b.fq a.fq"), sound);
    as_0_5_0("--key misread a.fq c.fq", &a, &b);
    for same in ["b.fq c.fq", "--mappers 2 c.fq b.fq"] {
        scene.expect_refusal(&format!("--key misread {same}"), "they give other parts today");
    }

    let [a, b] =
        ["a.fq", "b.fq"].map(|name| format!("job:{}/", scene.job(&format!("--pipeline copy {name}")).id));
    let sound = as_0_5_0(&format!("--key sound-step --pipeline show {a}out"), &a, &a);
    assert_eq!(
        scene.run(&format!("assay job submit --key sound-step --pipeline show --input-size 1kB {a}out")),
        sound
    );
    as_0_5_0(&format!("--key step --pipeline show {a}out"), &a, &b);
    scene.expect_refusal(&format!("--key step --pipeline show {b}out"), "they give other parts today");
}

#[test]
fn a_stated_encoding_holds_for_a_sample_whose_key_an_earlier_study_has_taken() {
    let scene = Scene::new(1);
    scene.run("mkdir march april; printf 'sample,file\nann,reads.fq\n' | tee march/s.csv april/s.csv");
    scene.write("march/reads.fq", &read_of_unclear_encoding().replace("ILM", ":,#"));
    scene.write("april/reads.fq", &read_of_unclear_encoding());
    scene.run("assay job submit --wait --min-quality 20 --samples march/s.csv");
    let flags = "--min-quality 20 --quality-offset 33";
    let submit = format!("assay job submit --wait {flags} --samples april/s.csv");
    let printed = scene.run(&submit);
    let job = printed.strip_prefix("ann\t").unwrap().parse().unwrap();
    assert_eq!(scene.cluster.status(job).unwrap().root, scene.reference(&format!("{flags} april/reads.fq")));
    assert_eq!(scene.run(&submit), printed);
}

#[test]
fn a_sample_whose_dataset_was_deleted_is_not_counted_again_and_holds_up_no_other() {
    let scene = Scene::new(1);
    let submit = "assay job submit --wait --keep-input --samples sheet.csv";
    scene.write("sheet.csv", "sample,file\nann,a.fq\n");
    let ann = scene.run(submit).strip_prefix("ann\t").unwrap().parse().unwrap();
    scene.run(&format!("assay dataset delete {}", scene.cluster.status(ann).unwrap().dataset.unwrap()));
    scene.write("sheet.csv", "sample,file\nann,a.fq\nbo,b.fq\n");
    let said = scene.bash(submit).succeed().unwrap_err().to_string();
    assert!(said.contains("whose dataset has been deleted") && scene.job_count() == 2, "{said}");
    assert!(scene.run("assay job submit --samples sheet.csv").starts_with(&format!("ann\t{ann}\nbo")));
    assert_eq!(scene.job_count(), 2);
}

#[test]
fn a_key_finds_its_job_on_urls_with_other_widths_unless_a_file_has_changed() {
    let scene = Scene::new(1);
    let counted = scene.job("--key counted s3://lab/{a,b}.fq").id;
    for same in ["--mappers 2 s3://lab/{a,b}.fq", "--reducers 3 --input-size 1MB s3://lab/{b,a}.fq"] {
        assert_eq!(scene.job(&format!("--key counted {same}")).id, counted);
    }
    let with_dataset = format!("{} s3://lab/{{a,b}}.fq", scene.keep("c.fq"));
    for other in
        ["s3://lab/a.fq", "--k 21 s3://lab/{a,b}.fq", "--allow-repeats s3://lab/{a,a,b}.fq", &with_dataset]
    {
        scene.expect_refusal(&format!("--key counted {other}"), "choose another key");
    }
    let shown = scene.job("--key shown --pipeline show s3://lab/{a,b}.fq").id;
    assert_eq!(scene.job("--key shown --pipeline show --input-size 1kB s3://lab/{a,b}.fq").id, shown);
    scene.expect_refusal("--key shown --pipeline show s3://lab/{b,a}.fq", "choose another key");

    scene.run("cp c.fq b.fq; touch -d tomorrow b.fq");
    scene.expect_refusal("--key counted --mappers 2 s3://lab/{a,b}.fq", "choose another key");
}

#[test]
fn a_sample_without_checksums_is_not_counted_again_once_its_dataset_is_deleted() {
    let scene = Scene::new(1);
    let submit = "assay job submit --wait --min-count 1 --no-checksums --keep-input --samples sheet.csv";
    scene.write("sheet.csv", "sample,file\nann,a.fq\n");
    let ann = scene.run(submit).strip_prefix("ann\t").unwrap().parse().unwrap();
    scene.run(&format!("assay dataset delete {}", scene.cluster.status(ann).unwrap().dataset.unwrap()));
    let said = scene.bash(submit).succeed().unwrap_err().to_string();
    assert!(said.contains("whose dataset has been deleted") && scene.job_count() == 1, "{said}");
    assert_eq!(scene.run(&submit.replace("--keep-input", "--mappers 2")), format!("ann\t{ann}"));

    let changed =
        scene.run(&format!("cp b.fq a.fq; {submit}")).strip_prefix("ann\t").unwrap().parse().unwrap();
    assert_eq!(scene.cluster.status(changed).unwrap().root, scene.reference("--min-count 1 b.fq"));
}

#[test]
fn a_sample_that_keeps_its_input_finds_its_job_with_other_widths() {
    let scene = Scene::new(1);
    let submit = "assay job submit --wait --keep-input --samples sheet.csv";
    scene.write("sheet.csv", "sample,file\nann,a.fq\nbo,s3://lab/b.fq\n");
    assert_eq!(scene.run(submit), scene.run(&format!("{submit} --mappers 2")));
}

#[test]
fn a_sample_with_a_list_has_one_job_of_the_files_beside_its_sheet() {
    let scene = Scene::new(1);
    scene.run("mkdir study; cat b.fq c.fq > study/a.fq; echo a.fq > study/lanes");
    scene.write("study/s.csv", "sample,file\nann,@lanes\n");
    let first = scene.run("assay job submit --wait --samples study/s.csv");
    let ann = first.strip_prefix("ann\t").unwrap().parse().unwrap();
    assert_eq!(scene.cluster.status(ann).unwrap().root, scene.reference("study/a.fq"));
    assert_ne!(scene.reference("a.fq"), scene.reference("study/a.fq"));
    for sheet in ["s.csv", "./s.csv"] {
        assert_eq!(scene.run(&format!("cd study; assay job submit --samples {sheet}")), first);
    }

    let of_0_5_0 = (None::<String>, "bo", vec![("@lanes", None::<u64>)], (31u32, 2u64), "[None, None, None]");
    let bo = scene.job(&format!("--key {} study/a.fq", Hash::of_value("assay sample", &of_0_5_0))).id;
    scene.write("study/s.csv", "sample,file\nbo,@lanes\n");
    assert_eq!(scene.run("cd study; assay job submit --samples s.csv"), format!("bo\t{bo}"));
    assert_eq!(scene.run("assay job submit --samples study/s.csv"), format!("bo\t{bo}"));
    assert_ne!(scene.run("cp study/{s.csv,lanes} .; assay job submit --samples s.csv"), format!("bo\t{bo}"));

    let list = format!("@{}", scene.path("study/lanes").display());
    let of_0_5_0 = (None::<String>, "cy", vec![(&list, None::<u64>)], (31u32, 2u64), "[None, None, None]");
    let cy = scene.job(&format!("--key {} study/a.fq", Hash::of_value("assay sample", &of_0_5_0))).id;
    scene.write("study/s.csv", &format!("sample,file\ncy,{list}\n"));
    let submit = format!("assay job submit --samples {:?}", scene.path("study/s.csv"));
    assert_eq!(scene.run(&submit), format!("cy\t{cy}"));
}

#[test]
fn sources_that_an_earlier_release_may_have_read_need_a_statement() {
    let scene = Scene::new(1);
    for is_doubted in [true, false] {
        let id = scene.run("assay job open --sources 1");
        if is_doubted {
            take_up_as_0_5_0(&scene.cluster, &id);
        }
        scene.run(&format!("assay job add {id} --source 0 a.fq"));
        assert_eq!(needs_statement(&scene, &format!("assay job close {id}")), is_doubted);
    }
}

/// Whether the grid refuses the command without `--assume-sound`. Exactly then must the job's status and receipt say so with it.
fn needs_statement(scene: &Scene, command: &str) -> bool {
    let refusal = scene.bash(command).succeed().err().map(|it| it.to_string());
    assert!(refusal.iter().all(|it| it.contains("may have been read by release 0.5.0")), "{refusal:?}");
    let id = scene.run(&format!("{command} --assume-sound"));
    assert_eq!(scene.cluster.wait(id.parse().unwrap()).unwrap().stated_sound, refusal.is_some());
    for report in [
        format!("assay job status {id}"),
        format!("assay job fetch {id} --out {id} && assay result verify {id}"),
    ] {
        assert_eq!(scene.run(&report).contains("A submitter has stated so"), refusal.is_some(), "{report}");
    }
    refusal.is_some()
}

#[test]
fn a_pipeline_needs_a_statement_for_a_doubted_dataset_and_for_any_copy_of_it() {
    let scene = Scene::new(1);
    let piped = "assay job submit --key old --keep-input --wait --pipeline show -";
    scene.bash(&format!("head -n 2 a.fq | {piped}")).succeed().unwrap_err();
    let upload = block_on(scene.cluster.client().quotas())
        .unwrap()
        .into_iter()
        .flat_map(|it| it.uploads)
        .next()
        .unwrap();
    take_up_as_0_5_0(&scene.cluster, upload);
    scene.run(&format!("cat a.fq | {piped}"));
    let old = format!("dataset:{}", scene.cluster.status(upload).unwrap().dataset.unwrap());
    let beside = format!("{old} b.fq");
    let [copy, new] =
        [&beside, "c.fq"].map(|input| scene.keep(&format!("--assume-sound --pipeline show {input}")));
    for (input, is_doubted) in [(old, true), (beside, true), (copy, true), (new, false)] {
        assert_eq!(
            needs_statement(&scene, &format!("assay job submit --pipeline show {input}")),
            is_doubted,
            "{input}"
        );
    }
}

/// Submits one file without checksums under one key, first with one set of flags and then with the other.
fn repeat_without_checksums(flags: [&str; 2]) {
    let (scene, reads) = (Scene::new(1), Reads::new("4M", 1));
    let submit =
        |flags| scene.run(&format!("assay job submit --key one --no-checksums {flags} {:?}", reads.file));
    assert_eq!(submit(flags[0]), submit(flags[1]));
}

#[test]
fn a_repeat_without_checksums_finds_its_job_though_it_declares_a_size() {
    repeat_without_checksums(["", "--input-size 1GB"]);
}

/// Expected to fail: journal/bugs/declared-size-hides-job.md.
#[test]
#[should_panic(expected = "choose another key")]
fn known_bug_a_repeat_without_checksums_finds_a_job_that_declared_another_size() {
    repeat_without_checksums(["--input-size 1GB", "--input-size 1MB"]);
}

/// Expected to fail: journal/bugs/sound-old-job-refused.md.
#[test]
#[should_panic(expected = "they give other parts today")]
fn known_bug_a_sound_job_is_found_though_an_earlier_release_cut_it_otherwise() {
    let (scene, reads) = (Scene::new(1), Reads::new("4M", 1));
    let submit = format!("assay job submit --key old {:?}", reads.file);
    let first = scene
        .run(&format!("ASSAY_API={} {submit} --input-size 1GB", api_as(&scene.cluster, "0.5.0", ("", ""))));
    assert_eq!(scene.run(&submit), first);
}
