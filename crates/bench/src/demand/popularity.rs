//! Sums over a Zipf distribution of pages, in time logarithmic in the page count.

/// Each group of ranks is at most this much larger than the ranks before it.
const GROUP_GROWTH: f64 = 0.05;

const LIFETIME_ITERATIONS: u32 = 50;

/// Groups of pages with nearly equal probability.
pub(crate) struct Popularity {
    /// The page count of each group, and the probability of each of its pages.
    groups: Vec<(f64, f64)>,
}

impl Popularity {
    pub fn new(page_count: f64, skew: f64) -> Self {
        let (mut groups, mut rank) = (Vec::new(), 0.0);
        while rank < page_count {
            let count = (rank * GROUP_GROWTH).floor().max(1.0).min(page_count - rank);
            groups.push((count, (rank + (count + 1.0) / 2.0).powf(-skew)));
            rank += count;
        }
        let total_weight: f64 = groups.iter().map(|(count, weight)| count * weight).sum();
        groups.iter_mut().for_each(|(_, weight)| *weight /= total_weight);
        Self { groups }
    }

    /// Sums a function of each page's probability.
    pub fn sum_over_pages(&self, function: impl Fn(f64) -> f64) -> f64 {
        self.groups.iter().map(|&(count, probability)| count * function(probability)).sum()
    }

    /// Sums a function of each page's probabilities here and in `other`, which ranks the same pages.
    pub fn sum_over_shared_ranks(&self, other: &Self, function: impl Fn(f64, f64) -> f64) -> f64 {
        let groups = self.groups.iter().zip(&other.groups);
        groups.map(|(&(count, own), &(_, other))| count * function(own, other)).sum()
    }

    /// Returns the access count for which an LRU cache of `cached_page_count` pages keeps a page
    /// (Che's approximation). A page of probability p then misses with probability exp(-p x count).
    pub fn compute_cache_lifetime(&self, cached_page_count: f64) -> f64 {
        (0..LIFETIME_ITERATIONS).fold(cached_page_count, |lifetime, _| {
            let page_count = self.sum_over_pages(|probability| -(-probability * lifetime).exp_m1());
            lifetime * cached_page_count / page_count
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn grouped_sum_matches_the_exact_sum() {
        let total_weight: f64 = (1..=100_000).map(|rank| f64::from(rank).powf(-0.9)).sum();
        let probabilities = (1..=100_000).map(|rank| f64::from(rank).powf(-0.9) / total_weight);
        let expected: f64 = probabilities.map(f64::sqrt).sum();
        let actual = Popularity::new(1e5, 0.9).sum_over_pages(f64::sqrt);
        assert!((actual / expected - 1.0).abs() < 0.001, "{actual} {expected}");
    }

    #[test]
    fn uniform_hit_rate_is_the_cached_fraction() {
        let lifetime = Popularity::new(1e6, 0.0).compute_cache_lifetime(1e5);
        assert!(((-lifetime / 1e6).exp() - 0.9).abs() < 0.001);
    }
}
