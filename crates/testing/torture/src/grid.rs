//! The grid as a client sees it. Every call is written to the record, whatever came of it.

mod studies;

use std::{
    cell::{OnceCell, RefCell},
    fs,
    hash::{BuildHasher, BuildHasherDefault, DefaultHasher},
    path::{Path, PathBuf},
    process::Stdio,
    time::Duration,
};

use anyhow::{Context, Result, bail};
use reqwest::{Method, RequestBuilder, StatusCode};
use serde::de::DeserializeOwned;
use serde_json::{Value, json};
use tokio::{
    io::AsyncWriteExt,
    process::Command,
    time::{Instant, sleep, timeout},
};

use crate::{
    inputs::Files,
    record::{Fetched, RecordedEvent, Recorder, Recovery, Reply, Status},
};

/// Longer than a pause, so that a paused coordinator gets to give whatever stale answer it has.
const HTTP_WAIT_MAX: Duration = Duration::from_secs(15);
pub const COMMAND_WAIT_MAX: Duration = Duration::from_secs(60);
pub const RETRY_PAUSE: Duration = Duration::from_millis(100);

/// Where the grid is, and how to be let in.
#[derive(Clone, clap::Args)]
pub struct GridAccess {
    /// The coordinators' URLs, comma-separated
    #[arg(long, env = "ASSAY_API", value_delimiter = ',', required = true)]
    pub api: Vec<String>,
    /// A token with the scope `admin`
    #[arg(long, env = "ASSAY_TOKEN", hide_env_values = true)]
    pub token: String,
    /// The grid's certificate authority (PEM)
    #[arg(long, env = "ASSAY_CA", value_name = "FILE")]
    pub ca: Option<PathBuf>,
}

/// A client of the grid that records each call.
pub struct GridClient {
    access: GridAccess,
    /// The coordinators' URLs as they are now.
    api: RefCell<Vec<String>>,
    /// The grid key that receipts must follow from.
    pinned: OnceCell<String>,
    http: reqwest::Client,
    pub record: Recorder,
    /// Folder for inputs and fetched results.
    pub scratch: PathBuf,
    /// How long the grid gets for what it must do by itself. It only detects a stall, and is no promise of speed.
    pub recovery_timeout: Duration,
}

/// The standard input of a client, which brings all its text at once and then stays open.
pub struct SlowPipe<'a> {
    pub text: &'a [u8],
    pub open_for: Duration,
    /// The client is then killed, and never sees the end of it.
    pub is_killed: bool,
}

/// A command of the executable that we are part of.
pub fn assay(words: &str) -> Command {
    let mut command = Command::new(std::env::current_exe().expect("a process has an executable"));
    command.args(words.split_whitespace()).stdin(Stdio::null()).kill_on_drop(true);
    command
}

/// Runs a command that must succeed, and returns what it printed.
pub async fn output(command: &mut Command) -> Result<Vec<u8>> {
    stdout_of(command.output().await.with_context(|| format!("cannot run {:?}", command.as_std()))?)
}

fn stdout_of(output: std::process::Output) -> Result<Vec<u8>> {
    if !output.status.success() {
        bail!("{} ({})", String::from_utf8_lossy(&output.stderr).trim(), output.status);
    }
    Ok(output.stdout)
}

/// Runs a command that prints JSON, and returns one text field of it.
pub async fn field(command: &mut Command, name: &str, wait_max: Duration) -> Reply<String> {
    field_of(output(command), name, wait_max).await
}

async fn field_of(
    printed: impl Future<Output = Result<Vec<u8>>>,
    name: &str,
    wait_max: Duration,
) -> Reply<String> {
    match timeout(wait_max, printed).await {
        Ok(Ok(printed)) => parse::<Value>(&printed).and_then(|value| match value[name].as_str() {
            Some(text) => Reply::Ok(text.to_owned()),
            None => Reply::Garbled(format!("no `{name}` in {value}")),
        }),
        Ok(Err(error)) => Reply::Error(format!("{error:#}")),
        Err(_) => Reply::Abandoned,
    }
}

fn parse<T: DeserializeOwned>(bytes: &[u8]) -> Reply<T> {
    serde_json::from_slice(bytes).map_or_else(|error| Reply::Garbled(error.to_string()), Reply::Ok)
}

