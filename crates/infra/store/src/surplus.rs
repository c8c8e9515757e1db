//! Giving up surplus copies of input and results: those that a notary took as a stand-in, or that now belong to added notaries.
//!
//! The ledger grants room for the owners' copies only, so any others take room that a job has been promised. A notary gives one up
//! once as many *witnesses* as it has owners, who all rank before it, have read theirs back. Notaries may disagree on the ranks, so it is
//! [departures](crate::departures) that keep two of them from relying on each other.

use std::{
    collections::BTreeSet,
    hash::{BuildHasher, RandomState},
    io,
    path::PathBuf,
    sync::Mutex,
};

use assay_commitment::{Hash, NodeId};
use assay_dataflow::JobId;
use futures::{
    FutureExt, StreamExt,
    future::{join_all, try_join_all},
    stream,
};
use serde::{Deserialize, Serialize};
use tokio::{
    fs,
    time::{Instant, sleep, timeout},
};

use crate::{
    Error, Key, Kind, LedgerQueries, Needed, Store,
    checklist::{Chore, Size},
    holdings::{HoldingsQuery, ListScope},
    pack::PACKED_BYTES_MAX,
    params::{SHED_EVERY, SHED_REST_MAX, SHED_REST_MIN},
    peer::OWN_SITE,
    placement::Location,
    wire::OLD_SETTINGS,
};

/// Tables and tallies are small beside these, and go when their job ends.
pub(crate) const SHED_KINDS: [Kind; 2] = [Kind::Input, Kind::Result];
const CONFIRMATIONS_AT_ONCE: usize = 4;
/// After a large grid has grown, hundreds of notaries may rank before an old one.
const CANDIDATES_MAX: usize = 16;
/// So many files are confirmed and then deleted. Room comes soon, and no witness's word is old when it is acted on.
const FILES_AT_ONCE: usize = 64;
/// Unless room is wanted, rounds take at most one part in this many of the time.
const SHEDDING_ONE_IN: u32 = 20;

/// What one round of shedding goes by.
struct Round<'a> {
    ledger: &'a dyn LedgerQueries,
    placement: Hash,
    /// The notaries that have failed as witnesses. They are asked first, so that the others read nothing in vain.
    lacking: Mutex<BTreeSet<NodeId>>,
}

/// What a notary asks of a witness.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct WitnessQuery {
    key: Key,
    /// That of the asker's settings.
    revision: u64,
    /// It names a file that the asker has put beside its own copy.
    token: u64,
}

impl Store {
    /// Says that the disk is short of room, so that surplus copies go now.
    pub fn shed_soon(&self) {
        self.room_wanted.notify_one();
    }

    /// Whether a round that began after this time has given up all the surplus that it ever could.
    pub fn has_shed_since(&self, time: std::time::Instant) -> bool {
        self.last_full_shedding.lock().unwrap().is_some_and(|began| began > time)
    }

    /// Whether every other notary has all of its share that it has room for, so that no more witnesses are to come.
    fn are_shares_settled(&self) -> bool {
        let mut in_service = self.peers.iter().filter(|peer| !peer.presence.is_written_off());
        in_service.all(|peer| !peer.is_silent() && peer.presence.share().is_settled())
    }

    pub(crate) async fn keep_shedding(&self, ledger: &dyn LedgerQueries) {
        let mut pause = SHED_EVERY;
        loop {
            let is_wanted = timeout(pause, self.room_wanted.notified()).await.is_ok();
            // A full disk may get the rest of its share only by this.
            let (began, is_full) = (Instant::now(), self.repair_state.lock().unwrap().is_full);
            if is_wanted || is_full || self.health().is_complete() {
                let were_settled = self.are_shares_settled();
                match self.shed(ledger).await {
                    Ok(is_done) if is_done || were_settled && self.are_shares_settled() => {
                        *self.last_full_shedding.lock().unwrap() = Some(began.into_std());
                    }
                    Ok(_) => {}
                    Err(error) => tracing::debug!(%error, "surplus copies are left for later"),
                }
            }
            pause = SHED_EVERY.max(began.elapsed() * SHEDDING_ONE_IN);
            // Stand-ins whose rounds kept in step would keep refusing to be each other's witnesses.
            let rest = began.elapsed().clamp(SHED_REST_MIN, SHED_REST_MAX);
            sleep(rest + rest * (RandomState::new().hash_one(()) % 300) as u32 / 100).await;
        }
    }

