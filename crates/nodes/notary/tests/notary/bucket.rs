//! The store in an S3 bucket, and imports from one, against a real server.
//!
//! The server is Garage. `./test` builds it, unless it is on the `PATH`.

use std::{
    fs,
    net::TcpStream,
    path::Path,
    process::{Child, Command, Stdio},
};

use assay_api::{
    Cause, Problem,
    notary::{
        IMPORT_SIZE_PATH, ImportQuery, ImportTask, ImportWork, Imported, RemoteFile, bearer, import_path,
    },
};
use assay_ports::{free_address, spawn};
use assay_protocol::{Access, ClientCapability, StorageState, ToRunner};
use assay_store::Bucket;
use futures::TryStreamExt;
use object_store::{ObjectStore, ObjectStoreExt};
use reqwest::{Method, Response};
use tempfile::TempDir;

use crate::{
    grid::{Grid, parts, until},
    seals::{download, finish},
    toy,
};

const BUILT: &str = concat!(env!("CARGO_TARGET_TMPDIR"), "/../tools/garage/bin/garage");

struct Garage {
    bucket: Bucket,
    process: Child,
    _dir: TempDir,
}

impl Garage {
    async fn start() -> Self {
        let (program, dir) =
            (if Path::new(BUILT).exists() { BUILT } else { "garage" }, TempDir::new().unwrap());
        let (api, rpc) = (free_address(), free_address());
        let (id, secret) = (format!("GK{}", "0".repeat(32)), "1".repeat(64));
        let config = format!(
            "metadata_dir = 'meta'\ndata_dir = 'data'\nreplication_factor = 1\n\
             rpc_bind_addr = '{rpc}'\nrpc_public_addr = '{rpc}'\nrpc_secret = '{secret}'\n\
             [s3_api]\ns3_region = 'garage'\napi_bind_addr = '{api}'\n"
        );
        fs::write(dir.path().join("garage.toml"), config).unwrap();
        let process = spawn(
            Command::new(program)
                .args(["-c", "garage.toml", "server", "--single-node", "--default-bucket"])
                .envs([("GARAGE_DEFAULT_ACCESS_KEY", &id), ("GARAGE_DEFAULT_SECRET_KEY", &secret)])
                .env("GARAGE_DEFAULT_BUCKET", "commons")
                .current_dir(&dir)
                .stderr(Stdio::null()),
        )
        .expect("this test needs Garage, which ./test builds");
        let bucket = Bucket {
            anonymous: false,
            name: "commons".into(),
            endpoint: Some(format!("http://{api}")),
            region: Some("garage".into()),
            access_key_id: Some(id),
            secret_access_key: Some(secret),
        };
        let garage = Self { bucket, process, _dir: dir };
        until(|| TcpStream::connect(api).is_ok()).await;
        garage
    }
}

impl Drop for Garage {
    fn drop(&mut self) {
        self.process.kill().and_then(|()| self.process.wait()).ok();
    }
}

/// All of what is at `url` now. If there is nothing, the request is for what was never there.
async fn request_for(grid: &Grid, url: &str, part_bytes: u64) -> ImportTask {
    let capability =
        grid.key.sign(ClientCapability { job: assay_dataflow::JobId(0), ..grid.capability(Access::Measure) });
    let measuring = grid
        .bare_request(0, Method::POST, IMPORT_SIZE_PATH)
        .bearer_auth(bearer(&capability))
        .json(&ImportQuery { urls: vec![url.into()], capabilities: Vec::new() })
        .send();
    let files = match updates(measuring.await.unwrap()).await.pop() {
        Some(Imported::Listed(measured)) => measured.files,
        _ => vec![RemoteFile { url: url.into(), bytes: Some(1), version: Default::default() }],
    };
    let work = ImportWork::Whole { checksums: false, may_divide: false };
    ImportTask { files, work, part_bytes, growth: [(1, 0); 2], capabilities: Vec::new(), stated: Vec::new() }
}

