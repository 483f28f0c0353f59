//! Quillmart on ten nodes, with a perfect network, disks that keep nothing and a provider that answers at once.
//!
//! Requests come in batches, as they do to a busy gateway, so that each bears its share of a turn's fixed costs.

use std::collections::VecDeque;
use std::sync::Arc;

use becalm_node::*;
use becalm_sim::Emitted;

const GATE: NodeId = 9;
const BATCH: usize = 32;
const ITEMS: usize = 50;
const TURN: Micros = 250;

pub struct Shop {
    now: Time,
    nodes: Vec<Node>,
    network: VecDeque<(NodeId, NodeId, Vec<u8>)>,
    replies: Vec<Reply>,
    /// What all nodes have sent each other, and have written to their logs.
    pub bytes_sent: usize,
    pub bytes_logged: usize,
}

/// A request, and a text that its answer must have.
pub struct Ask {
    method: &'static str,
    target: String,
    body: String,
    expects: &'static str,
}

pub fn add(cart: usize, line: usize) -> Ask {
    let body = format!(r#"{{"id":"{}","sku":"sku-{}","qty":2}}"#, uuid(line), (cart + line) % ITEMS);
    Ask { method: "POST", target: format!("/carts/{}/lines", uuid(cart)), body, expects: "{}" }
}

pub fn view(cart: usize) -> Ask {
    Ask { method: "GET", target: format!("/carts/{}", uuid(cart)), body: String::new(), expects: r#""qty":2"# }
}

pub fn checkout(cart: usize) -> Ask {
    let body = format!(r#"{{"id":"{}","payment_method":"pm_card_visa"}}"#, uuid(cart));
    Ask { method: "POST", target: format!("/carts/{}/checkouts", uuid(cart)), body, expects: "confirmed" }
}

fn stock(item: usize) -> [Ask; 2] {
    let ask = |method, target, body: &str| Ask { method, target, body: body.into(), expects: "{}" };
    [
        ask("PUT", format!("/items/sku-{item}"), r#"{"price_cents":100,"version":1}"#),
        ask("POST", format!("/items/sku-{item}/restocks"), r#"{"id":"first","qty":1000000}"#),
    ]
}

fn uuid(number: usize) -> String {
    format!("{:08x}-0000-4000-8000-{number:012x}", (number as u32).wrapping_mul(0x9e37_79b9))
}

struct EmptyStore;

impl Store for EmptyStore {
    fn get(&self, _: &[u8]) -> Option<Vec<u8>> {
        None
    }

    fn scan(&self, _: &[u8], _: &[u8], _: &mut dyn FnMut(&[u8], &[u8]) -> bool) {}
}

impl Shop {
    /// A founded cluster, with items on sale.
    pub fn open(emitted: Emitted<'static>) -> Shop {
        let now = Time(1_000_000 * SECOND);
        let tiers = [0, 3, 6].map(|first| vec![vec![first, first + 1, first + 2]]);
        let layout = Arc::new(Layout::new(1, 0, tiers.into(), 10, |_| 1));
        let nodes = (0..=GATE).map(|node| start(now, node, layout.clone(), emitted)).collect();
        let mut shop =
            Shop { now, nodes, network: VecDeque::new(), replies: Vec::new(), bytes_sent: 0, bytes_logged: 0 };
        for _ in 0..50 {
            for founder in [0, 3, 6] {
                shop.nodes[founder].handle(
                    shop.now,
                    Input::Found { after_term: Term::default(), kind: becalm_node::FoundingKind::New },
                );
            }
            (0..100 * MILLISECOND / (4 * TURN)).for_each(|_| shop.turn(4 * TURN));
        }
        shop.serve(&Vec::from_iter((0..ITEMS).flat_map(stock)));
        shop
    }

    /// Sends the requests, and checks their answers.
    pub fn serve(&mut self, asks: &[Ask]) {
        for batch in asks.chunks(BATCH) {
            for (Ask { method, target, body, .. }, id) in batch.iter().zip(0..) {
                let request = Request {
                    method,
                    target,
                    authorization: Some(b"Bearer key"),
                    body: Some(body.as_bytes()),
                    ..Request::default()
                };
                self.nodes[GATE as usize].handle(self.now, Input::Request { id, request, waited: 0 });
            }
            while self.replies.len() < batch.len() {
                self.turn(TURN);
            }
            for reply in self.replies.drain(..) {
                let body = str::from_utf8(&reply.body).unwrap();
                assert!(reply.status == 200 && body.contains(batch[0].expects), "{reply:?}");
            }
        }
    }

    /// Lets time pass with no request, in turns of 5 ms.
    pub fn idle(&mut self, seconds: u64) {
        (0..200 * seconds).for_each(|_| self.turn(5 * MILLISECOND));
    }

    pub fn total(&self, counter: &str) -> u64 {
        let counters = self.nodes.iter().flat_map(|node| node.status(self.now).counters);
        counters.filter(|(name, _)| name == counter).map(|(_, count)| count).sum()
    }

    /// Delivers what the last turn sent, and lets each node act on it.
    fn turn(&mut self, lasts: Micros) {
        self.now += lasts;
        let now = self.now;
        for (from, to, packet) in self.network.drain(..) {
            self.nodes[to as usize].handle(now, Input::Packet { from, bytes: &packet });
        }
        for (node, id) in self.nodes.iter_mut().zip(0..) {
            node.flush(now);
            while let Some(effect) = node.poll_effect() {
                match effect {
                    Effect::Send { to, packet } => {
                        self.bytes_sent += packet.len();
                        self.network.push_back((id, to, packet))
                    }
                    Effect::Respond { reply, .. } => self.replies.push(reply),
                    Effect::Append { anchor, batch } => {
                        self.bytes_logged += batch.len();
                        node.handle(now, Input::Synced(anchor.position))
                    }
                    Effect::Call { id, .. } => {
                        let paid = CallResponse::without_headers(200, *br#"{"id":"pi_1","status":"succeeded"}"#);
                        node.handle(now, Input::Called { id, response: Ok(paid) })
                    }
                    _ => {}
                }
            }
        }
    }
}

fn start(now: Time, node: NodeId, layout: Arc<Layout>, emitted: Emitted<'static>) -> Node {
    let program = emitted.roles.get(node as usize / 3).copied().unwrap_or(emitted.gateway);
    let value = |setting: &Setting| if setting.name == "payments_url" { "http://provider.test" } else { "key" }.into();
    let config = Config {
        node,
        layout,
        near: Default::default(),
        non_witnesses: vec![],
        cluster: "test".into(),
        settings: vec![program.schema.settings.iter().map(value).collect()],
        bare_addresses: Default::default(),
        front: false,
        version: None,
        seed: node.into(),
        // A real cache has thousands of keys in each of its tables, which therefore seldom grow.
        tuning: Tuning { bucket_bits: 4, ..Tuning::default() },
        trace: false,
    };
    let batches = Box::new(std::iter::empty());
    let disk = Recovered {
        store: Box::new(EmptyStore),
        checkpoint: Position::default(),
        batches,
        anchor: None,
        continuity: becalm_node::Continuity::Unknown,
    };
    Node::start(now, program, config, (node != GATE).then_some(disk))
}
