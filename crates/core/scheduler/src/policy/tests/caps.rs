//! What may pass through notaries for a reader.

use assay_protocol::LargePiece;
use rand::{SeedableRng, rngs::StdRng};

use super::*;
use crate::{ProposalId, SchedulerEvent, events, policy::caps};

#[test]
fn a_piece_that_is_large_in_only_one_mapper_may_pass_to_its_reducer_and_to_no_other() {
    const WIDTH: u32 = 1000;
    let mut fixture = Fixture::sealed(WIDTH);
    for worker in 0..8 {
        let mapper = TaskId::new(0, worker.into());
        let id = fixture.begin(worker, mapper, AttemptKind::Produce);
        if mapper == MAPPER {
            fixture.attempt(id).large_pieces = vec![LargePiece { index: 7, times: WIDTH }];
        }
        fixture.commit(worker, mapper, 200 * MB);
        let decided =
            SchedulerEvent::Decided { proposal: ProposalId::Outcome(id), outcome: Some(Outcome::Done) };
        events::handle(&mut fixture.state, &mut StdRng::seed_from_u64(0), &fixture.ledger, decided);
    }
    // A sweep has no input, and so the least margin.
    fixture.job.input.bytes = 0;
    let [of_large, of_other] = [7, 8].map(|index| {
        let assigned = [(TaskId::new(1, index), AttemptKind::Produce)];
        caps::of(&fixture.state, &fixture.job, AccountId(1), &assigned).read_bytes
    });
    assert!(of_large > 200 * MB && of_other < 100 * MB, "{of_large} and {of_other}");
}
