//! The log, as Raft sees it: read from memory, and written to disk in order by one task.
//!
//! Raft is told that an entry or a vote is saved only after its sync. Whatever queues up during one sync shares the
//! next, and meanwhile Raft goes on sending heartbeats. Compaction bounds the memory, and callers' limit on
//! batches in flight bounds the queue.

use std::{
    fmt::Debug,
    io,
    ops::RangeBounds,
    sync::{Arc, Mutex},
    time::Duration,
};

use openraft::{
    EntryPayload, LogState, RaftLogReader,
    storage::{IOFlushed, RaftLogStorage},
};
use tokio::{
    sync::{mpsc, oneshot, watch},
    time::Instant,
};

use super::{
    blocking,
    disk::{Disk, LogContents, Write},
};
use crate::{
    params::{HUNG_AFTER, SLOW_SYNC_MIN},
    recovery::{History, LogPosition},
    types::{Entry, LogId, Types, Vote, entry_bytes, position},
    wire::MESSAGE_BYTES,
};

/// The file is shrunk only when less than this is left in it. A busy log would just grow again.
const SHRINK_BELOW_BYTES: u64 = 1 << 20;
/// A leader goes on with a hung disk, since its followers are a majority, but can then drop nothing from its log. It stops once
/// this much more waits to be written.
const HUNG_BYTES_MAX: u64 = if cfg!(test) { 4 << 20 } else { 256 << 20 };

#[derive(Clone)]
pub struct Log {
    contents: Arc<Mutex<LogContents>>,
    jobs: mpsc::UnboundedSender<DiskCommand>,
    pace: watch::Receiver<Pace>,
    /// What has been appended since the disk was last seen not to hang.
    bytes_while_hung: u64,
    votes: watch::Sender<Option<(u64, Instant)>>,
    applied: watch::Receiver<History>,
    /// What the files showed to be applied, and so need not be written down.
    applied_at_boot: Option<LogPosition>,
}

/// How fast the disk is.
#[derive(Clone, Copy, Default)]
struct Pace {
    /// When the write that is under way began.
    writing_since: Option<Instant>,
    last_write: Duration,
}

type Synced = Box<dyn FnOnce(io::Result<()>) + Send>;

enum DiskCommand {
    Write(Vec<Write>, Option<Synced>),
    Shrink,
    /// Runs while the file is whole, and nothing is written to it.
    AtRest(Box<dyn FnOnce() + Send>),
    Close,
    /// Makes every later write take this long.
    #[cfg(test)]
    SlowDown(Duration),
}

impl Log {
    pub(super) fn start(disk: Disk, contents: LogContents, applied: watch::Receiver<History>) -> Self {
        let (jobs, queue) = mpsc::unbounded_channel();
        let (writing, pace) = watch::channel(Pace::default());
        tokio::spawn(write_behind(disk, queue, writing));
        let applied_at_boot = applied.borrow().last();
        Self {
            applied_at_boot,
            contents: Arc::new(Mutex::new(contents)),
            jobs,
            pace,
            bytes_while_hung: 0,
            votes: watch::Sender::new(None),
            applied,
        }
    }

    /// Whether the disk has left a write unanswered for longer than any working disk would.
    pub fn is_hung(&self) -> bool {
        self.pace.borrow().writing_since.is_some_and(|since| since.elapsed() > HUNG_AFTER)
    }

    /// How long the last write took, or the one that is under way if that is longer.
    pub fn sync_time(&self) -> Duration {
        let Pace { writing_since, last_write } = *self.pace.borrow();
        writing_since.map_or(last_write, |since| since.elapsed().max(last_write))
    }

    /// The term of the last vote, and when Raft began to save it.
    pub fn votes(&self) -> watch::Receiver<Option<(u64, Instant)>> {
        self.votes.subscribe()
    }

    #[cfg(test)]
    pub fn slow_down(&self, sync_time: Duration) {
        let _ = self.jobs.send(DiskCommand::SlowDown(sync_time));
    }

    pub fn mark_whole(&self) {
        // A failed disk also fails Raft's next write, which stops the member.
        let _ = self.write(Write::Whole, None);
    }

