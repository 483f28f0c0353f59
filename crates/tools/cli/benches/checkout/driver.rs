//! Compiled beside the emitted library. Runs a gateway and two tiers of three nodes in one thread, and checks every answer.
//!
//! There are no sockets, store or checkpoints. A packet takes one turn of 1 ms, and so does a sync. The variables are
//! `CHECKOUTS`, the `RATE` begun in each turn, `LINES` in a cart, `ITEMS` on sale, and the `PROVIDER`'s delay in ms.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use becalm_node::*;
// For its allocator.
use becalm_server as _;

const GATEWAY: NodeId = 6;
const UNITS: usize = 100_000_000;
const PAID: &[u8] = br#"{"amount":600,"id":"pi_3MtwBwLkdIwHu7ix28a3tqPa","status":"succeeded"}"#;

/// A method, a target and a body.
struct Ask(&'static str, String, String);

struct EmptyStore;

impl Store for EmptyStore {
    fn get(&self, _: &[u8]) -> Option<Vec<u8>> {
        None
    }

    fn scan(&self, _: &[u8], _: &[u8], _: &mut dyn FnMut(&[u8], &[u8]) -> bool) {}
}

#[derive(Default)]
struct Shop {
    now: Time,
    nodes: Vec<Node>,
    network: Vec<(NodeId, NodeId, Vec<u8>)>,
    syncs: Vec<(NodeId, Position)>,
    calls: VecDeque<(Time, NodeId, CallId)>,
    replies: Vec<Reply>,
    provider: Micros,
    next_id: RequestId,
    charges: usize,
    /// The time that the carts' nodes, the second tier's and the gateway took in each turn.
    turns: Vec<[Duration; 3]>,
}

fn variable(name: &str, default: usize) -> usize {
    std::env::var(name).map_or(default, |it| it.parse().expect("it is a number"))
}

fn uuid(number: usize) -> String {
    let hex = format!("{:032x}", (number as u128 + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835));
    [&hex[..8], &hex[8..12], &hex[12..16], &hex[16..20], &hex[20..]].join("-")
}

impl Shop {
    fn open() -> Shop {
        let (now, tiers) = (Time(1_000_000 * SECOND), vec![vec![vec![0, 1, 2]], vec![vec![3, 4, 5]]]);
        let layout = Arc::new(Layout::new(1, 0, tiers, 7, |_| 3).with_roles_in(vec![0, 1, 1]));
        let parts = Vec::from_iter(shared::ROLES.iter().map(|it| it.part)).leak();
        let all_roles = &*Box::leak(Box::new(Program { part: Part::AllRoles(parts), ..*shared::GATEWAY }));
        let start = |node| {
            let program = if node == GATEWAY { shared::GATEWAY } else { all_roles };
            let value = |it: &Setting| if it.name == "payments_url" { "http://provider.test" } else { "key" }.into();
            let (cache_bytes, log_bytes, flow_bytes, max_calls) = (16 << 30, 16 << 30, 2 << 30, 200_000);
            let config = Config {
                node,
                layout: layout.clone(),
                near: Default::default(),
                non_witnesses: vec![],
                cluster: "test".into(),
                settings: vec![program.schema.settings.iter().map(value).collect()],
                bare_addresses: Default::default(),
                front: false,
                version: None,
                seed: node.into(),
                trace: false,
                tuning: Tuning { cache_bytes, log_bytes, flow_bytes, max_calls, ..Tuning::default() },
            };
            let disk = Recovered {
                store: Box::new(EmptyStore),
                checkpoint: Position::default(),
                batches: Box::new(std::iter::empty()),
                anchor: None,
                continuity: Continuity::Unknown,
            };
            Node::start(now, program, config, (node != GATEWAY).then_some(disk))
        };
        let provider = variable("PROVIDER", 500) as u64 * MILLISECOND;
        let mut shop = Shop { now, nodes: (0..=GATEWAY).map(start).collect(), provider, ..Shop::default() };
        for _ in 0..150 {
            let found = || Input::Found { after_term: Term::default(), kind: FoundingKind::New };
            [0, 3].into_iter().for_each(|founder| shop.nodes[founder].handle(shop.now, found()));
            shop.idle(100);
        }
        shop
    }

    fn idle(&mut self, turns: usize) {
        (0..turns).for_each(|_| self.turn(&[]));
    }

    fn turn(&mut self, asks: &[Ask]) {
        self.now += MILLISECOND;
        let (now, mut took) = (self.now, [Duration::ZERO; 3]);
        let (mut network, syncs) = (std::mem::take(&mut self.network), std::mem::take(&mut self.syncs));
        for (node, own) in self.nodes.iter_mut().zip(0..) {
            let began = Instant::now();
            for Ask(method, target, body) in asks.iter().filter(|_| own == GATEWAY) {
                let (authorization, body) = (Some(&b"Bearer key"[..]), Some(body.as_bytes()));
                let request = Request { method, target, authorization, body, ..Request::default() };
                node.handle(now, Input::Request { id: self.next_id, request, waited: 0 });
                self.next_id += 1;
            }
            syncs.iter().filter(|it| it.0 == own).for_each(|it| node.handle(now, Input::Synced(it.1)));
            for (from, _, bytes) in network.extract_if(.., |it| it.1 == own) {
                node.handle(now, Input::Packet { from, bytes: &bytes });
            }
            for &(_, _, id) in self.calls.iter().take_while(|it| it.0 <= now).filter(|it| it.1 == own) {
                node.handle(now, Input::Called { id, response: Ok(CallResponse::without_headers(200, PAID)) });
            }
            node.flush(now);
            while let Some(effect) = node.poll_effect() {
                match effect {
                    Effect::Send { to, packet } => self.network.push((own, to, packet)),
                    Effect::Respond { reply, .. } => self.replies.push(reply),
                    Effect::Append { anchor, .. } => self.syncs.push((own, anchor.position)),
                    Effect::Call { id, .. } => {
                        self.charges += 1;
                        self.calls.push_back((now + self.provider, own, id))
                    }
                    _ => {}
                }
            }
            took[own as usize / 3] += began.elapsed();
        }
        while self.calls.pop_front_if(|it| it.0 <= now).is_some() {}
        self.turns.push(took);
    }

    /// Begins so many requests in each turn. Every answer must have this text.
    fn serve(&mut self, asks: &[Ask], rate: usize, expected: &str) {
        let (mut batches, mut unanswered) = (asks.chunks(rate), asks.len());
        while unanswered > 0 {
            self.turn(batches.next().unwrap_or_default());
            for Reply { status, body } in self.replies.drain(..) {
                assert!(status == 200 && str::from_utf8(&body).unwrap().contains(expected), "{status} {body:?}");
                unanswered -= 1;
            }
        }
    }
}

/// For `valgrind --tool=callgrind --toggle-collect=measured`, and for `perf`.
#[inline(never)]
#[unsafe(no_mangle)]
fn measured(shop: &mut Shop, asks: &[Ask], rate: usize) {
    shop.serve(asks, rate, "confirmed");
    shop.idle(10);
}

fn main() {
    becalm_net::allocator::reuse_freed_blocks();
    let defaults = [("CHECKOUTS", 60_000), ("RATE", 30), ("LINES", 3), ("ITEMS", 20_000)];
    let ([count, rate, lines, items], mut shop) = (defaults.map(|(name, it)| variable(name, it)), Shop::open());
    let stock = |item| {
        [
            Ask("PUT", format!("/items/sku-{item}"), r#"{"price_cents":100,"version":1}"#.into()),
            Ask("POST", format!("/items/sku-{item}/restocks"), format!(r#"{{"id":"first","qty":{UNITS}}}"#)),
        ]
    };
    shop.serve(&Vec::from_iter((0..items).flat_map(stock)), 40, "{}");
    let item_at = |at: usize| (at as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15).rotate_left(23) as usize % items;
    for line in 0..lines {
        let add = |cart| {
            let (id, item) = (uuid(cart * 1000 + line + 7), item_at(cart * lines + line));
            Ask(
                "POST",
                format!("/carts/{}/lines", uuid(cart)),
                format!(r#"{{"id":"{id}","sku":"sku-{item}","qty":2}}"#),
            )
        };
        shop.serve(&Vec::from_iter((0..count).map(add)), 60, "{}");
    }
    let checkout = |cart| {
        let body = format!(r#"{{"id":"{}","payment_method":"pm_card_visa"}}"#, uuid(cart + (1 << 40)));
        Ask("POST", format!("/carts/{}/checkouts", uuid(cart)), body)
    };
    let asks = Vec::from_iter((0..count).map(checkout));
    shop.turns.clear();
    measured(&mut shop, &asks, rate);

    // In these turns checkouts both begin and end. Their median is proof against a busy machine.
    let steady = &shop.turns[(shop.provider / MILLISECOND) as usize + 50..count / rate];
    for (tier, name) in ["carts", "checkouts and stock", "gateway"].into_iter().enumerate() {
        let mut times = Vec::from_iter(steady.chunks_exact(2).map(|turns| turns[0][tier] + turns[1][tier]));
        times.sort_unstable();
        print!("{name} {:.1} µs; ", times[times.len() / 2].as_secs_f64() * 1e6 / (2 * rate) as f64);
    }
    println!();

    shop.idle(3000);
    for item in 0..items.min(20) {
        let sold = 2 * (0..count * lines).filter(|&at| item_at(at) == item).count();
        let available = format!(r#""available":{}"#, UNITS - sold);
        shop.serve(&[Ask("GET", format!("/items/sku-{item}"), String::new())], 1, &available);
    }
    shop.serve(&asks[..200], 20, "confirmed");
    assert_eq!(shop.charges, count, "a repeat makes no call");
}
