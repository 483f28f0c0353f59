//! Follows each request and rule through the plan, and lists its streams, edges, points of coordination and waits.

use becalm_check::{Checked, Duplication, Location, Monotonicity, Order, StreamType};
use becalm_ir::{self as ir, End, Key, Op, Outcome, Program, Segment, Span, StateId, StateKind, Step, VarId};

use super::rules::describe_inputs;
use super::source::Source;
use super::{Coordination, Edge, Explanation, Flow, KeyByKey, LowerBound, Path, Race, Rewrite, Stream};
use crate::{Action, Block, Destination, GATEWAY, Handler, Mechanism, Message, Operation, Pass, Plan, Verdict, Watch};

pub fn describe(plan: &Plan, source: &Source) -> Explanation {
    let Plan { program, checked, .. } = plan;
    let mut describer = Describer { plan, program, checked, source, found: Explanation::default() };
    for setting in &program.settings {
        describer.race(setting.span, format!("setting {}", setting.name), &setting.ordered);
    }
    for state in &program.states {
        if let StateKind::Lattice { limit: Some(limit), .. } = &state.kind {
            let operator = format!("limit {} on {}", limit.facts, state.name);
            describer.race(limit.span, operator, &limit.ordered);
        }
    }
    plan.gateway.iter().for_each(|handler| describer.request(handler));
    let mut watches = Vec::from_iter(plan.roles.iter().flat_map(|role| &role.rules));
    watches.sort_by_key(|watch| watch.rule.span);
    watches.into_iter().for_each(|watch| describer.rule(watch));
    plan.program.states.iter().for_each(|state| describer.expiry(state));
    describer.found
}

struct Describer<'a> {
    plan: &'a Plan<'a>,
    program: &'a Program,
    checked: &'a Checked,
    source: &'a Source<'a>,
    found: Explanation,
}

impl<'a> Describer<'a> {
    fn request(&mut self, handler: &Handler<'a>) {
        let request = handler.request;
        let segment = |segment: &Segment| match segment {
            Segment::Literal(text) => format!("/{text}"),
            Segment::Param(param) => format!("/{{{}}}", self.program.variables[*param].name),
        };
        let path: String = request.path.iter().map(segment).collect();
        let method = request.method.name();
        let ty = StreamType::of_request(request);
        let mut flow = Flow {
            name: request.name.clone(),
            detail: format!("{method} {}", if path.is_empty() { "/" } else { &path }),
            line: self.source.line(request.span),
            coordinated: false,
            streams: vec![self.stream("request".to_owned(), request.span, &ty)],
        };
        self.block(&handler.body, GATEWAY, &[], &mut flow);
        self.plan.paths(handler).iter().for_each(|path| self.path(&flow.name, path));
        self.found.flows.push(flow);
    }

    /// `role` is the name of the role that runs the block.
    fn block(&mut self, block: &Block, role: &str, arms: &[String], flow: &mut Flow) {
        for operation in &block.operations {
            self.operation(operation, role, arms, flow);
            for arm in &operation.arms {
                let line = self.source.line(arm.source.span);
                arm.undo.iter().for_each(|undo| self.message(undo, operation, line, role, flow));
                let arms = [arms, &[arm_name(operation.step, &arm.source.outcome)]].concat();
                self.block(&arm.body, role, &arms, flow);
            }
            if let Action::Once { role, workflow, .. } = operation.action {
                self.block(&self.plan.roles[role].workflows[workflow].body, &self.program.roles[role].name, arms, flow);
            }
        }
        block.answer.into_iter().for_each(|answer| self.answer(answer, flow));
    }

    fn answer(&mut self, answer: &End, flow: &Flow) {
        if let End::Reply { so_far: Some(span), .. } = answer {
            self.found.lower_bounds.push(LowerBound { flow: flow.name.clone(), line: self.source.line(*span) });
        }
    }