    /// The whole log, and the last entry of it that has been applied.
    pub fn history(&self) -> (History, Option<LogPosition>) {
        let contents = self.contents.lock().unwrap();
        let applied = self.applied.borrow().clone();
        let last = applied.last();
        (contents.continuing(applied, u64::MAX), last)
    }

    /// The last command of a log that does not say how far it was applied, as release 0.3 left it.
    pub fn possibly_applied(&self) -> Option<LogPosition> {
        let contents = self.contents.lock().unwrap();
        let is_unknown = contents.whole && contents.applied.is_none();
        drop(contents);
        self.last_command().filter(|_| is_unknown)
    }

    /// The last entry that holds a command, unless that has passed into the snapshot.
    pub fn last_command(&self) -> Option<LogPosition> {
        let contents = self.contents.lock().unwrap();
        let has_commands =
            |entry: &&Entry| matches!(&entry.payload, EntryPayload::Normal(batch) if !batch.0.is_empty());
        contents.entries.values().rfind(has_commands).map(|entry| position(entry.log_id))
    }

    /// Writes down how far the log has been applied. Every other write does so too, at no cost.
    pub fn save_applied(&self) {
        if let Some(write) = self.note_applied(&mut self.contents.lock().unwrap()) {
            let _ = self.jobs.send(DiskCommand::Write(vec![write], None));
        }
    }

    fn note_applied(&self, contents: &mut LogContents) -> Option<Write> {
        let write = Write::Applied(
            self.applied
                .borrow()
                .last()
                .filter(|&last| Some(last) > contents.applied.max(self.applied_at_boot))?,
        );
        contents.apply(&write);
        Some(write)
    }

    pub fn bytes(&self) -> u64 {
        self.contents.lock().unwrap().bytes
    }

    /// Runs `work` once all earlier writes are on the disk, and holds the later ones up until it has ended.
    pub async fn at_rest(&self, work: impl FnOnce() -> io::Result<()> + Send + 'static) -> io::Result<()> {
        self.save_applied();
        let (done, outcome) = oneshot::channel();
        self.jobs.send(DiskCommand::AtRest(Box::new(|| _ = done.send(work())))).map_err(|_| closed())?;
        outcome.await.map_err(|_| closed())?
    }

    /// Returns once the file is closed.
    pub async fn close(&self) {
        self.save_applied();
        let _ = self.jobs.send(DiskCommand::Close);
        self.jobs.closed().await;
    }

    fn write(&self, write: Write, synced: Option<Synced>) -> io::Result<()> {
        let mut contents = self.contents.lock().unwrap();
        contents.apply(&write);
        let writes = std::iter::once(write).chain(self.note_applied(&mut contents)).collect();
        self.jobs.send(DiskCommand::Write(writes, synced)).map_err(|_| closed())
    }
}

fn after(last: Option<LogId>) -> u64 {
    last.map_or(0, |last| last.index + 1)
}

fn closed() -> io::Error {
    io::Error::other("the log is closed")
}

async fn write_behind(
    mut disk: Disk,
    mut queue: mpsc::UnboundedReceiver<DiskCommand>,
    pace: watch::Sender<Pace>,
) {
    #[cfg(test)]
    let mut delay = Duration::ZERO;
    // After one failure nothing more is written, or the log on disk could have a hole.
    let mut state: Result<(), String> = Ok(());
    let (mut jobs, mut close) = (Vec::new(), false);
    while !close && queue.recv_many(&mut jobs, usize::MAX).await > 0 {
        let (mut writes, mut waiting, mut shrink) = (Vec::new(), Vec::new(), false);
        let mut at_rest = Vec::new();
        for job in jobs.drain(..) {
            match job {
                DiskCommand::Write(more, synced) => {
                    writes.extend(more);
                    waiting.extend(synced);
                }
                DiskCommand::Shrink => shrink = true,
                DiskCommand::AtRest(work) => at_rest.push(work),
                DiskCommand::Close => close = true,
                #[cfg(test)]
                DiskCommand::SlowDown(sync_time) => delay = sync_time,
            }
        }
        let began = Instant::now();
        pace.send_modify(|pace| pace.writing_since = Some(began));
        #[cfg(test)]
        if !delay.is_zero() {
            tokio::time::sleep(delay).await;
        }
        let last_write;
        (disk, state, last_write) = blocking(move || {
            let state = state.and_then(|()| disk.write(&writes).map_err(|error| error.to_string()));
            waiting.into_iter().for_each(|synced| synced(state.clone().map_err(io::Error::other)));
            let took = began.elapsed();
            if shrink && let Err(error) = disk.shrink() {
                tracing::warn!(%error, "cannot shrink the log's file");
            }
            if state.is_ok() {
                at_rest.into_iter().for_each(|work| work());
            }
            (disk, state, took)
        })
        .await;
        pace.send_replace(Pace { writing_since: None, last_write });
    }
    blocking(move || drop(disk)).await;
}

