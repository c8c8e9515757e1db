//! The worker's local page, in a real browser, and the attacks on it. `hosts/laptop.sh` plays the PC's other users.

use std::{
    fs,
    io::{Read, Write},
    net::{TcpListener, TcpStream},
    process::Command,
    thread,
};

use assay_lab::{RunToEnd, waiting::until};
use serde_json::{Value, json};
use tempfile::TempDir;

use crate::{
    Reads, cluster,
    volunteer::{Pc, TIMEOUT},
};

/// For scripts: `says(text)` waits for the page to show it, and `type(input, value)` edits a field as a person would.
const HELPERS: &str = "const says = (text) => until(() => document.body.innerText.includes(text));
    const type = (input, value) => (input.value = value, input.dispatchEvent(new Event('input', { bubbles: true })));
    const limits = document.forms.limits;";

/// Runs JavaScript on a page in Chromium, at a phone's width.
pub fn drive(url: &str, script: &str) -> Value {
    let mut drive = Command::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../../../scripts/drive"));
    serde_json::from_str(&drive.args([url, &format!("{HELPERS} {script}"), "--width=360"]).succeed().unwrap())
        .unwrap()
}

fn link(pc: &Pc) -> String {
    pc.await_status(|status| status["state"] != "stopped");
    serde_json::from_slice(&fs::read(pc.dir.join("page-link.json")).unwrap()).unwrap()
}

/// A worker that has no invitation yet, the `HOST:PORT` of its page, and the page's token.
fn idle_pc() -> (TempDir, Pc, String, String) {
    let dir = tempfile::tempdir().unwrap();
    let pc = Pc::start(dir.path().to_owned(), "worker run --keep-running");
    let link = link(&pc);
    let (host, token) = link.strip_prefix("http://").unwrap().split_once("/#token=").unwrap();
    (dir, pc, host.to_owned(), token.to_owned())
}

/// The status code of a request that is written by hand.
fn send(address: &str, request: &str, headers: &[&str]) -> u16 {
    let (mut stream, mut reply) = (TcpStream::connect(address).unwrap(), [0; 12]);
    let headers: String = headers.iter().map(|header| format!("{header}\r\n")).collect();
    let body = "Content-Type: application/json\r\nContent-Length: 12\r\n\r\n{\"now\":true}";
    stream.write_all(format!("{request} HTTP/1.1\r\n{headers}{body}").as_bytes()).unwrap();
    stream.read_exact(&mut reply).unwrap();
    String::from_utf8_lossy(&reply[9..]).parse().unwrap()
}

/// Serves an empty page, and returns its URL. To a browser it is another site than the worker's.
fn hostile_site() -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://evil.localhost:{}/", listener.local_addr().unwrap().port());
    let answer = |mut stream: TcpStream| {
        let _ = stream.read(&mut [0; 4096]);
        let _ = stream
            .write_all(b"HTTP/1.0 200 OK\r\nContent-Type: text/html\r\nContent-Length: 6\r\n\r\n<body>");
    };
    thread::spawn(move || {
        listener.incoming().flatten().for_each(|stream| drop(thread::spawn(move || answer(stream))))
    });
    url
}

