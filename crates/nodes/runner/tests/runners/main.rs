//! Real runners on loopback. Some tests speak the protocol between them, as an attacker would.

mod broken;
mod churn;
mod commit_rules;
mod dial_storms;
mod floods;
mod grid;
mod kept_connections;
mod limits;
mod mute;
mod prefetch;
mod serving;
mod side_inputs;
mod splits;
mod through;
mod toy;

use assay_dataflow::TaskId;
use assay_protocol::Source;

use self::grid::{Grid, Node, TIME, noise};

const MAPPER: TaskId = TaskId::new(0, 0);
const REDUCER: TaskId = TaskId::new(1, 5);
const PART_BYTES: usize = 400_000;

fn part(index: u32) -> Vec<u8> {
    noise(index, PART_BYTES)
}

/// What `REDUCER` must write, if the mappers read these parts.
fn collected(parts: [u32; 3]) -> Vec<u8> {
    parts.map(|index| toy::hand(&part(index), REDUCER.index)).concat()
}

async fn map_all(grid: &Grid, worker: &mut Node) -> Vec<Source> {
    let mut sources = Vec::new();
    for index in 0..toy::MAPPERS {
        sources.push(grid.map(worker, index, &part(index)).await);
    }
    sources
}
