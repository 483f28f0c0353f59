//! Follows each request and rule, and lists its streams, its edges and its points of coordination.

use std::collections::BTreeMap;

use becalm_check::{Bound, Checked, Determinism, Duplication, Location, Monotonicity, Order, StreamType};
use becalm_ir::{self as ir, Key, Op, Outcome, Program, RoleId, Segment, Span, StateId, StateKind, Step, VarId};

use crate::source::Source;
use crate::{Coordination, Edge, Flow, GATEWAY, KeyByKey, LowerBound, Mechanism, Plan, Race, Stream};

pub fn plan(program: &Program, checked: &Checked, source: &Source) -> Plan {
    let mut planner =
        Planner { program, checked, source, holds: BTreeMap::new(), spread_holds: Vec::new(), plan: Plan::default() };
    for state in &program.states {
        if let StateKind::Lattice { limit: Some(limit), .. } = &state.kind {
            let operator = format!("limit {} on {}", limit.facts, state.name);
            planner.race(limit.span, operator, &limit.ordered);
        }
    }
    program.requests.iter().for_each(|request| planner.request(request));
    program.rules.iter().for_each(|rule| planner.rule(rule));
    planner.plan
}

struct Planner<'a> {
    program: &'a Program,
    checked: &'a Checked,
    source: &'a Source<'a>,
    /// The state that each hold is on.
    holds: BTreeMap<VarId, StateId>,
    /// The holds that can be on several keys.
    spread_holds: Vec<VarId>,
    plan: Plan,
}

