//! What is cited stays as it was, and what is withdrawn is gone, at every host and after any restore.

use std::{fs, time::Duration};

use assay_api::{Admission, PublicResult, PublicStudy, Scope, StudyStatus};
use assay_lab::{
    Cluster, Role, RunToEnd,
    waiting::{block_on, until},
};
use serde::de::DeserializeOwned;

use crate::{Reads, backups::run, cluster, public::stranger};

const TIMEOUT: Duration = Duration::from_secs(120);

/// Counts these samples in the study "march".
pub fn add_samples(cluster: &Cluster, samples: &[(&str, &Reads)]) -> Result<StudyStatus, String> {
    let sheet = cluster.dir().join("sheet.csv");
    let rows = samples.iter().map(|(name, reads)| format!("{name},{}\n", reads.file.display()));
    fs::write(&sheet, format!("sample,file\n{}", String::from_iter(rows))).unwrap();
    run(cluster, &format!("job submit --wait --keep-input --name march --samples {}", sheet.display()))?;
    Ok(block_on(cluster.client().study("march")).unwrap())
}

fn public<T: DeserializeOwned>(cluster: &Cluster, path: &str) -> Option<T> {
    let request = stranger(1).get(format!("{}/v1/public/{path}", cluster.manifest().api[0]));
    block_on(async { request.send().await.unwrap().error_for_status().ok()?.json().await.unwrap() })
}

#[test]
fn a_published_version_keeps_its_citation_and_taking_a_sample_back_deletes_no_other() {
    let cluster = cluster("--coordinators 1 --notaries 1 --workers 1");
    let [ann, bo] = [1, 2].map(|seed| Reads::new("100K", seed));
    let id = add_samples(&cluster, &[("ann", &ann)]).unwrap().summary.id;
    run(&cluster, "study publish march --title First --author Lee --licence CC0 --doi 10.5281/z.1").unwrap();
    let cited = |version: u32| {
        let page = public::<PublicStudy>(&cluster, &format!("studies/{id}@{version}"))?.page;
        Some((page.title, page.authors, page.licence, page.doi, page.published_at))
    };
    let first = cited(1).unwrap();
    let samples = add_samples(&cluster, &[("bo", &bo)]).unwrap().samples;
    let [ann, bo] = [0, 1].map(|place| samples[place].job.unwrap());

    run(&cluster, "study publish march@2 --title Second --author Okoye --licence MIT --doi 10.5281/z.2")
        .unwrap();
    assert_eq!(cited(1).unwrap(), first);
    let page: PublicResult = public(&cluster, &format!("results/{ann}")).unwrap();
    assert_eq!(page.title, "ann, a sample of: First");
    for change in ["--title Other", "--author Other", "--licence Other", "--doi 10.5281/other"] {
        assert!(run(&cluster, &format!("study publish march@1 {change}")).unwrap_err().contains("--correct"));
    }
    run(&cluster, "study publish march@1 --description Tides").unwrap();
    run(&cluster, "study publish march --title Later --description Donors --correct").unwrap();
    assert_eq!((cited(1).unwrap(), &*cited(2).unwrap().0), (first.clone(), "Later"));

    // Both results become old enough for the end of their protection to show in the time that they have left.
    run(&cluster, "retention set 1h").unwrap();
    run(&cluster, &format!("job publish {bo}")).unwrap();
    std::thread::sleep(Duration::from_secs(5));
    let now = || std::time::UNIX_EPOCH.elapsed().unwrap().as_secs();
    let withdrawn_at = now();
    let said = cluster.command(["study", "unpublish", "march"]).output().unwrap();
    assert!(said.status.success() && String::from_utf8_lossy(&said.stdout).contains("@1 @2"), "{said:?}");
    assert!(String::from_utf8_lossy(&said.stderr).contains("sample bo is still public"), "{said:?}");
    assert!(cluster.status(ann).unwrap().activity.expires_at >= Some(withdrawn_at + 3600 - 2));
    assert!(run(&cluster, "study unpublish march").unwrap().contains("No version of it was public"));

    run(&cluster, "study remove march bo").and_then(|_| run(&cluster, "study publish march")).unwrap();
    let (title, authors, licence, doi, published_at) = cited(3).unwrap();
    assert_eq!(
        format!("{title} {authors:?} {licence:?} {doi:?}"),
        r#"Later ["Okoye"] Some("MIT") Some("10.5281/z.2")"#
    );
    assert!(published_at >= withdrawn_at && cited(1).is_none() && cited(2).is_none());
    run(&cluster, "study publish march@1").unwrap();
    assert_eq!(cited(1).unwrap(), first);
    for version in [1, 3] {
        let page = public::<PublicStudy>(&cluster, &format!("studies/{id}@{version}")).unwrap().page;
        assert_eq!(page.description, "", "it was withdrawn");
    }
}

