//! Listing a runner's outputs in pages.
//!
//! Nothing bounds how many small outputs a runner holds. In one frame they could pass a coordinator's limit, or take a slow line
//! past its deadline, and so end each of the runner's sessions.

use std::collections::HashMap;

use assay_protocol::{Holding, Inventory};

/// At least one page, of which only the last is not full. The stages of all jobs take turns, so the leader hears first of
/// the narrow ones, whose outputs many tasks wait for.
pub fn pages(mut holdings: Vec<Holding>) -> Vec<Vec<Holding>> {
    if holdings.len() > Inventory::PAGE {
        let mut turns = HashMap::new();
        holdings.sort_by_cached_key(|it| {
            *turns.entry((it.job, it.task.stage)).and_modify(|turn| *turn += 1).or_insert(0u32)
        });
    }
    let last = holdings.len().is_multiple_of(Inventory::PAGE).then(Vec::new);
    holdings.chunks(Inventory::PAGE).map(<[_]>::to_vec).chain(last).collect()
}

#[cfg(test)]
mod tests {
    use assay_commitment::Root;
    use assay_dataflow::{JobId, TaskId};
    use assay_protocol::Report;

    use super::*;

    #[test]
    fn any_number_of_outputs_is_listed_whole_in_short_frames_and_a_narrow_stage_comes_first() {
        let outputs = |job, stage, tasks| {
            let task = move |index| TaskId::new(stage, u32::MAX - index);
            (0..tasks).map(move |index| Holding {
                job: JobId(job),
                task: task(index),
                root: Root::REJECTED,
                kept: Default::default(),
            })
        };
        let narrow: Vec<_> = outputs(u64::MAX, 0, 400).chain(outputs(u64::MAX - 1, 1, 1)).collect();
        for wide in [0, (Inventory::PAGE - narrow.len()) as u32, 250_000] {
            let pages = pages(outputs(u64::MAX, 1, wide).chain(narrow.clone()).collect());
            assert_eq!(pages.concat().len(), wide as usize + narrow.len());
            assert!(narrow.iter().all(|output| pages[0].contains(output)));
            assert_eq!(pages.iter().position(|page| page.len() != Inventory::PAGE), Some(pages.len() - 1));
            assert!(
                pages
                    .into_iter()
                    .all(|it| postcard::to_stdvec(&Report::Holdings(it)).unwrap().len() < 50_000)
            );
        }
    }
}
