//! A late conviction costs its tainted lineage, and nothing else.

use assay_api::JobStatus;
use assay_lab::{Cluster, LoggedLie, Spec};

use crate::{Reads, assay, cluster};

/// As many mappers as workers, so that the liar gets one; and a graph task for each reducer. With every k-mer
/// solid, a miscount changes every output that descends from it.
const JOB: &str = "--min-count 1 --mappers 6 --reducers 12 --graph-tasks 12";

fn reads() -> Reads {
    let reads = Reads::new("500K", 1);
    Reads { root: assay().reference(reads.args("--min-count 1")).unwrap(), ..reads }
}

fn redone(status: &JobStatus) -> Vec<u32> {
    status.stages.iter().map(|stage| stage.recomputed).collect()
}

/// With seals off and audits held back, the whole job runs on a mapper's lie before anybody checks it.
fn convict_late(kind: &str) -> (LoggedLie, JobStatus) {
    let spec: Spec = format!("--workers 6 --assurance audited:1 --liars {kind}@count=1").parse().unwrap();
    let cluster = Cluster::start(&assay(), &Spec { has_hooks: true, ..spec }).unwrap();
    let reads = reads();
    cluster.hold_audits(true).unwrap();
    let job = reads.submit(&cluster, JOB);
    let poisoned =
        cluster.wait_until(job, |status| status.progress.committed == status.progress.tasks).unwrap();
    assert_eq!((poisoned.root, poisoned.convicted.len(), poisoned.progress.recomputed), (None, 0, 0));

    cluster.hold_audits(false).unwrap();
    let status = reads.expect_result(&cluster, job);
    let [lie] = &cluster.lies().unwrap()[..] else { panic!("not one lie: {:?}", cluster.lies()) };
    assert_eq!(status.convicted, [lie.worker]);
    (lie.clone(), status)
}

/// The mapper, the reducer of each false piece, the graph task of each of those, and the summary.
fn lineage(lie: &LoggedLie) -> Vec<u32> {
    vec![1, lie.pieces.len() as u32, lie.pieces.len() as u32, 1]
}

#[test]
fn a_lie_in_three_pieces_redoes_three_reducers() {
    let (lie, status) = convict_late("three");
    assert_eq!(lie.pieces.len(), 3);
    assert_eq!(redone(&status), lineage(&lie));
}

#[test]
fn a_lie_in_every_piece_redoes_every_reducer_and_no_other_mapper() {
    let (lie, status) = convict_late("everywhere");
    assert_eq!(lie.pieces.len(), 12);
    assert_eq!(redone(&status), lineage(&lie));
}

#[test]
fn seals_catch_a_lie_before_it_has_cost_more_than_its_lineage() {
    let (cluster, reads) = (cluster("--workers 6 --audit-rate 0 --liars three@count=1"), reads());
    let redone = redone(&reads.expect_result(&cluster, reads.submit(&cluster, JOB)));
    let lineage = lineage(&cluster.lies().unwrap()[0]);
    assert!(redone[0] == 1 && redone[1] >= 1, "{redone:?}");
    assert!(redone.iter().zip(&lineage).all(|(redone, tainted)| redone <= tainted), "{redone:?}");
}
