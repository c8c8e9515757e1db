//! A folder served as an S3 bucket on loopback, for imports.
//!
//! It answers only what an import asks, checks no signature, and takes so little CPU that a benchmark measures the
//! notaries and not the bucket. The notary's own tests use a real server.

use std::{
    collections::HashMap,
    fs,
    net::{Ipv4Addr, SocketAddr},
    path::{Path, PathBuf},
};

use anyhow::Result;
use axum::{
    Router,
    extract::{Query, State},
    routing::get,
};
use tokio::{net::TcpListener, task::JoinHandle};
use tower_http::services::ServeDir;

use crate::waiting::block_on;

/// A minimal S3 server with one bucket. It serves until it is dropped.
pub struct BucketServer {
    address: SocketAddr,
    server: JoinHandle<()>,
}

impl BucketServer {
    /// Its name, as in `s3://lab/reads.fq`.
    pub const NAME: &str = "lab";

    /// Each file directly in `folder` is an object.
    pub fn serve(folder: &Path) -> Result<Self> {
        let files = ServeDir::new(folder).with_buf_chunk_size(1 << 20);
        let routes =
            Router::new().route("/lab", get(list)).route("/lab/", get(list)).with_state(folder.to_owned());
        let routes = routes.fallback_service(Router::new().nest_service("/lab", files));
        block_on(async {
            let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0)).await?;
            let address = listener.local_addr()?;
            let listener =
                axum::serve::ListenerExt::tap_io(listener, |stream| drop(stream.set_nodelay(true)));
            Ok(Self { address, server: tokio::spawn(async { drop(axum::serve(listener, routes).await) }) })
        })
    }

    /// The value of `lab up --bucket`.
    pub fn endpoint(&self) -> String {
        format!("http://{}", self.address)
    }
}

impl Drop for BucketServer {
    fn drop(&mut self) {
        self.server.abort();
    }
}

async fn list(State(folder): State<PathBuf>, Query(query): Query<HashMap<String, String>>) -> String {
    let describe = |entry: fs::DirEntry| {
        let (key, metadata) = (entry.file_name().into_string().ok()?, fs::metadata(entry.path()).ok()?);
        let (bytes, modified) = (metadata.len(), humantime::format_rfc3339(metadata.modified().ok()?));
        key.starts_with(query.get("prefix").map_or("", String::as_str)).then(|| {
            let time = format!("<LastModified>{modified}</LastModified>");
            format!("<Contents><Key>{key}</Key><Size>{bytes}</Size>{time}</Contents>")
        })
    };
    let objects: String = fs::read_dir(folder).into_iter().flatten().flatten().filter_map(describe).collect();
    format!("<ListBucketResult>{objects}</ListBucketResult>")
}
