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
    let status = cluster.wait(cluster.submit(reads.args("--mappers 2")).unwrap()).unwrap();
    let job = status.id.to_string();
    cluster.command(["job", "delete", &job]).succeed().unwrap();
    let mut browse = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../scripts/browse"));
    let manifest = cluster.manifest();
    let page = browse.arg(format!("{}/#token={}", manifest.api[0], manifest.token)).succeed().unwrap();
    assert!(page.contains(">deleted<") && page.contains("The result was deleted."), "{page}");
    assert!(page.contains(&status.root.unwrap().to_string()[..32]), "{page}");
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
        const datasets = { rows: [lost], from: 0, fitting: 1, total: 1 };
        const [, bar, , [row]] = store({ kept_bytes: 40e9, granted_bytes: 50e9, free_bytes: 10e9 }, datasets);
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
    let status = String::from_utf8(cluster.command(["cluster", "status"]).output().unwrap().stdout).unwrap();
    assert!(status.contains("Take no disk away") && !status.contains("has all its copies"), "{status}");
}

#[test]
fn every_job_and_dataset_can_be_reached_by_turning_pages_or_by_a_search_and_the_list_stays_where_it_is_scrolled()
 {
    let (cluster, reads) = (cluster("--coordinators 1 --notaries 1 --workers 0"), Reads::new("2K", 1));
    for number in 1..=33 {
        let name = if number <= 2 { "twin".into() } else { format!("sample-{number}") };
        reads.submit(&cluster, &format!("--keep-input --key {number} --name {name}"));
    }
    let script = "const rows = (list) => [...document.querySelectorAll(`${list} .row`)];
        await until(() => text('#jobs .pages span') === '1–30 of 33' && text('#store .pages span') === '1–30 of 33');
        document.querySelector('#jobs .scroll').scrollTop = 500;
        rows('#jobs')[12].click();
        await until(() => text('#jobs .selected .name') === 'sample-21');
        const scrolled = document.querySelector('#jobs .scroll').scrollTop;
        for (const list of ['#jobs', '#store']) {
            document.querySelector(`${list} .pages :last-child`).click();
            await until(() => text(`${list} .pages span`) === '31–33 of 33' && rows(list).length === 3);
        }
        const find = document.getElementById('find');
        find.value = 'SAMPLE-4', find.dispatchEvent(new Event('input'));
        await until(() => text('#jobs h2') === 'Jobs1 of 33' && rows('#store').length === 1);
        const found = [text('#jobs .name'), text('#store .name')];
        location.hash = 'job=twin';
        await until(() => text('main h1') === 'Which job?');
        return [scrolled, found, rows('main').length, (await fetch('/dashboard/')).headers.get('content-type')];";
    let found = ["sample-4", "sample-4 · 1 file · root"];
    assert_eq!(drive(&cluster, script), json!([500, found, 2, "text/html; charset=utf-8"]));
    for list in ["job", "dataset"] {
        assert_eq!(cluster.command([list, "list"]).succeed().unwrap().lines().count(), 1 + 33);
    }
}

/// The script cancels a job to say that the page has been drawn.
#[test]
fn a_page_whose_coordinator_dies_offers_the_others_and_calls_no_machine_ready() {
    let (mut cluster, reads) = (cluster("--coordinators 3 --notaries 1 --workers 0"), Reads::new("2K", 1));
    let [first, last] = ["a", "b"].map(|key| reads.submit(&cluster, &format!("--key {key}")));
    let manifest = cluster.manifest().clone();
    let url = format!("{}/dashboard#token={}&job={last}", manifest.api[0], manifest.token);
    let script = format!(
        "const text = (selector) => document.querySelector(selector).textContent;
        await until(() => text('#connection') === 'live');
        const headers = {{ authorization: `Bearer ${{sessionStorage.token}}` }};
        await fetch('/v1/jobs/{last}/cancel', {{ method: 'POST', headers }}).catch(() => null);
        await until(() => text('#outage').includes(`${{location.host}} does not answer`));
        document.querySelector(`#jobs a[href='#job={first}']`).click();
        await until(() => text('main h1').includes('cannot be shown'));
        scrollTo(0, document.body.scrollHeight);
        const notice = document.getElementById('outage');
        const states = [...document.querySelectorAll('#nodes .state')].map((state) => state.textContent);
        return [[...notice.querySelectorAll('a')].map((link) => link.href), states, notice.getBoundingClientRect().top >= 0];"
    );
    let page = std::thread::spawn(move || browser(&url, &script));
    cluster.wait_until(last, |status| status.phase == assay_api::Phase::Failed).unwrap();
    cluster.kill("coordinator-0");
    let others: Vec<_> = manifest.api[1..].iter().map(|api| format!("{api}/dashboard#job={first}")).collect();
    assert_eq!(page.join().unwrap(), json!([others, ["unreachable", "unknown", "unknown", "unknown"], true]));
}

