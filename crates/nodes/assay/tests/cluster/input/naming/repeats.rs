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
fn a_sample_that_repeats_an_earlier_one_gets_no_job_however_often_the_sheet_is_submitted() {
    let scene = Scene::new(1);
    scene.run("gzip < a.fq > z");
    let url = format!("{}/lab/%61.fq", scene.bucket.endpoint());
    let rows = [["s3://lab/a.fq", &url], ["s3://lab/a.fq", "/dev/stdin"], ["z", "s3://lab/a.fq"]];
    for (number, [ann, bo]) in rows.into_iter().enumerate() {
        scene.write("sheet.csv", &format!("sample,file\nann{number},{ann}\nbo{number},{bo}\n"));
        for _ in 0..2 {
            let submit = "cat a.fq | assay job submit --no-checksums --samples sheet.csv";
            let said = scene.bash(submit).succeed().unwrap_err().to_string();
            assert!(said.contains("is given more than once") && scene.job_count() == number + 1, "{said}");
        }
    }
}

#[test]
fn a_copy_that_is_packed_otherwise_is_found_in_a_url_a_pipe_a_dataset_a_source_and_a_sum() {
    let scene = Scene::new(1);
    scene.run("gzip < a.fq > z; zstd < a.fq > y");
    for flags in ["", "--no-checksums", "--pipeline show"] {
        let kept = scene.keep(&format!("{flags} a.fq"));
        for twice in [
            "z <(zcat z)",
            "<(cat y) <(cat z)",
            "s3://lab/y s3://lab/z",
            &format!("{kept} z"),
            &format!("{kept} {}", scene.keep(&format!("{flags} s3://lab/z"))),
        ] {
            scene.expect_refusal(&format!("{flags} {twice}"), "is given more than once");
        }
    }
    scene.run("tar cf both.tar b.fq a.fq; gzip -k c.fq; tar cf twice.tar c.fq c.fq.gz");
    for twice in ["both.tar z", "s3://lab/both.tar s3://lab/y", "twice.tar"] {
        scene.expect_refusal(twice, "is given more than once");
    }
    let add = format!("assay job add {} --no-checksums", scene.run("assay job open --sources 2"));
    scene.run(&format!("{add} --source 0 s3://lab/y s3://lab/b.fq"));
    let said = scene.bash(&format!("{add} --source 1 z")).succeed().unwrap_err().to_string();
    assert!(said.contains("is given more than once"), "{said}");

    let job = scene.job("--min-count 1 --no-checksums y b.fq").id;
    scene.run(&format!("assay job fetch {job} --out may; assay reference --min-count 1 --out june z c.fq"));
    let said = scene.bash("assay result merge --out sum may june").succeed().unwrap_err().to_string();
    assert!(said.contains("would count those twice"), "{said}");
}

#[test]
fn files_that_are_named_like_copies_and_have_as_many_reads_are_not_taken_for_one() {
    let scene = Scene::new(1);
    scene.run("gzip < b.fq > a.fq.gz");
    for both in ["s3://lab/a.fq s3://lab/a.fq.gz", &format!("{} a.fq.gz", scene.keep("a.fq"))] {
        assert_eq!(scene.job(both).root, scene.reference("a.fq b.fq"));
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
    scene.expect_refusal("a.fq.gz equal.fq.gz", "is given more than once");
    scene.job("--name equal --pipeline copy a.fq.gz equal.fq.gz");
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
        ("cy,/dev/fd/7\\ndi,c.fq.gz", "--no-checksums 7< <(cat c.fq.gz)", 1),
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
