//! A job that reads another's result is no surer than that was.

use std::time::Duration;

use assay_api::{Receipt, RemainingRisk, SignedReceipt};
use assay_lab::waiting::{block_on, until};

use super::{pipelines::BUILD, *};

const COPY: &str = "#include <stdio.h>\nint main(void) { for (int c; (c = getchar()) != EOF;) putchar(c); }";
const STAGES: &str = "input = { split = 'fastq' }\n[[stage]]\nname = 'copy'\ncommand = ['copy.wasm']\ntasks = 1\nfiles = ['reads.fq']\n";

struct Family {
    cluster: Cluster,
    dir: TempDir,
}

impl Family {
    fn new() -> Self {
        let dir = tempfile::tempdir().unwrap();
        let read = format!("@read\n{}\n+\n{}\n", "GATTACAC".repeat(10), "I".repeat(80));
        for (name, text) in [("copy.c", COPY), ("copy.toml", STAGES), ("reads.fq", &read)] {
            fs::write(dir.path().join(name), text).unwrap();
        }
        let mut compile = std::process::Command::new(Path::new(BUILD).with_file_name("../wasi/cc"));
        compile.args(["copy.c", "-o", "copy.wasm"]).current_dir(&dir).succeed().unwrap();
        Self { cluster: cluster("--workers 3"), dir }
    }

    /// Whether the command succeeded, and all that it printed, with single spaces.
    fn say(&self, line: &str) -> (bool, String) {
        let output = self.cluster.command(line.split(' ')).current_dir(&self.dir).output().unwrap();
        let text = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        (output.status.success(), text.split_whitespace().collect::<Vec<_>>().join(" "))
    }

    fn run(&self, line: &str) -> String {
        let (is_success, text) = self.say(line);
        assert!(is_success, "{line}: {text}");
        text
    }

    /// The job's receipt, and what `submit` said.
    fn submit(&self, args: &str) -> (Receipt, String) {
        let said = self.run(&format!("job submit --wait {args}"));
        (self.receipt(said[..16].parse().unwrap()).receipt, said)
    }

    fn receipt(&self, job: JobId) -> SignedReceipt {
        block_on(self.cluster.client().receipt(job)).unwrap()
    }
}

#[test]
fn a_weak_jobs_risk_shows_wherever_its_descendants_do_even_once_it_is_deleted() {
    let family = Family::new();
    let (weak, _) = family.submit("--name weak --risk 0.9 --pipeline copy.toml reads.fq");
    let (child, _) = family.submit("--name child --pipeline copy.toml job:weak/reads.fq");
    family.run("job delete weak");
    let (count, quote) = family.submit("--name count job:child/reads.fq");
    let signed = family.receipt(count.job);
    family.run("job delete child");
    assert_eq!(family.receipt(count.job), signed);

    assert_eq!((weak.format, count.format), (2, 3));
    let named: Vec<_> = signed.ancestors.iter().map(|it| (it.job, it.generation, it.root)).collect();
    assert_eq!(named, [(child.job, 1, Some(child.root)), (weak.job, 2, Some(weak.root))]);
    assert!(weak.risk.collusion > 0.08 && child.risk.collusion > weak.risk.collusion);
    assert_eq!(count.risk.collusion, child.risk.collusion);
    assert!(weak.risk.assumptions.iter().all(|it| count.risk.assumptions.contains(it)));

    assert!(quote.contains("2 earlier results. Risk of collusion there: 8.3e-2"), "{quote}");
    family.run("job fetch count --out count");
    for line in ["result verify count", "job explain count", "job status count"] {
        let said = family.run(line);
        assert!(said.contains("risk of collusion 8.3e-2"), "{line}: {said}");
    }
    assert!(
        family.run("result verify count").contains(&format!("parent job {}, root {}", child.job, child.root))
    );

    family.run("job publish count --title Counts");
    let url = format!("{}/v1/public/results/{}", family.cluster.manifest().api[0], count.job);
    let http = reqwest::Client::builder().tls_certs_only([]).no_proxy().build().unwrap();
    let page = || block_on(async { http.get(&url).send().await?.json::<assay_api::PublicResult>().await });
    let page = until("the public page", Duration::from_secs(60), || Ok(page().ok())).unwrap();
    assert_eq!((&page.risk, &page.ancestors), (&count.risk, &signed.ancestors));

    let mut disowned = signed;
    disowned.ancestors.clear();
    assert!(disowned.verify(None).is_err());

    let risk = RemainingRisk { collusion: 0.0, ..count.risk.clone() };
    let of_earlier_release = Receipt { format: 2, risk, ..count };
    assert_eq!(of_earlier_release.shown_risk().collusion, 1.0);
}

#[test]
fn a_merge_shows_the_risk_of_every_signed_result_that_went_into_it() {
    let family = Family::new();
    family.submit("--name weak --risk 0.9 --pipeline copy.toml reads.fq");
    family.submit("--name count --min-count 1 job:weak");
    family.run("job fetch count --out count");
    family.run("result merge --out once count");
    family.run("result merge --min-count 2 --out twice once");
    for folder in ["once", "twice"] {
        let said = family.run(&format!("result verify --unsigned {folder}"));
        assert!(
            said.contains("risk of collusion 8.3e-2") && said.contains("answer audits collude"),
            "{said}"
        );
    }
}

#[test]
fn the_risk_that_a_user_accepts_includes_what_the_job_inherits() {
    let family = Family::new();
    let (weak, _) = family.submit("--name weak --risk 0.9 --pipeline copy.toml reads.fq");
    family.submit("--name trusting --hostile-share 1e-9 --pipeline copy.toml reads.fq");
    for parent in ["weak", "trusting"] {
        let (is_success, said) =
            family.say(&format!("job submit --risk 0.01 --pipeline copy.toml job:{parent}"));
        assert!(!is_success && said.contains("have a risk of 8.3e-2 already"), "{said}");
    }
    // One auditor would do for this risk, if the input were sure.
    let (child, _) = family.submit("--risk 0.1 --pipeline copy.toml job:weak");
    assert!((weak.risk.collusion..0.1).contains(&child.risk.collusion), "{:?}", child.risk);
}
