//! Seeded pseudo-random numbers (SplitMix64).
//!
//! The algorithm is fixed here, so a seed names the same data and workload in every release.

/// Independent random streams of one seed.
#[derive(Clone, Copy)]
pub enum Stream {
    Words,
    Issue,
    Dependency,
    Comment,
    Event,
    Duplicate,
    Arrivals,
    Edits,
    Races,
    Agent,
    Faults,
    Conflicts,
    Upgrades,
}

pub struct Random(u64);

impl Random {
    /// Returns the generator for item `index` of `stream`, in constant time.
    pub fn new(seed: u64, stream: Stream, index: u64) -> Self {
        let stream_seed = Self(Self(seed).draw_u64() ^ stream as u64).draw_u64();
        Self(Self(stream_seed ^ index).draw_u64())
    }

    pub fn draw_u64(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e37_79b9_7f4a_7c15);
        let mixed = (self.0 ^ (self.0 >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let mixed = (mixed ^ (mixed >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
        mixed ^ (mixed >> 31)
    }

    /// Draws uniformly from `0..bound`. Returns 0 if `bound` is 0.
    pub fn draw_below(&mut self, bound: u64) -> u64 {
        ((u128::from(self.draw_u64()) * u128::from(bound)) >> 64) as u64
    }

    /// Draws uniformly from `[0, 1)`.
    pub fn draw_fraction(&mut self) -> f64 {
        (self.draw_u64() >> 11) as f64 / (1u64 << 53) as f64
    }

    pub fn draw_bool(&mut self, probability: f64) -> bool {
        self.draw_fraction() < probability
    }

    /// Draws from `0..bound` with a power law: the lowest 1% of values get 22% of the draws.
    pub fn draw_skewed(&mut self, bound: u64) -> u64 {
        let fraction = self.draw_fraction();
        (fraction * fraction * fraction * bound as f64) as u64
    }

    pub fn choose_item<'a, T>(&mut self, items: &'a [T]) -> &'a T {
        &items[self.draw_below(items.len() as u64) as usize]
    }
}
