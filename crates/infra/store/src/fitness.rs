//! Whether this notary can do its work at all.
//!
//! Everybody knows how to get past a dead notary. One that accepts work and then sits on it is far more costly: others
//! wait for their longest timeouts, and it blames the workers whose bytes it cannot take in. So a notary watches its
//! own disk and its own reach, and while either fails it withdraws, which looks like death to everybody else.

use std::{
    fs::File,
    io::{self, Seek, Write},
    path::Path,
    sync::{Arc, Mutex},
    time::Duration,
};

use tokio::{
    task::spawn_blocking,
    time::{Instant, sleep},
};

use crate::Store;

const PROBE_EVERY: Duration = Duration::from_millis(500);
const JUDGE_EVERY: Duration = Duration::from_millis(250);
/// A disk that takes this long to sync one block is hung, provided that the other notaries' disks are quick.
const HUNG_ALONE: Duration = Duration::from_secs(3);
/// What counts as quick. If all disks stall together, the others' delays are above this by the time that ours
/// reaches [`HUNG_ALONE`], although we learn of them a probe and a ping late.
const QUICK: Duration = Duration::from_secs(1);
/// Beyond this it is hung, however the others fare.
const HUNG: Duration = Duration::from_secs(15);
/// A notary that has restarted misses one ping. This leaves time for the next.
const CUT_OFF_AFTER: Duration = Duration::from_secs(1);

/// Why a notary has withdrawn.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum Unfit {
    /// It can neither save nor be relied on to read.
    #[error("withdrawn, because its disk {0}")]
    Disk(String),
    /// It cannot save, but can still serve what its own disk holds.
    #[error(
        "withdrawn, because no other notary answers and so nothing can be saved: start one, or mend the network"
    )]
    CutOff,
}

/// What the probes of our own disk have shown.
#[derive(Default)]
pub(crate) struct DiskProbe(Mutex<Probes>);

#[derive(Default)]
struct Probes {
    running_since: Option<Instant>,
    last_took: Duration,
    last_failure: Option<String>,
}

impl DiskProbe {
    /// How long the probe under way has taken so far, or the last one did if that was longer.
    pub fn delay(&self) -> Duration {
        let last_took = self.0.lock().unwrap().last_took;
        self.waited().max(last_took)
    }

    fn waited(&self) -> Duration {
        self.0.lock().unwrap().running_since.map_or(Duration::ZERO, |since| since.elapsed())
    }

    /// Overwrites one block and syncs it, again and again. The file stays open, so a shortage of descriptors is not
    /// taken for a bad disk.
    async fn keep_probing(&self, mut file: File) {
        loop {
            let began = Instant::now();
            self.0.lock().unwrap().running_since = Some(began);
            let probe = move || (write_and_sync(&mut file), file);
            let Ok((outcome, returned)) = spawn_blocking(probe).await else { return };
            file = returned;
            // A full disk answers at once, and says so to whoever saves.
            let failure = outcome.err().filter(|error| !crate::error::is_full(error));
            let last_failure = failure.map(|error| error.to_string());
            *self.0.lock().unwrap() =
                Probes { running_since: None, last_took: began.elapsed(), last_failure };
            sleep(PROBE_EVERY).await;
        }
    }
}

fn write_and_sync(file: &mut File) -> io::Result<()> {
    file.rewind()?;
    file.write_all(b"This file shows that the disk takes writes.\n")?;
    file.sync_data()
}

impl Store {
    /// Probes the disk that holds the notary's folder `dir`, and keeps [`unfit`](Self::unfit) up to date for as long as
    /// the future is polled.
    pub fn watch_fitness(self: Arc<Self>, dir: &Path) -> io::Result<impl Future<Output = ()> + use<>> {
        let file = File::options().write(true).create(true).truncate(false).open(dir.join("probe"))?;
        Ok(async move {
            tokio::join!(self.disk.keep_probing(file), self.keep_judging());
        })
    }

    /// Why this notary has withdrawn, if it has.
    pub fn unfit(&self) -> Option<Unfit> {
        self.unfit.borrow().clone()
    }

    /// Waits until this notary is withdrawn for a reason that `matters` to the caller, which it may be already.
    pub async fn until_unfit(&self, matters: impl Fn(&Unfit) -> bool) -> Unfit {
        let mut unfit = self.unfit.subscribe();
        let found = unfit.wait_for(|unfit| unfit.as_ref().is_some_and(&matters)).await;
        found.expect("the store holds the sender").clone().expect("that is what was waited for")
    }

    async fn keep_judging(&self) {
        let mut last_in_reach = Instant::now();
        loop {
            sleep(JUDGE_EVERY).await;
            // Pings are lost on a link that is merely full, so data that still arrives counts too.
            if 1 + self.peers.iter().filter(|peer| peer.shows_life()).count() >= self.quorum() {
                last_in_reach = Instant::now();
            }
            let cut_off = (last_in_reach.elapsed() > CUT_OFF_AFTER).then_some(Unfit::CutOff);
            let unfit = self.disk_fault().map(Unfit::Disk).or(cut_off);
            if unfit != self.unfit() {
                if unfit.is_none() {
                    // Whatever was saved meanwhile was saved without us.
                    self.volume.damage.report();
                }
                self.unfit.send_replace(unfit);
            }
        }
    }

    fn disk_fault(&self) -> Option<String> {
        if let Some(failure) = &self.disk.0.lock().unwrap().last_failure {
            return Some(format!("fails: {failure}"));
        }
        // Withdrawing helps only if others can do better. When every disk is slow, all should carry on slowly.
        let quick_peers =
            self.peers.iter().filter(|peer| peer.disk_delay().is_some_and(|delay| delay < QUICK));
        let is_withdrawn = matches!(self.unfit(), Some(Unfit::Disk(_)));
        let limit = if is_withdrawn || quick_peers.count() >= self.quorum() { HUNG_ALONE } else { HUNG };
        (self.disk.waited() > limit).then(|| "does not answer".to_owned())
    }
}
