//! One file under two names.

use super::*;

#[test]
fn a_file_that_two_samples_have_is_refused_wherever_it_lies() {
    let scene = Scene::new(1);
    scene.job("--name parent --pipeline copy a.fq");
    let url = format!("{}/lab/a.fq", scene.bucket.endpoint());
    for [ann, bo] in
        [["s3://lab/a.fq"; 2], [&*url; 2], ["s3://lab/a*", "s3://lab/?.fq"], ["job:parent", "job:parent/out"]]
    {
        scene.write("sheet.csv", &format!("sample,file\nann,{ann}\nbo,{bo}\n"));
        scene.expect_refusal("--samples sheet.csv", "is given more than once");
    }
    scene.run("assay job submit --allow-repeats --samples sheet.csv");
    scene.write("sheet.csv", "sample,file\nann,b.fq\nbo,s3://lab/absent.fq\n");
    scene.expect_refusal("--samples sheet.csv", "absent.fq");
}

#[test]
fn one_object_by_its_key_and_by_its_url_is_refused() {
    let scene = Scene::new(1);
    for flags in ["", "--no-checksums"] {
        let twice = format!("{flags} s3://lab/a.fq {}/lab/a.fq", scene.bucket.endpoint());
        scene.expect_refusal(&twice, "is given more than once");
    }
}

#[test]
fn a_pipe_that_repeats_another_input_is_refused_without_checksums_and_without_a_grid() {
    let scene = Scene::new(1);
    for twice in ["a.fq b.fq <(cat a.fq)", "<(cat a.fq) <(cat a.fq)"] {
        scene.expect_refusal(&format!("--no-checksums {twice}"), "is given more than once");
        for flags in ["", "--pipeline show"] {
            let said =
                scene.bash(&format!("assay reference --out refused {flags} {twice}")).succeed().unwrap_err();
            assert!(
                said.to_string().contains("is given more than once") && !scene.path("refused").exists(),
                "{said}"
            );
        }
        scene.reference(&format!("--allow-repeats {twice}"));
    }
    assert_eq!(scene.job("--no-checksums a.fq <(cat b.fq)").root, scene.reference("<(cat a.fq) b.fq"));
}

#[test]
fn two_samples_cannot_have_one_object_under_two_spellings() {
    let scene = Scene::new(1);
    for spelling in ["a.fq", "%61.fq"] {
        let url = format!("{}/lab/{spelling}", scene.bucket.endpoint());
        scene.write("sheet.csv", &format!("sample,file\nann,s3://lab/a.fq\nbo,{url}\n"));
        scene.expect_refusal("--samples sheet.csv", "is given more than once");
    }
}

#[test]
fn a_file_beside_its_compressed_copy_is_refused() {
    let scene = Scene::new(1);
    let id = scene.run("gzip -k a.fq; gzip < c.fq > b.fq.gz; assay job open --sources 2");
    scene.run(&format!("assay job add {id} --source 0 a.fq b.fq"));
    scene.write("sheet.csv", "sample,file\nann,a.fq\nbo,a.fq.gz\n");
    scene.write("urls.csv", "sample,file\nann,s3://lab/a.fq\nbo,s3://lab/a.fq.gz\n");
    for twice in [
        "job submit a.fq a.fq.gz",
        "job submit --pipeline show --no-checksums a.fq a.fq.gz",
        "job submit 's3://lab/a.fq*'",
        "job submit --samples sheet.csv",
        "job submit --samples urls.csv",
        "reference --out refused a.fq a.fq.gz",
        &format!("job add {id} --source 1 a.fq.gz"),
    ] {
        let said = scene.bash(&format!("assay {twice}")).succeed().expect_err(twice).to_string();
        assert!(said.contains("is given more than once"), "{said}");
        scene.run(&format!("assay {twice} --allow-repeats"));
    }
    assert_eq!(scene.job("b.fq b.fq.gz").root, scene.reference("b.fq c.fq"));
}

