//! An inventory that comes in pages.

use assay_protocol::{Holding, Inventory, Passed, Report};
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

fn handle(fixture: &mut Fixture, event: SchedulerEvent) {
    events::handle(&mut fixture.state, &mut StdRng::seed_from_u64(0), &fixture.ledger, event);
}

#[test]
fn a_worker_that_reconnects_is_not_charged_the_size_that_a_liar_gave_its_output() {
    let mut fixture = Fixture::sealed(8);
    (2..7).for_each(|account| fixture.stage(MAPPER).output_bytes.push(Some(AccountId(account)), MB));
    fixture.commit(0, MAPPER, DISK_BYTES);
    fixture.hold(1, MAPPER);
    let holding =
        vec![Holding { job: JOB, task: MAPPER, root: fixture.root(MAPPER), kept: Default::default() }];
    let (peer, offer) = (fixture.runner(1).peer.clone(), Default::default());
    let inventory = Inventory { peer, cores: 1, disk_bytes: DISK_BYTES, offer, running: Vec::new(), holding };
    handle(
        &mut fixture,
        SchedulerEvent::Present { runner: node(1), notary: false, build: build(1), inventory },
    );
    assert!((MB..100 * MB).contains(&fixture.runner(1).used_bytes()));
}

#[test]
fn a_worker_whose_inventory_has_yet_to_come_is_not_taken_to_be_over_its_cap() {
    let mut fixture = Fixture::sealed(8);
    handle(&mut fixture, SchedulerEvent::Gone(node(0)));
    let mut is_stopped = |worker, other_bytes| {
        let report =
            Report::Passed(vec![Passed { job: JOB, worker: node(worker), sent_bytes: 0, other_bytes }]);
        fixture.state.effects.clear();
        handle(&mut fixture, SchedulerEvent::Report { runner: node(NOTARY), report });
        format!("{:?}", fixture.state.effects).contains("StopPassing")
    };
    assert!(!is_stopped(0, MB));
    assert!(is_stopped(0, DISK_BYTES), "its bytes count all the same");
    assert!(is_stopped(99, MB), "a stranger has no cap");
}
