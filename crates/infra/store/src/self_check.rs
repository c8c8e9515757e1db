//! Detecting that this notary cannot do its work, so that it withdraws from service.
//!
//! Other nodes get past a dead notary quickly. One that accepts work and then hangs costs far more: others wait for
//! their longest timeouts, and it blames the workers whose bytes it cannot take in. So each notary checks its own
//! disk, and whether it reaches the other notaries. While either check fails it withdraws, and the others treat it
//! as dead.

use std::{
    cmp::Reverse,
    io,
    path::{Path, PathBuf},
    sync::{Arc, atomic::Ordering::Relaxed},
};

use assay_commitment::NodeId;
use assay_protocol::{Incarnation, placement::INPUT_COPIES_MIN};
use tokio::{task::spawn_blocking, time::sleep};

use crate::{
    Store,
    disk_probe::{Disks, FileId},
    params::{HUNG, HUNG_ALONE, QUICK_SYNC, SELF_CHECK_EVERY},
    peer::PeerStore,
};

/// Why a notary has withdrawn.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Withdrawal {
    /// It can neither save nor be relied on to read.
    #[error("withdrawn, because its disk {0}")]
    Disk(String),
    /// It cannot save, but can still serve what its own disk holds.
    #[error(
        "withdrawn, because too few other notaries answer for anything to be saved: start them, or fix the network"
    )]
    CutOff,
    /// It could save, but the notaries that it cannot reach are more, and could not read that. It still serves what its side holds.
    #[error("withdrawn, because the notaries are split, and most are on the other side: fix the network")]
    Outnumbered,
    /// It reaches the others, but enough to go on without it cannot connect to it, and could not read what it saved.
    #[error("withdrawn, because other notaries cannot connect to it: open its port to them")]
    Undialled,
    /// It can neither save nor read, and another notary can.
    #[error(
        "withdrawn, because the bucket does not answer it, though it answers another notary: fix this host's network or its keys"
    )]
    BucketCutOff,
    /// What it saved would be lost, and what it lacks may be in the new place. Only new settings end this.
    #[error(
        "withdrawn, because its settings name a store that the grid has left: install its host's newest folder"
    )]
    StoreLeft,
    /// The grid has been restored without it, or it without the grid. It keeps its files as they are.
    #[error(
        "withdrawn, because the grid is of another incarnation: stop this host, and run `assay restore --whole-grid --incarnation {0}`, with its file if it has one"
    )]
    OtherIncarnation(Incarnation),
    /// It would hold up whatever it took part in. The other notaries still read its copies, and it goes on fetching its share.
    #[error(
        "withdrawn, because it takes in or sends copies far more slowly than the other notaries: check its line and its disk"
    )]
    Slow,
}

fn identities(paths: [Option<PathBuf>; 3]) -> [Option<FileId>; 3] {
    paths.map(|path| FileId::of(&path?).ok())
}

impl Store {
    /// The file in a notary's folder that it rewrites twice a second for as long as it runs.
    const PROBE_FILE: &str = "probe";

    /// Probes the disks that hold the notary's folder `dir` and its store, and keeps [`withdrawal`](Self::withdrawal) up to date for as long as
    /// the future is polled. It ends if another disk takes the first one's place, and the notary must then start afresh.
    pub fn run_self_checks(self: Arc<Self>, dir: &Path) -> io::Result<impl Future<Output = ()> + use<>> {
        let probe = dir.join(Self::PROBE_FILE);
        let disks = Disks::open(dir, &probe, self.dir())?;
        let paths = [Some(dir.to_owned()), Some(probe), self.dir().map(Path::to_owned)];
        let (dir, at_start) = (dir.to_owned(), identities(paths.clone()));
        Ok(async move {
            tokio::select! {
                _ = async { tokio::join!(self.disk.keep_probing(disks), self.keep_checking()) } => {}
                () = self.until_disk_is_replaced(paths, at_start) => {
                    tracing::error!(?dir, "another disk or folder has taken the place of the notary's own");
                }
            }
        })
    }

    /// The folder of this notary's copies, unless they are in a bucket.
    pub fn dir(&self) -> Option<&Path> {
        self.volume.dir()
    }

