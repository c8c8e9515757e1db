//! Imports that outlast their URLs' signatures.
//!
//! A share can only be cut from its start, so one that takes longer than a signature lasts would never end. Instead, an
//! import from signed URLs is paused when one is refused or its client goes. When the same share of the same files is asked
//! for again, its reads go on from the bytes that they had reached, as after any failed request. Nothing is stored, so a
//! paused import that is lost costs only time.

use std::{
    collections::VecDeque,
    pin::pin,
    sync::{Arc, Mutex, atomic::AtomicU64},
    task::Poll,
    time::Duration,
};

use assay_api::{Cause, notary::Imported};
use assay_commitment::Hash;
use assay_program::{CutOptions, InputFile};
use futures::{StreamExt, TryStreamExt, poll, stream};
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore, mpsc, watch},
    task::unconstrained,
    time::sleep,
};
use tokio_util::task::AbortOnDropHandle;

use super::{
    Importer, NotaryApi, UPDATES_QUEUED_MAX, Updates,
    limits::{AT_ONCE_MAX, ImportSlot, WaitBudget},
    remote::{RemoteFile, Sources},
    send_progress,
};
use crate::{error::Error, notary::Notary};

/// A share that has ended is kept too, since the others may need more signatures. Its updates take at most about 100 MB.
const KEPT_MAX: usize = 4;
/// A signature may expire overnight.
const KEPT_FOR: Duration = Duration::from_secs(24 * 3600);
const CONFIRMATIONS_AT_ONCE: usize = 4;

/// The imports that no client follows just now.
pub struct PausedImports {
    /// The oldest first, each with the task that drops it in time.
    kept: Mutex<VecDeque<(ResumableImport, AbortOnDropHandle<()>)>>,
    /// A paused import holds no slot, but its threads keep their memory. Those of every import hold one of these.
    memory: Arc<Semaphore>,
}

/// One share's import. Dropping it stops it.
pub(super) struct ResumableImport {
    /// The hash of all that decides which parts come out.
    identity: Hash,
    sources: watch::Sender<Sources>,
    read_bytes: Arc<AtomicU64>,
    /// Every update so far but those of progress, for whichever client follows it.
    history: watch::Receiver<Vec<Imported>>,
    task: AbortOnDropHandle<()>,
}

impl Default for PausedImports {
    fn default() -> Self {
        Self { kept: Mutex::default(), memory: Arc::new(Semaphore::new(AT_ONCE_MAX)) }
    }
}

impl PausedImports {
    /// Has the import of this identity, if it is here, go on with `files`.
    pub(super) fn resume(&self, identity: Hash, files: &Arc<[RemoteFile]>) -> Option<ResumableImport> {
        let import = self.remove(|import| import.identity == identity)?;
        if matches!(import.history.borrow().last(), Some(Imported::Failed(_))) {
            return None;
        }
        import.sources.send_replace(Sources::Given(files.clone()));
        Some(import)
    }

    /// The memory for a new import, whose caller has a slot. A paused import gives way to it.
    pub(super) async fn make_room(&self) -> OwnedSemaphorePermit {
        // The first poll takes a place in the queue, so that no later import gets what is freed for this one.
        let mut memory = pin!(unconstrained(self.memory.clone().acquire_owned()));
        if let Poll::Ready(memory) = poll!(&mut memory) {
            return memory.expect("it is never closed");
        }
        self.remove(|import| !import.task.is_finished());
        memory.await.expect("it is never closed")
    }

    fn pause(self: &Arc<Self>, import: ResumableImport) {
        import.sources.send_replace(Sources::Withdrawn);
        let (paused, identity) = (Arc::downgrade(self), import.identity);
        let expiry = tokio::spawn(async move {
            sleep(KEPT_FOR).await;
            paused.upgrade().and_then(|paused| paused.remove(|import| import.identity == identity));
        });
        let mut kept = self.kept.lock().unwrap();
        kept.push_back((import, AbortOnDropHandle::new(expiry)));
        if kept.len() > KEPT_MAX {
            // One that has ended is probably wanted by nobody.
            let oldest_ended = kept.iter().position(|(import, _)| import.task.is_finished());
            kept.remove(oldest_ended.unwrap_or(0));
        }
    }

