//! What a notary's store costs in the time after a start, when it holds many results. Run it under `time -v`.
//!
//!     restart DIR fill JOBS FILES BYTES    # stores JOBS results, each of FILES files of BYTES
//!     restart DIR run SECONDS              # delete DIR/checklist first for a start that knows nothing

use std::{
    collections::BTreeMap,
    env, fs,
    path::Path,
    time::{Duration, Instant},
};

use assay_commitment::{Piece, PieceRef, SecretKey};
use assay_dataflow::{JobId, Listing, ResultFile};
use assay_protocol::{Fate, Finalization};
use assay_store::{Error, Kind, LedgerQueries, Needed, Store};
use futures::{StreamExt, future::BoxFuture, stream};
use tokio::time::{sleep, timeout};

/// Every job is finalized, with this listing.
struct Ledger(BTreeMap<JobId, PieceRef>);

#[tokio::main]
async fn main() {
    let arguments: Vec<_> = env::args().skip(1).collect();
    let (dir, number) = (Path::new(&arguments[0]), |at: usize| arguments[at].parse::<u32>().unwrap());
    let (began, key, checklist) = (Instant::now(), SecretKey::from_bytes([1; 32]), dir.join("checklist"));
    let store = Store::on_disks_with_checklist(&dir.join("store"), Some(&checklist), &key, &[]).unwrap();
    if arguments[1] == "fill" {
        let mut listings = BTreeMap::new();
        for job in (1..=number(2)).map(|job| JobId(job.into())) {
            listings.insert(job, fill(&store, job, number(3), number(4)).await);
        }
        return fs::write(dir.join("ledger"), postcard::to_stdvec(&listings).unwrap()).unwrap();
    }
    let ledger = Ledger(postcard::from_bytes(&fs::read(dir.join("ledger")).unwrap()).unwrap());
    let report = async {
        while !store.health().is_complete() {
            sleep(Duration::from_millis(10)).await;
        }
        println!("complete after {:.2?}, with {} jobs lost", began.elapsed(), store.health().lost.len());
    };
    let running = async { tokio::join!(store.maintain(&ledger), report) };
    timeout(Duration::from_secs(number(2).into()), running).await.ok();
}

async fn fill(store: &Store, job: JobId, files: u32, bytes: u32) -> PieceRef {
    let save = async |index: u32| {
        let piece = Piece::from_bytes(index.to_le_bytes().repeat(bytes as usize / size_of::<u32>()));
        store.save(job, Kind::Result, &piece).await.unwrap();
        ResultFile::new("{}", index, piece.name())
    };
    let files = stream::iter(0..files).map(save).buffer_unordered(2048).collect().await;
    let listing = Piece::from_bytes(Listing::new(files).encode());
    store.save(job, Kind::Result, &listing).await.unwrap();
    listing.name()
}

fn at_once<'a, T: Send + 'a>(answer: T) -> BoxFuture<'a, Result<T, Error>> {
    Box::pin(async { Ok(answer) })
}

impl LedgerQueries for Ledger {
    fn of(&self, job: JobId) -> BoxFuture<'_, Result<Needed, Error>> {
        at_once(Needed::Result { listing: self.0[&job] })
    }

    fn jobs(&self) -> BoxFuture<'_, Result<Vec<(JobId, Needed)>, Error>> {
        at_once(self.0.iter().map(|(&job, &listing)| (job, Needed::Result { listing })).collect())
    }

    fn input(&self, job: JobId) -> BoxFuture<'_, Result<(Needed, Vec<PieceRef>), Error>> {
        at_once((Needed::Result { listing: self.0[&job] }, Vec::new()))
    }

    fn is_backing_up(&self) -> BoxFuture<'_, Result<bool, Error>> {
        at_once(false)
    }

    fn fate(&self, job: JobId) -> BoxFuture<'_, Result<Fate, Error>> {
        let listing = self.0[&job];
        at_once(Fate::Finalized(Finalization {
            job,
            plan: listing.hash,
            root: listing.hash,
            listing,
            bytes: 0,
        }))
    }

    fn finalize_again(&self, _: Finalization) -> BoxFuture<'_, Result<(), Error>> {
        at_once(())
    }

    fn is_contested(&self) -> BoxFuture<'_, bool> {
        Box::pin(async { false })
    }
}
