//! Requests for a run with thousands of them. They are spread over many keys, and keys that wear out are replaced as
//! they go, so that the last request costs about as much as the first.

use becalm_ir::{self as ir, Op};

use super::{Domains, Http, Names, Use, http, merges};
use crate::ProgramUnderTest;
use crate::random::Random;

/// How many values a key has at one time, and how many the greedy client uses.
const KEYS: usize = 200;
const PERISHABLE_KEYS: usize = 60;
const GREEDY_KEYS: usize = 2;
/// How many requests are made for each new value of a key that wears out.
const REQUESTS_PER_KEY: usize = 8;
/// The index of the greedy client's first key, which is beyond any that others reach.
const GREEDY_ORIGIN: usize = 100_000;

/// Each request comes with its index in the program.
#[derive(Clone)]
pub struct Steady<'s> {
    under_test: &'s ProgramUnderTest,
    domains: Domains<'s>,
    weights: Vec<usize>,
    greedy_kind: usize,
    made: usize,
    /// How many of those requests the cluster had the capacity for. Only they wear keys out.
    servable: f64,
    /// How many times as many keys there are as usual. Those that wear out also last longer, so that few requests meet a seal.
    pub scale: usize,
    /// The share of requests in which every key that lasts is the first.
    pub hot_share: f64,
}

impl<'s> Steady<'s> {
    pub fn new(random: &mut Random, under_test: &'s ProgramUnderTest) -> Steady<'s> {
        let requests = &under_test.variants[0].program.requests;
        let weights = requests.iter().map(|request| random.pick(&[1, 2]) * weight(request)).collect();
        let domains = Domains::new(random, under_test, &under_test.variants[0].program, 1, Names::First);
        Steady {
            under_test,
            domains,
            weights,
            greedy_kind: random.below(requests.len()),
            made: 0,
            servable: 0.0,
            scale: 1,
            hot_share: 0.0,
        }
    }

    /// Leaves nearly all requests to workflows and reads, as they are in a tier that coordinates.
    pub fn make_merges_rare(&mut self) {
        let program = &self.under_test.variants[0].program;
        let only_merges = |it: &(&mut usize, &ir::Request)| merges(program, it.1, false) && !has_workflow(it.1);
        self.weights.iter_mut().zip(&program.requests).filter(only_merges).for_each(|(weight, _)| *weight = 1);
    }

    /// A merge into each key that lasts, since deep paths tend to need something there first.
    pub fn opening(&mut self, random: &mut Random) -> Vec<(usize, Http)> {
        let program = &self.under_test.variants[0].program;
        let kinds = (0..program.requests.len()).filter(|&kind| merges(program, &program.requests[kind], false));
        let all = (0..KEYS * self.scale).flat_map(|key| kinds.clone().map(move |kind| (key, kind)));
        all.map(|(key, kind)| {
            self.servable += 1.0;
            self.make(random, kind, key, 1)
        })
        .collect()
    }

    /// A request of traffic that comes at this multiple of the capacity. If keys were replaced three times as fast in a
    /// surge, each would get a third of the requests that are served, and most would never be ready for a later step.
    pub fn next(&mut self, random: &mut Random, load: f64) -> (usize, Http) {
        self.servable += load.max(1.0).recip();
        let kind = random.weighted(&self.weights);
        let is_hot = self.hot_share > 0.0 && random.chance(self.hot_share);
        self.make(random, kind, 0, if is_hot { 1 } else { KEYS * self.scale })
    }

    pub fn greedy(&mut self, random: &mut Random) -> (usize, Http) {
        self.make(random, self.greedy_kind, GREEDY_ORIGIN, GREEDY_KEYS)
    }

    /// A request whose keys are among this many, from the `first` on.
    fn make(&mut self, random: &mut Random, kind: usize, first: usize, keys: usize) -> (usize, Http) {
        let is_greedy = first == GREEDY_ORIGIN;
        self.made += usize::from(!is_greedy);
        let worn_out = self.servable as usize / REQUESTS_PER_KEY;
        let index = |(&name, &(used, ..)): (&&'s str, &(Use, usize, usize))| match used {
            Use::Identity => (name, self.made + random.below(KEYS)),
            Use::PerishableKey if !is_greedy => {
                (name, worn_out + random.below(PERISHABLE_KEYS * self.scale * self.scale.min(4)))
            }
            Use::PerishableKey | Use::Key => (name, first + random.below(keys)),
        };
        self.domains.chosen = self.domains.names.iter().map(index).collect();
        let request = &self.under_test.variants[0].program.requests[kind];
        (kind, http(random, &self.domains, &self.under_test.variants[0], request))
    }
}

/// Workflows are fewer than other requests.
fn weight(request: &ir::Request) -> usize {
    if has_workflow(request) { 20 } else { 40 }
}

fn has_workflow(request: &ir::Request) -> bool {
    request.flow.all_steps().iter().any(|step| matches!(step.op, Op::Once { .. }))
}
