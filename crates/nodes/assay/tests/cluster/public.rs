//! The public page, signing up, and the operator's commands for volunteers.

use std::{
    collections::BTreeSet,
    process::{Command, Stdio},
    time::Duration,
};

use assay_api::{OnlineWorker, PendingRequest, PublicSummary};
use assay_lab::{
    Cluster, Metrics, Process, Role, RunToEnd,
    waiting::{block_on, until},
};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use crate::{Reads, assay, cluster};

const TIMEOUT: Duration = Duration::from_secs(120);

pub fn run(cluster: &Cluster, line: &str) -> String {
    cluster.command(line.split(' ')).succeed().unwrap().trim_end().to_owned()
}

fn run_json<T: DeserializeOwned>(cluster: &Cluster, line: &str) -> T {
    serde_json::from_str(&run(cluster, &format!("{line} --json"))).unwrap()
}

/// Runs `script` in a browser with a fresh profile, at a phone's width.
pub fn browser(url: &str, script: &str) -> Value {
    let mut drive = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../scripts/drive"));
    serde_json::from_str(&drive.args([url, script, "--width=390"]).succeed().unwrap()).unwrap()
}

/// Somebody with no token, at the loopback address that ends in `host`.
pub fn stranger(host: u8) -> reqwest::Client {
    let address = std::net::IpAddr::from([127, 0, 0, host]);
    reqwest::Client::builder().tls_certs_only([]).no_proxy().local_address(address).build().unwrap()
}

pub fn await_summary(api: &str, is_wanted: impl Fn(&PublicSummary) -> bool) -> PublicSummary {
    let fetch = async || stranger(1).get(format!("{api}/v1/public")).send().await?.json().await;
    until("the public summary", TIMEOUT, || Ok(block_on(fetch()).ok().filter(&is_wanted))).unwrap()
}

#[test]
fn a_stranger_signs_up_in_a_browser_is_approved_after_a_restart_and_reaches_the_leaderboard() {
    let (mut cluster, reads) = (cluster("--workers 0"), Reads::new("1M", 1));
    let api = cluster.manifest().api.clone();
    run(&cluster, "project set --name <b>Tidewater</b> --releases https://example.org/latest/");
    let link = browser(
        &api[0],
        r#"const form = await until(() => document.querySelector('form:not([hidden])'));
        const send = (name) => {
          [form.elements.name.value, form.elements.team.value, form.elements.note.value] = [name, 'Sea Otters', 'Hello'];
          form.querySelector('button').click();
        };
        send('<img src=x>');
        await until(() => document.body.innerText.includes('Sorry, the name must'));
        send(' Ada ');
        const link = await until(() => document.querySelector('#private-link')?.textContent);
        return location.href.includes('request') ? 'the secret is in the address bar' : link;"#,
    );
    let link = link.as_str().unwrap().replace(&api[0], &api[1]);

    let coordinators = cluster.names(Role::Coordinator);
    coordinators.iter().for_each(|name| cluster.kill(name));
    coordinators.iter().for_each(|name| cluster.restart(name).unwrap());
    cluster.await_trusted().unwrap();
    let waiting =
        browser(&link, "return until(() => document.querySelector('.pending') && document.body.innerText);");
    assert!(!waiting.as_str().unwrap().contains("assay1-"), "{waiting}");

    let [request]: [PendingRequest; 1] = run_json(&cluster, "request list");
    assert_eq!((&*request.name, &*request.note), ("Ada", "Hello"));
    run(&cluster, &format!("request approve {:.8}", request.id));
    let invitation =
        browser(&link, "return until(() => document.querySelector('#invitation')?.textContent);");
    let invitation = invitation.as_str().unwrap();
    let mut worker = assay().command(["worker", "run", "--cores", "1", "--invitation", invitation, "--dir"]);
    let _worker =
        Process::spawn(worker.arg(cluster.dir().join("ada")).stdout(Stdio::null()).stderr(Stdio::null()));
    cluster.await_workers(1).unwrap();
    let job = reads.expect_result(&cluster, reads.submit(&cluster, "--name secret-study"));

    let summary = await_summary(&api[2], |summary| summary.progress.jobs_finalized == 1);
    let (ada, otters) = (&summary.leaderboard[0], &summary.teams[0]);
    assert_eq!(
        (ada.name.as_deref(), ada.rank, &*otters.name, otters.tasks),
        (Some("Ada"), 1, "Sea Otters", ada.tasks)
    );
    let text = serde_json::to_string(&summary).unwrap();
    for private in
        [&job.id.to_string(), &reads.root.to_string(), "secret-study", "reads.fq", "Hello", "127.0.0.1"]
    {
        assert!(!text.contains(private), "{private} is in {text}");
    }
    let page = browser(
        &api[2],
        "const row = await until(() => document.querySelector('#volunteers tr'));
        const [title, link] = ['h1', '#downloads a'].map((selector) => document.querySelector(selector));
        return [title.textContent, row.cells[1].textContent, link.href, document.documentElement.scrollWidth];",
    );
    let download = "https://example.org/latest/assay-worker-x86_64-windows.exe";
    assert_eq!(page, json!(["<b>Tidewater</b>", "AdaSea Otters", download, 390]));
    let credited =
        "return (await until(() => figures.textContent.match(/tasks? (credited|verified)(\\d+)/))).slice(1);";
    assert_eq!(browser(&api[2], credited), json!(["credited", ada.tasks.to_string()]));
}

