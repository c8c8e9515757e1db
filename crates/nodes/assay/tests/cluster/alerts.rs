//! The Prometheus alert rules in `monitoring/`, held against `promtool` and against a running grid.

use std::{collections::BTreeSet, process::Command};

use assay_lab::Metrics;

use super::*;

const MONITORING: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../monitoring");
const RULES: &str = include_str!("../../../../../monitoring/alerts.yml");
const RULE_TESTS: &str = include_str!("../../../../../monitoring/alerts.test.yml");

fn words_that_begin<'a>(text: &'a str, prefix: &str) -> BTreeSet<&'a str> {
    let words = text.split(|letter: char| !letter.is_alphanumeric() && letter != '_');
    words.filter(|word| word.starts_with(prefix)).collect()
}

/// The metrics of one coordinator, and of one notary.
fn scrape(cluster: &Cluster) -> [Metrics; 2] {
    [&cluster.manifest().api[0], &cluster.roster().notaries[0].url].map(|url| Metrics::scrape(url).unwrap())
}

#[test]
fn every_alert_fires_when_it_should_under_promtool() {
    for command in ["check config --syntax-only prometheus.yml", "test rules alerts.test.yml"] {
        let mut promtool = Command::new("promtool");
        promtool
            .args(command.split(' '))
            .current_dir(MONITORING)
            .succeed()
            .expect("./test installs promtool");
    }
    assert_eq!(words_that_begin(RULES, "Assay"), words_that_begin(RULE_TESTS, "Assay"), "a rule has no test");
}

#[test]
fn a_running_grid_exports_every_metric_that_an_alert_names() {
    let cluster = cluster("--workers 0");
    let [coordinator, notary] = scrape(&cluster);
    let names = words_that_begin(RULES, "assay_");
    assert!(names.len() > 10, "{names:?}");
    for name in names {
        coordinator.get(name).or_else(|_| notary.get(name)).unwrap();
    }

    let mut df = Command::new("df");
    let df = df.args(["--block-size=1", "--output=size"]).arg(cluster.dir()).succeed().unwrap();
    let size: f64 = df.split_whitespace().last().unwrap().parse().unwrap();
    for (metrics, prefix) in [(coordinator, "assay"), (notary, "assay_notary")] {
        let disk = |figure| metrics.get(&format!("{prefix}_disk_{figure}_bytes")).unwrap();
        assert_eq!(disk("size"), size);
        assert!(0.0 < disk("available") && disk("available") < size);
    }
}
