//! One order of a test: the choices that were made where the language leaves several open.
//!
//! Choice 0 is always the plainest: the same event goes on, no request is repeated, and nothing fails.

use becalm_interpret::{Anomaly, Event, Outcome, Schedule};

/// A key of a limit of 1 can hold three facts, so this many more fit any limit.
const MOST_OVERSHOOTS: usize = 2;

#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Choice {
    pub taken: usize,
    pub among: usize,
    pub is_in_a_race: bool,
}

#[derive(Clone, Default)]
pub struct Order {
    /// The first choices. Those after them are 0, or are left to chance.
    planned: Vec<usize>,
    /// The source of chance, and how many choices in a hundred are not 0.
    chance: Option<(fastrand::Rng, u8)>,
    pub made: Vec<Choice>,
    /// Whether the test is inside a `together`.
    pub is_racing: bool,
    /// Whether it is inside a `with faults`.
    pub has_faults: bool,
    pub is_expiry_late: bool,
    overshoots: usize,
    /// The outcome of the latest turn, if it had one.
    pub outcome: Option<Outcome>,
}

impl Order {
    pub fn planned(planned: Vec<usize>) -> Order {
        Order { planned, ..Order::default() }
    }

    /// Some races need a few switches at the right places, and others many, so each order has its own rate.
    pub fn random(random: &mut fastrand::Rng) -> Order {
        Order { chance: Some((random.fork(), [8, 20, 50][random.usize(..3)])), ..Order::default() }
    }

    pub fn choose(&mut self, among: usize) -> usize {
        if among < 2 {
            return 0;
        }
        let taken = match (self.planned.get(self.made.len()), &mut self.chance) {
            (Some(planned), _) => planned % among,
            (None, Some((random, percent))) => usize::from(random.u8(..100) < *percent) * random.usize(1..among),
            (None, None) => 0,
        };
        self.made.push(Choice { taken, among, is_in_a_race: self.is_racing });
        taken
    }
}

impl Schedule for Order {
    fn pick(&mut self, among: usize) -> usize {
        self.choose(among)
    }

    fn allows(&mut self, anomaly: Anomaly) -> bool {
        match anomaly {
            Anomaly::GiveUp | Anomaly::LateReservation => self.has_faults && self.choose(2) == 1,
            Anomaly::Overshoot => {
                let is_possible = self.has_faults && self.is_racing && self.overshoots < MOST_OVERSHOOTS;
                let overshoots = is_possible && self.choose(2) == 1;
                self.overshoots += usize::from(overshoots);
                overshoots
            }
            Anomaly::LateExpiry => self.is_expiry_late,
            // The checker has shown that a rule derives nothing from a part that it would not from the whole.
            Anomaly::PartialView => false,
        }
    }

    fn observe(&mut self, _: &Event, outcome: &Outcome) {
        self.outcome = Some(outcome.clone());
    }
}
