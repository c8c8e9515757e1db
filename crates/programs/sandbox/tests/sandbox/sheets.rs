//! Sheets as other tools write them.

use std::path::Path;

use assay_program::StatedChecksum;
use assay_sandbox::SampleSheet;

/// `<1>` stands for an MD5 of ones, and so on.
fn read(text: &str) -> Result<SampleSheet, String> {
    let sheet = tempfile::NamedTempFile::new().unwrap();
    let text = ["1", "2", "3"]
        .iter()
        .fold(text.to_owned(), |text, it| text.replace(&format!("<{it}>"), &it.repeat(32)));
    std::fs::write(&sheet, text).unwrap();
    SampleSheet::read(sheet.path()).map_err(|why| why.to_string())
}

/// Each sample with its files, and after `=` the digit of each checksum.
fn summary(text: &str) -> String {
    let sheet = read(text).unwrap();
    assert_eq!(sheet.unread_files().count(), 0);
    let show = |file: &Path| {
        let is_stated = |digit: &&str| {
            sheet.checksums().get(file) == StatedChecksum::try_from(digit.repeat(32)).ok().as_ref()
        };
        let checksum = ["1", "2", "3"].into_iter().find(is_stated).map(|digit| format!("={digit}"));
        format!(
            " {}{}",
            file.strip_prefix(std::env::temp_dir()).unwrap_or(file).display(),
            checksum.unwrap_or_default()
        )
    };
    let samples = sheet
        .samples()
        .map(|(name, files)| format!("{name}:{}", String::from_iter(files.iter().map(|it| show(it)))));
    Vec::from_iter(samples).join("; ")
}

const FETCHNGS: &str = r#""sample","fastq_1","fastq_2","run_accession","run_alias","sample_description","fastq_md5","fastq_ftp","fastq_aspera"
"X1","R1_1.fastq.gz","R1_2.fastq.gz","R1","lane1.fastq.gz","two
lines","<3>;<1>;<2>","host/R1.fastq.gz;host/R1_1.fastq.gz;host/R1_2.fastq.gz","host:/R1.fastq.gz"
"X1","R2.fastq.gz","","R2","","","<3>","host/R2.fastq.gz","host:/R2.fastq.gz"
"#;

#[test]
fn the_sheets_of_nf_cores_pipelines_give_every_file_of_reads() {
    for (sheet, expected) in [
        (FETCHNGS, "X1: R1_1.fastq.gz=1 R1_2.fastq.gz=2 R2.fastq.gz=3"),
        (
            "sample,run,group,short_reads_1,short_reads_2,long_reads\na,1,0,1.fq,2.fq,l.fq\na,2,0,3.fq,,\nb,1,1,,,m.fq",
            "a: 1.fq 2.fq l.fq 3.fq; b: m.fq",
        ),
        (
            "sample,run_accession,instrument_platform,fastq_1,fastq_2,fasta\na,1,ILLUMINA,,,a.fa\na,2,ILLUMINA,1.fq,2.fq,",
            "a: a.fa 1.fq 2.fq",
        ),
        ("sampleID\tforwardReads\treverseReads\trun\na\t1.fq\t2.fq\tA", "a: 1.fq 2.fq"),
        ("ID\tR1\tR2\tLongFastQ\tFast5\na\t1.fq\t2.fq\tNA\tNA\nb\tNA\tNA\tl.fq\tNA", "a: 1.fq 2.fq; b: l.fq"),
        ("patient,sample,lane,fastq_1,fastq_2,bam\np,a,1,1.fq,2.fq,\np,a,2,,,a.bam", "a: 1.fq 2.fq a.bam"),
        ("sample,file,fasta\na,1.fq,reference.fa", "a: 1.fq"),
        ("sample,fastq_1,fastq_2,md5_1,md5_2\na,1.fq,2.fq,,<2>", "a: 1.fq 2.fq=2"),
        ("sample,file,mate,MD5\na,1.fq,2.fq,<1>;<2>\nb,3.fq,,", "a: 1.fq=1 2.fq=2; b: 3.fq"),
        ("sample,file,mate,mate_md5\na,1.fq,2.fq,<2>", "a: 1.fq 2.fq=2"),
    ] {
        assert_eq!(summary(sheet), expected);
    }
}

#[test]
fn each_run_of_enas_file_report_is_a_sample_whose_files_are_on_the_web() {
    let report = "study_accession\trun_accession\tfastq_md5\tfastq_ftp\tsubmitted_md5\tsubmitted_ftp\tsra_ftp\n\
                  P\tR1\t<1>;<2>\thost/1.fastq.gz;host/2.fastq.gz\t<3>\thost/own.fq.gz\thost/R1\n\
                  P\tR2\t\t\t<3>;<1>\thost/a#1.bam;host/a#1.bam.bai\t\n";
    assert_eq!(
        summary(report),
        "R1: https://host/1.fastq.gz=1 https://host/2.fastq.gz=2; R2: https://host/a%231.bam=3"
    );
}

#[test]
fn a_samples_fields_are_those_of_all_its_rows() {
    let fields = read(FETCHNGS).unwrap().fields("X1");
    assert_eq!([&fields["run_accession"], &fields["sample_description"]], ["R1;R2", "two lines"]);
    assert!(!fields.contains_key("fastq_ftp") && !fields.contains_key("fastq_aspera"));
    let sheet =
        read("sample,file,a,b,c,d,e,f\nann,a.fq,,/home/ann,refs/x.fa,https://host/x,1/2/2020,0.5 mg/L")
            .unwrap();
    assert_eq!(Vec::from_iter(sheet.fields("ann").into_values()), ["1/2/2020", "0.5 mg/L"]);
    let sheet = read("sample,file,doi,lane\nann,a.fq,10.1371/journal.pone.0012,10.1/x.fa").unwrap();
    assert_eq!(Vec::from_iter(sheet.fields("ann").into_values()), ["10.1371/journal.pone.0012"]);
}

#[test]
fn what_could_lose_reads_or_skip_a_checksum_is_refused() {
    for (sheet, cause) in [
        ("sample,short_reads_1,short_reads_3\na,1.fq,3.fq", "\"short_reads_3\" looks like input"),
        ("sample,fastq_1,short_reads_2\na,1.fq,2.fq", "\"short_reads_2\" looks like input"),
        ("sample,file,mate_ftp\na,1.fq,ftp://host/2.fq", "\"mate_ftp\" looks like input"),
        ("run_accession,fastq_ftp,extra\na,host/1.fq,2.fq", "\"extra\" looks like input"),
        ("sample,R1,r1\na,1.fq,2.fq", "say the same"),
        ("sample,fastq_1,fastq_2,fasta\na,,2.fq,a.fa", "only a mate"),
        ("run_accession\tfastq_ftp\na\t", "names no file"),
        ("sample\tfile\na\thost/1.fastq.gz;host/2.fastq.gz", "several files in one cell"),
        ("sample,file,mate,md5\na,1.fq,2.fq,<1>", "It has 1 for 2"),
        ("sample,file,md5\na,1.fq,1.2E+31", "neither an MD5 nor a SHA-256"),
        ("sample,file,md5\na,1.fq,<1>\nb,1.fq,<2>", "another checksum"),
    ] {
        let said = read(sheet).err().unwrap_or_default();
        assert!(said.contains(cause), "{sheet}: {said}");
    }
}
