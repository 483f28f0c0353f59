//! The gateway: runs each request's flow up to its answer, or up to its `once`. It stores nothing.
//! A *front* is a storage node that runs a gateway too. That calls on its own node as on any other, by packets.
//!
//! The gateway's one promise is the difference between *refused* and *unknown*. A write goes out only if a majority has
//! answered recently, and a request that has sent a write is never refused, since a late copy may still land.

mod clock;
mod code;
mod eviction;
mod isolation;
mod joint_reads;
mod live;
mod refusals;
mod reopenings;
mod turns;

use std::rc::Rc;

use code::{Admitted, Code, Scratch};
use hashbrown::hash_map::Entry;
pub use isolation::Isolation;
use refusals::{closed, for_a_newer_version, held, no_majority, overloaded, too_late};
use reopenings::Reopenings;
use turns::Turns;

use crate::api::CLIENT_LEFT;
use crate::caller::{Account, Caller, OneKey, Owner, Rank, Reachability, RpcId, Target, WhenHeld, Work};
use crate::env::{Env, HashMap};
use crate::flow_control::{Holder, LONGEST_WAIT};
use crate::prefetch::{Group, prefetch};
use crate::sim_hooks::{Bug, covered, planted};
use crate::{
    Coroutine, Cx, Effect, MILLISECOND, Micros, Next, Op, Outcome, Program, Reply, Request, RequestId, RouteFn, Routed,
    Run, Settings, StepId, Time, Trace, Version, may_have_stored,
};

const TIME_LIMIT: Micros = 1800 * MILLISECOND;
const DURABLE_TIME_LIMIT: Micros = 9500 * MILLISECOND;
/// What a request takes up beyond its data: its flow, its RPC and its place in the tables.
const TASK_BYTES: usize = 2 << 10;
const TICK: Micros = 25 * MILLISECOND;
/// A new gateway has this long to hear from the shards that are up. It is then ready even if some are down, as one that
/// was already running would be: it can serve the others.
const START_LIMIT: Micros = 500 * MILLISECOND;

pub struct Gateway {
    served: crate::Edition,
    /// The versions that came after the served one. A request of which one of them understands more may have
    /// taken effect at another gateway, so this one must neither call it invalid nor carry out a part of it.
    newer: Vec<crate::Edition>,
    /// Each version of the build, the newest first.
    carried: Vec<(Version, crate::Edition)>,
    pub version: Version,
    route: RouteFn,
    /// See [`crate::Restraints::closed_requests`].
    closed: Vec<String>,
    pub settings: Rc<Settings>,
    /// See [`crate::Status::unusable_key_sets`].
    pub unusable_key_sets: u64,
    /// See [`crate::Status::shared_secrets`].
    pub shared_secrets: Vec<String>,
    /// The requests in flight, each with its deadline, so that a tick need not look into the tasks.
    tasks: HashMap<RequestId, (Time, Box<Task>)>,
    /// The tasks that are waiting for a shard to answer a ping. An id may outlast its task here, and be used again.
    probing: Vec<RequestId>,
    tick_at: Time,
    started_at: Time,
    ready: bool,
    /// `None` until every shard has been pinged once.
    turns: Option<Turns>,
    pub reopenings: Reopenings,
    pub live: live::LiveRequests,
    scratch: Scratch,
    read_ahead: Option<joint_reads::ReadAhead>,
    cluster_time: clock::ClusterTime,
}

struct Task {
    name: &'static str,
    code: Code,
    step: StepId,
    arrived: Time,
    /// How long the host had the request before that.
    queued_for: Micros,
    deadline: Time,
    /// The bytes that the task has been charged, and the first key that it went to.
    memory: usize,
    account: Option<Account>,
    /// `None` until it meets a queue.
    rank: Option<Rank>,
    /// Whether an earlier step has sent a write.
    wrote: bool,
    /// How many keys the step merges into, and whether an earlier step may have stored something.
    keys_merged: usize,
    has_stored: bool,
    /// Whether the flow has read, and found too little to go on. That is no refusal: the answer is not known yet.
    waited: bool,
    /// Whether the step's state can be erased. A held shard may have forgotten an erasure, so it serves no such step.
    is_erasable: bool,
    /// The time that its `once` would log for a parameter `from now`.
    time: Option<Micros>,
    waits: TaskWait,
}

