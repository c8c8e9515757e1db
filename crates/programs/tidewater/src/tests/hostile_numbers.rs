//! Damaged bytes seldom encode a very large number, so these frames are built from the numbers at the edges.

use proptest::{collection::vec, prelude::*};

use super::*;
use crate::{
    format::{bits::BitWriter, frame::FrameWriter},
    plan::GRAPH,
};

fn edge() -> impl Strategy<Value = u64> {
    (prop_oneof![Just(0), Just(1 << 32), Just(1 << 63)], -3..4i64)
        .prop_map(|(edge, by): (u64, _)| edge.wrapping_add_signed(by))
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(1024))]

    #[test]
    fn extreme_counts_weights_and_gaps_are_used_or_rejected(
        min_count in 1..4u64,
        numbers in vec((edge(), prop_oneof![Just(0), 0..32u32], any::<bool>()), 1..24),
    ) {
        let grid = TestJob::run(b"", Params::new(31, min_count).unwrap(), [1, 1, 1]);
        let frame = |start: &dyn Fn(&mut BitWriter)| {
            let mut bits = BitWriter::default();
            start(&mut bits);
            for &(number, order, flag) in &numbers {
                bits.put_number(number, order);
                bits.put(flag.into(), 1);
            }
            (0..8).for_each(|_| bits.put((1 << 56) - 1, 56));
            Piece::from_bytes([FrameWriter::new(0).frame(0, bits.take()), &[0, 0]].concat())
        };
        // One path of 21 k-mers, up to its counts; and two super-k-mers, up to the first one's weight.
        let block = frame(&|bits| {
            bits.put(0, 1);
            [1, 0].into_iter().for_each(|paths| bits.put_number(paths, 2));
            bits.put_gap(0, 39);
            bits.put(0, 42);
        });
        let super_kmers = frame(&|bits| [(0b010, 18), (0b110101, 44), (0, 42)].into_iter().for_each(|(it, width)| bits.put(it, width)));
        let (table, key) = (TaskId::new(SHUFFLE, 0), TallyKey::new(SECRET));
        let outcomes = [
            grid.attempt(table, &[super_kmers]).map(drop),
            grid.attempt(TaskId::new(GRAPH, 0), std::slice::from_ref(&block)).map(drop),
            grid.job.tally_output(&key, table, &[block.clone(), block], &grid.workspace).map(drop),
        ];
        prop_assert!(!outcomes.iter().any(|outcome| matches!(outcome, Err(Fault::Local(_)))));
    }
}
