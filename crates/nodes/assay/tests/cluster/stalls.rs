//! Attacks by which one worker once stopped or failed a job, without being convicted.

use assay_lab::{Metrics, waiting::block_on};

use super::*;
use crate::pipelines::Words;

/// How many attempts the backstop has added. If there are none, the attack did not even fool the estimates.
fn rescues(cluster: &Cluster) -> f64 {
    let count = |url: &String| Metrics::scrape(url).unwrap().get("assay_rescues_total").unwrap();
    cluster.roster().coordinators.iter().map(|coordinator| count(&coordinator.url)).sum()
}

/// Every table is short enough to reach the ledger. The notaries' own test covers the longer ones, which they refuse to store.
fn an_empty_piece_that_cannot_exist_convicts(stage: &str) {
    let cluster = cluster(&format!("--workers 3 --liars phantom@{stage}=1 --audit-rate 0"));
    let reads = Reads::new("300K", 1);
    let job =
        |_| reads.expect_result(&cluster, reads.submit(&cluster, "--mappers 6 --reducers 4 --graph-tasks 8"));
    let status = (0..20).map(job).find(|_| !cluster.lies().unwrap().is_empty()).expect("no lie was told");
    assert_eq!((status.convicted.len(), rescues(&cluster)), (1, 0.0));
}

#[test]
fn a_mapper_with_empty_pieces_that_cannot_exist_is_convicted() {
    an_empty_piece_that_cannot_exist_convicts("count");
}

#[test]
fn a_reducer_with_an_empty_piece_that_cannot_exist_is_convicted() {
    an_empty_piece_that_cannot_exist_convicts("shuffle");
}

#[test]
fn a_graph_task_with_an_empty_piece_that_cannot_exist_is_convicted() {
    an_empty_piece_that_cannot_exist_convicts("graph");
}

/// Only the worker that gets the one reducer hoards. It takes 48 accounts for a stage's time to need three accounts' samples.
#[test]
fn a_worker_that_answers_in_bursts_does_not_keep_its_tasks_from_getting_rivals() {
    let (cluster, reads) =
        (cluster("--workers 48 --liars hoard@graph=48 --audit-rate 0"), Reads::new("1M", 1));
    reads.expect_result(&cluster, reads.submit(&cluster, "--mappers 2 --reducers 1 --graph-tasks 256"));
    assert!(cluster.lies().unwrap().len() > 100, "few answers were held back");
    assert_eq!(rescues(&cluster), 0.0);
}

/// The honest job stores about 1.2 MB, and the padded output has 3 MB.
#[test]
fn a_padded_output_convicts_its_worker_and_is_not_charged_to_the_submitter() {
    let (cluster, words) = (cluster("--workers 6 --liars pad@merge=1"), Words::with(""));
    let token = cluster.command(["token", "create", "ada"]).succeed().unwrap();
    cluster.command(["quota", "set", "ada", "--bytes", "2.5MB"]).succeed().unwrap();
    let reference = assay().reference(words.args("")).unwrap();
    let job = |_| {
        let mut submit = cluster.command(["job", "submit"]);
        let job = submit.args(words.args("")).env("ASSAY_TOKEN", token.trim()).succeed().unwrap();
        let status = cluster.wait(job.trim().parse().unwrap()).unwrap();
        assert_eq!((status.failure.as_deref(), status.root), (None, Some(reference)));
        cluster.command(["job", "delete", job.trim()]).succeed().unwrap();
        status
    };
    let status = (0..50).map(job).find(|_| !cluster.lies().unwrap().is_empty()).expect("no lie was told");
    assert_eq!(status.convicted.len(), 1);
}

/// Ten honest workers have one core each, on slow lines. The liar takes every reducer that it is given, and answers none.
#[test]
fn a_claim_of_many_cores_on_a_fast_line_neither_widens_the_plan_nor_draws_the_shuffle() {
    let cluster =
        cluster("--coordinators 1 --workers 11 --link 40/8 --liars silent@shuffle+boast=1 --audit-rate 0");
    let reads = Reads::new("10M", 1);
    let status = reads.expect_result(&cluster, reads.submit(&cluster, "--mappers 22 --reducers 44"));
    let (believed, taken) =
        (block_on(cluster.client().fleet()).unwrap().cores, cluster.lies().unwrap().len());
    assert!(believed <= 10 + 2 + status.progress.tasks / 16, "the planner is told of {believed} cores");
    assert!((1..=44 / 4).contains(&taken) && rescues(&cluster) == 0.0, "it was given {taken} reducers");
}
