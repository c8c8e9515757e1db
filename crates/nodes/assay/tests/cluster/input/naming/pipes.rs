//! A pipe ends in the same way whether its writer has finished or failed.

use assay_api::RemainingRisk;

use super::*;

#[test]
fn a_pipe_is_refused_unless_it_is_trusted_and_then_every_receipt_that_rests_on_it_says_so() {
    let scene = Scene::new(1);
    let opened = scene.run("mkfifo fifo; assay job open --sources 1");
    for line in [
        "head -n 8 a.fq | assay job submit -",
        "head -n 8 a.fq | gzip | assay job submit b.fq /dev/stdin",
        "assay job submit <(head -n 8 a.fq)",
        "ASSAY_TRUST_PIPE=0 assay job submit fifo",
        "printf 'sample,file\\nann,fifo\\n' > s.csv; assay job submit --samples s.csv",
        &format!("assay job add {opened} --source 0 fifo"),
        "assay reference --out out fifo",
        "assay job submit @<(echo a.fq)",
        "assay job submit --samples <(echo sample,file; echo ann,$PWD/a.fq)",
        "sed 's/tasks/side_inputs = [\"fifo\"], &/' show > side; cat b.fq > fifo & assay job submit --pipeline side a.fq",
    ] {
        let said = scene.bash(line).env_remove("ASSAY_TRUST_PIPE").succeed().expect_err(line).to_string();
        assert!(
            said.contains("is a pipe")
                && (said.contains("--from-command") || said.contains("to a file first")),
            "{said}"
        );
    }
    assert_eq!(scene.job_count(), 0);

    scene.pipeline("whole", "split = 'fastq'", "copy", "1");
    let says_so = |line: &str| {
        let job = scene.run(&format!("unset ASSAY_TRUST_PIPE; {line}"));
        let status = scene.cluster.wait(job.parse().unwrap()).unwrap();
        let receipt = scene.run(&format!("assay job fetch {job} --out {job} >&2 && cat {job}/receipt.json"));
        assert_eq!(receipt.contains(RemainingRisk::TRUSTED_PIPE), status.trusted_pipe, "{line}");
        status.trusted_pipe
    };
    assert!(says_so("cat a.fq | assay job submit --trust-pipe --name piped --keep-input --pipeline whole -"));
    let piped: JobStatus = serde_json::from_str(&scene.run("assay job status --json piped")).unwrap();
    assert!(says_so(&format!("assay job submit --pipeline whole dataset:{}", piped.dataset.unwrap())));
    assert!(says_so("assay job submit job:piped"));
    assert!(says_so("assay job submit --trust-pipe @<(echo b.fq)"));
    assert!(says_so(&format!(
        "cat b.fq | ASSAY_TRUST_PIPE=1 assay job add {opened} --source 0 - >&2 && assay job close {opened}"
    )));
    assert!(!says_so("assay job submit --from-command 'cat a.fq' - < b.fq"));
    assert!(!says_so("assay job submit --trust-pipe c.fq"));
}