    /// Deletes this notary's copies of input and results that are not its share, and that enough others have. Returns whether none
    /// is left. A draining notary keeps everything. One job's trouble, such as no room to rewrite its pack, holds up no other.
    pub async fn shed(&self, ledger: &dyn LedgerQueries) -> Result<bool, Error> {
        let round = Round { ledger, placement: self.placement_digest(), lacking: Mutex::default() };
        let mut is_done = Ok(true);
        if self.peers.len() >= self.copies(Kind::Input) && !self.draining.contains(&self.me) {
            for (job, needed) in ledger.jobs().await? {
                if needed != Needed::Nothing {
                    let shed = self.shed_job(job, &round).await;
                    is_done = is_done.and_then(|so_far| Ok(so_far & shed?));
                }
            }
        }
        is_done
    }

    async fn shed_job(&self, job: JobId, round: &Round<'_>) -> Result<bool, Error> {
        let check = self.volume.checklist.begin(job, Chore::Shed, (round.placement, SHED_KINDS)).await;
        if check.done().is_some() {
            return Ok(true);
        }
        let (mut found, mut deleted, mut is_freed) = (0, 0, true);
        for kind in SHED_KINDS.into_iter().filter(|&kind| self.peers.len() >= self.copies(kind)) {
            let surplus = self.volume.good_copies(job, kind).await?.into_iter();
            let (packed, files): (Vec<_>, Vec<_>) = surplus
                .filter(|&(key, _)| !self.owns(key))
                .partition(|&(_, bytes)| bytes <= PACKED_BYTES_MAX as u64);
            found += packed.len() + files.len();
            // The pack is rewritten, so it is done once, and when the files have made room.
            for copies in files.chunks(FILES_AT_ONCE).chain([&packed[..]]) {
                deleted += self.give_up(job, kind, copies, round).await?;
            }
            is_freed &= self.drop_dead_records(job, kind, round).await?;
        }
        if found == 0 && is_freed && round.placement == self.placement_digest() {
            check.finish(Size::default());
        }
        Ok(deleted == found && is_freed)
    }

    /// Frees the room of copies that were given up when their pack could not be rewritten. Returns whether none is left.
    async fn drop_dead_records(&self, job: JobId, kind: Kind, round: &Round<'_>) -> Result<bool, Error> {
        if self.volume.has_dead_records(job, kind).await? && !round.ledger.is_backing_up().await? {
            self.volume.delete(job, kind, BTreeSet::new()).await?;
        }
        Ok(!self.volume.has_dead_records(job, kind).await?)
    }

    /// Deletes those of the `copies` that have their witnesses, and returns how many.
    async fn give_up(
        &self,
        job: JobId,
        kind: Kind,
        copies: &[(Key, u64)],
        round: &Round<'_>,
    ) -> Result<usize, Error> {
        if copies.is_empty() || round.ledger.is_backing_up().await? {
            return Ok(0);
        }
        let (departure, peers) =
            (self.volume.departures.begin(copies.iter().map(|it| it.0)), self.peers_now());
        let departing = Vec::from_iter(copies.iter().copied().filter(|&(key, _)| departure.has(key)));
        let (token, revision) = (RandomState::new().hash_one(()), self.revision);
        let token_file = self.token_file(copies[0].0, token);
        fs::File::create(&token_file).await?;
        let confirm = |(key, bytes)| {
            self.has_witnesses(WitnessQuery { key, revision, token }, bytes, round)
                .map(move |is| is.then_some(key))
        };
        let confirmed: Vec<_> =
            stream::iter(departing).map(confirm).buffer_unordered(CONFIRMATIONS_AT_ONCE).collect().await;
        let any_copy = WitnessQuery { key: kind.key(job, Hash([0; 32])), revision, token };
        let is_shared = confirmed.iter().any(Option::is_some) && self.is_folder_shared(any_copy).await;
        // It fails if the file has not been there throughout.
        fs::remove_file(token_file).await?;
        let moved: BTreeSet<Key> = confirmed.into_iter().flatten().collect();
        // In this order: a backup that begins later saves the witnesses' copies.
        if moved.is_empty()
            || is_shared
            || self.has_old_settings().await?
            || round.ledger.is_backing_up().await?
            || (round.placement, peers) != (self.placement_digest(), self.peers_now())
        {
            return Ok(0);
        }
        let (volume, objects) = (self.volume.clone(), moved.len());
        tracing::info!(%job, ?kind, objects, "deleting copies that have moved to other notaries");
        // The disk's threads go on deleting if our caller has gone, and the copies must stay marked until they have finished.
        let deleting = tokio::spawn(async move {
            let _departure = departure.deleting(job);
            volume.delete(job, kind, moved).await
        });
        let deleted = deleting.await;
        if round.placement != self.placement_digest() {
            self.volume.repair_trigger.report();
        }
        deleted.map_err(io::Error::other)?.map(|()| objects)
    }

