//! Repeating an import that an earlier release may have read otherwise.

use std::sync::mpsc;

use super::*;

fn open_upload(cluster: &Cluster) -> assay_dataflow::JobId {
    block_on(cluster.client().quotas()).unwrap().into_iter().flat_map(|it| it.uploads).next().unwrap()
}

fn begin_as_0_5_0(site: &Site, cluster: &Cluster, request: &[&str]) {
    site.set_for_downloads(|_, reply| *reply = Reply::empty(403));
    refusal(cluster, request);
    crate::input::take_up_as_0_5_0(cluster, open_upload(cluster));
    site.set(|_, _| {});
}

/// The site's files never change their version. So other bytes stand for what another reader makes of the same ones.
#[test]
fn a_key_that_an_older_client_has_used_finds_its_job_only_if_the_urls_give_the_same_parts() {
    let (site, cluster) = Site::with_grid(&Reads::new("100K", 1));
    let [url, _] = site.urls();
    let [old, new] = ["old", "new"].map(|key| ["--key", key, &url]);
    begin_as_0_5_0(&site, &cluster, &old);

    let downloads = site.set_for_downloads(|_, _| {});
    for (request, is_read_again) in [(old, true), (new, false)] {
        let (job, before) = (cluster.submit(&request).unwrap(), downloads.load(Relaxed));
        assert_eq!(cluster.submit(&request).unwrap(), job);
        assert_eq!((downloads.load(Relaxed) > before, open_uploads(&cluster)), (is_read_again, 0));
    }

    for bytes in site.state.lock().unwrap().files.values_mut() {
        bytes.iter_mut().filter(|letter| **letter == b'C').for_each(|letter| *letter = b'G');
    }
    let said = refusal(&cluster, &old);
    assert!(said.contains("they give other parts today") && open_uploads(&cluster) == 0, "{said}");
}

#[test]
fn a_client_that_would_not_read_the_urls_again_is_not_given_a_doubted_job() {
    let (site, cluster) = Site::with_grid(&Reads::new("100K", 1));
    let [old, new] = ["old", "new"].map(|key| ["--key", key, "s3://lab/reads.fq"]);
    begin_as_0_5_0(&site, &cluster, &old);
    let (doubted, api) = (cluster.submit(&old).unwrap(), crate::input::api_as(&cluster, "0.6.0", ("", "")));
    let submit = |request| cluster.command(["job", "submit"]).args(request).env("ASSAY_API", &api).succeed();
    let said = submit(old).unwrap_err().to_string();
    assert!(
        said.contains(&format!("job {doubted}, whose files")) && said.contains("Upgrade assay"),
        "{said}"
    );
    assert_eq!(submit(new).unwrap(), submit(new).unwrap());

    // It would also take a job whose files have the checksums of its own.
    for (key, has_files) in [("old", false), ("new", true)] {
        let request =
            reqwest::Client::new().get(format!("{}/v1/uploads?key={key}", cluster.manifest().api[0]));
        let request = request.bearer_auth(&cluster.manifest().token).header("user-agent", "assay/0.6.0");
        let found: assay_api::KeyUse = block_on(async { request.send().await?.json().await }).unwrap();
        assert_eq!(found.files.is_some(), has_files, "{key}");
    }
}

#[test]
fn a_second_reading_outlasts_a_twin_that_gives_up_their_upload() {
    let (site, cluster) = Site::with_grid(&Reads::new("100K", 1));
    let request = ["--key", "old", "s3://lab/reads.fq"];
    begin_as_0_5_0(&site, &cluster, &request);
    let job = cluster.submit(&request).unwrap();
    let (go_on, held) = mpsc::channel::<()>();
    let downloads = site.set_for_downloads(move |_, _| _ = held.recv());
    let repeat = cluster.command(["job", "submit"]).args(request).stdout(Stdio::piped()).spawn().unwrap();
    until("the second reading", Duration::from_secs(180), || {
        anyhow::Ok((downloads.load(Relaxed) > 0).then_some(()))
    })
    .unwrap();
    block_on(cluster.client().abandon_upload(open_upload(&cluster))).unwrap();
    drop(go_on);
    let printed = String::from_utf8(repeat.wait_with_output().unwrap().stdout).unwrap();
    assert_eq!((printed.trim(), open_uploads(&cluster)), (&*job.to_string(), 0));
}

/// Expected to fail: journal/bugs/second-reading-needs-quota.md.
#[test]
#[should_panic(expected = "cannot be read again")]
fn known_bug_a_second_reading_needs_no_quota() {
    let (site, cluster) = Site::with_grid(&Reads::new("100K", 1));
    let created = cluster.command(["token", "create", "--json", "ann"]).succeed().unwrap();
    let token = serde_json::from_str::<serde_json::Value>(&created).unwrap()["token"].take();
    let submit = || {
        let mut command = cluster.command(["job", "submit", "--wait", "--key", "old", "s3://lab/reads.fq"]);
        command.env("ASSAY_TOKEN", token.as_str().unwrap()).succeed()
    };
    site.set_for_downloads(|_, reply| *reply = Reply::empty(403));
    submit().unwrap_err();
    crate::input::take_up_as_0_5_0(&cluster, open_upload(&cluster));
    site.set(|_, _| {});
    let job = submit().unwrap();
    cluster.command(["quota", "set", "ann", "--bytes", "1kB"]).succeed().unwrap();
    assert_eq!(submit().unwrap(), job);
}