/// How far a request's present step has got.
enum Stage {
    Queued,
    Sent,
    /// Its receiver has told it to wait: at a threshold, a frozen key or a running workflow.
    Parked,
}

enum TaskWait {
    Nothing,
    Read(RpcId),
    JointRead(Box<joint_reads::Reads>),
    Write(RpcId),
    /// A `once` at a held shard only asks for its answer. `work` follows if there is none, and the shard has been resumed.
    Inquiry {
        rpc: RpcId,
        work: Box<Work>,
    },
    /// A write waits for a majority to answer a ping and say that it has room, and is refused if none has by `until`.
    Probe {
        work: Box<Work>,
        until: Time,
    },
}

impl Gateway {
    pub fn new(env: &Env, program: &Program) -> Gateway {
        let is_selected =
            |program: &Program| env.config.version.is_none_or(|version| version == program.schema.version);
        let selected = program.versions().zip(&env.settings).find(|(program, _)| is_selected(program));
        let Some((Program { schema, part, .. }, settings)) = selected else {
            panic!("the host selects only a version that the gateway carries")
        };
        let mut gateway = Gateway {
            version: schema.version,
            served: schema.edition,
            newer: Vec::new(),
            carried: program.versions().map(|it| (it.schema.version, it.schema.edition)).collect(),
            route: part.route(),
            closed: Vec::new(),
            settings: settings.clone(),
            unusable_key_sets: 0,
            shared_secrets: Vec::new(),
            tasks: env.new_map(),
            probing: Vec::new(),
            tick_at: env.now,
            started_at: env.now,
            ready: false,
            turns: None,
            reopenings: Reopenings::default(),
            live: Default::default(),
            scratch: Default::default(),
            read_ahead: None,
            cluster_time: Default::default(),
        };
        gateway.follow_later_versions(&[]);
        gateway
    }

    /// Takes these versions to be newer than the served one, and so the newest of the build.
    pub fn follow_later_versions(&mut self, later: &[Version]) {
        let is_newer = |version| version != self.version && (version == self.carried[0].0 || later.contains(&version));
        self.newer = self.carried.iter().filter(|it| is_newer(it.0)).map(|it| it.1).collect();
    }

    /// Ends any request that still has the id under which a new one comes. It is not answered, since whatever is said
    /// under that id now goes to the newcomer.
    pub fn take_back_id(&mut self, env: &mut Env, caller: &mut Caller, id: RequestId) {
        if !planted(Bug::NewcomerInheritsRpc)
            && let Some((_, task)) = self.tasks.remove(&id)
        {
            covered("id taken from an unanswered request");
            task.stop(env, caller);
        }
    }

    /// Refuses these requests from now on. Those in flight end too, since they may have come before the gateway had any peer.
    pub fn close_requests(&mut self, env: &mut Env, caller: &mut Caller, names: Vec<String>) {
        for (id, (_, task)) in self.tasks.extract_if(|_, (_, task)| names.iter().any(|name| name == task.name)) {
            task.give_up(env, caller, id, closed);
        }
        self.closed = names;
    }

    fn is_for_a_newer_version(&self, request: &Request) -> bool {
        self.newer.iter().any(|it| it.reads_more_than(&self.served, request))
    }

    /// Finds a request's route, checks its token and validates it. Gives its name, its time limit and its code.
    #[inline]
    fn admit(&mut self, env: &Env, request: &Request) -> Result<(&'static str, Micros, Code), Reply> {
        let (settings, arrived, parameters) =
            (self.settings.clone(), env.clocks.wall(env.now), &mut self.scratch.parameters);
        if let Some(ends) = (self.served.admit)(&settings, arrived, request, parameters).transpose()? {
            let admitted = Admitted { ends, parameters: parameters[..].into(), settings, arrived };
            return Ok((ends.name, TIME_LIMIT, Code::Ends(admitted)));
        }
        let cx = Cx::of_request(settings, arrived).with_seed(env.config.layout.seed);
        let Routed { name, flow, durable } = (self.route)(cx.clone(), request)?;
        Ok((name, if durable { DURABLE_TIME_LIMIT } else { TIME_LIMIT }, Code::Flow(Coroutine::new(cx, flow))))
    }