    fn operation(&mut self, operation: &Operation, role: &str, arms: &[String], flow: &mut Flow) {
        let step = operation.step;
        let (line, operator) = (self.source.line(step.span), self.operator(operation));
        flow.streams.push(Stream {
            step: Some(step.id),
            name: step.stream.clone(),
            arms: arms.to_vec(),
            value: self.value(step),
            ..self.stream(operator.clone(), step.span, &self.checked.streams[&step.id])
        });
        operation.messages.iter().for_each(|message| self.message(message, operation, line, role, flow));
        self.coordination(&flow.name, operation);
        if step.op.reads_the_clock() {
            self.race(step.span, format!("{} from now", operator.trim_start_matches("let ")), &step.ordered);
        }
        self.rewrites(&flow.name, operation);
        if let Action::Early(answer) = operation.action {
            self.answer(answer, flow);
        }
        let consequence = consequence_of_several_keys(operation, role == GATEWAY);
        self.found.key_by_key.extend(consequence.map(|consequence| KeyByKey { line, operator, consequence }));
    }

    fn message(&mut self, message: &Message, operation: &Operation, line: usize, from: &str, flow: &mut Flow) {
        let Message { mechanism, .. } = *message;
        let to = match message.to {
            Destination::Role(role) => self.program.roles[role].name.clone(),
            Destination::Service(service) => self.program.services[service].name.clone(),
        };
        let operator = match message.settles {
            Some((Verdict::Commit, hold)) => format!("commit {}", self.name(hold)),
            Some((Verdict::Release, hold)) => format!("release {}", self.name(hold)),
            None => self.operator(operation),
        };
        let (from, coordinated) = (from.to_owned(), mechanism.is_coordinated());
        flow.coordinated |= coordinated;
        self.edge(Edge { flow: flow.name.clone(), lines: vec![line], from, to, operator, mechanism, coordinated });
    }

    /// Lists the expiry of a state's idle keys, for which no request waits, as a point of coordination.
    fn expiry(&mut self, state: &becalm_ir::State) {
        let Some(idle) = &state.expiry.idle else { return };
        let role = &self.program.roles[idle.role];
        self.found.coordination.push(Coordination {
            flow: format!("state {}", state.name),
            line: self.source.line(idle.span),
            operator: format!("expires after {}", self.source.quote(idle.after.span)),
            role: role.name.clone(),
            key: role.key_name.clone(),
            per: role.key_name.clone(),
            mechanism: Mechanism::Expiry,
            how: Mechanism::Expiry.how(),
            reason: idle.ordered.iter().map(|mark| mark.reason.as_str()).collect(),
            global: None,
        });
    }

    /// Lists the operation as a point of coordination or as a race, if it is either.
    fn coordination(&mut self, flow: &str, operation: &Operation) {
        let (role, key) = match (&operation.action, operation.action.place()) {
            (&Action::Once { role, key, .. } | &Action::Erase { role, key }, _) => (role, key),
            (_, Some(place)) => (self.program.states[place.state].role, place.key),
            // Settling a hold and calling out add no agreement of their own: they ride on that of the event's `once`.
            (_, None) => return,
        };
        let (step, mechanism) = (operation.step, operation.messages[0].mechanism);
        let (line, operator) = (self.source.line(step.span), self.operator(operation));
        if !mechanism.is_coordinated() {
            return self.race(step.span, operator, &step.ordered);
        }
        let role = &self.program.roles[role];
        let unmarked = match mechanism {
            Mechanism::Once => "nothing races, but copies of one request must take effect once",
            Mechanism::Fold => "nothing races, since each key is folded at most once",
            _ => "adding needs no order, but the one who decides the takes must see it",
        };
        self.found.coordination.push(Coordination {
            flow: flow.to_owned(),
            line,
            operator,
            role: role.name.clone(),
            key: self.source.quote(key.value.span),
            per: role.key_name.clone(),
            mechanism,
            how: mechanism.how(),
            reason: step.ordered.as_ref().map_or(unmarked, |mark| &mark.reason).to_owned(),
            global: key.global.as_ref().map(|mark| mark.reason.clone()),
        });
    }

    fn rewrites(&mut self, flow: &str, operation: &Operation) {
        for pass in &operation.rewrites {
            let (line, operator) = (self.source.line(operation.step.span), self.operator(operation));
            let (pass, effect) = (pass.name(), pass.effect());
            let mut of_this_flow = self.found.rewrites.iter_mut().rev().take_while(|other| other.flow == flow);
            match of_this_flow.find(|other| other.operator == operator && other.pass == pass) {
                Some(same) if same.lines.contains(&line) => {}
                Some(same) => same.lines.push(line),
                None => {
                    self.found.rewrites.push(Rewrite { flow: flow.into(), lines: vec![line], operator, pass, effect })
                }
            }
        }
    }

