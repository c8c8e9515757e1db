//! Keys that earlier releases have used, or that their clients repeat.

use super::*;

/// The job names the file, and has the parts that a reader makes of it who takes its comment for bases.
#[test]
fn a_file_does_not_find_the_job_that_counted_its_comments() {
    let scene = Scene::new(1);
    for (name, line) in [("noted.fa", ";a cat"), ("as-bases.fa", "NANCAT")] {
        scene.write(name, &format!(">a\n{0}\n{line}\n{0}\n", "GATTACAGGC".repeat(4)));
    }
    let [read, named] =
        ["as-bases.fa", "noted.fa"].map(|name| scene.run(&format!("sha256sum < {name} | head -c 64")));
    let api = api_as(&scene.cluster, "0.5.0", (&read, &named));
    scene.run(&format!("ASSAY_API={api} assay job submit --key old as-bases.fa"));
    for flags in ["", "--mappers 2"] {
        scene.expect_refusal(&format!("--key old {flags} noted.fa"), "they give other parts today");
    }
}

#[test]
fn a_client_that_believes_checksums_gets_neither_a_doubted_job_nor_a_second_one() {
    let scene = Scene::new(1);
    let submit_as = |release, words: &str| {
        let api = api_as(&scene.cluster, release, ("", ""));
        scene.bash(&format!("ASSAY_API={api} assay job submit {words}")).succeed()
    };
    scene.write("s.csv", "sample,file\nann,a.fq\n");
    let first = submit_as("0.5.0", "--samples s.csv").unwrap();
    for release in ["0.6.0", "0.7.0"] {
        assert_eq!(submit_as(release, "--samples s.csv").unwrap(), first);
        let said = submit_as(release, "--samples s.csv --mappers 2").unwrap_err().to_string();
        assert!(said.contains("Upgrade assay") && scene.job_count() == 1, "{said}");
    }
    let import = "--key url s3://lab/a.fq";
    assert_eq!(submit_as("0.5.0", import).unwrap(), submit_as("0.7.0", import).unwrap());
}

#[test]
fn a_doubted_sample_that_was_cut_otherwise_gets_no_second_job() {
    let (scene, reads) = (Scene::new(1), Reads::new("4M", 1));
    scene.write("s.csv", &format!("sample,file\nann,{}\n", reads.file.display()));
    let api = api_as(&scene.cluster, "0.5.0", ("", ""));
    scene.run(&format!("ASSAY_API={api} assay job submit --samples s.csv --input-size 1GB"));
    scene.expect_refusal("--samples s.csv", "they give other parts today");
}

#[test]
fn a_doubted_count_of_several_files_of_a_result_is_found_with_other_widths() {
    let (scene, reads) = (Scene::new(1), Reads::new("4M", 1));
    scene.pipeline("halves", "split = 'fastq', part_bytes = 300000", "copy", "2");
    let parent = scene.job(&format!("--pipeline halves {:?}", reads.file)).id;
    let submit = format!("assay job submit --key old job:{parent}");
    let first = scene.run(&format!("ASSAY_API={} {submit}", api_as(&scene.cluster, "0.5.0", ("", ""))));
    assert_eq!(scene.run(&format!("{submit} --mappers 2")), first);
}

/// What release 0.5.0 made of the row `SAMPLE,@lanes`.
fn key_of_list(sample: &str) -> Hash {
    let row = (None::<String>, sample, vec![("@lanes", None::<u64>)], (31u32, 2u64), "[None, None, None]");
    Hash::of_value("assay sample", &row)
}

/// Whether study B gets its own job, after A's list has made one under the old key. A must still find that.
fn gets_own_job(scene: &Scene, sample: &str, lanes: [&str; 2]) -> bool {
    for (study, lane) in ["A", "B"].into_iter().zip(lanes) {
        scene.run(&format!("mkdir -p {study}; echo '{lane}' > {study}/lanes"));
        scene.write(&format!("{study}/s.csv"), &format!("sample,file\n{sample},@lanes\n"));
    }
    let pipes = "7< <(cat a.fq) 8< <(cat b.fq)";
    let old = scene.run(&format!("(cd A; assay job submit --key {} @lanes) {pipes}", key_of_list(sample)));
    let submit = |study| scene.bash(&format!("assay job submit --samples {study}/s.csv {pipes}")).succeed();
    let before = scene.job_count();
    assert!(submit("A").unwrap().contains(&old));
    // The bucket ignores queries, so this gives B's URL other contents.
    scene.run("cat b.fq >> c.fq");
    submit("B").is_ok() && scene.job_count() == before + 1
}

#[test]
fn the_key_of_a_list_takes_no_sample_with_another_pipe_or_size() {
    let scene = Scene::new(1);
    let [a, b] = ["A", "B"].map(|run| format!("{}/lab/c.fq?run={run}", scene.bucket.endpoint()));
    let rows = [("ann", ["/dev/fd/7", "/dev/fd/8"]), ("bo", [&*a, &*b])];
    assert_eq!(rows.map(|(sample, lanes)| gets_own_job(&scene, sample, lanes)), [true; 2]);
}

#[test]
fn the_key_of_another_studys_list_takes_no_sample() {
    let scene = Scene::new(1);
    scene.run("mkdir A B; cp a.fq A/r.fq; tr C G < a.fq > B/r.fq");
    for (sample, folder) in [("ann", ""), ("bo", "s3://lab/STUDY/")] {
        let [a, b] = ["A", "B"].map(|study| {
            scene.write(&format!("{study}/lanes"), &format!("{}r.fq\n", folder.replace("STUDY", study)));
            scene.write(&format!("{study}/s.csv"), &format!("sample,file\n{sample},@lanes\n"));
            format!("assay job submit --samples {study}/s.csv")
        });
        let key = key_of_list(sample);
        let old = format!("{sample}\t{}", scene.run(&format!("cd A; assay job submit --key {key} @lanes")));
        let new = scene.run(&b);
        assert_ne!(new, old);
        assert_eq!([scene.run(&a), scene.run(&b)], [old, new]);
    }
}

/// Expected to fail: journal/bugs/list-key-takes-query-or-pipe.md.
#[test]
#[should_panic(expected = "the second study has no job")]
fn known_bug_the_key_of_a_list_takes_no_sample_with_a_pipe_of_the_same_name() {
    let scene = Scene::new(1);
    scene.run("mkdir B; ln -s /dev/fd/8 B/7");
    assert!(gets_own_job(&scene, "ann", ["/dev/fd/7", "7"]), "the second study has no job");
}
