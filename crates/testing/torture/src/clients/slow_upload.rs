//! A client whose uploads stay open while the grid works on them, so that faults strike jobs that do not exist yet.

use std::{fs, time::Duration};

use rand::{RngExt, SeedableRng, rngs::StdRng};
use tokio::time::{Instant, sleep};

use super::Clients;
use crate::{grid::SlowPipe, inputs::JobInput};

/// Work on a pipe begins after ten seconds.
const OPEN_FOR_MS: std::ops::Range<u64> = 10_500..16_000;

impl Clients<'_> {
    /// Submits jobs through a pipe until `end`. Some tries are killed with the pipe still open, and some of those had other reads.
    pub async fn upload_slowly(&self, end: Instant) {
        let rng = &mut StdRng::from_rng(&mut *self.slow_rng.borrow_mut());
        let text = |input: &JobInput| fs::read(input.file()).expect("we wrote it");
        let ([reads, other], token) = (&self.piped_reads, self.grid.token());
        while Instant::now() < end {
            let mut order = self.intend(token, std::slice::from_ref(reads), rng);
            *order.args.last_mut().expect("it names a file") = "-".into();
            order.args.push(format!("--reducers={}", rng.random_range(1..=12)));
            let mut is_first = true;
            let job = loop {
                let is_killed = is_first && rng.random_bool(0.4);
                let text = text(if is_killed && rng.random() { other } else { reads });
                let open_for =
                    Duration::from_millis(if is_first { rng.random_range(OPEN_FOR_MS) } else { 0 });
                let pipe = SlowPipe { text: &text, open_for, is_killed };
                let via = self.any_coordinator(rng);
                if let Some(job) =
                    self.grid.submit_through(pipe, token, via, &order.key, &order.args).await.ok()
                {
                    break job.clone();
                }
                is_first = false;
                sleep(Duration::from_millis(200)).await;
            };
            self.note_acknowledged(&job, &order);
            if let Some(status) = self.watch(&job, rng).await {
                self.fetch_if_finalized(&status, &order, rng).await;
            }
        }
    }
}
