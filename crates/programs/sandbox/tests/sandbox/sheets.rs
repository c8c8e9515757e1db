//! Sheets as other tools write them.

use std::path::Path;

use assay_program::StatedChecksum;
use assay_sandbox::{SampleSheet, SheetOptions};

/// `<1>` stands for an MD5 of ones, and so on.
fn read(text: &str) -> Result<SampleSheet, String> {
    read_with(text, &[], &[])
}

fn read_with(text: &str, ignored: &[&str], sample_by: &[&str]) -> Result<SampleSheet, String> {
    let [ignored_columns, sample_by] =
        [ignored, sample_by].map(|all| all.iter().map(|&it| it.into()).collect());
    let sheet = tempfile::NamedTempFile::new().unwrap();
    let text = ["1", "2", "3"]
        .iter()
        .fold(text.to_owned(), |text, it| text.replace(&format!("<{it}>"), &it.repeat(32)));
    std::fs::write(&sheet, text).unwrap();
    SampleSheet::read_with(sheet.path(), &SheetOptions { ignored_columns, sample_by })
        .map_err(|why| why.to_string())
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
        ("sample,file,original,original_md5\na,runs/1.x,1.x,<1>", "a: runs/1.x=1"),
        ("sample,file,file_hash,commit_hash\na,1.fq,<1>,<2>22222222", "a: 1.fq=1"),
        ("sample,file,fasta,fasta_md5,uuid\na,1.fq,ref.fa,<1>,<2>", "a: 1.fq"),
        ("sample,fastq,cell_count\na,1.fq,1000", "a: 1.fq"),
        (
            "group,replicate,fastq_1,fastq_2,control\na,1,1.fq,,\na,2,2.fq,,\na,2,3.fq,,",
            "a_1: 1.fq; a_2: 2.fq 3.fq",
        ),
        (
            "sample,ontreads,hifireads,shortread_F,shortread_R,paired\na,o.fq,h.fq,1.fq,2.fq,true",
            "a: 1.fq 2.fq o.fq h.fq",
        ),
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
    assert!(fields["fastq_ftp"].contains("host/R2.fastq.gz"));
    read(FETCHNGS).unwrap().check_can_be_shared().unwrap();
}

