//! The dashboard, in a real browser, on a real grid.

use std::process::Command;

use serde_json::{Value, json};

use super::*;
use crate::public::browser;

/// Runs `script` in the dashboard, where `text` gives what a selector shows.
fn drive(cluster: &Cluster, script: &str) -> Value {
    let manifest = cluster.manifest();
    let prelude = "const text = (selector) => document.querySelector(selector)?.textContent;";
    browser(&format!("{}/#token={}", manifest.api[0], manifest.token), &format!("{prelude}{script}"))
}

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

#[test]
fn a_job_is_found_and_described_as_the_commands_do() {
    let (cluster, reads) = (cluster("--coordinators 1 --notaries 1 --workers 0"), Reads::new("20K", 1));
    let [cancelled, deleted] =
        ["a", "b"].map(|key| reads.submit(&cluster, &format!("--key {key}")).to_string());
    for [verb, job] in [["cancel", &cancelled], ["cancel", &deleted], ["delete", &deleted]] {
        cluster.command(["job", verb, job]).succeed().unwrap();
    }
    let script = format!(
        "const state = (id) => text(`#jobs a[href='#job=${{id}}'] .state`);
        await until(() => text('h1 code') === '{deleted}');
        location.hash = 'job={}';
        await until(() => text('h1 code') === '{cancelled}');
        const states = [state('{deleted}'), state('{cancelled}'), text('h1 .state')];
        location.hash = 'job=0123456789abcdef';
        await until(() => text('main h1') === 'No such job');
        return [states, text('#stages')];",
        &cancelled[..8]
    );
    assert_eq!(drive(&cluster, &script), json!([["deleted", "cancelled", "cancelled"], ""]));
}

#[test]
fn the_stores_bar_adds_what_is_granted_to_what_is_kept_and_a_garbled_token_is_asked_for_again() {
    let cluster = cluster("--coordinators 1 --notaries 1 --workers 0");
    let script = "const { store } = await import('/dashboard/grid.js');
        const lost = { bytes: 1, input: { files: 1 }, data_lost: true };
        const [, bar, , [row]] = store({ kept_bytes: 40e9, granted_bytes: 50e9, free_bytes: 10e9 }, [lost]);
        if (!row.textContent.includes('DATA IS LOST')) return row.textContent;
        location.hash = 'token=“secret”';
        await until(() => text('#refusal').includes('not a token'));
        return [...bar.children].map((layer) => layer.getAttribute('width'));";
    assert_eq!(drive(&cluster, script), json!(["90%", "40%"]));
}

#[test]
fn a_dead_node_is_unreachable_and_no_fleet_is_shown_without_a_leader() {
    let mut cluster = cluster("--coordinators 3 --notaries 1 --workers 1");
    let coordinators = cluster.names(assay_lab::Role::Coordinator);
    cluster.kill(&coordinators[2]);
    drive(
        &cluster,
        "await until(() => text('#connection') === 'live' && /leader/.test(text('#nodes')) && /unreachable/.test(text('#nodes')));",
    );
    cluster.kill(&coordinators[1]);
    let script = "await until(() => text('#connection') === 'not live: this coordinator has no leader');
        return [text('#fleet'), text('#nodes').includes('leader')];";
    assert_eq!(drive(&cluster, script), json!(["", false]));
}
