//! The share of the recent pushes that have some property.

use std::sync::atomic::{AtomicU32, Ordering};

const SCALE: u32 = 1 << 16;
/// The average spans about this many pushes.
const SPAN: u32 = 64;

/// A moving average.
#[derive(Default)]
pub(crate) struct PushShare(AtomicU32);

impl PushShare {
    /// Concurrent calls may overwrite each other, which only loses samples.
    pub fn record_push(&self, has_property: bool) {
        self.record_fraction(has_property.into());
    }

    /// Records a push that has the property to the degree `fraction`, from 0 to 1.
    pub fn record_fraction(&self, fraction: f64) {
        let sample = (fraction.min(1.0) * f64::from(SCALE)) as u32;
        let sum = self.0.load(Ordering::Relaxed) * (SPAN - 1) + sample;
        self.0.store(sum / SPAN, Ordering::Relaxed);
    }

    pub fn get_fraction(&self) -> f64 {
        f64::from(self.0.load(Ordering::Relaxed)) / f64::from(SCALE)
    }
}