#[test]
fn a_volunteer_joins_sets_limits_watches_and_pauses_without_a_terminal() {
    let (cluster, small, large) = (cluster("--workers 0"), Reads::new("200K", 1), Reads::new("12M", 2));
    let project =
        ["project", "set", "--name", "<img src=x> Commons", "--description", "Microbes of the marsh."];
    cluster.command(project).succeed().unwrap();
    let invitation = cluster.command(["invitation", "create", "ann"]).succeed().unwrap();
    let mut pc = Pc::start(cluster.dir().join("ann"), "worker run --keep-running --hand-over 86400");

    let (first, second) = invitation.trim().split_at(100);
    let joins = format!(
        "await says('Lend this PC');
         const join = (text) => (type(code, text), document.querySelector('#join button').click());
         document.getElementById('join-autostart').click();
         join('{first}');
         await says('not a whole invitation');
         type(limits.monthly_data, '1.5'), type(limits.download, '1'), type(limits.upload, '');
         join('{first}\\n{second}');
         await says('waiting for work');"
    );
    drive(&link(&pc), &joins);
    let settings = pc.await_status(|status| status["settings"]["allow_updates"] == true)["settings"].clone();
    assert_eq!(
        [&settings["monthly_data"], &settings["download"], &settings["upload"]],
        ["1500MB", "1", "unlimited"]
    );

    small.expect_result(&cluster, small.submit(&cluster, ""));
    let job = large.submit(&cluster, "--mappers 12 --name <b>march</b>");
    let watches = "for (const text of ['<b>march</b>', 'pieces of DNA', '<img src=x> Commons', 'Microbes of the marsh.',
             'Your account is ann', '1 of 1', 'Your cap is 1.5 GB']) await says(text);
         pause.click();
         await says('Paused by you');
         document.getElementById('pause-now').click();
         await until(() => summary.textContent === 'Paused by you');
         type(limits.hours, '25-26'), save.click();
         await says('Give two local times');
         type(limits.hours, ''), type(limits.download, ''), save.click();
         await says('Saved');
         return [location.hash, document.documentElement.scrollWidth <= innerWidth];";
    assert_eq!(drive(&link(&pc), watches), json!(["", true]));
    assert_eq!(pc.await_state("paused")["settings"]["download"], "unlimited");

    drive(&link(&pc), "await says('Resume'); resume.click(); await until(() => !pause.hidden);");
    large.expect_result(&cluster, job);
    drive(
        &link(&pc),
        "await says('Stop assay'); document.getElementById('stop').click(); await says('not connected');",
    );
    assert!(pc.process.wait().success(), "{}", pc.log());
}

#[test]
fn a_refused_worker_says_why_on_its_page_and_takes_a_new_code() {
    let cluster = cluster("--workers 0");
    let invite = |flags| cluster.command(["invitation", "create", "ann"]).args(flags).succeed().unwrap();
    let (expired, good) = (invite(&["--expires-in", "1s"][..]), invite(&[]));
    thread::sleep(std::time::Duration::from_secs(2));
    let pc =
        Pc::start(cluster.dir().join("ann"), &format!("worker run --keep-running --invitation {expired}"));
    let script = format!(
        "await says('the invitation has expired'), await says('Invitation code');
         type(code, '{}'), document.querySelector('#join button').click();
         await says('waiting for work');",
        good.trim()
    );
    drive(&link(&pc), &script);
}

#[test]
fn the_page_obeys_only_its_own_token_host_and_origin() {
    let (_dir, mut pc, address, token) = idle_pc();
    let [host, bearer] = [format!("Host: {address}"), format!("Authorization: Bearer {token}")];
    let wrong_bearer = format!("Authorization: Bearer {}", "0".repeat(64));
    let changes = ["settings", "invitation", "autostart", "pause", "resume", "stop", "uninstall"]
        .map(|it| format!("POST /api/{it}"));
    for request in changes.iter().map(String::as_str).chain(["GET /api/status"]) {
        assert_eq!(send(&address, request, &[&host]), 401, "{request}");
        assert_eq!(send(&address, request, &[&host, &wrong_bearer]), 401, "{request}");
        assert_eq!(send(&address, request, &[&host, "Authorization: Bearer "]), 401, "{request}");
        for foreign in ["Host: evil.example", "Host: 127.0.0.1.evil.example", "X-No-Host: 1"] {
            assert_eq!(send(&address, request, &[foreign, &bearer]), 403, "{request} with {foreign}");
        }
        for foreign in ["Origin: http://evil.example", "Origin: http://127.0.0.1:1", "Origin: null"] {
            assert_eq!(send(&address, request, &[&host, &bearer, foreign]), 403, "{request} with {foreign}");
        }
    }
    assert!(!pc.dir.join("paused").exists() && !pc.log().contains(&token));
    assert_eq!(send(&address, "POST /api/pause", &[&host, &bearer]), 200);
    assert!(pc.dir.join("paused").exists());

    // Whoever listens on the old port can catch the token from an open tab, so it must be worthless by then.
    pc.process.kill();
    let pc = Pc::start(pc.dir, "worker run --keep-running");
    assert!(!link(&pc).contains(&token));
}

