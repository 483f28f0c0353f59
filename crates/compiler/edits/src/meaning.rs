//! Digests of what expressions and steps compute from a request's parameters.
//!
//! They see through `let`s, and go by first names. They stay the same when a record gains a `?` field, an enum a variant or a
//! lattice a field. Data folders keep those of [`Meanings::new`], so what that computes must never change. Two values can share
//! such a digest, so only [`Meanings::exact`] and [`Meanings::simplifying`] show that two versions compute the same bytes.

mod merges;
mod options;
mod variants;

use std::collections::{BTreeMap, BTreeSet};

use becalm_ir::{
    BinaryOp, Builtin, Clause, Expr, ExprKind, Lattice, Op, PathPart, Pattern, Program, Request, Rule, Span, StateKind,
    Step, StepId, Type, VarId,
};
use xxhash_rust::xxh3::xxh3_64;

use crate::knowledge::{ANY, COUNT, GivenList, Knowledge, Range, Risk, arithmetic, declared, excludes_zero};
use crate::shapes::first_names;
pub use merges::Facts;

pub struct Meanings<'a> {
    program: &'a Program,
    variables: Vec<u64>,
    functions: Vec<u64>,
    /// How many loops enclose the present expression, which tells the variables of two loops over one collection apart.
    depth: u64,
    pub steps: BTreeMap<StepId, u64>,
    pub merges: BTreeMap<StepId, Facts>,
    /// Whether digests tell an enum from an `Option`, a `?` field from another, and which loop binds each variable.
    is_exact: bool,
    /// Whether calls, the fields of known records, and tests of what is absent, are seen through. No digest that is made so is stored.
    simplifies: bool,
    /// How many more calls may be seen through in this request.
    calls_left: usize,
    /// The parts of each record and each `some` that has been built, by the digests of the whole and of the part's name.
    pub parts: BTreeMap<(u64, u64), u64>,
    /// The values whose digests show each of their `?` fields that may be present.
    wholes: BTreeSet<u64>,
    /// The types of the records that the request has had from states and services so far.
    found_records: BTreeSet<Type>,
    pub known: Knowledge,
    /// The names of the variants that the old version can be sent.
    old_variants: BTreeSet<String>,
    /// The operations of each step that may be runtime errors, and those of the present step so far.
    pub risks: BTreeMap<StepId, Vec<Risk>>,
    present_risks: Vec<Risk>,
    /// The tests, patterns and loops of the present step that lead to the present expression, each with its outcome.
    conditions: Vec<(u64, bool)>,
}

/// Functions that each call the one before twice would otherwise take exponential time.
const MOST_CALLS: usize = 1000;
/// The name of the part of a `some`, or of another variant, which no field can have.
const SOME: &str = "(some)";

