//! The only source of chance. Every choice in a simulation comes from its seed.

use becalm_node::Micros;

#[derive(Clone)]
pub struct Random(fastrand::Rng);

impl Random {
    /// A stream that depends on nothing but these numbers. Choices that use separate streams do not disturb each
    /// other, so a scenario from which one request is dropped runs much as it did.
    pub fn of(parts: &[u64]) -> Random {
        let mix = |state: u64, part: &u64| fastrand::Rng::with_seed(state ^ part).u64(..);
        Random(fastrand::Rng::with_seed(parts.iter().fold(0, mix)))
    }

    pub fn seed(&mut self) -> u64 {
        self.0.u64(..)
    }

    pub fn below(&mut self, bound: usize) -> usize {
        self.0.u64(..bound as u64) as usize
    }

    pub fn between(&mut self, least: u64, most: u64) -> u64 {
        self.0.u64(least..=most)
    }

    /// Every doubling between the bounds is as likely as any other.
    pub fn span(&mut self, least: Micros, most: Micros) -> Micros {
        let floor = least << self.between(0, u64::from((most / least).ilog2()));
        self.between(floor, most.min(2 * floor))
    }

    pub fn chance(&mut self, probability: f64) -> bool {
        self.0.f64() < probability
    }

    pub fn pick<T: Clone>(&mut self, items: &[T]) -> T {
        items[self.below(items.len())].clone()
    }

    /// An index, in proportion to its weight.
    pub fn weighted(&mut self, weights: &[usize]) -> usize {
        let mut left = self.below(weights.iter().sum());
        let reached = |&weight: &usize| {
            let here = left < weight;
            left = left.saturating_sub(weight);
            here
        };
        weights.iter().position(reached).expect("the draw is below the total")
    }
}
