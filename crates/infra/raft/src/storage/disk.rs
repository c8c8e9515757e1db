//! The log's durable copy, in redb. It is read once, at boot.

use std::{collections::BTreeMap, fs, io, panic::catch_unwind, path::Path, sync::Arc, time::SystemTime};

use bytes::Bytes;
use redb::{
    CompactionMode, Database, DatabaseError, ReadableDatabase, ReadableTable, StorageError, TableDefinition,
};
use serde::de::DeserializeOwned;

use super::{ballast::Ballast, damage, log_file::LogFile};
use crate::{
    recovery::{History, LogPosition},
    types::{Entry, LogId, Vote, encode, entry_bytes, position},
};

const ENTRIES: TableDefinition<u64, &[u8]> = TableDefinition::new("entries");
const FACTS: TableDefinition<&str, &[u8]> = TableDefinition::new("facts");
const VOTE: &str = "vote";
const PURGED: &str = "purged";
const WHOLE: &str = "whole";
const APPLIED: &str = "applied";
/// The [`identity`] of the file in which the log was last whole.
const FILE: &str = "file";
/// The version of redb's file format that our first release wrote.
const FIRST_REDB_FORMAT: u8 = 3;
/// Only the pages being written are ever wanted again.
const CACHE_BYTES: usize = 16 << 20;

pub struct Disk {
    database: Database,
    identity: Bytes,
    pub ballast: Arc<Ballast>,
}

#[derive(Default)]
pub struct LogContents {
    pub vote: Option<Vote>,
    pub purged: Option<LogId>,
    pub entries: BTreeMap<u64, Entry>,
    /// The size of `entries`.
    pub bytes: u64,
    /// Whether this disk has helped to found the cluster, or has caught up at some time.
    pub whole: bool,
    /// Whether it has been copied since, as it is in a restore.
    pub is_copy: bool,
    /// Whether it does not say which file it was in, as release 0.3 left it.
    pub is_unmarked: bool,
    /// The last entry that is known to have been applied. Without it a restarted member would take all that follows its
    /// snapshot for uncommitted, and let another history overwrite it.
    pub applied: Option<LogPosition>,
}

pub enum Write {
    Vote(Vote),
    Append(Vec<Entry>),
    /// Drop the entries from this index on.
    Truncate(u64),
    /// Drop the entries up to and including this one.
    Purge(LogId),
    Whole,
    Applied(LogPosition),
}

fn size<'a>(entries: impl IntoIterator<Item = &'a Entry>) -> u64 {
    entries.into_iter().map(|entry| entry_bytes(entry) as u64).sum()
}

impl LogContents {
    fn insert(&mut self, entry: Entry) {
        self.bytes += size([&entry]);
        self.bytes -= size(&self.entries.insert(entry.log_id.index, entry));
    }

    pub fn is_empty(&self) -> bool {
        self.vote.is_none() && self.purged.is_none() && self.entries.is_empty()
    }

    /// `history`, and then the entries that follow it, up to the index `last`.
    pub fn continuing(&self, mut history: History, last: u64) -> History {
        let entries = self.entries.range(history.last().map_or(0, |last| last.index + 1)..);
        history
            .extend(entries.map(|(_, entry)| position(entry.log_id)).take_while(|entry| entry.index <= last));
        history
    }

    pub fn apply(&mut self, write: &Write) {
        match write {
            Write::Vote(vote) => self.vote = Some(*vote),
            Write::Append(entries) => entries.iter().for_each(|entry| self.insert(entry.clone())),
            Write::Truncate(from) => self.bytes -= size(self.entries.split_off(from).values()),
            Write::Purge(last) => {
                let kept = self.entries.split_off(&(last.index + 1));
                self.bytes -= size(std::mem::replace(&mut self.entries, kept).values());
                self.purged = Some(*last);
            }
            Write::Whole => self.whole = true,
            Write::Applied(last) => self.applied = Some(*last),
        }
    }
}