impl<'a> Meanings<'a> {
    pub fn new(program: &'a Program) -> Meanings<'a> {
        Meanings::of(program, false)
    }

    pub fn exact(program: &'a Program) -> Meanings<'a> {
        Meanings::of(program, true)
    }

    fn of(program: &'a Program, is_exact: bool) -> Meanings<'a> {
        let variables = vec![0; program.variables.len()];
        let (functions, steps, parts, wholes, found_records) = Default::default();
        let mut this = Meanings {
            program,
            variables,
            functions,
            depth: 0,
            steps,
            merges: BTreeMap::new(),
            is_exact,
            simplifies: false,
            calls_left: 0,
            parts,
            wholes,
            found_records,
            known: Knowledge::default(),
            old_variants: BTreeSet::new(),
            risks: BTreeMap::new(),
            present_risks: Vec::new(),
            conditions: Vec::new(),
        };
        for function in &program.functions {
            function.params.iter().zip(0..).for_each(|(&id, index)| this.variables[id] = node("argument", [index]));
            let digest = this.expr(&function.body);
            this.functions.push(digest);
        }
        this
    }

    /// Digests a program for the requests that its `old` version accepts.
    pub fn simplifying(program: &'a Program, old: &Program) -> Meanings<'a> {
        let old_variants = (0..old.enums.len()).flat_map(|id| old.variants_in_use(id)).map(|it| it.0.clone()).collect();
        Meanings { simplifies: true, old_variants, ..Meanings::exact(program) }
    }

    /// Whether an `if` or a `let … else` always or never takes its arm, given what is absent from the request.
    pub fn verdict(&self, step: &Step) -> Option<bool> {
        [false, true].into_iter().find(|&value| self.steps[&step.id] == node("if", [truth(value)]))
    }

    /// The digest of a step, or else that of the `if` which it negates, and whether it does.
    pub fn test_of(&self, step: &Step) -> (u64, bool) {
        let own = self.steps[&step.id];
        self.known.negations.get(&own).map_or((own, false), |&test| (test, true))
    }

    /// Digests each step of a request, whose parameters are known by their first names.
    pub fn request(&mut self, request: &Request) {
        self.request_with(request, |this, id| node("parameter", [text(this.program.first_name_of_param(id))]));
    }

    /// Digests each step of a request, whose parameters have the digests that are `given`.
    pub fn request_with(&mut self, request: &Request, given: impl Fn(&mut Self, VarId) -> u64) {
        self.calls_left = if self.simplifies { MOST_CALLS } else { 0 };
        self.parts.clear();
        self.forget();
        for &id in &request.params {
            self.variables[id] = given(self, id);
        }
        request.flow.all_steps().into_iter().for_each(|step| self.step(step));
    }

    /// Forgets what was learnt of the values that have been digested so far, but for their parts.
    fn forget(&mut self) {
        self.found_records.clear();
        self.known = Knowledge { constants: [none(), truth(false), truth(true)].into(), ..Knowledge::default() };
        self.known.variants.insert(none(), 0);
    }

    pub fn rule(&mut self, rule: &Rule) -> u64 {
        self.variables[rule.key] = text("key");
        self.variables[rule.name] = text("watched");
        node(self.program.first_name_of_state(rule.state), [self.facts(&[], &rule.merge).digest])
    }

    fn step(&mut self, step: &Step) {
        let program = self.program;
        self.present_risks.clear();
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
                let digest = self.pattern(pattern, value);
                let takes_arm = self.known_variant(value).map(|variant| !variants::fits(pattern, variant));
                (takes_arm.map_or(digest, |it| node("if", [truth(it)])), vec![])
            }
            Op::Merge(merge) => {
                let facts = self.facts(&[], merge);
                (self.merges.entry(step.id).insert_entry(facts).get().digest, vec![])
            }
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
        self.risks.insert(step.id, std::mem::take(&mut self.present_risks));
    }

    /// The operations of an expression that may be runtime errors.
    pub fn risks_of(&mut self, expr: &Expr) -> Vec<Risk> {
        self.present_risks.clear();
        self.expr(expr);
        std::mem::take(&mut self.present_risks)
    }

    fn path(&mut self, path: &[PathPart]) -> u64 {
        let part = |part: &PathPart| match part {
            PathPart::Field(index) => *index as u64,
            PathPart::Entry(key) => self.expr(key),
        };
        node("path", path.iter().map(part))
    }

    pub fn expr(&mut self, expr: &Expr) -> u64 {
        let digest = self.digest(expr);
        match &expr.kind {
            ExprKind::Text(_) | ExprKind::Variant(_, None) => _ = self.known.constants.insert(digest),
            &ExprKind::Int(value) => {
                self.known.constants.insert(digest);
                self.known.ranges.insert(digest, declared(Some((value, value))));
            }
            &ExprKind::Setting(id) if let Type::Int(range) = self.program.settings[id].ty => {
                self.known.ranges.insert(digest, declared(range));
            }
            _ => {}
        }
        digest
    }

    fn digest(&mut self, Expr { kind, ty, span }: &Expr) -> u64 {
        match kind {
            ExprKind::Bool(value) => truth(*value),
            ExprKind::Int(value) => int(*value),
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
            ExprKind::Variant(index, payload) => self.variant(ty, *index, payload.as_deref()),
            ExprKind::Not(inner) => {
                let inner = self.expr(inner);
                self.decided(inner).map_or_else(|| self.known.negation(inner), |value| truth(!value))
            }
            ExprKind::Negate(inner) => {
                let inner = self.expr(inner);
                let (least, greatest) = self.known.range(inner);
                self.number(node("negate", [inner]), (-greatest, -least), *span)
            }
            ExprKind::Binary(op, left, right) => self.binary(*op, left, right, *span),
            ExprKind::If(test, then, otherwise) => {
                let test = self.expr(test);
                if let Some(outcome) = self.decided(test) {
                    return self.expr(if outcome { then } else { otherwise });
                }
                let ways = [self.given_that(test, true, then), self.given_that(test, false, otherwise)];
                self.known.draws_on(node("if", [test, ways[0], ways[1]]), ways)
            }
            ExprKind::Match(value, arms) => self.matching(value, arms),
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
            ExprKind::Call(id, args) => {
                let digest = node("call", [self.functions[*id], self.exprs(args)]);
                self.risk(digest, None, *span)
            }
            ExprKind::Builtin(builtin, args) => self.builtin(*builtin, args, *span),
            ExprKind::ListOf(item, clauses) => node("list of", [self.within(clauses, |this| this.expr(item))]),
            ExprKind::MapOf(key, value, clauses) => {
                node("map of", [self.within(clauses, |it| it.exprs([&**key, value]))])
            }
            ExprKind::TallyOf(key, value, clauses) => {
                let digest = node("tally", [self.within(clauses, |it| it.exprs([&**key, value]))]);
                self.risk(digest, None, *span)
            }
        }
    }

    fn binary(&mut self, op: BinaryOp, left: &Expr, right: &Expr, span: Span) -> u64 {
        let is_new = [left, right]
            .map(|it| matches!(it.kind, ExprKind::Variant(index, _) if self.is_new_variant(&it.ty, index)));
        let (ty, is_of_numbers, left) = (&left.ty, matches!(left.ty, Type::Int(_)), self.expr(left));
        let right = match op {
            BinaryOp::And | BinaryOp::Or => self.given_that(left, op == BinaryOp::And, right),
            BinaryOp::OrElse if left != none() => self.given_that(left, false, right),
            _ => self.expr(right),
        };
        let differ = is_new[0] && self.known.given.contains(&right)
            || is_new[1] && self.known.given.contains(&left)
            || self.known_variant(left).zip(self.known_variant(right)).is_some_and(|(left, right)| left != right);
        let compared = match op {
            BinaryOp::Equal | BinaryOp::NotEqual if differ => Some(op == BinaryOp::NotEqual),
            _ => self.known.compare(op, left, right, is_of_numbers),
        };
        let simple = simplified(op, left, right).or(compared.map(truth));
        let simple = simple.or(self.known.unchanged_operand(op, left, right).filter(|_| is_of_numbers));
        let payload = self.known_part(left, text(SOME)).filter(|_| op == BinaryOp::OrElse);
        if let Some(digest) = simple.filter(|_| self.simplifies || op == BinaryOp::OrElse).or(payload) {
            return digest;
        }
        let is_compared = self.simplifies && matches!(op, BinaryOp::Equal | BinaryOp::NotEqual);
        let operands = if is_compared { self.as_compared(ty, [left, right]) } else { [left, right] };
        let (digest, (least, greatest)) = (node(&format!("{op:?}"), operands), self.known.range(right));
        if op == BinaryOp::OrElse {
            self.note_parts_of_default(digest, left, right);
        }
        let may_be_zero = (least..=greatest).contains(&0) && !excludes_zero(right, &self.conditions);
        if matches!(op, BinaryOp::Divide | BinaryOp::Remainder) && may_be_zero {
            self.risk(digest, Some(right), span);
        }
        match arithmetic(op, self.known.range(left), (least, greatest)) {
            Some(range) => self.number(digest, range, span),
            None => self.known.draws_on(digest, [left, right]),
        }
    }

    fn matching(&mut self, value: &Expr, arms: &[(Pattern, Expr)]) -> u64 {
        let (ty, value) = (&value.ty, self.expr(value));
        let arm_of = |index| arms.iter().find(|it| variants::fits(&it.0, index));
        if let Some((pattern, arm)) = self.known_variant(value).and_then(arm_of) {
            self.pattern(pattern, value);
            return self.expr(arm);
        }
        // A parameter's arms are listed by the variants that a repeat can have, however they are written.
        let taken: Vec<_> = match ty {
            Type::Enum(id) if self.known.given.contains(&value) => (0..self.program.enums[*id].variants.len())
                .filter(|&index| !self.is_new_variant(ty, index))
                .filter_map(|index| Some((Some(index as u64), arm_of(index)?)))
                .collect(),
            // No value has a `later` variant.
            Type::Enum(id) if self.simplifies => (0..self.program.variants_in_use(*id).len())
                .filter_map(|index| Some((Some(index as u64), arm_of(index)?)))
                .collect(),
            _ => arms.iter().map(|arm| (None, arm)).collect(),
        };
        let digest = |(variant, (pattern, arm)): (Option<u64>, &(Pattern, Expr))| {
            let pattern = self.pattern(pattern, value);
            let pattern = variant.map_or(pattern, |index| node("payload", [value, index]));
            [pattern, self.given_that(pattern, true, arm)]
        };
        let digests = Vec::from_iter(taken.into_iter().map(digest));
        self.known.draws_on(node("match", digests.concat()), digests.iter().map(|it| it[1]))
    }

    fn builtin(&mut self, builtin: Builtin, args: &[Expr], span: Span) -> u64 {
        let args = Vec::from_iter(args.iter().map(|arg| self.expr(arg)));
        let digest = node(&format!("{builtin:?}"), [node("", args.clone())]);
        match builtin {
            Builtin::Count | Builtin::Sum if is_empty(args[0]) => self.number(digest, (0, 0), span),
            Builtin::Count if let Some(list) = self.known.lists.get(&args[0]) => {
                self.number(node("length", [list.place]), COUNT, span)
            }
            Builtin::Count => self.number(digest, COUNT, span),
            Builtin::Sum => {
                let range = arithmetic(BinaryOp::Multiply, COUNT, self.known.range(args[0]));
                self.number(digest, range.expect("a product has a range"), span)
            }
            _ => digest,
        }
    }

    /// Notes the range of an exact result, which is an overflow if it does not fit in an `Int`.
    fn number(&mut self, digest: u64, exact: Range, span: Span) -> u64 {
        let range = (exact.0.clamp(ANY.0, ANY.1), exact.1.clamp(ANY.0, ANY.1));
        self.known.ranges.insert(digest, range);
        if range == exact { digest } else { self.risk(digest, None, span) }
    }

    /// Notes that an operation may fail, unless it is never reached.
    fn risk(&mut self, operation: u64, divisor: Option<u64>, span: Span) -> u64 {
        let always = |outcome| node("if", [truth(outcome)]);
        if self.conditions.iter().all(|&(test, outcome)| test != always(!outcome)) {
            let open = self.conditions.iter().filter(|&&(test, outcome)| test != always(outcome));
            let digest = node("risk", open.flat_map(|&(test, outcome)| [test, outcome.into()]).chain([operation]));
            self.present_risks.push(Risk { digest, divisor, span });
        }
        operation
    }

    /// Digests an expression that is evaluated only if a test has this outcome.
    fn given_that(&mut self, test: u64, outcome: bool, expr: &Expr) -> u64 {
        self.conditions.push((node("if", [test]), outcome));
        let digest = self.expr(expr);
        self.conditions.pop();
        digest
    }

    fn decided(&self, test: u64) -> Option<bool> {
        [false, true].into_iter().find(|&value| self.simplifies && test == truth(value))
    }

    fn is_new_variant(&self, ty: &Type, index: usize) -> bool {
        matches!(ty, Type::Enum(id) if !self.old_variants.contains(&self.program.enums[*id].variants[index].0))
    }

    pub fn record(&mut self, ty: &Type, values: &[u64]) -> u64 {
        let Type::Record(fields) = ty else { unreachable!("only a record has fields") };
        let (names, ordinary) = (first_names(self.program, ty), values.len() - self.program.marked_members(ty));
        let stored = values.iter().enumerate().filter(|&(index, &value)| index < ordinary || value != none());
        let field = |(index, &value): (usize, &u64)| {
            let tag = index.checked_sub(ordinary).filter(|_| self.is_exact).map(|it| it as u64);
            node(names[index], [self.as_stored(value, &fields[index].1)].into_iter().chain(tag))
        };
        let digest = node("record", stored.map(field));
        self.parts.extend(names.iter().zip(values).map(|(name, &value)| ((digest, text(name)), value)));
        self.known.draws_on(digest, values.iter().copied());
        self.whole(digest)
    }

    /// Notes that a digest shows each `?` field that its value may have.
    pub fn whole(&mut self, digest: u64) -> u64 {
        self.wholes.insert(digest);
        digest
    }

    fn part_of(&mut self, outer: u64, part: u64) -> u64 {
        self.known.draws_on(part, [outer]);
        self.known.given.extend(self.known.given.contains(&outer).then_some(part));
        if self.wholes.contains(&outer) { self.whole(part) } else { part }
    }

    /// What the loop at this depth finds for an item of a given list, or for a part of one.
    fn in_loop(&mut self, value: u64) -> u64 {
        if value == none() {
            return value;
        }
        let own = self.part_of(value, node("given item", [value, self.depth]));
        for (name, part) in Vec::from_iter(self.parts.range((value, 0)..=(value, u64::MAX)).map(|(at, &it)| (at.1, it)))
        {
            let part = self.in_loop(part);
            self.parts.insert((own, name), part);
        }
        if let Some(&GivenList { place, key, item }) = self.known.lists.get(&value) {
            let (place, key) = (node("given item", [place, self.depth]), key.map(|key| self.in_loop(key)));
            let list = GivenList { place, key, item: self.in_loop(item) };
            self.known.lists.insert(own, list);
        }
        own
    }

    fn known_part(&self, outer: u64, name: u64) -> Option<u64> {
        self.parts.get(&(outer, name)).copied().filter(|_| self.simplifies)
    }

    /// A version that skips a `?` field, or a field of a record of lattices, copies a record that it has found as other bytes.
    /// So such fields count.
    fn as_stored(&self, digest: u64, ty: &Type) -> u64 {
        if self.found_records.is_empty() || self.wholes.contains(&digest) {
            return digest;
        }
        let mut copied = 0;
        self.program.any_part(ty, &mut |part| {
            copied += match part {
                Type::Record(_) if !self.found_records.contains(&part.erased()) => 0,
                Type::Record(fields) if is_of_lattices(self.program, part) => fields.len(),
                Type::Record(_) => self.program.marked_members(part),
                _ => 0,
            };
            false
        });
        if copied == 0 { digest } else { node("copy", [digest, copied as u64]) }
    }

    fn exprs<'e>(&mut self, exprs: impl IntoIterator<Item = &'e Expr>) -> u64 {
        node("", exprs.into_iter().map(|expr| self.expr(expr)))
    }

    fn pattern(&mut self, pattern: &Pattern, value: u64) -> u64 {
        let Pattern::Variant(index, name) = pattern else { return node("any", [value]) };
        if let Some(&GivenList { place, item, .. }) = self.known.lists.get(&value) {
            name.iter().for_each(|&id| self.variables[id] = item);
            return node("payload", [place, *index as u64]);
        }
        let payload = self.part_of(value, node("payload", [value, *index as u64]));
        let known = self.known_part(value, text(SOME));
        name.iter().for_each(|&id| self.variables[id] = known.unwrap_or(payload));
        payload
    }

    /// Digests some clauses, and then what is computed under them.
    fn within(&mut self, clauses: &[Clause], inner: impl FnOnce(&mut Self) -> u64) -> u64 {
        let (clauses, inner) = self.under(clauses, inner);
        node("", clauses.into_iter().chain([inner]))
    }

    fn under<T>(&mut self, clauses: &[Clause], inner: impl FnOnce(&mut Self) -> T) -> (Vec<u64>, T) {
        let (outer, conditions, mut digests) = (self.depth, self.conditions.len(), Vec::new());
        for clause in clauses {
            let input = self.expr(clause.input());
            match clause {
                Clause::Let(name, _) => self.variables[*name] = input,
                Clause::If(_) => {
                    digests.push(node("if", [input]));
                    self.conditions.push((node("if", [input]), true));
                }
                Clause::Each(name, _) if let Some(&element) = self.known.only_elements.get(&input) => {
                    self.variables[*name] = element
                }
                Clause::EachEntry(key, value, _) if let Some(&entry) = self.known.only_entries.get(&input) => {
                    (self.variables[*key], self.variables[*value]) = entry;
                    digests.push(node("for", [input]));
                }
                Clause::Each(..) | Clause::EachEntry(..)
                    if let Some(&GivenList { place, key, item }) = self.known.lists.get(&input) =>
                {
                    self.depth += 1;
                    for (id, part) in clause.bound().into_iter().zip(key.into_iter().chain([item])) {
                        self.variables[id] = self.in_loop(part);
                    }
                    digests.push(self.loop_over(place));
                    self.conditions.push((node("if", [place]), true));
                }
                Clause::Each(..) | Clause::EachEntry(..) => {
                    for id in clause.bound() {
                        self.depth += 1;
                        self.variables[id] = self.part_of(input, node("item", [input, self.depth]));
                    }
                    digests.push(self.loop_over(input));
                    self.conditions.push((node("if", [if is_empty(input) { truth(false) } else { input }]), true));
                }
            }
        }
        let inner = inner(self);
        self.depth = outer;
        self.conditions.truncate(conditions);
        (digests, inner)
    }

    /// A loop's variables are named by its depth. A `let`'s value can be used at another depth, so the loop says which it binds.
    fn loop_over(&self, collection: u64) -> u64 {
        node("for", [collection].into_iter().chain(self.is_exact.then_some(self.depth)))
    }
}

/// Whether a record is what some state's record of lattices reads as.
fn is_of_lattices(program: &Program, record: &Type) -> bool {
    fn has(lattice: &Lattice, record: &Type) -> bool {
        match lattice {
            Lattice::Record(fields) => {
                lattice.value_type().erased() == record.erased() || fields.iter().any(|it| has(&it.1, record))
            }
            Lattice::Map(_, value) => has(value, record),
            _ => false,
        }
    }
    program.states.iter().any(|it| matches!(&it.kind, StateKind::Lattice { lattice, .. } if has(lattice, record)))
}

/// The value of an operator, if an operand that is `none`, `true` or `false` decides it.
fn simplified(op: BinaryOp, left: u64, right: u64) -> Option<u64> {
    match op {
        BinaryOp::OrElse if left == none() => Some(right),
        BinaryOp::And | BinaryOp::Or if left == truth(op == BinaryOp::Or) => Some(left),
        BinaryOp::And | BinaryOp::Or if left == truth(op == BinaryOp::And) => Some(right),
        BinaryOp::And | BinaryOp::Or if right == truth(op == BinaryOp::Or) => Some(right),
        BinaryOp::And | BinaryOp::Or if right == truth(op == BinaryOp::And) => Some(left),
        BinaryOp::In if is_empty(right) => Some(truth(false)),
        _ => None,
    }
}

fn is_empty(value: u64) -> bool {
    let nothing = node("", []);
    [none(), node("list", [nothing]), node("Empty", [nothing]), node("text", [text("")])].contains(&value)
}

pub fn int(value: i64) -> u64 {
    node("int", [value as u64])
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