async fn import(grid: &Grid, url: &str) -> Response {
    let import = request_for(grid, url, 9 << 20).await;
    grid.request(0, Method::POST, &import_path(grid.job), Access::Upload).json(&import).send().await.unwrap()
}

async fn updates(response: Response) -> Vec<Imported> {
    response.text().await.unwrap().lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

async fn keys(objects: &dyn ObjectStore) -> Vec<String> {
    objects.list(None).map_ok(|object| object.location.into()).try_collect().await.unwrap()
}

#[tokio::test]
async fn a_job_is_imported_from_a_bucket_and_kept_in_it() {
    let (garage, mut grid) = (Garage::start().await, Grid::plan(2).await);
    let objects = garage.bucket.connect().await.unwrap();
    let files = [parts(1, 10 << 20).remove(0), b"second".into()];
    for (key, bytes) in [("reads/b", &files[1]), ("reads/a", &files[0]), ("bad", &vec![0])] {
        objects.put(&key.into(), bytes.clone().into()).await.unwrap();
    }
    for at in 0..2 {
        grid.configs[at].store =
            Some(Bucket { secret_access_key: Some("2".repeat(64)), ..garage.bucket.clone() });
        assert!(
            grid.start_notary(at)
                .await
                .unwrap_err()
                .to_string()
                .contains("check its endpoint, region and keys")
        );
        grid.configs[at].store = Some(garage.bucket.clone());
        grid.configs[at].imports = vec![garage.bucket.clone()];
        grid.start_notary(at).await.unwrap();
    }

    for url in ["s3://other/reads/a", "http://commons/reads/a"] {
        assert_eq!(import(&grid, url).await.json::<Problem>().await.unwrap().cause, Cause::Conflict, "{url}");
    }
    let last = updates(import(&grid, "s3://commons/none").await).await.pop();
    assert!(matches!(&last, Some(Imported::Failed(problem)) if problem.cause == Cause::NotFound), "{last:?}");
    let last = updates(import(&grid, "s3://commons/bad").await).await.pop();
    let Some(Imported::Failed(problem)) = last else { panic!("{last:?}") };
    assert!(problem.cause == Cause::Conflict && problem.message == "a zero", "{problem:?}");

    let mut lines = updates(import(&grid, "s3://commons/reads/").await).await;
    assert!(lines.contains(&Imported::Progress((10 << 20) + 6)));
    let Some(Imported::Done { parts, files: summaries, .. }) = lines.pop() else {
        panic!("the import failed")
    };
    assert!(summaries.iter().map(|file| &file.name).eq(["s3://commons/reads/a", "s3://commons/reads/b"]));
    let ack = |line| if let Imported::Part(ack) = line { Some(ack.body.piece) } else { None };
    let mut saved: Vec<_> = lines.into_iter().filter_map(ack).collect();
    saved.sort_by_key(|part| parts.iter().position(|&hash| hash == part.hash));
    grid.begin(saved);

    grid.destroy_notary(0);
    grid.start_notary(0).await.unwrap();
    let worker = grid.worker(None).await;
    grid.produce_stage(&worker, 0).await;
    let (_, listing) = finish(&mut grid, &worker, &[0, 1]).await;
    grid.set_state(StorageState::Finalized { listing });
    grid.tell(&grid.notary(0), ToRunner::Forget(grid.job)).await;
    let is_kept = |key: &String| key.contains("/result/") || key.contains("/finalized/");
    let is_garbage = |key: &String| key.starts_with(&grid.job.to_string()) && !is_kept(key);
    let collected = async {
        while keys(&*objects).await.iter().any(is_garbage) {
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(crate::grid::TIMEOUT, collected).await.expect("the garbage stays");
    assert_eq!(download(&grid, 1, listing).await, toy::shards(&files.concat()).concat());
    assert!(keys(&*objects).await.contains(&"reads/a".into()));
    assert_eq!(keys(&*objects).await.iter().filter(|key| key.contains("/finalized/")).count(), 1);

    grid.set_state(StorageState::Discarded);
    let deleted = async {
        while keys(&*objects).await.iter().any(|key| key.starts_with(&grid.job.to_string())) {
            grid.tell(&grid.notary(0), ToRunner::Forget(grid.job)).await;
            tokio::time::sleep(std::time::Duration::from_millis(50)).await;
        }
    };
    tokio::time::timeout(crate::grid::TIMEOUT, deleted).await.expect("a deleted result stays");
}

#[tokio::test]
async fn one_submitter_cannot_take_every_import_slot() {
    let (garage, mut grid) = (Garage::start().await, Grid::plan(1).await);
    let objects = garage.bucket.connect().await.unwrap();
    objects.put(&"reads".into(), parts(1, 200_000).remove(0).into()).await.unwrap();
    grid.configs[0].imports = vec![garage.bucket.clone()];
    grid.start_notary(0).await.unwrap();
    let whole = request_for(&grid, "s3://commons/reads", 1).await;
    let start = async |submitter: &str, part_bytes| {
        let capability = grid
            .key
            .sign(ClientCapability { submitter: submitter.into(), ..grid.capability(Access::Upload) });
        let request =
            grid.bare_request(0, Method::POST, &import_path(grid.job)).bearer_auth(bearer(&capability));
        request.json(&ImportTask { part_bytes, ..whole.clone() }).send().await.unwrap()
    };

    // Its updates, 200,000 lines, are more than the network holds.
    let _unread = (start("greedy", 1).await, start("greedy", 1).await);
    for _ in 0..2 {
        let honest = start("honest", 1 << 20).await.error_for_status().expect("the notary is monopolised");
        assert!(matches!(updates(honest).await.pop(), Some(Imported::Done { .. })));
    }
}

#[tokio::test]
async fn a_result_is_imported_only_with_the_submitters_own_capability_to_download_it() {
    let mut grid = Grid::plan(1).await;
    grid.start_notary(0).await.unwrap();
    let task = request_for(&grid, &format!("job:{}/file", grid.job), 1000).await;
    let own = grid.capability(Access::Download);
    let forged = assay_commitment::SecretKey::from_bytes([9; 32]).sign(own.clone());
    for (capability, cause) in [
        (None, Cause::Forbidden),
        (Some(grid.key.sign(grid.capability(Access::Upload))), Cause::Forbidden),
        (Some(grid.key.sign(ClientCapability { submitter: "eve".into(), ..own.clone() })), Cause::Forbidden),
        (
            Some(grid.key.sign(ClientCapability { job: assay_dataflow::JobId(77), ..own.clone() })),
            Cause::Forbidden,
        ),
        (Some(grid.key.sign(ClientCapability { expires: 1, ..own.clone() })), Cause::Unauthorized),
        (Some(forged), Cause::Unauthorized),
        // It is let in, and finds that the job has no result yet.
        (Some(grid.key.sign(own)), Cause::Conflict),
    ] {
        let task = ImportTask { capabilities: capability.iter().map(bearer).collect(), ..task.clone() };
        let request = grid.request(0, Method::POST, &import_path(grid.job), Access::Upload).json(&task);
        let problem: Problem = request.send().await.unwrap().json().await.unwrap();
        assert_eq!(problem.cause, cause, "{problem}");
    }
}

#[tokio::test]
async fn an_unreachable_bucket_stops_the_start_with_advice_and_no_secret() {
    let mut grid = Grid::plan(1).await;
    grid.configs[0].store = Some(Bucket {
        anonymous: false,
        name: "commons".into(),
        endpoint: Some(format!("http://{}", free_address())),
        region: None,
        access_key_id: Some("id".into()),
        secret_access_key: Some("hunter2".into()),
    });
    let error = format!("{:#}", grid.start_notary(0).await.unwrap_err());
    assert!(
        error.contains("bucket \"commons\" at http://127.0.0.1") && !error.contains("hunter2"),
        "{error}"
    );
}
