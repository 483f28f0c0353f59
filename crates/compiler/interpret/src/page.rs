//! `page`.
//!
//! Pages have the order of their elements' bytes, in the encoding that `becalm-data` documents, but look at `?` fields last.
//! So the versions before and after an edit that adds such a field agree on where a cursor stands.

use std::collections::BTreeSet;

use becalm_ir::{Program, Type};

use crate::budget::total_size;
use crate::cursor::{self, Cursor, Tie};
use crate::{Fault, Scope, Value};

impl Scope<'_> {
    /// `all` is the type of the first argument.
    pub(crate) fn page(&mut self, args: &[Value], all: &Type, is_ascending: bool) -> Result<Value, Fault> {
        let (Type::Set(item) | Type::Map(item, _)) = all else { panic!("{all:?} has no pages") };
        self.spend(total_size(&args[1..]))?;
        let (program, seed) = (self.context.program, self.arrival.seed);
        let optional_fields = program.optional_fields_of_elements(all);
        let order = cursor::digest(optional_fields.as_deref().unwrap_or("").as_bytes())[..8].to_vec();
        let ordinary = |it: &Value| bytes(program, item, &without_optional_fields(program, item, it));
        let whole = |it: &Value| bytes(program, item, it);
        let mut rest = args[0].elements();
        if optional_fields.is_some() {
            rest.sort_by_cached_key(|it| ordinary(it));
        }
        let text = args[1].elements().first().map_or("", |it| it.text());
        if !text.is_empty() {
            let given = Cursor::read(text, seed).ok_or(Fault::BadCursor)?;
            let (mut ranks, mut is_known) = cursor::find(&rest, &given.ordinary, &ordinary);
            match given.tie.filter(|tie| tie.is_split && is_known) {
                Some(tie) if tie.order == order => {
                    let (within, is_found) = cursor::find(&rest[ranks.clone()], &tie.whole, &whole);
                    (ranks, is_known) = (ranks.start + within.start..ranks.start + within.end, is_found);
                }
                Some(_) => is_known = false,
                None => {}
            }
            // Where its place among some elements is unknown, the page has them all.
            let is_above = if is_known { given.is_above } else { !is_ascending };
            let below = if is_above { ranks.end } else { ranks.start };
            rest = if is_ascending { rest.split_off(below) } else { rest[..below].to_vec() };
        }
        if !is_ascending {
            rest.reverse();
        }
        let (items, later) = rest.split_at(rest.len().min(args[2].int().max(1) as usize));
        let next = items.last().zip(later.first()).map(|(last, next)| {
            let is_split = ordinary(last) == ordinary(next);
            let tie = optional_fields.map(|_| Tie { is_split, order, whole: cursor::excerpt(&whole(last)) });
            let cursor = Cursor { is_above: is_ascending, ordinary: cursor::excerpt(&ordinary(last)), tie };
            Value::Text(cursor.spell(seed))
        });
        let page = Value::Record(vec![Value::List(items.iter().copied().cloned().collect()), Value::option(next)]);
        self.spend(page.size()).map(|()| page)
    }
}

/// The value as a version with no `?` field reads it. Of two values under keys that it cannot tell apart, it has the greater.
fn without_optional_fields(program: &Program, ty: &Type, value: &Value) -> Value {
    let without = |ty, value| without_optional_fields(program, ty, value);
    match (ty, value) {
        (Type::List(item), Value::List(items)) => Value::List(items.iter().map(|it| without(item, it)).collect()),
        (Type::Set(item), Value::Set(items)) => Value::Set(items.iter().map(|it| without(item, it)).collect()),
        (Type::Map(key, item), Value::Map(map)) => {
            let sorted = BTreeSet::from_iter(map.iter().map(|(k, v)| (without(key, k), without(item, v))));
            Value::Map(sorted.into_iter().collect())
        }
        (Type::Record(fields), Value::Record(values)) => {
            let ordinary = fields.iter().zip(values).take(fields.len() - program.marked_members(ty));
            let kept = ordinary.map(|((_, ty), value)| without(ty, value));
            Value::Record(kept.chain(std::iter::repeat(Value::option(None))).take(fields.len()).collect())
        }
        (_, &Value::Variant(index, _)) => {
            Value::Variant(index, payload(program, ty, value).map(|(ty, it)| Box::new(without(ty, it))))
        }
        _ => value.clone(),
    }
}

