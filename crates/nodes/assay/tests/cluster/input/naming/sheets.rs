//! Sheets that other tools wrote, and their checksums.

use super::*;

/// Runs the one sample of `sheet.csv` to its end.
fn root_of_sample(scene: &Scene, flags: &str) -> Option<Hash> {
    let printed = scene.run(&format!("assay job submit --wait --samples sheet.csv {flags}"));
    scene.cluster.status(printed.rsplit('\t').next().unwrap().parse().unwrap()).unwrap().root
}

#[test]
fn files_and_urls_are_held_to_a_sheets_checksums_before_there_is_a_job() {
    let scene = Scene::new(1);
    // The large file is read in slices, and could be imported in shares.
    scene.run("assay lab reads --bases 6M --out large.fq; gzip b.fq; tar cf c.tar c.fq");
    let root = scene.reference("large.fq b.fq.gz c.tar");
    for (place, tool, column) in
        [("", "md5sum", "md5"), ("s3://lab/", "md5sum", "fastq_md5"), ("", "sha256sum", "sha256")]
    {
        let write = |wrong: &str| {
            let row = |file: &str| {
                let checksum = scene
                    .run(&format!("{tool} {} | cut -d' ' -f1", if file == wrong { "a.fq" } else { file }));
                format!("{column},{place}{file},{file},{checksum},host/{file}\n")
            };
            let rows = ["large.fq", "b.fq.gz", "c.tar"].map(row).concat();
            scene.write("sheet.csv", &format!("sample,fastq_1,run_alias,{column},fastq_ftp\n{rows}"));
        };
        for wrong in ["large.fq", "b.fq.gz", "c.tar"] {
            write(wrong);
            scene.expect_refusal("--no-checksums --samples sheet.csv", &format!("{wrong}: as a whole: its "));
            scene
                .expect_refusal("--pipeline copy --samples sheet.csv", &format!("{wrong}: as a whole: its "));
            if place.is_empty() {
                let said =
                    scene.bash("assay reference --out r --pipeline copy --samples sheet.csv").succeed();
                assert!(said.unwrap_err().to_string().contains("but the sheet says"));
            }
        }
        write("");
        assert_eq!(root_of_sample(&scene, ""), root);
    }
}

#[test]
fn a_checksum_for_a_cell_of_several_files_is_refused() {
    let scene = Scene::new(1);
    scene.write("list", "a.fq\n");
    for cell in ["@list", "s3://lab/a*.fq"] {
        scene.write("sheet.csv", &format!("sample,file,md5\nann,{cell},{}\n", "0".repeat(32)));
        scene.expect_refusal("--samples sheet.csv", "not the full name of one file");
        scene.expect_refusal("--pipeline copy --samples sheet.csv", "not the full name of one file");
    }
}

#[test]
fn a_file_report_gives_a_job_for_each_run() {
    let scene = Scene::new(1);
    let checksums = scene.run("md5sum a.fq b.fq | cut -d' ' -f1 | paste -sd';'");
    scene.write(
        "sheet.csv",
        &format!("run_accession\tfastq_md5\tfastq_ftp\nERR1\t{checksums}\ts3://lab/a.fq;s3://lab/b.fq\n"),
    );
    assert_eq!(root_of_sample(&scene, ""), scene.reference("a.fq b.fq"));
}

#[test]
fn a_sheet_in_doubt_is_refused_before_any_upload_and_one_flag_settles_it() {
    let scene = Scene::new(1);
    scene.write("long.fa", ">long\nACGTTGCAACGTACGTTTGACCATGCATGCAAGTCA\n");
    let long_note = format!("sample,file,note\nann,a.fq,{}", "x".repeat(70_000));
    for (number, (sheet, flags, samples)) in [
        (
            "sample,file,patient\nann,a.fq,1\nann,b.fq,2",
            "--sample-by sample --sample-by patient",
            "ann_1 ann_2",
        ),
        ("sample,file,nanopore\nann,a.fq,long.fa", "--ignore-column nanopore", "ann"),
        ("sample,file,raw data\nann,a.fq,in /home/ann/run7", "--ignore-column 'raw data'", "ann"),
        (&long_note, "--ignore-column note", "ann"),
    ]
    .into_iter()
    .enumerate()
    {
        scene.write("sheet.csv", sheet);
        let words = format!("--name s{number} --samples sheet.csv");
        scene.expect_refusal(&words, flags);
        assert_eq!(scene.run(&format!("assay job submit {words} {flags} | cut -f1 | xargs")), samples);
    }
}

