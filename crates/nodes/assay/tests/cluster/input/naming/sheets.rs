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
