//! Coded chunks hold the sequences that they were given, in few bytes, and hostile ones stay within their bounds.

use assay_program::{CutError, PartWriter};
use proptest::prelude::*;

use super::{packing::rejection, *};
use crate::{
    Packing, UNGROUPED_VERSION, cpu,
    format::{
        frame::put_varint,
        part::{Anchor, BASES_PER_BYTE_MAX, GroupCoder, ReadChunk, Sequence, unpacked_bytes},
    },
    kmer::dna,
    lab::{code_and_check, unpack},
    reference,
};

fn packing() -> Packing {
    cutter(VERSION, Params::default()).packing
}

/// The sequences of some text, grouped by the definition, and coded.
fn coded(text: &[u8], part_bytes: usize) -> Vec<Vec<u8>> {
    let (plain, mut chunk, mut held) =
        (cut(text, Params::default(), 1 << 20).concat(), ReadChunk::default(), Vec::new());
    let mut plain = &plain[..];
    while chunk.read_whole(&mut plain, packing()).unwrap() {
        for sequence @ Sequence { start, length, is_continued, .. } in chunk.sequences() {
            let candidates = (0..(length + 1).saturating_sub(Anchor::BASES)).map(|at| {
                let forward = sequence.word(at) & dna::mask(Anchor::BASES as u32);
                let canonical = dna::canonical(forward, Anchor::BASES as u32);
                ((canonical ^ 0x1234_5678).wrapping_mul(0x9e37_79b9_7f4a_7c15), at, canonical != forward)
            });
            held.push((candidates.min(), chunk.packed.clone(), start, length, is_continued));
        }
    }
    let key = |least: Option<(u64, _, _)>| least.map(|(hash, ..)| hash);
    held.sort_by_key(|one| key(one.0));
    collect_parts(|emit| {
        let mut parts = PartWriter::new(part_bytes, emit);
        let mut coder = GroupCoder::new(packing(), part_bytes, &mut parts);
        for group in held.chunk_by(|one, other| key(one.0) == key(other.0)) {
            for &(least, ref packed, start, length, is_continued) in group {
                let anchor = least.map(|(_, at, is_reversed)| Anchor { at, is_reversed });
                coder.push(Sequence { packed, start, length, is_continued }, anchor).unwrap();
            }
            coder.end_group().unwrap();
        }
        coder.finish().and_then(|()| parts.flush()).map_err(CutError::Emit)
    })
    .unwrap()
}

proptest! {
    #[test]
    fn any_groups_come_back_and_every_processor_codes_them_alike(recipe in prop::collection::vec(any::<u8>(), 0..600)) {
        let parts = cpu::at_every_level(|| code_and_check(&recipe));
        prop_assert!(parts.iter().all(|other| *other == parts[0]));
    }

    #[test]
    fn a_damaged_part_is_rejected_or_within_bounds(recipe: [[u8; 32]; 4], edits: [(usize, u8); 2]) {
        let mut part = code_and_check(recipe.as_flattened()).concat();
        for (at, bits) in edits {
            let at = at % part.len();
            part[at] ^= bits;
            let outcomes = cpu::at_every_level(|| unpack(&part).ok());
            prop_assert!(outcomes.iter().all(|other| *other == outcomes[0]));
        }
    }
}

#[test]
fn a_group_of_more_reads_than_are_held_at_once_comes_back() {
    // Each record is 256 copies of a short read, of one of eight places, and none ends the group.
    let records = (0..300u32)
        .flat_map(|number| [0, 24 + number as u8 % 8, number as u8 % 64, 40, 0, number as u8, 0, 255]);
    code_and_check(&Vec::from_iter([23].into_iter().chain(records)));
}