#[test]
fn a_study_keeps_every_field_and_no_secret_and_goes_on_past_a_run_without_files() {
    let scene = Scene::new(1);
    let submit = |name: &str, sheet: &str| {
        scene.write("sheet.csv", sheet);
        let said =
            scene.bash(&format!("assay job submit --wait --name {name} --samples sheet.csv")).succeed();
        let status = scene.run(&format!("assay study status {name} --json"));
        (said.unwrap_err().to_string(), serde_json::from_str::<serde_json::Value>(&status).unwrap())
    };
    let report = "run_accession,fastq_ftp,\"Filter\n(um)\"\nERR1,s3://lab/a.fq,0.22um/3.0um\nERR2,,";
    let (said, study) = submit("report", report);
    assert!(said.contains("sample ERR2: the report lists no files"), "{said}");
    assert_eq!(study["samples"][0]["state"], "counted");
    assert_eq!(study["samples"][0]["fields"]["Filter (um)"], "0.22um/3.0um");

    let (said, study) = submit("typo", "sample,file\nann,b.fq\nbo,example.org/b.fq?token=SECRET");
    assert_eq!(study["samples"][1]["state"], "lacking");
    assert!(!format!("{said}{study}").contains("SECRET"), "{said}{study}");
}

#[test]
fn every_checksum_of_a_file_is_compared_also_when_its_url_is_not_read_again() {
    let scene = Scene::new(1);
    let [md5, sha256] =
        ["md5sum", "sha256sum"].map(|tool| scene.run(&format!("{tool} a.fq | cut -d' ' -f1")));
    let (wrong_md5, wrong_sha256) = ("0".repeat(32), "0".repeat(64));
    let write = |sample: &str, file: &str, md5: &str, sha256: &str| {
        scene.write("sheet.csv", &format!("sample,file,md5,sha256\n{sample},{file},{md5},{sha256}"))
    };
    let (words, url) = ("--samples sheet.csv", "s3://lab/a.fq");
    for file in ["a.fq", url] {
        write("ann", file, &md5, &wrong_sha256);
        scene.expect_refusal(words, "its SHA-256 is");
    }
    write("ann", url, &md5, "");
    let job = scene.run(&format!("assay job submit {words}"));
    for (md5, sha256) in [(&*md5, ""), ("", &sha256), ("", "")] {
        write("ann", url, md5, sha256);
        assert_eq!(scene.run(&format!("assay job submit {words}")), job);
    }
    write("ann", url, &wrong_md5, "");
    scene.expect_refusal(words, "cannot be compared");
    write("ann", url, "", &wrong_sha256);
    scene.expect_refusal(words, "had another SHA-256");
}

#[test]
fn a_dataset_is_read_with_other_columns_of_its_sheet_but_not_with_other_samples_or_checksums() {
    let scene = Scene::new(1);
    scene.run("(echo \"columns = ['site']\"; cat each) > by-site");
    let sums = ["sha256sum a.fq", "sha256sum b.fq", "md5sum a.fq"];
    let [right, other, md5] = sums.map(|command| scene.run(&format!("{command} | cut -d' ' -f1")));
    let write = |second: &str, checksum: &str| {
        let rows = format!("ann,a.fq,north,{checksum}\n{second},b.fq,,\nbo,c.fq,south,");
        scene.write("sheet.csv", &format!("sample,file,site,checksum\n{rows}"));
    };
    write("ann", &md5);
    let first = scene.job("--keep-input --pipeline each --samples sheet.csv");
    scene.run("rm ?.fq");
    let words = format!("--samples sheet.csv dataset:{} --pipeline", first.dataset.unwrap());
    scene.run("sed -i 's/,b.fq,,/,b.fq,north,/' sheet.csv");
    assert_eq!(scene.job(&format!("{words} by-site")).root.unwrap(), first.root.unwrap());
    for (second, checksum, cause) in [
        ("bo", &right, "with the sample sheet that it had"),
        ("ann", &other, "had another SHA-256"),
        ("ann", &"0".repeat(32), "--ignore-column"),
    ] {
        write(second, checksum);
        scene.expect_refusal(&format!("{words} each"), cause);
    }
}
