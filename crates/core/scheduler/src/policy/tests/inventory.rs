//! An inventory that comes in pages.

use assay_protocol::{Holding, Inventory, Report};
use rand::{SeedableRng, rngs::StdRng};

use super::*;
use crate::{SchedulerEvent, events};

#[test]
fn an_output_is_lost_only_once_the_last_page_has_passed_without_it() {
    const OUTPUTS: u32 = Inventory::PAGE as u32 + 2;
    let mut fixture = Fixture::sealed(OUTPUTS);
    let tasks = (0..OUTPUTS).map(|index| TaskId::new(0, index));
    tasks.clone().for_each(|task| fixture.commit(0, task, MB));
    let mut holding: Vec<_> = tasks
        .map(|task| Holding { job: JOB, task, root: fixture.root(task), kept: Default::default() })
        .collect();
    let (lost, last_page) = (holding.pop().unwrap(), holding.split_off(Inventory::PAGE));
    let (peer, offer) = (fixture.runner(0).peer.clone(), Default::default());
    let inventory = Inventory { peer, cores: 1, disk_bytes: DISK_BYTES, offer, running: Vec::new(), holding };
    let held = [
        SchedulerEvent::Present { runner: node(0), notary: false, build: build(1), inventory },
        SchedulerEvent::Report { runner: node(0), report: Report::Holdings(last_page) },
    ]
    .map(|event| {
        events::handle(&mut fixture.state, &mut StdRng::seed_from_u64(0), &fixture.ledger, event);
        fixture.runner(0).holdings().count() as u32
    });
    assert_eq!(held, [OUTPUTS, OUTPUTS - 1]);
    assert!(!fixture.runner(0).holds(JOB, lost.task));
}
