//! Applies committed entries to the machine, which lives in memory and is rebuilt at boot from the snapshot.

use std::{fs::File, io, sync::Arc};

use futures::{Stream, TryStreamExt};
use openraft::{
    EntryPayload, RaftSnapshotBuilder, StoredMembership,
    storage::{ApplyResponder, EntryResponder, RaftStateMachine},
    type_config::alias::StoredMembershipOf,
};

use super::{
    ballast::is_disk_full,
    blocking, from_later_release,
    snapshots::{Snapshots, read_machine},
};
use crate::{
    StateMachine,
    feed::Published,
    params::SHORTAGE_PAUSE,
    recovery::History,
    types::{EncodedBatch, Entry, LogId, Snapshot, SnapshotMeta, Types, encode, position},
};

/// A long run of entries, as after a boot, is applied this many commands at a time: some tens of milliseconds.
const COMMANDS_AT_ONCE: usize = 8192;

pub struct Applier<M: StateMachine> {
    machine: M,
    meta: SnapshotMeta,
    history: History,
    snapshots: Arc<Snapshots>,
    published: Arc<Published<M>>,
}

/// What has been applied, but not yet shown to anybody.
struct Unpublished<M: StateMachine> {
    commands: usize,
    changes: Vec<M::Change>,
    answers: Vec<(ApplyResponder<Types>, EncodedBatch)>,
}

impl<M: StateMachine> Unpublished<M> {
    fn new() -> Self {
        Self { commands: 0, changes: Vec::new(), answers: Vec::new() }
    }
}

impl<M: StateMachine> Applier<M> {
    pub(super) fn load(snapshots: Arc<Snapshots>, published: Arc<Published<M>>) -> io::Result<Self> {
        let mut applier = Self {
            machine: M::default(),
            meta: SnapshotMeta::default(),
            history: History::default(),
            snapshots,
            published,
        };
        if let Some(Snapshot { meta, snapshot }) = applier.snapshots.current()? {
            applier.restore(meta, read_machine(snapshot)?);
        }
        Ok(applier)
    }

    pub(super) fn meta(&self) -> &SnapshotMeta {
        &self.meta
    }

    fn restore(&mut self, meta: SnapshotMeta, (machine, history): (M, History)) {
        (self.meta, self.machine, self.history) = (meta, machine, history);
        self.published.publish(self.machine.clone(), &self.history, None);
    }

    fn apply_entry(
        &mut self,
        entry: Entry,
        responder: Option<ApplyResponder<Types>>,
        unpublished: &mut Unpublished<M>,
    ) -> io::Result<()> {
        let mut outcomes = EncodedBatch::default();
        match entry.payload {
            EntryPayload::Blank => {}
            EntryPayload::Membership(members) => {
                self.meta.last_membership = StoredMembership::new(Some(entry.log_id), members);
            }
            EntryPayload::Normal(EncodedBatch(commands)) => {
                unpublished.commands += commands.len();
                for command in commands {
                    // Skipping it would make this member's machine differ from the others'.
                    let command = postcard::from_bytes(&command)
                        .map_err(|_| from_later_release("a command in the log"))?;
                    let outcome = self.machine.apply(command, &mut unpublished.changes);
                    outcomes.0.extend(responder.is_some().then(|| encode(&outcome)));
                }
            }
        }
        self.meta.last_log_id = Some(entry.log_id);
        self.history.push(position(entry.log_id));
        unpublished.answers.extend(responder.map(|responder| (responder, outcomes)));
        Ok(())
    }

    /// Publishes before it answers, so a proposer on the leader finds its changes in the feed.
    fn publish(&self, Unpublished { changes, answers, .. }: Unpublished<M>) {
        self.published.publish(self.machine.clone(), &self.history, Some(changes));
        answers.into_iter().for_each(|(responder, outcomes)| responder.send(outcomes));
    }
}

impl<M: StateMachine> RaftStateMachine<Types> for Applier<M> {
    type SnapshotData = File;
    type SnapshotBuilder = Frozen<M>;

    async fn applied_state(&mut self) -> io::Result<(Option<LogId>, StoredMembershipOf<Types>)> {
        Ok((self.meta.last_log_id, self.meta.last_membership.clone()))
    }

    async fn apply<S>(&mut self, mut entries: S) -> io::Result<()>
    where
        S: Stream<Item = io::Result<EntryResponder<Types>>> + Unpin + Send,
    {
        let mut unpublished = Unpublished::new();
        while let Some((entry, responder)) = entries.try_next().await? {
            self.apply_entry(entry, responder, &mut unpublished)?;
            if unpublished.commands >= COMMANDS_AT_ONCE {
                self.publish(std::mem::replace(&mut unpublished, Unpublished::new()));
                tokio::task::yield_now().await;
            }
        }
        self.publish(unpublished);
        Ok(())
    }

    async fn get_snapshot_builder(&mut self) -> Frozen<M> {
        Frozen {
            machine: self.published.machine(),
            meta: self.meta.clone(),
            history: self.history.clone(),
            snapshots: self.snapshots.clone(),
        }
    }

    async fn install_snapshot(&mut self, meta: &SnapshotMeta, file: File) -> io::Result<()> {
        let read = Arc::new(blocking(move || read_machine::<M>(file)).await?);
        let (snapshots, saved, to_save) = (self.snapshots.clone(), meta.clone(), read.clone());
        outlast_shortages(move || snapshots.save(&saved, &to_save.0, &to_save.1)).await?;
        self.restore(meta.clone(), Arc::unwrap_or_clone(read));
        Ok(())
    }

    async fn get_current_snapshot(&mut self) -> io::Result<Option<Snapshot>> {
        let snapshots = self.snapshots.clone();
        match outlast_shortages(move || snapshots.undamaged()).await? {
            None if super::snapshots::exists(self.snapshots.dir())? => {
                self.get_snapshot_builder().await.build_snapshot().await.map(Some)
            }
            current => Ok(current),
        }
    }
}

/// The machine at one instant, to be written out while the log moves on.
#[derive(Clone)]
pub struct Frozen<M> {
    machine: Arc<M>,
    meta: SnapshotMeta,
    history: History,
    snapshots: Arc<Snapshots>,
}

impl<M: StateMachine> RaftSnapshotBuilder<Types> for Frozen<M> {
    type SnapshotData = File;

    async fn build_snapshot(&mut self) -> io::Result<Snapshot> {
        let Frozen { machine, meta, history, snapshots } = self.clone();
        outlast_shortages(move || {
            snapshots.save(&meta, &*machine, &history)?;
            let current = snapshots.current()?.ok_or(io::ErrorKind::NotFound)?;
            Ok(Snapshot { meta: meta.clone(), snapshot: current.snapshot })
        })
        .await
    }
}

/// Any error with a snapshot stops the member for good. But strangers' connections can use up the process's files for a while,
/// and other programs the disk.
async fn outlast_shortages<T: Send + 'static>(
    work: impl Fn() -> io::Result<T> + Clone + Send + 'static,
) -> io::Result<T> {
    const ENFILE_OR_EMFILE: [i32; 2] = [23, 24];
    loop {
        match blocking(work.clone()).await {
            Err(error)
                if is_disk_full(&error)
                    || error.raw_os_error().is_some_and(|code| ENFILE_OR_EMFILE.contains(&code)) =>
            {
                tokio::time::sleep(SHORTAGE_PAUSE).await;
            }
            done => return done,
        }
    }
}