#[test]
fn another_site_can_neither_post_to_the_page_nor_frame_it_nor_rebind_to_it_even_with_the_token() {
    let (_dir, pc, address, token) = idle_pc();
    let attack = format!(
        "const [page, headers] = ['http://{address}', {{ Authorization: 'Bearer {token}' }}];
         await fetch(`${{page}}/api/stop`, {{ method: 'POST', mode: 'no-cors' }}).catch(() => null);
         const read = await fetch(`${{page}}/api/status`, {{ headers }}).then(() => true, () => false);
         await fetch(`${{page}}/api/stop`, {{ method: 'POST', headers }}).catch(() => null);

         document.body.innerHTML = `<iframe name=sink></iframe><form method=post target=sink action=${{page}}/api/stop>`;
         await new Promise((done) => (document.querySelector('iframe').onload = done, document.forms[0].submit()));

         // Unlike a frame, an object tells its parent when it has been refused.
         const isFramed = (data) => new Promise((done) => document.body.append(Object.assign(
             document.createElement('object'), {{ data, onload: () => done(true), onerror: () => done(false) }})));
         return [read, await isFramed(`${{page}}/#token={token}`), await isFramed('{}')];",
        hostile_site()
    );
    assert_eq!(drive(&hostile_site(), &attack), json!([false, false, true]));

    // Browsers resolve every name under localhost to this machine, as an attacker's name server would.
    let rebound = format!("http://{}/#token={token}", address.replace("127.0.0.1", "evil.localhost"));
    assert_eq!(
        drive(&rebound, "return document.body.innerText.trim()"),
        "Other sites may not use this page."
    );
    assert!(!pc.dir.join("stop").exists());
    pc.await_state("needs-invitation");
}

#[cfg(target_os = "linux")]
#[test]
fn idle_connections_to_the_page_cannot_use_up_the_workers_descriptors() {
    let (_dir, pc, address, _) = idle_pc();
    let descriptors = || fs::read_dir(format!("/proc/{}/fd", pc.process.pid())).unwrap().count();
    let before = descriptors();
    let _idle: Vec<_> = (0..150).map(|_| TcpStream::connect(&address).unwrap()).collect();
    until("the page to accept some", TIMEOUT, || Ok((descriptors() >= before + 60).then_some(()))).unwrap();
    pc.await_state("needs-invitation");
    assert!(descriptors() < before + 70);
}

#[test]
fn another_user_who_holds_many_connections_does_not_keep_the_page_from_answering() {
    let (_dir, _pc, host, token) = idle_pc();
    let idle: Vec<_> = (0..100).map(|_| TcpStream::connect(&host).unwrap()).collect();
    let headers = [&*format!("Host: {host}"), &format!("Authorization: Bearer {token}")];
    assert!((200..300).contains(&send(&host, "POST /api/pause", &headers)));
    // Had the answer waited for connections to time out, the first 64 would all be closed by now.
    idle[63].set_nonblocking(true).unwrap();
    assert_eq!(idle[63].peek(&mut [0]).unwrap_err().kind(), std::io::ErrorKind::WouldBlock);
}