    /// Whether any other notary has this folder too, be it a witness or not. It would vouch for our copy without knowing of our mark.
    async fn is_folder_shared(&self, query: WitnessQuery) -> bool {
        let answering = self.peers.iter().filter(|peer| !peer.is_silent());
        join_all(answering.map(|peer| peer.witness(query))).await.contains(&Ok(None))
    }

    /// This changes when a notary falls silent or restarts. Either may mean that it has lost the copies that it was a witness for.
    fn peers_now(&self) -> Vec<(bool, u64)> {
        self.peers.iter().map(|peer| (peer.is_silent(), peer.presence.restarts())).collect()
    }

    /// Newer settings may make this notary an owner again.
    async fn has_old_settings(&self) -> Result<bool, Error> {
        // The empty question is for the revision that comes with its answer.
        let query = HoldingsQuery { jobs: Vec::new(), scope: ListScope::Results };
        let answering = Vec::from_iter(self.peers.iter().filter(|peer| !peer.is_silent()));
        try_join_all(answering.iter().map(|peer| peer.holdings(&query, &[]))).await?;
        Ok(self.peers.iter().any(|peer| peer.is_ahead()))
    }

    /// Whether as many witnesses have the object as it has owners, at no fewer sites. A full owner may never get its copy, so a
    /// stand-in will do, if it ranks before us.
    async fn has_witnesses(&self, query: WitnessQuery, bytes: u64, round: &Round<'_>) -> bool {
        let (ranked, copies) = (self.writable(query.key.name), self.copies(query.key.kind));
        let mut unasked = Vec::from_iter(ranked.iter().map_while(Location::peer).take(CANDIDATES_MAX));
        unasked.reverse();
        unasked.sort_by_cached_key(|peer| round.lacking.lock().unwrap().contains(&peer.id()));
        let mut sites = Vec::new();
        while sites.len() + unasked.len() >= copies
            && let Some(peer) = unasked.pop()
        {
            if peer.is_silent() || peer.witness(query).await != Ok(Some(bytes)) {
                round.lacking.lock().unwrap().insert(peer.id());
                continue;
            }
            sites.push(peer.site);
            if sites.len() >= copies && sites.iter().any(|&site| site != sites[0] || site == OWN_SITE) {
                return true;
            }
        }
        false
    }

    /// The size of our copy, for a notary that will delete its own on the strength of it. `None` if the two share a folder.
    pub(crate) async fn witness(
        &self,
        WitnessQuery { key, revision, token }: WitnessQuery,
    ) -> Result<Option<u64>, Error> {
        if fs::try_exists(self.token_file(key, token)).await? {
            tracing::error!(
                "two notaries keep their stores in one folder, so their copies are one: give each its own"
            );
            return Ok(None);
        }
        if revision < self.revision || self.draining.contains(&self.me) {
            return Err(Error::Unavailable(OLD_SETTINGS.into()));
        }
        // Before the read: a departure that is not marked now has either ended, or will begin after the asker's.
        if self.volume.departures.has(key) {
            return Err(Error::Unavailable(format!("{key} is being given up here too")));
        }
        self.volume.confirm(key).await.map(Some)
    }

