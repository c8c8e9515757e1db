//! Saves input parts on three notaries' stores in one process, and prints what that cost. Linux only.
//!
//!     cargo run --release -p assay-notary --example copies -- quic|tunnel|https|https-buffered PART_KIB TOTAL_MIB

#[allow(dead_code)]
#[path = "../src"]
mod notary {
    pub mod links;
}

use std::{
    fs,
    sync::Arc,
    time::{Duration, Instant},
};

use assay_api::server::{Server, Tls};
use assay_commitment::{Piece, SecretKey};
use assay_dataflow::JobId;
use assay_net::{Config, Endpoint, TUNNEL_MAGIC_BYTE};
use assay_protocol::{Member, Roster};
use assay_store::{Kind, Store};
use futures::{StreamExt, TryStreamExt, stream};
use notary::links::{self, Links};

const ROUND_MIB: usize = 128;

fn cpu_seconds() -> f64 {
    let stat = fs::read_to_string("/proc/self/stat").unwrap();
    stat.split(' ').skip(13).take(2).map(|ticks| ticks.parse::<f64>().unwrap() / 100.0).sum()
}

fn memory_mib(field: &str) -> usize {
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let line = status.lines().find(|line| line.starts_with(field)).unwrap();
    line.split_whitespace().nth(1).unwrap().parse::<usize>().unwrap() >> 10
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let args: Vec<_> = std::env::args().collect();
    let (way, part_kib, total_mib): (_, usize, usize) = (&*args[1], args[2].parse()?, args[3].parse()?);
    let (dir, mut nodes, mut notaries) = (tempfile::tempdir()?, Vec::new(), Vec::new());
    let tls = Tls { certificate: dir.path().join("tls.crt"), key: dir.path().join("tls.key") };
    let issued = rcgen::generate_simple_self_signed(["notary".to_owned()])?;
    fs::write(&tls.certificate, issued.cert.pem())?;
    fs::write(&tls.key, issued.signing_key.serialize_pem())?;
    let is_https = way.starts_with("https");
    for key in [1, 2, 3].map(|seed| SecretKey::from_bytes([seed; 32])) {
        let endpoint = Endpoint::bind(&Config::loopback(), &key).await?;
        let server = Server::bind(([127, 0, 0, 1], 0).into(), is_https.then_some(&tls)).await?;
        let url = format!("{}://{}", if is_https { "https" } else { "http" }, server.address()?);
        let url = if way == "quic" { String::new() } else { url };
        notaries.push(Member { name: String::new(), peer: endpoint.peer(), url });
        nodes.push((key, endpoint, server));
    }
    let ids: Vec<_> = notaries.iter().map(|member| member.peer.id).collect();
    let (roster, mut stores) = (Roster::new(ids[0], None, vec![], notaries), Vec::new());
    for (key, endpoint, mut server) in nodes {
        let links = Arc::new(Links::new(&endpoint, &key, &roster));
        let folder = dir.path().join(key.id().to_string());
        let store = Arc::new(Store::on_disks(&folder, key.id(), &ids, links.clone())?);
        stores.push(store.clone());
        let router = links.router(store.clone());
        // Only one way is open, so that a fallback fails the run instead of spoiling it.
        match way {
            "quic" => drop(tokio::spawn(links::serve(&endpoint, &roster, store))),
            "tunnel" => {
                let answer = move |socket| links.clone().answer_tunnel(socket, store.clone());
                server = server.share_port(TUNNEL_MAGIC_BYTE, answer);
            }
            "https-buffered" => server = server.with_tls_buffers(links::https::BUFFER_BYTES),
            _ => {}
        }
        tokio::spawn(server.serve(router));
    }

    let part = |at: usize| Piece::from_bytes((at as u32).to_le_bytes().repeat(part_kib << 8));
    let parts: Vec<_> = (0..(ROUND_MIB << 10) / part_kib).map(part).collect();
    let (memory_before, mut cpu, mut time) = (memory_mib("VmRSS"), 0.0, Duration::ZERO);
    for job in (1..=total_mib / ROUND_MIB).map(|round| JobId(round as u64)) {
        let (cpu_before, began) = (cpu_seconds(), Instant::now());
        let save = |(at, part): (usize, &Piece)| {
            let (store, part) = (stores[at % 3].clone(), part.clone());
            tokio::spawn(async move { store.save(job, Kind::Input, &part).await })
        };
        let saves = stream::iter(parts.iter().enumerate()).map(save).buffer_unordered(8);
        saves.map(Result::unwrap).try_collect::<()>().await?;
        (cpu, time) = (cpu + cpu_seconds() - cpu_before, time + began.elapsed());
        for (store, part) in stores.iter().flat_map(|store| parts.iter().map(move |part| (store, part))) {
            store.file(Kind::Input.key(job, part.name().hash)).map(fs::remove_file);
        }
    }
    let gb = (total_mib << 20) as f64 / 1e9;
    let copied_gb = stores.iter().map(|store| store.sent_bytes()).sum::<u64>() as f64 / 1e9;
    println!(
        "{way} {part_kib} KiB: {:.2} CPU-s/GB stored, {:.2} GB copied/GB, {:.0} MB/s, {} MiB more memory at the peak",
        cpu / gb,
        copied_gb / gb,
        gb * 1e3 / time.as_secs_f64(),
        memory_mib("VmHWM") - memory_before
    );
    Ok(())
}
