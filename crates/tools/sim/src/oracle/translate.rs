//! Operations and outcomes, from the runtime's terms into the reference's.

use std::collections::{BTreeMap, BTreeSet};

use becalm_interpret::{self as reference, Action, Answer, ExternalCall, Facts, Held, Leaf, Value};
use becalm_ir::{self as ir, StateId, StateKind};
use becalm_node::{Bytes, Call, Op, Outcome, Reply, TableId, Verdict};
use serde_json::Value as Json;

use super::Judge;
use super::wire::FactMap;

impl Judge<'_> {
    /// The state that the runtime knows by this id.
    pub fn state(&self, table: TableId) -> StateId {
        self.context.program.states.iter().position(|state| state.table == table).expect("a table is a state")
    }

    /// Whether the operation is the action that the reference asks for at this step.
    pub fn is_same_operation(&self, step: &ir::Step, action: &Action, op: &Op) -> bool {
        let wire = self.wire;
        let is = |state: &StateId, table: &TableId| *state == self.state(*table);
        match (action, op, &step.op) {
            (Action::Merge { state, facts }, Op::Merge { table, writes }, ir::Op::Merge(merge)) => {
                let expected =
                    facts.iter().map(|(key, facts)| (wire.key(*state, key), wire.encode_facts(merge, facts)));
                let given: BTreeMap<_, _> =
                    writes.iter().map(|(key, facts)| (key.0.clone(), FactMap::from(facts))).collect();
                is(state, table) && given.len() == writes.len() && given == expected.collect()
            }
            (Action::Merge { state, facts }, Op::Increment { table, increments }, ir::Op::Merge(merge)) => {
                let given = increments.iter().map(|it| (it.key.0.clone(), it.identity.0.clone(), it.amount));
                is(state, table) && self.increments(merge, facts) == given.collect()
            }
            (
                Action::Read { state, keys },
                Op::Read { table, keys: given, may_give_up } | Op::LeaderRead { table, keys: given, may_give_up },
                _,
            ) => {
                let same_keys = keys.iter().map(|key| wire.key(*state, key)).eq(given.iter().map(|key| key.0.clone()));
                is(state, table) && same_keys && *may_give_up == step.arm(&ir::Outcome::Unavailable).is_some()
            }
            (
                Action::Once { role, key, identity },
                Op::Once { role: given_role, key: given_key, identity: given_identity, .. },
                ir::Op::Once { identity: parts, .. },
            ) => {
                let identity: Vec<_> =
                    identity.iter().zip(parts).flat_map(|(it, part)| wire.identity(it, &part.ty)).collect();
                let key = wire.encode(key, &wire.0.roles[*role].key);
                *role == usize::from(*given_role) && key == given_key.0 && identity == given_identity.0
            }
            (Action::Seal { state, key }, Op::Seal { table, key: given }, _)
            | (Action::Fold { state, key }, Op::Fold { table, key: given, .. }, _) => {
                is(state, table) && wire.key(*state, key) == given.0
            }
            (Action::Erase { role, key }, Op::Erase { role: given_role, key: given_key, tables }, _) => {
                *role == usize::from(*given_role)
                    && wire.encode(key, &wire.0.roles[*role].key) == given_key.0
                    && wire.0.erased_states(*role).eq(tables.iter().map(|&table| self.state(table)))
            }
            (Action::Early(answer), Op::EarlyAnswer(reply), _) => is_same_answer(answer, reply, true),
            (Action::Take { state, amounts }, Op::Take { table, amounts: given }, _) => {
                let expected = amounts.iter().map(|(key, amount)| (Bytes(wire.key(*state, key)), *amount as u64));
                is(state, table) && expected.eq(given.iter().cloned())
            }
            (Action::Call(expected), Op::Call { call, retry_seconds, .. }, _) => {
                is_same_call(expected, call) && *retry_seconds == wire.0.services[expected.service].retry_seconds
            }
            (Action::Commit(_) | Action::Release(_), Op::Settle { holds }, _) => {
                holds.len() == self.verdicts(action).len() && self.verdicts(action) == holds.iter().cloned().collect()
            }
            _ => false,
        }
    }

    fn increments(&self, merge: &ir::Merge, facts: &BTreeMap<Value, Facts>) -> BTreeSet<(Vec<u8>, Vec<u8>, u64)> {
        let each = facts.iter().flat_map(|(key, facts)| facts.iter().map(move |fact| (key, &fact.leaf)));
        each.filter_map(|(key, leaf)| match (leaf, &merge.identity) {
            (Leaf::Increment { identity, amount }, Some(expression)) => {
                Some((self.wire.key(merge.state, key), self.wire.identity(identity, &expression.ty), *amount as u64))
            }
            _ => None,
        })
        .collect()
    }

    fn verdicts(&self, action: &Action) -> BTreeMap<becalm_node::StepId, Verdict> {
        let step = |(Held::Key { step, .. } | Held::Units { step, .. }): &Held| *step;
        let commit = |(held, payload): &(Held, Option<Value>)| {
            let payload = match (held, payload) {
                (Held::Key { state, .. }, Some(payload)) => {
                    self.note_type(*state).map(|ty| self.wire.encode(payload, ty))
                }
                _ => None,
            };
            (step(held), Verdict::Commit { payload: payload.unwrap_or_default().into() })
        };
        match action {
            Action::Commit(holds) => holds.iter().map(commit).collect(),
            Action::Release(holds) => holds.iter().map(|held| (step(held), Verdict::Release)).collect(),
            _ => BTreeMap::new(),
        }
    }

    fn note_type(&self, state: StateId) -> Option<&ir::Type> {
        match &self.wire.0.states[state].kind {
            StateKind::Lattice { seal_note, .. } => seal_note.as_ref(),
            _ => None,
        }
    }

    /// `None` if the outcome is not well formed, or is not one that such an action has.
    pub fn outcome(&self, action: &Action, outcome: &Outcome) -> Option<reference::Outcome> {
        let wire = self.wire;
        let contents = |state, facts| {
            self.view(state, &wire.lattice(state).value_type(), |newest, state| {
                Some(newest.wire.decode_facts(state, &FactMap::from(facts))?.value(newest.wire.lattice(state)))
            })
        };
        let by_key = |keys: &BTreeSet<Value>, values: Vec<Option<Value>>| {
            let values = values.into_iter().collect::<Option<Vec<_>>>().filter(|values| values.len() == keys.len())?;
            Some(reference::Outcome::Values(keys.iter().cloned().zip(values).collect()))
        };
        Some(match (action, outcome) {
            (_, Outcome::Done) => reference::Outcome::Done,
            (_, Outcome::Sealed) => reference::Outcome::Sealed,
            (_, Outcome::Full) => reference::Outcome::Full,
            (_, Outcome::Late) => reference::Outcome::Late,
            (_, Outcome::Busy) => reference::Outcome::Busy,
            (_, Outcome::Expired) => reference::Outcome::Expired,
            (_, Outcome::Unavailable) => reference::Outcome::Unavailable,
            (Action::Read { state, keys }, Outcome::Facts(all)) => {
                by_key(keys, all.iter().map(|facts| contents(*state, facts)).collect())?
            }
            (Action::Read { keys, .. }, Outcome::Units(all)) => {
                by_key(keys, all.iter().map(|units| Some(Value::Int(*units))).collect())?
            }
            (Action::Read { state, keys }, Outcome::Values(all)) => {
                by_key(keys, all.iter().map(|stored| self.ordered(*state, stored.as_ref())).collect())?
            }
            (Action::Read { state, .. }, Outcome::Final { facts, payload }) => {
                let payload = self
                    .view(*state, self.note_type(*state)?, |it, state| it.wire.decode(payload, it.note_type(state)?))?;
                reference::Outcome::Final { contents: contents(*state, facts)?, note: payload }
            }
            (Action::Seal { state, .. }, Outcome::SealedValue(facts)) => {
                reference::Outcome::Value(contents(*state, facts)?)
            }
            (Action::Take { state, amounts }, Outcome::Short(keys)) if !keys.is_empty() => {
                let asked = |key: &Bytes| wire.decode(key, wire.key_type(*state)).filter(|it| amounts.contains_key(it));
                reference::Outcome::Short(keys.iter().map(asked).collect::<Option<_>>()?)
            }
            (Action::Fold { state, .. }, Outcome::Folded { before, .. }) => {
                reference::Outcome::Value(self.ordered(*state, before.as_ref())?)
            }
            (Action::Call(call), Outcome::Response { status, body }) => match translation(body) {
                Some((name, json)) => {
                    let answer = wire.0.services[call.service].answers.iter().find(|it| it.name == name)?;
                    let ty = &wire.0.variables[answer.body].ty;
                    let body = Value::from_json(reference::JsonText::parse(json).ok()?, ty, wire.0).ok()?;
                    reference::Outcome::Answered { name: name.into(), body }
                }
                None => call.outcome(self.context, *status, body)?,
            },
            (Action::Once { .. }, Outcome::Answer(reply)) => {
                let body = serde_json::from_slice(&reply.body).ok()?;
                reference::Outcome::Repeat(Answer {
                    status: reply.status,
                    body,
                    denies_effects: reply.denies_effects(),
                })
            }
            _ => return None,
        })
    }

    /// The value of an ordered state, from what is stored for it.
    pub fn ordered(&self, state: StateId, stored: Option<&Bytes>) -> Option<Value> {
        let Some(bytes) = stored else { return self.ordered_type(state).map(|_| self.initial(state)) };
        self.view(state, self.ordered_type(state)?, |it, state| it.wire.decode(bytes, it.ordered_type(state)?))
    }

    pub fn ordered_type(&self, state: StateId) -> Option<&ir::Type> {
        if let StateKind::Ordered { ty, .. } = &self.wire.0.states[state].kind { Some(ty) } else { None }
    }
}