    /// A witness that sees the asker's file would read the very copy that is to be deleted. It is named like an unfinished write,
    /// so that a start removes it.
    fn token_file(&self, beside: Key, token: u64) -> PathBuf {
        self.volume
            .file(beside)
            .expect("a store with peers is on a disk")
            .with_file_name(format!("departing#{token}"))
    }
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

    use assay_commitment::{PieceRef, SecretKey};
    use assay_protocol::{Fate, Finalization, Peer};
    use futures::future::{BoxFuture, pending};

    use super::*;

    /// Notes that a round has begun, and answers nothing.
    #[derive(Default)]
    struct SilentLedger(AtomicBool);

    impl LedgerQueries for SilentLedger {
        fn jobs(&self) -> BoxFuture<'_, Result<Vec<(JobId, Needed)>, Error>> {
            self.0.store(true, Relaxed);
            pending().boxed()
        }
        fn of(&self, _: JobId) -> BoxFuture<'_, Result<Needed, Error>> {
            pending().boxed()
        }
        fn input(&self, _: JobId) -> BoxFuture<'_, Result<(Needed, Vec<PieceRef>), Error>> {
            pending().boxed()
        }
        fn is_backing_up(&self) -> BoxFuture<'_, Result<bool, Error>> {
            pending().boxed()
        }
        fn fate(&self, _: JobId) -> BoxFuture<'_, Result<Fate, Error>> {
            pending().boxed()
        }
        fn finalize_again(&self, _: Finalization) -> BoxFuture<'_, Result<(), Error>> {
            pending().boxed()
        }
        fn is_contested(&self) -> BoxFuture<'_, bool> {
            pending().boxed()
        }
    }

    #[tokio::test]
    async fn a_share_is_not_settled_on_a_disk_that_refuses_what_its_free_bytes_would_hold() {
        let (dir, key) = (tempfile::tempdir().unwrap(), SecretKey::from_bytes([0; 32]));
        let store = Store::on_disks(dir.path(), &key, &[Peer::open(key.id(), Vec::new())]).unwrap();
        let told = |refused_bytes| {
            let mut state = store.repair_state.lock().unwrap();
            (state.is_full, state.least_refused_bytes) = (true, Some(refused_bytes));
            drop(state);
            store.share_to_tell()
        };
        store.check_format().await.unwrap();
        store.migrate(7).await.unwrap();
        assert!(told(1).is_full() && !told(1).is_settled());
        assert!(told(1 << 60).is_full() && told(1 << 60).is_settled());
    }

    #[tokio::test(start_paused = true)]
    async fn a_round_begins_at_once_when_room_is_wanted() {
        let keys: Vec<_> = (0..3).map(|seed| SecretKey::from_bytes([seed; 32])).collect();
        let peers: Vec<_> = keys.iter().map(|key| Peer::open(key.id(), Vec::new())).collect();
        let (dir, ledger) = (tempfile::tempdir().unwrap(), SilentLedger::default());
        let store = Store::on_disks(dir.path(), &keys[0], &peers).unwrap();
        store.shed_soon();
        timeout(SHED_REST_MIN, store.keep_shedding(&ledger)).await.unwrap_err();
        assert!(ledger.0.load(Relaxed));
    }

    #[tokio::test(start_paused = true)]
    async fn a_notary_that_lacks_copies_gives_up_its_surplus_only_if_it_is_full() {
        let keys: Vec<_> = (0..4).map(|seed| SecretKey::from_bytes([seed; 32])).collect();
        let peers: Vec<_> = keys.iter().map(|key| Peer::open(key.id(), Vec::new())).collect();
        for is_full in [false, true] {
            let (dir, ledger) = (tempfile::tempdir().unwrap(), SilentLedger::default());
            let store = Store::on_disks(dir.path(), &keys[0], &peers).unwrap();
            store.repair_state.lock().unwrap().is_full = is_full;
            tokio::time::timeout(2 * SHED_EVERY, store.keep_shedding(&ledger)).await.unwrap_err();
            assert_eq!(ledger.0.load(Relaxed), is_full);
        }
    }
}
