//! Digests of what expressions and steps compute from a request's parameters.
//!
//! They see through `let`s, and go by first names. They leave out types, so they stay the same when a record gains a `?`
//! field, an enum a variant or a lattice a field. Data folders keep some of them, so what is computed here must never change.

use std::collections::{BTreeMap, BTreeSet};

use becalm_ir::{
    BinaryOp, Clause, Expr, ExprKind, Merge, Op, PathPart, Pattern, Program, Request, Rule, Step, StepId, Type, VarId,
};
use xxhash_rust::xxh3::xxh3_64;

use crate::shapes::first_names;

pub struct Meanings<'a> {
    program: &'a Program,
    variables: Vec<u64>,
    functions: Vec<u64>,
    /// How many loops enclose the present expression, which tells the variables of two loops over one collection apart.
    depth: u64,
    pub steps: BTreeMap<StepId, u64>,
    /// Whether calls, the fields of known records, and tests of what is absent, are seen through. No digest that is made so is stored.
    simplifies: bool,
    /// How many more calls may be seen through in this request.
    calls_left: usize,
    /// The parts of each record and each `some` that has been built, by the digests of the whole and of the part's name.
    parts: BTreeMap<(u64, u64), u64>,
    /// The values whose digests show each of their `?` fields that may be present.
    wholes: BTreeSet<u64>,
    /// The types of the records that the request has had from states and services so far.
    found_records: BTreeSet<Type>,
}

/// Functions that each call the one before twice would otherwise take exponential time.
const MOST_CALLS: usize = 1000;
/// The name of the part of a `some`, which no field can have.
const SOME: &str = "(some)";

