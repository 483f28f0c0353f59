//! Chooses a gateway for each attempt, as the balancer for which the generator stands in would.

use std::sync::Arc;

use rand::rngs::SmallRng;
use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};

use crate::clock::{Micros, SECOND};
use crate::history::Op;
use crate::http::Pool;
use crate::probes::{Health, SILENCE};
use crate::routes::{Gateways, Table};
use crate::shop::{Cart, Shop};

/// A partition's requests beyond so many in a second go to any gateway, or a hot key would overload those of its cell.
const HOT_RATE: u32 = 500;

pub struct Balancer {
    gateways: Gateways,
    table: Arc<Table>,
    /// The table's weights, by gateway.
    weights: Vec<u8>,
    shop: Shop,
    random: SmallRng,
    /// By partition: a second, and how many requests it has had in that.
    rates: Vec<(u32, u32)>,
}

impl Balancer {
    pub fn new<T>(gateways: &Gateways, shop: Shop, pool: &mut Pool<T>) -> Balancer {
        let table = gateways.table();
        pool.follow(&table.addresses, &table.present);
        Balancer {
            gateways: gateways.clone(),
            weights: table.weights(),
            table,
            shop,
            random: SmallRng::from_os_rng(),
            rates: Vec::new(),
        }
    }

    /// Takes up the latest routing map, and what probes have found. If they have found no gateway ready, a request has nowhere
    /// better to go, and stays where it is.
    pub fn refresh<T>(&mut self, pool: &mut Pool<T>) {
        let latest = self.gateways.table();
        if !Arc::ptr_eq(&latest, &self.table) {
            pool.follow(&latest.addresses, &latest.present);
            (self.weights, self.table) = (latest.weights(), latest);
        }
        let health = self.gateways.health();
        for (gateway, &found) in health.iter().enumerate().take(self.table.addresses.len()) {
            if matches!(found, Health::Unready | Health::Silent) && health.contains(&Health::Ready) {
                pool.mark_down(gateway, (found == Health::Silent).then_some(SILENCE));
            }
        }
    }

    /// The gateways to which a cart's requests usually go.
    pub fn usual(&self, cart: Cart) -> &[usize] {
        if self.gateways.misrouted.is_some() {
            self.table.cell(self.shop, cart, &Op::View)
        } else {
            &self.table.present
        }
    }

    /// Returns `None` if the attempt must wait for a connection. A retry goes elsewhere than to the `last` gateway.
    pub fn choose<T>(
        &mut self,
        pool: &mut Pool<T>,
        cart: Cart,
        op: &Op,
        last: Option<usize>,
        now: Micros,
    ) -> Option<usize> {
        let (table, random) = (&self.table, &mut self.random);
        if let Some(misrouted) = self.gateways.misrouted {
            let (partition, second) = (table.partition(self.shop, cart, op), (now / SECOND) as u32);
            self.rates.resize(self.rates.len().max(partition as usize + 1), (0, 0));
            let rate = &mut self.rates[partition as usize];
            *rate = (second, if rate.0 == second { rate.1 + 1 } else { 1 });
            let cell = if rate.1 > HOT_RATE { &table.present } else { table.cell_at(op, partition) };
            let is_up = |gateway: usize| Some(gateway) != last && pool.is_healthy(gateway, now);
            let weights = cell.iter().filter(|&&gateway| is_up(gateway)).map(|&gateway| self.weights[gateway]);
            let least_weight = draw_weight(weights, random);
            let is_usable = |&gateway: &usize| is_up(gateway) && self.weights[gateway] >= least_weight;
            let outside = table.present.iter().copied().filter(|gateway| !cell.contains(gateway)).filter(is_usable);
            // Of gateways that are equally busy, each is as likely as the next.
            let (before, from) = cell.split_at(random.random_range(0..cell.len().max(1)));
            let mut inside = from.iter().chain(before).copied().filter(is_usable).peekable();
            let strays = inside.peek().is_none() || random.random_bool(misrouted);
            match strays.then(|| outside.choose(random)).flatten() {
                Some(gateway) => return pool.least_busy([gateway].into_iter()),
                None if inside.peek().is_some() => return pool.least_busy(inside),
                None => {}
            }
        }
        let count = table.addresses.len();
        let preferred = match last {
            None => random.random_range(0..count),
            Some(last) => last + random.random_range(1..count.max(2)),
        };
        pool.choose(preferred, now)
    }
}