#[test]
fn a_worker_that_stops_answers_its_owners_request_first() {
    let (_dir, pc, host, token) = idle_pc();
    let (mut owner, body) = (TcpStream::connect(&host).unwrap(), r#"{"now":true}"#);
    let head = format!(
        "POST /api/pause HTTP/1.1\r\nHost: {host}\r\nAuthorization: Bearer {token}\r\nExpect: 100-continue\r\n\
         Content-Type: application/json\r\nContent-Length: {}\r\n\r\n",
        body.len()
    );
    owner.write_all(head.as_bytes()).unwrap();
    owner.read_exact(&mut [0; "HTTP/1.1 100 Continue\r\n\r\n".len()]).unwrap();

    assert_eq!(
        send(&host, "POST /api/stop", &[&format!("Host: {host}"), &format!("Authorization: Bearer {token}")]),
        200
    );
    until("the page to close", TIMEOUT, || Ok(TcpStream::connect(&host).err())).unwrap();
    let mut reply = String::new();
    let _ = owner.write_all(body.as_bytes()).and_then(|()| owner.read_to_string(&mut reply));
    assert!(reply.starts_with("HTTP/1.1 200"), "the request was dropped: {reply:?}");
    pc.await_status(|status| status["state"] == "stopped");
}

#[test]
fn a_double_click_joins_once_and_a_pc_that_lends_no_disk_is_told_why_it_has_no_work() {
    let cluster = cluster("--coordinators 1 --notaries 1 --workers 0");
    let invitation = cluster.command(["invitation", "create", "ann"]).succeed().unwrap();
    let pc = Pc::start(cluster.dir().join("ann"), "worker run --keep-running");
    let joins = format!(
        "await says('Lend this PC');
         const ask = fetch, asked = [], button = document.querySelector('#join button');
         window.fetch = (url, options) => (asked.push(url), ask(url, options));
         document.getElementById('join-autostart').click();
         type(limits.disk, '0'), type(code, '{}'), button.click(), button.click();
         await says('leaves no room for a task');
         return asked.filter((url) => url === '/api/invitation').length;",
        invitation.trim()
    );
    assert_eq!(drive(&link(&pc), &joins), 1);
}

#[test]
fn a_suspended_workers_page_asks_for_no_code_and_says_that_none_would_help() {
    let mut cluster = cluster("--coordinators 1 --notaries 1 --workers 0");
    let pc = Pc::join(&cluster, "ann", "worker run --keep-running");
    cluster.await_workers(1).unwrap();
    cluster.command(["account", "suspend", "ann"]).succeed().unwrap();
    let script = "await says('has suspended the account');
         const isOffered = !document.getElementById('join').hidden;
         if (!isOffered) document.getElementById('change-code').click(), await says('will not help');
         return isOffered;";
    assert_eq!(drive(&link(&pc), script), false);
}

#[test]
fn while_the_grid_is_down_the_headline_is_plain_and_the_error_is_below_it_as_in_the_status() {
    let mut cluster = cluster("--coordinators 1 --notaries 1 --workers 0");
    let pc = Pc::join(&cluster, "ann", "worker run --keep-running");
    cluster.await_workers(1).unwrap();
    cluster.kill("coordinator-0");
    let script = "await says('Trying to reach');
         return [summary.textContent, document.body.innerText.includes('Last try: ')];";
    assert_eq!(drive(&link(&pc), script), json!(["Trying to reach the grid", true]));
    let status = pc.tell("status").unwrap();
    assert!(status.contains("Trying to reach the grid\nlast try "), "{status}");
}

#[test]
fn a_refused_code_leaves_the_working_one_in_place_and_the_form_can_be_cancelled() {
    let cluster = cluster("--coordinators 1 --notaries 1 --workers 0");
    let expired = cluster.command(["invitation", "create", "bob", "--expires-in", "1s"]).succeed().unwrap();
    let pc = Pc::join(&cluster, "ann", "worker run --keep-running");
    thread::sleep(std::time::Duration::from_secs(2));
    let script = format!(
        "const [change, keep, form] = ['change-code', 'keep-code', 'join'].map((id) => document.getElementById(id));
         await says('waiting for work');
         change.click(), keep.click();
         const isCancelled = form.hidden;
         await until(() => !change.hidden);
         change.click(), type(code, '{}'), form.querySelector('button').click();
         await says('the earlier one stays'), await says('has expired'), await says('waiting for work');
         await says('Your account is ann');
         type(limits.cores, '1024');
         return [isCancelled, limits.cores.validity.rangeOverflow];",
        expired.trim()
    );
    assert_eq!(drive(&link(&pc), &script), json!([true, true]));
}

#[test]
fn the_volunteers_program_is_not_told_to_update_by_a_lab_grid_of_its_own_release() {
    let cluster = cluster("--coordinators 1 --notaries 1 --workers 0");
    let invitation = cluster.command(["invitation", "create", "ann"]).succeed().unwrap();
    let dir = cluster.dir().join("ann");
    let mut run = Command::new(env!("CARGO_BIN_EXE_assay-worker"));
    run.args(["worker", "run", "--invitation", invitation.trim(), "--dir"]).arg(&dir);
    let pc = Pc { dir, process: assay_lab::Process::spawn(&mut run).unwrap() };
    pc.await_status(|status| status["missing_programs"][0].is_object());
    let status = pc.tell("status").unwrap();
    assert!(
        !status.lines().any(|line| line.starts_with("release") || line.starts_with("update")),
        "{status}"
    );
    assert_eq!(drive(&link(&pc), "await says('waiting for work'); return update.textContent;"), "");
}
