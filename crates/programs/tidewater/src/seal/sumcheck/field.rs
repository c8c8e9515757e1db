//! Numbers modulo four primes of 31 bits, side by side, in Montgomery form.

#![allow(unsafe_code, clippy::undocumented_unsafe_blocks)]

use std::{arch::x86_64::*, array::from_fn, mem::transmute};

pub const RUNS: usize = 4;

/// A number in each run, below that run's prime.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
#[repr(align(16))]
pub struct Residues(pub [u32; RUNS]);

/// The four primes, for scalar work.
#[derive(Clone, Copy)]
pub struct Field {
    pub primes: Residues,
    negated_inverses: Residues,
    pub one: Residues,
    radix: Residues,
}

impl Field {
    pub fn new(primes: [u32; RUNS]) -> Self {
        let negated_inverse = |p: u32| {
            (0..4).fold(p, |x, _| x.wrapping_mul(2u32.wrapping_sub(p.wrapping_mul(x)))).wrapping_neg()
        };
        let power = |bits: u32| Residues(primes.map(|p| ((1u128 << bits) % u128::from(p)) as u32));
        let negated_inverses = Residues(primes.map(negated_inverse));
        Self { primes: Residues(primes), negated_inverses, one: power(32), radix: power(64) }
    }

    /// From a sum of Montgomery forms.
    pub fn of_sums(&self, sums: [u64; RUNS]) -> Residues {
        Residues(from_fn(|run| (sums[run] % u64::from(self.primes.0[run])) as u32))
    }

    /// From plain numbers.
    pub fn lift(&self, plain: Residues) -> Residues {
        self.mul(plain, self.radix)
    }

    pub fn number(&self, number: u64) -> Residues {
        self.lift(self.of_sums([number; _]))
    }

    pub fn holds(&self, a: Residues) -> bool {
        (0..RUNS).all(|run| a.0[run] < self.primes.0[run])
    }

    #[inline(always)]
    fn each(&self, below_twice: impl Fn(usize) -> u32) -> Residues {
        Residues(from_fn(|run| {
            let value = below_twice(run);
            value.min(value.wrapping_sub(self.primes.0[run]))
        }))
    }

    #[inline(always)]
    pub fn add(&self, a: Residues, b: Residues) -> Residues {
        self.each(|run| a.0[run] + b.0[run])
    }

    #[inline(always)]
    pub fn sub(&self, a: Residues, b: Residues) -> Residues {
        self.each(|run| a.0[run] + self.primes.0[run] - b.0[run])
    }

    #[inline(always)]
    pub fn mul(&self, a: Residues, b: Residues) -> Residues {
        self.each(|run| montgomery(a.0[run], b.0[run], self.primes.0[run], self.negated_inverses.0[run]))
    }

    /// The line through `zero` and `one`, at `at`.
    pub fn between(&self, zero: Residues, one: Residues, at: Residues) -> Residues {
        self.add(zero, self.mul(at, self.sub(one, zero)))
    }

    /// By Fermat's theorem, in the same steps for any primes.
    pub fn inverse(&self, a: Residues) -> Residues {
        (0..31).rev().fold(self.one, |power, bit| {
            let square = self.mul(power, power);
            let more = self.mul(square, a);
            let is_set = |run: usize| (self.primes.0[run] - 2) >> bit & 1 == 1;
            Residues(from_fn(|run| std::hint::select_unpredictable(is_set(run), more.0[run], square.0[run])))
        })
    }

    /// For each value of some bits, the product of their factors at these coordinates.
    pub fn basis(&self, point: &[Residues]) -> Vec<Residues> {
        let mut table = vec![self.one; 1 << point.len()];
        for (bit, &coordinate) in point.iter().enumerate() {
            for low in 0..1 << bit {
                table[low | 1 << bit] = self.mul(table[low], coordinate);
                table[low] = self.sub(table[low], table[low | 1 << bit]);
            }
        }
        table
    }
}

/// Below twice the prime, if one factor is below the prime.
#[inline(always)]
fn montgomery(a: u32, b: u32, prime: u32, negated_inverse: u32) -> u32 {
    let product = u64::from(a) * u64::from(b);
    let multiple = u64::from((product as u32).wrapping_mul(negated_inverse)) * u64::from(prime);
    ((product + multiple) >> 32) as u32
}

/// `WIDTH` residues, in lanes of 64 bits, which need not be below their primes.
pub trait Vector: Copy {
    const WIDTH: usize;

    fn load(at: impl Fn(usize) -> Residues) -> Self;
    fn plus(self, other: Self) -> Self;
    /// Below twice the primes. One factor must be below the primes, and the other below 2^32.
    fn times(self, other: Self, moduli: Moduli<Self>) -> Self;
    /// The sum of its residues.
    fn sums(self) -> [u64; RUNS];

    #[inline(always)]
    fn splat(value: Residues) -> Self {
        Self::load(|_| value)
    }

    #[inline(always)]
    fn zero() -> Self {
        Self::splat(Residues::default())
    }

    #[inline(always)]
    fn moduli(field: &Field) -> Moduli<Self> {
        Moduli(Self::splat(field.primes), Self::splat(field.negated_inverses))
    }
}

