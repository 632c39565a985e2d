//! Page popularity: a Zipf distribution over ranks, and a permutation from ranks to blocks.
//!
//! Both give the same results on every machine, because the floating-point functions come from
//! `libm` and not from the platform.

use super::Random;

/// A bucket of ranks is at most this fraction of its first rank wide.
const BUCKET_WIDTH_DIVISOR: u32 = 64;

/// Draws rank `r` from `0..rank_count` with a probability proportional to `(r + 1)^-exponent`.
///
/// Ranks inside one bucket are equally likely, which changes no probability by more than
/// `exponent` percent.
#[derive(Clone, Debug)]
pub struct Zipf {
    /// The first rank of each bucket, and then `rank_count`.
    boundaries: Vec<u32>,
    cumulative_weights: Vec<f64>,
}

impl Zipf {
    /// Creates the distribution. `rank_count` must not be 0.
    pub fn new(rank_count: u32, exponent: f64) -> Self {
        let (mut boundaries, mut cumulative_weights) = (vec![0], Vec::new());
        let (mut start, mut total_weight) = (0, 0.0);
        while start < rank_count {
            let width = (start / BUCKET_WIDTH_DIVISOR).clamp(1, rank_count - start);
            let middle = f64::from(start) + f64::from(width + 1) / 2.0;
            total_weight += f64::from(width) * libm::pow(middle, -exponent);
            start += width;
            boundaries.push(start);
            cumulative_weights.push(total_weight);
        }
        Self { boundaries, cumulative_weights }
    }

    /// Draws a rank.
    #[inline]
    pub fn draw_rank(&self, random: &mut Random) -> u32 {
        let (total_weight, weights) =
            self.cumulative_weights.split_last().expect("rank_count is not 0");
        let target = random.draw_fraction() * total_weight;
        let bucket = weights.partition_point(|weight| *weight <= target);
        let start = self.boundaries[bucket];
        start + random.draw_below(self.boundaries[bucket + 1] - start)
    }
}

/// A seeded bijection on `0..length`.
#[derive(Clone, Debug)]
pub struct Permutation {
    length: u32,
    bit_count: u32,
    round_keys: [u64; 3],
}

impl Permutation {
    /// Creates the permutation that `random` selects.
    pub fn new(length: u32, mut random: Random) -> Self {
        let bit_count = u64::from(length).next_power_of_two().trailing_zeros();
        Self { length, bit_count, round_keys: std::array::from_fn(|_| random.draw_u64()) }
    }

    /// Returns the block of `rank`, which must be below the length.
    #[inline]
    pub fn get_block(&self, rank: u32) -> u32 {
        let mask = (1 << self.bit_count) - 1;
        let mut value = u64::from(rank);
        // The rounds are a bijection on `bit_count` bits, so the cycle returns into the range.
        loop {
            for key in self.round_keys {
                value = value.wrapping_mul(key | 1).wrapping_add(key >> 32) & mask;
                value ^= value >> (self.bit_count / 2 + 1);
            }
            if value < u64::from(self.length) {
                return value as u32;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn permutation_is_a_bijection() {
        for length in [1, 2, 3, 64, 1000, 4097] {
            let permutation = Permutation::new(length, Random::new(length.into()));
            let mut blocks: Vec<u32> =
                (0..length).map(|rank| permutation.get_block(rank)).collect();
            blocks.sort_unstable();
            assert!(blocks.into_iter().eq(0..length));
        }
    }

    #[test]
    fn zipf_matches_the_exact_distribution() {
        const RANK_COUNT: u32 = 100_000;
        for exponent in [0.0, 0.8, 1.0, 1.5] {
            let (zipf, mut random) = (Zipf::new(RANK_COUNT, exponent), Random::new(1));
            let ranks: Vec<u32> = (0..200_000).map(|_| zipf.draw_rank(&mut random)).collect();
            let sum_weights =
                |count: u32| (1..=count).map(|rank| f64::from(rank).powf(-exponent)).sum::<f64>();
            for limit in [1, 100, 30_000, RANK_COUNT] {
                let share = ranks.iter().filter(|rank| **rank < limit).count() as f64 / 200_000.0;
                let expected_share = sum_weights(limit) / sum_weights(RANK_COUNT);
                assert!((share - expected_share).abs() < 0.005, "{exponent} {limit}: {share}");
            }
        }
    }
}
