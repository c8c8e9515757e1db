//! Estimates for a job whose parts are compressed.

use super::*;
use crate::policy::{estimate, outsized};

/// Reads that compress to a fortieth, but are counted at a small k, so that the shuffle is as large as if they did not.
#[test]
fn transfers_go_by_a_parts_length_and_work_and_bounds_by_what_it_holds() {
    let methods = [ProofMethod::NextSeal, ProofMethod::Seal, ProofMethod::Seal];
    let [plain, packed] = [PART_BYTES, 40 * PART_BYTES].map(|unpacked_bytes| {
        let mut fixture = Fixture::unpacking(pipeline(8, methods), unpacked_bytes);
        let compute_s = estimate::compute_s(&fixture.state, &fixture.job, 0);
        fixture.commit(0, MAPPER, 80 * PART_BYTES);
        let Fixture { state, job, .. } = &fixture;
        assert_eq!(estimate::input_bytes(state, job, 0), PART_BYTES);
        (compute_s, estimate::credible_bytes(state, job, MAPPER), outsized::is_outsized(job, MAPPER))
    });
    assert_eq!((packed.0 / plain.0).round(), 40.0);
    assert_eq!([plain.1, packed.1], [4 * PART_BYTES, 80 * PART_BYTES]);
    assert_eq!([plain.2, packed.2], [true, false]);
}
