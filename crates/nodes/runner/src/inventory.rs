//! Fitting an inventory into the one frame that a coordinator reads.
//!
//! Nothing bounds how many small outputs a runner holds, and a longer frame would end each of its sessions. So it leaves some
//! out. The scheduler takes those for lost, and has them made again if they are still needed. They go when their job ends.

use std::collections::HashMap;

use assay_protocol::Inventory;
use postcard::ser_flavors::Size;

/// The gateway's limits on a frame, which are part of the protocol: about 170,000 outputs, and two million.
pub const WORKER_BYTES_MAX: usize = 8 << 20;
pub const NOTARY_BYTES_MAX: usize = 96 << 20;
/// A job, a stage, an index and a root.
const HOLDING_BYTES_MAX: usize = 10 + 1 + 5 + 32;
/// For the message's tag, and the length of the list.
const SPARE_BYTES: usize = 16;

/// Leaves out the outputs that do not fit. The stages of all jobs take turns, so a narrow stage is listed whole, and every job
/// is named, without which the runner would not be told that it has ended.
pub fn fit(inventory: &mut Inventory, bytes_max: usize) {
    let mut holding = std::mem::take(&mut inventory.holding);
    let other_bytes = postcard::serialize_with_flavor(&*inventory, Size::default()).unwrap_or(0);
    let listed_max = bytes_max.saturating_sub(other_bytes + SPARE_BYTES) / HOLDING_BYTES_MAX;
    if holding.len() > listed_max {
        tracing::warn!(held = holding.len(), listed = listed_max, "too many outputs to offer them all");
        let mut turns = HashMap::new();
        holding.sort_by_cached_key(|it| {
            *turns.entry((it.job, it.task.stage)).and_modify(|turn| *turn += 1).or_insert(0u32)
        });
        holding.truncate(listed_max);
    }
    inventory.holding = holding;
}

#[cfg(test)]
mod tests {
    use assay_commitment::{NodeId, Root};
    use assay_dataflow::{JobId, TaskId};
    use assay_protocol::{Holding, Peer, ToCoordinator};

    use super::*;
    use crate::Limits;

    #[test]
    fn an_inventory_of_any_size_fits_a_frame_and_names_every_job_and_all_of_a_narrow_stage() {
        let outputs = |job, stage, tasks| {
            let task = move |index| TaskId::new(stage, u32::MAX - index);
            (0..tasks).map(move |index| Holding { job: JobId(job), task: task(index), root: Root::REJECTED })
        };
        let narrow: Vec<_> = outputs(u64::MAX, 0, 500).chain(outputs(u64::MAX - 1, 1, 1)).collect();
        let mut inventory = Inventory {
            peer: Peer::open(NodeId::from_bytes([1; 32]), Vec::new()),
            cores: 1,
            disk_bytes: 1 << 40,
            offer: Limits::worker().offer(),
            running: Vec::new(),
            holding: outputs(u64::MAX, 1, 250_000).chain(narrow.clone()).collect(),
        };
        fit(&mut inventory, WORKER_BYTES_MAX);
        assert!(inventory.holding.len() > 170_000);
        assert!(narrow.iter().all(|output| inventory.holding.contains(output)));
        assert!(postcard::to_stdvec(&ToCoordinator::Inventory(inventory)).unwrap().len() <= 8 << 20);
    }
}