/// The primes, and their negated inverses.
#[derive(Clone, Copy)]
pub struct Moduli<V>(V, V);

#[derive(Clone, Copy)]
pub struct Portable([u64; RUNS]);

impl Vector for Portable {
    const WIDTH: usize = 1;

    #[inline(always)]
    fn load(at: impl Fn(usize) -> Residues) -> Self {
        let Residues([a, b, c, d]) = at(0);
        Self([a.into(), b.into(), c.into(), d.into()])
    }

    #[inline(always)]
    fn plus(self, other: Self) -> Self {
        Self(from_fn(|run| self.0[run] + other.0[run]))
    }

    #[inline(always)]
    fn times(self, other: Self, Moduli(primes, inverses): Moduli<Self>) -> Self {
        let low = |of: Self, run: usize| of.0[run] as u32;
        Self(from_fn(|run| {
            montgomery(low(self, run), low(other, run), low(primes, run), low(inverses, run)).into()
        }))
    }

    #[inline(always)]
    fn sums(self) -> [u64; RUNS] {
        self.0
    }
}

#[derive(Clone, Copy)]
pub struct Avx2(__m256i);

#[inline(always)]
fn narrow(value: Residues) -> __m128i {
    unsafe { transmute(value) }
}

impl Avx2 {
    /// From below twice the primes.
    #[inline(always)]
    pub fn reduced(self, Moduli(primes, _): Moduli<Self>) -> Self {
        unsafe { Self(_mm256_min_epu32(self.0, _mm256_sub_epi32(self.0, primes.0))) }
    }

    #[inline(always)]
    pub fn residues(self) -> Residues {
        unsafe {
            let packed = _mm256_permutevar8x32_epi32(self.0, _mm256_setr_epi32(0, 2, 4, 6, 0, 0, 0, 0));
            transmute(_mm256_castsi256_si128(packed))
        }
    }
}

impl Vector for Avx2 {
    const WIDTH: usize = 1;

    #[inline(always)]
    fn load(at: impl Fn(usize) -> Residues) -> Self {
        unsafe { Self(_mm256_cvtepu32_epi64(narrow(at(0)))) }
    }

    #[inline(always)]
    fn plus(self, other: Self) -> Self {
        unsafe { Self(_mm256_add_epi64(self.0, other.0)) }
    }

    #[inline(always)]
    fn times(self, other: Self, Moduli(primes, inverses): Moduli<Self>) -> Self {
        unsafe {
            let product = _mm256_mul_epu32(self.0, other.0);
            let multiple = _mm256_mul_epu32(_mm256_mul_epu32(product, inverses.0), primes.0);
            Self(_mm256_srli_epi64::<32>(_mm256_add_epi64(product, multiple)))
        }
    }

    #[inline(always)]
    fn sums(self) -> [u64; RUNS] {
        unsafe { transmute(self.0) }
    }
}

#[derive(Clone, Copy)]
pub struct Avx512(__m512i);

impl Vector for Avx512 {
    const WIDTH: usize = 2;

    #[inline(always)]
    fn load(at: impl Fn(usize) -> Residues) -> Self {
        unsafe { Self(_mm512_cvtepu32_epi64(_mm256_set_m128i(narrow(at(1)), narrow(at(0))))) }
    }

    #[inline(always)]
    fn plus(self, other: Self) -> Self {
        unsafe { Self(_mm512_add_epi64(self.0, other.0)) }
    }

    #[inline(always)]
    fn times(self, other: Self, Moduli(primes, inverses): Moduli<Self>) -> Self {
        unsafe {
            let product = _mm512_mul_epu32(self.0, other.0);
            let multiple = _mm512_mul_epu32(_mm512_mul_epu32(product, inverses.0), primes.0);
            Self(_mm512_srli_epi64::<32>(_mm512_add_epi64(product, multiple)))
        }
    }

    #[inline(always)]
    fn sums(self) -> [u64; RUNS] {
        let [low, high]: [[u64; RUNS]; 2] = unsafe { transmute(self.0) };
        from_fn(|run| low[run] + high[run])
    }
}

/// The product of the factors of an item's lowest bits, from a table for every `BITS` of them.
pub struct Basis<const BITS: usize>(pub Vec<Residues>);

impl<const BITS: usize> Basis<BITS> {
    pub fn new(field: &Field, point: &[Residues]) -> Self {
        let chunks = point.chunks(BITS).chain(point.is_empty().then_some(point));
        Self(chunks.flat_map(|chunk| field.basis(chunk).repeat(1 << (BITS - chunk.len()))).collect())
    }

    /// Below twice the primes. Higher bits are ignored.
    #[inline(always)]
    pub fn at(&self, mut item: u64, moduli: Moduli<Avx2>) -> Avx2 {
        let (first, rest) = self.0.split_at(1 << BITS);
        let mut product = Avx2::splat(first[item as usize % (1 << BITS)]);
        for table in rest.chunks_exact(1 << BITS) {
            item >>= BITS;
            product = product.times(Avx2::splat(table[item as usize % (1 << BITS)]), moduli);
        }
        product
    }
}
