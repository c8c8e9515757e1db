//! Small changes to an output, chosen to find the usual holes in a seal.
//!
//! Nothing here knows the output's format, so records are guessed: lines, or runs of 1 to 64 bytes.

use std::{io, ops::Range};

use assay_commitment::Piece;
use rand::{RngExt, rngs::StdRng, seq::IndexedRandom};

/// Changes the bytes of one piece, which is not empty, and says how.
type Mutator = fn(&mut Vec<u8>, &mut StdRng) -> Option<&'static str>;

/// Each is named after what a seal that accepts it has overlooked.
const MUTATORS: [Mutator; 11] = [
    any_bit,
    top_bit,
    off_by_one,
    equal_totals,
    order,
    missing_record,
    repeated_record,
    trailing_bytes,
    zero_record,
    leading_zero,
    split_count,
];
/// The mutations that involve two pieces come after the edits.
const KINDS: u32 = MUTATORS.len() as u32 + 3;
const RECORD_BYTES: [usize; 8] = [1, 2, 4, 8, 12, 16, 32, 64];
const CONTEXT_BYTES: usize = 24;

/// Mutation `number` of an output, in its first `pieces` pieces, and a description. `None` if it changed nothing.
pub fn mutate(
    honest: &[Piece],
    pieces: usize,
    another_tasks: &[Piece],
    number: u32,
    rng: &mut StdRng,
) -> io::Result<Option<(Vec<Piece>, String)>> {
    let (at, other) = (rng.random_range(..pieces), rng.random_range(..pieces));
    let (before, mut lie) = (honest[at].to_bytes()?, honest.to_vec());
    let mut after = before.to_vec();
    let how = match MUTATORS.get((number % KINDS) as usize) {
        _ if before.is_empty() => trailing_bytes(&mut after, rng),
        Some(edit) => edit(&mut after, rng),
        None if number % KINDS == KINDS - 1 => {
            after = another_tasks[at.min(another_tasks.len() - 1)].to_bytes()?.into();
            Some("another task's output was passed off as this one's")
        }
        None if number % KINDS == KINDS - 2 => {
            after = honest[other].to_bytes()?.into();
            lie[other] = honest[at].clone();
            Some("it changed places with another piece")
        }
        None => {
            let moved = record(&after, rng);
            lie[other] = Piece::from_bytes([&after[moved.clone()], &honest[other].to_bytes()?].concat());
            after.drain(moved);
            Some("a record was moved to the start of another piece")
        }
    };
    let Some(how) = how.filter(|_| after != before) else { return Ok(None) };
    let description = format!("in output {at}, {how}\n{}", difference(&before, &after));
    lie[at] = Piece::from_bytes(after);
    // A kernel often writes the same to a file and to its consumer. A careful liar changes both.
    if rng.random() {
        for copy in (0..pieces).filter(|&copy| honest[copy].name() == honest[at].name()) {
            lie[copy] = lie[at].clone();
        }
    }
    Ok(Some((lie, description)))
}

/// The bytes around the first that differs.
pub fn difference(before: &[u8], after: &[u8]) -> String {
    let first = before.iter().zip(after).take_while(|(a, b)| a == b).count();
    let start = first.saturating_sub(CONTEXT_BYTES);
    let around =
        |bytes: &[u8]| bytes[start..bytes.len().min(first + CONTEXT_BYTES)].escape_ascii().to_string();
    format!(
        "  honest, from byte {start}: \"{}\"\n  false,  from byte {start}: \"{}\"",
        around(before),
        around(after)
    )
}

/// Headers and trailers are a small share of the bytes, and a large share of the mistakes.
fn place(bytes: &[u8], rng: &mut StdRng) -> usize {
    let near_an_end = rng.random_range(..bytes.len().min(32));
    match rng.random_range(0..6) {
        0 => near_an_end,
        1 => bytes.len() - 1 - near_an_end,
        _ => rng.random_range(..bytes.len()),
    }
}

fn line_at(bytes: &[u8], at: usize) -> Range<usize> {
    let start = bytes[..at].iter().rposition(|&byte| byte == b'\n').map_or(0, |end| end + 1);
    start..bytes[at..].iter().position(|&byte| byte == b'\n').map_or(bytes.len(), |end| at + end + 1)
}

fn is_text(bytes: &[u8]) -> bool {
    bytes.ends_with(b"\n") && !bytes.contains(&0)
}

fn record(bytes: &[u8], rng: &mut StdRng) -> Range<usize> {
    let at = place(bytes, rng);
    if is_text(bytes) {
        return line_at(bytes, at);
    }
    let size = *RECORD_BYTES.choose(rng).expect("there are sizes");
    at / size * size..bytes.len().min(at / size * size + size)
}

/// A record and the one after it.
fn neighbours(bytes: &[u8], rng: &mut StdRng) -> Option<(Range<usize>, Range<usize>)> {
    let first = record(bytes, rng);
    bytes.get(first.end)?;
    let end = if is_text(bytes) { line_at(bytes, first.end).end } else { first.end + first.len() };
    (end <= bytes.len()).then_some((first.clone(), first.end..end))
}

/// Where a record's number has its lowest digit: at the end of a line, or the start of a little-endian word.
fn lowest_digit(bytes: &[u8], record: &Range<usize>) -> usize {
    if is_text(bytes) { record.end.saturating_sub(2) } else { record.start.max(record.end.saturating_sub(8)) }
}

