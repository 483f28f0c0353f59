//! The kinds of traffic: the standard one of `workload.md`, and those that real shops see beside it.

use std::str::FromStr;

use anyhow::{Context, ensure};

use crate::clock::{MILLISECOND, Micros, SECOND, from_seconds};
use crate::shop::{BIG_CART_LINES, CART_ROOM, Contents};

#[derive(Clone, Copy, Debug, PartialEq, clap::ValueEnum)]
pub enum Traffic {
    Standard,
    /// The standard traffic, with 30% of the units sold being of one item.
    Flash,
    /// The same, and every stock read is of that item too.
    HotReads,
    /// Nothing but checkouts, each of another cart.
    Checkouts,
    /// 60% checkouts.
    CheckoutHeavy,
    /// Nothing but checkouts, each for one unit of the same item.
    Hot,
    /// Carts of 450 to 500 lines.
    Big,
    /// Eight devices on each cart, whose writes and checkouts race.
    Shared,
    /// The standard traffic, with 80% of visits on stored carts. Store ten times as much as a node's memory budget.
    Cold,
    /// The standard traffic from impatient clients, while the provider's median is 3 s and it loses 5% of its replies.
    SlowProvider,
}

#[derive(Clone, Copy)]
pub struct Profile {
    pub mix: Mix,
    /// The time between a visit's requests.
    pub gap: Micros,
    /// The chance that a visit's next request is the very next arrival instead.
    pub burst: f64,
    pub devices: usize,
    /// The chance that a visit ends with any one request, before its first checkout and from then on.
    pub leave: f64,
    pub leave_after_checkout: f64,
    /// The share of added lines that are for the hot item, and from when.
    pub hot_lines: f64,
    pub hot_from: Micros,
    /// Whether every stock read is of the hot item.
    pub has_hot_reads: bool,
    /// If set, every visit has a cart that the run stored for itself beforehand.
    pub own_carts: Option<Contents>,
    /// The share of visits that have a stored cart, unless they all have the run's own.
    pub stored_share: f64,
}

impl Traffic {
    pub fn profile(self) -> Profile {
        // 3% of requests end their visit by checking out, and 7% by leaving: ten requests a visit.
        let standard = Profile {
            mix: Mix([0.56, 0.28, 0.08, 0.03, 0.049, 0.001]),
            gap: 2 * SECOND,
            burst: 0.0,
            devices: 1,
            leave: 0.07 / 0.97,
            leave_after_checkout: 1.0,
            hot_lines: 0.0,
            hot_from: 0,
            has_hot_reads: false,
            own_carts: None,
            stored_share: 0.4,
        };
        let own = |contents, mix| Profile { own_carts: Some(contents), mix: Mix(mix), leave: 0.0, ..standard };
        let quick = 200 * MILLISECOND;
        match self {
            Traffic::Standard | Traffic::SlowProvider => standard,
            // Lines that were stored before the sale are bought too, so more than 30% of new ones must be hot.
            Traffic::Flash => Profile { hot_lines: 0.46, ..standard },
            Traffic::HotReads => Profile { hot_lines: 0.46, has_hot_reads: true, ..standard },
            Traffic::Checkouts => own(Contents::Typical, [0.0, 0.0, 0.0, 1.0, 0.0, 0.0]),
            Traffic::CheckoutHeavy => own(Contents::Typical, [0.2, 0.15, 0.0, 0.6, 0.05, 0.0]),
            Traffic::Hot => own(Contents::OneHot, [0.0, 0.0, 0.0, 1.0, 0.0, 0.0]),
            Traffic::Big => Profile { gap: quick, ..own(Contents::Big, [0.56, 0.3, 0.08, 0.01, 0.049, 0.001]) },
            Traffic::Shared => {
                Profile { gap: quick, burst: 0.5, devices: 8, leave: 0.01, leave_after_checkout: 0.1, ..standard }
            }
            Traffic::Cold => Profile { stored_share: 0.8, ..standard },
        }
    }
}

impl Profile {
    pub fn has_hot_item(&self) -> bool {
        self.hot_lines > 0.0 || self.own_carts == Some(Contents::OneHot)
    }

    /// A little more than the number of stored carts that one thread's visits will need.
    pub fn carts_needed(&self, requests: f64, peak_rate: f64) -> u64 {
        let [_, adds, _, checkouts, ..] = self.mix.0;
        let room = CART_ROOM - if self.own_carts == Some(Contents::Big) { BIG_CART_LINES } else { 0 };
        let endings = (self.leave + checkouts).min(1.0) + adds / f64::from(room);
        let at_once = if checkouts < 1.0 { peak_rate * self.gap as f64 / SECOND as f64 } else { 0.0 };
        let carts = (requests * endings + at_once) * if self.own_carts.is_some() { 1.0 } else { self.stored_share };
        (carts + 6.0 * carts.sqrt()) as u64 + 1
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    View,
    Add,
    Remove,
    Checkout,
    ReadItem,
    Restock,
}

/// The share of each `Action`, in order.
#[derive(Clone, Copy, Debug)]
pub struct Mix(pub [f64; 6]);

impl Mix {
    pub fn pick(&self, mut luck: f64) -> Action {
        use Action::*;
        let mut actions = [View, Add, Remove, Checkout, ReadItem, Restock].into_iter().zip(self.0);
        let chosen = actions.find(|(_, share)| {
            luck -= share;
            luck < 0.0
        });
        chosen.map_or(View, |(action, _)| action)
    }

    pub fn checkouts(&self) -> f64 {
        self.0[Action::Checkout as usize]
    }
}

impl FromStr for Mix {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Mix> {
        let weights: [f64; 6] = numbers(text)?;
        let total: f64 = weights.iter().sum();
        ensure!(total > 0.0, "some weight must be above zero");
        Ok(Mix(weights.map(|weight| weight / total)))
    }
}

/// For a while, the rate is multiplied.
#[derive(Clone, Copy, Debug)]
pub struct Surge {
    pub from: Micros,
    pub length: Micros,
    pub factor: f64,
}

impl FromStr for Surge {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Surge> {
        let [from, length, factor] = numbers(text)?;
        ensure!(factor > 0.0, "the factor must be above zero");
        Ok(Surge { from: from_seconds(from), length: from_seconds(length), factor })
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Restock {
    pub at: Micros,
    pub qty: u32,
}

impl FromStr for Restock {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> anyhow::Result<Restock> {
        let [at, qty] = numbers(text)?;
        ensure!((1.0..=1e9).contains(&qty), "a restock is of 1 to 10^9 units");
        Ok(Restock { at: from_seconds(at), qty: qty as u32 })
    }
}

fn numbers<const N: usize>(text: &str) -> anyhow::Result<[f64; N]> {
    let numbers = text.split(':').map(str::parse).collect::<Result<Vec<f64>, _>>()?;
    ensure!(numbers.iter().all(|number| number.is_finite() && *number >= 0.0), "no number may be negative");
    numbers.try_into().ok().with_context(|| format!("expected {N} numbers with colons between them"))
}
