//! Exact quantiles of values that come and go.

use std::collections::BTreeMap;

/// Values that agree in all but so many of their lowest bits share a bucket, which makes 64 buckets for each power of two.
const BUCKET_BITS: u32 = 46;

/// A multiset of numbers, none of them negative. Finding a quantile visits the buckets and the values of one: about a
/// thousand steps for the uplinks of 100,000 homes.
#[derive(Default, PartialEq)]
pub(crate) struct Quantiles {
    /// The bits of such numbers are in the same order as they are.
    buckets: BTreeMap<u64, Bucket>,
    len: usize,
}

#[derive(Default, PartialEq)]
struct Bucket {
    counts: BTreeMap<u64, usize>,
    len: usize,
}

impl Quantiles {
    /// Adds a value, or with `-1` takes it away.
    pub fn count(&mut self, value: f64, sign: i32) {
        let bits = value.to_bits();
        let bucket = self.buckets.entry(bits >> BUCKET_BITS).or_default();
        let count = bucket.counts.entry(bits).or_default();
        for figure in [&mut *count, &mut bucket.len, &mut self.len] {
            *figure = figure.strict_add_signed(sign as isize);
        }
        if *count == 0 {
            bucket.counts.remove(&bits);
        }
        if bucket.len == 0 {
            self.buckets.remove(&(bits >> BUCKET_BITS));
        }
    }

    pub fn replace(&mut self, before: Option<u32>, after: Option<u32>) {
        before.into_iter().for_each(|value| self.count(value.into(), -1));
        after.into_iter().for_each(|value| self.count(value.into(), 1));
    }

    pub fn len(&self) -> usize {
        self.len
    }

    /// Of two middle values, the greater.
    pub fn median(&self) -> Option<f64> {
        self.nth(self.len / 2)
    }

    pub fn greatest(&self) -> Option<f64> {
        Some(f64::from_bits(*self.buckets.last_key_value()?.1.counts.last_key_value()?.0))
    }

    /// The value that has this `share` of the others below it, if there were so many `copies` of an `extra` value too.
    pub fn quantile_with(&self, share: f64, extra: f64, copies: usize) -> f64 {
        let rank = ((self.len + copies) as f64 * share) as usize;
        let least = rank.checked_sub(copies).and_then(|rank| self.nth(rank));
        extra.min(self.nth(rank).unwrap_or(extra)).max(least.unwrap_or(0.0))
    }

    fn nth(&self, mut rank: usize) -> Option<f64> {
        let mut is_among = |len: usize| rank.checked_sub(len).map(|rest| rank = rest).is_none();
        let bucket = self.buckets.values().find(|bucket| is_among(bucket.len))?;
        bucket.counts.iter().find(|&(_, &count)| is_among(count)).map(|(&bits, _)| f64::from_bits(bits))
    }
}

#[cfg(test)]
mod tests {
    use rand::{RngExt, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn quantiles_are_those_of_a_sorted_list() {
        let (mut rng, mut quantiles, mut values) =
            (StdRng::seed_from_u64(1), Quantiles::default(), Vec::new());
        for _ in 0..2000 {
            let [value, extra] = [(); 2].map(|()| f64::from(rng.random_range(0..600)));
            if rng.random_range(0..5) < 2 && !values.is_empty() {
                quantiles.count(values.swap_remove(rng.random_range(0..values.len())), -1);
            } else {
                quantiles.count(value, 1);
                values.push(value);
            }
            values.sort_by(f64::total_cmp);
            assert_eq!(quantiles.median(), values.get(values.len() / 2).copied());
            assert_eq!(quantiles.greatest(), values.last().copied());

            let (copies, share) = (rng.random_range(1..5), rng.random::<f64>());
            let mut all = [&values[..], &vec![extra; copies]].concat();
            all.sort_by(f64::total_cmp);
            assert_eq!(
                quantiles.quantile_with(share, extra, copies),
                all[(all.len() as f64 * share) as usize]
            );
        }
    }
}