/// Other systems have only one loopback address.
#[cfg(target_os = "linux")]
#[test]
fn a_flood_from_one_address_gains_one_account_at_most_and_keeps_nobody_out() {
    let cluster = cluster("--coordinators 1 --notaries 1 --workers 0");
    let api = &cluster.manifest().api[0];
    let apply = |from: &reqwest::Client, name: &str, number: u32| {
        let request = json!({ "secret": assay_commitment::Hash::of(&number.to_le_bytes()), "name": name });
        let sent = from.post(format!("{api}/v1/public/requests")).json(&request).send();
        async { sent.await.unwrap().status().as_u16() }
    };
    let flooder = stranger(2);
    let (mut numbers, mut replies) = (100.., BTreeSet::new());
    until("the flood to be rate limited", TIMEOUT, || {
        let flood = numbers.by_ref().take(150).map(|number| apply(&flooder, "Sybil", number));
        let job_list = flooder.get(format!("{api}/v1/jobs")).bearer_auth(&cluster.manifest().token);
        block_on(async {
            let flood: tokio::task::JoinSet<_> = flood.collect();
            let (flood, ada, job_list) =
                tokio::join!(flood.join_all(), apply(&stranger(3), "Ada", 1), job_list.send());
            assert_eq!((ada, job_list.unwrap().status().as_u16()), (200, 200));
            replies.extend(flood);
        });
        Ok(replies.contains(&429).then_some(()))
    })
    .unwrap();
    assert_eq!(replies, [200, 409, 429].into());
    assert_eq!(Metrics::scrape(api).unwrap().get("assay_account_requests").unwrap(), 21.0);

    for _ in 0..2 {
        run(&cluster, "request approve --all");
    }
    let accounts: Vec<assay_api::Account> = run_json(&cluster, "account list");
    assert_eq!(
        accounts.iter().map(|account| &*account.name).collect::<BTreeSet<_>>(),
        ["Ada", "Sybil"].into()
    );
    assert_eq!(run(&cluster, "request decline --from 127.0.0.2"), "Declined 19 requests.");
    run(&cluster, "project set --sign-up closed");
    assert_eq!(block_on(apply(&stranger(4), "Late", 2)), 409);
    assert_eq!(run(&cluster, "request list"), "No request is pending.");
}

#[test]
fn a_suspended_account_leaves_the_list_of_workers_but_not_the_leaderboard_and_can_come_back() {
    let (mut cluster, reads) = (cluster("--workers 3"), Reads::new("1M", 1));
    let api = cluster.manifest().api[0].clone();
    let await_online = |cluster: &Cluster, count: usize| {
        let workers = || run_json::<Vec<OnlineWorker>>(cluster, "cluster workers");
        until("the list of workers", TIMEOUT, || Ok(Some(workers()).filter(|workers| workers.len() == count)))
            .unwrap()
    };
    let first = await_online(&cluster, 3).remove(0);
    let platform = format!("{}-{}", std::env::consts::OS, std::env::consts::ARCH);
    assert_eq!((first.id, &*first.account), (cluster.node("worker-0").unwrap().id, "worker-0"));
    assert_eq!((&*first.release, first.platform), (env!("CARGO_PKG_VERSION"), platform));
    assert!(run(&cluster, "cluster workers").ends_with(&format!("3 workers on {}", first.release)));

    reads.expect_result(&cluster, reads.submit(&cluster, "--mappers 12"));
    let before = await_summary(&api, |summary| summary.progress.jobs_finalized == 1).leaderboard;
    let best = before[0].name.clone().unwrap();
    run(&cluster, &format!("account suspend {best}"));
    assert!(await_online(&cluster, 2).iter().all(|worker| worker.account != best));
    assert_eq!(await_summary(&api, |summary| summary.progress.workers_online == 2).leaderboard, before);
    let log = || std::fs::read_to_string(cluster.log(&best));
    until("the worker to say why", TIMEOUT, || Ok(log()?.contains("operator has suspended").then_some(())))
        .unwrap();

    run(&cluster, &format!("account edit {best} --anonymous --team Otters"));
    let after = await_summary(&api, |summary| !summary.teams.is_empty());
    assert_eq!((&after.leaderboard[0].name, after.teams[0].tasks), (&None, before[0].tasks));

    run(&cluster, &format!("account unsuspend {best}"));
    cluster.kill(&best);
    cluster.restart(&best).unwrap();
    await_online(&cluster, 3);
}