impl RaftLogReader<Types> for Log {
    async fn try_get_log_entries<R>(&mut self, range: R) -> io::Result<Vec<Entry>>
    where
        R: RangeBounds<u64> + Clone + Debug + Send,
    {
        let contents = self.contents.lock().unwrap();
        let from_start = contents.entries.range((range.start_bound().cloned(), std::ops::Bound::Unbounded));
        Ok(from_start
            .take_while(|(index, _)| range.contains(index))
            .map(|(_, entry)| entry.clone())
            .collect())
    }

    async fn limited_get_log_entries(&mut self, start: u64, end: u64) -> io::Result<Vec<Entry>> {
        let (contents, mut bytes) = (self.contents.lock().unwrap(), 0);
        let fitting = contents.entries.range(start..).take_while(|&(&index, entry)| {
            let fits = index < end && bytes < MESSAGE_BYTES;
            bytes += entry_bytes(entry);
            fits
        });
        Ok(fitting.map(|(_, entry)| entry.clone()).collect())
    }

    async fn read_vote(&mut self) -> io::Result<Option<Vote>> {
        Ok(self.contents.lock().unwrap().vote)
    }
}

impl RaftLogStorage<Types> for Log {
    type LogReader = Self;

    async fn get_log_state(&mut self) -> io::Result<LogState<Types>> {
        let contents = self.contents.lock().unwrap();
        let last = contents.entries.values().next_back().map(|entry| entry.log_id);
        Ok(LogState { last_purged_log_id: contents.purged, last_log_id: last.or(contents.purged) })
    }

    async fn get_log_reader(&mut self) -> Self {
        self.clone()
    }

    async fn save_vote(&mut self, vote: &Vote) -> io::Result<()> {
        let (synced, result) = oneshot::channel();
        self.votes.send_replace(Some((vote.leader_id.term, Instant::now())));
        self.write(Write::Vote(*vote), Some(Box::new(|result| _ = synced.send(result))))?;
        result.await.map_err(|_| closed())?
    }

    async fn append<I>(&mut self, entries: I, flushed: IOFlushed<Types>) -> io::Result<()>
    where
        I: IntoIterator<Item = Entry, IntoIter: Send> + Send,
    {
        let entries: Vec<_> = entries.into_iter().collect();
        let bytes = entries.iter().map(entry_bytes).sum::<usize>() as u64;
        self.bytes_while_hung = if self.is_hung() { self.bytes_while_hung + bytes } else { 0 };
        if self.bytes_while_hung > HUNG_BYTES_MAX {
            return Err(io::Error::other(
                "the disk does not answer, and too much of the log waits to be written",
            ));
        }
        self.write(Write::Append(entries), Some(Box::new(|r| flushed.io_completed(r))))
    }

    async fn truncate_after(&mut self, last: Option<LogId>) -> io::Result<()> {
        self.write(Write::Truncate(after(last)), None)
    }

    async fn purge(&mut self, last: LogId) -> io::Result<()> {
        let before = self.bytes();
        self.write(Write::Purge(last), None)?;
        // Shrinking takes many syncs, during which nothing is saved. On a slow disk a little room is not worth that.
        let is_worth_it = self.sync_time() < SLOW_SYNC_MIN || before >= 2 * SHRINK_BELOW_BYTES;
        if self.bytes() < SHRINK_BELOW_BYTES && is_worth_it {
            self.jobs.send(DiskCommand::Shrink).map_err(|_| closed())?;
        }
        Ok(())
    }
}