#[test]
fn coded_parts_beside_plain_ones_give_the_references_root_at_every_k() {
    let long = String::from_utf8(reads(Shape::Genome, 12_000)).unwrap().lines().skip(1).step_by(4).collect();
    let text = [reads(Shape::Ocean, 60_000), fasta(&[long, "ACGTTGCAAGGCT".into()])];
    let parts =
        [coded(&text[0], 3000), coded(&text[1], 3000), cut(&text[0], Params::default(), 3000)].concat();
    for k in (11..=31).step_by(2) {
        let (params, out) = (Params::new(k, 2).unwrap(), tempfile::tempdir().unwrap());
        let grid = TestJob::of_parts(parts.clone(), VERSION, params, [3, 2, 2]).finished();
        assert_eq!(grid.unproven(), []);
        let files = [0, 1, 0].map(|number| file(&text[number]));
        assert_eq!(
            grid.root(),
            reference(&files, params, out.path(), crate::Resources::with_threads(1)).unwrap()
        );
    }
}

#[test]
fn a_notary_finds_the_same_tally_and_contents_as_in_the_plain_part() {
    let (text, job) = (reads(Shape::Ocean, 600_000), cutter(VERSION, Params::default()));
    let [plain, coded] = [cut(&text, Params::default(), 1 << 20), coded(&text, 1 << 20)].map(|parts| {
        let (tally, contents) =
            job.examine_part(&TallyKey::new(SECRET), &Piece::from_bytes(parts.concat())).unwrap();
        (tally, contents.unwrap().sum)
    });
    assert!(plain == coded);
}

#[test]
fn counting_repeats_first_changes_no_bit_of_a_tally() {
    for (shape, k) in [(Shape::Natural, 31), (Shape::Hot, 31), (Shape::Natural, 15)] {
        let (text, params) = (reads(shape, 1_000_000), Params::new(k, 2).unwrap());
        let coded = Piece::from_bytes(coded(&text, 1 << 20).concat());
        assert!(
            unpacked_bytes(&coded, packing()).unwrap() > 4 * coded.name().bytes,
            "{shape} has too few repeats"
        );
        let job = TestJob::plan(b">\nA\n", params, [1, 7, 7], 1000).job;
        let plain = Piece::from_bytes(cut(&text, Params::default(), 1 << 20).concat());
        let [plain, coded] = [plain, coded].map(|part| {
            let tallies = job.tally_part(&TallyKey::new(SECRET), &part).unwrap();
            Vec::from_iter(tallies.into_iter().map(Tally::to_secret_bytes))
        });
        assert!(plain == coded, "{shape} at k = {k}");
    }
}

#[test]
fn redundant_reads_shrink_and_say_what_they_unpack_to() {
    const BASES: u64 = 2_000_000;
    for (shape, bytes_per_base_max) in [(Shape::Natural, 0.05), (Shape::Ocean, 0.11), (Shape::Soil, 0.17)] {
        let part = Piece::from_bytes(coded(&reads(shape, BASES), 1 << 20).concat());
        let [bytes, unpacked] =
            [part.name().bytes, unpacked_bytes(&part, packing()).unwrap()].map(|it| it as f64 / BASES as f64);
        assert!(
            bytes < bytes_per_base_max && (unpacked - 0.25).abs() < 0.002,
            "{shape}: {bytes} and {unpacked}"
        );
    }
}

#[test]
fn the_version_before_rejects_a_coded_chunk() {
    let parts = coded(&reads(Shape::Natural, 3000), 1 << 20);
    let grid = TestJob::of_parts(parts, UNGROUPED_VERSION, Params::default(), [1, 1, 1]);
    assert_eq!(rejection(&grid), "the input is not packed reads");
}

#[test]
fn a_chunk_is_padded_to_its_bound_and_rejected_without_that() {
    let part = coded(&fasta(&vec!["ACGGTCAT".repeat(20); 100]), 1 << 20).concat();
    let (mut header, payload) = (vec![0; 3], &part[7..]);
    assert_eq!(payload.len(), 16_000 / BASES_PER_BYTE_MAX);
    assert_eq!(unpack(&part).unwrap().len(), 100);
    assert_eq!(payload.last(), Some(&0));
    [16_000, payload.len() as u64 - 1].into_iter().for_each(|number| put_varint(&mut header, number));
    let short = [&header, &payload[..payload.len() - 1]].concat();
    let grid = TestJob::of_parts(vec![short], VERSION, Params::default(), [1, 1, 1]);
    assert_eq!(rejection(&grid), "a chunk of reads unpacks to more bases than it may");
}
