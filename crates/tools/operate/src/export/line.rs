//! Turns what a read gives for one key into a line of JSON. `becalm_data::lattice` says how a lattice is spelled as facts.

use becalm_interpret::Value;
use becalm_ir::{Lattice, Program, State, StateKind, Type};
use becalm_node::{Fact, Facts, Outcome};
use serde_json::Value as Json;

use crate::key::{int, value, whole};

/// `{"key":…,"value":…}`, and `"sealed":…` with the note of a sealed key, or `null` if that is lost.
/// `None` unless the bytes are of the state's types.
pub fn line(program: &Program, state: &State, key: &[u8], outcome: &Outcome) -> Option<String> {
    let ((value, note), ty) = (value_and_note(program, state, outcome)?, &program.roles[state.role].key);
    let (key, sealed) =
        (whole(program, ty, key)?.to_json(ty, program), note.map(|note| format!(r#","sealed":{note}"#)));
    Some(format!(r#"{{"key":{key},"value":{value}{}}}"#, sealed.unwrap_or_default()))
}

/// The `value` and any `sealed` of a [`line`].
pub fn value_and_note(program: &Program, state: &State, outcome: &Outcome) -> Option<(Json, Option<Json>)> {
    let json = |ty: &Type, bytes: &[u8]| Some(whole(program, ty, bytes)?.to_json(ty, program));
    let of_facts = |lattice: &Lattice, facts: &Facts| {
        Some(read(program, lattice, &Vec::from_iter(facts.iter()))?.to_json(&lattice.value_type(), program))
    };
    Some(match (&state.kind, outcome) {
        (StateKind::Lattice { lattice, .. }, Outcome::Facts(facts)) => (of_facts(lattice, facts.first()?)?, None),
        (StateKind::Lattice { lattice, seal_note: Some(note), .. }, Outcome::Final { facts, payload }) => {
            (of_facts(lattice, facts)?, Some(json(note, payload)?))
        }
        (StateKind::Lattice { lattice, .. }, Outcome::NoteLost(facts)) => (of_facts(lattice, facts)?, Some(Json::Null)),
        (StateKind::Bounded, Outcome::Units(units)) => ((*units.first()?).into(), None),
        (StateKind::Ordered { ty, .. }, Outcome::Values(values)) => (json(ty, values.first()?.as_ref()?)?, None),
        _ => return None,
    })
}

/// The value of a lattice that has these facts, whose paths are sorted and have lost the prefix that leads to it.
fn read(program: &Program, lattice: &Lattice, facts: &[Fact]) -> Option<Value> {
    Some(match lattice {
        Lattice::Set(item) => {
            Value::Set(facts.iter().map(|(path, _)| whole(program, item, path)).collect::<Option<_>>()?)
        }
        Lattice::Max(item) | Lattice::Min(item) => Value::option(match facts.first() {
            Some((_, bytes)) if matches!(lattice, Lattice::Max(_)) => Some(whole(program, item, bytes)?),
            Some((_, bytes)) => Some(whole(program, item, &Vec::from_iter(bytes.iter().map(|byte| !byte)))?),
            None => None,
        }),
        Lattice::Flag => Value::Bool(!facts.is_empty()),
        Lattice::Counter => {
            Value::Int(facts.iter().try_fold(0, |sum: i64, &(mut path, _)| Some(sum.saturating_add(int(&mut path)?)))?)
        }
        Lattice::Map(key, inner) => {
            let entry = |(key, facts): (Value, Vec<Fact>)| Some((key, read(program, inner, &facts)?));
            Value::Map(branches(program, key, facts)?.into_iter().map(entry).collect::<Option<_>>()?)
        }
        Lattice::Record(fields) => {
            let mut branches = branches(program, &Type::Int(None), facts)?.into_iter().peekable();
            let field = |((_, inner), index): (&(String, Lattice), i64)| {
                read(
                    program,
                    inner,
                    &branches.next_if(|it| it.0 == Value::Int(index)).map(|it| it.1).unwrap_or_default(),
                )
            };
            let values = fields.iter().zip(0..).map(field).collect::<Option<_>>()?;
            branches.next().is_none().then_some(Value::Record(values))?
        }
    })
}

/// Groups facts by the value with which their paths begin, and takes that off.
fn branches<'a>(program: &Program, ty: &Type, facts: &[Fact<'a>]) -> Option<Vec<(Value, Vec<Fact<'a>>)>> {
    let mut branches = Vec::<(Value, Vec<Fact>)>::new();
    for &(mut path, bytes) in facts {
        let key = value(program, ty, &mut path)?;
        match branches.last_mut().filter(|last| last.0 == key) {
            Some(last) => last.1.push((path, bytes)),
            None => branches.push((key, vec![(path, bytes)])),
        }
    }
    Some(branches)
}
