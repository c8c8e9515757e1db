//! The public page of a grid with 25,000 accounts, in a real browser.
//!
//! It leaves screenshots in `target/tmp/`, and prints how long the summary takes to compute.

use std::time::Instant;

use assay_api::{Fleet, PublicSummary};
use assay_commitment::Hash;
use assay_ledger::{Admin, Command, Ledger};
use assay_protocol::Project;
use assay_website::Ranking;
use axum::{Json, routing::get};
use serde_json::{Value, json};
use tokio::net::TcpListener;

const ACCOUNTS: u64 = 25_000;
/// An operator may give an account any printable name.
const AWKWARD_NAMES: [&str; 4] = [
    "<img src=x onerror=alert(1)>",
    "WWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWWW",
    "\u{202e}desrever",
    "محمد 7",
];

/// Account `n` has less credit than account `n - 1`, or as much. `edit` may change each account's JSON.
fn ledger(edit: impl Fn(&mut Value)) -> Ledger {
    let mut ledger = Ledger::default();
    let project = Project {
        name: "Tidewater Genome Commons".into(),
        description: "We read the DNA of estuaries, to learn what lives in them and how that is changing.\n\n\
            Your PC counts short fragments of it, in its spare time. Every result is checked, and free for all."
            .into(),
        website: Some("https://example.org".into()),
        releases: Some("https://example.org/latest".into()),
        sign_up_open: true,
    };
    ledger.apply(Command::SetProject(Box::new(project)), &mut Vec::new());
    let names =
        AWKWARD_NAMES.map(String::from).into_iter().chain((4..ACCOUNTS).map(|n| format!("volunteer-{n}")));
    for account in names {
        let invitation = Hash::of(account.as_bytes());
        ledger.apply(Command::Admin(Admin::Invite { invitation, account, expires: None }), &mut Vec::new());
    }
    // Credit is written in directly, since earning it would take a job of 300,000 tasks.
    let mut json = serde_json::to_value(ledger).unwrap();
    for (account, n) in json["members"]["accounts"].as_array_mut().unwrap().iter_mut().zip(0u64..) {
        account["proven_tasks"] = json!(ACCOUNTS / (n + 1));
        account["points"] = json!(1000 * (ACCOUNTS / (n + 1)));
        account["team"] = json!((n % 3 > 0).then(|| format!("Team {}", n % 5000)));
        edit(account);
    }
    serde_json::from_value(json).unwrap()
}

fn summary(ledger: &Ledger) -> PublicSummary {
    let fleet = Fleet { workers: 21_304, cores: 68_112, accounts: 19_000, notaries: 5, ..Fleet::default() };
    assay_website::summary(ledger, &Ranking::of_accounts(ledger.members()), fleet)
}

#[test]
fn the_summary_is_the_same_whoever_is_suspended_or_convicted() {
    let convict = |account: &mut Value| {
        account["suspended"] = json!(true);
        account["last_conviction"] = json!(0);
    };
    assert_eq!(summary(&ledger(convict)), summary(&ledger(|_| ())));
}

#[test]
fn equal_credit_has_equal_rank_and_no_credit_has_none() {
    let ranking: Ranking = [5, 0, 9, 5, 1].into_iter().collect();
    assert_eq!([9, 5, 1, 0].map(|tasks| ranking.rank(tasks)), [Some(1), Some(2), Some(4), None]);
    assert_eq!(ranking.ranked(), 4);
}

#[tokio::test]
async fn a_full_size_grid_makes_a_small_public_page_that_fits_a_phone_and_shows_names_only_as_text() {
    let (ledger, began) = (ledger(|_| ()), Instant::now());
    let mut summary = summary(&ledger);
    let bytes = serde_json::to_vec(&summary).unwrap().len();
    println!("{bytes} bytes in {:?}", began.elapsed());
    assert!(bytes < 15_000, "{bytes}");

    let progress = &mut summary.progress;
    (progress.jobs_running, progress.running_tasks, progress.running_tasks_computed) = (1, 400_000, 154_000);
    let router = assay_website::page().route("/v1/public", get(Json(summary)));
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(axum::serve(listener, router).into_future());

    let script = "const all = (selector) => [...document.querySelectorAll(selector)];
        (await until(() => all('#teams button')[0])).click();
        // As a phone's setting for larger text does.
        const sizes = all('body *').map((element) => [element, parseFloat(getComputedStyle(element).fontSize)]);
        if (innerWidth < 500) sizes.forEach(([element, size]) => (element.style.fontSize = `${2 * size}px`));
        return [all('#figures dd')[0].textContent, all('#volunteers bdi')[0].textContent, all('#volunteers tr').length,
            all('#teams tr').length, document.documentElement.scrollWidth];";
    for (width, scheme) in [(1280, "light"), (360, "dark")] {
        let screenshot = format!("--screenshot={}/public-{width}.png", env!("CARGO_TARGET_TMPDIR"));
        let mut drive =
            tokio::process::Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../scripts/drive"));
        drive.args([&url, script, &format!("--width={width}"), "--scheme", scheme, &screenshot]);
        let output = drive.output().await.unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        let seen: Value = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(seen, json!(["25,000", AWKWARD_NAMES[0], 10, 50, width]));
    }
}
