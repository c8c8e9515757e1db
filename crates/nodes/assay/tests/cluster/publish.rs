//! Publishing a result, and what somebody with no token can then get.

use std::{fs, process::Command, time::Duration};

use assay_api::{IssuedToken, PublicResult};
use assay_lab::{
    Role, RunToEnd,
    waiting::{block_on, until},
};
use serde_json::json;

use crate::{
    Reads, assay, cluster, fetch,
    public::{await_summary, browser, run, stranger},
};

const TIMEOUT: Duration = Duration::from_secs(300);
const MARKUP: &str = "<img src=x onerror=alert(1)>";
const ROUTES: [&str; 4] = ["", "/receipt.json", "/result.tar", "/file?path=spectrum.histo"];

fn request(api: &str, job: impl std::fmt::Display, route: &str) -> reqwest::RequestBuilder {
    stranger(1).get(format!("{api}/v1/public/results/{job}{route}"))
}

fn get(api: &str, job: impl std::fmt::Display, route: &str) -> (u16, Vec<u8>) {
    block_on(async {
        let response = request(api, job, route).send().await.unwrap();
        (response.status().as_u16(), response.bytes().await.unwrap().into())
    })
}

#[test]
fn a_stranger_gets_and_verifies_a_published_result_and_learns_nothing_of_other_jobs() {
    let (mut cluster, reads) = (cluster("--workers 3"), Reads::new("1M", 1));
    let api = cluster.manifest().api.clone();
    let jobs = ["--name estuary --mappers 6", "--name private"].map(|flags| reads.submit(&cluster, flags));
    let [job, private] = jobs.map(|job| reads.expect_result(&cluster, job).id);
    let no_such_job = get(&api[0], assay_dataflow::JobId(7), "");
    let is_hidden =
        |job: &str| api.iter().all(|api| ROUTES.iter().all(|route| get(api, job, route) == no_such_job));
    assert!(no_such_job.0 == 404 && is_hidden(&job.to_string()));

    let submitter: IssuedToken =
        serde_json::from_str(&run(&cluster, "token create ada --scope submit --json")).unwrap();
    let as_submitter =
        |verb| cluster.command(["job", verb, "estuary", "--token", &submitter.token]).succeed();
    assert!(as_submitter("publish").is_err());
    assert!(cluster.command(["job", "publish", "estuary", "--title", "a\u{202e}b"]).succeed().is_err());
    run(&cluster, "job publish estuary");
    let url = cluster.command(["job", "publish", "estuary", "--description", MARKUP]).succeed().unwrap();
    assert!(as_submitter("unpublish").is_err());
    for other in [private.to_string(), "estuary".into(), job.to_string()[..8].into()] {
        assert!(is_hidden(&other), "{other}");
    }
    let summary = await_summary(&api[1], |summary| !summary.results.is_empty());
    assert_eq!(
        summary.results.iter().map(|link| (link.id, &*link.title)).collect::<Vec<_>>(),
        [(job, "estuary")]
    );

    let describe = || serde_json::from_slice::<PublicResult>(&get(&api[1], job, "").1).unwrap();
    let page = describe();
    assert!(page.root == reads.root && page.inputs[0].sha256.is_some());
    let folder = reads.file.parent().unwrap().file_name().unwrap().to_str().unwrap();
    for route in ["", "/receipt", "/receipt.json"] {
        assert!(!String::from_utf8_lossy(&get(&api[1], job, route).1).contains(folder), "{route}");
    }
    assert_eq!(page.points, page.contributors.iter().map(|contributor| contributor.points).sum::<u64>());
    run(&cluster, &format!("account edit {} --anonymous", page.contributors[0].name.as_ref().unwrap()));
    assert_eq!(describe().contributors[0].name, None);

    let seen = browser(
        url.trim(),
        "await until(() => document.querySelector('.plot rect'));
        const text = (selector) => document.querySelector(selector).textContent;
        return [text('h1'), text('#description'), text('#receipt code'), text('#contributors bdi'), document.documentElement.scrollWidth];",
    );
    assert_eq!(seen, json!(["estuary", MARKUP, reads.root, "Anonymous", 390]));

    let fetched = fetch(&cluster, job);
    cluster.kill(&cluster.names(Role::Notary)[0]);
    for (route, file) in [(ROUTES[1], "receipt.json"), (ROUTES[3], "spectrum.histo")] {
        assert_eq!(get(&api[2], job, route), (200, fs::read(fetched.join(file)).unwrap()));
    }
    let headers =
        block_on(async { request(&api[2], job, ROUTES[3]).send().await.unwrap().headers().clone() });
    assert_eq!(headers["content-disposition"], "attachment; filename=\"spectrum.histo\"");
    assert_eq!(get(&api[2], job, "/file?path=../notary.toml").0, 404);
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("result.tar"), get(&api[2], job, "/result.tar").1).unwrap();
    Command::new("tar").args(["xf", "result.tar"]).current_dir(&folder).succeed().unwrap();
    let mut verify = assay().command(["result", "verify", "--grid-key", &page.grid_key.to_string()]);
    verify.arg(folder.path().join(job.to_string())).succeed().unwrap();

    let refusal = cluster.command(["job", "delete", "estuary"]).succeed().unwrap_err();
    assert!(refusal.to_string().contains("assay job unpublish"), "{refusal}");
    run(&cluster, "job unpublish estuary");
    assert!(is_hidden(&job.to_string()));
    await_summary(&api[1], |summary| summary.results.is_empty());
    run(&cluster, "job delete estuary");
    assert!(cluster.command(["job", "publish", "estuary"]).succeed().is_err());
}