    /// A mount hides the files that are open, the lock and the probe among them, and nothing that was learned of the old
    /// disk holds for the new. If only the store's folder has gone or changed, a survey is enough.
    ///
    /// Each path is compared only with itself, since on an overlay a folder and its files have different devices.
    async fn until_disk_is_replaced(&self, paths: [Option<PathBuf>; 3], at_start: [Option<FileId>; 3]) {
        let [dir, probe, mut store] = at_start;
        loop {
            let paths = paths.clone();
            let Ok([dir_now, probe_now, store_now]) = spawn_blocking(|| identities(paths)).await else {
                return;
            };
            let is_other_device = dir_now.zip(dir).is_some_and(|(now, then)| now.device != then.device);
            if is_other_device || probe_now.is_some() && probe_now != probe {
                return;
            }
            if std::mem::replace(&mut store, store_now) != store_now {
                tracing::warn!("the store's folder has been removed or replaced");
                self.volume.was_replaced();
            }
            sleep(SELF_CHECK_EVERY).await;
        }
    }

    /// Waits until the store's folder has been emptied or replaced, if it has not been since the last call.
    pub async fn until_replaced(&self) {
        self.volume.replaced.notified().await;
    }

    /// Why this notary has withdrawn, if it has.
    pub fn withdrawal(&self) -> Option<Withdrawal> {
        self.withdrawal.borrow().clone()
    }

    /// Waits until this notary is withdrawn for a reason that `matters` to the caller, which it may be already.
    pub async fn until_withdrawn(&self, matters: impl Fn(&Withdrawal) -> bool) -> Withdrawal {
        let mut withdrawal = self.withdrawal.subscribe();
        let found = withdrawal.wait_for(|withdrawal| withdrawal.as_ref().is_some_and(&matters)).await;
        found.expect("the store holds the sender").clone().expect("that is what was waited for")
    }

    /// Withdraws this notary for good: the grid keeps its store elsewhere now.
    pub fn note_left(&self) {
        self.withdrawal.send_replace(Some(Withdrawal::StoreLeft));
    }

    /// Withdraws this notary while the grid that is at work has this incarnation, which is not its own.
    pub fn note_other_incarnation(&self, grids: Option<Incarnation>) {
        *self.other_incarnation.lock().unwrap() = grids.map(Withdrawal::OtherIncarnation);
    }

    /// Whether those that do not answer, or cannot connect to us, are enough to go on as a second store. They may as well be dead.
    /// It does not depend on who is draining, of which the other side may have heard more.
    pub fn may_be_split(&self) -> bool {
        let apart = self.peers.iter().filter(|peer| peer.presence.is_suspect() || peer.presence.is_one_way());
        apart.count() >= INPUT_COPIES_MIN
    }

    /// The notaries that do not answer this one.
    pub fn missed(&self) -> Vec<NodeId> {
        self.peers.iter().filter(|peer| peer.presence.is_suspect()).map(|peer| peer.id()).collect()
    }

    /// Those of them whose pings do not come here either.
    pub fn unheard(&self) -> Vec<NodeId> {
        let unheard =
            self.peers.iter().filter(|peer| peer.presence.is_suspect() && !peer.presence.reaches_us());
        unheard.map(|peer| peer.id()).collect()
    }

    /// Whether too few others reach this notary, and are reached by it, for it to be on a side that can save.
    pub fn is_unreached(&self) -> bool {
        let linked =
            self.peers.iter().filter(|peer| peer.presence.reaches_us() && !peer.presence.is_suspect());
        1 + linked.count() < self.quorum()
    }

