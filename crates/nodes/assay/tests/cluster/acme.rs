//! The public page's certificate, from a real ACME server (Debian's `pebble`), on a grid that `assay init` made.
//!
//! The three hosts are loopback addresses. The page's domain is `localhost`, where a forwarder sends each connection
//! to the next host, as a name with three address records would.

use std::{
    collections::BTreeSet,
    fs,
    net::{IpAddr, TcpListener},
    path::PathBuf,
    process::Command,
    time::Duration,
};

use assay_lab::{
    Process, RunToEnd,
    waiting::{block_on, until},
};
use reqwest::{Certificate, redirect::Policy, tls::TlsInfo};
use serde_json::json;
use tempfile::TempDir;
use tokio::net::TcpStream;

use crate::{Reads, assay};

const TIMEOUT: Duration = Duration::from_secs(180);
const HTTPS_PORT: u16 = 7443;
const HTTP_PORT: u16 = 7480;
const ACME_PORT: u16 = 7414;
const ACME_MANAGEMENT_PORT: u16 = 7415;

struct Grid {
    dir: TempDir,
    hosts: [IpAddr; 3],
}

impl Grid {
    fn initialise() -> Self {
        let [high, low] = (std::process::id() as u16).to_be_bytes();
        let grid =
            Self { dir: tempfile::tempdir().unwrap(), hosts: [2, 3, 4].map(|n| [127, high, low, n].into()) };
        let [a, b, c] = grid.hosts;
        // As by default, workers and notaries come to the page's port.
        grid.assay(&format!("init --worker-port {HTTPS_PORT} {a} {b} {c}")).succeed().unwrap();
        let website = format!(
            "\n[website]\ndomain = 'localhost'\nagree_to_terms = true\nhttps_port = {HTTPS_PORT}\nhttp_port = {HTTP_PORT}\n\
             acme_directory = 'https://{a}:{ACME_PORT}/dir'\nacme_ca = 'grid/ca.crt'\n"
        );
        grid.edit("grid/grid.toml", |settings| settings + &website);
        grid.assay("reconfigure").succeed().unwrap();
        for host in grid.hosts {
            for role in ["coordinator", "notary"] {
                grid.edit(&format!("grid/{host}/{role}.toml"), |settings| {
                    settings
                        .replace("/etc/assay", &format!("grid/{host}"))
                        .replace("/var/lib/assay", &host.to_string())
                });
            }
            grid.assay(&format!("coordinator format --config grid/{host}/coordinator.toml"))
                .succeed()
                .unwrap();
        }
        grid
    }

    fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    fn edit(&self, name: &str, change: impl FnOnce(String) -> String) {
        fs::write(self.path(name), change(fs::read_to_string(self.path(name)).unwrap())).unwrap();
    }

    /// As a client, it trusts the grid's private authority and no other.
    fn assay(&self, line: &str) -> Command {
        let mut command = assay().command(line.split(' '));
        command.current_dir(&self.dir).env("ASSAY_CONFIG", "grid/client.toml");
        command
    }

    fn spawn(&self, mut command: Command) -> Process {
        let log = fs::File::options().create(true).append(true).open(self.path("log")).unwrap();
        Process::spawn(command.current_dir(&self.dir).stdout(log.try_clone().unwrap()).stderr(log)).unwrap()
    }

    fn start(&self, role: &str) -> [Process; 3] {
        self.hosts.map(|host| self.spawn(self.assay(&format!("{role} run --config grid/{host}/{role}.toml"))))
    }

    /// Starts a new authority, which knows no account, and returns its root. It borrows a host's certificate for its API.
    fn start_pebble(&self, challenge_port: u16, lifetime_s: u64) -> (Process, Certificate) {
        let host = self.hosts[0];
        let settings = json!({ "pebble": {
            "listenAddress": format!("{host}:{ACME_PORT}"),
            "managementListenAddress": format!("{host}:{ACME_MANAGEMENT_PORT}"),
            "certificate": format!("grid/{host}/tls.crt"),
            "privateKey": format!("grid/{host}/tls.key"),
            "httpPort": challenge_port,
            "certificateValidityPeriod": lifetime_s,
        }});
        fs::write(self.path("pebble.json"), settings.to_string()).unwrap();
        let mut pebble = Command::new("pebble");
        pebble
            .args(["-config", "pebble.json"])
            .envs([("PEBBLE_VA_NOSLEEP", "1"), ("PEBBLE_AUTHZREUSE", "0")]);
        let pebble = self.spawn(pebble);
        let client =
            browser(&Certificate::from_pem(&fs::read(self.path("grid/ca.crt")).unwrap()).unwrap(), host);
        let root = async || {
            client.get(format!("https://{host}:{ACME_MANAGEMENT_PORT}/roots/0")).send().await?.bytes().await
        };
        let root = until("pebble to start", TIMEOUT, || Ok(block_on(root()).ok())).unwrap();
        (pebble, Certificate::from_pem(&root).unwrap())
    }

