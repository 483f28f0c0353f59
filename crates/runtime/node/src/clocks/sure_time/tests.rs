//! One replica's count, beside two peers whose packets come late, while one of the three clocks is wrong.

use std::collections::VecDeque;

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::*;

const TICK: Micros = 10 * MILLISECOND;
const HEARTBEAT: Micros = 250 * MILLISECOND;

#[derive(Default)]
struct Shard {
    true_time: Micros,
    /// The first is this replica's.
    clocks: [Time; 3],
    sure: SureTime,
    /// Each peer's heartbeats that are on their way: when each arrives, its echo, and its reading.
    links: [VecDeque<(Micros, Time, Time)>; 3],
}

impl Shard {
    fn tick(&mut self, advances: [Micros; 3], delay: Micros) {
        self.true_time += TICK;
        (0..3).for_each(|index| self.clocks[index] += advances[index]);
        for peer in 1..3 {
            if (self.true_time + peer as Micros * 7 * TICK).is_multiple_of(HEARTBEAT) {
                self.links[peer].push_back((self.true_time + delay, self.clocks[0], self.clocks[peer]));
            }
            if let Some((_, echo, reading)) = self.links[peer].pop_front_if(|it| it.0 <= self.true_time) {
                self.sure.handle_reading(self.clocks[0], peer, reading);
                self.sure.handle_echo(self.clocks[0], peer, echo);
            }
        }
    }
}

#[test]
fn no_wait_ends_early_whatever_one_clock_and_the_network_do() {
    for seed in 0..60 {
        let random = |number: u64| xxh3_64_with_seed(&number.to_le_bytes(), seed);
        let (mut shard, mut waits) = (Shard::default(), VecDeque::new());
        for tick in 0..30_000 {
            let mut advances = [TICK; 3];
            advances[seed as usize % 3] = [0, TICK, 3 * TICK, 100 * TICK][random(tick / 700) as usize % 4];
            // Now and then the network keeps every packet until the end of a period of 15 s.
            let is_stalled = random(!(tick / 1500)) % 2 == 0;
            shard.tick(advances, if is_stalled { (1500 - tick % 1500) * TICK } else { random(tick) % HEARTBEAT });
            waits.push_back((shard.true_time + SECOND, shard.sure.after(SECOND)));
            while let Some((end, _)) = waits.pop_front_if(|it| shard.sure.has_reached(it.1)) {
                assert!(shard.true_time >= end, "seed {seed}: a wait ended {} µs early", end - shard.true_time);
            }
            assert!(shard.sure.passed() <= shard.true_time, "seed {seed}");
        }
        assert!(shard.sure.passed() > 30 * SECOND, "seed {seed}");
    }
}

#[test]
fn an_hour_loses_no_time_to_varying_delays_or_to_one_slow_clock() {
    for slow in [None, Some(0), Some(1)] {
        let mut shard = Shard::default();
        for tick in 0..3600 * SECOND / TICK {
            let advances = [0, 1, 2].map(|index| if Some(index) == slow { TICK / 10 * 9 } else { TICK });
            shard.tick(advances, xxh3_64_with_seed(&tick.to_le_bytes(), 0) % (100 * MILLISECOND));
        }
        let lost = shard.true_time - shard.sure.passed();
        assert!(lost < 2 * SECOND, "{lost} µs were lost. The slow clock: {slow:?}");
    }
}
