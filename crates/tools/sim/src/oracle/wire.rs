//! Between the reference's values and the runtime's bytes.
//!
//! Written from the tables in `becalm_data`'s documentation, and sharing no code with it.

use std::collections::BTreeMap;

use becalm_interpret::{Fact, Facts, Leaf, Place, Value};
use becalm_ir::{Lattice, Merge, Program, StateId, StateKind, Type};

/// The facts under one key, as the runtime has them: in each path, the greater value wins.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct FactMap(pub BTreeMap<Vec<u8>, Vec<u8>>);

impl FactMap {
    pub fn covers_fact(&self, path: &[u8], value: &[u8]) -> bool {
        self.0.get(path).is_some_and(|mine| mine.as_slice() >= value)
    }

    pub fn covers(&self, other: &FactMap) -> bool {
        other.0.iter().all(|(path, value)| self.covers_fact(path, value))
    }
}

impl From<&becalm_node::Facts> for FactMap {
    fn from(facts: &becalm_node::Facts) -> FactMap {
        FactMap(facts.iter().map(|(path, value)| (path.to_vec(), value.to_vec())).collect())
    }
}

impl std::fmt::Debug for FactMap {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        becalm_node::Facts::of(self.0.iter().map(|(path, value)| (&path[..], &value[..]))).fmt(f)
    }
}

#[derive(Clone, Copy)]
pub struct Wire<'p>(pub &'p Program);

/// Which tags the `?` fields of an encoding have.
#[derive(Clone, Copy, PartialEq)]
enum Tags {
    Plain,
    OfMax,
    OfIdentity,
}

const INT: &Type = &Type::Int(None);

