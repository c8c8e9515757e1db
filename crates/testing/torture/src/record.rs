//! The record: everything that was asked of the grid or done to it, with its answer and its times.
//!
//! It is kept as JSON lines, so that records of several programs can be joined, and so that a violation can be
//! looked up with `grep`.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::Write,
    path::Path,
    sync::Mutex,
    time::{Instant, SystemTime},
};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

/// Microseconds of Unix time.
pub type Time = u64;
pub const SECOND: Time = 1_000_000;

/// Something that began no earlier than `start` and was over by `end`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct RecordEntry {
    pub start: Time,
    pub end: Time,
    #[serde(flatten)]
    pub event: RecordedEvent,
}

/// One line of the record. `via` is the index of the coordinator that was asked.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum RecordedEvent {
    /// A client means to run a job under `key`. One honest machine gets `root` for it, or none if a kernel traps.
    Intent {
        key: String,
        root: Option<String>,
        terms: Option<Terms>,
        /// Such a job also claims too little room, so it may fail for want of that.
        #[serde(default)]
        keeps_input: bool,
    },
    /// One try at submitting, and the job that was acknowledged.
    Submit {
        key: String,
        reply: Reply<String>,
    },
    Status {
        via: usize,
        job: String,
        reply: Reply<Status>,
    },
    Cancel {
        via: usize,
        job: String,
        reply: Reply<Status>,
    },
    List {
        via: usize,
        reply: Reply<Vec<Status>>,
    },
    Convictions {
        via: usize,
        reply: Reply<Vec<String>>,
    },
    Fetch {
        job: String,
        reply: Reply<Fetched>,
    },
    /// One look at a study whose jobs had all been seen to be finalized. Nothing is `due` once its deletion is confirmed.
    Study {
        study: String,
        look: StudyLook,
        due: Option<BySample>,
        reply: Reply<BySample>,
    },
    /// The HTTP status that a request with a made-up token got.
    #[serde(rename = "trespass")]
    BadToken {
        via: usize,
        code: u16,
    },
    /// The HTTP status that a submitter got for cancelling somebody else's job.
    #[serde(rename = "sabotage")]
    ForeignCancel {
        via: usize,
        job: String,
        code: u16,
    },
    /// The jobs that the grid had before the record began.
    Began {
        coordinators: usize,
        jobs: Vec<String>,
    },
    /// From now on the grid has this many coordinators.
    Resized {
        coordinators: usize,
    },
    /// All faults are healed, for good, and the final check of every job follows.
    Settled,
    Fault {
        kind: String,
        nodes: Vec<String>,
    },
    /// From now on this worker is a liar of this kind. No rule reads it, but it explains a slow job.
    Recruited {
        node: String,
        liar: String,
    },
    /// Throughout this entry, no majority of the coordinators could talk to each other.
    NoMajority,
    /// This entry lasts from the beginning of a backup until the whole grid was restored from it.
    Forgotten,
    /// The grid has confirmed that this job is deleted.
    Deleted {
        job: String,
    },
    /// A command was delivered after the one that corrected it had been confirmed.
    LateCommand {
        took_effect: bool,
    },
    /// How long the grid took to do what it must do by itself, or how long we waited in vain.
    Awaited {
        what: Recovery,
        done: bool,
    },
    /// An honest node ended, and no fault had told it to.
    Exited {
        node: String,
        status: String,
    },
    Lied {
        worker: String,
    },
    /// How often the nodes' logs say that they did something which clients cannot see. No rule reads it.
    Logged {
        what: String,
        times: usize,
    },
}

/// A way to read a study.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum StudyLook {
    /// Gives each sample's root, as the grid lists it.
    Status,
    /// Gives each sample's root, as `result verify` vouches for it in a fetched folder.
    Fetch,
    /// Gives each sample's proven counts of some k-mers.
    Search,
}

/// What a [`StudyLook`] gives, by the samples' names.
pub type BySample = BTreeMap<String, String>;

/// What the documented formula makes of the flags that a pipeline is submitted with.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Terms {
    pub auditors: u64,
    pub risk: f64,
}

/// Something that the grid must do by itself, and that the run waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Recovery {
    /// The majority takes a write while a minority is down.
    Failover,
    /// Every coordinator is ready again.
    Rejoin,
    /// A notary has its lost copies back.
    Repair,
    /// `cluster status` shows that a node with a hung disk, or a notary that is cut off, is not ready.
    Withdrawal,
    /// No notary has a copy of anything of a deleted job.
    Erasure,
    /// With no more faults coming, every job ends.
    Drain,
    /// A study can be listed, searched and fetched, or a dataset with a damaged copy be counted.
    Reading,
    /// The operator's next step is accepted once the last is installed, and a harmful edit is refused.
    Change,
    /// No surplus copy is left, and the room that the ledger calls free is there on the disks.
    Account,
}

