//! Expressions.

use std::collections::BTreeMap;

use becalm_ir::{BinaryOp, Builtin, Clause, Expr, ExprKind, Pattern, Request, Type, VarId};

use crate::budget::{builtin_cost, comparison_cost, total_size};
use crate::{Context, EVENT_BUDGET, Value};

/// The only ways in which an expression or a step gives no value.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fault {
    Overflow,
    DivisionByZero,
    NegativeAmount,
    OverBudget,
    BadAddress,
    BadCursor,
    /// The event has met a key or an answer that is gone, at a step with no `expired` arm.
    Expired,
}

/// What a gateway gives a request: the values of its parameters `from now` and `from random`, and the secret of its cursors.
#[derive(Clone, Debug, Default)]
pub struct Arrival {
    /// In milliseconds since 1970.
    pub now: i64,
    /// One for each such parameter, in their order.
    pub ids: Vec<String>,
    pub seed: u64,
}

impl Arrival {
    /// With as many new ids as this request needs.
    pub fn new(request: &Request, now: i64, id: impl FnMut() -> String) -> Arrival {
        let steps = request.flow.all_steps().into_iter().flat_map(|step| step.op.expressions());
        let wanted = steps.filter(|it| matches!(it.kind, ExprKind::Builtin(Builtin::Random, _))).count();
        Arrival { now, ids: std::iter::repeat_with(id).take(wanted).collect(), seed: 0 }
    }
}

/// The values of variables. Every binding in a program has a name of its own and no function is recursive, so one
/// flat table serves for blocks and calls alike.
#[derive(Clone, Debug)]
pub struct Scope<'p> {
    pub context: Context<'p>,
    /// What is left of it.
    pub(crate) arrival: Arrival,
    /// What is left of it.
    pub budget: usize,
    /// Whether every expression also costs the size of its value.
    is_strict: bool,
    variables: BTreeMap<VarId, Value>,
}

