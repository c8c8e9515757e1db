//! Whether a result or an input has enough copies to count as saved.

use std::collections::{BTreeMap, BTreeSet};

use assay_commitment::{Piece, PieceRef};
use assay_dataflow::JobId;
use futures::{StreamExt, future, stream::FuturesUnordered};

use crate::{
    Error, Kind, Store,
    holdings::{HoldingsQuery, ListScope},
    horizon::Horizon,
    object::Objects,
    placement::Location,
    wire::OLD_SETTINGS,
};

/// The files of a result, or the parts of an input, that do not count as saved.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Shortfall {
    /// These have a copy, and can be saved again from it.
    pub too_few: Vec<PieceRef>,
    /// No notary that answers has a copy of these.
    pub gone: Vec<PieceRef>,
}

impl Store {
    /// Saves a result's listing. No count of copies follows this write, so it is read back: a bucket's status of 200 proves nothing.
    pub async fn save_listing(&self, job: JobId, listing: &Piece) -> Result<(), Error> {
        self.save(job, Kind::Result, listing).await?;
        let key = Kind::Result.key(job, listing.name().hash);
        match self.load(key).await {
            Err(Error::Missing(_) | Error::Corrupt(_)) => Err(Error::not_stored(&key)),
            read => read.map(drop),
        }
    }

    /// Counts the copies of a result's files, and waits for no more notaries than it takes to find enough.
    ///
    /// A copy on a disk counts only if it has just been read back, since the job's input is about to be deleted.
    pub async fn shortfall(&self, job: JobId, files: &BTreeSet<PieceRef>) -> Result<Shortfall, Error> {
        self.count_copies(job, Kind::Result, ListScope::Results, files).await
    }

    /// Like [`shortfall`](Self::shortfall), for an upload's parts. A client waits for this, so a copy that is a file of its own
    /// counts if it has the right length.
    pub async fn input_shortfall(&self, job: JobId, parts: &BTreeSet<PieceRef>) -> Result<Shortfall, Error> {
        self.count_copies(job, Kind::Input, ListScope::Input, parts).await
    }

    /// Fails unless each of a result's `files` is on some disk now. Every notary asks this, so nothing is read back.
    pub(crate) async fn check_has_copies(&self, job: JobId, files: &Objects) -> Result<(), Error> {
        let files = files.iter().map(|(key, &bytes)| PieceRef { hash: key.name, bytes }).collect();
        let everything = ListScope::Within(Horizon::among(self.me, 1));
        match self.count_copies(job, Kind::Result, everything, &files).await?.gone.len() {
            0 => Ok(()),
            gone => Err(Error::Unavailable(format!("{gone} files of the result of job {job} are not found"))),
        }
    }

    async fn count_copies(
        &self,
        job: JobId,
        kind: Kind,
        scope: ListScope,
        files: &BTreeSet<PieceRef>,
    ) -> Result<Shortfall, Error> {
        let peers = self.peers.iter().filter(|peer| !peer.is_silent()).cloned().map(Location::Remote);
        let locations = peers.chain([Location::Local(self.volume.clone())]);
        let mut lists: FuturesUnordered<_> =
            locations.map(|at| future::join(future::ready(at.site()), copies_at(at, job, scope))).collect();
        let mut short: BTreeMap<_, _> = files.iter().map(|&file| (file, Vec::new())).collect();
        let (mut answered, mut failure) = (0, Error::Unavailable("too few notaries".into()));
        while !short.is_empty()
            && let Some((site, list)) = lists.next().await
        {
            let Ok(list) = list.map_err(|error| failure = error) else { continue };
            answered += 1;
            for (key, bytes) in list.into_iter().filter(|(key, _)| (key.job, key.kind) == (job, kind)) {
                let file = PieceRef { hash: key.name, bytes };
                if let Some(sites) = short.get_mut(&file) {
                    sites.push(site);
                    if self.is_enough(sites) {
                        short.remove(&file);
                    }
                }
            }
            tokio::task::yield_now().await;
        }
        if !short.is_empty() && answered < self.quorum() {
            return Err(failure);
        }
        if !short.is_empty() && self.peers.iter().any(|peer| peer.is_ahead()) {
            return Err(Error::Unavailable(OLD_SETTINGS.into()));
        }
        let mut shortfall = Shortfall::default();
        for (file, sites) in short {
            if sites.is_empty() { &mut shortfall.gone } else { &mut shortfall.too_few }.push(file);
        }
        Ok(shortfall)
    }
}

async fn copies_at(location: Location, job: JobId, scope: ListScope) -> Result<Objects, Error> {
    let peer = match location {
        Location::Local(volume) => return volume.holdings_of(job, scope).await,
        Location::Remote(peer) => peer,
    };
    let query = HoldingsQuery { jobs: vec![job], scope };
    tokio::select! {
        holdings = peer.holdings(&query, &[]) => holdings?.remove(0),
        () = peer.presence.until_silent() => Err(Error::Unavailable("a notary is silent".into())),
    }
}