    pub fn request(&mut self, env: &mut Env, caller: &mut Caller, id: RequestId, request: &Request, waited: Micros) {
        env.counts.requests += 1;
        if self.is_for_a_newer_version(request) {
            covered("request was for a newer version");
            return respond(env, id, for_a_newer_version());
        }
        let (name, limit, code) = match self.check_age(env, caller, request).and_then(|()| self.admit(env, request)) {
            Ok((name, ..)) if self.closed.iter().any(|closed| closed == name) => {
                env.timings.record_request(name, 503, waited);
                return respond(env, id, closed());
            }
            Ok(admitted) => admitted,
            Err(reply) => {
                env.timings.record_request("", reply.status, waited);
                return respond(env, id, reply);
            }
        };
        // Its client has waited long enough, and so have those of any requests that are pipelined behind it.
        if waited >= limit {
            env.timings.record_request(name, 503, waited);
            return respond(env, id, too_late());
        }
        let task = Task {
            name,
            code: if request.accepts_events { self.live.record(id, code) } else { code },
            step: 0,
            arrived: env.now,
            queued_for: waited,
            deadline: env.now + (limit - waited),
            memory: 0,
            account: None,
            rank: None,
            wrote: false,
            keys_merged: 0,
            has_stored: false,
            waited: false,
            is_erasable: false,
            time: None,
            waits: TaskWait::Nothing,
        };
        self.resume(env, caller, id, Box::new(task), None);
    }

    /// Refuses a request at a front that other nodes would not listen to. An invalid one gets its usual answer, since
    /// no other node would take it either.
    pub fn refuse(&self, env: &mut Env, id: RequestId, request: &Request) {
        covered("refused by a front without its data");
        env.counts.requests += 1;
        let invalid = (self.route)(Cx::of_request(self.settings.clone(), env.clocks.wall(env.now)), request).err();
        let invalid = invalid.filter(|_| !self.is_for_a_newer_version(request));
        let refusal = || Reply::refused("This node is out of service. Nothing was stored; try another.");
        respond(env, id, invalid.unwrap_or_else(refusal));
    }

    /// Ends a request whose client has gone. What it has already sent may still take effect.
    pub fn hang_up(&mut self, env: &mut Env, caller: &mut Caller, id: RequestId) {
        let Some((_, task)) = self.tasks.remove(&id) else { return };
        task.stop(env, caller);
        env.counts.hang_ups += 1;
        task.record_latency(env, CLIENT_LEFT);
        env.effects.push_back(Effect::Respond { id, reply: Reply::unknown() });
    }

    /// Answers every request in flight, because this front's disk has failed.
    pub fn abandon(&mut self, env: &mut Env) {
        self.tasks.drain().for_each(|(id, _)| respond(env, id, Reply::unknown()));
        env.memory.set(Holder::Requests, 0);
    }

    pub fn prefetch_tasks(&self, ids: impl Iterator<Item = RequestId>) {
        let tasks = ids.filter_map(|id| self.tasks.get(&id)).map(|(_, task)| &**task);
        let tasks: Group<_> = tasks.inspect(|task| prefetch(*task)).collect();
        tasks.iter().for_each(|task| task.code.prefetch());
    }

