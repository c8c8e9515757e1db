//! A bug that strikes while one job is scheduled stops no coordinator, and no other job.

use std::time::Duration;

use assay_lab::{RunToEnd, waiting::until};

use crate::{Reads, cluster};

const TIMEOUT: Duration = Duration::from_secs(240);

#[test]
fn a_job_at_which_the_scheduler_panics_is_set_aside_and_says_so_while_others_end() {
    let mut cluster = cluster("--coordinators 1 --notaries 1 --workers 0 --fatal-mappers 7");
    let reads = Reads::new("100K", 1);
    let earlier = reads.submit(&cluster, "--mappers 2");
    let fatal = reads.submit(&cluster, "--mappers 7");
    let await_explanation = |cluster: &assay_lab::Cluster| {
        let mut explain = cluster.command(["job", "explain", &fatal.to_string()]);
        until("the job to be set aside", TIMEOUT, || {
            Ok(explain.succeed()?.contains("is set aside").then_some(()))
        })
        .unwrap();
    };
    await_explanation(&cluster);
    // The next leader meets the same bug.
    cluster.install("coordinator-0", &crate::assay()).unwrap();
    cluster.await_trusted().unwrap();
    await_explanation(&cluster);

    cluster.add_workers(&[None, None]).unwrap();
    let later = reads.submit(&cluster, "--mappers 3");
    let roots =
        [earlier, later].map(|job| until("a root", TIMEOUT, || Ok(cluster.status(job)?.root)).unwrap());
    assert_eq!(roots[0], roots[1]);
    assert_eq!(cluster.status(fatal).unwrap().failure, None);
    cluster.command(["job", "cancel", &fatal.to_string()]).succeed().unwrap();
    let last = reads.submit(&cluster, "--mappers 4");
    assert_eq!(until("a root", TIMEOUT, || Ok(cluster.status(last)?.root)).unwrap(), roots[0]);
}
