//! A notary whose line is slow, without its knowledge. That strikes beside all other faults.

use std::time::Duration;

use anyhow::Result;
use rand::{RngExt, SeedableRng, rngs::StdRng, seq::IndexedRandom};
use tokio::time::{Instant, sleep, sleep_until};

use super::Faults;
use crate::{record::RecordedEvent, sockets::Tag};

/// From far less than a worker's uplink, to nearly as much.
const KBIT: [u32; 5] = [250, 500, 1000, 2000, 8000];

impl Faults<'_> {
    /// Slows one of these notaries at a time, until `end`.
    pub(super) async fn slow_notaries(&self, end: Instant, lines: &[(String, Tag)]) -> Result<()> {
        let Some(network) = &self.network else { return Ok(()) };
        let rng = &mut StdRng::from_rng(&mut *self.slow_notaries_rng.borrow_mut());
        loop {
            let due = Instant::now() + Duration::from_secs_f64(rng.random_range(0.0..10.0));
            let Some((name, tag)) = lines.choose(rng).filter(|_| due < end) else { return Ok(()) };
            sleep_until(due).await;
            let Some(throttle) = network.throttle(*tag, *KBIT.choose(rng).expect("there are rates")).await?
            else {
                eprintln!("No slow notaries: they need `tc`, and a kernel with HTB.");
                return Ok(());
            };
            let began = self.grid.record.now();
            sleep(Duration::from_secs_f64(rng.random_range(2.0..15.0))).await;
            // A notary that is down meanwhile has no packets to hold back.
            if throttle.heal().await? > 0 {
                let fault = RecordedEvent::Fault { kind: "notary slow".into(), nodes: vec![name.clone()] };
                self.grid.record.since(began, fault);
            }
        }
    }
}