#[test]
fn a_copy_that_is_packed_otherwise_is_refused_whatever_it_is_called() {
    let scene = Scene::new(1);
    scene.run(
        "mkdir blocks; bgzip < a.fq > blocks/a.fq.gz; gzip -k a.fq; cp a.fq.gz a.fq.GZ; cp a.fq.gz other",
    );
    scene.run("zstd < a.fq > a.fq.zstd; gzip < b.fq > b.packed");
    scene.run("gzip -1 < a.fq > fast.fq.gz; cp a.fq z.fq; gzip z.fq");
    for twice in [
        "a.fq a.fq.GZ",
        "a.fq.gz a.fq.zstd",
        "a.fq.gz blocks/a.fq.gz",
        "a.fq b.packed other",
        "a.fq.gz fast.fq.gz",
        "a.fq.gz z.fq.gz",
        "s3://lab/a.fq s3://lab/a.fq.GZ",
        "s3://lab/a.fq.gz s3://lab/a.fq.zstd",
    ] {
        scene.expect_refusal(twice, "is given more than once");
    }
    scene.run(
        "for i in {1..100000}; do echo '>r'; done > long.fa; (cat long.fa; echo ACGT) | gzip > longer.fa.gz",
    );
    scene.run("cp a.fq.gz equal.fq.gz");
    assert!(scene.run("assay job submit a.fq.gz equal.fq.gz 2>&1").contains("and each is counted"));
    scene.reference("long.fa longer.fa.gz a.fq b.packed");
}

#[test]
fn joined_gzips_that_differ_only_in_a_late_header_are_one_file() {
    let (scene, reads) = (Scene::new(1), Reads::new("4M", 1));
    scene.run(&format!("gzip -1 < {:?} > lane.gz; cp a.fq z.fq", reads.file));
    scene.run("for name in a z; do gzip -c $name.fq | cat lane.gz - > joined-$name.fq.gz; done");
    scene.expect_refusal("joined-a.fq.gz joined-z.fq.gz", "is given more than once");
}

#[test]
fn pipes_that_unpack_to_nothing_are_no_repeats() {
    let scene = Scene::new(1);
    scene.write("s.csv", "sample,file\nann,a.fq\nann,/dev/fd/7\nbo,b.fq\nbo,/dev/fd/8\n");
    for words in ["--samples s.csv", "--no-checksums a.fq /dev/fd/7 /dev/fd/8"] {
        scene.run(&format!("assay job submit {words} 7< <(gzip < /dev/null) 8< <(gzip < /dev/null)"));
    }
}

#[test]
fn a_sample_cannot_be_a_pipe_that_brings_the_file_of_another() {
    let scene = Scene::new(1);
    scene.run("gzip c.fq");
    for (rows, pipes, new_jobs) in [
        ("ann,a.fq\\nbo,/dev/fd/7", "7< <(cat a.fq)", 1),
        ("cy,/dev/fd/7\\ndi,c.fq.gz", "--no-checksums 7< <(cat c.fq.gz)", 0),
        ("ed,/dev/fd/7\\nflo,/dev/fd/8", "7< <(cat b.fq) 8< <(cat b.fq)", 1),
    ] {
        let submit =
            format!("printf 'sample,file\\n{rows}' > s.csv; assay job submit --samples s.csv {pipes}");
        let before = scene.job_count();
        let said = scene.bash(&submit).succeed().expect_err(rows).to_string();
        assert!(said.contains("is given more than once"), "{said}");
        assert_eq!(scene.job_count(), before + new_jobs);
        scene.run(&format!("{submit} --allow-repeats"));
    }
    scene.write("s.csv", "sample,file\ngus,a.fq\nhal,/dev/stdin\n");
    let submit = "cat b.fq | assay job submit --samples s.csv";
    assert_eq!(scene.run(submit), scene.run(submit));
}

/// Expected to fail: journal/bugs/sheet-pipe-repeats-url.md.
#[test]
#[should_panic(expected = "both samples have jobs")]
fn known_bug_a_sample_cannot_be_a_pipe_that_brings_the_url_of_another() {
    let scene = Scene::new(1);
    scene.write("sheet.csv", "sample,file\nann,s3://lab/a.fq\nbo,/dev/stdin\n");
    let submitted = scene.bash("cat a.fq | assay job submit --samples sheet.csv").succeed();
    assert!(scene.job_count() < 2, "both samples have jobs");
    assert!(submitted.unwrap_err().to_string().contains("is given more than once"));
}
