//! Judging a history in which several versions of the program ran.
//!
//! Each run is replayed in its own version. Stored bytes are decoded only in the newest version, whose types have every field,
//! and an older one must then have seen that value less what it does not know. A retired state has a ledger of its own.

use std::collections::BTreeSet;

use becalm_interpret::{Context, Event, Routed, Value};
use becalm_ir::{Op, Program, Segment, StateId, StateKind, Type, VarId};
use becalm_node::TableId;

use super::ledger::Ledger;
use super::rules::Derivable;
use super::wire::Wire;
use super::{Judge, bounds, expiry, lattices, overtaken};
use crate::history::Moment;
use crate::release::Release;
use crate::under_test::state_of;
use crate::{Counts, Violation};

impl<'s> Judge<'s> {
    pub fn under(&self, context: Context<'s>) -> Judge<'s> {
        Judge { context, wire: Wire(context.program), ..self.clone() }
    }

    pub fn is_retired(&self, table: TableId) -> bool {
        state_of(self.context.program, table).is_none()
    }

    /// The newest version that has this state, and its id there.
    pub fn newest_with(&self, table: TableId) -> (Judge<'s>, StateId) {
        let found = self.variant.versions().rev().find_map(|it| Some((it, state_of(&it.program, table)?)));
        let (version, state) = found.expect("a table is a state");
        (self.under(version.context(Release::FIRST)), state)
    }

    /// The state's limit in the latest version that had been served by this moment.
    pub fn limit_at(&self, state: StateId, moment: Moment) -> usize {
        let latest =
            self.timeline.first_served.iter().rfind(|(_, from)| **from <= moment).map_or(0, |(&number, _)| number);
        let table = self.context.program.states[state].table;
        let declared =
            self.variant.versions().skip(latest).find_map(|it| Some(&it.program.states[state_of(&it.program, table)?]));
        match &declared.unwrap_or(&self.context.program.states[state]).kind {
            StateKind::Lattice { limit: Some(limit), .. } => limit.facts,
            _ => usize::MAX,
        }
    }

    /// What this version sees, in the type `ty`, of what the newest would `decode` from a state.
    pub fn view(&self, state: StateId, ty: &Type, decode: impl Fn(&Judge, StateId) -> Option<Value>) -> Option<Value> {
        let (newest, state) = self.newest_with(self.wire.0.states[state].table);
        let value = decode(&newest, state)?;
        if std::ptr::eq(newest.wire.0, self.wire.0) { Some(value) } else { narrowed(&value, ty, self.wire.0) }
    }
}

/// Judges each retired state by the last version that has it. If a rule merges into it, only the ends of its keys are judged.
pub fn check_retired(judge: &Judge, ledger: &mut Ledger, counts: &mut Counts) -> Result<(), Violation> {
    for (&table, ledger) in &mut ledger.retired {
        let ((judge, state), derivable) = (judge.newest_with(table), Derivable::default());
        if judge.context.program.rules.iter().all(|rule| rule.merge.state != state) {
            counts.add("oracle: a key of a retired state was judged", ledger.lattices.len() as u64);
            bounds::check_outcomes(&judge, ledger)?;
            lattices::attribute_rejections(&judge, ledger, &derivable)?;
            lattices::check(&judge, ledger, &derivable)?;
        }
        overtaken::check(&judge, ledger, counts)?;
        expiry::check(&judge, ledger)?;
    }
    Ok(())
}

/// What the update of an event that is at a `fold` sees of a value.
pub fn as_folded_by(event: &Event, value: &Value) -> Value {
    let (program, step) = (event.scope().context.program, event.step().expect("the event is at a step"));
    let Op::Fold { before, .. } = step.op else { panic!("the event is at a fold") };
    narrowed(value, &program.variables[before].ty, program).expect("every live version knows each variant that is made")
}

/// A value without the fields that this type lacks, or `None` if it has a variant that the type lacks.
fn narrowed(value: &Value, ty: &Type, program: &Program) -> Option<Value> {
    let part = |value, ty| narrowed(value, ty, program);
    let variant = |index, payload: Option<Value>| Some(Value::Variant(index, Some(Box::new(payload?))));
    match (value, ty) {
        (Value::Record(values), Type::Record(fields)) => {
            values.iter().zip(fields).map(|(it, (_, ty))| part(it, ty)).collect::<Option<_>>().map(Value::Record)
        }
        (Value::List(items), Type::List(ty)) => {
            items.iter().map(|it| part(it, ty)).collect::<Option<_>>().map(Value::List)
        }
        (Value::Set(items), Type::Set(ty)) => {
            items.iter().map(|it| part(it, ty)).collect::<Option<_>>().map(Value::Set)
        }
        (Value::Map(entries), Type::Map(_, ty)) => {
            entries.iter().map(|(key, it)| Some((key.clone(), part(it, ty)?))).collect::<Option<_>>().map(Value::Map)
        }
        (Value::Variant(index, Some(payload)), Type::Option(ty)) => variant(*index, part(payload, ty)),
        (Value::Variant(index, payload), Type::Enum(id)) => {
            match (payload, &program.enums[*id].variants.get(*index)?.1) {
                (Some(payload), Some(ty)) => variant(*index, part(payload, ty)),
                _ => Some(value.clone()),
            }
        }
        _ => Some(value.clone()),
    }
}

/// The names that lead to each value which a version has found in a request's body or query. A `none` is no value.
pub fn values_found(Context { program, .. }: Context, routed: &Routed) -> BTreeSet<String> {
    let request = &program.requests[routed.request];
    let is_field = |id: VarId| request.claim_of(id).is_none() && !request.path.contains(&Segment::Param(id));
    let fields = request.params.iter().zip(&routed.args).filter(|(id, _)| is_field(**id));
    fields
        .flat_map(|(&id, value)| places(&program.variables[id].name, value, &program.variables[id].ty, program))
        .collect()
}

fn places(place: &str, value: &Value, ty: &Type, program: &Program) -> Vec<String> {
    let parts = match (value, ty) {
        (Value::Variant(_, None), Type::Option(_)) => return Vec::new(),
        (_, Type::Option(item) | Type::List(item) | Type::Set(item)) => {
            value.elements().into_iter().map(|it| (place.to_owned(), it, &**item)).collect()
        }
        (Value::Map(entries), Type::Map(key, item)) => {
            entries.iter().flat_map(|(k, v)| [(place.to_owned(), k, &**key), (place.to_owned(), v, &**item)]).collect()
        }
        (Value::Record(values), Type::Record(fields)) => {
            values.iter().zip(fields).map(|(it, (name, ty))| (format!("{place}.{name}"), it, ty)).collect()
        }
        (Value::Variant(index, Some(payload)), Type::Enum(id)) => {
            let (name, ty) = &program.enums[*id].variants[*index];
            ty.iter().map(|ty| (format!("{place}.{name}"), &**payload, ty)).collect()
        }
        _ => Vec::new(),
    };
    parts.iter().flat_map(|(place, value, ty)| places(place, value, ty, program)).chain([place.to_owned()]).collect()
}
