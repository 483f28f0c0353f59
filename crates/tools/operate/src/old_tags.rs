//! Finds the keys whose values have the tags of formats 20 and 21, where those differ from today's. It only reads.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use becalm_data::optional::Tags;
use becalm_ir::{Lattice, Program, State, StateKind, Type};
use becalm_node::{Fact, Facts, Outcome};

use crate::admin::Admin;
use crate::export::{END_OF_EXPORT, Export};
use crate::key::{int, value, whole, write};

const PATIENCE: Duration = Duration::from_secs(20);

/// Calls `found` with each such key of the state. `program` must be the newest that the nodes carry.
pub fn scan(admin: &Admin, program: &Program, state: &State, mut found: impl FnMut(serde_json::Value)) -> Result<()> {
    let (mut export, mut from) = (Export::of(admin, state.table), 0);
    let key_type = &program.roles[state.role].key;
    while from < END_OF_EXPORT {
        let mut page = export.page(from, PATIENCE, || Ok(admin.cluster.clone()))?.context("the shards have changed")?;
        let may_be_erased = page.take_held_mark();
        for (key, outcome) in &page.keys {
            let key = whole(program, key_type, key).context("a key is not of its type")?.to_json(key_type, program);
            let key = if may_be_erased { "a key of a held shard".into() } else { key };
            ensure!(*outcome != Outcome::Busy, "`{}[{key}]` is frozen: see `becalm status`", state.name);
            let has_old_tags = has_old_tags(program, state, outcome);
            if has_old_tags.with_context(|| format!("`{}[{key}]` is not of its type", state.name))? {
                found(key);
            }
        }
        from = page.end;
    }
    Ok(())
}

/// `None` unless the bytes are of the state's types.
fn has_old_tags(program: &Program, state: &State, outcome: &Outcome) -> Option<bool> {
    let any =
        |lattice, facts: &Facts| facts.iter().try_fold(false, |any, it| Some(any | is_old(program, lattice, it)?));
    match (&state.kind, outcome) {
        (StateKind::Lattice { lattice, .. }, Outcome::Facts(facts)) => any(lattice, facts.first()?),
        (StateKind::Lattice { lattice, .. }, Outcome::NoteLost(facts)) => any(lattice, facts),
        (StateKind::Lattice { lattice, seal_note: Some(note), .. }, Outcome::Final { facts, payload }) => {
            Some(any(lattice, facts)? || differs(program, note, Tags::OfValue, payload)?)
        }
        (StateKind::Ordered { ty, .. }, Outcome::Values(values)) => {
            differs(program, ty, Tags::OfValue, values.first()?.as_ref()?)
        }
        _ => None,
    }
}

fn is_old(program: &Program, lattice: &Lattice, (mut path, bytes): Fact) -> Option<bool> {
    let inner = match lattice {
        Lattice::Set(item) => return differs(program, item, Tags::OfValue, path),
        Lattice::Max(item) => return differs(program, item, Tags::OfMax, bytes),
        Lattice::Min(_) | Lattice::Flag | Lattice::Counter => return Some(false),
        Lattice::Map(key, inner) => value(program, key, &mut path).map(|_| &**inner)?,
        Lattice::Record(fields) => &fields.get(usize::try_from(int(&mut path)?).ok()?)?.1,
    };
    is_old(program, inner, (path, bytes))
}

/// Whether the value with these bytes would be written otherwise now.
fn differs(program: &Program, ty: &Type, tags: Tags, bytes: &[u8]) -> Option<bool> {
    let mut present = Vec::new();
    write(program, tags, ty, &whole(program, ty, bytes)?, &mut present);
    Some(present != bytes)
}

#[test]
fn a_short_tag_is_old_only_on_a_field_after_a_payload() {
    let text = "enum Method { cash, card({ last4: Int, holder?: Text }) }
        type Payment = { method: Method, payer?: Text, note?: Text }
        role Shop by shop: Int, replicas 3
        state till at Shop: { open: Flag, payments: Map<Int, Set<Payment>> }";
    let program = becalm_resolve::resolve(text).unwrap();
    let is_listed = |payment: &[u8], tag: &[u8]| {
        let path = [&[9, 8], payment, tag, b"n\x01\x01\0"].concat();
        has_old_tags(&program, &program.states[0], &Outcome::Facts([Facts::one(&path, &[])].into()))
    };
    let (cash, card) = (&[8], &[9, 9]);
    assert_eq!(is_listed(card, &[0xFF, 0xFE, 0xFE]), Some(true));
    assert_eq!(is_listed(card, &[0xFF, 0xFE, 0, 0xFD, 0xFE]), Some(false));
    assert_eq!(is_listed(card, &[0xFF, 0xFE, 0xFF]), Some(false));
    assert_eq!(is_listed(cash, &[0xFF, 0xFE, 0xFE]), Some(false));
}