/// The weight of a gateway that is drawn by weight, or 1 if none has any. A light gateway is the least busy whenever it is
/// considered, so it must be considered only for its share of the requests.
fn draw_weight(mut weights: impl Iterator<Item = u8> + Clone, random: &mut SmallRng) -> u8 {
    let mut left = random.random_range(0..weights.clone().map(i32::from).sum::<i32>().max(1));
    let is_drawn = |&weight: &u8| {
        left -= i32::from(weight);
        left < 0
    };
    weights.find(is_drawn).unwrap_or(1)
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;
    use std::net::TcpListener;

    use serde_json::json;

    use super::*;
    use crate::clock::{Clock, NEVER};
    use crate::target::Share;

    const SHOP: Shop = Shop { seed: 1, carts: 1000, items: 10 };

    /// Four gateways that never answer, and a cart of the first of their two cells.
    struct Rig {
        listeners: [TcpListener; 4],
        file: tempfile::NamedTempFile,
        balancer: Balancer,
        pool: Pool<()>,
        cart: Cart,
    }

    fn write_map(file: &tempfile::NamedTempFile, listeners: &[TcpListener], cells: [&[usize]; 2]) {
        let gateways = Vec::from_iter(listeners.iter().map(|it| json!({ "address": it.local_addr().unwrap() })));
        let map = json!({
            "hash_seed": "9007199254740993", "partitions": 16384, "gateways": gateways,
            "routes": [{ "method": "GET", "path": ["carts", null], "tier": 0 }],
            "tiers": [[{ "last": 8191, "gateways": cells[0] }, { "last": 16383, "gateways": cells[1] }]],
        });
        std::fs::write(file, map.to_string()).unwrap();
    }

    impl Rig {
        fn new(misrouted: f64) -> Rig {
            let listeners = [(); 4].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
            let file = tempfile::NamedTempFile::new().unwrap();
            write_map(&file, &listeners, [&[0, 1], &[2, 3]]);
            let gateways = Gateways::following(file.path(), &[], Some(misrouted)).unwrap();
            let mut pool = Pool::new(&[], 100, 100, Clock::start()).unwrap();
            let first_half = gateways.slice(SHOP, Share::ALL, Share { index: 0, count: 2 }).unwrap();
            let (cart, balancer) =
                ((0..).map(Cart).find(first_half).unwrap(), Balancer::new(&gateways, SHOP, &mut pool));
            Rig { listeners, file, balancer, pool, cart }
        }

        fn choices(&mut self, last: Option<usize>) -> Vec<usize> {
            self.choices_every(SECOND / 100, last)
        }

        fn choices_every(&mut self, gap: Micros, last: Option<usize>) -> Vec<usize> {
            let times = (0..1000).map(|number| number * gap);
            times.map(|now| self.balancer.choose(&mut self.pool, self.cart, &Op::View, last, now).unwrap()).collect()
        }

        fn chosen(&mut self, last: Option<usize>) -> Vec<usize> {
            BTreeSet::from_iter(self.choices(last)).into_iter().collect()
        }

        fn occupy(&mut self, gateway: usize) {
            self.pool.send(gateway, b"GET / HTTP/1.1\r\n\r\n", (), NEVER);
        }
    }

    #[test]
    fn a_request_goes_to_the_least_busy_gateway_of_its_cell_and_a_retry_to_another() {
        let mut rig = Rig::new(0.0);
        assert_eq!(rig.chosen(None), [0, 1]);
        rig.occupy(0);
        assert_eq!((rig.chosen(None), rig.chosen(Some(1))), (vec![1], vec![0]));
    }

    #[test]
    fn a_request_leaves_its_cell_only_when_all_of_that_is_down() {
        let mut rig = Rig::new(0.0);
        [0, 1, 1].into_iter().for_each(|gateway| rig.occupy(gateway));
        rig.pool.suspect(0, SECOND);
        assert_eq!(rig.chosen(None), [1]);
        rig.pool.suspect(1, SECOND);
        assert_eq!(rig.chosen(None), [2, 3]);
    }

    #[test]
    fn a_light_gateway_gets_little_unless_it_is_the_only_one_of_its_cell() {
        let mut rig = Rig::new(0.0);
        rig.balancer.weights[0] = 1;
        assert!(rig.choices(None).iter().filter(|&&gateway| gateway == 0).count() < 50);
        assert_eq!(rig.chosen(Some(1)), [0]);
        rig.balancer.weights[..2].fill(0);
        assert_eq!(rig.chosen(None), [2, 3]);
    }

    #[test]
    fn a_light_gateway_is_considered_for_its_share_of_all_the_weight() {
        let mut random = SmallRng::seed_from_u64(1);
        let drawn = (0..100_000).filter(|_| draw_weight([100, 1, 100].into_iter(), &mut random) == 1).count();
        assert!((400..600).contains(&drawn), "{drawn}");
    }

    #[test]
    fn the_excess_of_a_hot_key_goes_to_any_gateway() {
        let choices = Rig::new(0.0).choices_every(0, None);
        assert!(choices[..500].iter().all(|&gateway| gateway < 2));
        assert_eq!(BTreeSet::from_iter(&choices[500..]).len(), 4);
    }

    #[test]
    fn the_share_that_was_asked_for_is_sent_outside_its_cell() {
        let outside = Rig::new(0.3).choices(None).into_iter().filter(|&gateway| gateway >= 2).count();
        assert!((200..400).contains(&outside), "{outside}");
    }

    #[test]
    fn a_gateway_keeps_its_index_when_a_new_map_leaves_others_out() {
        let (mut rig, clock) = (Rig::new(0.0), Clock::start());
        write_map(&rig.file, &rig.listeners[2..], [&[1], &[0]]);
        while rig.chosen(None) != [3] {
            assert!(clock.now() < 60 * SECOND, "the new map was not read");
            rig.balancer.refresh(&mut rig.pool);
        }
    }
}