impl Planner<'_> {
    fn request(&mut self, request: &ir::Request) {
        let segment = |segment: &Segment| match segment {
            Segment::Literal(text) => format!("/{text}"),
            Segment::Param(param) => format!("/{{{}}}", self.program.variables[*param].name),
        };
        let path: String = request.path.iter().map(segment).collect();
        let method = request.method.name();
        let ty = StreamType::of_request(self.program, request);
        let mut flow = Flow {
            name: request.name.clone(),
            detail: format!("{method} {}", if path.is_empty() { "/" } else { &path }),
            line: self.source.line(request.span),
            coordinated: false,
            streams: vec![self.stream("request".to_owned(), request.span, &ty)],
        };
        self.steps(&request.flow, &Location::Gateway, &[], &mut flow);
        self.plan.flows.push(flow);
    }

    fn steps(&mut self, steps: &ir::Flow, start: &Location, arms: &[String], flow: &mut Flow) {
        let mut location = start;
        for step in &steps.steps {
            let ty = &self.checked.streams[&step.id];
            flow.streams.push(Stream {
                step: Some(step.id),
                name: step.stream.clone(),
                arms: arms.to_vec(),
                value: self.value(step),
                ..self.stream(self.operator(step), step.span, ty)
            });
            if let Some(mechanism) = Mechanism::of(step, self.program) {
                flow.coordinated |= mechanism.is_coordinated();
                self.hop(&flow.name, step, mechanism, location);
            }
            location = &ty.location;
            for arm in &step.arms {
                let name = match (&arm.outcome, &step.op) {
                    (Outcome::Diverted, Op::If { .. }) => "then".to_owned(),
                    (Outcome::Diverted, _) => "else".to_owned(),
                    (Outcome::Answer(name), _) => format!("else {name}"),
                    (outcome, _) => format!("else {outcome:?}").to_lowercase(),
                };
                self.steps(&arm.flow, location, &[arms, &[name]].concat(), flow);
            }
        }
        if let ir::End::Reply { so_far: Some(span), .. } = steps.end {
            self.plan.lower_bounds.push(LowerBound { flow: flow.name.clone(), line: self.source.line(span) });
        }
    }

    /// Plans a step that needs other machines.
    fn hop(&mut self, flow: &str, step: &Step, mechanism: Mechanism, from: &Location) {
        if let Op::Seal { state, name, .. } | Op::Take { state, name, .. } = step.op {
            self.holds.insert(name, state);
            self.spread_holds.extend(step.op.has_several_keys().then_some(name));
        }
        let (line, operator) = (self.source.line(step.span), self.operator(step));
        let consequence = self.consequence_of_several_keys(&step.op, from);
        self.plan.key_by_key.extend(consequence.map(|it| KeyByKey {
            line,
            operator: operator.clone(),
            consequence: it,
        }));
        let edge = |to: &str, operator: String| Edge {
            flow: flow.to_owned(),
            lines: vec![line],
            from: self.role_at(from),
            to: to.to_owned(),
            operator,
            mechanism,
            coordinated: mechanism.is_coordinated(),
        };
        let target = self.target(&step.op);
        let edges = match (&step.op, target) {
            (_, Some((role, _))) => vec![edge(&self.program.roles[role].name, operator.clone())],
            (Op::Call { service, .. }, _) => vec![edge(&self.program.services[*service].name, operator.clone())],
            (op, None) => {
                let verb = self.source.first_word(step.span);
                let to_owner = |hold| edge(self.role_of(self.holds[&hold]), format!("{verb} {}", self.name(hold)));
                settled(op).into_iter().map(to_owner).collect()
            }
        };
        edges.into_iter().for_each(|edge| self.edge(edge));

        // Settling a hold and calling out add no agreement of their own: they ride on that of the event's `once`.
        let Some((role, key)) = target else { return };
        if !mechanism.is_coordinated() {
            return self.race(step.span, operator, &step.ordered);
        }
        let role = &self.program.roles[role];
        let unmarked = "adding needs no order, but the one who decides the takes must see it";
        self.plan.coordination.push(Coordination {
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

    fn consequence_of_several_keys(&self, op: &Op, from: &Location) -> Option<&'static str> {
        let has_several = |hold: &VarId| self.spread_holds.contains(hold);
        Some(match (op, &settled(op)[..]) {
            (_, [only]) if !has_several(only) => return None,
            (_, [_, ..]) => "reaches each key separately; a counter may hear of a commit after the reply",
            _ if !op.has_several_keys() => return None,
            (Op::Merge(_), _) if matches!(from, Location::Gateway) => {
                "others can see it in only some keys; after a 504 that can last until it is sent again"
            }
            (Op::Merge(_), _) => "others can see it in only some keys, until it is done",
            (Op::Take { .. }, _) => "gets all or none, but others can meet what it reserves even if it fails",
            _ => "reads each key at a different time, so the values may never have held together",
        })
    }

    fn edge(&mut self, edge: Edge) {
        let of_this_flow = self.plan.edges.iter_mut().rev().take_while(|other| other.flow == edge.flow);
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
            None => self.plan.edges.push(edge),
        }
    }

    fn race(&mut self, span: Span, operator: String, mark: &Option<ir::Mark>) {
        let line = self.source.line(span);
        self.plan.races.extend(mark.as_ref().map(|mark| Race { line, operator, reason: mark.reason.clone() }));
    }

    fn rule(&mut self, rule: &ir::Rule) {
        let (line, watched) = (self.source.line(rule.span), &self.program.states[rule.state].name);
        let name = format!("watch {watched} (line {line})");
        let operator = format!("merge {}", self.place(rule.merge.state, &rule.merge.key));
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
            durable: true,
            determinism: "lower bound",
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
        let detail = format!("feeds {}{recursive}", self.program.states[rule.merge.state].name);
        self.plan.flows.push(Flow { name, detail, line, coordinated: false, streams: vec![stream] });
    }

    fn stream(&self, operator: String, span: Span, ty: &StreamType) -> Stream {
        let quote = |span: &Span| self.source.quote(*span);
        let by = |fields: &[Span]| fields.iter().map(quote).collect::<Vec<_>>().join(", ");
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
                Location::Role { key, .. } => Some(quote(key)),
            },
            order: match &ty.order {
                Order::Unordered => "unordered".to_owned(),
                Order::ByKey(key) => format!("ordered by {}", quote(key)),
            },
            duplication: match &ty.duplication {
                Duplication::AtLeastOnce(fields) => format!("at least once ({})", by(fields)),
                Duplication::ExactlyOnce(fields) => format!("exactly once ({})", by(fields)),
            },
            boundedness: match &ty.bound {
                Bound::Unbounded => "unbounded".to_owned(),
                Bound::Closed { state, key } => format!("closed {}[{}]", self.program.states[*state].name, quote(key)),
            },
            durable: ty.durable,
            determinism: match ty.determinism {
                Determinism::Deterministic => "deterministic",
                Determinism::LowerBound => "lower bound",
                Determinism::Racy => "racy",
                Determinism::Logged => "logged",
            },
        }
    }

    /// The step in a few words.
    fn operator(&self, step: &Step) -> String {
        let object = match (&step.op, state_and_key(&step.op)) {
            (_, Some((state, key))) => self.place(state, key),
            (Op::Once { role, key, .. }, _) => {
                format!("at {}[{}]", self.program.roles[*role].name, self.source.quote(key.value.span))
            }
            (Op::Let { name, .. } | Op::Narrow { pattern: ir::Pattern::Variant(_, Some(name)), .. }, _) => {
                self.name(*name).to_owned()
            }
            (Op::Call { service, .. }, _) => self.program.services[*service].name.clone(),
            (op, None) => settled(op).into_iter().map(|hold| self.name(hold)).collect::<Vec<_>>().join(", "),
        };
        format!("{} {object}", self.source.first_word(step.span)).trim_end().to_owned()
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

    /// The role and key that a step is sent to.
    fn target<'o>(&self, op: &'o Op) -> Option<(RoleId, &'o Key)> {
        match op {
            Op::Once { role, key, .. } => Some((*role, key)),
            _ => state_and_key(op).map(|(state, key)| (self.program.states[state].role, key)),
        }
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

fn state_and_key(op: &Op) -> Option<(StateId, &Key)> {
    match op {
        Op::Merge(ir::Merge { state, key, .. })
        | Op::Read { state, key, .. }
        | Op::Close { state, key, .. }
        | Op::Seal { state, key, .. }
        | Op::Take { state, key, .. }
        | Op::Fold { state, key, .. } => Some((*state, key)),
        _ => None,
    }
}

/// The holds that a step commits or releases.
fn settled(op: &Op) -> Vec<VarId> {
    match op {
        Op::Commit { holds } => holds.iter().map(|(hold, _)| hold.name).collect(),
        Op::Release { holds } => holds.iter().map(|hold| hold.name).collect(),
        _ => Vec::new(),
    }
}