fn bytes(program: &Program, ty: &Type, value: &Value) -> Vec<u8> {
    let sequence = |items: Vec<Vec<u8>>| items.iter().flat_map(|it| [&[1], &it[..]].concat()).chain([0]).collect();
    match (ty, value) {
        (_, &Value::Bool(bool)) => vec![bool.into()],
        (_, &Value::Int(int)) => int_bytes(int),
        (_, Value::Text(text)) => escaped(text.as_bytes()),
        (Type::List(item) | Type::Set(item), _) => {
            sequence(value.elements().into_iter().map(|it| bytes(program, item, it)).collect())
        }
        (Type::Map(key, item), Value::Map(map)) => {
            sequence(map.iter().map(|(k, v)| [bytes(program, key, k), bytes(program, item, v)].concat()).collect())
        }
        (Type::Record(fields), Value::Record(values)) => {
            let (ordinary, mut all) = (fields.len() - program.marked_members(ty), Vec::new());
            for (index, ((_, field_type), field)) in fields.iter().zip(values).enumerate() {
                if index < ordinary {
                    all.extend(bytes(program, field_type, field));
                } else if let Some((inner, present)) = payload(program, field_type, field) {
                    let Ending { depth, height, tallest } = Ending::of(program, ty, value);
                    all.extend(if height > tallest { vec![0xFF, !height] } else { vec![0xFF, !tallest, 0, !depth] });
                    all.push(!((index - ordinary) as u8));
                    all.extend(escaped(&bytes(program, inner, present)));
                }
            }
            all
        }
        (_, &Value::Variant(index, _)) => {
            let start = if let Type::Option(_) = ty { vec![index as u8] } else { int_bytes(index as i64) };
            [start, payload(program, ty, value).map_or(Vec::new(), |(ty, it)| bytes(program, ty, it))].concat()
        }
        _ => panic!("{value:?} is no {ty:?}"),
    }
}

fn payload<'a>(program: &'a Program, ty: &'a Type, value: &'a Value) -> Option<(&'a Type, &'a Value)> {
    match (ty, value) {
        (Type::Option(inner), Value::Variant(_, Some(payload))) => Some((inner, payload)),
        (Type::Enum(id), Value::Variant(index, Some(payload))) => {
            Some((program.enums[*id].variants[*index].1.as_ref()?, payload))
        }
        _ => None,
    }
}

fn int_bytes(int: i64) -> Vec<u8> {
    if (0..240).contains(&int) {
        return vec![0x08 + int as u8];
    }
    let magnitude = if int < 0 { -1 - int } else { int };
    let width = (1..8).find(|width| magnitude >> (8 * width) == 0).unwrap_or(8);
    [&[if int < 0 { 0x08 - width } else { 0xF7 + width }], &int.to_be_bytes()[8 - usize::from(width)..]].concat()
}

fn escaped(plain: &[u8]) -> Vec<u8> {
    plain.iter().flat_map(|&byte| if byte < 2 { vec![1, byte + 1] } else { vec![byte] }).chain([0]).collect()
}

/// The records that end where a value's ordinary fields do, from which the tag of a `?` field follows.
#[derive(Clone, Copy, Default)]
struct Ending {
    depth: u8,
    /// Those outside the outermost enum.
    height: u8,
    /// The greatest height inside that enum.
    tallest: u8,
}

impl Ending {
    fn of(program: &Program, ty: &Type, value: &Value) -> Ending {
        if let Type::Record(fields) = ty {
            let ordinary = fields.iter().zip(value.fields()).take(fields.len() - program.marked_members(ty));
            let last = ordinary.rev().find(|((_, ty), _)| !ty.is_empty_record());
            let inner = last.map(|((_, ty), value)| Ending::of(program, ty, value));
            return inner.map_or_else(Ending::default, |it| Ending {
                depth: it.depth + 1,
                height: it.height + 1,
                ..it
            });
        }
        let inner = payload(program, ty, value).map(|(ty, it)| Ending::of(program, ty, it)).unwrap_or_default();
        if let Type::Enum(_) = ty {
            Ending { height: 0, tallest: inner.tallest.max(inner.height), ..inner }
        } else {
            inner
        }
    }
}
