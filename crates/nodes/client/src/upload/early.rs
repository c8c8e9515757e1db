//! Having the grid work on an upload's parts while the rest are still being sent.
//!
//! Nothing depends on this. A part that the coordinators never hear of here is mapped after the acknowledgement.

use std::{
    pin::pin,
    sync::{
        Arc, Mutex,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use assay_api::{Extension, Fleet, Upload};
use assay_dataflow::Pipeline;
use assay_tidewater::plan::{self, EarlyPlan, InputSize, PIPE_WATCHED_FOR};
use indicatif::ProgressBar;
use tokio::time::{sleep, timeout};

use super::SignedAck;
use crate::{
    Client, TidewaterPlanner,
    cli::rough_time,
    link_time::SavedSizes,
    params::PARTS_TOLD_EVERY,
    plan::{InputSample, bases, narrow, pipes},
};

/// The most parts that they are told of at once. Checking their signatures takes a fifth of a second.
const PARTS_AT_ONCE_MAX: usize = 4096;

/// The parts that have been saved, and that the coordinators have yet to be told of.
#[derive(Default)]
pub(crate) struct SavedParts {
    untold_and_bytes: Mutex<(Vec<SignedAck>, SavedSizes)>,
    /// The plain parts that have been cut, if they may wait to be grouped.
    pub cut_bytes: Arc<AtomicU64>,
    /// As much of that as has left the grouper, which is what the progress bar shows.
    pub sent_bytes: Arc<AtomicU64>,
}

impl SavedParts {
    pub fn add(&self, ack: &SignedAck) {
        let (untold, bytes) = &mut *self.untold_and_bytes.lock().unwrap();
        untold.push(ack.clone());
        bytes.add(ack.body.piece.bytes, ack.body.unpacked_bytes());
    }

    /// The unpacked size of all that have been saved, or are being grouped.
    fn bytes(&self) -> u64 {
        self.untold_and_bytes.lock().unwrap().1.unpacked_bytes.max(self.cut_bytes.load(Relaxed))
    }

    /// The next to tell of. They stay here until the answer has come, since a call may be dropped.
    fn untold(&self) -> Vec<SignedAck> {
        self.untold_and_bytes.lock().unwrap().0.iter().take(PARTS_AT_ONCE_MAX).cloned().collect()
    }

    /// Forgets the first `count`, and returns whether any are left.
    fn mark_told(&self, count: usize) -> bool {
        let (untold, _) = &mut *self.untold_and_bytes.lock().unwrap();
        untold.drain(..count);
        !untold.is_empty()
    }
}

/// One machine's part in the early work on an upload.
pub(crate) struct EarlyWork<'a> {
    pub client: &'a Client,
    pub upload: &'a Upload,
    pub planner: TidewaterPlanner,
    pub fleet: Fleet,
    /// What this machine reads, and how many machines there are, if the upload has sources. The others are taken to be alike.
    pub samples: &'a [InputSample],
    pub sources: Option<u32>,
    /// The bases that all of them together are said to have.
    pub declared_bases: Option<u64>,
    pub saved: &'a SavedParts,
    pub progress: &'a ProgressBar,
}

impl EarlyWork<'_> {
    /// Runs `saving`, and passes on the parts that it saves. Returns with it the pipeline under which work has or may have begun.
    pub async fn during<T>(
        &self,
        saving: impl Future<Output = anyhow::Result<T>>,
    ) -> anyhow::Result<(T, Option<Pipeline>)> {
        let (began, mut saving) = (Instant::now(), pin!(saving));
        let mut begun = self.upload.early.as_ref().map(|early| early.pipeline.clone());
        let telling = async {
            loop {
                sleep(PARTS_TOLD_EVERY).await;
                if let Some(plan) = self.plan(begun.as_ref(), began.elapsed(), false) {
                    self.tell(&plan, &mut begun, began).await;
                }
            }
        };
        let saved = tokio::select! {
            saved = &mut saving => saved?,
            never = telling => never,
        };
        if let Some(plan) = self.plan(begun.as_ref(), began.elapsed(), true) {
            if self.sources.is_some_and(|sources| sources > 1) {
                // Nobody else will tell of this source's parts, and the other sources may take days.
                while self.tell(&plan, &mut begun, began).await {}
            } else if begun.is_some() {
                // The submission follows at once, and has them all. They only need not wait while it is checked.
                let _ = timeout(PARTS_TOLD_EVERY, self.tell(&plan, &mut begun, began)).await;
            }
        }
        Ok((saved, begun))
    }

    /// `None` if work should not begin yet.
    fn plan(&self, begun: Option<&Pipeline>, elapsed: Duration, is_complete: bool) -> Option<EarlyPlan> {
        let machines = u64::from(self.sources.unwrap_or(1));
        let saved_bytes = self.saved.bytes() * machines;
        let Fleet { notary_bytes_per_second, uplink_bytes_per_second, workers, .. } = self.fleet;
        let uplinks = uplink_bytes_per_second as f64 * workers as f64;
        let head_start_s =
            |bases: u64| plan::head_start_s(bases / 4, notary_bytes_per_second as f64, uplinks);
        let declared = self.declared_bases.filter(|&bases| InputSize::is_credible(bases, self.saved.bytes()));
        let (is_due, size) = if let Some(bases) = declared {
            let left_s = elapsed.as_secs_f64() * (bases as f64 / 4.0 / saved_bytes.max(1) as f64 - 1.0);
            (is_complete || left_s <= head_start_s(bases), InputSize::Declared { bases, saved_bytes })
        } else if is_complete && (self.sources.is_some() || pipes(self.samples) > 0) {
            (true, InputSize::of_saved(saved_bytes))
        } else if pipes(self.samples) > 0 {
            (elapsed >= PIPE_WATCHED_FOR, InputSize::of_pipes(saved_bytes, elapsed))
        } else {
            let (read, all) = (self.progress.position().max(1), self.progress.length().unwrap_or(0));
            let left_s = elapsed.as_secs_f64() * all.saturating_sub(read) as f64 / read as f64;
            let bases = bases(self.samples) * machines;
            let size = match self.sources {
                Some(_) => InputSize::Guessed { bases, saved_bytes },
                None => InputSize::Estimated(bases),
            };
            (left_s <= head_start_s(bases), size)
        };
        let TidewaterPlanner { params, widths } =
            begun.map_or(self.planner, |it| self.planner.with_reducers_of(it));
        plan::early(&self.upload.draft, params, narrow(self.fleet), widths, size)
            .filter(|_| is_due || begun.is_some())
    }

    fn result_in_s(&self, elapsed: Duration) -> Option<u64> {
        let (saved, sources): (_, u64) =
            (self.saved.untold_and_bytes.lock().unwrap().1, self.sources.unwrap_or(1).into());
        let sent_bytes = self.saved.sent_bytes.load(Relaxed) as f64;
        let of_files =
            self.progress.length().map(|all| sent_bytes * all as f64 / self.progress.position() as f64);
        let unpacked_bytes = of_files.or(self.declared_bases.map(|bases| (bases / 4 / sources) as f64))?;
        saved.result_in_s(elapsed, saved.unpacked_bytes as f64 / unpacked_bytes, sources, self.fleet)
    }

    /// Tells the coordinators of the next parts, and returns whether they have answered, and there are more.
    async fn tell(&self, plan: &EarlyPlan, begun: &mut Option<Pipeline>, began: Instant) -> bool {
        let parts = self.saved.untold();
        if parts.is_empty() && begun.is_none() {
            return false;
        }
        let (count, &EarlyPlan { split_bytes, expected_bytes, .. }) = (parts.len(), plan);
        // It may take effect even if no answer comes.
        let pipeline = begun.get_or_insert_with(|| plan.pipeline.clone()).clone();
        let extension = Extension { pipeline, parts, split_bytes, expected_bytes };
        match self.client.extend_upload(self.upload.id, &extension).await {
            Ok(work) => {
                let left = self
                    .result_in_s(began.elapsed())
                    .map(|it| format!("; the result in about {}", rough_time(it)));
                let (mapped, mappers, left) = (work.mapped, work.mappers, left.unwrap_or_default());
                self.progress.set_message(format!("mapped {mapped} of {mappers} splits so far{left}"));
                *begun = Some(work.pipeline);
            }
            Err(error) if error.is_transient() => return false,
            Err(_) => {}
        }
        self.saved.mark_told(count)
    }
}
