//! Times the store on a result of many small shards: three notaries in one process, on one real disk.
//!
//!     cargo run --release -p assay-store --example shards -- 400000

use std::{sync::Arc, time::Instant};

use assay_commitment::{Piece, PieceRef, SecretKey};
use assay_dataflow::{JobId, Listing, ResultFile};
use assay_https::{NodeRoutes, Server};
use assay_protocol::Peer;
use assay_protocol::{Fate, Finalization};
use assay_store::{Error, Kind, LedgerQueries, Needed, Store};
use futures::{StreamExt, TryStreamExt, future::BoxFuture, stream};

const JOB: JobId = JobId(1);

struct Ledger(Needed);

impl LedgerQueries for Ledger {
    fn of(&self, _: JobId) -> BoxFuture<'_, Result<Needed, Error>> {
        Box::pin(async { Ok(self.0) })
    }

    fn jobs(&self) -> BoxFuture<'_, Result<Vec<(JobId, Needed)>, Error>> {
        Box::pin(async { Ok(vec![(JOB, self.0)]) })
    }

    fn fate(&self, _: JobId) -> BoxFuture<'_, Result<Fate, Error>> {
        Box::pin(async { Ok(Fate::NoResult) })
    }

    fn finalize_again(&self, _: Finalization) -> BoxFuture<'_, Result<(), Error>> {
        Box::pin(async { Ok(()) })
    }

    fn is_contested(&self) -> BoxFuture<'_, bool> {
        Box::pin(async { false })
    }

    fn is_backing_up(&self) -> BoxFuture<'_, Result<bool, Error>> {
        Box::pin(async { Ok(false) })
    }

    fn input(&self, job: JobId) -> BoxFuture<'_, Result<(Needed, Vec<PieceRef>), Error>> {
        Box::pin(async move { Ok((self.of(job).await?, Vec::new())) })
    }
}

async fn time(what: &str, work: impl Future<Output = Result<(), Error>>) -> Result<(), Error> {
    let start = Instant::now();
    work.await.inspect(|()| println!("{what}: {:.1?}", start.elapsed()))
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let count: u32 = std::env::args().nth(1).ok_or("say how many shards")?.parse()?;
    let (dir, keys) = (tempfile::tempdir()?, [0, 1, 2].map(|seed| SecretKey::from_bytes([seed; 32])));
    let (mut servers, mut peers, mut stores) = (Vec::new(), Vec::new(), Vec::new());
    for key in &keys {
        let server = Server::bind(([127, 0, 0, 1], 0).into(), None).await?;
        peers.push(Peer::open(key.id(), vec![server.address()?]));
        servers.push(server);
    }
    for (key, server) in keys.into_iter().zip(servers) {
        let store = Arc::new(Store::on_disks(&dir.path().join(key.id().to_string()), &key, &peers)?);
        let (router, is_trusted) = (store.routes(), Arc::new(|_| true));
        let routes =
            NodeRoutes { key, router, is_trusted, connections_max: 1024, read_buffer_bytes: 64 << 10 };
        tokio::spawn(server.with_nodes(routes).serve(axum::Router::new()));
        stores.push(store);
    }

    let shards: Vec<_> = (0..count).map(|at| Piece::from_bytes(at.to_le_bytes().repeat(64))).collect();
    let files = (0..).zip(&shards).map(|(at, shard)| ResultFile::new("{}", at, shard.name()));
    let listing = Piece::from_bytes(Listing::new(files.collect()).encode());
    let ledger = Ledger(Needed::Result { listing: listing.name() });
    let all = || stream::iter(shards.iter().chain([&listing])).map(Ok);

    time("save", all().try_for_each_concurrent(256, |shard| stores[0].save(JOB, Kind::Result, shard)))
        .await?;
    let load = async |shard: &Piece| stores[1].load(Kind::Result.key(JOB, shard.name().hash)).await.map(drop);
    time("read", all().try_for_each_concurrent(16, load)).await?;
    time("collect", stores[1].collect(&ledger)).await?;
    time("repair a whole disk", stores[1].repair(&ledger)).await?;
    time("discard", stores[2].collect(&Ledger(Needed::Nothing))).await?;
    time("repair an empty disk", stores[2].repair(&ledger)).await?;
    Ok(())
}
