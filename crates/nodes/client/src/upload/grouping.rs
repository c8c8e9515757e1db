//! Grouping a k-mer job's reads on their way to the notaries. [`assay_tidewater::group`] does the work and makes the choices. This gives it a
//! disk and the grid's rates, has the coordinators record its choices, and shows its progress.

use std::{
    collections::BTreeSet,
    convert::Infallible,
    env, io,
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::Context;
use assay_api::{Fleet, Grouping};
use assay_limits::DiskReserve;
use assay_program::{CutOptions, Emit, InputSummary, PartPlace, Program};
use assay_tidewater::{
    Packing,
    group::{Grouper, Options, Outgoing, Outlet, PLAIN, Rates, Room, Shortage},
};
use indicatif::{DecimalBytes, ProgressBar};
use tokio::sync::{mpsc, oneshot, watch};

use super::{CutPart, Cutter, SignedAck, Uploader, stopped, to_cut};
use crate::{
    Error, ReadOptions,
    input::{MeasuredInput, warn},
    params::RECHECK_EVERY,
    plan::{bases, pipes},
};

/// Smaller files are sent in about the round trips that recording a choice takes.
const GROUPED_BASES_MIN: u64 = 1_000_000;
/// Grouping leaves this fraction of the space that was free when it began, besides the disk's [reserve](DiskReserve).
const LEFT_FREE_ONE_IN: u64 = 10;
/// Unlike `/tmp`, it is seldom in memory.
const TEMP_DIR_ON_DISK: &str = "/var/tmp";
/// What each thread may have of the part that it is filling.
const FILLING_BYTES_EACH: usize = 64 << 20;
const SHOWN_EVERY: Duration = Duration::from_millis(200);

/// Whether and where a k-mer job's reads are grouped before they are sent.
#[derive(Clone, Debug, Default)]
pub enum GroupReads {
    /// With scratch files in `$TMPDIR`, or else in `/var/tmp`. If that may be too small, the current folder is taken if it has more room.
    #[default]
    Yes,
    /// With scratch files in this folder.
    In(PathBuf),
    /// They are sent in their files' order.
    No,
}

impl GroupReads {
    /// Refuses a folder that was named, and cannot be written to.
    pub(crate) fn check(&self) -> anyhow::Result<()> {
        let Self::In(dir) = self else { return Ok(()) };
        let unusable = || format!("cannot keep scratch files in {}", dir.display());
        tempfile::tempfile_in(dir).map(drop).with_context(unusable)
    }

    /// `enough_bytes` would hold all the reads.
    fn dir(&self, enough_bytes: u64) -> PathBuf {
        match self {
            Self::In(dir) => dir.clone(),
            _ if cfg!(unix) && env::var_os("TMPDIR").is_none() => {
                let usable =
                    [".", TEMP_DIR_ON_DISK].into_iter().filter(|dir| tempfile::tempfile_in(dir).is_ok());
                // The last of equals wins, and the current folder is more often on a network.
                let roomiest = usable
                    .max_by_key(|dir| DiskReserve::of(dir.as_ref()).room_bytes().min(Some(enough_bytes)));
                roomiest.map_or_else(env::temp_dir, PathBuf::from)
            }
            _ => env::temp_dir(),
        }
    }
}

/// Some choices, and who waits for them to be recorded.
type ToRecord = (Vec<(PartPlace, u32)>, oneshot::Sender<()>);

/// The grouper's way to the uploader.
struct ToUploader {
    parts: mpsc::Sender<CutPart>,
    to_record: mpsc::UnboundedSender<ToRecord>,
    rates: watch::Receiver<Rates>,
    /// The plain parts' bytes that have been passed on, in either form.
    sent_bytes: Arc<AtomicU64>,
    progress: ProgressBar,
    /// The scratch folder, and its room at the start.
    scratch: (PathBuf, u64),
    told: Mutex<BTreeSet<Shortage>>,
}

impl Uploader {
    /// How the reads are packed, if they are to be grouped.
    pub(super) async fn grouped_packing(
        &self,
        input: &MeasuredInput<'_>,
        options: &ReadOptions,
    ) -> Option<Packing> {
        let samples = &input.samples;
        let packing = self.groupable.filter(|_| pipes(samples) > 0 || bases(samples) >= GROUPED_BASES_MIN)?;
        if !matches!(options.grouping, GroupReads::No) {
            return Some(packing);
        }
        let earlier = self.client.grouping(self.job, self.source.0).await.unwrap_or_default();
        if earlier.choices.iter().any(|&(_, window)| window != PLAIN) {
            let cost = "this upload began with grouped reads. With --no-grouping they are sent again, and both copies count in your quota";
            warn(&self.progress, &format!("{cost}. To begin afresh: assay job delete {}", self.job));
        }
        None
    }

    pub(super) async fn send_grouped(
        &self,
        (program, packing): (Arc<dyn Program>, Packing),
        MeasuredInput { files, samples, .. }: &MeasuredInput<'_>,
        cutting: CutOptions,
        options: &ReadOptions,
    ) -> anyhow::Result<(Vec<SignedAck>, Vec<InputSummary>)> {
        let (Grouping { choices }, fleet) =
            tokio::try_join!(self.client.grouping(self.job, self.source.0), self.client.fleet())?;
        let enough_bytes = if pipes(samples) > 0 { u64::MAX } else { bases(samples) / 2 };
        let (dir, read) = (options.grouping.dir(enough_bytes), ProgressBar::hidden());
        let room = room_in(&dir);
        let scratch = (dir, (room.spare_bytes)());
        let grouping = Options {
            packing,
            recorded: choices.into_iter().collect(),
            is_rereadable: pipes(samples) == 0,
            threads: options.threads,
            room,
        };
        let ((sender, parts), (to_record, recording)) = (mpsc::channel(1), mpsc::unbounded_channel());
        let (progress, sent_bytes, told) =
            (self.progress.clone(), self.saved.sent_bytes.clone(), Default::default());
        let (latest_rates, rates) = watch::channel(rates_of(fleet, self.source.1));
        let outlet = ToUploader {
            parts: sender,
            to_record,
            rates,
            sent_bytes: sent_bytes.clone(),
            progress,
            scratch,
            told,
        };

        let (first, mut cutting) = to_cut(files, cutting, options, (&read, &self.progress));
        // The grid waits for all of the reading, and not only for a line's worth.
        cutting.filling_bytes_max = cutting.filling_bytes_max.max(options.threads * FILLING_BYTES_EACH);
        let later = Vec::from_iter(files.iter().map(|file| file.input_file().clone().on_warning(drop)));
        let cut_bytes = self.saved.cut_bytes.clone();
        let thread = tokio::task::spawn_blocking(move || {
            Grouper::new(grouping, &outlet).run(|emit: &Emit, is_first| match is_first {
                true => program.cut(&first, &cutting, &|place, part| {
                    cut_bytes.fetch_add(part.len() as u64, Relaxed);
                    emit(place, part)
                }),
                false => program.cut(&later, &cutting, emit),
            })
        });
        tokio::select! {
            biased;
            Err(unrecorded) = self.record(recording) => Err(unrecorded.into()),
            sent = self.send(Cutter { parts, thread }, options.threads) => sent,
            never = self.follow_rates(latest_rates) => match never {},
            never = self.show_grouping(&read, &sent_bytes) => match never {},
        }
    }

    /// Each request has all the choices that have come during the one before it.
    async fn record(&self, mut recording: mpsc::UnboundedReceiver<ToRecord>) -> Result<(), Error> {
        let mut waiting = Vec::new();
        while recording.recv_many(&mut waiting, usize::MAX).await > 0 {
            let grouping = Grouping { choices: waiting.iter().flat_map(|(it, _)| it).copied().collect() };
            self.wait_out_outages(|| self.client.note_grouping(self.job, self.source.0, &grouping)).await?;
            waiting.drain(..).for_each(|(_, recorded)| _ = recorded.send(()));
        }
        Ok(())
    }

    /// Volunteers come and go, and a new grid times their lines as its first upload begins. So this asks often at first.
    async fn follow_rates(&self, latest: watch::Sender<Rates>) -> Infallible {
        let began = Instant::now();
        loop {
            tokio::time::sleep((began.elapsed() / 4).clamp(SHOWN_EVERY / 2, RECHECK_EVERY)).await;
            if let Ok(fleet) = self.client.fleet().await {
                latest.send_replace(rates_of(fleet, self.source.1));
            }
        }
    }

    /// The bar shows how much of the input has been sent. While the reading is ahead of that, its prefix says how far.
    async fn show_grouping(&self, read: &ProgressBar, sent_bytes: &AtomicU64) -> Infallible {
        let verb = self.progress.prefix();
        loop {
            let (read, cut, sent) =
                (read.position(), self.saved.cut_bytes.load(Relaxed), sent_bytes.load(Relaxed));
            let position = (read as f64 * sent as f64 / cut.max(1) as f64) as u64;
            self.progress.set_position(position.min(read).max(self.progress.position()));
            self.progress.set_prefix(match self.progress.length() {
                Some(all) if read >= all || sent >= cut => verb.clone(),
                Some(all) => format!("grouping, {}% read; {verb}", (100.0 * read as f64 / all as f64) as u64),
                None => format!("grouping, {} read; {verb}", DecimalBytes(read)),
            });
            tokio::time::sleep(SHOWN_EVERY).await;
        }
    }
}

impl ToUploader {
    fn begin_recording(&self, window: u32, places: &[PartPlace]) -> io::Result<oneshot::Receiver<()>> {
        let (recorded, receiver) = oneshot::channel();
        let choices = places.iter().map(|&place| (place, window)).collect();
        self.to_record.send((choices, recorded)).map(|()| receiver).map_err(stopped)
    }
}

impl Outlet for ToUploader {
    fn rates(&self) -> Rates {
        *self.rates.borrow()
    }

    fn is_backed_up(&self) -> io::Result<bool> {
        if self.parts.is_closed() { Err(stopped(())) } else { Ok(self.parts.capacity() == 0) }
    }

    fn record(&self, window: u32, places: &[PartPlace]) -> io::Result<()> {
        self.begin_recording(window, places)?.blocking_recv().map_err(stopped)
    }

    fn send(&self, Outgoing { place, bytes, plain_bytes, is_unrecorded }: Outgoing) -> io::Result<()> {
        let recorded = is_unrecorded.then(|| self.begin_recording(PLAIN, &[place.0])).transpose()?;
        self.parts.blocking_send(CutPart { recorded, ..CutPart::new(place, bytes) }).map_err(stopped)?;
        self.sent_bytes.fetch_add(plain_bytes, Relaxed);
        Ok(())
    }

    fn note_shortage(&self, shortage: Shortage, refusal: Option<&io::Error>) {
        let cost = match shortage {
            Shortage::Windows => "to group all the reads at once, so more bytes are sent",
            Shortage::Readings => "to group the reads as this upload began to, so the files are read again",
            Shortage::Resending => {
                "to group the pipe's reads as this upload began to, so some are sent again"
            }
        };
        let (dir, room) = (self.scratch.0.display(), DecimalBytes(self.scratch.1));
        let lack = match refusal {
            Some(cause) => {
                format!("scratch files cannot be written in {dir}: {cause}. There is too little room")
            }
            None => format!("the scratch space in {dir} ({room} at the start) is too little"),
        };
        if self.told.lock().unwrap().insert(shortage) {
            warn(&self.progress, &format!("{lack} {cost}. --scratch names another folder"));
        }
    }
}

fn room_in(dir: &Path) -> Room {
    let disk = DiskReserve::of(dir);
    let left_free = disk.room_bytes().unwrap_or(0) / LEFT_FREE_ONE_IN;
    let spare_bytes = Box::new(move || disk.room_bytes().unwrap_or(0).saturating_sub(left_free));
    Room { memory_bytes: Room::MEMORY_BYTES, dir: dir.into(), spare_bytes }
}

/// The share of one of so many `sources`.
fn rates_of(fleet: Fleet, sources: u32) -> Rates {
    let one_uplink = fleet.uplink_bytes_per_second as f64;
    let [link, uplinks] = [fleet.notary_bytes_per_second as f64, one_uplink * fleet.workers.max(1) as f64]
        .map(|all| all / f64::from(sources));
    Rates { link, uplinks, one_uplink }
}
