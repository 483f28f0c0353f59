//! A second opinion on the resolver: asserts that a program is well typed and well scoped, going only by the comments
//! in `becalm_ir`. It infers nothing, so it is short enough to trust. The fuzzer uses it too.

use becalm_ir::*;

const INT: Type = Type::Int(None);
const TEXT: Type = Type::Text(None);

pub fn assert_well_typed(program: &Program) {
    let scope = |params: &[VarId]| Scope { program, bound: params.to_vec() };
    for function in &program.functions {
        scope(&function.params).expr(&function.body);
    }
    for service in &program.services {
        scope(&service.params).is(&service.url, &TEXT);
        service.headers.iter().for_each(|(_, value)| scope(&service.params).is(value, &TEXT));
        assert!(matches!(scope(&service.params).expr(&service.body), Type::Record(_)));
        for answer in &service.answers {
            answer.condition.iter().for_each(|condition| scope(&[answer.body]).is(condition, &Type::Bool));
            for test in answer.tests() {
                test.condition.iter().for_each(|condition| scope(&[test.body]).is(condition, &Type::Bool));
            }
        }
    }
    for state in &program.states {
        if let StateKind::Ordered { ty, initial } = &state.kind {
            scope(&[]).is(initial, ty);
        }
    }
    for request in &program.requests {
        scope(&request.params).flow(&request.flow);
    }
    for rule in &program.rules {
        let (key, value) = scope(&[]).state(rule.state);
        scope(&[]).with(rule.key, &key).with(rule.name, &value).merge(&rule.merge);
    }
}

#[derive(Clone)]
struct Scope<'a> {
    program: &'a Program,
    bound: Vec<VarId>,
}