    /// Tells the store which notaries the coordinators have online, and so which of the silent ones are at work elsewhere.
    /// Both sides must come to the same conclusion, so they take the leader's word for who is `draining`.
    pub fn note_online(&self, online: &[NodeId], draining: &[NodeId]) {
        let (missed, heard): (Vec<_>, Vec<_>) =
            self.peers.iter().partition(|peer| peer.presence.is_suspect());
        // Those that have given way already are no help, or we would stay at work alone among them.
        let ours = heard.iter().filter(|peer| !peer.presence.is_undialled.load(Relaxed));
        let ours = ours.map(|peer| peer.id()).chain([self.me]).collect();
        let is_at_work =
            |peer: &&&Arc<PeerStore>| online.contains(&peer.id()) && !draining.contains(&peer.id());
        let (calling, theirs): (Vec<_>, Vec<_>) =
            missed.iter().filter(is_at_work).partition(|peer| peer.presence.reaches_us());
        let theirs = theirs.iter().map(|peer: &&&Arc<PeerStore>| peer.id()).collect();
        let (one_way, linked): (Vec<_>, Vec<_>) = heard.iter().partition(|peer| peer.presence.is_one_way());
        let shut_out = one_way.into_iter().filter(is_at_work).count();
        let quorum = self.quorum_without(draining);
        // If only one side can connect to the other, that other is behind a firewall. Clients may not reach it either, so it gives way.
        // But a few starved notaries also fail to connect, and the work of all the others would keep them starved.
        *self.split.lock().unwrap() = if shut_out >= quorum && !is_far_more(1 + linked.len(), shut_out) {
            Some(Withdrawal::Undialled)
        } else {
            (is_far_more(calling.len(), 1 + heard.len()) || is_outnumbered(ours, theirs, draining, quorum))
                .then_some(Withdrawal::Outnumbered)
        };
        self.has_looked_for_split.fetch_or(heard.iter().all(|peer| peer.presence.has_answered()), Relaxed);
    }

    /// Waits until a notary that has just started knows that it is not on the smaller side of a split. Either most notaries have
    /// answered it, or the coordinators have said that the silent ones are not at work.
    pub async fn until_not_outnumbered(&self) {
        while self.may_be_outnumbered() {
            sleep(SELF_CHECK_EVERY).await;
        }
    }

    fn may_be_outnumbered(&self) -> bool {
        if self.has_looked_for_split.load(Relaxed) {
            return *self.split.lock().unwrap() == Some(Withdrawal::Outnumbered);
        }
        let side = |is_ours| {
            self.peers
                .iter()
                .filter(move |peer| peer.presence.has_answered() == is_ours)
                .map(|peer| peer.id())
        };
        is_outnumbered(
            side(true).chain([self.me]).collect(),
            side(false).collect(),
            &self.draining,
            self.quorum(),
        )
    }

    async fn keep_checking(&self) {
        loop {
            sleep(SELF_CHECK_EVERY).await;
            let in_reach = 1 + self.peers.iter().filter(|peer| !peer.presence.is_suspect()).count();
            let cut_off = (in_reach < self.quorum()).then_some(Withdrawal::CutOff);
            let split = self.split.lock().unwrap().clone();
            let no_bucket = self.bucket.is_cut_off.load(Relaxed).then_some(Withdrawal::BucketCutOff);
            let left_out = self.other_incarnation.lock().unwrap().clone();
            let withdrawal =
                self.disk_fault().map(Withdrawal::Disk).or(left_out).or(cut_off).or(split).or(no_bucket);
            let withdrawal = withdrawal.or_else(|| self.slowness());
            self.withdrawal.send_if_modified(|present| {
                if *present == withdrawal || *present == Some(Withdrawal::StoreLeft) {
                    return false;
                }
                if withdrawal.is_none() {
                    // Whatever was saved meanwhile was saved without us.
                    self.volume.repair_trigger.report();
                }
                *present = withdrawal;
                true
            });
        }
    }

    fn disk_fault(&self) -> Option<String> {
        if let Some(failure) = self.disk.last_failure() {
            return Some(format!("fails: {failure}"));
        }
        // Withdrawing helps only if others can do better. When every disk is slow, all should carry on slowly.
        let quick_peers = self
            .peers
            .iter()
            .filter(|peer| peer.presence.disk_delay().is_some_and(|delay| delay < QUICK_SYNC));
        let is_withdrawn = matches!(self.withdrawal(), Some(Withdrawal::Disk(_)));
        let limit = if is_withdrawn || quick_peers.count() >= self.quorum() { HUNG_ALONE } else { HUNG };
        (self.disk.waited() > limit).then(|| "does not answer".to_owned())
    }
}

/// Whether a side of so many notaries must go on, whichever of the two is at fault.
fn is_far_more(side: usize, other: usize) -> bool {
    side > 4 * other
}

