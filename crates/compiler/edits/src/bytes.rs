//! The bytes as which an identity can be stored, as a finite automaton, so that two can be shown to have none in common.
//!
//! It follows the table of `becalm_data::encoding`. Where it knows too little, it allows more bytes, and never fewer.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::RangeInclusive;

use becalm_ir::{Expr, ExprKind, Op, Program, Request, TextRule, Type, VarId};

/// The first byte of the `Int` 0, and the greatest `Int` that takes one byte.
const ZERO: u8 = 0x08;
const GREATEST_SMALL: i64 = 239;
/// No byte of UTF-8 is greater.
const LAST_OF_UTF8: u8 = 0xF4;
/// Enums and functions that each use the one before twice would otherwise take exponential room.
const MOST_STATES: usize = 2000;
const ANY: RangeInclusive<u8> = 0..=u8::MAX;

type State = usize;

/// A set of byte strings: those that lead from state 0 to the `end`.
#[derive(PartialEq)]
pub struct Bytes {
    /// The moves from each state. One that has no range reads no byte.
    moves: Vec<Vec<(Option<RangeInclusive<u8>>, State)>>,
    end: State,
}

/// What is known of the variables of one request, or of none.
#[derive(Default)]
pub struct Scope<'a> {
    /// Only these have ranges that anything checks.
    params: &'a [VarId],
    lets: BTreeMap<VarId, &'a Expr>,
}

impl<'a> Scope<'a> {
    pub fn of(request: &'a Request) -> Scope<'a> {
        let steps = request.flow.all_steps().into_iter();
        let lets =
            steps.filter_map(|it| if let Op::Let { name, value } = &it.op { Some((*name, value)) } else { None });
        Scope { params: &request.params, lets: lets.collect() }
    }

    pub fn let_of(&self, name: VarId) -> Option<&'a Expr> {
        self.lets.get(&name).copied()
    }

    /// The expression that a chain of `let`s stands for.
    pub fn value<'e>(&self, expr: &'e Expr) -> &'e Expr
    where
        'a: 'e,
    {
        match &expr.kind {
            ExprKind::Var(id) if let Some(value) = self.lets.get(id) => self.value(value),
            _ => expr,
        }
    }

    /// An expression's type, with its ranges if it is a part of a parameter.
    fn type_of<'e>(&self, program: &'e Program, expr: &'e Expr) -> &'e Type
    where
        'a: 'e,
    {
        match &self.value(expr).kind {
            ExprKind::Var(id) if self.params.contains(id) => &program.variables[*id].ty,
            ExprKind::Field(record, index) if let Type::Record(fields) = self.type_of(program, record) => {
                &fields[*index].1
            }
            _ => &expr.ty,
        }
    }

    /// The bytes that a part of a text such as `"{a}/{b}"` can have.
    pub fn alphabet(&self, program: &Program, part: &Expr) -> Vec<RangeInclusive<u8>> {
        match self.type_of(program, part) {
            Type::Int(_) => vec![b'-'..=b'-', b'0'..=b'9'],
            Type::Bool => vec![b'a'..=b'u'],
            Type::Text(rule) => alphabet(rule),
            _ => alphabet(&None),
        }
    }
}

fn alphabet(rule: &Option<TextRule>) -> Vec<RangeInclusive<u8>> {
    let ranges = rule.as_ref().and_then(|it| it.alphabet.as_ref());
    ranges.map_or(vec![0..=LAST_OF_UTF8], |all| all.iter().map(|&(first, last)| first..=last).collect())
}

impl Bytes {
    pub fn of(program: &Program, scope: &Scope, identity: &Expr) -> Bytes {
        let mut builder = Builder { program, scope, bytes: Bytes { moves: vec![Vec::new()], end: 0 } };
        let end = builder.expr(0, identity);
        Bytes { end, ..builder.bytes }
    }

    /// Whether some string is in both sets.
    pub fn overlaps(&self, other: &Bytes) -> bool {
        let (mut seen, mut pending) = (BTreeSet::new(), vec![(0, 0)]);
        while let Some((one, two)) = pending.pop() {
            if !seen.insert((one, two)) {
                continue;
            }
            for (range, next) in &self.moves[one] {
                let Some(range) = range else {
                    pending.push((*next, two));
                    continue;
                };
                let meets = |it: &RangeInclusive<u8>| it.start() <= range.end() && range.start() <= it.end();
                let both = other.moves[two].iter().filter(|it| it.0.as_ref().is_some_and(meets));
                pending.extend(both.map(|it| (*next, it.1)));
            }
            pending.extend(other.moves[two].iter().filter(|it| it.0.is_none()).map(|it| (one, it.1)));
        }
        seen.contains(&(self.end, other.end))
    }
}

