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
    let saved = |url| assay_lab::Metrics::scrape(url).unwrap().get("assay_notary_input_bytes_total").unwrap();
    let saved_bytes: u64 = cluster.roster().notaries.iter().map(|notary| saved(&notary.url) as u64).sum();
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
    assert!(matches!(&listed[..], [only] if only.id == dataset && only.bytes == saved_bytes), "{listed:?}");
    cluster.command(["dataset", "delete", &dataset.to_string()]).succeed().unwrap();
    until("its parts to go", TIMEOUT, || Ok((input_bytes(&cluster, first.id) == 0).then_some(()))).unwrap();
    assert!(refusal(&cluster, &format!("job submit dataset:{dataset}")).contains("no dataset"));
    fetch(&cluster, second.id);
}

#[test]
fn a_dataset_is_deleted_only_by_eight_digits_and_is_then_not_said_to_be_kept() {
    let (cluster, reads) = (cluster("--coordinators 1 --notaries 1 --workers 1"), Reads::new("100K", 4));
    let words = format!("--keep-input --key march {}", reads.file.display());
    let job = run(&cluster, &words);
    let dataset = job.dataset.unwrap().to_string();
    let status = || cluster.command(["job", "status", &job.id.to_string()]).succeed().unwrap();
    assert!(refusal(&cluster, &format!("dataset delete {}", &dataset[..7])).contains("8 digits"));
    assert!(status().contains(&dataset));

    cluster.command(["dataset", "delete", &dataset[..8]]).succeed().unwrap();
    assert!(cluster.status(job.id).unwrap().dataset_deleted && !status().contains(&dataset));
    assert!(refusal(&cluster, &format!("job submit {words}")).contains("has been deleted"));
}

#[test]
fn a_lost_part_marks_the_datasets_that_have_it_and_no_result() {
    let mut cluster = cluster("--coordinators 1 --notaries 1 --workers 1");
    let reads = [Reads::new("100K", 5), Reads::new("100K", 6)];
    let [old, new] = reads.each_ref().map(|reads| reads.file.display());
    let keep_first = format!("--keep-input --key first {old}");
    let first = run(&cluster, &keep_first);
    let both = run(&cluster, &format!("--keep-input dataset:{} {new}", first.dataset.unwrap()));
    let sound = run(&cluster, &format!("--keep-input {new}"));
    cluster.kill("notary-0");
    fs::remove_dir_all(cluster.node("notary-0").unwrap().dir.join(format!("store/{}/input", first.id)))
        .unwrap();
    cluster.restart("notary-0").unwrap();

    let alarm = || Ok(Some(cluster.command(["dataset", "list"]).succeed()?).filter(|it| it.contains("LOST")));
    let list = until("the alarm", TIMEOUT, alarm).unwrap();
    for (job, is_lost) in [(first, true), (both, true), (sound, false)] {
        let row = list.lines().find(|row| row.contains(&job.id.to_string())).unwrap();
        assert_eq!(row.contains("DATA IS LOST"), is_lost, "{list}");
        assert!(!cluster.status(job.id).unwrap().activity.data_lost);
        let status = cluster.command(["job", "status", &job.id.to_string()]).succeed().unwrap();
        assert_eq!(status.contains(&format!("{} (DATA IS LOST)", job.dataset.unwrap())), is_lost);
    }
    assert!(refusal(&cluster, &format!("job submit {keep_first}")).contains("is lost"));
}
