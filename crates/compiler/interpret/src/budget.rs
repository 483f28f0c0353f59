//! What an event may spend, as "The budget" in `docs/language.md` defines it.

use std::collections::BTreeSet;

use becalm_ir::{Builtin, Expr};

use crate::{Fault, Scope, Value};

pub const EVENT_BUDGET: usize = 8 * 1024 * 1024;
/// The budget for one round of a rule.
pub const RULE_BUDGET: usize = 128 * 1024 * 1024;

impl Value {
    pub fn size(&self) -> usize {
        32 + match self {
            Value::Bool(_) | Value::Int(_) => 0,
            Value::Text(text) => text.len(),
            Value::List(parts) | Value::Record(parts) => total_size(parts),
            Value::Set(items) => total_size(items),
            Value::Map(map) => total_size(map.keys()) + total_size(map.values()),
            Value::Variant(_, payload) => total_size(payload.as_deref()),
        }
    }
}

pub(crate) fn total_size<'v>(values: impl IntoIterator<Item = &'v Value>) -> usize {
    values.into_iter().map(Value::size).sum()
}

/// Checks the size of what a read of several keys returns.
pub(crate) fn gathered(values: Value) -> Result<Value, Fault> {
    if values.size() > 2 * 1024 * 1024 { Err(Fault::OverBudget) } else { Ok(values) }
}

pub(crate) fn builtin_cost(which: Builtin, args: &[Value]) -> usize {
    match which {
        Builtin::Count => 0,
        Builtin::Get => args[1].size(),
        Builtin::Library(function) => total_size(args) + crate::library::extra_cost(function, args),
        _ => total_size(args),
    }
}

pub(crate) fn comparison_cost(left: &Value, right: &Value) -> usize {
    if matches!(left, Value::Int(_) | Value::Bool(_)) { 0 } else { left.size().min(right.size()) }
}

impl Scope<'_> {
    pub(crate) fn spend(&mut self, cost: usize) -> Result<(), Fault> {
        let left = self.budget.checked_sub(cost);
        self.budget = left.unwrap_or(0);
        left.map(drop).ok_or(Fault::OverBudget)
    }

    /// Pays for a call of a function, or a turn of a loop, that has this many names, literals and operations.
    pub(crate) fn turn(&mut self, size: usize) -> Result<(), Fault> {
        self.spend(size.max(32))
    }

    /// Evaluates something that is put into a collection.
    pub(crate) fn keep(&mut self, expr: &Expr) -> Result<Value, Fault> {
        let value = self.eval(expr)?;
        self.spend(value.size()).map(|()| value)
    }

    /// Evaluates something that leaves the event.
    pub(crate) fn send(&mut self, expr: &Expr) -> Result<Value, Fault> {
        let value = self.eval(expr)?;
        self.spend(4 * value.size()).map(|()| value)
    }

    /// Like [`Scope::send`], for the body of a reply.
    pub(crate) fn reply(&mut self, body: &Expr) -> Result<Value, Fault> {
        let read = self.context.program.free_in_reply(body);
        let free: usize = read.into_iter().filter_map(|it| self.get(it)).map(Value::size).sum();
        let value = self.eval(body)?;
        self.spend(4 * value.size().saturating_sub(free)).map(|()| value)
    }

    /// Pays for the event's values that these expressions will use, as for values that leave the event.
    pub(crate) fn send_values_for(&mut self, expressions: &[&Expr]) -> Result<(), Fault> {
        let used: BTreeSet<_> = expressions.iter().flat_map(|expr| expr.variables()).collect();
        self.spend(4 * total_size(used.into_iter().filter_map(|name| self.get(name))))
    }
}
