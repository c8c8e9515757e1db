//! No lie reaches a result. `assay lab liars` runs every kind in every stage; these are a sample, and the controls.

use std::collections::BTreeSet;

use assay_api::Phase;
use assay_commitment::NodeId;
use assay_lab::{Cluster, Liar, LiarTrial};

use crate::{Reads, assay, cluster};

const WIDTHS: &str = "--mappers 8 --reducers 8 --graph-tasks 16";

/// A trial checks the root, and that no honest worker is convicted.
macro_rules! trials {
    ($($name:ident: $liar:literal,)*) => {$(
        #[test]
        fn $name() {
            let liar: Liar = $liar.parse().unwrap();
            let trial = LiarTrial::of(&assay(), &liar, 2).unwrap();
            assert!(!trial.lies.is_empty(), "no lie was told");
            assert_eq!(trial.status.convicted.is_empty(), !liar.kind.is_provable(), "{:?}", trial.lies);
        }
    )*};
}

trials! {
    lying_always: "always@count",
    changing_a_total: "three@graph",
    lying_after_good_behaviour: "sleeper@graph",
    vouching_for_a_friend: "voucher@count",
    auditing_without_computing: "lazy@count",
    accusing_honest_producers: "accuser@count",
    serving_other_bytes: "corrupt@count",
    withholding: "withhold@shuffle",
    sending_true_bytes_slowly: "slow@shuffle",
    taking_tasks_and_going_silent: "silent@shuffle",
    committing_to_garbage: "malformed@count",
    committing_to_a_huge_output: "huge@graph",
    padding_a_table: "pad@shuffle",
    padding_a_shard: "pad@graph",
    splitting_a_count_in_a_table: "split@shuffle",
    splitting_a_count_between_a_shard_and_its_witness: "split@graph",
    naming_a_witness_that_does_not_exist: "phantom@graph",
    withholding_shards: "withhold@graph",
    rejecting_a_true_table: "reject@graph",
    claiming_a_rejection: "reject@shuffle",
    lying_and_leaving: "leave@shuffle",
    lying_under_many_identities: "sybil@count",
}

/// Every worker is ready to lie about the summary, since there is only one.
fn one_lie_in(stage: &str) -> String {
    format!("--workers 4 --liars once@{stage}={}", if stage == "summarize" { 4 } else { 1 })
}

/// The workers that told the one lie. That is a single worker, unless the task was late and its rival, a colluder, forged
/// the same pieces. Only the summary has more than one liar.
fn tellers_of_the_one_lie(cluster: &Cluster, stage: &str) -> BTreeSet<NodeId> {
    let lies = cluster.lies().unwrap();
    let forgeries: BTreeSet<_> = lies.iter().map(|lie| (lie.stage.as_str(), lie.task, &lie.pieces)).collect();
    let tellers: BTreeSet<_> = lies.iter().map(|lie| lie.worker).collect();
    assert!(forgeries.len() == 1 && tellers.len() == lies.len(), "not one lie: {lies:?}");
    assert_eq!(lies[0].stage, stage);
    tellers
}

fn one_lie_is_caught_without_audits_and_spoils_an_unchecked_result(stage: &str) {
    let reads = Reads::new("500K", 1);
    let sealed = cluster(&format!("{} --audit-rate 0", one_lie_in(stage)));
    let status = reads.expect_result(&sealed, reads.submit(&sealed, WIDTHS));
    let (tellers, convicted) = (tellers_of_the_one_lie(&sealed, stage), &status.convicted);
    // The slower of two rivals may have been stopped before its signature reached the ledger.
    assert!((1..=tellers.len()).contains(&convicted.len()), "{convicted:?} of {tellers:?}");
    assert!(convicted.iter().all(|worker| tellers.contains(worker)), "{convicted:?} of {tellers:?}");
    // A second liar must not have been given the task after the first was convicted.
    assert!(stage != "summarize" || status.stages.last().unwrap().recomputed <= 1);
    assert_eq!(status.progress.audits, 0);
    drop(sealed);

    let unchecked = cluster(&format!("{} --assurance none", one_lie_in(stage)));
    let status = unchecked.wait(reads.submit(&unchecked, WIDTHS)).unwrap();
    assert_eq!(status.phase, Phase::Finalized);
    tellers_of_the_one_lie(&unchecked, stage);
    assert_ne!(status.root, Some(reads.root));
}