    /// Gives an RPC's outcome to the task that began it, and to no other that has had its id.
    pub fn finish_step(&mut self, env: &mut Env, caller: &mut Caller, id: RequestId, rpc: RpcId, outcome: Outcome) {
        let Entry::Occupied(entry) = self.tasks.entry(id) else { return };
        if entry.get().1.rpc() != Some(rpc) && !planted(Bug::NewcomerInheritsRpc) {
            return;
        }
        let (_, mut task) = entry.remove();
        let waited_for = std::mem::replace(&mut task.waits, TaskWait::Nothing);
        if let TaskWait::JointRead(reads) = waited_for {
            return self.finish_joint_read(env, caller, (id, task), *reads, outcome);
        } else if outcome == Outcome::Unavailable
            && let TaskWait::Inquiry { work, .. } = waited_for
        {
            if work.as_inquiry(env, caller).is_some() {
                return task.give_up(env, caller, id, held);
            }
            task.waits = begin_write(env, caller, id, *work);
            self.tasks.insert(id, (task.deadline, task));
            return;
        }
        // This outcome says that the step found no credits in time, and sent nothing; or that its read has met a hold.
        if let Outcome::Unavailable = outcome {
            let is_held = task.is_erasable && env.config.layout.shards().any(|it| caller.peers.is_held(env, it));
            return task.give_up(env, caller, id, if is_held { held } else { overloaded });
        }
        let outcome = match outcome {
            Outcome::AnswerAndReopen(answer) => Outcome::Answer(self.reopenings.take_on(env, caller, *answer)),
            outcome => outcome,
        };
        task.wrote |= matches!(waited_for, TaskWait::Write(_) | TaskWait::Inquiry { .. });
        if let Outcome::MaybeMerged = outcome {
            task.doubt_its_time(caller);
            return task.give_up(env, caller, id, Reply::unknown);
        }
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
        task.has_stored |= outcome.as_ref().is_some_and(|outcome| may_have_stored(task.keys_merged, outcome));
        // A workflow knows nothing of what its request merged before the `once`.
        let is_denied = matches!(&outcome, Some(Outcome::Answer(reply)) if reply.denies_effects());
        let next = task.code.resume(outcome, &mut self.scratch);
        let is_partly_done = task.has_stored && (is_denied || matches!(next, Next::RuntimeError(_)));
        let (step, op) = match next {
            // This may be the repeat of a request that has taken effect within a larger budget.
            Next::RuntimeError(reply)
                if self.newer.iter().any(|it| it.budget_factor > self.served.budget_factor)
                    && reply == Reply::over_budget() =>
            {
                return task.give_up(env, caller, id, for_a_newer_version);
            }
            Next::Reply(reply) | Next::RuntimeError(reply) => {
                task.stop(env, caller);
                return task.respond(env, id, if is_partly_done { Reply::partly_done() } else { reply });
            }
            Next::Perform(step, op) => (step, op),
        };
        let memory = TASK_BYTES + task.code.memory_estimate();
        env.memory.update(Holder::Requests, std::mem::replace(&mut task.memory, memory), memory);
        task.note_what_was_supplied(env, id);
        env.trace(|| Trace::Began { run: Run::Request(id), step, op: op.clone() });
        task.step = step;
        if let Some(outcome) = self.take_read_ahead(env, id, step, &op) {
            return self.resume(env, caller, id, task, Some(outcome));
        }
        task.keys_merged = match &op {
            Op::Merge { writes, .. } => writes.len(),
            Op::Increment { increments, .. } => increments.len(),
            _ => 0,
        };
        task.waited |= matches!(op, Op::Poll);
        task.is_erasable = op.table().is_some_and(|table| env.lifespans.is_erasable(table));
        let writes = !matches!(op, Op::Poll | Op::Read { .. } | Op::LeaderRead { .. });
        let when_held = if task.is_erasable && !writes { WhenHeld::GivesUp } else { WhenHeld::GoesOn };
        if let Some(waits) = task.begin_joint_read(env, caller, id, &op) {
            task.waits = waits;
        } else if let Some(one) = OneKey::of(env, &op)
            && (!writes || task.wrote || task.reachability(env, caller, [one.target()]) == Reachability::Yes)
            && let Some(rpc) = caller.begin_row(env, id, &mut task.rank, &one, when_held)
        {
            task.account = task.account.or(Some(one.account));
            self.scratch.recycle(op);
            task.waits = if writes { TaskWait::Write(rpc) } else { TaskWait::Read(rpc) };
        } else {
            let work = match op {
                Op::Poll => Work::watch(env, task.code.flow().expect("only a flow waits").last_read()),
                Op::Once { .. } => Work::once(env, step, op, task.time.map(Time)),
                op => Work::of(env, step, op, None),
            };
            self.begin_work(env, caller, id, &mut task, work.when_held(when_held), writes);
        }
        self.tasks.insert(id, (task.deadline, task));
        if env.memory.is_over(Holder::Requests) && !planted(Bug::NoEviction) {
            self.evict(env, caller);
        }
    }