async fn send<T: DeserializeOwned>(request: RequestBuilder) -> Reply<T> {
    let exchange = async {
        let response = request.send().await?;
        Ok::<_, reqwest::Error>((response.status(), response.bytes().await?))
    };
    match exchange.await {
        Ok((StatusCode::OK, body)) => parse(&body),
        Ok((StatusCode::NOT_FOUND, _)) => Reply::Missing,
        Ok((StatusCode::UNAUTHORIZED | StatusCode::FORBIDDEN, _)) => {
            Reply::Garbled("a good token was refused".into())
        }
        Ok((code, body)) => Reply::Error(format!("{code} {}", String::from_utf8_lossy(&body))),
        Err(error) if error.is_timeout() => Reply::Abandoned,
        Err(_) => Reply::Error("unreachable".into()),
    }
}

impl GridClient {
    pub fn new(
        access: GridAccess,
        record: Recorder,
        scratch: &Path,
        recovery_timeout: Duration,
    ) -> Result<Self> {
        let pem = access.ca.as_ref().map(fs::read).transpose().context("cannot read the authority")?;
        let authorities = reqwest::Certificate::from_pem_bundle(&pem.unwrap_or_default())?;
        let http = reqwest::Client::builder().no_proxy().timeout(HTTP_WAIT_MAX).tls_certs_only(authorities);
        let (api, pinned) = (RefCell::new(access.api.clone()), OnceCell::new());
        Ok(Self {
            access,
            api,
            pinned,
            http: http.build()?,
            record,
            scratch: scratch.to_owned(),
            recovery_timeout,
        })
    }

    pub fn coordinators(&self) -> usize {
        self.api.borrow().len()
    }

    /// The coordinators have changed. A client that was using one whose place is gone gets another.
    pub fn move_to(&self, api: Vec<String>) {
        self.record.note(RecordedEvent::Resized { coordinators: api.len() });
        self.api.replace(api);
    }

    /// From now on, accepts only receipts by the key that the grid has now, or by its successors.
    pub async fn pin_key(&self) -> Result<()> {
        let status = self.cluster_status().await.unwrap_or_default();
        let key = status["grid_key"].as_str().context("the grid does not name its key")?;
        self.pinned.get_or_init(|| key.to_owned());
        Ok(())
    }

    /// The operator's token. Whatever takes no other is done with it.
    pub fn token(&self) -> &str {
        &self.access.token
    }

    fn request(&self, method: Method, via: usize, path: &str) -> RequestBuilder {
        self.request_as(self.token(), method, via, path)
    }

    fn request_as(&self, token: &str, method: Method, via: usize, path: &str) -> RequestBuilder {
        self.http
            .request(method, format!("{}{path}", self.api.borrow()[via % self.coordinators()]))
            .bearer_auth(token)
    }

    /// A client's command, which tries coordinator `first` before the others.
    fn command(&self, token: &str, first: usize, words: &str) -> Command {
        let mut api = self.api.borrow().clone();
        api.rotate_left(first % self.coordinators());
        let mut command = assay(words);
        command.env("ASSAY_API", api.join(",")).env("ASSAY_TOKEN", token);
        command
            .env("XDG_CACHE_HOME", &self.scratch)
            .envs(self.pinned.get().map(|key| ("ASSAY_GRID_KEY", key)));
        command.envs(self.access.ca.iter().map(|ca| ("ASSAY_CA", ca)));
        command
    }

    async fn recorded<T: Clone>(
        &self,
        call: impl Future<Output = Reply<T>>,
        event: impl FnOnce(Reply<T>) -> RecordedEvent,
    ) -> Reply<T> {
        let start = self.record.now();
        let reply = call.await;
        self.record.since(start, event(reply.clone()));
        reply
    }

    /// The client is killed if it takes longer than `wait_max`.
    pub async fn submit(
        &self,
        token: &str,
        via: usize,
        key: &str,
        args: &[String],
        wait_max: Duration,
    ) -> Reply<String> {
        let mut command = self.command(token, via, "job submit --json --key");
        let call = field(command.arg(key).args(args), "id", wait_max);
        self.recorded(call, |reply| RecordedEvent::Submit { key: key.into(), reply }).await
    }