/// Draining notaries take no new objects, so they count for neither side. Of two equal sides, that with the lowest id goes on.
fn is_outnumbered(
    mut ours: Vec<NodeId>,
    mut theirs: Vec<NodeId>,
    draining: &[NodeId],
    quorum: usize,
) -> bool {
    [&mut ours, &mut theirs].into_iter().for_each(|side| side.retain(|id| !draining.contains(id)));
    let strength = |side: &[NodeId]| (side.len(), side.iter().min().copied().map(Reverse));
    theirs.len() >= quorum && strength(&theirs) > strength(&ours)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn of_split_notaries_those_that_stay_go_on_however_many_are_draining() {
        let ids: Vec<_> =
            (0..7).map(|seed| assay_commitment::SecretKey::from_bytes([seed; 32]).id()).collect();
        let (few, many) = ids.split_at(3);
        assert!(is_outnumbered(few.into(), many.into(), &[], 3));
        assert!(!is_outnumbered(few.into(), many.into(), many, 2));
        assert!(is_outnumbered(many.into(), few.into(), many, 2));
    }

    /// The others do not give way to it, so it gives way to them, but only while they are enough to go on.
    #[tokio::test(start_paused = true)]
    async fn a_side_that_the_other_cannot_dial_withdraws() {
        let keys: Vec<_> = (0..6).map(|seed| assay_commitment::SecretKey::from_bytes([seed; 32])).collect();
        let ids: Vec<_> = keys.iter().map(|key| key.id()).collect();
        let peers: Vec<_> = ids.iter().map(|&id| assay_protocol::Peer::open(id, Vec::new())).collect();
        let dir = tempfile::tempdir().unwrap();
        let store = Store::on_disks(dir.path(), &keys[0], &peers).unwrap();
        let verdict = |online, draining| {
            store.note_online(online, draining);
            store.split.lock().unwrap().clone()
        };
        sleep(Duration::from_secs(10)).await;
        for _ in 0..crate::presence::ONE_WAY_AFTER_PINGS {
            assert_eq!(verdict(&ids, &[]), None, "it was only paused");
            store.peers.iter().for_each(|peer| peer.presence.answered_our_ping());
            store.peers[..2].iter().for_each(|peer| peer.presence.pinged_us());
        }
        assert!(store.may_be_split());
        assert_eq!(verdict(&ids, &[]), Some(Withdrawal::Undialled));
        assert_eq!([verdict(&ids[..5], &[]), verdict(&ids, &ids[5..])], [None, None]);
        store.peers[4].presence.pinged_us();
        assert_eq!(verdict(&ids, &[]), None);
    }

    /// Two starved notaries of 324 once made all the others withdraw.
    #[tokio::test(start_paused = true)]
    async fn many_notaries_do_not_give_way_to_a_few_that_cannot_dial_them() {
        let keys: Vec<_> = (0..20).map(|seed| assay_commitment::SecretKey::from_bytes([seed; 32])).collect();
        let ids: Vec<_> = keys.iter().map(|key| key.id()).collect();
        let peers: Vec<_> = ids.iter().map(|&id| assay_protocol::Peer::open(id, Vec::new())).collect();
        let expected = [(3, None, Some(Withdrawal::Outnumbered)), (4, Some(Withdrawal::Undialled), None)];
        for (few, of_the_many, of_the_few) in expected {
            let dirs = [(); 2].map(|()| tempfile::tempdir().unwrap());
            let is_of_the_few = |peer: &&Arc<PeerStore>| ids[..few].contains(&peer.id());

            let store = Store::on_disks(dirs[0].path(), &keys[19], &peers).unwrap();
            for peer in store.peers.iter().filter(is_of_the_few) {
                (0..crate::presence::ONE_WAY_AFTER_PINGS).for_each(|_| peer.presence.answered_our_ping());
            }
            store.note_online(&ids, &[]);
            assert_eq!(*store.split.lock().unwrap(), of_the_many);

            let store = Store::on_disks(dirs[1].path(), &keys[0], &peers).unwrap();
            let many = Vec::from_iter(store.peers.iter().filter(|peer| !is_of_the_few(peer)));
            let watching = futures::future::join_all(many.iter().map(|peer| store.ping_as_needed(peer)));
            tokio::time::timeout(Duration::from_secs(10), watching).await.unwrap_err();
            many.iter().for_each(|peer| peer.presence.pinged_us());
            store.note_online(&ids, &[]);
            assert_eq!(*store.split.lock().unwrap(), of_the_few);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_notary_whose_side_has_given_way_does_not_stay_alone() {
        let keys: Vec<_> = (0..7).map(|seed| assay_commitment::SecretKey::from_bytes([seed; 32])).collect();
        let ids: Vec<_> = keys.iter().map(|key| key.id()).collect();
        let peers: Vec<_> = ids.iter().map(|&id| assay_protocol::Peer::open(id, Vec::new())).collect();
        let dir = tempfile::tempdir().unwrap();
        let store = Store::on_disks(dir.path(), &keys[0], &peers).unwrap();
        let (ours, theirs): (Vec<_>, Vec<_>) = store.peers.iter().partition(|it| ids[..4].contains(&it.id()));
        let watching = futures::future::join_all(theirs.iter().map(|peer| store.ping_as_needed(peer)));
        tokio::time::timeout(Duration::from_secs(10), watching).await.unwrap_err();
        for (have_given_way, verdict) in [(false, None), (true, Some(Withdrawal::Outnumbered))] {
            ours.iter().for_each(|peer| peer.presence.is_undialled.store(have_given_way, Relaxed));
            store.note_online(&ids[4..], &[]);
            assert_eq!(*store.split.lock().unwrap(), verdict);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_notary_that_has_just_started_takes_no_work_before_it_has_heard_the_others() {
        let keys: Vec<_> = (0..7).map(|seed| assay_commitment::SecretKey::from_bytes([seed; 32])).collect();
        let ids: Vec<_> = keys.iter().map(|key| key.id()).collect();
        let peers: Vec<_> = ids.iter().map(|&id| assay_protocol::Peer::open(id, Vec::new())).collect();
        let dir = tempfile::tempdir().unwrap();
        let having_heard = |others: usize| {
            let store = Store::on_disks(dir.path(), &keys[0], &peers).unwrap();
            store.peers[..others].iter().for_each(|peer| peer.presence.heard());
            store.note_online(&[], &[]);
            store
        };
        let takes_work =
            |store: &Store| futures::FutureExt::now_or_never(store.until_not_outnumbered()).is_some();
        assert!(takes_work(&having_heard(3)), "a dead minority delays nothing");

        let store = having_heard(2);
        assert!(!takes_work(&store), "it may be on the smaller side");
        let watching =
            futures::future::join_all(store.peers[2..].iter().map(|peer| store.ping_as_needed(peer)));
        tokio::time::timeout(Duration::from_secs(10), watching).await.unwrap_err();
        for (online, are_the_others_dead) in [(&ids[..], false), (&ids[..3], true)] {
            store.note_online(online, &[]);
            assert_eq!(takes_work(&store), are_the_others_dead);
        }
    }

    /// Each side has had the settings that drain a notary of its own, and the leader has had one of those.
    #[tokio::test(start_paused = true)]
    async fn exactly_one_side_withdraws_whatever_each_has_heard_of_a_drain() {
        let keys: Vec<_> = (0..6).map(|seed| assay_commitment::SecretKey::from_bytes([seed; 32])).collect();
        let ids: Vec<_> = keys.iter().map(|key| key.id()).collect();
        let peers: Vec<_> = ids.iter().map(|&id| assay_protocol::Peer::open(id, Vec::new())).collect();
        let mut withdrawn = Vec::new();
        for side in [0..3, 3..6] {
            let dir = tempfile::tempdir().unwrap();
            let store = Store::on_disks(dir.path(), &keys[side.start], &peers).unwrap();
            let store = store.without(&ids[side.start + 1..side.start + 2]);
            let across = store.peers.iter().filter(|peer| !ids[side.clone()].contains(&peer.id()));
            let watching = futures::future::join_all(across.map(|peer| store.ping_as_needed(peer)));
            tokio::time::timeout(Duration::from_secs(10), watching).await.unwrap_err();
            assert!(store.may_be_split());
            store.note_online(&ids, &ids[1..2]);
            withdrawn.push(store.split.lock().unwrap().is_some());
        }
        assert_eq!(withdrawn, [true, false]);
    }
}
