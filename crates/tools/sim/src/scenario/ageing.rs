//! The fault phase of a run with short lifetimes: requests come back just as what they name is due to expire.

use becalm_node::{MILLISECOND, Micros, SECOND};

use super::{ClockError, Fault, FaultKind, Request, Scenario, Treatment, Victim, faults};
use crate::random::Random;
use crate::under_test::SHORT_LIFETIME;

/// A cluster lets something go from 3.5 s after its lifetime, and as a rule within a few more.
const LATENESS: [Micros; 2] = [3500 * MILLISECOND, 6 * SECOND];
const PASSES: Micros = 4;

/// Plays the requests several times, each time without some, and draws faults for all of that time.
pub fn stretch(scenario: &mut Scenario) {
    let random = &mut Random::of(&[scenario.seed, u64::from_be_bytes(*b"stretch ")]);
    let pass = SHORT_LIFETIME + random.between(LATENESS[0], LATENESS[1]);
    let (phase, layout) = (&mut scenario.fault_phase, &scenario.layout);
    let (share, mut requests) = (random.pick(&[0.15, 0.3, 0.6]), Vec::new());
    for start in (0..PASSES).map(|number| number * pass) {
        let is_sent = |it: &&Request| random.chance(share) || start + it.at <= 10 * MILLISECOND;
        requests
            .extend(phase.requests.iter().filter(is_sent).map(|it| Request { at: start + it.at % pass, ..it.clone() }));
    }
    (phase.lasts, phase.requests) = (PASSES * pass, requests);
    phase.faults = faults::generate(random, layout, &phase.requests, phase.lasts);
    for shard in layout.shards() {
        let victim = Victim::Node(random.pick(layout.replicas(shard)));
        let from = Vec::from_iter((0..layout.nodes).map(|node| node as becalm_node::NodeId));
        let treatment = random.pick(&[Treatment::Drop, Treatment::Hold]);
        let kind = match random.below(6) {
            0 => FaultKind::WrongClock(victim, ClockError::Rate(random.pick(&[0, 3_000, 100_000]))),
            1 => FaultKind::WrongClock(victim, ClockError::Ahead(400 * 24 * 3600 * SECOND)),
            2 => FaultKind::Crash(victim),
            3 => FaultKind::Isolate { victim, from, outward: true, inward: true, treatment },
            _ => continue,
        };
        let (at, lasts) = (random.between(0, 2 * pass), random.between(pass, 2 * pass));
        phase.faults.push(Fault { number: 0, at, lasts, kind, trigger: None });
    }
    phase.faults.sort_by_key(|fault| fault.at);
}
