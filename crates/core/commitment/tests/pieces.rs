//! No wrong byte gets out of a piece, whether it came from the network or from our own disk.

use std::{
    fs,
    io::{self, Read, Write},
};

use assay_commitment::{CHUNK_BYTES, Decoder, Encoder, Extent, Mismatch, Piece, PieceRef, PieceWriter};
use bao_tree::{BlockSize, ChunkRanges, io::outboard::PreOrderMemOutboard};
use proptest::prelude::*;
use tempfile::NamedTempFile;

fn noise(bytes: usize) -> Vec<u8> {
    let mut noise = vec![0; bytes];
    blake3::Hasher::new().update(&bytes.to_le_bytes()).finalize_xof().fill(&mut noise);
    noise
}

/// Sizes on and around the edges of chunks.
fn sizes() -> impl Strategy<Value = usize> {
    let edge =
        (0..20usize, 0..3usize).prop_map(|(chunks, over)| (chunks * CHUNK_BYTES + over).saturating_sub(1));
    prop_oneof![edge, 0..20 * CHUNK_BYTES]
}

fn encode(piece: Piece) -> Vec<u8> {
    let mut wire = Vec::new();
    assert!(Encoder::new(piece).fill(&mut wire, usize::MAX).unwrap());
    wire
}

fn read(piece: &Piece, offset: usize) -> (Vec<u8>, io::Result<usize>) {
    let mut bytes = Vec::new();
    let outcome = piece.reader_at(offset as u64).read_to_end(&mut bytes);
    (bytes, outcome)
}

fn new_file() -> Extent {
    Extent { offset: 7, ..Extent::start_of(NamedTempFile::new().unwrap().into_temp_path()) }
}

proptest! {
    #[test]
    fn a_piece_is_named_by_blake3_and_travels_in_baos_encoding(size in sizes()) {
        let data = noise(size);
        let piece = Piece::from_bytes(data.clone());
        prop_assert_eq!(piece.name(), PieceRef::of(&data));

        let outboard = PreOrderMemOutboard::create(&data, BlockSize::from_chunk_log(4));
        let mut expected = Vec::new();
        bao_tree::io::sync::encode_ranges_validated(&data[..], outboard, &ChunkRanges::all(), &mut expected)?;
        prop_assert!(encode(piece) == expected);
    }

    #[test]
    fn a_piece_arrives_whole_however_it_is_cut(size in sizes(), cut in 1..40_000usize, on_disk: bool, skip: usize) {
        let data = noise(size);
        let wire = encode(Piece::from_bytes(data.clone()));
        let mut decoder = Decoder::new(PieceRef::of(&data), on_disk.then(new_file));
        let mut piece = decoder.feed(&mut &[][..])?;
        for mut packet in wire.chunks(cut) {
            prop_assert!(piece.is_none());
            piece = decoder.feed(&mut packet)?;
        }
        let (piece, skip) = (piece.unwrap(), skip % (size + 1));
        prop_assert!(read(&piece, skip).0 == data[skip..]);
        prop_assert!(encode(piece) == wire);
    }

    #[test]
    fn a_transfer_is_cut_at_its_first_wrong_chunk(size in sizes(), at: usize, bit in 0..8u8) {
        let piece = Piece::from_bytes(noise(size + 1));
        let mut wire = encode(piece.clone());
        let at = at % wire.len();
        wire[at] ^= 1 << bit;
        let mut rest = &wire[..];
        prop_assert!(Mismatch::caused(&Decoder::new(piece.name(), None).feed(&mut rest).unwrap_err()));
        prop_assert!(wire.len() - rest.len() <= at + CHUNK_BYTES);
    }

    #[test]
    fn a_true_hash_under_a_false_size_is_refused(size in sizes(), claimed in sizes()) {
        prop_assume!(size != claimed);
        let piece = Piece::from_bytes(noise(size));
        let name = PieceRef { bytes: claimed as u64, ..piece.name() };
        let wire = [encode(piece), vec![0; 21 * CHUNK_BYTES]].concat();
        prop_assert!(Decoder::new(name, None).feed(&mut &wire[..]).is_err());
    }

    #[test]
    fn no_claimed_size_upsets_a_decoder(bytes: u64, wire: Vec<u8>) {
        let name = PieceRef { bytes, ..PieceRef::of(b"some piece") };
        prop_assert!(!matches!(Decoder::new(name, Some(new_file())).feed(&mut &wire[..]), Ok(Some(_))));
    }

    #[test]
    fn corruption_gives_an_error_and_never_wrong_bytes(size in sizes(), at: usize) {
        let (data, file) = (noise(size + 1), NamedTempFile::new()?);
        fs::write(&file, &data)?;
        let (name, extent) = (PieceRef::of(&data), Extent::start_of(file.path().to_owned()));
        let piece = Piece::verify_file(name, extent.clone())?;

        let mut corrupted = data.clone();
        corrupted[at % data.len()] ^= 1;
        fs::write(&file, corrupted)?;
        let (bytes, outcome) = read(&piece, 0);
        prop_assert!(Mismatch::caused(&outcome.unwrap_err()));
        prop_assert!(data.starts_with(&bytes));
        prop_assert!(Piece::verify_file(name, extent).is_err());

        prop_assert!(Encoder::new(piece.clone()).fill(&mut Vec::new(), usize::MAX).is_err());
        let unchecked = piece.sent_unchecked();
        prop_assert!(read(&unchecked, 0).1.is_err());
        prop_assert!(Decoder::new(name, None).feed(&mut &encode(unchecked)[..]).is_err());
    }
}

#[test]
fn a_long_stream_spills_and_leaves_no_file_behind() {
    let (dir, data) = (tempfile::tempdir().unwrap(), noise(100_000));
    let write = |bytes: &[u8]| {
        let mut writer = PieceWriter::new(dir.path(), 50_000).expecting(PieceRef::of(&data));
        bytes.chunks(999).try_for_each(|packet| writer.write_all(packet))?;
        writer.finish()
    };
    let piece = write(&data).unwrap();
    assert!(piece.in_memory().is_none());
    assert_eq!(piece.to_bytes().unwrap(), data);
    drop(piece);

    for wrong in [&data[1..], &[&data[..], b"!"].concat(), &vec![0; data.len()]] {
        assert!(Mismatch::caused(&write(wrong).unwrap_err()));
    }
    assert_eq!(fs::read_dir(&dir).unwrap().count(), 0);
}

proptest! {
    #[test]
    fn no_damage_to_a_table_a_hash_or_an_id_makes_its_decoder_panic(at: usize, byte: u8, text in "[0-9a-fA-G\u{e9}]{62,65}") {
        let mut bytes = assay_commitment::PieceTable(vec![PieceRef::of(&[]); 3]).encode();
        let at = at % bytes.len();
        bytes[at] = byte;
        let _ = [&bytes[..], &bytes[..at]].map(assay_commitment::PieceTable::decode);
        let _ = (text.parse::<assay_commitment::Hash>(), text.parse::<assay_commitment::NodeId>());
    }
}