/// The digits at the end of a line.
fn last_number(bytes: &[u8], line: &Range<usize>) -> Option<(Range<usize>, u64)> {
    let digits = bytes[..line.end - 1].iter().rev().take_while(|byte| byte.is_ascii_digit()).count();
    let number = line.end - 1 - digits..line.end - 1;
    Some((number.clone(), str::from_utf8(&bytes[number]).ok()?.parse().ok()?))
}

#[expect(clippy::ptr_arg, reason = "all edits have one type")]
fn any_bit(bytes: &mut Vec<u8>, rng: &mut StdRng) -> Option<&'static str> {
    let at = place(bytes, rng);
    bytes[at] ^= 1 << rng.random_range(0..8);
    Some("a bit was flipped")
}

/// A sum that wraps loses it.
fn top_bit(bytes: &mut Vec<u8>, rng: &mut StdRng) -> Option<&'static str> {
    let record = record(bytes, rng);
    if !is_text(bytes) {
        bytes[record.end - 1] ^= 0x80;
        return Some("the top bit of a word was flipped");
    }
    let (digits, number) = last_number(bytes, &record)?;
    let wrapped = u128::from(number) + (1 << [32, 64].choose(rng)?);
    bytes.splice(digits, wrapped.to_string().bytes());
    Some("a number was raised by 2^32 or 2^64")
}

#[expect(clippy::ptr_arg, reason = "all edits have one type")]
fn off_by_one(bytes: &mut Vec<u8>, rng: &mut StdRng) -> Option<&'static str> {
    let at = lowest_digit(bytes, &record(bytes, rng));
    bytes[at] ^= 1;
    Some("a value was changed by one")
}

#[expect(clippy::ptr_arg, reason = "all edits have one type")]
fn equal_totals(bytes: &mut Vec<u8>, rng: &mut StdRng) -> Option<&'static str> {
    let (first, second) = neighbours(bytes, rng)?;
    let [up, down] = [first, second].map(|record| lowest_digit(bytes, &record));
    (bytes[up], bytes[down]) = (bytes[up].checked_add(1)?, bytes[down].checked_sub(1)?);
    Some("one was moved from a value to its neighbour")
}

#[expect(clippy::ptr_arg, reason = "all edits have one type")]
fn order(bytes: &mut Vec<u8>, rng: &mut StdRng) -> Option<&'static str> {
    let (first, second) = neighbours(bytes, rng)?;
    bytes[first.start..second.end].rotate_left(first.len());
    Some("two records changed places")
}

fn missing_record(bytes: &mut Vec<u8>, rng: &mut StdRng) -> Option<&'static str> {
    let record = record(bytes, rng);
    let (end, how) = match rng.random() {
        true => (record.end, "a record was left out"),
        false => (bytes.len(), "the end was cut off"),
    };
    bytes.drain(record.start..end);
    Some(how)
}

fn repeated_record(bytes: &mut Vec<u8>, rng: &mut StdRng) -> Option<&'static str> {
    let record = record(bytes, rng);
    bytes.splice(record.end..record.end, bytes[record].to_vec());
    Some("a record was repeated")
}

fn trailing_bytes(bytes: &mut Vec<u8>, rng: &mut StdRng) -> Option<&'static str> {
    match rng.random_range(0..4) {
        0 if !bytes.is_empty() => bytes.truncate(bytes.len() - 1),
        1 => bytes.resize(bytes.len() + RECORD_BYTES.choose(rng)?, 0),
        _ => bytes.push(*b"\n x\0".choose(rng)?),
    }
    Some("the last bytes were changed")
}

/// An item of weight zero leaves every tally as it was.
fn zero_record(bytes: &mut Vec<u8>, rng: &mut StdRng) -> Option<&'static str> {
    let record = record(bytes, rng);
    let invented = if is_text(bytes) {
        // A longer key sorts just after the one that it extends.
        let separator =
            last_number(bytes, &record)?.0.start.checked_sub(1).filter(|&at| at >= record.start)?;
        [&bytes[record.start..separator], b"!", &bytes[separator..=separator], b"0\n"].concat()
    } else {
        let mut copy = bytes[record.clone()].to_vec();
        copy[record.len().saturating_sub(8)..].fill(0);
        copy
    };
    bytes.splice(record.end..record.end, invented);
    Some("a record with a value of zero was put in")
}

fn leading_zero(bytes: &mut Vec<u8>, rng: &mut StdRng) -> Option<&'static str> {
    let (digits, _) = last_number(bytes, &record(bytes, rng)).filter(|_| is_text(bytes))?;
    bytes.insert(digits.start, *b"0+ ".choose(rng)?);
    Some("a number was spelled in another way")
}

/// Weights of 1 and n - 1 tally as one of n does.
fn split_count(bytes: &mut Vec<u8>, rng: &mut StdRng) -> Option<&'static str> {
    let record = record(bytes, rng);
    let halves = if is_text(bytes) {
        let (digits, count) = last_number(bytes, &record).filter(|&(_, count)| count > 1)?;
        [1, count - 1]
            .map(|half| [&bytes[record.start..digits.start], format!("{half}\n").as_bytes()].concat())
    } else {
        let (key, count) = bytes[record.clone()].split_last_chunk()?;
        let count = Some(u64::from_le_bytes(*count)).filter(|&count| count > 1)?;
        [1, count - 1].map(|half| [key, &half.to_le_bytes()].concat())
    };
    bytes.splice(record, halves.concat());
    Some("a count was split over two records")
}