/// The answer's name and its JSON, if a response was logged as those, as it is when it fits a `later` answer.
pub fn translation(body: &[u8]) -> Option<(&str, &[u8])> {
    let mut parts = body.strip_prefix(&[0xFE])?.splitn(2, |&byte| byte == 0xFE);
    Some((str::from_utf8(parts.next()?).ok()?, parts.next()?))
}

fn is_same_call(expected: &ExternalCall, call: &Call) -> bool {
    let same_body = match expected.content_type {
        "application/json" => {
            serde_json::from_slice::<Json>(&call.body).ok() == serde_json::from_str(&expected.body).ok()
        }
        _ => form_urlencoded::parse(&call.body).eq(form_urlencoded::parse(expected.body.as_bytes())),
    };
    let (mut headers, lines) = (Vec::new(), expected.headers.iter().map(|(name, it)| format!("{name}: {it}\r\n")));
    call.write_headers(&mut headers);
    same_body
        && (call.method, &call.url, call.content_type) == (expected.method.name(), &expected.url, expected.content_type)
        && headers == String::from_iter(lines).as_bytes()
}

/// Where the language words a problem and not the program, the `detail` is free.
pub fn is_same_answer(expected: &Answer, reply: &Reply, worded_by_program: bool) -> bool {
    let same =
        |body: Json| if worded_by_program { body == expected.body } else { body["code"] == expected.body["code"] };
    reply.status == expected.status && serde_json::from_slice(&reply.body).is_ok_and(same)
}