#[test]
fn every_field_is_kept_as_it_stands() {
    for cell in [
        "0.22um/3.0um",
        "E.coli/S.aureus",
        "./.",
        "10 mg/kg i.p.",
        "USA/Washington D.C.",
        "1/2/2020",
        "5 cells /mL",
        "+/-",
        "/",
        "refs/x.gtf",
        "10.1371/journal.pone.0012",
        "https://doi.org/10.1/a/b",
        "ann@example.org",
        "core 6\"",
        "\"Best\" of all",
        "why?",
        "A:T/G:C",
        "NA",
    ] {
        let sheet = read(&format!("sample\tfile\tx\nann\ta.fq\t{cell}\n")).unwrap();
        assert_eq!(sheet.fields("ann")["x"], cell);
        sheet.check_can_be_shared().unwrap();
    }
    let fields =
        read(",sample,file,\"Depth\r\n(m)\",\r\n1,ann,a.fq,5,x\r\n2,ann,b.fq,5,").unwrap().fields("ann");
    assert_eq!(format!("{fields:?}"), r#"{"Depth (m)": "5", "column 1": "1;2", "column 5": "x"}"#);
}

#[test]
fn a_field_with_a_local_folder_or_a_secret_cannot_be_shared_unless_it_is_left_out() {
    for cell in [
        "/home/ann",
        "raw data in /home/ann/run7",
        "/My Data/x",
        "~/runs",
        "C:\\Users\\ann",
        "\\\\server\\share",
        "nas:/home/ann",
        "dir=/a/b",
        "file:///a",
        "https://host/x?token=1",
        "see https://ann:se(cr)et@host",
        "example.org/x?token=1",
    ] {
        let text = format!("sample,file,raw data\nann,/home/ann/a.fq,{cell}");
        let said = read(&text).unwrap().check_can_be_shared().expect_err(cell).to_string();
        assert!(said.ends_with("--ignore-column 'raw data'") && !said.contains(cell), "{said}");
        read_with(&text, &["raw data"], &[]).unwrap().check_can_be_shared().unwrap();
    }
    read("sample,fastq_1,bam\nann,,/home/ann/a.bam").unwrap().check_can_be_shared().unwrap();
    assert!(read_with("sample,file\nann,a.fq", &["pateint"], &[]).is_err());
}

#[test]
fn a_quotation_mark_swallows_no_row() {
    for (rows, cause) in [
        ("a,a.fq,\"from the pier\nb,b.fq,calm\n", "line 2 has a cell that begins with a quotation mark"),
        ("a,a.fq,calm\n\nb,b.fq,\"deep", "line 4 has a cell that begins with a quotation mark"),
        ("a,a.fq,\"muddy\nb,b.fq,\"calm\"\n", "line 2 has a cell that begins with a quotation mark"),
        ("a,a.fq,\"\nb,b.fq,\"\n", "on line 2 makes line 3 part of one cell"),
        ("a,\"a.fq,x\nb,b.fq\",y\n", "on line 2 makes line 3 part of one cell"),
        ("a,a.fq,\"muddy\nb, b.fq, core 6\"\n", "on line 2 makes line 3 part of one cell"),
    ] {
        for separator in [",", "\t", ";"] {
            let said =
                read(&format!("sample,file,note\n{rows}").replace(',', separator)).err().unwrap_or_default();
            assert!(said.contains(cause), "{rows}: {said}");
        }
    }
    for text in [
        "\"Collection\nsite\",sample,file\n\"low tide\nturbid\",a,a.fq",
        "sample,note,file\na,\"low tide\ndepth 1,200 m\",a.fq",
        "sample,file,address\na,a.fq,\"1 Quay Road,\nHull, East Riding,\nUK\"",
    ] {
        assert_eq!(summary(text), "a: a.fq");
    }
    let sheet =
        read("sample,file,note\na,a.fq,\"one, \"\"two\"\"\n\nmuddy, cold, wet\" \nb,b.fq,\"\"").unwrap();
    assert_eq!((&*sheet.fields("a")["note"], sheet.samples().count()), ("one, \"two\"  muddy, cold, wet", 2));
}

#[test]
fn rows_of_one_name_are_lanes_only_if_nothing_tells_them_apart() {
    let sheet = |column: &str, second: &str| format!("sample,file,{column}\na,1.fq,1\na,2.fq,{second}");
    let names = |sheet: SampleSheet| Vec::from_iter(sheet.samples().map(|(name, _)| name)).join(" ");
    for column in [
        "replicate",
        "patient",
        "site",
        "sample_accession",
        "patient_index",
        "seq_type",
        "sample_description",
    ] {
        let text = sheet(column, "2");
        assert!(read(&text).err().unwrap().contains(&format!("--sample-by sample --sample-by {column}")));
        assert_eq!(names(read_with(&text, &[], &["sample", column]).unwrap()), "a_1 a_2");
        assert_eq!(names(read_with(&text, &[], &["sample"]).unwrap()), "a");
        let agreeing = read(&sheet(column, "")).unwrap();
        let tells_apart =
            |earlier: &str| agreeing.tells_apart("a", &[(column.into(), earlier.into())].into());
        assert_eq!(["1", "", "2"].map(tells_apart), [None, None, Some(column)]);
    }
    for column in ["Lane", "runID", "run_date", "Flow cell", "library_id", "note"] {
        assert_eq!(names(read(&sheet(column, "2")).unwrap()), "a");
    }
    for text in ["sample,file\nAnn,1.fq\nann,2.fq", "sample,file\n\u{e9},1.fq\ne\u{301},2.fq"] {
        assert!(read(text).err().unwrap().contains("in other letters"));
        assert_eq!(read_with(text, &[], &["sample"]).unwrap().samples().count(), 2);
    }
    assert!(read("sample,heat\ncold,280\ncold,280").err().unwrap().contains("cannot be lanes"));
    assert!(read_with("sample,x,file\na_1,2,1.fq\na,1_2,2.fq", &[], &["sample", "x"]).is_err());
}

#[test]
fn a_file_that_may_have_reads_is_not_passed_over() {
    let dir = tempfile::tempdir().unwrap();
    let [reads, table] = [("s_1_sequence.txt", "@r\nA\n+\nI\n"), ("table.txt", "1\n")].map(|(name, text)| {
        std::fs::write(dir.path().join(name), text).unwrap();
        dir.path().join(name).display().to_string()
    });
    for (column, cell, is_unread) in [
        ("hifi", "missing.bam", true),
        ("hifi", "a.bam;a.bam.pbi", true),
        ("old", &reads, true),
        ("old", &table, false),
        ("nanopore", "https://host/a.fasta", true),
        ("more", "https://host/a.tar.gz", true),
        ("reference", "https://host/a.fasta", false),
        ("note", "was made from a.bam", false),
    ] {
        let sheet = read(&format!("sample,file,{column}\na,1.fq,{cell}")).unwrap();
        assert_eq!(sheet.unread_files().count() == 1, is_unread, "{column}");
    }
}

#[test]
fn enas_report_may_have_further_columns_and_runs_without_files() {
    for (column, cell, more) in [
        ("long_reads", "l.fq", " l.fq"),
        ("description", "Illumina sequencing; Raw reads: x.fastq.gz", ""),
        ("md5", "<1>", "=1"),
        ("md5_1", "<1>", "=1"),
        ("Checksum", "<1>", "=1"),
        ("sra_md5", "<1>", ""),
    ] {
        let report = format!("run_accession\tfastq_ftp\t{column}\nR\thost/1.fq\t{cell}");
        assert_eq!(summary(&report), format!("R: https://host/1.fq{more}"));
    }
    let sheet = read("run_accession\tfastq_ftp\nR1\t\nR2\thost/2.fq").unwrap();
    assert!(sheet.check_has_files("R1").is_err() && sheet.check_has_files("R2").is_ok());
    let both = read("sample,file,md5,sha256\na,1.fq,<1>,<2><2>").unwrap();
    assert!(both.checksums().values().all(StatedChecksum::has_both) && both.checksums().len() == 1);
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
        ("sample,file\na,", "names no file"),
        ("sample,file,fastq_ftp\na,extra.fq,host/1.fq;host/2.fq", "\"fastq_ftp\" looks like input"),
        ("sample,file,mate,md5_2\na,1.fq,,<2>", "names none of the row's files"),
        ("run_accession,file,fastq_md5,submitted_md5\na,1.fq,,<1>", "names none of the row's files"),
        ("run_accession,fastq_ftp,long_reads,fastq_md5\na,,1.fq,<1>", "names none of the row's files"),
        ("sample,file\na,1.fq\n\"\"\"\",2.fq", "ditto mark"),
        ("sample,file,sum\na,1.fq,<1>", "names none of the row's files"),
        ("sample,file\nhttps://ann:secret@host/a,1.fq", "name cannot have a URL's password"),
        (",sample,file\np1,a,1.fq\np2,a,2.fq", "--sample-by 'column 1'"),
        ("sample,file,-80 box\na,1.fq,HA\na,2.fq,NA", "--sample-by='-80 box'"),
        ("sample,file,sample_md5\na.b,1.fq,<1>", "names none of the row's files"),
        ("sample,file,raw_md5\na,1.fq,<1>", "names none of the row's files"),
        ("sample,file,md5,md5_1\na,1.fq,<1>,<2>", "contradicts"),
        ("sample,file,sha1\na,1.fq,<1>11111111", "neither an MD5 nor a SHA-256"),
        ("sample\tfile\na\thost/1.fastq.gz;host/2.fastq.gz", "several files in one cell"),
        ("sample,file,mate,md5\na,1.fq,2.fq,<1>", "It has 1 for 2"),
        ("sample,file,md5\na,1.fq,1.2E+31", "neither an MD5 nor a SHA-256"),
        ("sample,file,md5\na,1.fq,<1>\nb,1.fq,<2>", "another checksum"),
    ] {
        let said = read(sheet).err().unwrap_or_default();
        assert!(said.contains(cause), "{sheet}: {said}");
    }
}