    /// Waits until every host serves the summary under one certificate from `root`, other than `old`, and returns that.
    fn await_certificate(&self, root: &Certificate, old: &[u8]) -> Vec<u8> {
        let presented = |host| {
            let request = browser(root, host).get(format!("https://localhost:{HTTPS_PORT}/v1/public"));
            let reply = block_on(async { request.send().await }).ok()?.error_for_status().ok()?;
            Some(reply.extensions().get::<TlsInfo>()?.peer_certificate()?.to_vec())
        };
        let agreed = until("every host to present a new certificate", TIMEOUT, || {
            let mut all = BTreeSet::from(self.hosts.map(presented));
            Ok(all.pop_first().flatten().filter(|first| all.is_empty() && first != old))
        });
        agreed.unwrap_or_else(|why| panic!("{why}\n{}", fs::read_to_string(self.path("log")).unwrap()))
    }
}

/// It trusts only `root`, and finds the page's domain at `host`.
fn browser(root: &Certificate, host: IpAddr) -> reqwest::Client {
    let client =
        reqwest::Client::builder().tls_certs_only([root.clone()]).resolve("localhost", (host, 0).into());
    client.tls_info(true).redirect(Policy::none()).no_proxy().build().unwrap()
}

/// Returns the forwarder's port. Pebble checks each challenge three times, and so asks every host.
fn forward_in_turn(hosts: [IpAddr; 3]) -> u16 {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let port = listener.local_addr().unwrap().port();
    listener.set_nonblocking(true).unwrap();
    let forward = async move {
        let listener = tokio::net::TcpListener::from_std(listener).unwrap();
        for host in hosts.into_iter().cycle() {
            let (mut caller, _) = listener.accept().await.unwrap();
            tokio::spawn(async move {
                tokio::io::copy_bidirectional(&mut caller, &mut TcpStream::connect((host, HTTP_PORT)).await?)
                    .await
            });
        }
    };
    block_on(async { drop(tokio::spawn(forward)) });
    port
}

#[test]
fn three_hosts_share_a_public_certificate_that_is_renewed_and_outlives_restarts_and_a_lost_disk() {
    #[expect(deprecated, reason = "it is the provider that the program uses")]
    let _already_chosen = rustls::crypto::ring::default_provider().install_default();
    let (grid, reads) = (Grid::initialise(), Reads::new("100k", 1));
    let challenge_port = forward_in_turn(grid.hosts);
    let (pebble, root) = grid.start_pebble(challenge_port, 20);
    let (coordinators, _notaries) = (grid.start("coordinator"), grid.start("notary"));
    let first = grid.await_certificate(&root, &[]);

    // A client that pins the private authority still reaches coordinators and notaries.
    until("the grid to be ready", TIMEOUT, || Ok(grid.assay("cluster status").succeed().ok())).unwrap();
    let invitation = grid.assay("invitation create ada").succeed().unwrap();
    let invitation = invitation.trim();
    let _worker =
        grid.spawn(grid.assay(&format!("worker run --dir ada --cores 1 --invitation {invitation}")));
    let job = grid.assay("job submit").arg(&reads.file).succeed().unwrap();
    let job = job.trim();
    assert!(grid.assay(&format!("job wait {job}")).succeed().unwrap().contains(&reads.root.to_string()));
    grid.assay(&format!("job fetch {job} --out result")).succeed().unwrap();

    let request = browser(&root, grid.hosts[1]).get(format!("http://localhost:{HTTP_PORT}/dashboard"));
    let redirect = block_on(async { request.send().await }).unwrap();
    assert_eq!(redirect.headers()["location"], format!("https://localhost:{HTTPS_PORT}/dashboard"));

    // Whoever takes over the domain gets such a certificate too, so nobody is to send a token there.
    let settings = fs::read_to_string(grid.path("grid/client.toml")).unwrap();
    let token = settings.lines().find_map(|line| line.strip_prefix("token = ")).unwrap().trim_matches('"');
    let get = |path| browser(&root, grid.hosts[1]).get(format!("https://localhost:{HTTPS_PORT}/{path}"));
    for request in [get("v1/jobs").bearer_auth(token), get("dashboard")] {
        assert_eq!(block_on(async { request.send().await }).unwrap().status(), 403);
    }

    let renewed = grid.await_certificate(&root, &first);
    drop(pebble);
    let (pebble, root) = grid.start_pebble(challenge_port, 90 * 24 * 3600);
    let lasting = grid.await_certificate(&root, &renewed);

    drop((pebble, coordinators));
    // A thief could order certificates with an account, or deactivate it.
    for file in crate::files_in(&grid.path(&format!("{}/coordinator", grid.hosts[0]))) {
        let text = String::from_utf8_lossy(&fs::read(file).unwrap()).into_owned();
        assert!(!text.contains("key_pkcs8"), "the account's key is on the disk");
    }
    fs::remove_dir_all(grid.path(&format!("{}/coordinator", grid.hosts[0]))).unwrap();
    let _coordinators = grid.start("coordinator");
    assert_eq!(grid.await_certificate(&root, &[]), lasting);
}
