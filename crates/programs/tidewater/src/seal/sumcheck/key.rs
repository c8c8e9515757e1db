//! A cell's secrets, and the bits of its items.

use std::{array::from_fn, ops::Range};

use super::field::{Field, Residues};
use crate::kmer::{Geometry, Kmer};

pub const WINDOW_BITS: usize = 40;
pub const SIDES_SHIFT: usize = 45;
pub const BUCKET_SHIFT: usize = 47;

/// What serves one try.
pub struct Key {
    pub field: Field,
    pub point: Vec<Residues>,
    source: Source,
}

impl Key {
    /// `secret` stands for the grid's, with the job, its salt and its program.
    pub fn derive(secret: &[u8; 32], buckets: &Range<u32>) -> Self {
        let source = Source { secret: *secret, buckets: buckets.clone() };
        let field =
            Field::new(from_fn(|run| source.first(Role::Prime, run, 0, |it| it > 1 << 30 && is_prime(it))));
        let bits = BUCKET_SHIFT as u32 + buckets.len().next_power_of_two().ilog2();
        assert!(bits < 64, "the prototype keeps an item and a flag in one word");
        let point = (0..bits).map(|bit| source.residues(Role::Coordinate, bit, &field, 2)).collect();
        Self { field, point, source }
    }

    pub fn weight(&self, graph_task: u32) -> Residues {
        self.source.residues(Role::Weight, graph_task, &self.field, 0)
    }
}

/// The key of a cell's checksums, which its reducer is told.
pub fn checksum_key(secret: &[u8; 32], buckets: &Range<u32>) -> [u64; 2] {
    let source = Source { secret: *secret, buckets: buckets.clone() };
    from_fn(|index| {
        let mut word = [0; 8];
        source.stream(Role::Checksum, 0, index as u32).fill(&mut word);
        u64::from_le_bytes(word)
    })
}

/// `bucket` counts from the cell's first.
#[inline(always)]
pub fn item(bucket: u32, kmer: Kmer, geometry: Geometry) -> u64 {
    u64::from(bucket) << BUCKET_SHIFT | kmer.0 >> WINDOW_BITS << WINDOW_BITS | kmer.rotated_window(geometry)
}

#[derive(Clone, Copy)]
enum Role {
    Prime,
    Coordinate,
    Weight,
    Checksum,
}

/// Each of a cell's secrets has a stream of its own.
struct Source {
    secret: [u8; 32],
    buckets: Range<u32>,
}

impl Source {
    fn stream(&self, role: Role, run: usize, index: u32) -> blake3::OutputReader {
        let name =
            [self.buckets.start, self.buckets.end, role as u32, run as u32, index].map(u32::to_le_bytes);
        blake3::Hasher::new_keyed(&self.secret).update(name.as_flattened()).finalize_xof()
    }

    /// The first number of 31 bits that suits.
    fn first(&self, role: Role, run: usize, index: u32, suits: impl Fn(u32) -> bool) -> u32 {
        let (mut stream, mut block) = (self.stream(role, run, index), [[0; 4]; 16]);
        loop {
            stream.fill(block.as_flattened_mut());
            if let Some(number) =
                block.iter().map(|&word| u32::from_le_bytes(word) >> 1).find(|&it| suits(it))
            {
                return number;
            }
        }
    }

    fn residues(&self, role: Role, index: u32, field: &Field, least: u32) -> Residues {
        let draw = |run: usize| self.first(role, run, index, |it| (least..field.primes.0[run]).contains(&it));
        field.lift(Residues(from_fn(draw)))
    }
}

/// Miller and Rabin's test, for a number over 61. These bases decide all below 2^32.
fn is_prime(number: u32) -> bool {
    let (n, twos) = (u64::from(number), (number - 1).trailing_zeros());
    let passes = |base: u64| {
        let odd = (n - 1) >> twos;
        let power =
            (0..32).rev().fold(1, |x, bit| x * x % n * if odd >> bit & 1 == 1 { base } else { 1 } % n);
        let mut squares = std::iter::successors(Some(power), |x| Some(x * x % n)).take(twos as usize);
        power == 1 || squares.any(|x| x == n - 1)
    };
    [2, 3, 5, 7, 11, 13].iter().all(|&small| !number.is_multiple_of(small))
        && [2, 7, 61].into_iter().all(passes)
}