#[test]
fn only_a_finalized_result_is_published_it_outlasts_retention_and_its_owner_may_withdraw_it() {
    let (mut cluster, reads) = (cluster("--coordinators 1 --notaries 1 --workers 0"), Reads::new("100K", 2));
    let (api, token) = (cluster.manifest().api[0].clone(), run(&cluster, "token create ada"));
    let submit = |name| reads.submit(&cluster, &format!("--name {name} --token {token}"));
    let (cited, twin) = (submit("cited"), submit("twin"));
    assert!(cluster.command(["job", "publish", &cited.to_string()]).succeed().is_err());
    cluster.add_workers(&[None]).unwrap();
    [cited, twin].into_iter().for_each(|job| drop(reads.expect_result(&cluster, job)));
    assert_eq!(get(&api, cited, "").0, 404, "the refused request took effect later");

    let as_owner = |verb| cluster.command(["job", verb, "cited", "--token", &token]).succeed();
    assert!(as_owner("publish").is_err());
    run(&cluster, &format!("job publish {cited}"));
    run(&cluster, "retention set 1s --delete-older");
    let await_expiry =
        |job| until("it to expire", TIMEOUT, || Ok(cluster.status(job)?.deleted.then_some(())));
    await_expiry(twin).unwrap();
    assert!(as_owner("delete").is_err());
    assert!(ROUTES.iter().all(|route| get(&api, cited, route).0 == 200));
    as_owner("unpublish").unwrap();
    await_expiry(cited).unwrap();
}

#[test]
fn pages_that_are_asked_for_in_turn_read_each_listing_only_once() {
    let (mut cluster, reads) = (cluster("--coordinators 1 --notaries 1 --workers 1"), Reads::new("100K", 3));
    let api = cluster.manifest().api[0].clone();
    let jobs = ["--name one", "--name two"].map(|flags| reads.submit(&cluster, flags));
    for job in jobs {
        run(&cluster, &format!("job publish {}", reads.expect_result(&cluster, job).id));
    }
    let pages = jobs.map(|job| get(&api, job, ""));
    assert!(pages.iter().all(|(status, _)| *status == 200));
    cluster.kill(&cluster.names(Role::Notary)[0]);
    assert_eq!(jobs.map(|job| get(&api, job, "").0), [200; 2]);
}

/// A busy machine only makes the downloads slower. Other systems have only one loopback address.
#[cfg(target_os = "linux")]
#[test]
fn strangers_download_at_a_bounded_rate_until_the_result_is_unpublished() {
    use futures::future::join_all;
    let (cluster, reads) = (cluster("--coordinators 1 --notaries 1 --workers 2"), Reads::new("20M", 1));
    let job = reads.expect_result(&cluster, reads.submit(&cluster, "--name estuary")).id;
    run(&cluster, "job publish estuary");
    let api = &cluster.manifest().api[0];
    let download = async |host: u8| {
        let url = format!("{api}/v1/public/results/{job}/result.tar");
        stranger(host).get(url).send().await.unwrap().error_for_status().unwrap()
    };
    let began = std::time::Instant::now();
    let sizes =
        block_on(join_all((1..=4).map(async |host| download(host).await.bytes().await.unwrap().len())));
    let (bytes, seconds) = (sizes.iter().sum::<usize>() as f64, began.elapsed().as_secs_f64());
    assert!(bytes > 3e6 && bytes * 8.0 / seconds < 55e6, "{bytes} bytes in {seconds} s");

    // Together these need the limit's whole rate for many seconds.
    let endings = block_on(async {
        let under_way = join_all((1..=100).map(download)).await;
        run(&cluster, "job unpublish estuary");
        join_all(under_way.into_iter().map(reqwest::Response::bytes)).await
    });
    assert!(endings.iter().any(Result::is_err));
    assert!(endings.iter().flatten().all(|whole| whole.len() == sizes[0]));
}

#[test]
fn a_stranger_who_reads_slowly_from_a_fast_line_gets_the_whole_result() {
    let cluster = cluster("--coordinators 1 --notaries 1 --workers 2");
    let bases: String = (0..48_000_000).map(|_| ['A', 'C', 'G', 'T'][rand::random_range(0..4)]).collect();
    let genome = cluster.dir().join("genome.fa");
    fs::write(&genome, format!(">genome\n{bases}\n")).unwrap();
    let job = cluster.submit(["--min-count".as_ref(), "1".as_ref(), genome.as_os_str()]).unwrap();
    cluster.wait(job).unwrap();
    run(&cluster, &format!("job publish {job}"));

    let bytes = block_on(async {
        let download = request(&cluster.manifest().api[0], job, ROUTES[2]).timeout(TIMEOUT);
        let response = download.send().await.unwrap();
        // To its server, such a reader takes nothing for this long at a time.
        tokio::time::sleep(Duration::from_secs(40)).await;
        response.bytes().await.unwrap().len()
    });
    assert!(bytes > 12_000_000, "{bytes} bytes would fit in the sockets' buffers");
}
