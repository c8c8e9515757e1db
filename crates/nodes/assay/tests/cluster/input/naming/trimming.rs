//! Reads are trimmed alike, however they come in.

use super::*;

const FLAGS: &str = "--trim-adapters --trim-tails";
/// In `raw.fq` every third read runs into an adapter, and every fifth of the others into a tail. No insert ends in G, or by chance in an
/// adapter's start. `clean.fq` has the inserts.
const READS: &str = r#"awk 'NR % 4 == 2 {
    insert = substr($0, 1, 60 + NR % 53) "CCCCCCCCCCCC"
    read = insert (NR % 3 == 0 ? "AGATCGGAAGAGCACACGTCTGAACTCC" : NR % 5 == 0 ? "GGGGGGGGGGGGGG" : "")
    for (i = 0; i < 2; i++) { bases = i ? read : insert; marks = bases; gsub(/./, "I", marks)
        print "@" NR "\n" bases "\n+\n" marks > (i ? "raw.fq" : "clean.fq") } }'"#;

fn scene(bases: &str) -> (Scene, Option<Hash>) {
    let scene = Scene::new(2);
    scene.run(&format!("assay lab reads --bases {bases} --out lab.fq; {READS} lab.fq"));
    let root = scene.reference("clean.fq");
    (scene, root)
}

/// The file is large enough to be read in slices, imported in shares, and grouped.
#[test]
fn every_way_in_gives_the_root_of_the_inserts_and_a_receipt_with_the_rules() {
    let (scene, root) = scene("6M");
    assert_ne!(scene.reference("raw.fq"), root);
    assert_eq!(scene.reference(&format!("{FLAGS} raw.fq")), root);
    for input in ["raw.fq", "--no-grouping raw.fq", "--from-command 'gzip -1c raw.fq'", "s3://lab/raw.fq"] {
        assert_eq!(scene.job(&format!("{FLAGS} {input}")).root, root, "{input}");
    }
    scene.write("sheet.csv", "sample,file\nann,raw.fq\n");
    let of_sheet = scene.run(&format!("assay job submit {FLAGS} --samples sheet.csv | cut -f 2"));
    let of_sources = scene.run(&format!("assay job open --sources 2 {FLAGS}"));
    scene.run(&format!(
        "head -n 40000 raw.fq | assay job add {of_sources} --source 0 - && tail -n +40001 raw.fq > rest.fq &&
         assay job add {of_sources} --source 1 s3://lab/rest.fq && assay job close {of_sources}"
    ));
    for job in [of_sheet, of_sources] {
        assert_eq!(scene.cluster.wait(job.parse().unwrap()).unwrap().root, root);
        let receipt =
            scene.run(&format!("assay job fetch {job} --out {job} >&2 && assay result verify {job}"));
        assert!(receipt.contains("trim_adapters=1 trim_tails=1"), "{receipt}");
        let count = scene
            .run(&format!("assay result query job:{job} $(sed -n 2p clean.fq | cut -c 1-31) | cut -f 2"));
        assert_eq!(
            count,
            scene.run(&format!("assay result query {job} $(sed -n 2p clean.fq | cut -c 1-31) | cut -f 2"))
        );
    }
}

#[test]
fn trimmed_and_whole_reads_are_never_taken_for_each_other() {
    let (scene, _) = scene("100K");
    let [trimmed, whole] = [FLAGS, ""].map(|flags| scene.keep(&format!("{flags} --key 'key{flags}' raw.fq")));
    assert_eq!(scene.job(&format!("{FLAGS} -k 21 {trimmed}")).root, scene.reference("-k 21 clean.fq"));
    scene.expect_refusal(&trimmed, "stored with --trim-adapters --trim-tails");
    scene.expect_refusal(&format!("--trim-tails {trimmed}"), "stored with --trim-adapters --trim-tails");
    scene.expect_refusal(&format!("{FLAGS} {whole}"), "stored with no trimming");
    scene.expect_refusal(&format!("{FLAGS} --key key raw.fq"), "other input or parameters");
    scene.expect_refusal(&format!("{FLAGS} {trimmed} --from-command 'gzip -c raw.fq'"), "more than once");
    scene.expect_refusal("--trim-tails --pipeline copy a.fq", "cannot be used with");

    scene.run(&format!(
        "assay reference --min-count 1 --out a {FLAGS} a.fq; assay reference --min-count 1 --out b b.fq"
    ));
    for command in ["merge --out sum", "export matrix"] {
        let said = scene.bash(&format!("assay result {command} a b")).succeed().unwrap_err().to_string();
        assert!(said.contains(FLAGS), "{said}");
    }
}