    fn remove(&self, is_wanted: impl Fn(&ResumableImport) -> bool) -> Option<ResumableImport> {
        let mut kept = self.kept.lock().unwrap();
        let at = kept.iter().position(|(import, _)| is_wanted(import))?;
        kept.remove(at).map(|(import, _expiry)| import)
    }
}

impl ResumableImport {
    pub fn start(
        identity: Hash,
        importer: Importer,
        files: Vec<InputFile>,
        cutting: CutOptions,
        read_bytes: Arc<AtomicU64>,
        memory: OwnedSemaphorePermit,
    ) -> Self {
        let (sources, (record, history)) = (importer.reading.sources.clone(), watch::channel(Vec::new()));
        let (updates, mut made) = mpsc::channel(UPDATES_QUEUED_MAX);
        let importing = async move {
            let outcome = importer.run(files, cutting, &updates, memory).await;
            updates.send(outcome.map_or_else(Imported::Failed, Imported::Done)).await.ok();
        };
        let recording = async move {
            while let Some(update) = made.recv().await {
                record.send_modify(|history| history.push(update));
            }
        };
        let task = tokio::spawn(async move { _ = tokio::join!(importing, recording) });
        Self { identity, sources, read_bytes, history, task: AbortOnDropHandle::new(task) }
    }

    /// Sends a client every update from the first, and then keeps the import for its next request, unless it has failed.
    pub async fn follow(self, api: Arc<NotaryApi>, updates: Updates, total_bytes: u64, slot: ImportSlot) {
        let mut sources = self.sources.subscribe();
        let refusal = async {
            loop {
                if let Sources::Refused(why) = &*sources.borrow_and_update() {
                    return Cause::Conflict.because(format!(
                        "{why}. If its signature has expired, go on within a day, with a new one or a URL that lasts longer"
                    ));
                }
                _ = sources.changed().await;
            }
        };
        let (last, is_kept) = tokio::select! {
            biased;
            () = updates.closed() => (None, true),
            () = send_progress(&updates, &self.read_bytes, total_bytes) => (None, true),
            refusal = refusal => (Some(Imported::Failed(refusal)), true),
            last = self.relay(&api.notary, &updates) => {
                let is_done = matches!(last, Ok(Imported::Done(_)));
                (Some(last.unwrap_or_else(|why| Imported::Failed(Cause::Unavailable.because(why)))), is_done)
            }
        };
        // Before the slot is free, so that its next holder finds the import that has the memory.
        if is_kept {
            api.paused_imports.pause(self)
        } else {
            drop(self)
        }
        drop(slot);
        if let Some(last) = last {
            updates.send(last).await.ok();
        }
    }

    /// Sends every update but the last, which it returns.
    async fn relay(&self, notary: &Notary, updates: &Updates) -> Result<Imported, Error> {
        let (mut history, mut wait_budget) = (self.history.clone(), WaitBudget::new());
        let earlier = history.borrow().len();
        // A part that was saved before the pause may have lost copies since, or been deleted with its upload.
        let confirmed = |at| async move {
            let update = self.history.borrow().get(at).cloned().expect("the history only grows");
            let Imported::Part(place, ack) = update else { return Ok::<_, Error>(update) };
            Ok(Imported::Part(place, notary.confirm_input(ack.body.job, ack.body.piece).await?))
        };
        let mut replay = stream::iter(0..earlier).map(confirmed).buffered(CONFIRMATIONS_AT_ONCE);
        let mut at = 0;
        loop {
            let update = match replay.try_next().await? {
                Some(update) => update,
                None => {
                    let history = history.wait_for(|history| history.len() > at).await;
                    history.map_err(|_| Error::Local("the import has stopped".into()))?[at].clone()
                }
            };
            if matches!(update, Imported::Done(_) | Imported::Failed(_)) {
                return Ok(update);
            }
            wait_budget.wait_for(updates.send(update)).await?;
            at += 1;
        }
    }
}
