//! Which key decides where a request is best served.
//!
//! A gateway runs a request up to its `once`, and each step that it runs is a round trip to one key's shard. So the best
//! gateway is beside the key with the most such steps. Only a key that a balancer can read off the path counts.

use std::collections::BTreeMap;

use becalm_ir::{Expr, ExprKind, Flow, Merge, Op, Program, Request, RoleId, Segment, Type, VarId};

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RouteKey {
    pub role: RoleId,
    /// The key's encoding is that of these, one after another. At least one is a parameter.
    pub parts: Vec<KeyPart>,
}

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum KeyPart {
    /// The `Int` in the segment of the path with this index.
    Int(usize),
    /// The characters of the segment with this index, as a piece of a text.
    Text(usize),
    /// A piece of a text that the program spells out.
    Literal(String),
    EndOfText,
}

impl KeyPart {
    pub fn segment(&self) -> Option<usize> {
        if let KeyPart::Int(index) | KeyPart::Text(index) = *self { Some(index) } else { None }
    }
}

/// Each `let` could otherwise double a key's length.
const MOST_PARTS: usize = 16;

/// The key by which to route a request, or `None` if any gateway is as good as another.
pub fn route_key(program: &Program, request: &Request) -> Option<RouteKey> {
    let in_path = request.path.iter().enumerate().filter_map(|(index, segment)| match *segment {
        Segment::Param(param) => Some((
            param,
            match program.variables[param].ty {
                Type::Int(_) => vec![KeyPart::Int(index)],
                _ => vec![KeyPart::Text(index), KeyPart::EndOfText],
            },
        )),
        Segment::Literal(_) => None,
    });
    let mut search = Search { program, known: in_path.collect(), uses: BTreeMap::new() };
    search.visit(&request.flow, true);
    search.uses.into_iter().max_by_key(|(_, uses)| *uses).map(|(key, _)| key)
}

/// The greatest wins, field by field.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Uses {
    on_main_line: usize,
    in_arms: usize,
    found: std::cmp::Reverse<usize>,
}

struct Search<'a> {
    program: &'a Program,
    /// The variables that are made of the path's parameters and of literals alone.
    known: BTreeMap<VarId, Vec<KeyPart>>,
    uses: BTreeMap<RouteKey, Uses>,
}

impl Search<'_> {
    fn visit(&mut self, flow: &Flow, is_main_line: bool) {
        for step in &flow.steps {
            if let Op::Let { name, value } = &step.op {
                self.known.extend(self.parts(value).map(|parts| (*name, parts)));
            }
            if let Some(key) = self.key_of(&step.op) {
                let found = std::cmp::Reverse(self.uses.len());
                let uses = self.uses.entry(key).or_insert(Uses { on_main_line: 0, in_arms: 0, found });
                *(if is_main_line { &mut uses.on_main_line } else { &mut uses.in_arms }) += 1;
            }
            if matches!(step.op, Op::Once { .. }) {
                return;
            }
            step.arms.iter().for_each(|arm| self.visit(&arm.flow, false));
        }
    }

    fn key_of(&self, op: &Op) -> Option<RouteKey> {
        let (role, key) = match op {
            Op::Once { role, key, .. } => (*role, key),
            Op::Merge(Merge { state, key, .. })
            | Op::Read { state, key, .. }
            | Op::Close { state, key, .. }
            | Op::Seal { state, key, .. }
            | Op::Take { state, key, .. }
            | Op::Fold { state, key, .. } => (self.program.states[*state].role, key),
            Op::Let { .. } | Op::Narrow { .. } | Op::If { .. } => return None,
            Op::Call { .. } | Op::Commit { .. } | Op::Release { .. } | Op::Erase { .. } | Op::Early(_) => return None,
        };
        let parts = self.parts(&key.value)?;
        parts.iter().any(|part| part.segment().is_some()).then_some(RouteKey { role, parts })
    }

    fn parts(&self, expr: &Expr) -> Option<Vec<KeyPart>> {
        let of_all = |all: &[Expr]| Some(all.iter().map(|it| self.parts(it)).collect::<Option<Vec<_>>>()?.concat());
        let parts = match &expr.kind {
            ExprKind::Var(variable) => self.known.get(variable)?.clone(),
            ExprKind::Record(fields) => of_all(fields)?,
            ExprKind::Text(text) => vec![KeyPart::Literal(text.clone()), KeyPart::EndOfText],
            ExprKind::Format(pieces) => {
                let as_piece = |part| match part {
                    KeyPart::Int(index) => Some(KeyPart::Text(index)),
                    KeyPart::EndOfText => None,
                    piece => Some(piece),
                };
                of_all(pieces)?.into_iter().filter_map(as_piece).chain([KeyPart::EndOfText]).collect()
            }
            _ => return None,
        };
        (parts.len() <= MOST_PARTS).then_some(parts)
    }
}