    pub async fn submit_through(
        &self,
        pipe: SlowPipe<'_>,
        token: &str,
        via: usize,
        key: &str,
        args: &[String],
    ) -> Reply<String> {
        let mut command = self.command(token, via, "job submit --json --key");
        command
            .arg(key)
            .arg("--trust-pipe")
            .args(args)
            .stdin(Stdio::piped())
            .stdout(Stdio::piped())
            .stderr(Stdio::piped());
        let call = async {
            let Ok(mut client) = command.spawn() else { return Reply::Error("cannot run the client".into()) };
            let mut input = client.stdin.take().expect("it is piped");
            let is_written =
                matches!(timeout(COMMAND_WAIT_MAX, input.write_all(pipe.text)).await, Ok(Ok(())));
            tokio::time::sleep(pipe.open_for).await;
            // It must be dead before the pipe closes, or it would submit what it has.
            if pipe.is_killed || !is_written {
                let _ = client.kill().await;
                return Reply::Abandoned;
            }
            drop(input);
            field_of(async { stdout_of(client.wait_with_output().await?) }, "id", COMMAND_WAIT_MAX).await
        };
        self.recorded(call, |reply| RecordedEvent::Submit { key: key.into(), reply }).await
    }

    pub async fn status(&self, via: usize, job: &str) -> Reply<Status> {
        let call = send(self.request(Method::GET, via, &format!("/v1/jobs/{job}")));
        self.recorded(call, |reply| RecordedEvent::Status { via, job: job.into(), reply }).await
    }

    pub async fn cancel(&self, token: &str, via: usize, job: &str) {
        // A cancel may work even if we never see it end, so the record learns of it beforehand too.
        self.record.note(RecordedEvent::Cancel { via, job: job.into(), reply: Reply::Abandoned });
        let call = async {
            // Without a mark, the cancellation is as old as can be, and is refused.
            let seen = match send::<Value>(self.request(Method::GET, via, "/v1/edits")).await {
                Reply::Ok(edits) => edits["mark"].as_u64().unwrap_or(0),
                _ => 0,
            };
            let request = self.request_as(token, Method::POST, via, &format!("/v1/jobs/{job}/cancel"));
            send(request.header("Assay-Edit", format!("{seen} {}", rand::random::<u64>()))).await
        };
        self.recorded(call, |reply| RecordedEvent::Cancel { via, job: job.into(), reply }).await;
    }

    /// Tries to cancel a job with a token that does not own it.
    pub async fn cancel_as_stranger(&self, token: &str, via: usize, job: &str) {
        let start = self.record.now();
        let request = self.request_as(token, Method::POST, via, &format!("/v1/jobs/{job}/cancel"));
        if let Ok(response) = request.send().await {
            self.record.since(
                start,
                RecordedEvent::ForeignCancel { via, job: job.into(), code: response.status().as_u16() },
            );
        }
    }

    pub async fn list(&self, via: usize) -> Reply<Vec<Status>> {
        let call = send(self.request(Method::GET, via, "/v1/jobs"));
        self.recorded(call, |reply| RecordedEvent::List { via, reply }).await
    }

    pub async fn convictions(&self, via: usize) -> Reply<Vec<String>> {
        let call = async {
            let list = send::<Vec<Value>>(self.request(Method::GET, via, "/v1/convictions")).await;
            list.and_then(|list| Reply::Ok(texts(&list, "worker")))
        };
        self.recorded(call, |reply| RecordedEvent::Convictions { via, reply }).await
    }

    pub async fn list_with_bad_token(&self, via: usize) {
        let request = self.request_as(&"0".repeat(64), Method::GET, via, "/v1/jobs");
        if let Ok(response) = request.send().await {
            self.record.note(RecordedEvent::BadToken { via, code: response.status().as_u16() });
        }
    }

    /// Fetches a result, verifies it offline, and compares it with `files`.
    pub async fn fetch(&self, via: usize, job: &str, files: &Files) -> Reply<Fetched> {
        let call = async {
            let folder = tempfile::tempdir_in(&self.scratch).expect("the scratch folder can be written");
            let dir = folder.path().join("result");
            let mut fetch = self.command(self.token(), via, "job fetch --json --out");
            let fetched = field(fetch.arg(&dir).arg(job), "root", COMMAND_WAIT_MAX).await;
            let verified =
                field(assay("result verify --any-key --json").arg(&dir), "root", self.recovery_timeout).await;
            let receipt =
                fetched.and_then(|_| parse(&fs::read(dir.join("receipt.json")).unwrap_or_default()));
            receipt.and_then(|receipt: Value| {
                Reply::Ok(Fetched {
                    verified_root: verified.ok().cloned(),
                    same_files: holds(&dir, files),
                    signature: receipt["signature"].to_string(),
                    signer: receipt["grid_key"].to_string(),
                    contents: contents_of(&receipt),
                    risk: receipt["risk"]["collusion"].as_f64(),
                })
            })
        };
        self.recorded(call, |reply| RecordedEvent::Fetch { job: job.into(), reply }).await
    }