#[test]
fn a_withdrawal_fails_until_a_majority_has_recorded_it_for_a_restore() {
    let (cluster, reads) = (cluster("--coordinators 3 --notaries 1 --workers 1"), Reads::new("100K", 1));
    let job = add_samples(&cluster, &[("ann", &reads)]).unwrap().samples[0].job.unwrap();
    for order in [&format!("job publish {job}"), "study publish march", "invitation create eve"] {
        run(&cluster, order).unwrap();
    }
    let lists = Vec::from_iter(cluster.nodes(Role::Coordinator).map(|node| node.dir.join("BARRED")));
    for api in &cluster.manifest().api {
        let token = block_on(cluster.client().create_token("thief", Scope::Submit)).unwrap().id.to_string();
        run(&cluster, &format!("token revoke {token} --api {api}")).unwrap();
        assert!(lists.iter().filter(|it| fs::read_to_string(it).unwrap().contains(&token)).count() >= 2);
    }
    // No file can take the place of a folder.
    for list in &lists[..2] {
        let replace = || Ok(fs::remove_file(list).and_then(|()| fs::create_dir(list)).ok());
        until("its list to be replaced", TIMEOUT, replace).unwrap();
    }
    let withdrawals = ["study unpublish march", &format!("job unpublish {job}"), "account suspend eve"];
    for withdrawal in withdrawals {
        assert!(run(&cluster, withdrawal).unwrap_err().contains("a restore would undo it"), "{withdrawal}");
    }
    assert!(public::<PublicResult>(&cluster, &format!("results/{job}")).is_none());
    fs::remove_dir(&lists[0]).unwrap();
    withdrawals.into_iter().for_each(|withdrawal| _ = run(&cluster, withdrawal).unwrap());
}

/// Other systems have only one loopback address.
#[cfg(target_os = "linux")]
#[test]
fn with_no_majority_a_coordinator_ends_its_public_downloads_and_a_notary_believes_no_token() {
    use futures::future::join_all;
    let (mut cluster, reads) = (cluster("--coordinators 3 --notaries 1 --workers 2"), Reads::new("20M", 1));
    let job = reads.expect_result(&cluster, reads.submit(&cluster, "--graph-tasks 1")).id;
    run(&cluster, &format!("job publish {job}")).unwrap();
    let files = public::<PublicResult>(&cluster, &format!("results/{job}")).unwrap().files;
    let largest = files.iter().max_by_key(|file| file.bytes).unwrap();
    let url = format!("{}/v1/public/results/{job}/file?path={}", cluster.manifest().api[0], largest.path);
    let download = async |host| stranger(host).get(&url).send().await.unwrap().error_for_status().unwrap();

    let Admission { notaries, capability, .. } = block_on(cluster.client().download_capability(job)).unwrap();
    let with_token = || {
        let request = stranger(1).get(format!("{}/v1/jobs/{job}/result/spectrum.histo", notaries[0]));
        block_on(request.bearer_auth(&capability).send()).unwrap().status().as_u16()
    };
    assert_eq!(with_token(), 200);

    // Together these need the limit's whole rate for many seconds.
    let under_way = block_on(join_all((1..=60).map(download)));
    ["coordinator-1", "coordinator-2"].into_iter().for_each(|name| cluster.kill(name));
    let endings = block_on(join_all(under_way.into_iter().map(reqwest::Response::bytes)));
    assert!(endings.iter().any(Result::is_err));
    until("the notary's refusal", TIMEOUT, || Ok((with_token() == 503).then_some(()))).unwrap();
    ["coordinator-1", "coordinator-2"].into_iter().for_each(|name| cluster.restart(name).unwrap());
    until("its return", TIMEOUT, || Ok((with_token() == 200).then_some(()))).unwrap();
}

#[test]
fn a_receipt_with_a_local_folder_is_published_only_on_request() {
    let cluster = cluster("--coordinators 1 --notaries 1 --workers 1");
    let path = |name: &str| cluster.dir().join(name);
    fs::write(path("empty.c"), "int main(void) { return 0; }").unwrap();
    let mut cc = std::process::Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../sdk/wasi/cc"));
    cc.args(["empty.c", "-o", "empty.wasm"]).current_dir(cluster.dir()).succeed().unwrap();
    let stage = format!(
        "name = 'a'\ncommand = ['empty.wasm']\ntasks = 1\nfiles = ['out']\nside_inputs = [{:?}]",
        path("empty.c")
    );
    fs::write(path("a.toml"), format!("[[stage]]\n{stage}")).unwrap();
    let job = cluster.submit(["--pipeline".into(), path("a.toml")]).unwrap();
    cluster.wait(job).unwrap();
    let is_public = || public::<PublicResult>(&cluster, &format!("results/{job}")).is_some();
    assert!(
        run(&cluster, &format!("job publish {job}")).unwrap_err().contains("--show-folders") && !is_public()
    );
    run(&cluster, &format!("job publish {job} --show-folders")).unwrap();
    assert!(is_public());
}