impl Scope<'_> {
    fn declared(&self, name: VarId) -> Type {
        self.program.variables[name].ty.erased()
    }

    fn with(&self, name: VarId, ty: &Type) -> Self {
        assert_eq!(self.declared(name), ty.erased());
        assert!(!self.bound.contains(&name), "nothing is bound twice");
        Scope { bound: [&self.bound[..], &[name]].concat(), ..*self }
    }

    /// The types of a state's key and value.
    fn state(&self, id: StateId) -> (Type, Type) {
        let state = &self.program.states[id];
        let value = match &state.kind {
            StateKind::Lattice { lattice, .. } => lattice.value_type(),
            StateKind::Bounded => INT,
            StateKind::Ordered { ty, .. } => ty.clone(),
        };
        (self.program.roles[state.role].key.erased(), value.erased())
    }

    /// The type of the value under a key.
    fn at(&self, state: StateId, key: &Key) -> Type {
        let (key_type, value) = self.state(state);
        self.is(&key.value, &key_type);
        value
    }

    fn flow(&self, flow: &Flow) {
        let mut scope = self.clone();
        for step in &flow.steps {
            let after = scope.op(&step.op);
            for arm in &step.arms {
                let sees_value = matches!((&step.op, &arm.outcome), (Op::Read { .. }, Outcome::Sealed));
                let mut inside = if sees_value { after.clone() } else { scope.clone() };
                inside.bound.extend(arm.binds);
                inside.flow(&arm.flow);
            }
            scope = after;
        }
        scope.end(&flow.end);
    }

    fn end(&self, end: &End) {
        match end {
            End::Reply { body, .. } => drop(self.expr(body)),
            End::Error { detail, .. } => self.is(detail, &TEXT),
            End::Done { .. } => {}
        }
    }

    /// Gives the scope of the next step.
    fn op(&self, op: &Op) -> Self {
        op.deadline().iter().for_each(|deadline| self.is(&deadline.count, &INT));
        let by_key = |key: &Key, value| Type::Map(Box::new(key.value.ty.clone()), Box::new(value));
        match op {
            Op::Early(answer) => self.end(answer),
            Op::Let { name, value } => return self.with(*name, &self.expr(value)),
            Op::Narrow { pattern, value } => return self.pattern(pattern, &self.expr(value)),
            Op::Read { state, key, clauses, name, until, .. } => {
                let value = self.clauses(clauses).at(*state, key);
                let after = self.with(*name, &if clauses.is_empty() { value } else { by_key(key, value) });
                until.iter().for_each(|until| after.is(until, &Type::Bool));
                return after;
            }
            Op::Close { state, key, path, item, identity, manifest, name, .. } => {
                let Lattice::Set(element) = self.leaf(*state, key, path) else { panic!("only a set is closed") };
                let identities = Type::Set(Box::new(self.with(*item, &element).expr(identity)));
                manifest.iter().for_each(|manifest| self.is(manifest, &identities));
                return self.with(*name, &Type::Set(Box::new(element)));
            }
            Op::Seal { state, key, name } => {
                assert!(matches!(self.program.states[*state].kind, StateKind::Lattice { seal_note: Some(_), .. }));
                return self.with(*name, &self.at(*state, key));
            }
            Op::Take { amount, state, key, clauses, name } => {
                assert!(matches!(self.program.states[*state].kind, StateKind::Bounded));
                let inner = self.clauses(clauses);
                inner.is(amount, &inner.at(*state, key));
                return self.with(*name, &by_key(key, INT));
            }
            Op::Fold { state, key, before, after, update } => {
                assert!(matches!(self.program.states[*state].kind, StateKind::Ordered { .. }));
                let ty = self.at(*state, key);
                self.with(*before, &ty).is(update, &ty);
                return self.with(*before, &ty).with(*after, &ty);
            }
            Op::Call { service, args, name } => {
                let service = &self.program.services[*service];
                self.arguments(args, &service.params);
                return self.with(*name, &self.declared(service.answers[0].body));
            }
            Op::If { condition } => self.is(condition, &Type::Bool),
            Op::Merge(merge) => self.merge(merge),
            Op::Erase { role, key, .. } => self.is(&key.value, &self.program.roles[*role].key),
            Op::Once { identity, role, key, .. } => {
                self.all(identity);
                self.is(&key.value, &self.program.roles[*role].key);
            }
            Op::Commit { holds } => drop(self.all(holds.iter().flat_map(|(_, note)| note))),
            Op::Release { holds } => assert!(holds.iter().all(|hold| self.bound.contains(&hold.name))),
        }
        self.clone()
    }

    fn leaf(&self, state: StateId, key: &Key, path: &[PathPart]) -> Lattice {
        self.at(state, key);
        let whole = match &self.program.states[state].kind {
            StateKind::Lattice { lattice, .. } => lattice,
            StateKind::Bounded => &Lattice::Counter,
            StateKind::Ordered { .. } => panic!("an ordered state has no facts"),
        };
        let leaf = path.iter().fold(whole, |lattice, part| match (lattice, part) {
            (Lattice::Record(fields), PathPart::Field(index)) => &fields[*index].1,
            (Lattice::Map(ty, inner), PathPart::Entry(key)) if self.expr(key) == ty.erased() => inner,
            other => panic!("no such part: {other:?}"),
        });
        leaf.clone()
    }

    fn merge(&self, merge: &Merge) {
        let scope = self.clauses(&merge.clauses);
        match (scope.leaf(merge.state, &merge.key, &merge.path), &scope.all(&merge.identity)[..]) {
            (Lattice::Set(ty) | Lattice::Max(ty) | Lattice::Min(ty), []) => scope.is(&merge.value, &ty),
            (Lattice::Flag, []) => scope.is(&merge.value, &Type::Bool),
            (Lattice::Counter, _) => scope.is(&merge.value, &INT),
            other => panic!("cannot merge into {other:?}"),
        }
    }

    fn clauses(&self, clauses: &[Clause]) -> Self {
        clauses.iter().fold(self.clone(), |scope, clause| {
            let (Clause::Each(_, it) | Clause::EachEntry(_, _, it) | Clause::If(it) | Clause::Let(_, it)) = clause;
            match (clause, scope.expr(it)) {
                (Clause::Each(name, _), Type::List(ty) | Type::Set(ty) | Type::Option(ty)) => scope.with(*name, &ty),
                (Clause::EachEntry(key, value, _), Type::Map(k, v)) => scope.with(*key, &k).with(*value, &v),
                (Clause::If(_), Type::Bool) => scope,
                (Clause::Let(name, _), ty) => scope.with(*name, &ty),
                other => panic!("ill-typed clause: {other:?}"),
            }
        })
    }

    fn payloads(&self, ty: &Type) -> Vec<Option<Type>> {
        match ty {
            Type::Option(item) => vec![None, Some(item.erased())],
            Type::Enum(id) => {
                self.program.enums[*id].variants.iter().map(|(_, ty)| ty.as_ref().map(Type::erased)).collect()
            }
            _ => panic!("{ty:?} has no variants"),
        }
    }

    fn pattern(&self, pattern: &Pattern, ty: &Type) -> Self {
        match (pattern, self.payloads(ty)) {
            (Pattern::Variant(index, Some(name)), payloads) => self.with(*name, payloads[*index].as_ref().unwrap()),
            _ => self.clone(),
        }
    }

    fn is(&self, expr: &Expr, ty: &Type) {
        assert_eq!(self.expr(expr), ty.erased(), "at {:?}", expr.span);
    }

    fn all<'e>(&self, exprs: impl IntoIterator<Item = &'e Expr>) -> Vec<Type> {
        exprs.into_iter().map(|expr| self.expr(expr)).collect()
    }

    fn arguments(&self, args: &[Expr], params: &[VarId]) {
        assert_eq!(self.all(args), params.iter().map(|param| self.declared(*param)).collect::<Vec<_>>());
    }

    /// Asserts that the expression has the type that it claims, and gives that.
    fn expr(&self, expr: &Expr) -> Type {
        let ty = &expr.ty;
        let holds = match (&expr.kind, ty) {
            (ExprKind::Bool(_), Type::Bool) | (ExprKind::Int(_), &INT) | (ExprKind::Text(_), &TEXT) => true,
            (ExprKind::Format(parts), &TEXT) => self.all(parts).iter().all(|ty| [TEXT, INT, Type::Bool].contains(ty)),
            (ExprKind::Var(name), _) => self.bound.contains(name) && self.declared(*name) == *ty,
            (ExprKind::Setting(id), _) => self.program.settings[*id].ty.erased() == *ty && *ty != Type::Secret,
            (ExprKind::Field(of, index), _) => matches!(self.expr(of), Type::Record(fields) if fields[*index].1 == *ty),
            (ExprKind::Record(values), Type::Record(fields)) => {
                self.all(values).iter().eq(fields.iter().map(|it| &it.1))
            }
            (ExprKind::List(items), Type::List(item)) => self.all(items).iter().all(|ty| *ty == **item),
            (ExprKind::Variant(index, payload), _) => self.payloads(ty)[*index] == self.all(payload.as_deref()).pop(),
            (ExprKind::Not(inner), Type::Bool) | (ExprKind::Negate(inner), &INT) => self.expr(inner) == *ty,
            (ExprKind::Binary(op, left, right), _) => binary(*op, self.expr(left), self.expr(right), ty),
            (ExprKind::If(test, yes, no), _) => self.all([&**test, yes, no]) == [Type::Bool, ty.clone(), ty.clone()],
            (ExprKind::Match(value, arms), _) => {
                let of = self.expr(value);
                let fits = |index, pattern: &Pattern| !matches!(pattern, Pattern::Variant(other, _) if *other != index);
                (0..self.payloads(&of).len()).all(|index| arms.iter().any(|(pattern, _)| fits(index, pattern)))
                    && arms.iter().all(|(pattern, body)| self.pattern(pattern, &of).expr(body) == *ty)
            }
            (ExprKind::Let(name, value, body), _) => self.with(*name, &self.expr(value)).expr(body) == *ty,
            (ExprKind::Call(id, args), _) => {
                self.arguments(args, &self.program.functions[*id].params);
                self.program.functions[*id].body.ty == *ty
            }
            (ExprKind::Builtin(function, args), _) => builtin(*function, &self.all(args), ty),
            (ExprKind::ListOf(item, clauses), Type::List(ty)) => self.clauses(clauses).expr(item) == **ty,
            (ExprKind::TallyOf(..), Type::Map(_, amount)) if **amount != INT => false,
            (ExprKind::MapOf(key, value, clauses) | ExprKind::TallyOf(key, value, clauses), Type::Map(k, v)) => {
                self.clauses(clauses).all([&**key, value]).iter().eq([&**k, v])
            }
            _ => false,
        };
        assert!(holds && *ty == ty.erased(), "ill typed: {expr:?}");
        ty.clone()
    }
}

