//! A seeded random number generator. Stored histories depend on its exact output.

/// The wyrand generator.
#[derive(Clone, Debug)]
pub struct Random(u64);

impl Random {
    /// Creates the stream for `seed`.
    pub fn new(seed: u64) -> Self {
        Self(seed)
    }

    /// Creates an independent stream for each sequence of `keys`.
    pub fn from_keys(keys: &[u64]) -> Self {
        Self(keys.iter().fold(0, |state, key| Self(state ^ key).draw_u64()))
    }

    /// Returns 64 random bits.
    #[inline]
    pub fn draw_u64(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x2d35_8dcc_aa6c_78a5);
        let product = u128::from(self.0) * u128::from(self.0 ^ 0x8bb8_4b93_962e_acc9);
        product as u64 ^ (product >> 64) as u64
    }

    /// Returns a uniform integer in `0..limit`.
    #[inline]
    pub fn draw_below(&mut self, limit: u32) -> u32 {
        ((u128::from(self.draw_u64()) * u128::from(limit)) >> 64) as u32
    }

    /// Returns a uniform number in `0.0..1.0`.
    #[inline]
    pub fn draw_fraction(&mut self) -> f64 {
        (self.draw_u64() >> 11) as f64 / (1u64 << 53) as f64
    }

    /// Overwrites `bytes` with random bits.
    #[inline]
    pub fn fill_bytes(&mut self, bytes: &mut [u8]) {
        let (words, remainder) = bytes.as_chunks_mut();
        for word in words {
            *word = self.draw_u64().to_le_bytes();
        }
        remainder.copy_from_slice(&self.draw_u64().to_le_bytes()[..remainder.len()]);
    }
}