/// Is shown each combination of values that a comprehension's clauses bind.
type Visitor<'v, 'p> = dyn FnMut(&mut Scope<'p>) -> Result<(), Fault> + 'v;

impl<'p> Scope<'p> {
    pub fn new(context: Context<'p>) -> Scope<'p> {
        Scope {
            context,
            arrival: Arrival::default(),
            budget: EVENT_BUDGET,
            is_strict: false,
            variables: BTreeMap::new(),
        }
    }

    /// One in which nothing is free, so that the budget bounds the time that this interpreter takes, copies and all.
    pub fn strict(context: Context<'p>) -> Scope<'p> {
        Scope { is_strict: true, ..Scope::new(context) }
    }

    pub fn bind(&mut self, name: VarId, value: Value) {
        self.variables.insert(name, value);
    }

    pub fn get(&self, name: VarId) -> Option<&Value> {
        self.variables.get(&name)
    }

    pub fn eval(&mut self, expr: &Expr) -> Result<Value, Fault> {
        let value = self.value_of(expr)?;
        if self.is_strict {
            self.spend(value.size())?;
        }
        Ok(value)
    }

    fn value_of(&mut self, expr: &Expr) -> Result<Value, Fault> {
        Ok(match &expr.kind {
            ExprKind::Bool(bool) => Value::Bool(*bool),
            ExprKind::Int(int) => Value::Int(*int),
            ExprKind::Text(text) => Value::Text(text.clone()),
            ExprKind::Format(parts) => {
                let parts = self.eval_all(parts)?;
                self.spend(total_size(&parts))?;
                Value::Text(parts.iter().map(Value::spelled).collect())
            }
            ExprKind::Var(name) => self.variables[name].clone(),
            ExprKind::Setting(id) => self.context.settings[*id].clone(),
            ExprKind::Field(record, index) => self.eval(record)?.fields()[*index].clone(),
            ExprKind::Record(fields) => Value::Record(self.eval_all(fields)?),
            ExprKind::List(items) => Value::List(items.iter().map(|item| self.keep(item)).collect::<Result<_, _>>()?),
            ExprKind::Variant(index, None) => Value::Variant(*index, None),
            ExprKind::Variant(index, Some(payload)) => Value::Variant(*index, Some(Box::new(self.eval(payload)?))),
            ExprKind::Not(operand) => Value::Bool(!self.eval(operand)?.bool()),
            ExprKind::Negate(operand) => fits(self.eval(operand)?.int().checked_neg())?,
            ExprKind::Binary(op, left, right) => self.binary(*op, left, right)?,
            ExprKind::If(condition, then, otherwise) => {
                let chosen = if self.eval(condition)?.bool() { then } else { otherwise };
                self.eval(chosen)?
            }
            ExprKind::Match(value, arms) => {
                let value = self.eval(value)?;
                let arm = arms.iter().find(|(pattern, _)| self.matches(pattern, &value));
                self.eval(&arm.expect("a match covers every variant").1)?
            }
            ExprKind::Let(name, value, body) => {
                let value = self.eval(value)?;
                self.bind(*name, value);
                self.eval(body)?
            }
            ExprKind::Call(id, args) => {
                let function = &self.context.program.functions[*id];
                self.pass(&function.params, args)?;
                self.turn(Expr::size_of([&function.body]))?;
                self.eval(&function.body)?
            }
            ExprKind::Builtin(which @ (Builtin::Page | Builtin::PageAscending), args) => {
                let values = self.eval_all(args)?;
                self.page(&values, &args[0].ty, *which == Builtin::PageAscending)?
            }
            ExprKind::Builtin(which, args) => {
                let args = self.eval_all(args)?;
                self.spend(builtin_cost(*which, &args))?;
                match (which, &mut self.arrival) {
                    (Builtin::Now, arrival) => Value::Int(arrival.now),
                    (Builtin::Random, Arrival { ids, .. }) => Value::Text(ids.drain(..ids.len().min(1)).collect()),
                    _ => builtin(*which, &args, &expr.ty)?,
                }
            }
            ExprKind::ListOf(item, clauses) => {
                Value::List(self.collect(clauses, Clause::size_of_loop(clauses, &[item]), |scope| scope.keep(item))?)
            }
            ExprKind::MapOf(key, value, clauses) => {
                let mut entries = self.entries(key, value, clauses)?;
                // Of two entries with one key a map keeps the later, which is now the greater.
                entries.sort();
                Value::Map(entries.into_iter().collect())
            }
            ExprKind::TallyOf(key, amount, clauses) => Value::Map(tally(self.entries(key, amount, clauses)?)?),
        })
    }

    fn eval_all(&mut self, exprs: &[Expr]) -> Result<Vec<Value>, Fault> {
        exprs.iter().map(|expr| self.eval(expr)).collect()
    }

    /// Binds parameters. All arguments come first, since one of them may call the same function.
    pub(crate) fn pass(&mut self, params: &[VarId], args: &[Expr]) -> Result<(), Fault> {
        let args = self.eval_all(args)?;
        self.variables.extend(params.iter().copied().zip(args));
        Ok(())
    }

    /// Whether the value fits the pattern, whose name is then bound.
    pub(crate) fn matches(&mut self, pattern: &Pattern, value: &Value) -> bool {
        match (pattern, value) {
            (Pattern::Any, _) => true,
            (Pattern::Variant(wanted, name), Value::Variant(index, payload)) if wanted == index => {
                self.variables.extend(name.zip(payload.as_deref().cloned()));
                true
            }
            _ => false,
        }
    }

    /// One item for each combination of values that the clauses bind.
    pub(crate) fn collect<T>(
        &mut self,
        clauses: &[Clause],
        size: usize,
        mut item: impl FnMut(&mut Scope<'p>) -> Result<T, Fault>,
    ) -> Result<Vec<T>, Fault> {
        let mut items = Vec::new();
        self.visit(clauses, size, &mut |scope| {
            items.push(item(scope)?);
            Ok(())
        })?;
        Ok(items)
    }

    fn entries(&mut self, key: &Expr, value: &Expr, of: &[Clause]) -> Result<Vec<(Value, Value)>, Fault> {
        self.collect(of, Clause::size_of_loop(of, &[key, value]), |scope| Ok((scope.keep(key)?, scope.keep(value)?)))
    }

    /// Goes on for as long as the visitor succeeds. `size` is that of the whole loop.
    fn visit(&mut self, clauses: &[Clause], size: usize, visitor: &mut Visitor<'_, 'p>) -> Result<(), Fault> {
        let Some((clause, rest)) = clauses.split_first() else { return visitor(self) };
        let value = self.eval(clause.input())?;
        match clause {
            Clause::Each(name, _) => value.elements().into_iter().try_for_each(|element| {
                self.turn(size)?;
                self.bind(*name, element.clone());
                self.visit(rest, size, visitor)
            }),
            Clause::EachEntry(key_name, value_name, _) => value.map().iter().try_for_each(|(key, value)| {
                self.turn(size)?;
                self.bind(*key_name, key.clone());
                self.bind(*value_name, value.clone());
                self.visit(rest, size, visitor)
            }),
            Clause::If(_) if value.bool() => self.visit(rest, size, visitor),
            Clause::If(_) => Ok(()),
            Clause::Let(name, _) => {
                self.bind(*name, value);
                self.visit(rest, size, visitor)
            }
        }
    }

    fn binary(&mut self, op: BinaryOp, left: &Expr, right: &Expr) -> Result<Value, Fault> {
        let left = self.eval(left)?;
        match (op, &left) {
            (BinaryOp::And, Value::Bool(false)) | (BinaryOp::Or, Value::Bool(true)) => return Ok(left),
            (BinaryOp::OrElse, Value::Variant(_, Some(payload))) => return Ok((**payload).clone()),
            _ => {}
        }
        let right = self.eval(right)?;
        self.spend(match op {
            BinaryOp::And | BinaryOp::Or | BinaryOp::OrElse => 0,
            BinaryOp::In if matches!(right, Value::List(_)) => right.size(),
            BinaryOp::In => left.size(),
            _ => comparison_cost(&left, &right),
        })?;
        Ok(match op {
            BinaryOp::Divide | BinaryOp::Remainder if right.int() == 0 => return Err(Fault::DivisionByZero),
            BinaryOp::Add => fits(left.int().checked_add(right.int()))?,
            BinaryOp::Subtract => fits(left.int().checked_sub(right.int()))?,
            BinaryOp::Multiply => fits(left.int().checked_mul(right.int()))?,
            BinaryOp::Divide => fits(left.int().checked_div(right.int()))?,
            BinaryOp::Remainder => fits(left.int().checked_rem(right.int()))?,
            BinaryOp::Equal => Value::Bool(left == right),
            BinaryOp::NotEqual => Value::Bool(left != right),
            BinaryOp::Less => Value::Bool(left < right),
            BinaryOp::LessOrEqual => Value::Bool(left <= right),
            BinaryOp::Greater => Value::Bool(left > right),
            BinaryOp::GreaterOrEqual => Value::Bool(left >= right),
            BinaryOp::In => Value::Bool(right.elements().contains(&&left)),
            BinaryOp::And | BinaryOp::Or | BinaryOp::OrElse => right,
        })
    }
}

fn fits(int: Option<i64>) -> Result<Value, Fault> {
    int.map(Value::Int).ok_or(Fault::Overflow)
}

fn add(total: &Value, amount: &Value) -> Result<Value, Fault> {
    fits(total.int().checked_add(amount.int()))
}

/// Adds up the amounts of each key, in order.
pub(crate) fn tally(amounts: Vec<(Value, Value)>) -> Result<BTreeMap<Value, Value>, Fault> {
    let mut totals = BTreeMap::new();
    for (key, amount) in amounts {
        let total = totals.entry(key).or_insert(Value::Int(0));
        *total = add(total, &amount)?;
    }
    Ok(totals)
}

fn builtin(which: Builtin, args: &[Value], result: &Type) -> Result<Value, Fault> {
    let elements = |of: &Value| of.elements().into_iter().cloned().collect::<Vec<_>>().into_iter();
    Ok(match (which, args) {
        (Builtin::Count, [Value::Text(text)]) => Value::Int(text.len() as i64),
        (Builtin::Count, [items]) => Value::Int(items.elements().len() as i64),
        (Builtin::Sum, [items]) => elements(items).try_fold(Value::Int(0), |total, amount| add(&total, &amount))?,
        (Builtin::Max, [items]) => Value::option(elements(items).max()),
        (Builtin::Min, [items]) => Value::option(elements(items).min()),
        (Builtin::Set | Builtin::Keys, [items]) => Value::Set(elements(items).collect()),
        (Builtin::Sorted, [items]) => {
            let mut items: Vec<_> = elements(items).collect();
            items.sort();
            Value::List(items)
        }
        (Builtin::Values, [Value::Map(map)]) => Value::List(map.values().cloned().collect()),
        (Builtin::Get, [Value::Map(map), key]) => Value::option(map.get(key).cloned()),
        (Builtin::Get, [Value::List(items), Value::Int(index)]) => {
            Value::option(usize::try_from(*index).ok().and_then(|index| items.get(index)).cloned())
        }
        (Builtin::Put, [Value::Map(map), key, value]) => {
            let mut map = map.clone();
            map.insert(key.clone(), value.clone());
            Value::Map(map)
        }
        (Builtin::Concat, [Value::List(a), Value::List(b)]) => Value::List([a.as_slice(), b].concat()),
        (Builtin::Concat, [Value::Set(a), Value::Set(b)]) => Value::Set(a | b),
        (Builtin::Tail, [Value::List(items), Value::Int(wanted)]) => {
            let kept = (*wanted).clamp(0, items.len() as i64) as usize;
            Value::List(items[items.len() - kept..].to_vec())
        }
        (Builtin::Escaped, [Value::Text(text)]) => {
            let is_plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-._~".contains(&byte);
            let only_dots = text.trim_matches('.').is_empty();
            let spell =
                |byte| if is_plain(byte) && !only_dots { char::from(byte).into() } else { format!("%{byte:02X}") };
            Value::Text(text.bytes().map(spell).collect())
        }
        (Builtin::Library(function), _) => crate::library::apply(function, args),
        (Builtin::Empty, []) => match result {
            Type::Map(..) => Value::Map(BTreeMap::new()),
            _ => Value::Set([].into()),
        },
        _ => panic!("{which:?} does not take {args:?}"),
    })
}