fn binary(op: BinaryOp, left: Type, right: Type, result: &Type) -> bool {
    use BinaryOp::*;
    match op {
        Add | Subtract | Multiply | Divide | Remainder => [&left, &right, result] == [&INT; 3],
        And | Or => [&left, &right, result] == [&Type::Bool; 3],
        Equal | NotEqual | Less | LessOrEqual | Greater | GreaterOrEqual => left == right && *result == Type::Bool,
        In => matches!((right, result), (Type::List(it) | Type::Set(it) | Type::Map(it, _), Type::Bool) if *it == left),
        OrElse => right == *result && left == Type::Option(Box::new(right)),
    }
}

fn builtin(function: Builtin, args: &[Type], result: &Type) -> bool {
    use Type::{List, Map, Set};
    match (function, args, result) {
        (Builtin::Count, [List(_) | Set(_) | Map(..) | Type::Text(_)], &INT)
        | (Builtin::Empty, [], Set(_) | Map(..)) => true,
        (Builtin::Escaped, [TEXT], &TEXT) | (Builtin::Now, [], &INT) | (Builtin::Random, [TEXT, ..], &TEXT) => true,
        (Builtin::Library(function), ..) => {
            let (_, params, gives) = function.signature();
            params.iter().map(|it| &it.1).eq(args) && gives == *result
        }
        (Builtin::Page | Builtin::PageAscending, [Set(item) | Map(item, _), cursor, INT], Type::Record(fields)) => {
            *cursor == Type::Option(Box::new(TEXT)) && fields.iter().map(|it| &it.1).eq([&List(item.clone()), cursor])
        }
        (Builtin::Sum, [List(item) | Set(item)], &INT) => **item == INT,
        (Builtin::Max | Builtin::Min, [List(from) | Set(from)], Type::Option(to))
        | (Builtin::Set, [List(from) | Set(from)], Set(to))
        | (Builtin::Sorted, [List(from) | Set(from)], List(to))
        | (Builtin::Keys, [Map(from, _)], Set(to))
        | (Builtin::Values, [Map(_, from)], List(to))
        | (Builtin::Get, [List(from), INT], Type::Option(to))
        | (Builtin::Tail, [List(from), INT], List(to)) => from == to,
        (Builtin::Get, [Map(k, v), key], Type::Option(to)) => **k == *key && v == to,
        (Builtin::Put, [map, key, value], Map(k, v)) => map == result && **k == *key && **v == *value,
        (Builtin::Concat, [left, right], List(_) | Set(_)) => left == result && right == result,
        _ => false,
    }
}
