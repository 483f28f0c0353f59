//! What a run can be told.

use std::path::PathBuf;

use super::patience::Patience;
use super::traffic::{Mix, Profile, Restock, Surge, Traffic};
use crate::clock::{Micros, SECOND};
use crate::faults;
use crate::shop::AMPLE_STOCK;
use crate::target::Target;

/// Times within a run are in seconds from the start of its warm-up.
#[derive(clap::Parser)]
#[group(skip)]
pub struct Options {
    #[command(flatten)]
    pub target: Target,
    /// The base URL of the stand-in provider that the service calls. Repeat it if there are several.
    #[arg(long = "provider", value_name = "URL", value_delimiter = ',', required = true)]
    pub providers: Vec<String>,
    /// Requests a second, over all generators.
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..))]
    pub rate: u32,
    #[arg(long, default_value_t = 60, value_parser = clap::value_parser!(u64).range(1..))]
    pub seconds: u64,
    #[arg(long, default_value_t = 30, value_name = "SECONDS")]
    pub warm_up: u64,
    /// The seed that `fill` was given.
    #[arg(long, default_value_t = 1)]
    pub seed: u64,
    /// How long carts and answers live, in a copy of the program whose lifetimes have all been cut to this. Without it, any
    /// 410 is a violation.
    #[arg(long, value_name = "SECONDS")]
    pub lifetime: Option<u64>,
    /// Once the stored carts have run out, a visit that wants one takes up an open cart that was left within half a lifetime.
    #[arg(long, requires = "lifetime")]
    pub returning: bool,

    #[arg(long, value_enum, default_value = "standard", help_heading = "Other traffic")]
    pub traffic: Traffic,
    /// Weights of views, adds, removals, checkouts, stock reads and restocks, in place of the traffic's own.
    #[arg(long, value_name = "V:A:R:C:S:K", help_heading = "Other traffic")]
    pub mix: Option<Mix>,
    /// Multiply the rate for a while. May be repeated.
    #[arg(long = "surge", value_name = "FROM:SECONDS:FACTOR", help_heading = "Other traffic")]
    pub surges: Vec<Surge>,
    /// Clients hang up and try again after 300 ms (1.5 s for a checkout), up to 6 times, as those of `slow-provider` do.
    #[arg(long, help_heading = "Other traffic")]
    pub impatient: bool,
    /// After a 503, wait as long as `Retry-After` says. Otherwise clients come back after a second (300 ms if they are
    /// impatient), whatever it says.
    // Under an earlier design of admission, this cut the recovery from a surge from 5 s to 1 s in one run, and gained
    // nothing in a larger surge. It is off because such a run is not the standard traffic. Turn it on to see an
    // overload with polite clients. See `journal/admission.md`.
    #[arg(long, help_heading = "Other traffic")]
    pub obedient: bool,
    /// After the measured time, go on with a flash sale, which is checked but not held to the limits on latency.
    /// Outside faults must then fall within it.
    #[arg(long, default_value_t = 0, value_name = "SECONDS", help_heading = "Other traffic")]
    pub then_flash: u64,
    /// The units of the hot item at the start, for `flash` and `hot`.
    #[arg(long, default_value_t = AMPLE_STOCK, value_name = "UNITS", help_heading = "Other traffic")]
    pub hot_stock: u32,
    /// Restock the hot item during the sale. May be repeated.
    #[arg(long = "hot-restock", value_name = "AT:UNITS", help_heading = "Other traffic")]
    pub hot_restocks: Vec<Restock>,
    /// Keep one checkout stuck at the provider from start to end.
    #[arg(long, help_heading = "Other traffic")]
    pub stuck_checkout: bool,

    #[command(flatten)]
    pub faults: faults::Options,
    /// Say that something else is causing faults during the run, and what. May be repeated.
    #[arg(long = "outside-fault", value_name = "TEXT", help_heading = "Faults")]
    pub outside_faults: Vec<String>,
    /// The outside faults kill no gateway, so hold even a request whose gateway was silent to the limits.
    // This makes the verdict stricter, and gains nothing to measure. It is off because a fault from outside may kill a
    // gateway, whose requests nobody could answer. Turn it on when none does. See `journal/worst-moments.md`.
    #[arg(long, help_heading = "Faults")]
    pub gateways_stay_up: bool,
    /// While settling, how long to go on without a single final answer.
    #[arg(long, default_value_t = 60, value_name = "SECONDS", help_heading = "Faults")]
    pub patience: u64,

    /// The most connections to open, over all threads and gateways.
    #[arg(long, default_value_t = 16_000, help_heading = "The generator")]
    pub connections: usize,
    /// Open a connection only when a request finds none idle. Otherwise enough for a short stall are opened early on.
    // This and the next are what many clients' pools do, and gain nothing. They are off so that results compare with earlier
    // ones. Turn them on to see what a start or a stall costs such clients. See `journal/client-sockets.md`.
    #[arg(long, conflicts_with = "http2", help_heading = "The generator")]
    pub dial_on_demand: bool,
    /// Use the connection that has been idle longest, so that all stay in use. Otherwise the last used is taken.
    #[arg(long, conflicts_with = "http2", help_heading = "The generator")]
    pub rotate_connections: bool,
    /// Over HTTP/2, let a thread write at most this often. The wait counts in every request's latency.
    // A busy thread otherwise writes up to 4,000 times a second. This is off because it adds half of its time to each
    // request, and saved no CPU on loopback. Turn it on where packets are expensive. See `journal/routing.md`.
    #[arg(long, default_value_t = 0, value_name = "MICROSECONDS", requires = "http2", help_heading = "The generator")]
    pub write_every: u16,
    /// Give each thread a core, from the first that this process may use. Linux otherwise leaves two on one core at times.
    // This took the generator's own lag from over 100 ms at p99 to 0.5 ms. It is off because it suits only cores that
    // nothing else uses. Turn it on for high rates, with such cores. See `journal/generator.md`.
    #[arg(long, help_heading = "The generator")]
    pub pin: bool,
    /// Keep the history in this folder, about 60 bytes a request. [default: a temporary one]
    #[arg(long, value_name = "DIR", help_heading = "The generator")]
    pub history: Option<PathBuf>,
    /// Stop the traffic as soon as the run can no longer pass.
    #[arg(long, help_heading = "The generator")]
    pub give_up: bool,
    /// Print no progress.
    #[arg(long, help_heading = "The generator")]
    pub quiet: bool,
    /// The run's number, needed only after several generators failed to start. [default: the next]
    #[arg(long, help_heading = "The generator")]
    pub run: Option<u32>,
}

impl Options {
    /// The time until which the run is judged as one without faults.
    pub(super) fn calm_until(&self) -> Micros {
        if self.then_flash > 0 { (self.warm_up + self.seconds) * SECOND } else { 0 }
    }

    pub(super) fn clients(&self) -> Patience {
        if self.impatient || self.traffic == Traffic::SlowProvider { Patience::IMPATIENT } else { Patience::STANDARD }
    }

    pub(super) fn profile(&self) -> Profile {
        let mut profile = self.traffic.profile();
        if self.then_flash > 0 {
            (profile.hot_lines, profile.hot_from) = (Traffic::Flash.profile().hot_lines, self.calm_until());
        }
        Profile { mix: self.mix.unwrap_or(profile.mix), ..profile }
    }
}
