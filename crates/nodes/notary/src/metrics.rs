//! What a notary counts. Nothing here depends on a tally's value.

use std::path::Path;

use assay_api::notary::{Health, Traffic};
use assay_limits::{Link, RateLimiter};
use assay_store::Store;
use prometheus_client::{
    encoding::text::encode,
    metrics::{
        counter::{ConstCounter, Counter},
        gauge::ConstGauge,
    },
    registry::Registry,
};

#[derive(Default)]
pub(crate) struct Metrics {
    /// These two keep the traffic with workers within the notary's link, as well as counting it.
    pub to_workers: RateLimiter,
    pub from_workers: RateLimiter,
    pub input_bytes: Counter,
    pub unpacked_bytes: Counter,
    pub result_bytes: Counter,
    pub restored_bytes: Counter,
    pub download_bytes: Counter,
    pub parts_tallied: Counter,
    pub tables_stored: Counter,
    pub seals_held: Counter,
    pub seals_broken: Counter,
    pub tasks_adjudicated: Counter,
}

impl Metrics {
    pub fn new(link: &Link) -> Self {
        Self {
            to_workers: link.up.counted_apart(),
            from_workers: link.down.counted_apart(),
            ..Self::default()
        }
    }

    pub fn traffic(&self) -> Traffic {
        Traffic { to_workers_bytes: self.to_workers.bytes(), from_workers_bytes: self.from_workers.bytes() }
    }

    /// In Prometheus's text format.
    pub fn render(&self, store: &Store, health: Health, dir: &Path) -> String {
        let mut registry = Registry::with_prefix("assay_notary");
        for (name, help, count) in [
            ("to_workers_bytes", "Payload sent to workers", self.to_workers.bytes()),
            ("from_workers_bytes", "Payload received from workers", self.from_workers.bytes()),
            ("copies_bytes", "Stored objects sent to other notaries", store.sent_bytes()),
            ("download_bytes", "Result files sent to clients", self.download_bytes.get()),
            ("input_bytes", "Input taken in and saved", self.input_bytes.get()),
            ("unpacked_bytes", "What the parts among that take as plain ones", self.unpacked_bytes.get()),
            ("result_bytes", "Result files saved", self.result_bytes.get()),
            ("restored_bytes", "Result files that a seal made, and did not fetch", self.restored_bytes.get()),
            ("parts_tallied", "Input parts tallied", self.parts_tallied.get()),
            ("tables_deposited", "Piece tables saved", self.tables_stored.get()),
            ("seals_held", "Outputs whose seal held", self.seals_held.get()),
            ("seals_broken", "Outputs whose seal broke", self.seals_broken.get()),
            ("tasks_judged", "Tasks that this notary ran itself", self.tasks_adjudicated.get()),
        ] {
            registry.register(name, help, ConstCounter::new(count));
        }
        let (answering, needed) = store.reach();
        let share = health.store;
        for (name, help, value) in [
            ("ready", "1 if this notary serves and has caught up", health.not_ready.is_none().into()),
            ("all_copies", "1 if this notary is sure that it holds its whole share", share.all_copies.into()),
            ("missing_objects", "Objects that this notary has still to copy", share.missing_objects),
            ("missing_bytes", "The size of those objects", share.missing_bytes),
            ("lost_jobs", "Jobs with input or result files of which no copy is left", share.lost_jobs),
            ("volumes_answering", "Store volumes within reach", answering as u64),
            ("volumes_needed", "Store volumes that a save needs", needed as u64),
        ] {
            registry.register(name, help, ConstGauge::new(value as i64));
        }
        for (name, help, value) in assay_api::disk::gauges([dir].into_iter().chain(store.dir())) {
            registry.register(name, help, ConstGauge::new(value));
        }
        let mut text = String::new();
        encode(&mut text, &registry).expect("writing to a string cannot fail");
        text
    }
}