#[test]
fn one_miscount_by_a_mapper() {
    one_lie_is_caught_without_audits_and_spoils_an_unchecked_result("count");
}

#[test]
fn one_miscount_by_a_reducer() {
    one_lie_is_caught_without_audits_and_spoils_an_unchecked_result("shuffle");
}

#[test]
fn one_miscount_in_the_graph() {
    one_lie_is_caught_without_audits_and_spoils_an_unchecked_result("graph");
}

#[test]
fn one_miscount_in_the_summary() {
    one_lie_is_caught_without_audits_and_spoils_an_unchecked_result("summarize");
}

/// No seal would break, so without the spot check this mapper could confess whenever it cost the most.
#[test]
fn a_mapper_that_respells_its_pieces_is_convicted_though_no_seal_breaks() {
    let (cluster, reads) = (cluster("--workers 4 --liars respell@count=1"), Reads::new("500K", 1));
    let status = reads.expect_result(&cluster, reads.submit(&cluster, WIDTHS));
    assert_eq!((status.convicted.len(), cluster.lies().unwrap().len()), (1, 1));
}

/// Both lies leave the shards true, so their seal holds. Only an audit shows them.
#[test]
fn a_hidden_false_table_or_a_respelled_witness_changes_no_root_and_frames_nobody() {
    let reads = Reads::new("500K", 1);
    for liar in ["hide@shuffle", "respell@graph"] {
        for audit_rate in [0, 1] {
            let cluster = cluster(&format!("--workers 4 --liars {liar}=2 --audit-rate {audit_rate}"));
            let status = reads.expect_result(&cluster, reads.submit(&cluster, WIDTHS));
            let lies = cluster.lies().unwrap();
            assert!(lies.iter().any(|lie| lie.stage == "graph"), "{liar} told only {lies:?}");
            assert!(status.convicted.iter().all(|worker| lies.iter().any(|lie| lie.worker == *worker)));
        }
    }
}

/// At 3%, four or more of eight lies are caught about once in 20,000 runs.
#[test]
fn sampling_alone_lets_most_single_lies_through() {
    let reads = Reads::new("500K", 1);
    let is_spoiled = |(seed, stage): &(usize, &str)| {
        let cluster =
            cluster(&format!("{} --assurance sampled --audit-rate 0.03 --seed {seed}", one_lie_in(stage)));
        let status = cluster.wait(reads.submit(&cluster, WIDTHS)).unwrap();
        assert_eq!(status.phase, Phase::Finalized);
        status.root != Some(reads.root)
    };
    let stages = ["count", "shuffle", "graph", "summarize"].repeat(2);
    assert!(stages.into_iter().enumerate().filter(is_spoiled).count() > 4);
}

#[test]
fn half_of_the_accounts_collude_in_vain() {
    let cluster = cluster("--workers 12 --liars always=2,once@count=1,once@shuffle=1,once@graph=1,voucher=1");
    let reads = Reads::new("1M", 2);
    let job = reads.submit(&cluster, "--mappers 24 --reducers 24");
    let status = reads.expect_result(&cluster, job);
    let liars: BTreeSet<_> = cluster.lies().unwrap().into_iter().map(|lie| lie.worker).collect();
    assert!(liars.len() >= 4 && !status.convicted.is_empty(), "{liars:?}");
}

#[test]
fn a_fleet_of_nothing_but_liars_finalizes_nothing_wrong() {
    let (mut cluster, reads) = (cluster("--workers 4 --liars always=4"), Reads::new("500K", 3));
    let job = reads.submit(&cluster, WIDTHS);
    let status = cluster.wait_until(job, |status| status.convicted.len() == 4).unwrap();
    assert!(status.root.is_none_or(|root| root == reads.root));

    // Having no workers is a wait, and not a failure.
    cluster.add_workers(&[None, None]).unwrap();
    reads.expect_result(&cluster, job);
}