impl Disk {
    pub fn open(path: &Path) -> io::Result<Self> {
        let ballast = Arc::<Ballast>::default();
        let file = LogFile::open(path, ballast.clone())?;
        let open = || {
            Database::builder()
                .set_cache_size(CACHE_BYTES)
                .set_check_integrity_on_open(true)
                .create_with_backend(file)
        };
        // redb takes some kinds of damage for bugs of its own.
        let opened = catch_unwind(open).map_err(|_| damage("the log makes redb panic"))?;
        let database = opened.map_err(|error| match error {
            DatabaseError::DatabaseAlreadyOpen => io::ErrorKind::ResourceBusy.into(),
            // redb reads the version before it checks the header's checksum, and no release wrote one so old.
            DatabaseError::UpgradeRequired(..FIRST_REDB_FORMAT) => damage("the log's header is damaged"),
            DatabaseError::Storage(StorageError::Corrupted(why)) => damage(why),
            DatabaseError::Storage(StorageError::Io(error))
                if error.kind() == io::ErrorKind::UnexpectedEof =>
            {
                damage(error)
            }
            DatabaseError::Storage(StorageError::Io(error)) => error,
            error => io::Error::other(error),
        })?;
        let mut disk = Self { database, identity: identity(&fs::metadata(path)?), ballast };
        // Creates the tables, and shows now that the disk can be written.
        disk.write(&[])?;
        Ok(disk)
    }

    pub fn load(&self) -> io::Result<LogContents> {
        self.try_load().map_err(io::Error::other)
    }

    /// One transaction, synced before it returns.
    pub fn write(&mut self, writes: &[Write]) -> io::Result<()> {
        self.try_write(writes).map_err(io::Error::other)
    }

    /// Makes it a whole log that has been copied from another file.
    pub fn mark_restored(mut self) -> io::Result<()> {
        self.identity.clear();
        self.write(&[Write::Whole])
    }

    /// Gives free pages back to the file system. Takes time in proportion to what is left.
    pub fn shrink(&mut self) -> io::Result<()> {
        self.database.compact(CompactionMode::Balanced).map(drop).map_err(io::Error::other)
    }

    fn try_load(&self) -> Result<LogContents, redb::Error> {
        let transaction = self.database.begin_read()?;
        let facts = transaction.open_table(FACTS)?;
        let mut contents = LogContents {
            vote: facts.get(VOTE)?.map(|vote| decode(vote.value())).transpose()?,
            purged: facts.get(PURGED)?.map(|purged| decode(purged.value())).transpose()?,
            applied: facts.get(APPLIED)?.map(|applied| decode(applied.value())).transpose()?,
            whole: facts.get(WHOLE)?.is_some(),
            is_copy: facts.get(FILE)?.is_some_and(|file| file.value() != self.identity),
            is_unmarked: facts.get(FILE)?.is_none(),
            ..LogContents::default()
        };
        for row in transaction.open_table(ENTRIES)?.iter()? {
            contents.insert(decode(row?.1.value())?);
        }
        Ok(contents)
    }

    fn try_write(&self, writes: &[Write]) -> Result<(), redb::Error> {
        let transaction = self.database.begin_write()?;
        let (mut log, mut facts) = (transaction.open_table(ENTRIES)?, transaction.open_table(FACTS)?);
        for write in writes {
            match write {
                Write::Vote(vote) => drop(facts.insert(VOTE, &*encode(vote))?),
                Write::Append(entries) => {
                    for entry in entries {
                        log.insert(entry.log_id.index, &*encode(entry))?;
                    }
                }
                Write::Truncate(from) => log.retain_in(*from.., |_, _| false)?,
                Write::Purge(last) => {
                    log.retain_in(..=last.index, |_, _| false)?;
                    facts.insert(PURGED, &*encode(last))?;
                }
                Write::Whole => {
                    facts.insert(WHOLE, &[][..])?;
                    facts.insert(FILE, &*self.identity)?;
                }
                Write::Applied(last) => drop(facts.insert(APPLIED, &*encode(last))?),
            }
        }
        drop((log, facts));
        Ok(transaction.commit()?)
    }
}

/// What tells a file from its copies: when it was made, or where that is not recorded, its inode. A snapshot of the whole
/// disk keeps both.
fn identity(file: &fs::Metadata) -> Bytes {
    let made = file.created().ok().and_then(|at| at.duration_since(SystemTime::UNIX_EPOCH).ok());
    #[cfg(unix)]
    let inode = std::os::unix::fs::MetadataExt::ino(file);
    #[cfg(not(unix))]
    let inode = 0u64;
    encode(&made.ok_or(inode))
}

fn decode<T: DeserializeOwned>(bytes: &[u8]) -> io::Result<T> {
    postcard::from_bytes(bytes).map_err(io::Error::other)
}