/// Each method adds the moves for some bytes that follow the state `from`, and gives the state that they lead to.
struct Builder<'b, 'a> {
    program: &'b Program,
    scope: &'b Scope<'a>,
    bytes: Bytes,
}

impl Builder<'_, '_> {
    fn expr(&mut self, from: State, expr: &Expr) -> State {
        let (program, scope) = (self.program, self.scope);
        let expr = scope.value(expr);
        match &expr.kind {
            _ if self.bytes.moves.len() > MOST_STATES => self.anything(from),
            ExprKind::Bool(value) => self.exactly(from, &[u8::from(*value)]),
            ExprKind::Int(value) => self.int(from, *value, *value),
            ExprKind::Text(_) => self.text(from, std::slice::from_ref(expr)),
            ExprKind::Format(parts) => self.text(from, parts),
            ExprKind::Record(values) => {
                let (ordinary, optional) = values.split_at(values.len() - program.marked_members(&expr.ty));
                let at = ordinary.iter().fold(from, |at, value| self.expr(at, value));
                let is_absent = |it: &Expr| matches!(it.kind, ExprKind::Variant(0, None));
                if optional.iter().all(is_absent) { at } else { self.optional_fields(at) }
            }
            ExprKind::List(items) => {
                let at = items.iter().fold(from, |at, item| {
                    let at = self.exactly(at, &[1]);
                    self.expr(at, item)
                });
                self.exactly(at, &[0])
            }
            ExprKind::Variant(index, payload) => {
                let at = match expr.ty {
                    Type::Option(_) => self.exactly(from, &[*index as u8]),
                    _ => self.int(from, *index as i64, *index as i64),
                };
                payload.as_ref().map_or(at, |payload| self.expr(at, payload))
            }
            ExprKind::If(_, then, otherwise) => {
                let ends = [self.expr(from, then), self.expr(from, otherwise)];
                self.join(ends)
            }
            ExprKind::Match(_, arms) => {
                let ends = Vec::from_iter(arms.iter().map(|(_, arm)| self.expr(from, arm)));
                self.join(ends)
            }
            ExprKind::Let(_, _, body) => self.expr(from, body),
            ExprKind::Call(id, _) => self.expr(from, &program.functions[*id].body),
            _ => self.value(from, scope.type_of(program, expr)),
        }
    }

    fn value(&mut self, from: State, ty: &Type) -> State {
        let program = self.program;
        match ty {
            _ if self.bytes.moves.len() > MOST_STATES => self.anything(from),
            Type::Bool => self.byte(from, 0..=1),
            Type::Int(range) => {
                let (least, greatest) = range.unwrap_or((i64::MIN, i64::MAX));
                self.int(from, least, greatest)
            }
            Type::Text(rule) => {
                let is_filled = rule.as_ref().is_some_and(|it| it.length.0 > 0);
                let at = if is_filled { self.letter(from, &alphabet(rule)) } else { from };
                let at = self.repeated(at, |this, at| this.letter(at, &alphabet(rule)));
                self.exactly(at, &[0])
            }
            Type::Secret => self.value(from, &Type::Text(None)),
            Type::Option(item) => {
                let some = self.exactly(from, &[1]);
                let ends = [self.exactly(from, &[0]), self.value(some, item)];
                self.join(ends)
            }
            Type::List(item) | Type::Set(item) => self.items(from, &[item]),
            Type::Map(key, value) => self.items(from, &[key, value]),
            Type::Record(fields) => {
                let ordinary = &fields[..fields.len() - program.marked_members(ty)];
                let at = ordinary.iter().fold(from, |at, (_, ty)| self.value(at, ty));
                if ordinary.len() == fields.len() { at } else { self.optional_fields(at) }
            }
            Type::Enum(id) => {
                let variants = program.enums[*id].variants.iter().zip(0..).map(|((_, payload), index)| {
                    let at = self.int(from, index, index);
                    payload.as_ref().map_or(at, |payload| self.value(at, payload))
                });
                let ends = Vec::from_iter(variants);
                self.join(ends)
            }
        }
    }

