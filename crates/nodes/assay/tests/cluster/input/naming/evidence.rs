//! A file that is legal by itself is refused if its mate, its checksum or its kind shows that it is not what was meant.

use super::*;

/// Reads as Illumina names them.
fn mates(side: u64, reads: usize) -> String {
    let name = |line: &str| match line.strip_prefix('@') {
        Some(number) => format!("@M1:7:{number} {side}:N:0:AC\n"),
        None => format!("{line}\n"),
    };
    seeded::fastq(side + 10, reads).lines().map(name).collect()
}

#[test]
fn a_file_with_fewer_reads_than_its_mate_is_refused_wherever_the_two_are_read() {
    let scene = Scene::new(1);
    scene.write("s_R1.fq", &mates(1, 6));
    scene.write("whole", &mates(2, 6));
    scene.write("s_R2.fq", &mates(2, 4));
    scene.write("s.csv", "sample,fastq_1,fastq_2\nann,s_R1.fq,s_R2.fq\n");
    scene.write("unnamed.csv", "sample,file,mate\nbo,whole,a.fq\n");
    scene.write("urls.csv", "sample,file,mate\nbo,s3://lab/whole,s3://lab/a.fq\n");
    scene.run("tar -czf s.tgz s_R?.fq; gzip -k s_R1.fq; touch s_R2.fq.gz");
    for words in [
        "s_R1.fq a.fq s_R2.fq",
        "s_R1.fq.gz s_R2.fq.gz",
        "s_R1.fq --from-command 'cat s_R2.fq'",
        "--samples s.csv",
        "--samples unnamed.csv",
        "--samples urls.csv",
        "s3://lab/s_R1.fq s3://lab/s_R2.fq",
        "s3://lab/s.tgz",
        "--pipeline show s.tgz",
    ] {
        scene.expect_refusal(words, "has 6 reads, but its mate");
    }
    scene.run("printf 'sample,file\\nbo,whole\\n' > half.csv; assay job submit --wait --name kept --keep-input --samples half.csv");
    scene.expect_refusal("--name kept --keep-input --samples unnamed.csv", "has 6 reads, but its mate");
    let opened = scene.run("assay job open --sources 1");
    for command in [&format!("job add {opened} --source 0"), "reference --out out"] {
        let said = scene.bash(&format!("assay {command} s_R?.fq")).succeed().unwrap_err().to_string();
        assert!(said.contains("give --allow-unequal-mates"), "{said}");
    }
    assert_eq!(
        scene.job("--allow-unequal-mates s_R?.fq").root,
        scene.reference("--allow-unequal-mates s.tgz")
    );
    assert!(scene.job("s_R1.fq whole").root.is_some());
}

#[test]
fn a_file_is_held_to_the_checksums_beside_it_and_in_its_archive() {
    let scene = Scene::new(1);
    let ways = [
        "md5sum a.fq > a.fq.md5",
        "sha256sum < a.fq > a.fq.sha256",
        "md5sum --tag ./*.fq > MD5SUMS",
        "md5sum -b $PWD/*.fq | sed 's/$/\\r/' > batch_7.md5",
        "cd ..; md5sum run/*.fq > MD5.txt",
    ];
    for (folder, way) in ways.iter().enumerate() {
        let pack =
            format!("tar -cf {folder}.tar {folder} && rm -f {folder}.zip && zip -qr {folder}.zip {folder}");
        scene.run(&format!(
            "mkdir -p {folder}/run && cp a.fq b.fq {folder}/run && (cd {folder}/run; {way}) && {pack}"
        ));
        scene.run(&format!("ln -s {folder}/run/a.fq link{folder}"));
        let forms =
            ["#/run/?.fq", "link#", "#.tar", "#.zip"].map(|form| form.replace('#', &folder.to_string()));
        forms.iter().for_each(|form| _ = scene.reference(form));

        scene.run(&format!("head -n 8 a.fq > {folder}/run/a.fq && {pack}"));
        for form in &forms {
            scene.expect_refusal(form, "--ignore-checksum-files");
        }
    }
    scene.run("sed 's|tasks|side_inputs = [\"0/run/a.fq\"], &|' show > side");
    scene.expect_refusal("--pipeline side c.fq", "--ignore-checksum-files");
    scene.expect_refusal("s3://lab/0.tar", "does not have the checksum that its 0/run/a.fq.md5 states");
    assert_eq!(scene.job("--ignore-checksum-files 0/run/a.fq").root, scene.reference("<(head -n 8 a.fq)"));
}

#[test]
fn what_seems_to_be_no_input_of_its_job_is_read_only_when_asked() {
    let scene = Scene::new(1);
    scene.pipeline("lines", "split = 'lines'", "copy", "1");
    scene.write("rna.fa", ">a\nGAUUACAGGCCAUGACGUUCAUUGACCGUAAGCUU\n");
    scene.write("report.txt", ">>Overrepresented\nGATTACAGGCCATGACGTTCATTGACCGTAAGCTT\t9\n");
    scene.write("table.tsv", "\n<!DOCTYPE html>\n<title>Back soon</title>\n");
    scene.write("table.tsv.gz", "Service unavailable\n");
    scene.write("script.tsv", "<!-- a --><!-- b --><br />\n<b>Fatal error</b>\n");
    scene.run("sed 's|tasks|side_inputs = [\"table.tsv\"], &|' show > side");
    for (words, cause) in [
        ("--pipeline lines script.tsv", "is a web page"),
        ("--pipeline side a.fq", "is a web page"),
        ("rna.fa", "turn U into T"),
        ("s3://lab/rna.fa", "turn U into T"),
        ("a.fq report.txt", "spaces or tabs"),
        ("--pipeline lines a.fq", "looks like FASTQ"),
        ("--pipeline lines table.tsv", "is a web page"),
        ("--pipeline lines s3://lab/table.tsv", "is a web page"),
        ("--pipeline lines s3://lab/table.tsv.gz", "is named as a compressed file"),
    ] {
        scene.expect_refusal(words, cause);
        scene.run(&format!("assay job submit --as-is {words}"));
    }
    scene.write("unknown.fa", &format!(">a\nGATTACA{}RYKMn.\n", "N".repeat(99)));
    scene.run("cp table.tsv page.html; assay job submit unknown.fa && assay job submit --pipeline lines page.html table.tsv.gz");
}