    fn begin_work(
        &mut self,
        env: &mut Env,
        caller: &mut Caller,
        id: RequestId,
        task: &mut Task,
        mut work: Work,
        writes: bool,
    ) {
        work.reduce_with(task.code.flow().and_then(Coroutine::reducer));
        task.rank = task.rank.or_else(|| caller.draw_rank_if_queued(env, id, &work));
        (work.follows_a_write, work.rank) = (task.wrote, task.rank);
        task.account = task.account.or(work.account());
        let reachability = if writes && (!task.wrote || task.time.is_some()) {
            task.reachability(env, caller, work.targets())
        } else {
            Reachability::Yes
        };
        task.waits = match reachability {
            Reachability::Yes if writes => begin_write(env, caller, id, work),
            Reachability::Yes => TaskWait::Read(caller.begin(env, Owner::Request(id), work)),
            Reachability::Unknown | Reachability::Overloaded => {
                self.probing.push(id);
                let switches = work.targets().filter_map(|target| caller.awaited_until(env, target));
                TaskWait::Probe { until: switches.fold(env.now + LONGEST_WAIT, Time::max), work: Box::new(work) }
            }
        };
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

    /// Reroutes the work that requests have yet to begin.
    pub fn follow_layout(&mut self, env: &mut Env) {
        for (_, task) in self.tasks.values_mut() {
            if let TaskWait::Inquiry { work, .. } | TaskWait::Probe { work, .. } = &mut task.waits {
                work.follow_layout(env);
            }
        }
    }

    fn end_probes(&mut self, env: &mut Env, caller: &mut Caller) {
        let mut listed = env.new_map();
        for id in std::mem::take(&mut self.probing).into_iter().filter(|&id| listed.insert(id, ()).is_none()) {
            let Some((_, task)) = self.tasks.get_mut(&id) else { continue };
            let (work, until) = match std::mem::replace(&mut task.waits, TaskWait::Nothing) {
                TaskWait::Probe { work, until } => (work, until),
                // The task that was probing has ended, and the host has given its id to another.
                waits => {
                    task.waits = waits;
                    continue;
                }
            };
            match task.reachability(env, caller, work.targets()) {
                Reachability::Yes => task.waits = begin_write(env, caller, id, *work),
                _ if env.now < until.min(task.deadline) => {
                    task.waits = TaskWait::Probe { work, until };
                    self.probing.push(id);
                }
                reachability => {
                    let refusal = match reachability {
                        _ if task.hold_in_the_way(env, caller, work.targets()).is_some() => held,
                        _ if task.has_a_disputed_time(env, caller) => clock::wrong_clock,
                        Reachability::Overloaded => overloaded,
                        _ => no_majority,
                    };
                    self.tasks.remove(&id).into_iter().for_each(|(_, task)| task.give_up(env, caller, id, refusal));
                }
            }
        }
    }

    fn tick(&mut self, env: &mut Env, caller: &mut Caller) {
        let now = env.now;
        for (id, (_, task)) in self.tasks.extract_if(|_, (deadline, _)| now >= *deadline) {
            task.give_up(env, caller, id, too_late);
        }
        // The table is scanned at every tick, so it should not stay as large as a burst made it.
        if self.tasks.capacity() > 4096 + 8 * self.tasks.len() {
            self.tasks.shrink_to_fit();
        }
    }

    /// Whether the gateway is ready. Until it is, it pings the shards that it has not heard from.
    fn look_around(&mut self, env: &mut Env, caller: &mut Caller) -> bool {
        let shards = env.config.layout.shards();
        let (reached, missing): (Vec<_>, Vec<_>) = shards.partition(|&shard| caller.peers.ever_reached(env, shard));
        match &mut self.turns {
            Some(turns) => turns.ping(env, caller, &missing),
            None => missing.iter().for_each(|&shard| caller.peers.ping(env, shard)),
        }
        self.turns.get_or_insert_default();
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
    fn rpc(&self) -> Option<RpcId> {
        match self.waits {
            TaskWait::Read(rpc) | TaskWait::Write(rpc) | TaskWait::Inquiry { rpc, .. } => Some(rpc),
            TaskWait::JointRead(ref reads) => Some(reads.rpc),
            TaskWait::Nothing | TaskWait::Probe { .. } => None,
        }
    }

    fn hold_in_the_way(
        &self,
        env: &Env,
        caller: &Caller,
        targets: impl IntoIterator<Item = Target>,
    ) -> Option<crate::Shard> {
        self.is_erasable.then(|| targets.into_iter().map(|it| it.0).find(|&shard| caller.peers.is_held(env, shard)))?
    }

    fn reachability(
        &self,
        env: &mut Env,
        caller: &mut Caller,
        targets: impl IntoIterator<Item = Target> + Clone,
    ) -> Reachability {
        if let Some(shard) = self.hold_in_the_way(env, caller, targets.clone()) {
            // It may have been resumed since its last packet.
            caller.peers.ping(env, shard);
            return Reachability::Unknown;
        } else if self.has_an_unconfirmed_time(env, caller) {
            // Its own shard may have a wrong clock and a silent replica.
            let others = clock::shards_to_ask(env);
            targets.into_iter().map(|it| it.0).chain(others).for_each(|shard| caller.peers.ping(env, shard));
            return Reachability::Unknown;
        }
        targets
            .into_iter()
            .map(|(shard, need)| caller.peers.reachability(env, shard, need))
            .max()
            .unwrap_or(Reachability::Yes)
    }

    fn stage(&self, caller: &mut Caller) -> Stage {
        match self.rpc() {
            Some(rpc) if caller.is_parked(rpc) => Stage::Parked,
            Some(rpc) if caller.was_sent(rpc) => Stage::Sent,
            _ => Stage::Queued,
        }
    }

    /// Frees the task's memory and cancels its step. Returns whether it may have written anything.
    fn stop(&self, env: &mut Env, caller: &mut Caller) -> bool {
        env.memory.update(Holder::Requests, self.memory, 0);
        // An inquiry that is not answered may have found its request under way.
        let is_writing =
            matches!(self.waits, TaskWait::Write(rpc) | TaskWait::Inquiry { rpc, .. } if caller.was_sent(rpc));
        if let Some(rpc) = self.rpc() {
            caller.cancel(env, rpc);
        }
        self.wrote || is_writing
    }

    /// Ends the request with this refusal, or as unknown if it is too late to refuse.
    fn give_up(&self, env: &mut Env, caller: &mut Caller, id: RequestId, refusal: fn() -> Reply) {
        let wrote = self.stop(env, caller) && !planted(Bug::RefuseAfterSending);
        self.respond(env, id, if wrote || self.waited { Reply::unknown() } else { refusal() });
    }

    fn respond(&self, env: &mut Env, id: RequestId, reply: Reply) {
        self.record_latency(env, reply.status);
        respond(env, id, reply);
    }

    fn record_latency(&self, env: &mut Env, status: u16) {
        env.timings.record_request(self.name, status, self.queued_for + env.now.since(self.arrived));
    }
}

fn begin_write(env: &mut Env, caller: &mut Caller, id: RequestId, work: Work) -> TaskWait {
    match work.as_inquiry(env, caller) {
        Some(inquiry) => {
            TaskWait::Inquiry { rpc: caller.begin(env, Owner::Request(id), inquiry), work: Box::new(work) }
        }
        None => TaskWait::Write(caller.begin(env, Owner::Request(id), work)),
    }
}

fn respond(env: &mut Env, id: RequestId, reply: Reply) {
    env.counts.refused += u64::from(reply.status == 503);
    env.counts.unknown += u64::from(reply.status == 504);
    env.effects.push_back(Effect::Respond { id, reply });
}