    /// An invitation for each account. It is also the smallest write that the ledger takes.
    pub async fn invite(&self, via: usize, accounts: impl IntoIterator<Item = String>) -> Reply<Vec<String>> {
        let body: Vec<_> = accounts.into_iter().map(|account| json!({"account": account})).collect();
        let issued = send::<Vec<Value>>(self.request(Method::POST, via, "/v1/invitations").json(&body)).await;
        issued.and_then(|issued| Reply::Ok(texts(&issued, "invitation")))
    }

    /// A token that may submit, and no more. Asks each coordinator in turn, until one answers.
    pub async fn new_submitter(&self, name: &str) -> String {
        let mut via = 0;
        loop {
            let request = self.request(Method::POST, via, "/v1/tokens");
            let issued = send::<Value>(request.json(&json!({"name": name, "scope": "submit"}))).await;
            if let Some(token) = issued.ok().and_then(|issued| issued["token"].as_str()) {
                return token.to_owned();
            }
            via = (via + 1) % self.coordinators();
            sleep(RETRY_PAUSE).await;
        }
    }

    pub async fn is_ready(&self, via: usize) -> bool {
        let response = self.request(Method::GET, via, "/healthz").send().await;
        response.is_ok_and(|response| response.status().is_success())
    }

    /// Runs an operator's command, and returns what it printed.
    pub async fn operate(&self, words: &str) -> Result<Value> {
        let printed = output(self.command(self.token(), 0, words).arg("--json")).await?;
        Ok(serde_json::from_slice(&printed)?)
    }

    /// The host and port of a coordinator of a lab.
    pub fn address(&self, via: usize) -> String {
        self.api.borrow()[via].trim_start_matches("http://").to_owned()
    }

    /// What `assay cluster status` tells an operator, if it says anything.
    pub async fn cluster_status(&self) -> Option<Value> {
        let printed = self.command(self.token(), 0, "cluster status --json").output().await.ok()?;
        serde_json::from_slice(&printed.stdout).ok()
    }

    /// The ids of everybody's open uploads.
    pub async fn open_uploads(&self) -> Reply<Vec<String>> {
        send(self.request(Method::GET, 0, "/v1/quotas")).await.and_then(|quotas: Vec<Value>| {
            let ids = quotas.iter().filter_map(|quota| quota["uploads"].as_array()).flatten();
            Reply::Ok(ids.filter_map(Value::as_str).map(str::to_owned).collect())
        })
    }

    /// Who leads, in the opinion of coordinator `via`.
    pub async fn leader(&self, via: usize) -> Option<usize> {
        let cluster = send::<Value>(self.request(Method::GET, via, "/v1/cluster")).await;
        cluster.ok()?["coordinators"].as_array()?.iter().position(|node| node["state"] == "leader")
    }

    /// Waits for the grid to recover, and records whether it did.
    pub async fn expect(&self, what: Recovery, recovery: impl Future) -> bool {
        let start = self.record.now();
        let done = timeout(self.recovery_timeout, recovery).await.is_ok();
        self.record.since(start, RecordedEvent::Awaited { what, done });
        done
    }
}

/// A hash of all that a receipt says, apart from who signed it.
fn contents_of(receipt: &Value) -> u64 {
    let fields = receipt.as_object().into_iter().flatten();
    let said: Vec<_> = fields
        .filter(|(name, _)| !["grid_key", "signature", "key_changes"].contains(&name.as_str()))
        .collect();
    BuildHasherDefault::<DefaultHasher>::new().hash_one(json!(said).to_string())
}

/// Whether `dir` has each of `files`.
pub fn holds(dir: &Path, files: &Files) -> bool {
    files.iter().all(|(name, bytes)| fs::read(dir.join(name)).is_ok_and(|found| found == *bytes))
}

fn texts(objects: &[Value], name: &str) -> Vec<String> {
    objects.iter().map(|object| object[name].as_str().unwrap_or_default().to_owned()).collect()
}

/// Asks until the answer is yes. The caller bounds the wait.
pub async fn until<F: Future<Output = bool>>(mut ask: impl FnMut() -> F) {
    let began = Instant::now();
    while !ask().await {
        sleep(RETRY_PAUSE + began.elapsed() / 50).await;
    }
}
