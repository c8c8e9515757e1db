//! The dashboard, in a real browser, on a real grid.

use std::process::Command;

use super::*;

#[test]
fn every_coordinator_shows_the_lie_the_spectrum_and_the_receipt() {
    let (cluster, reads) = (cluster("--workers 6 --liars always@count=2"), Reads::new("1M", 1));
    let status = cluster.wait(cluster.submit(reads.args("--mappers 12")).unwrap()).unwrap();
    let root = status.root.unwrap().to_string();
    for api in &cluster.manifest().api {
        let mut browse = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../scripts/browse"));
        let page = browse.arg(format!("{api}/#token={}", cluster.manifest().token)).succeed().unwrap();
        let job = status.id.to_string();
        let parts =
            ["signed a wrong result for count task", "k-mers were seen 2 times", "class=\"volunteer\""];
        for expected in
            [&job, &root[..32], ">finalized<", ">100%<", "k-mer count", ">leader<"].into_iter().chain(parts)
        {
            assert!(page.contains(expected), "no {expected:?} in {page}");
        }
    }
}

#[test]
fn a_deleted_job_is_shown_as_deleted() {
    let (cluster, reads) = (cluster("--workers 2"), Reads::new("1M", 1));
    let job = cluster.wait(cluster.submit(reads.args("--mappers 2")).unwrap()).unwrap().id.to_string();
    cluster.command(["job", "delete", &job]).succeed().unwrap();
    let mut browse = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../scripts/browse"));
    let manifest = cluster.manifest();
    let page = browse.arg(format!("{}/#token={}", manifest.api[0], manifest.token)).succeed().unwrap();
    assert!(page.contains(">deleted<") && page.contains("The result was deleted."), "{page}");
}

#[test]
fn a_kept_input_is_shown_with_its_job_and_in_the_store() {
    let (cluster, reads) = (cluster("--workers 2"), Reads::new("1M", 1));
    let dataset = cluster.wait(reads.submit(&cluster, "--keep-input")).unwrap().dataset.unwrap();
    let mut browse = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../scripts/browse"));
    let manifest = cluster.manifest();
    let page = browse.arg(format!("{}/#token={}", manifest.api[0], manifest.token)).succeed().unwrap();
    for expected in [&format!("kept as dataset:{dataset}"), &format!(">dataset:{dataset}<"), " granted · "] {
        assert!(page.contains(expected), "no {expected:?} in {page}");
    }
}