    fn path(&mut self, flow: &str, path: &crate::Path) {
        let arm =
            |&(step, outcome): &(&Step, _)| format!("line {} {}", self.source.line(step.span), arm_name(step, outcome));
        self.found.paths.push(Path {
            flow: flow.to_owned(),
            line: self.source.line(path.answer.span()),
            arms: path.turns.iter().map(arm).collect(),
            latency: path.latency,
            times_out: path.turns.iter().any(|(_, outcome)| matches!(outcome, Outcome::Unavailable | Outcome::Late)),
        });
    }

    fn edge(&mut self, edge: Edge) {
        let of_this_flow = self.found.edges.iter_mut().rev().take_while(|other| other.flow == edge.flow);
        let is_same = |other: &&mut Edge| {
            (&other.from, &other.to, &other.operator, other.mechanism)
                == (&edge.from, &edge.to, &edge.operator, edge.mechanism)
        };
        match of_this_flow.into_iter().find(is_same) {
            Some(same) => {
                same.lines.extend(edge.lines);
                // An arm that several outcomes share is met once for each.
                same.lines.dedup();
            }
            None => self.found.edges.push(edge),
        }
    }

    fn race(&mut self, span: Span, operator: String, mark: &Option<ir::Mark>) {
        let line = self.source.line(span);
        self.found.races.extend(mark.as_ref().map(|mark| Race { line, operator, reason: mark.reason.clone() }));
    }

    fn rule(&mut self, watch: &Watch) {
        let rule = watch.rule;
        let (line, watched) = (self.source.line(rule.span), &self.program.states[rule.state].name);
        let name = format!("watch {watched} (line {line})");
        let operator = format!("merge {}", self.place(rule.merge.state, &rule.merge.key));
        if watch.inputs.iter().any(|input| input.distributes) {
            let (pass, effect) = (Pass::RulesOnDeltas.name(), Pass::RulesOnDeltas.effect());
            let (flow, operator) = (name.clone(), operator.clone());
            self.found.rewrites.push(Rewrite { flow, lines: vec![line], operator, pass, effect });
        }
        let role = self.role_of(rule.state).to_owned();
        let stream = Stream {
            step: Some(rule.id),
            line,
            name: None,
            arms: Vec::new(),
            operator: operator.clone(),
            value: Some(format!("{}: growing", self.name(rule.name))),
            role: role.clone(),
            key: Some(self.name(rule.key).to_owned()),
            order: "unordered".to_owned(),
            duplication: "at least once".to_owned(),
            boundedness: "unbounded".to_owned(),
        };
        let (to, mechanism) = (self.role_of(rule.merge.state).to_owned(), Mechanism::Forward);
        self.edge(Edge {
            flow: name.clone(),
            lines: vec![line],
            from: role,
            to,
            operator,
            mechanism,
            coordinated: false,
        });
        let recursive = if self.checked.recursive_rules.contains(&rule.id) { ", recursively" } else { "" };
        let inputs = describe_inputs(self.program, watch);
        let detail = format!("feeds {}{recursive}; runs {inputs}", self.program.states[rule.merge.state].name);
        self.found.flows.push(Flow { name, detail, line, coordinated: false, streams: vec![stream] });
    }

    fn stream(&self, operator: String, span: Span, ty: &StreamType) -> Stream {
        let quote = |span: &Span| self.source.quote(*span);
        let closed = |(state, key): (StateId, Span)| format!("{}[{}]", self.program.states[state].name, quote(&key));
        Stream {
            step: None,
            line: self.source.line(span),
            name: None,
            arms: Vec::new(),
            operator,
            value: None,
            role: self.role_at(&ty.location),
            key: match &ty.location {
                Location::Gateway => None,
                Location::Role { key, .. } => Some(quote(&key.span)),
            },
            order: match &ty.order {
                Order::Unordered => "unordered".to_owned(),
                Order::ByKey(key) => format!("ordered by {}", quote(&key.span)),
            },
            duplication: match &ty.duplication {
                Duplication::AtLeastOnce(params) => {
                    format!("at least once ({})", listed(params.iter().map(|&param| self.name(param).to_owned())))
                }
                Duplication::ExactlyOnce { fields, .. } => {
                    format!("exactly once ({})", listed(fields.iter().map(quote)))
                }
            },
            boundedness: match ty.closed().next() {
                None => "unbounded".to_owned(),
                Some(_) => format!("closed {}", listed(ty.closed().map(closed))),
            },
        }
    }