    fn items(&mut self, from: State, parts: &[&Type]) -> State {
        let at = self.repeated(from, |this, at| {
            let at = this.exactly(at, &[1]);
            parts.iter().fold(at, |at, part| this.value(at, part))
        });
        self.exactly(at, &[0])
    }

    /// Nothing, or else a tag and whatever follows that.
    fn optional_fields(&mut self, from: State) -> State {
        let at = self.exactly(from, &[0xFF]);
        let at = self.byte(at, 0x80..=0xFF);
        let ends = [from, self.anything(at)];
        self.join(ends)
    }

    fn int(&mut self, from: State, least: i64, greatest: i64) -> State {
        let mut ends = Vec::new();
        if least <= GREATEST_SMALL && greatest >= 0 {
            ends.push(self.byte(from, ZERO + least.max(0) as u8..=ZERO + greatest.min(GREATEST_SMALL) as u8));
        }
        for width in 1..=8 {
            // These bound `n` if that is positive, and otherwise `-1 - n`.
            let most = (u64::MAX >> (64 - 8 * width)).min(i64::MAX as u64) as i64;
            let fewest = if width == 1 { 0 } else { 1 << (8 * (width - 1)) };
            let positive = (ZERO + GREATEST_SMALL as u8 + width, fewest.max(GREATEST_SMALL + 1), most);
            for (first, low, high) in [positive, (ZERO - width, !most, !fewest)] {
                let (low, high) = (low.max(least), high.min(greatest));
                if low <= high {
                    let (mut at, mut is_tight) = (self.exactly(from, &[first]), true);
                    for (low, high) in low.to_be_bytes().into_iter().zip(high.to_be_bytes()).skip(8 - width as usize) {
                        at = self.byte(at, if is_tight { low..=high } else { ANY });
                        is_tight &= low == high;
                    }
                    ends.push(at);
                }
            }
        }
        self.join(ends)
    }

    fn text(&mut self, from: State, parts: &[Expr]) -> State {
        let at = self.letters(from, parts);
        self.exactly(at, &[0])
    }

    fn letters(&mut self, from: State, parts: &[Expr]) -> State {
        parts.iter().fold(from, |at, part| {
            let constant = match &self.scope.value(part).kind {
                ExprKind::Text(text) => text.clone(),
                ExprKind::Int(number) => number.to_string(),
                ExprKind::Bool(value) => value.to_string(),
                ExprKind::Format(inner) if self.bytes.moves.len() <= MOST_STATES => return self.letters(at, inner),
                _ => return self.repeated(at, |this, at| this.letter(at, &this.scope.alphabet(this.program, part))),
            };
            constant.bytes().fold(at, |at, byte| self.letter(at, &[byte..=byte]))
        })
    }

    /// One byte of a text, in which `00` and `01` are escaped.
    fn letter(&mut self, from: State, alphabet: &[RangeInclusive<u8>]) -> State {
        let end = self.join([]);
        for range in alphabet {
            for byte in (0..=1).filter(|byte| range.contains(byte)) {
                let at = self.exactly(from, &[1]);
                self.bytes.moves[at].push((Some(byte + 1..=byte + 1), end));
            }
            let plain = 2.max(*range.start())..=*range.end();
            self.bytes.moves[from].extend((!plain.is_empty()).then_some((Some(plain), end)));
        }
        end
    }

    fn anything(&mut self, from: State) -> State {
        self.repeated(from, |this, at| this.byte(at, ANY))
    }

    fn repeated(&mut self, from: State, once: impl FnOnce(&mut Self, State) -> State) -> State {
        let start = self.join([from]);
        let end = once(self, start);
        self.bytes.moves[end].push((None, start));
        self.join([start])
    }

    fn exactly(&mut self, from: State, bytes: &[u8]) -> State {
        bytes.iter().fold(from, |at, &byte| self.byte(at, byte..=byte))
    }

    fn byte(&mut self, from: State, range: RangeInclusive<u8>) -> State {
        let end = self.join([]);
        self.bytes.moves[from].push((Some(range), end));
        end
    }

    /// A new state, to which each of these leads.
    fn join(&mut self, ends: impl IntoIterator<Item = State>) -> State {
        let state = self.bytes.moves.len();
        self.bytes.moves.push(Vec::new());
        ends.into_iter().for_each(|end| self.bytes.moves[end].push((None, state)));
        state
    }
}
