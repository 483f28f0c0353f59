//! Which build of the program the nodes run: the optimised one, the one without the optimiser's passes, or either.
//!
//! The choice is drawn from a stream of its own, so a seed has the same requests and faults under every choice.

use crate::Options;
use crate::random::Random;

const STREAM: u64 = 4;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Builds {
    Optimised,
    Unoptimised,
    /// A node runs either build, drawn afresh each time that it starts.
    Mixed,
}

impl Builds {
    pub(crate) fn draw(seed: u64, options: &Options) -> Builds {
        let drawn =
            [Builds::Optimised, Builds::Unoptimised, Builds::Mixed][Random::of(&[seed, STREAM]).weighted(&[2, 1, 2])];
        options.builds.unwrap_or(if options.calm { Builds::Optimised } else { drawn })
    }

    pub(crate) fn starts_optimised(self, random: &mut Random) -> bool {
        self == Builds::Optimised || self == Builds::Mixed && random.chance(0.5)
    }
}