    /// The step in a few words.
    fn operator(&self, Operation { step, action, .. }: &Operation) -> String {
        let object = match *action {
            Action::Once { role, key, .. } => {
                format!("at {}[{}]", self.program.roles[role].name, self.source.quote(key.value.span))
            }
            Action::Erase { role, key } => {
                format!("{}[{}]", self.program.roles[role].name, self.source.quote(key.value.span))
            }
            Action::Let { name, .. } | Action::Narrow { pattern: &ir::Pattern::Variant(_, Some(name)), .. } => {
                self.name(name).to_owned()
            }
            Action::Call { service, .. } => self.program.services[service].name.clone(),
            Action::Early(answer) => self.source.first_word(answer.span()).to_owned(),
            Action::Settle { ref holds, .. } => Vec::from_iter(holds.iter().map(|it| self.name(it.0.name))).join(", "),
            _ => action.place().map(|place| self.place(place.state, place.key)).unwrap_or_default(),
        };
        // The argument of a shared flow is a `let` that nobody wrote.
        let word = if let Action::Let { .. } = action { "let" } else { self.source.first_word(step.span) };
        format!("{word} {object}").trim_end().to_owned()
    }

    fn value(&self, step: &Step) -> Option<String> {
        let (name, change) = match step.op {
            Op::Read { name, .. } if step.ordered.is_some() => (name, "racy read"),
            Op::Seal { name, .. } | Op::Take { name, .. } => (name, "hold"),
            Op::Close { name, .. } => (name, "final"),
            Op::Fold { after: name, .. } | Op::Call { name, .. } => (name, "fixed"),
            Op::Read { name, .. } | Op::Let { name, .. } => match self.checked.shapes[name].worst() {
                Monotonicity::Fixed => (name, "fixed"),
                Monotonicity::Rises(_) | Monotonicity::Tightens(_) => (name, "growing"),
                Monotonicity::Falls(_) => (name, "shrinking"),
                Monotonicity::Unstable(_) => (name, "unstable"),
            },
            _ => return None,
        };
        Some(format!("{}: {change}", self.name(name)))
    }

    fn place(&self, state: StateId, key: &Key) -> String {
        format!("{}[{}]", self.program.states[state].name, self.source.quote(key.value.span))
    }

    fn role_at(&self, location: &Location) -> String {
        match location {
            Location::Gateway => GATEWAY.to_owned(),
            Location::Role { role, .. } => self.program.roles[*role].name.clone(),
        }
    }

    fn role_of(&self, state: StateId) -> &str {
        &self.program.roles[self.program.states[state].role].name
    }

    fn name(&self, variable: VarId) -> &str {
        &self.program.variables[variable].name
    }
}

fn listed(items: impl Iterator<Item = String>) -> String {
    items.collect::<Vec<_>>().join(", ")
}

/// An arm as the source writes it, such as "else busy".
fn arm_name(step: &Step, outcome: &Outcome) -> String {
    match (outcome, &step.op) {
        (Outcome::Diverted, Op::If { .. }) => "then".to_owned(),
        (Outcome::Diverted, _) => "else".to_owned(),
        (Outcome::Answer(name), _) => format!("else {name}"),
        (outcome, _) => format!("else {outcome:?}").to_lowercase(),
    }
}

/// What others can see of an operation that acts on several keys, one at a time.
fn consequence_of_several_keys(operation: &Operation, at_gateway: bool) -> Option<&'static str> {
    Some(match &operation.action {
        Action::Settle { holds, .. } if holds.len() > 1 || holds.iter().any(|it| it.0.taken.op.has_several_keys()) => {
            "reaches each key separately; a counter may hear of a commit after the reply"
        }
        _ if !operation.step.op.has_several_keys() => return None,
        Action::Merge(_) if at_gateway => {
            "others can see it in only some keys; after a 504 that can last until it is sent again"
        }
        Action::Merge(_) => "others can see it in only some keys, until it is done",
        Action::Take { .. } => "gets all or none, but others can meet what it reserves even if it fails",
        _ => "reads each key at a different time, so the values may never have held together",
    })
}
