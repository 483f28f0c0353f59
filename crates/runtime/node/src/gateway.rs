//! The gateway: runs each request's flow up to its answer, or up to its `once`. It stores nothing.
//! A *front* is a storage node that runs a gateway too. That calls on its own node as on any other, by packets.
//!
//! The gateway's one promise is the difference between *refused* and *unknown*. A write goes out only if a majority has
//! answered recently, and a request that has sent a write is never refused, since a late copy may still land.

use std::rc::Rc;

use crate::bulkheads::{Bulkheads, Permit};
use crate::caller::{Caller, Owner, Reachability, RpcId, Work};
use crate::env::{Env, HashMap};
use crate::sim_hooks::{Bug, covered, planted};
use crate::{
    Coroutine, Cx, Effect, MILLISECOND, Micros, Next, Op, Outcome, Part, Program, Reply, Request, RequestId, RouteFn,
    Run, SECOND, Settings, StepId, Time, Trace,
};

const TIME_LIMIT: Micros = 1800 * MILLISECOND;
const DURABLE_TIME_LIMIT: Micros = 9500 * MILLISECOND;
/// How long a write waits for a majority to answer a ping before it is refused.
const PROBE_LIMIT: Micros = 900 * MILLISECOND;
const TICK: Micros = 25 * MILLISECOND;
/// After this long a gateway is ready even if some shards are down: it can serve the others.
const START_LIMIT: Micros = 15 * SECOND;

pub struct Gateway {
    route: RouteFn,
    settings: Rc<Settings>,
    /// The requests in flight, each with its deadline, so that a tick need not look into the tasks.
    tasks: HashMap<RequestId, (Time, Box<Task>)>,
    bulkheads: Bulkheads,
    /// The tasks that are waiting for a shard to answer a ping.
    probing: Vec<RequestId>,
    /// The tasks that are waiting for the next tick.
    polling: Vec<RequestId>,
    tick_at: Time,
    started_at: Time,
    ready: bool,
}

struct Task {
    flow: Coroutine,
    permit: Option<Permit>,
    step: StepId,
    deadline: Time,
    wrote: bool,
    /// Whether the flow has read, and found too little to go on. That is no refusal: the answer is not known yet.
    waited: bool,
    waits: TaskWait,
}

enum TaskWait {
    Rpc(RpcId),
    Probe {
        work: Box<Work>,
        until: Time,
    },
    /// The task waits for the next tick, to read again.
    Tick,
}

impl Gateway {
    pub fn new(env: &Env, program: &Program) -> Gateway {
        let is_selected =
            |program: &Program| env.config.version.is_none_or(|version| version == program.schema.version);
        let selected = program.versions().zip(&env.settings).find(|(program, _)| is_selected(program));
        let Some((&Program { part: Part::Gateway { route } | Part::Role { route, .. }, .. }, settings)) = selected
        else {
            panic!("the host selects only a version that the gateway carries")
        };
        Gateway {
            route,
            settings: settings.clone(),
            tasks: env.new_map(),
            bulkheads: Bulkheads::new(env),
            probing: Vec::new(),
            polling: Vec::new(),
            tick_at: env.now,
            started_at: env.now,
            ready: false,
        }
    }

    pub fn request(&mut self, env: &mut Env, caller: &mut Caller, id: RequestId, request: &Request, waited: Micros) {
        env.counts.requests += 1;
        let cx = Cx::new(self.settings.clone());
        let routed = match (self.route)(cx.clone(), request) {
            Ok(routed) => routed,
            Err(reply) => return respond(env, id, reply),
        };
        let limit = if routed.durable { DURABLE_TIME_LIMIT } else { TIME_LIMIT };
        // After a pause of the host the limit is lost anyway, and the request should still have its chance.
        let deadline = env.now + (limit - waited.min(limit / 2));
        let task = Task {
            flow: Coroutine::new(cx, routed.flow),
            permit: None,
            step: 0,
            deadline,
            wrote: false,
            waited: false,
            waits: TaskWait::Tick,
        };
        self.resume(env, caller, id, Box::new(task), None);
    }

    /// Refuses a request at a front that other nodes would not listen to. An invalid one gets its usual answer, since
    /// no other node would take it either.
    pub fn refuse(&self, env: &mut Env, id: RequestId, request: &Request) {
        covered("refused by a front without its data");
        env.counts.requests += 1;
        let invalid = (self.route)(Cx::new(self.settings.clone()), request).err();
        let refusal = || Reply::refused("This node is out of service. Nothing was stored; try another.");
        respond(env, id, invalid.unwrap_or_else(refusal));
    }

    /// Ends a request whose client has gone. What it has already sent may still take effect.
    pub fn hang_up(&mut self, env: &mut Env, caller: &mut Caller, id: RequestId) {
        let Some((_, task)) = self.tasks.remove(&id) else { return };
        if let TaskWait::Rpc(rpc) = task.waits {
            caller.cancel(rpc);
        }
        env.counts.hang_ups += 1;
        env.effects.push_back(Effect::Respond { id, reply: Reply::unknown() });
    }

    /// Answers every request in flight, because this front's disk has failed.
    pub fn abandon(&mut self, env: &mut Env) {
        self.tasks.drain().for_each(|(id, _)| respond(env, id, Reply::unknown()));
    }

    pub fn finish_step(&mut self, env: &mut Env, caller: &mut Caller, id: RequestId, outcome: Outcome) {
        let Some((_, task)) = self.tasks.remove(&id) else { return };
        env.trace(|| Trace::Ended { run: Run::Request(id), step: task.step, outcome: outcome.clone() });
        self.resume(env, caller, id, task, Some(outcome));
    }