impl<'p> Wire<'p> {
    pub fn key_type(self, state: StateId) -> &'p Type {
        &self.0.roles[self.0.states[state].role].key
    }

    /// The increments to a bounded counter are those of a counter.
    pub fn lattice(self, state: StateId) -> &'p Lattice {
        match &self.0.states[state].kind {
            StateKind::Lattice { lattice, .. } => lattice,
            _ => &Lattice::Counter,
        }
    }

    pub fn key(self, state: StateId, key: &Value) -> Vec<u8> {
        self.encode(key, self.key_type(state))
    }

    pub fn encode(self, value: &Value, ty: &Type) -> Vec<u8> {
        self.write(value, ty, Tags::Plain)
    }

    pub fn identity(self, value: &Value, ty: &Type) -> Vec<u8> {
        self.write(value, ty, Tags::OfIdentity)
    }

    /// The height of each record and enum that ends where this value does, from the inside out, and whether it has `?` fields.
    /// The height of an enum is 0.
    fn heights(self, value: &Value, ty: &Type) -> Vec<(u8, bool)> {
        match (value, ty) {
            (Value::Record(values), Type::Record(fields)) => {
                let ordinary = values.iter().zip(fields).take(fields.len() - self.0.marked_members(ty));
                let last = ordinary.rev().find(|(_, (_, ty))| !ty.is_empty_record());
                let Some(inner) = last.map(|(value, (_, ty))| self.heights(value, ty)) else { return Vec::new() };
                [&inner[..], &[(inner.last().map_or(0, |it| it.0) + 1, self.0.marked_members(ty) > 0)]].concat()
            }
            (Value::Variant(_, Some(payload)), Type::Option(ty)) => self.heights(payload, ty),
            (Value::Variant(index, Some(payload)), Type::Enum(id)) => {
                let inner = self.0.enums[*id].variants[*index].1.iter().flat_map(|ty| self.heights(payload, ty));
                inner.chain([(0, false)]).collect()
            }
            _ => Vec::new(),
        }
    }

    /// What comes before a record's `?` field with this index.
    fn tag(self, record: &Value, ty: &Type, index: u8, tags: Tags) -> Vec<u8> {
        let mut inner = self.heights(record, ty);
        inner.retain(|it| it.0 > 0);
        let (depth, (height, _)) = (inner.len() as u8, inner.pop().expect("it has an ordinary field"));
        let tallest = |count: usize| inner[..count].iter().map(|it| it.0).max().unwrap_or(0);
        let has_short_fields = inner.iter().enumerate().any(|(at, it)| it.1 && it.0 > tallest(at));
        match tallest(inner.len()) {
            tallest if height > tallest || tags == Tags::OfIdentity => vec![0xFF, 0xFF - height, 0xFF - index],
            _ if tags == Tags::OfMax && !has_short_fields => vec![0xFF, 0xFE, 0xFF, 0xFF, 0xFF - depth, 0xFF - index],
            tallest => vec![0xFF, 0xFF - tallest, 0, 0xFF - depth, 0xFF - index],
        }
    }

    fn write(self, value: &Value, ty: &Type, tags: Tags) -> Vec<u8> {
        let sequence =
            |items: Vec<Vec<u8>>| items.into_iter().flat_map(|it| [vec![1], it]).flatten().chain([0]).collect();
        match (value, ty) {
            (Value::Bool(bool), _) => vec![u8::from(*bool)],
            (Value::Int(int @ 0..240), _) => vec![8 + *int as u8],
            (Value::Int(int), _) => {
                let magnitude = if *int < 0 { -1 - int } else { *int };
                let width = (1..8).find(|width| magnitude >> (8 * width) == 0).unwrap_or(8);
                let first = if *int < 0 { 8 - width } else { 0xF7 + width };
                [&[first as u8], &int.to_be_bytes()[8 - width..]].concat()
            }
            (Value::Text(text), _) => escape(text.as_bytes()),
            (_, Type::List(item) | Type::Set(item)) => {
                sequence(value.elements().into_iter().map(|element| self.write(element, item, tags)).collect())
            }
            (Value::Map(map), Type::Map(key, item)) => sequence(
                map.iter().map(|(k, v)| [self.write(k, key, tags), self.write(v, item, tags)].concat()).collect(),
            ),
            (Value::Record(values), Type::Record(fields)) => {
                let ordinary = fields.len() - self.0.marked_members(ty);
                let tag = |index: usize| self.tag(value, ty, (index - ordinary) as u8, tags);
                let field = |(index, (value, (_, ty))): (usize, (&Value, &(String, Type)))| match (value, ty) {
                    _ if index < ordinary => self.write(value, ty, tags),
                    (Value::Variant(_, Some(value)), Type::Option(ty)) => {
                        [tag(index), escape(&self.write(value, ty, tags))].concat()
                    }
                    _ => Vec::new(),
                };
                values.iter().zip(fields).enumerate().flat_map(field).collect()
            }
            (Value::Variant(_, None), Type::Option(_)) => vec![0],
            (Value::Variant(_, Some(payload)), Type::Option(item)) => {
                [vec![1], self.write(payload, item, tags)].concat()
            }
            (Value::Variant(index, payload), Type::Enum(id)) => {
                let payload = payload.iter().zip(&self.0.enums[*id].variants[*index].1);
                let index = self.encode(&Value::Int(*index as i64), INT);
                index.into_iter().chain(payload.flat_map(|(payload, ty)| self.write(payload, ty, tags))).collect()
            }
            _ => panic!("{value:?} is not of the type {ty:?}"),
        }
    }

    /// `None` unless the bytes are exactly the encoding of one value.
    pub fn decode(self, bytes: &[u8], ty: &Type) -> Option<Value> {
        self.decode_with(bytes, ty, &[Tags::Plain])
    }

    fn decode_with(self, bytes: &[u8], ty: &Type, tags: &[Tags]) -> Option<Value> {
        self.take(&mut &*bytes, ty).filter(|value| tags.iter().any(|&it| self.write(value, ty, it) == bytes))
    }

    fn take(self, input: &mut &[u8], ty: &Type) -> Option<Value> {
        let byte = |input: &mut &[u8]| input.split_off_first().copied();
        let sequence = |input: &mut &[u8], types: &[&Type]| {
            let mut items = Vec::new();
            while byte(input)? == 1 {
                for ty in types {
                    items.push(self.take(input, ty)?);
                }
            }
            Some(items)
        };
        Some(match ty {
            Type::Bool => Value::Bool(byte(input)? == 1),
            Type::Int(_) => {
                let (high, width) = match byte(input)? {
                    first @ ..8 => (-1, 8 - first),
                    first @ 0xF8.. => (0, first - 0xF7),
                    first => (i64::from(first) - 8, 0),
                };
                Value::Int(input.split_off(..width.into())?.iter().fold(high, |int, &low| int << 8 | i64::from(low)))
            }
            Type::Text(_) | Type::Secret => Value::Text(String::from_utf8(unescape(input)?).ok()?),
            Type::Option(item) => Value::option(if byte(input)? == 1 { Some(self.take(input, item)?) } else { None }),
            Type::List(item) => Value::List(sequence(input, &[item])?),
            Type::Set(item) => Value::Set(sequence(input, &[item])?.into_iter().collect()),
            Type::Map(key, item) => {
                Value::Map(sequence(input, &[key, item])?.chunks(2).map(|kv| (kv[0].clone(), kv[1].clone())).collect())
            }
            Type::Record(fields) => {
                let (ordinary, optional) = fields.split_at(fields.len() - self.0.marked_members(ty));
                let mut values: Vec<_> = ordinary.iter().map(|(_, ty)| self.take(input, ty)).collect::<Option<_>>()?;
                for ((_, field), index) in optional.iter().zip(0..=u8::MAX) {
                    let Type::Option(field) = field else { unreachable!("a `?` field is an option") };
                    let tags =
                        [Tags::Plain, Tags::OfMax].map(|it| self.tag(&Value::Record(values.clone()), ty, index, it));
                    let is_present =
                        tags.iter().find_map(|tag| input.strip_prefix(&tag[..])).map(|rest| *input = rest).is_some();
                    values.push(Value::option(if is_present {
                        Some(self.decode_with(&unescape(input)?, field, &[Tags::Plain, Tags::OfMax])?)
                    } else {
                        None
                    }));
                }
                Value::Record(values)
            }
            Type::Enum(id) => {
                let index = self.take(input, INT)?.int() as usize;
                match &self.0.enums[*id].variants.get(index)?.1 {
                    Some(ty) => Value::Variant(index, Some(Box::new(self.take(input, ty)?))),
                    None => Value::Variant(index, None),
                }
            }
        })
    }

    /// Facts that this merge stated.
    pub fn encode_facts(self, merge: &Merge, facts: &Facts) -> FactMap {
        FactMap(facts.iter().map(|fact| self.encode_fact(merge, fact)).collect())
    }

    fn encode_fact(self, merge: &Merge, fact: &Fact) -> (Vec<u8>, Vec<u8>) {
        let (mut path, mut lattice) = (Vec::new(), self.lattice(merge.state));
        for place in &fact.path {
            let (part, inner) = match (place, lattice) {
                (Place::Field(index), Lattice::Record(fields)) => {
                    (self.encode(&Value::Int(*index as i64), INT), &fields[*index].1)
                }
                (Place::Entry(key), Lattice::Map(ty, inner)) => (self.encode(key, ty), &**inner),
                _ => panic!("{lattice:?} has no {place:?}"),
            };
            path.extend(part);
            lattice = inner;
        }
        let (rest, value) = match (&fact.leaf, lattice, &merge.identity) {
            (Leaf::Element(element), Lattice::Set(ty), _) => (self.encode(element, ty), Vec::new()),
            (Leaf::AtLeast(value), Lattice::Max(ty), _) => (Vec::new(), self.write(value, ty, Tags::OfMax)),
            (Leaf::AtMost(value), Lattice::Min(ty), _) => (Vec::new(), flipped(&self.encode(value, ty))),
            (Leaf::Raised, ..) => (Vec::new(), Vec::new()),
            (Leaf::Increment { identity, amount }, _, Some(expression)) => {
                ([self.encode(&Value::Int(*amount), INT), self.identity(identity, &expression.ty)].concat(), Vec::new())
            }
            (leaf, ..) => panic!("{lattice:?} has no {leaf:?}"),
        };
        ([path, rest].concat(), value)
    }

    /// The identity of an increment has no one type, so it stays as its bytes. No read can tell.
    pub fn decode_facts(self, state: StateId, paths: &FactMap) -> Option<Facts> {
        paths.0.iter().map(|(path, value)| self.decode_fact(self.lattice(state), path, value)).collect()
    }

    fn decode_fact(self, mut lattice: &Lattice, mut bytes: &[u8], value: &[u8]) -> Option<Fact> {
        let mut path = Vec::new();
        let leaf = loop {
            match lattice {
                Lattice::Record(fields) => {
                    let index = self.take(&mut bytes, INT)?.int() as usize;
                    path.push(Place::Field(index));
                    lattice = &fields.get(index)?.1;
                }
                Lattice::Map(key, inner) => {
                    path.push(Place::Entry(self.take(&mut bytes, key)?));
                    lattice = inner;
                }
                Lattice::Set(ty) => break Leaf::Element(self.decode(bytes, ty)?),
                Lattice::Max(ty) => break Leaf::AtLeast(self.decode_with(value, ty, &[Tags::OfMax])?),
                Lattice::Min(ty) => break Leaf::AtMost(self.decode(&flipped(value), ty)?),
                Lattice::Flag => break Leaf::Raised,
                Lattice::Counter => {
                    let amount = self.take(&mut bytes, INT)?.int();
                    break Leaf::Increment { identity: Value::Text(bytes.escape_ascii().to_string()), amount };
                }
            }
        };
        Some(Fact { path, leaf })
    }
}

fn flipped(bytes: &[u8]) -> Vec<u8> {
    bytes.iter().map(|byte| !byte).collect()
}

fn escape(bytes: &[u8]) -> Vec<u8> {
    bytes.iter().flat_map(|&byte| if byte < 2 { vec![1, byte + 1] } else { vec![byte] }).chain([0]).collect()
}

fn unescape(input: &mut &[u8]) -> Option<Vec<u8>> {
    let mut bytes = Vec::new();
    loop {
        match *input.split_off_first()? {
            0 => return Some(bytes),
            1 => bytes.push(input.split_off_first()?.checked_sub(1)?),
            plain => bytes.push(plain),
        }
    }
}
