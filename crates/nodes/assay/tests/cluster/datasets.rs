//! Inputs that are kept, and read again with no second upload.

use std::time::Duration;

use assay_api::Dataset;
use assay_lab::{
    Role,
    waiting::{block_on, until},
};

use super::*;

const TIMEOUT: Duration = Duration::from_secs(180);

/// Runs a job to its end.
fn run(cluster: &Cluster, words: &str) -> JobStatus {
    cluster.wait(cluster.submit(words.split_whitespace()).unwrap()).unwrap()
}

fn reference(words: &str) -> Option<Hash> {
    Some(assay().reference(words.split_whitespace()).unwrap())
}

fn refusal(cluster: &Cluster, words: &str) -> String {
    cluster.command(words.split_whitespace()).succeed().unwrap_err().to_string()
}

fn input_bytes(cluster: &Cluster, job: JobId) -> u64 {
    let folders = cluster.nodes(Role::Notary).map(|node| node.dir.join(format!("store/{job}/input")));
    folders.flat_map(|folder| files_in(&folder)).filter_map(|file| Some(file.metadata().ok()?.len())).sum()
}

#[test]
fn a_kept_input_gives_the_root_of_its_files_at_any_k_and_with_more_reads_although_workers_lie() {
    let cluster = cluster("--workers 6 --liars once@count=1,once@shuffle=1");
    let reads = [Reads::new("3M", 1), Reads::new("1M", 2)];
    let [old, new] = reads.each_ref().map(|reads| reads.file.display());
    let first = run(&cluster, &format!("--keep-input {old}"));
    let january = first.dataset.unwrap();
    assert_eq!(first.root, Some(reads[0].root));

    for k in [11, 21] {
        let again = run(&cluster, &format!("--k {k} --min-count 1 dataset:{january}"));
        assert_eq!(again.root, reference(&format!("--k {k} --min-count 1 {old}")));
        assert_eq!(input_bytes(&cluster, again.id), 0);
    }
    let both = run(&cluster, &format!("--k 25 --keep-input dataset:{january} {new}"));
    let february = both.dataset.unwrap();
    assert_eq!((both.root, both.input.files), (reference(&format!("--k 25 {old} {new}")), 2));
    assert_eq!(run(&cluster, &format!("dataset:{february}")).root, reference(&format!("{old} {new}")));
    fetch(&cluster, both.id);

    assert!(
        refusal(&cluster, &format!("job submit dataset:{january} dataset:{february}"))
            .contains("more than once")
    );
    assert!(refusal(&cluster, &format!("job submit dataset:{january} {old}")).contains("--allow-repeats"));
    assert!(
        refusal(&cluster, &format!("job submit --min-quality 20 dataset:{january}")).contains("min-quality")
    );
    assert!(refusal(&cluster, &format!("dataset delete {january}")).contains(&february.to_string()));
    let list = cluster.dir().join("list");
    fs::write(&list, format!("dataset:{january}\n")).unwrap();
    assert_eq!(run(&cluster, &format!("@{}", list.display())).root, first.root);
    let mut stranger = cluster.command(["dataset", "delete", &february.to_string()]);
    let refused = stranger.env("ASSAY_TOKEN", storage::token(&cluster, "bob")).succeed().unwrap_err();
    assert!(refused.to_string().contains("another submitter"), "{refused}");
    assert_eq!(cluster.wrongly_convicted().unwrap(), [].into());
}

#[test]
fn a_dataset_outlives_its_result_and_each_disk_in_turn_and_goes_when_it_is_deleted() {
    let (mut cluster, reads) = (cluster("--workers 2"), Reads::new("3M", 3));
    let first = run(&cluster, &format!("--keep-input {}", reads.file.display()));
    let dataset = first.dataset.unwrap();
    cluster.command(["job", "delete", &first.id.to_string()]).succeed().unwrap();
    for notary in cluster.names(Role::Notary) {
        cluster.destroy(&notary).unwrap();
        cluster.restart(&notary).unwrap();
        cluster.await_trusted().unwrap();
        let is_whole = || Ok(block_on(cluster.client().cluster())?.store.filter(|store| store.all_copies));
        until("every copy", TIMEOUT, is_whole).unwrap();
    }
    let second = run(&cluster, &format!("dataset:{dataset}"));
    assert_eq!(second.root, Some(reads.root));

    let listed: Vec<Dataset> = cluster.command(["dataset", "list", "--json"]).json().unwrap();
    assert!(matches!(&listed[..], [only] if only.id == dataset && only.bytes > 700_000), "{listed:?}");
    cluster.command(["dataset", "delete", &dataset.to_string()]).succeed().unwrap();
    until("its parts to go", TIMEOUT, || Ok((input_bytes(&cluster, first.id) == 0).then_some(()))).unwrap();
    assert!(refusal(&cluster, &format!("job submit dataset:{dataset}")).contains("no dataset"));
    fetch(&cluster, second.id);
}
