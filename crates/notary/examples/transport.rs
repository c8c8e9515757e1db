//! The CPU that it takes to send objects to another notary: through a tunnel, and as HTTPS requests.
//!
//! Both ends are in this process, and the receiver gathers chunks of 1 MiB as the store does.
//!
//!     cargo run --release -p assay-notary --example transport

use std::{fs, sync::Arc};

use assay_api::server::{Server, Tls};
use assay_commit::SecretKey;
use assay_net::{KNOCK, Tunnels};
use axum::{Router, body::Body, routing::put};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use tokio::io::{AsyncReadExt, AsyncWriteExt};

const BYTES_IN_ALL: usize = 1 << 30;
const CHUNK_BYTES: usize = 1 << 20;

fn cpu_seconds() -> f64 {
    let stat = fs::read_to_string("/proc/self/stat").unwrap();
    let ticks = stat.rsplit(')').next().unwrap().split_whitespace().skip(11).take(2);
    ticks.map(|ticks| ticks.parse::<f64>().unwrap()).sum::<f64>() / 100.0
}

async fn time(what: &str, bytes: usize, send: impl AsyncFn(Bytes)) {
    let (object, before) = (Bytes::from(vec![7; bytes]), cpu_seconds());
    stream::iter(0..BYTES_IN_ALL / bytes).for_each_concurrent(4, |_| send(object.clone())).await;
    let ns = (cpu_seconds() - before) * 1e9 / BYTES_IN_ALL as f64;
    println!("{what}, objects of {} KiB: {ns:.2} ns a byte", bytes >> 10);
}

async fn take_request(body: Body) {
    let (mut body, mut chunk) = (body.into_data_stream(), Vec::with_capacity(CHUNK_BYTES));
    while let Some(bytes) = body.try_next().await.unwrap() {
        if chunk.len() + bytes.len() > CHUNK_BYTES {
            chunk.clear();
        }
        chunk.extend_from_slice(&bytes);
    }
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    #[allow(deprecated, reason = "the provider that the binary uses")]
    rustls::crypto::ring::default_provider().install_default().ok();
    let (dir, identity) = (tempfile::tempdir()?, rcgen::generate_simple_self_signed(["localhost".into()])?);
    let tls = Tls { certificate: dir.path().join("crt"), key: dir.path().join("key") };
    fs::write(&tls.certificate, identity.cert.pem())?;
    fs::write(&tls.key, identity.signing_key.serialize_pem())?;
    let key = SecretKey::from_bytes([1; 32]);
    let tunnels = Arc::new(Tunnels::new(&key, [key.id()]));

    let accepting = tunnels.clone();
    let server =
        Server::bind(([127, 0, 0, 1], 0).into(), Some(&tls)).await?.share_port(KNOCK, move |socket| {
            let tunnels = accepting.clone();
            async move {
                let mut tunnel = tunnels.accept(socket).await.unwrap();
                let (mut left, mut chunk) =
                    (tunnel.read_u32().await.unwrap() as usize, Vec::with_capacity(CHUNK_BYTES));
                while left > 0 {
                    if chunk.len() == CHUNK_BYTES {
                        chunk.clear();
                    }
                    left -= tunnel.read_buf(&mut chunk).await.unwrap();
                }
                tunnel.write_u8(0).await.unwrap();
                tunnel.flush().await.unwrap();
            }
        });
    let address = server.address()?;
    tokio::spawn(server.serve(Router::new().route("/", put(take_request))));

    let authority = reqwest::Certificate::from_der(identity.cert.der())?;
    let http = reqwest::Client::builder().no_proxy().tls_certs_only([authority]).build()?;
    let url = format!("https://localhost:{}/", address.port());
    for bytes in [512 << 10, 32 << 20].repeat(3) {
        time("tunnel", bytes, async |object| {
            let mut tunnel = tunnels.dial(key.id(), address).await.unwrap();
            tunnel.write_u32(object.len() as u32).await.unwrap();
            tunnel.write_all(&object).await.unwrap();
            tunnel.flush().await.unwrap();
            tunnel.read_u8().await.unwrap();
        })
        .await;
        time("HTTPS", bytes, async |object| {
            http.put(&url).body(object).send().await.unwrap().error_for_status().unwrap();
        })
        .await;
    }
    Ok(())
}