impl<'a> Meanings<'a> {
    pub fn new(program: &'a Program) -> Meanings<'a> {
        let variables = vec![0; program.variables.len()];
        let (functions, steps, parts, wholes, found_records) = Default::default();
        let mut this = Meanings {
            program,
            variables,
            functions,
            depth: 0,
            steps,
            simplifies: false,
            calls_left: 0,
            parts,
            wholes,
            found_records,
        };
        for function in &program.functions {
            function.params.iter().zip(0..).for_each(|(&id, index)| this.variables[id] = node("argument", [index]));
            let digest = this.expr(&function.body);
            this.functions.push(digest);
        }
        this
    }

    pub fn simplifying(program: &'a Program) -> Meanings<'a> {
        Meanings { simplifies: true, ..Meanings::new(program) }
    }

    /// What the condition of an `if` always is, given what is absent from the request.
    pub fn verdict(&self, step: &Step) -> Option<bool> {
        [false, true].into_iter().find(|&value| self.steps[&step.id] == node("if", [truth(value)]))
    }

    /// Digests each step of a request, whose parameters are known by their first names.
    pub fn request(&mut self, request: &Request) {
        self.request_with(request, |this, id| node("parameter", [text(this.program.first_name_of_param(id))]));
    }

    /// Digests each step of a request, whose parameters have the digests that are `given`.
    pub fn request_with(&mut self, request: &Request, given: impl Fn(&mut Self, VarId) -> u64) {
        self.calls_left = if self.simplifies { MOST_CALLS } else { 0 };
        self.found_records.clear();
        for &id in &request.params {
            self.variables[id] = given(self, id);
        }
        request.flow.all_steps().into_iter().for_each(|step| self.step(step));
    }

    pub fn variable(&self, id: VarId) -> u64 {
        self.variables[id]
    }

    pub fn rule(&mut self, rule: &Rule) -> u64 {
        self.variables[rule.key] = text("key");
        self.variables[rule.name] = text("watched");
        node(self.program.first_name_of_state(rule.state), [self.merge(&rule.merge)])
    }

    fn step(&mut self, step: &Step) {
        let program = self.program;
        let mut on = |verb: &str, state: usize, clauses: &[Clause], own: &[VarId]| {
            own.iter().for_each(|&id| self.variables[id] = text("own"));
            let operands = self.within(clauses, |this| this.exprs(step.op.expressions()));
            node(verb, [text(program.first_name_of_state(state)), operands])
        };
        let (digest, results) = match &step.op {
            Op::Read { state, clauses, name, .. } => (on("read", *state, clauses, &[*name]), vec![*name]),
            Op::Take { state, clauses, name, .. } => (on("take", *state, clauses, &[]), vec![*name]),
            Op::Seal { state, name, .. } => (on("seal", *state, &[], &[]), vec![*name]),
            Op::Fold { state, before, after, .. } => (on("fold", *state, &[], &[*before]), vec![*before, *after]),
            Op::Close { state, path, item, name, .. } => {
                (node("", [on("close", *state, &[], &[*item]), self.path(path)]), vec![*name])
            }
            Op::Let { name, value } => {
                self.variables[*name] = self.expr(value);
                (self.variables[*name], vec![])
            }
            Op::Narrow { pattern, value } => {
                let value = self.expr(value);
                (self.pattern(pattern, value), vec![])
            }
            Op::Merge(merge) => (self.merge(merge), vec![]),
            Op::Once { identity, key, .. } => (node("once", [self.expr(&key.value), self.exprs(identity)]), vec![]),
            Op::Call { service, args, name } => {
                (node(&program.services[*service].name, [self.exprs(args)]), vec![*name])
            }
            Op::If { condition } => (node("if", [self.expr(condition)]), vec![]),
            Op::Erase { key, .. } => (node("erase", [self.expr(&key.value)]), vec![]),
            Op::Early(_) => (text("early"), vec![]),
            Op::Commit { .. } | Op::Release { .. } => (text("settle"), vec![]),
        };
        let bound = results.into_iter().chain(step.arms.iter().filter_map(|arm| arm.binds));
        for (id, index) in bound.zip(0..) {
            self.variables[id] = node("result", [digest, index]);
            program.any_part(&program.variables[id].ty, &mut |part| {
                self.found_records.extend((self.simplifies && matches!(part, Type::Record(_))).then(|| part.erased()));
                false
            });
        }
        self.steps.insert(step.id, digest);
    }

    fn merge(&mut self, Merge { value, state, key, path, identity, clauses }: &Merge) -> u64 {
        let fact = |this: &mut Self| {
            let place = [this.expr(&key.value), this.path(path)];
            let mut stored = |part: &Expr| {
                let digest = this.expr(part);
                this.as_stored(digest, &part.ty)
            };
            node("", place.into_iter().chain([stored(value), node("", identity.iter().map(stored))]))
        };
        node("merge", [text(self.program.first_name_of_state(*state)), self.within(clauses, fact)])
    }

    fn path(&mut self, path: &[PathPart]) -> u64 {
        let part = |part: &PathPart| match part {
            PathPart::Field(index) => *index as u64,
            PathPart::Entry(key) => self.expr(key),
        };
        node("path", path.iter().map(part))
    }

    pub fn expr(&mut self, Expr { kind, ty, span: _ }: &Expr) -> u64 {
        match kind {
            ExprKind::Bool(value) => truth(*value),
            ExprKind::Int(value) => node("int", [*value as u64]),
            ExprKind::Text(value) => node("text", [text(value)]),
            ExprKind::Format(parts) => node("format", [self.exprs(parts)]),
            ExprKind::Var(id) => self.variables[*id],
            ExprKind::Setting(id) => node("setting", [text(&self.program.settings[*id].name)]),
            ExprKind::Field(record, index) => {
                let (record, name) = (self.expr(record), text(first_names(self.program, &record.ty)[*index]));
                self.known_part(record, name).unwrap_or_else(|| self.part_of(record, node("field", [record, name])))
            }
            ExprKind::Record(values) => {
                let values = Vec::from_iter(values.iter().map(|value| self.expr(value)));
                self.record(ty, &values)
            }
            ExprKind::List(items) => node("list", [self.exprs(items)]),
            ExprKind::Variant(index, payload) => node("variant", [*index as u64, self.exprs(payload.as_deref())]),
            ExprKind::Not(inner) => node("not", [self.expr(inner)]),
            ExprKind::Negate(inner) => node("negate", [self.expr(inner)]),
            ExprKind::Binary(op, left, right) => {
                let has_some = [left, right].iter().any(|it| matches!(it.kind, ExprKind::Variant(_, Some(_))));
                let (left, right) = (self.expr(left), self.expr(right));
                let simple =
                    simplified(*op, left, right, has_some).filter(|_| self.simplifies || *op == BinaryOp::OrElse);
                let payload = self.known_part(left, text(SOME)).filter(|_| *op == BinaryOp::OrElse);
                simple.or(payload).unwrap_or_else(|| node(&format!("{op:?}"), [left, right]))
            }
            ExprKind::If(test, then, otherwise) => match self.expr(test) {
                test if self.simplifies && test == truth(true) => self.expr(then),
                test if self.simplifies && test == truth(false) => self.expr(otherwise),
                test => node("if", [test, self.expr(then), self.expr(otherwise)]),
            },
            ExprKind::Match(value, arms) => {
                let value = self.expr(value);
                let for_none =
                    arms.iter().find(|(pattern, _)| matches!(pattern, Pattern::Any | Pattern::Variant(0, _)));
                if let Some((_, arm)) = for_none.filter(|_| self.simplifies && value == none()) {
                    return self.expr(arm);
                }
                node("match", arms.iter().flat_map(|(pattern, arm)| [self.pattern(pattern, value), self.expr(arm)]))
            }
            ExprKind::Let(name, value, body) => {
                self.variables[*name] = self.expr(value);
                self.expr(body)
            }
            ExprKind::Call(id, args) if self.calls_left > 0 => {
                self.calls_left -= 1;
                let (function, args) =
                    (&self.program.functions[*id], Vec::from_iter(args.iter().map(|it| self.expr(it))));
                function.params.iter().zip(args).for_each(|(&param, arg)| self.variables[param] = arg);
                self.expr(&function.body)
            }
            ExprKind::Call(id, args) => node("call", [self.functions[*id], self.exprs(args)]),
            ExprKind::Builtin(builtin, args) => node(&format!("{builtin:?}"), [self.exprs(args)]),
            ExprKind::ListOf(item, clauses) => node("list of", [self.within(clauses, |this| this.expr(item))]),
            ExprKind::MapOf(key, value, clauses) => {
                node("map of", [self.within(clauses, |it| it.exprs([&**key, value]))])
            }
            ExprKind::TallyOf(key, value, clauses) => {
                node("tally", [self.within(clauses, |it| it.exprs([&**key, value]))])
            }
        }
    }

    pub fn record(&mut self, ty: &Type, values: &[u64]) -> u64 {
        let Type::Record(fields) = ty else { unreachable!("only a record has fields") };
        let (names, ordinary) = (first_names(self.program, ty), values.len() - self.program.marked_members(ty));
        let stored = values.iter().enumerate().filter(|&(index, &value)| index < ordinary || value != none());
        let field = |(index, &value): (usize, &u64)| {
            let tag = index.checked_sub(ordinary).filter(|_| self.simplifies).map(|it| it as u64);
            node(names[index], [self.as_stored(value, &fields[index].1)].into_iter().chain(tag))
        };
        let digest = node("record", stored.map(field));
        self.parts.extend(names.iter().zip(values).map(|(name, &value)| ((digest, text(name)), value)));
        self.whole(digest)
    }

    pub fn some(&mut self, payload: u64) -> u64 {
        let digest = node("variant", [1, node("", [payload])]);
        self.parts.insert((digest, text(SOME)), payload);
        digest
    }

    /// Notes that a digest shows each `?` field that its value may have.
    pub fn whole(&mut self, digest: u64) -> u64 {
        self.wholes.insert(digest);
        digest
    }

    fn part_of(&mut self, outer: u64, part: u64) -> u64 {
        if self.wholes.contains(&outer) { self.whole(part) } else { part }
    }

    fn known_part(&self, outer: u64, name: u64) -> Option<u64> {
        self.parts.get(&(outer, name)).copied().filter(|_| self.simplifies)
    }

    /// A version that skips a `?` field copies a record that it has found as other bytes, so such fields count.
    fn as_stored(&self, digest: u64, ty: &Type) -> u64 {
        if self.found_records.is_empty() || self.wholes.contains(&digest) {
            return digest;
        }
        let mut copied = 0;
        self.program.any_part(ty, &mut |part| {
            copied += if self.found_records.contains(&part.erased()) { self.program.marked_members(part) } else { 0 };
            false
        });
        if copied == 0 { digest } else { node("copy", [digest, copied as u64]) }
    }

    fn exprs<'e>(&mut self, exprs: impl IntoIterator<Item = &'e Expr>) -> u64 {
        node("", exprs.into_iter().map(|expr| self.expr(expr)))
    }

    fn pattern(&mut self, pattern: &Pattern, value: u64) -> u64 {
        let Pattern::Variant(index, name) = pattern else { return node("any", [value]) };
        let payload = self.part_of(value, node("payload", [value, *index as u64]));
        name.iter().for_each(|&id| self.variables[id] = payload);
        payload
    }

    /// Digests some clauses, and then what is computed under them.
    fn within(&mut self, clauses: &[Clause], inner: impl FnOnce(&mut Self) -> u64) -> u64 {
        let (outer, mut digests) = (self.depth, Vec::new());
        for clause in clauses {
            let input = self.expr(clause.input());
            match clause {
                Clause::Let(name, _) => self.variables[*name] = input,
                Clause::If(_) => digests.push(node("if", [input])),
                Clause::Each(..) | Clause::EachEntry(..) => {
                    for id in clause.bound() {
                        self.depth += 1;
                        self.variables[id] = self.part_of(input, node("item", [input, self.depth]));
                    }
                    digests.push(node("for", [input]));
                }
            }
        }
        digests.push(inner(self));
        self.depth = outer;
        node("", digests)
    }
}

/// The value of an operator, if an operand that is `none`, `true` or `false` decides it. One operand `has_some` payload.
fn simplified(op: BinaryOp, left: u64, right: u64, has_some: bool) -> Option<u64> {
    let nones = [left, right].iter().filter(|&&it| it == none()).count();
    match op {
        BinaryOp::OrElse if left == none() => Some(right),
        BinaryOp::Equal | BinaryOp::NotEqual if nones + usize::from(has_some) == 2 => {
            Some(truth(has_some == (op == BinaryOp::NotEqual)))
        }
        BinaryOp::And | BinaryOp::Or if left == truth(op == BinaryOp::Or) => Some(left),
        BinaryOp::And | BinaryOp::Or if left == truth(op == BinaryOp::And) => Some(right),
        _ => None,
    }
}

fn truth(value: bool) -> u64 {
    node("bool", [u64::from(value)])
}

pub fn none() -> u64 {
    node("variant", [0, node("", [])])
}

/// The digest of a tree, from its label and the digests of its children.
pub fn node(label: &str, children: impl IntoIterator<Item = u64>) -> u64 {
    xxh3_64(&Vec::from_iter([text(label)].into_iter().chain(children).flat_map(u64::to_le_bytes)))
}

pub fn text(text: &str) -> u64 {
    xxh3_64(text.as_bytes())
}
