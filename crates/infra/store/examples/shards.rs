//! Times the store on a result of many small shards: three notaries in one process, on one real disk.
//!
//!     cargo run --release -p assay-store --example shards -- 400000

use std::{
    io,
    sync::{Arc, OnceLock},
    time::Instant,
};

use assay_commitment::{NodeId, Piece, PieceRef};
use assay_dataflow::{JobId, Listing, ResultFile};
use assay_store::{Dial, Duplex, Error, Kind, LedgerQueries, Needed, Store};
use futures::{StreamExt, TryStreamExt, future::BoxFuture, stream};

const JOB: JobId = JobId(1);

#[derive(Default)]
struct Pipes(OnceLock<Vec<Arc<Store>>>);

impl Dial for Pipes {
    fn dial(&self, notary: NodeId) -> BoxFuture<'_, io::Result<Box<dyn Duplex>>> {
        let (ours, theirs) = tokio::io::duplex(1 << 16);
        let store = self.0.wait()[usize::from(notary.as_bytes()[0])].clone();
        tokio::spawn(async move { store.answer(theirs).await });
        Box::pin(async { Ok(Box::new(ours) as _) })
    }
}

struct Ledger(Needed);

impl LedgerQueries for Ledger {
    fn of(&self, _: JobId) -> BoxFuture<'_, Result<Needed, Error>> {
        Box::pin(async { Ok(self.0) })
    }

    fn jobs(&self) -> BoxFuture<'_, Result<Vec<(JobId, Needed)>, Error>> {
        Box::pin(async { Ok(vec![(JOB, self.0)]) })
    }

    fn input(&self, _: JobId) -> BoxFuture<'_, Result<Vec<PieceRef>, Error>> {
        Box::pin(async { Ok(Vec::new()) })
    }
}

async fn time(what: &str, work: impl Future<Output = Result<(), Error>>) -> Result<(), Error> {
    let start = Instant::now();
    work.await.inspect(|()| println!("{what}: {:.1?}", start.elapsed()))
}

#[tokio::main]
async fn main() -> Result<(), Box<dyn std::error::Error>> {
    let count: u32 = std::env::args().nth(1).ok_or("say how many shards")?.parse()?;
    let (dir, pipes) = (tempfile::tempdir()?, Arc::new(Pipes::default()));
    let ids = [0, 1, 2].map(|at| NodeId::from_bytes([at; 32]));
    let open = |id: &NodeId| Store::on_disks(&dir.path().join(id.to_string()), *id, &ids, pipes.clone());
    let stores: Vec<_> = ids.iter().map(|id| open(id).map(Arc::new)).collect::<Result<_, _>>()?;
    let stores = pipes.0.get_or_init(|| stores);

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
