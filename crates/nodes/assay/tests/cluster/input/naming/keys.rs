//! What an idempotency key finds.

use std::{io::Write, process::Stdio};

use assay_lab::Role;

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
fn a_key_finds_its_job_for_the_same_request_and_names_it_to_any_other() {
    let scene = Scene::new(1);
    scene.write("long.fq", &seeded::fastq(4, 9));
    let counted = scene.job("--key counted a.fq b.fq long.fq").id;
    assert_eq!(scene.job("--key counted --no-checksums a.fq b.fq long.fq").id, counted);
    for other in [
        "a.fq c.fq long.fq",
        "a.fq b.fq",
        "--k 21 a.fq b.fq long.fq",
        "--reducers 3 a.fq b.fq long.fq",
        "--keep-input a.fq b.fq long.fq",
    ] {
        scene.expect_refusal(&format!("--key counted {other}"), &counted.to_string());
    }
    let imported = scene.job("--key imported s3://lab/{a,b}.fq").id;
    assert_eq!(scene.job("--key imported s3://lab/{a,b}.fq").id, imported);
    for other in ["s3://lab/a.fq", "s3://lab/{a,b,c}.fq", "--k 21 s3://lab/{a,b}.fq"] {
        scene.expect_refusal(&format!("--key imported {other}"), &imported.to_string());
    }
    scene.run("cp c.fq b.fq; touch -d tomorrow b.fq");
    scene.expect_refusal("--key imported s3://lab/{a,b}.fq", &imported.to_string());
    scene.job("--key shown --pipeline show a.fq long.fq");
    scene.expect_refusal("--key shown --pipeline show long.fq a.fq", "choose another key");
    scene.pipeline("show", "split = 'fastq', part_bytes = 300", "show", "3");
    scene.expect_refusal("--key shown --pipeline show a.fq long.fq", "choose another key");
}

#[test]
fn a_sample_keeps_its_job_when_the_sheet_is_sorted_or_moved_and_not_when_its_reads_change() {
    let scene = Scene::new(1);
    scene.write("sheet.csv", "sample,file\nann,b.fq\nann,a.fq\nbo,s3://lab/e.fq\nbo,s3://lab/d.fq\n");
    scene.write("d.fq", &seeded::fastq(4, 4));
    scene.write("e.fq", &seeded::fastq(5, 4));
    let first = scene.run("assay job submit --samples sheet.csv");
    scene.write("sheet.csv", "sample,file\nann,a.fq\nann,b.fq\nbo,s3://lab/d.fq\nbo,s3://lab/e.fq\n");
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
fn saying_that_qualities_are_phred_33_counts_no_sample_again() {
    let scene = Scene::new(1);
    scene.write("sheet.csv", "sample,file\nann,a.fq\nbo,s3://lab/b.fq\n");
    let submit = "assay job submit --min-quality 20 --samples sheet.csv";
    let first = scene.run(submit);
    assert_eq!(scene.run(&format!("{submit} --quality-offset 33")), first);
}

/// A read whose qualities are good in Phred+33, and poor in Phred+64.
fn read_of_unclear_encoding() -> String {
    format!("@a\n{}\n+\n{}\n", "GATTACAGGC".repeat(6), "AAFILM".repeat(10))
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
    scene.expect_refusal("--samples sheet.csv", &ann.to_string());
}

#[test]
fn a_sample_gets_no_second_job_for_other_widths() {
    let scene = Scene::new(1);
    scene.write("sheet.csv", "sample,file\nann,a.fq\nbo,s3://lab/b.fq\n");
    scene.run("assay job submit --samples sheet.csv");
    scene.expect_refusal("--samples sheet.csv --mappers 2", "sample ann: it was submitted before");
}

#[test]
fn a_sample_finds_the_job_of_either_key_that_release_0_8_0_gave_it() {
    let scene = Scene::new(1);
    let (path, params) = (scene.path("b.fq").canonicalize().unwrap(), (31u32, 2u64));
    let file = |name: &str| vec![(name.to_owned(), Some(scene.path(name).metadata().unwrap().len()))];
    let by_names =
        Hash::of_value("assay sample in any folder", &(None::<String>, "ann", file("a.fq"), params));
    let request = (None::<String>, "bo", file(path.to_str().unwrap()), params, "[None, None, None]");
    let ann = scene.run(&format!("assay job submit --key {by_names} a.fq"));
    let bo = scene.run(&format!("assay job submit --key {} b.fq", Hash::of_value("assay sample", &request)));
    scene.write("sheet.csv", "sample,file\nann,a.fq\nbo,b.fq\n");
    assert_eq!(scene.run("assay job submit --samples sheet.csv"), format!("ann\t{ann}\nbo\t{bo}"));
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
}