/// What came of one call.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reply<T> {
    Ok(T),
    /// The grid says that there is no such thing.
    Missing,
    /// A refusal, or a failure to connect.
    Error(String),
    /// An answer that the interface does not allow.
    Garbled(String),
    /// We stopped waiting.
    Abandoned,
}

impl<T> Reply<T> {
    pub fn ok(&self) -> Option<&T> {
        if let Self::Ok(value) = self { Some(value) } else { None }
    }

    pub fn and_then<U>(self, next: impl FnOnce(T) -> Reply<U>) -> Reply<U> {
        match self {
            Self::Ok(value) => next(value),
            Self::Missing => Reply::Missing,
            Self::Error(why) => Reply::Error(why),
            Self::Garbled(why) => Reply::Garbled(why),
            Self::Abandoned => Reply::Abandoned,
        }
    }
}

/// The fields of a job's status that the checker reads. They are declared again here, so that a change to the API shows.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Status {
    pub id: String,
    pub phase: Phase,
    pub root: Option<String>,
    pub failure: Option<String>,
    pub dataset: Option<String>,
    pub progress: BTreeMap<String, u64>,
    pub stages: Vec<StageProgress>,
    pub convicted: Vec<String>,
    pub activity: Activity,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    Accepted,
    Running,
    Verifying,
    Finalized,
    Failed,
}

impl Phase {
    pub fn is_final(self) -> bool {
        self >= Self::Finalized
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StageProgress {
    pub tasks: u64,
    pub committed: u64,
    pub recomputed: u64,
    pub convictions: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Activity {
    pub stages: Vec<StageActivity>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StageActivity {
    pub proven: u64,
    pub auditing: u64,
    pub disputed: u64,
}

/// A result on the client's disk.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fetched {
    /// The root that `result verify` vouched for, if it did.
    pub verified_root: Option<String>,
    /// Whether a k-mer job's spectrum and summary, or all of a pipeline's files, are right, byte for byte.
    pub same_files: bool,
    /// The signature on its receipt.
    pub signature: String,
    /// The key that made it.
    #[serde(default)]
    pub signer: String,
    /// A hash of the rest of the receipt.
    #[serde(default)]
    pub contents: u64,
    /// The chance of collusion that its receipt states.
    pub risk: Option<f64>,
}

/// Appends entries to a file, on a clock that never steps.
pub struct Recorder {
    file: Mutex<File>,
    origin: (Instant, Time),
}

impl Recorder {
    pub fn create(path: &Path) -> Result<Self> {
        let file = File::create(path).with_context(|| format!("cannot write {}", path.display()))?;
        let unix = SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as Time;
        Ok(Self { file: Mutex::new(file), origin: (Instant::now(), unix) })
    }

    pub fn now(&self) -> Time {
        self.origin.1 + self.origin.0.elapsed().as_micros() as Time
    }

    /// Records something that lasted from `start` until now.
    pub fn since(&self, start: Time, event: RecordedEvent) {
        let mut line =
            serde_json::to_vec(&RecordEntry { start, end: self.now(), event }).expect("entries are JSON");
        line.push(b'\n');
        // A record with a hole would prove nothing, so there is no going on.
        self.file.lock().expect("no writer panicked").write_all(&line).expect("the record can be written");
    }

    pub fn note(&self, event: RecordedEvent) {
        self.since(self.now(), event);
    }
}

pub fn read(path: &Path) -> Result<Vec<RecordEntry>> {
    json_lines(path)
}

/// Reads a lab's `lies.jsonl`, which has no times.
pub fn read_lies(path: &Path) -> Result<Vec<RecordEntry>> {
    #[derive(Deserialize)]
    struct Lie {
        worker: String,
    }
    let entry = |Lie { worker }| RecordEntry { start: 0, end: 0, event: RecordedEvent::Lied { worker } };
    Ok(json_lines(path)?.into_iter().map(entry).collect())
}

fn json_lines<T: DeserializeOwned>(path: &Path) -> Result<Vec<T>> {
    let text = fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
    let values = serde_json::Deserializer::from_str(&text).into_iter().collect::<Result<_, _>>();
    values.with_context(|| format!("{} is damaged", path.display()))
}