    fn resume(
        &mut self,
        env: &mut Env,
        caller: &mut Caller,
        id: RequestId,
        mut task: Box<Task>,
        outcome: Option<Outcome>,
    ) {
        let (step, op) = match task.flow.resume(outcome) {
            Next::Reply(reply) | Next::RuntimeError(reply) => return respond(env, id, reply),
            Next::Perform(step, op) => (step, op),
        };
        if task.permit.is_none() {
            task.permit = self.bulkheads.admit(env, &op);
        }
        if !task.permit.as_mut().is_some_and(|permit| permit.grow_to(env, task.flow.memory_estimate())) {
            return respond(env, id, if task.wrote { Reply::unknown() } else { overloaded() });
        }
        env.trace(|| Trace::Began { run: Run::Request(id), step, op: op.clone() });
        task.step = step;
        task.waits = match op {
            Op::Poll => {
                task.waited = true;
                self.polling.push(id);
                TaskWait::Tick
            }
            Op::Read { .. } | Op::LeaderRead { .. } => {
                TaskWait::Rpc(caller.begin(env, Owner::Request(id), Work::of(env, step, op, None)))
            }
            op => {
                let work = Work::of(env, step, op, None);
                match if task.wrote { Reachability::Yes } else { reachability(env, caller, &work) } {
                    Reachability::Yes => task.write(env, caller, id, work),
                    Reachability::Overloaded => return respond(env, id, overloaded()),
                    Reachability::Unknown => {
                        self.probing.push(id);
                        TaskWait::Probe { work: Box::new(work), until: env.now + PROBE_LIMIT }
                    }
                }
            }
        };
        self.tasks.insert(id, (task.deadline, task));
    }

    pub fn flush(&mut self, env: &mut Env, caller: &mut Caller) {
        let tick = env.now >= self.tick_at;
        if std::mem::take(&mut caller.peers.newly_reachable) || tick {
            self.end_probes(env, caller);
            self.ready = self.ready || self.look_around(env, caller);
        }
        if tick {
            self.tick_at = env.now + TICK;
            self.tick(env, caller);
        }
    }

    fn end_probes(&mut self, env: &mut Env, caller: &mut Caller) {
        for id in std::mem::take(&mut self.probing) {
            let Some((_, task)) = self.tasks.get_mut(&id) else { continue };
            let TaskWait::Probe { work, until } = std::mem::replace(&mut task.waits, TaskWait::Tick) else {
                unreachable!("a task leaves `probing` when its probe ends")
            };
            match reachability(env, caller, &work) {
                Reachability::Yes => task.waits = task.write(env, caller, id, *work),
                Reachability::Unknown if env.now < until.min(task.deadline) => {
                    task.waits = TaskWait::Probe { work, until };
                    self.probing.push(id);
                }
                reachability => {
                    self.tasks.remove(&id);
                    respond(
                        env,
                        id,
                        if reachability == Reachability::Overloaded { overloaded() } else { no_majority() },
                    );
                }
            }
        }
    }

    fn tick(&mut self, env: &mut Env, caller: &mut Caller) {
        let now = env.now;
        for (id, (_, task)) in self.tasks.extract_if(|_, (deadline, _)| now >= *deadline) {
            if let TaskWait::Rpc(rpc) = task.waits {
                caller.cancel(rpc);
            }
            let reply = match task.waited || task.wrote && !planted(Bug::RefuseAfterSending) {
                true => Reply::unknown(),
                false => Reply::refused("What this request waits for did not come in time. Nothing was stored."),
            };
            respond(env, id, reply);
        }
        for id in std::mem::take(&mut self.polling) {
            self.finish_step(env, caller, id, Outcome::Done);
        }
        // The table is scanned at every tick, so it should not stay as large as a burst made it.
        if self.tasks.capacity() > 4096 + 8 * self.tasks.len() {
            self.tasks.shrink_to_fit();
        }
    }

    /// Whether the gateway is ready. Until it is, it pings the shards that it has not heard from.
    fn look_around(&self, env: &mut Env, caller: &mut Caller) -> bool {
        let shards = env.config.layout.shards();
        let (reached, missing): (Vec<_>, Vec<_>) = shards.partition(|&shard| caller.peers.ever_reached(env, shard));
        missing.iter().for_each(|&shard| caller.peers.ping(env, shard));
        missing.is_empty() || !reached.is_empty() && env.now >= self.started_at + START_LIMIT
    }

    pub fn next_timer(&self) -> Time {
        if self.ready && self.tasks.is_empty() { Time::MAX } else { self.tick_at }
    }

    pub fn ready(&self) -> bool {
        self.ready
    }

    pub fn requests(&self) -> usize {
        self.tasks.len()
    }
}

impl Task {
    fn write(&mut self, env: &mut Env, caller: &mut Caller, id: RequestId, work: Work) -> TaskWait {
        self.wrote = true;
        TaskWait::Rpc(caller.begin(env, Owner::Request(id), work))
    }
}

fn reachability(env: &mut Env, caller: &mut Caller, work: &Work) -> Reachability {
    work.shards().map(|(shard, need)| caller.peers.reachability(env, shard, need)).max().unwrap_or(Reachability::Yes)
}

fn respond(env: &mut Env, id: RequestId, reply: Reply) {
    env.counts.refused += u64::from(reply.status == 503);
    env.counts.unknown += u64::from(reply.status == 504);
    env.effects.push_back(Effect::Respond { id, reply });
}

fn overloaded() -> Reply {
    covered("refused for overload");
    Reply::refused("The service is overloaded, or out of room. Nothing was stored; try again shortly.")
}

fn no_majority() -> Reply {
    covered("refused for want of a majority");
    Reply::refused("No majority of the replicas can be reached. Nothing was stored; try again shortly.")
}
