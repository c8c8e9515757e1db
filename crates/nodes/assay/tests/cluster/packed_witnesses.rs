//! A graph task of a large bucket sends a packed witness, and its notary makes the shard.

use assay_lab::Metrics;
use assay_tidewater::lab::{Shape, reads_of_busiest_bucket};

use super::*;

/// So many graph tasks that one has little besides the large bucket.
const WIDTHS: &str = "--mappers 4 --reducers 2 --graph-tasks 32";

/// A bucket of 400,000 k-mers, and the other copies of the k-mers at its paths' ends.
fn reads() -> Reads {
    let dir = tempfile::tempdir().unwrap();
    let file = dir.path().join("reads.fa");
    fs::write(&file, reads_of_busiest_bucket(Shape::Ocean, 200_000_000_000)).unwrap();
    Reads { root: assay().reference([&file]).unwrap(), file, _dir: dir }
}

fn restored_bytes(cluster: &Cluster) -> u64 {
    let scrape = |url| Metrics::scrape_trusting(url, &[], &cluster.manifest().token).unwrap();
    let bytes = |metrics: Metrics| metrics.get("assay_notary_restored_bytes_total").unwrap() as u64;
    cluster.roster().notaries.iter().map(|notary| bytes(scrape(&notary.url))).sum()
}

fn largest_shard_bytes(result: &Path) -> u64 {
    files_in(&result.join("graph")).iter().map(|shard| fs::metadata(shard).unwrap().len()).max().unwrap()
}

#[test]
fn a_notary_restores_the_shard_of_a_large_bucket() {
    let (cluster, reads) = (cluster("--workers 3 --audit-rate 0"), reads());
    let job = reads.submit(&cluster, WIDTHS);
    reads.expect_result(&cluster, job);
    assert!(restored_bytes(&cluster) >= largest_shard_bytes(&fetch(&cluster, job)));
}

#[test]
fn no_lie_about_a_large_bucket_reaches_the_result() {
    let reads = reads();
    for liar in ["always@graph", "split@graph", "split@shuffle", "malformed@graph"] {
        // Every worker lies, so the one that has the large bucket does.
        let mut cluster = cluster(&format!("--workers 2 --liars {liar}=2 --audit-rate 0"));
        let job = reads.submit(&cluster, WIDTHS);
        cluster.wait_until(job, |status| !status.convicted.is_empty()).unwrap();
        cluster.add_workers(&[None]).unwrap();
        assert!(!reads.expect_result(&cluster, job).convicted.is_empty(), "{liar}");
        assert!(restored_bytes(&cluster) >= largest_shard_bytes(&fetch(&cluster, job)), "{liar}");
    }
}
