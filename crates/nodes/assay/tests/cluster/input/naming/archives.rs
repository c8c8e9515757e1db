//! Archives as the usual tools make them give the root of their members.

use super::*;

#[test]
fn an_archive_gives_the_root_of_its_members_wherever_it_is_read_and_a_damaged_one_no_job() {
    let scene = Scene::new(1);
    scene.run(
        "mkdir run; cp a.fq run; gzip < b.fq > run/b.fq.gz; samtools import -o run/c.bam c.fq; md5sum *.fq > run/MD5.txt
         tar -cf r.tar run; tar -czf r.tgz run; tar -cJf r.txz --format=pax run; zip -qr -fz r.zip run; zip -qr - run | cat > piped.zip
         zip -qr -s 64m split.zip run; mkdir @eaDir; head -c 9000000 /dev/urandom > x.pdf; tar -c @eaDir run x.pdf | bgzip -l 1 > r.bgz
         zip -qr -P word locked.zip run; ln -s ../a.fq run/link.fq; zip -qry link.zip run
         head -c -4 r.tgz > cut.tgz; head -c -4 r.zip > cut.zip; printf 'sample,file\\nann,r.zip\\n' > sheet.csv",
    );
    let root = scene.reference("--min-count 1 a.fq b.fq c.fq");
    for archive in ["r.tar", "r.txz", "piped.zip", "split.zip", "r.bgz", "- < r.tgz"] {
        assert_eq!(scene.reference(&format!("--min-count 1 {archive}")), root, "{archive}");
    }
    for archive in ["r.tgz", "s3://lab/r.tgz", "s3://lab/r.zip"] {
        assert_eq!(scene.job(&format!("--min-count 1 {archive} 2> said")).root, root, "{archive}");
        scene.run("grep 'left out, as no reads: run/MD5.txt' said");
    }
    let id = scene.run("assay job submit --min-count 1 --samples sheet.csv --json | grep -oE '[0-9a-f]{16}'");
    assert_eq!(scene.cluster.wait(id.parse().unwrap()).unwrap().root, root);
    scene.run("tar -czf ordered.tgz c.fq a.fq");
    assert_eq!(scene.reference("--pipeline show ordered.tgz"), scene.reference("--pipeline show c.fq a.fq"));
    for (archive, cause) in [
        ("cut.tgz", "cut short"),
        ("s3://lab/cut.tgz", "cut short"),
        ("s3://lab/cut.zip", "cut short"),
        ("locked.zip", "is encrypted"),
        ("link.zip", "is a link"),
    ] {
        scene.expect_refusal(archive, cause);
    }
}

#[test]
fn each_member_is_masked_by_its_own_format() {
    let scene = Scene::new(1);
    scene.write("first.fa", ">a\nGATTACAGGCCATGACGTTCA\n");
    scene.write("poor.fq", "@b\nTGACCGTAAGCTTACGTAAC\n+\nIIIIIIIIIIIIIIII####\n");
    scene.run("tar -czf both.tgz first.fa poor.fq");
    let root = |files: &str| scene.reference(&format!("-k 11 --min-count 1 --min-quality 20 {files}"));
    assert_eq!(root("both.tgz"), root("first.fa poor.fq"));
}