#[test]
fn a_profile_that_a_restart_has_lost_is_explained_and_no_two_limits_look_alike() {
    let (mut cluster, reads) = (cluster("--coordinators 1 --notaries 1 --workers 0"), Reads::new("2K", 1));
    let job = reads.submit(&cluster, "").to_string();
    // A shorter job may have had no measurement at all.
    std::thread::sleep(std::time::Duration::from_secs(4));
    cluster.command(["job", "cancel", &job]).succeed().unwrap();
    cluster.kill("coordinator-0");
    cluster.restart("coordinator-0").unwrap();
    cluster.command(["job", "list"]).succeed().unwrap();
    let script = "await until(() => text('#profile').includes('they are kept in memory'));
        const { profile } = await import('/dashboard/profile.js');
        const limits = `worker_uplinks notaries_outbound notaries_inbound worker_cores notary_cores first_stage few_tasks other_jobs
            turn workers_disks notaries_scratch store_room no_workers outage unmeasured`.split(/\\s+/);
        const periods = limits.map((limit, at) => ({ limit, from_s: at, to_s: at + 1 }));
        const [, , legend] = profile({ periods, stages: [] });
        document.body.append(legend);
        return new Set([...legend.querySelectorAll('i')].map((mark) => getComputedStyle(mark).backgroundColor)).size;";
    assert_eq!(drive(&cluster, script), 15);
}

#[test]
fn a_pipeline_on_samples_shows_its_own_parameters_and_no_others() {
    let cluster = cluster("--coordinators 1 --notaries 1 --workers 0");
    let dir = cluster.dir().join("distances");
    cluster.command(["pipeline", "new", "--template", "distances"]).arg(&dir).succeed().unwrap();
    let mut sheet = "sample\tfile\n".to_owned();
    for name in ["a", "b"] {
        std::fs::write(dir.join(format!("{name}.fq")), format!("@{name}\nACGT\n+\nIIII\n")).unwrap();
        sheet += &format!("{name}\t{name}.fq\n");
    }
    std::fs::write(dir.join("sheet.tsv"), sheet).unwrap();
    cluster
        .command("job submit --pipeline pipeline.toml --samples sheet.tsv".split(' '))
        .current_dir(dir)
        .succeed()
        .unwrap();
    let script = "return [await until(() => text('.settings')), text('#heading').includes('samples')];";
    assert_eq!(drive(&cluster, script), json!(["k=21 scale=1000 min_count=2", false]));
}

#[test]
fn a_study_shows_its_versions_and_its_samples_with_the_lacking_ones_first() {
    let (cluster, reads) = (cluster("--coordinators 1 --notaries 1 --workers 2"), Reads::new("2K", 1));
    let job = cluster.wait(reads.submit(&cluster, "")).unwrap().id;
    let script = format!(
        "const {{ get }} = await import('/dashboard/api.js');
        await until(() => text('#connection') === 'live');
        const post = async (path, body) => {{
            const edit = `${{(await get('/v1/edits')).mark}} ${{Math.floor(Math.random() * 1e9)}}`;
            const headers = {{ authorization: `Bearer ${{sessionStorage.token}}`, 'content-type': 'application/json', 'assay-edit': edit }};
            const reply = await fetch(path, {{ method: 'POST', headers, body: JSON.stringify(body) }});
            return reply.ok ? reply.json() : Promise.reject(await reply.text());
        }};
        const {{ params }} = (await get('/v1/jobs/{job}/receipt')).program;
        const {{ id }} = await post('/v1/studies', {{ name: '<b>estuary', params }});
        await post(`/v1/studies/${{id}}/samples`, {{ params, samples: [{{ name: 'good', job: '{job}', fields: {{ site: 'marsh' }} }}] }});
        const bad = Array.from({{ length: 32 }}, (_, at) => ({{ name: `bad-${{at}}`, problem: 'its file is cut short' }}));
        await post(`/v1/studies/${{id}}/samples`, {{ params, samples: bad }});

        const click = (selector) => document.querySelector(selector).click();
        await until(() => text('#studies .state') === '32 lacking');
        click('#studies .row');
        await until(() => text('#samples .pages span') === '1–30 of 33');
        const seen = [text('main h1 span'), text('#samples .name'), text('#samples .reason'), text('#stages')];
        click('#heading .tab');
        await until(() => text('#heading .shown') === '1' && text('#samples h2') === 'Samples1');
        click('#heading .tab:last-child');
        const find = document.getElementById('find-sample');
        find.value = 'marsh', find.dispatchEvent(new Event('input'));
        await until(() => text('#samples h2') === 'Samples1 of 33');
        click('#samples .row');
        await until(() => text('#heading').includes('sample good of <b>estuary') && text('#samples') === '');
        location.hash = 'study=other';
        await until(() => text('main h1') === 'No such study');
        return seen;"
    );
    assert_eq!(drive(&cluster, &script), json!(["<b>estuary", "bad-0", "its file is cut short", ""]));
}
