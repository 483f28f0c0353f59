//! Reading the final state. A program need not have a request that shows it, so one gateway is replaced by one whose
//! only flow reads the key that it is given. A cluster that has only fronts gets a new machine for that.

use becalm_node::{Bytes, Cx, Input, NodeId, Op, Outcome, Reply, Request, Routed, SECOND, TableId, TableKind};

use super::machine::Machine;
use super::{Purpose, World};
use crate::Violation;
use crate::history::Entry;

const READ: &str = "READ";
const PEEK: &str = "PEEK";

/// The target is the table, and the body is the key. The reply is the outcome, encoded.
pub fn inspection_route(cx: Cx, request: &Request) -> Result<Routed, Reply> {
    let table = request.target.parse().expect("the target is a table");
    let keys = vec![request.body.unwrap_or_default().into()];
    let op = match request.method {
        READ => Op::Read { table, keys, may_give_up: false },
        _ => Op::LeaderRead { table, keys, may_give_up: false },
    };
    let flow = async move {
        let body = postcard::to_stdvec(&cx.perform(0, op).await).expect("an outcome can be encoded");
        Ok(Reply { status: 200, body: body.into() })
    };
    Ok(Routed { name: "", flow: Box::pin(flow), durable: false })
}

impl World<'_> {
    fn add_machine(&mut self) -> NodeId {
        let node = self.scenario.machines as NodeId;
        let mut machine = Machine::new(node, self.scenario);
        machine.layout = self.layout.clone();
        self.machines.splice(node as usize..self.machines.len().min(node as usize + 1), [machine]);
        node
    }

    /// The outcome of a read of each key. The reads are no steps of the program, and so are left out of the history,
    /// even if one fails.
    pub fn inspect(&mut self, keys: &[(TableId, Bytes)]) -> Result<Vec<Outcome>, Violation> {
        let before = self.history.len();
        let outcomes = self.read_each(keys);
        self.history.truncate(before);
        outcomes
    }

    fn read_each(&mut self, keys: &[(TableId, Bytes)]) -> Result<Vec<Outcome>, Violation> {
        let gateway = self.scenario.gateways().next().unwrap_or_else(|| self.add_machine());
        let release = self.scenario.variant.last_release();
        let inspector = self.scenario.variant.served(release).inspector;
        let declared = |table: &TableId| inspector.schema.table(*table).expect("a table is a state");
        let before = self.history.len();
        self.crash(&mut self.random(Purpose::Start, gateway.into()), gateway);
        self.machines[gateway as usize].release = release;
        self.start_with(gateway, inspector);
        self.wait("a new gateway becomes ready", 10 * SECOND, |world| world.unready([gateway]))?;
        let mut outcomes = Vec::new();
        // No read may be refused, so they go a few at a time if credits or memory are short.
        let tuning = &self.scenario.tuning;
        for some in keys.chunks((*tuning.credits.start() as usize).min(tuning.flow_bytes.div_ceil(10_000))) {
            let first = self.clients.attempts + 1 + outcomes.len() as u64;
            for ((table, key), id) in some.iter().zip(first..) {
                let is_lattice = matches!(declared(table).kind, TableKind::Lattice { .. });
                let (method, target) = (if is_lattice { READ } else { PEEK }, &table.to_string());
                let request = Request { method, target, authorization: None, body: Some(key), ..Request::default() };
                self.handle(gateway, Input::Request { id, request, waited: 0 });
            }
            let replies = |world: &World| {
                let reply = |(_, entry): &(_, Entry)| match entry {
                    Entry::Replied { attempt, reply } if *attempt >= first => Some((*attempt, reply.clone())),
                    _ => None,
                };
                world.history[before..].iter().filter_map(reply).collect::<std::collections::BTreeMap<_, _>>()
            };
            let lacking = |world: &World| (replies(world).len() < some.len()).then(|| "one is not".to_owned());
            self.wait("the last reads are answered", 30 * SECOND, lacking)?;
            for ((table, key), reply) in some.iter().zip(replies(self).into_values()) {
                let outcome = postcard::from_bytes(&reply.body).ok().filter(|_| reply.status == 200);
                let name = declared(table).name;
                let stuck =
                    || Violation::new("no hold is left", format!("a last read of {name}[{key:?}] got {reply:?}"));
                outcomes.push(outcome.ok_or_else(stuck)?);
            }
        }
        Ok(outcomes)
    }
}
