//! Calls of the program's functions and of the built-in ones.

use super::collection::element;
use super::{INT, Typed};
use crate::names::Kind;
use crate::{Resolved, Resolver, listed};
use becalm_ir::{Builtin, Expr, ExprKind, Library, Span, Type, VarId};
use becalm_syntax::Diagnostic;
use becalm_syntax::ast::{self, Name};

/// Each with the names of its parameters.
const BUILTINS: [(&str, Builtin, &[&str]); 12] = [
    ("count", Builtin::Count, &["xs"]),
    ("sum", Builtin::Sum, &["xs"]),
    ("max", Builtin::Max, &["xs"]),
    ("min", Builtin::Min, &["xs"]),
    ("set", Builtin::Set, &["xs"]),
    ("sorted", Builtin::Sorted, &["xs"]),
    ("keys", Builtin::Keys, &["map"]),
    ("values", Builtin::Values, &["map"]),
    ("get", Builtin::Get, &["xs", "key"]),
    ("put", Builtin::Put, &["map", "key", "value"]),
    ("concat", Builtin::Concat, &["xs", "ys"]),
    ("tail", Builtin::Tail, &["list", "n"]),
];

const PAGES: [(&str, Builtin); 2] = [("page", Builtin::Page), ("page_ascending", Builtin::PageAscending)];

pub(crate) fn is_builtin(name: &str) -> bool {
    BUILTINS.iter().any(|(builtin, ..)| *builtin == name)
}

/// What to write for a function that other languages have.
fn instead_of(name: &str) -> Option<&'static str> {
    Some(match name {
        "len" | "length" | "size" => "write `count(xs)`",
        "drop" | "skip" => "write `tail(xs, count(xs) - n)`",
        "filter" | "map" | "remove" => "use a comprehension, such as `[k => v for k, v in map if k != key]`",
        "now" | "random" | "uuid" => "give the request a parameter `at: Int from now`, or `id: Text from random`",
        _ => return None,
    })
}

impl Resolver {
    pub(super) fn call(
        &mut self,
        of: Option<&Name>,
        name: &Name,
        args: &[ast::Expr],
        expected: Option<&Type>,
        span: Span,
    ) -> Resolved<Typed> {
        if let Some(of) = of {
            if self.names.variable(&of.text).is_none() {
                return self.variant(Some(of), name, args, None);
            }
            let error = Diagnostic::new("values have no methods", name.span, "");
            return self.fail(error.hint(format!("write `{}({})`", name.text, of.text)));
        }
        if self.names.item(Kind::Function, &name.text).is_some() {
            return self.function_call(name, args, span);
        }
        if let Some((_, builtin, params)) = BUILTINS.iter().find(|(builtin, ..)| *builtin == name.text) {
            self.arity(name, params, args, span)?;
            let (args, ty) = self.builtin(*builtin, args, expected)?;
            return Ok((ExprKind::Builtin(*builtin, args), ty));
        }
        if self.is_variant(name) {
            return self.variant(None, name, args, expected);
        }
        // These came later than the others, so a program's own names go first.
        if let Some(function) = Library::ALL.into_iter().find(|it| it.name() == name.text) {
            let (_, params, ty) = function.signature();
            self.arity(name, &Vec::from_iter(params.iter().map(|it| it.0)), args, span)?;
            let args = self.all(args.iter().zip(&params), |resolver, (arg, (_, ty))| resolver.check(arg, ty))?;
            return Ok((ExprKind::Builtin(Builtin::Library(function), args), ty));
        }
        if let Some(&(_, builtin)) = PAGES.iter().find(|(builtin, _)| *builtin == name.text) {
            self.arity(name, &["xs", "cursor", "n"], args, span)?;
            return self.page(builtin, args);
        }
        let built_in =
            [&BUILTINS.map(|row| row.0)[..], &PAGES.map(|row| row.0), &Library::ALL.map(Library::name)].concat();
        let error = self.unknown("function", name, self.names.of_kind(Kind::Function).chain(built_in.iter().copied()));
        if let Some(hint) = instead_of(&name.text) {
            return self.fail(error.hint(hint));
        }
        let builtins = || format!("the built-in functions are {}", listed(&built_in));
        self.fail(if error.hint.is_none() && error.secondary.is_empty() { error.hint(builtins()) } else { error })
    }

    fn function_call(&mut self, name: &Name, args: &[ast::Expr], span: Span) -> Resolved<Typed> {
        let id = self.lookup(Kind::Function, name)?;
        let cost = self.function_costs[id];
        self.spend(cost.size, span)?;
        self.cost.height = self.cost.height.max(cost.height);
        if cost.uses_settings {
            self.use_settings(name)?;
        }
        let function = &self.program.functions[id];
        let (params, ty) = (function.params.clone(), function.body.ty.clone());
        Ok((ExprKind::Call(id, self.arguments(name, &params, args, span)?), ty))
    }

    pub(crate) fn arguments(
        &mut self,
        of: &Name,
        params: &[VarId],
        args: &[ast::Expr],
        span: Span,
    ) -> Resolved<Vec<Expr>> {
        let names: Vec<_> = params.iter().map(|param| self.program.variables[*param].name.clone()).collect();
        self.arity(of, &names.iter().map(String::as_str).collect::<Vec<_>>(), args, span)?;
        self.all(params.iter().zip(args), |resolver, (param, arg)| resolver.check(arg, &resolver.type_of(*param)))
    }

    fn arity(&mut self, of: &Name, params: &[&str], args: &[ast::Expr], span: Span) -> Resolved<()> {
        if params.len() == args.len() {
            return Ok(());
        }
        let title = format!("too {} arguments", if args.len() < params.len() { "few" } else { "many" });
        let error = Diagnostic::new(title, span, format!("expected `{}({})`", of.text, params.join(", ")));
        self.fail(match of.text.as_str() {
            "max" | "min" => error.hint(format!("of two values, write `{}([a, b]) ?? a`", of.text)),
            _ => error,
        })
    }

    /// The arguments, of which there are the right number, and the type of the result.
    fn builtin(
        &mut self,
        builtin: Builtin,
        args: &[ast::Expr],
        expected: Option<&Type>,
    ) -> Resolved<(Vec<Expr>, Type)> {
        let first = match builtin {
            Builtin::Concat => return self.concat(&args[0], &args[1], expected),
            Builtin::Put if expected.is_none() && self.needs_context(&args[0]) => return self.put_into_empty(args),
            Builtin::Put | Builtin::Tail => self.guided(&args[0], expected)?,
            // The argument may be a list or a set, so it is told to be a list only if it is written as one, or must be told.
            Builtin::Set | Builtin::Sorted
                if matches!(args[0].kind, ast::ExprKind::List(_) | ast::ExprKind::ListOf(..))
                    || self.needs_context(&args[0]) =>
            {
                self.guided(&args[0], element(expected).map(|item| Type::List(Box::new(item.clone()))).as_ref())?
            }
            _ => self.infer(&args[0])?,
        };
        let whole = first.ty.clone();
        let (rest, ty) = match (builtin, &whole) {
            (Builtin::Count, Type::List(_) | Type::Set(_) | Type::Map(..) | Type::Text(_)) => (vec![], INT),
            (Builtin::Sum, Type::List(item) | Type::Set(item)) if **item == INT => (vec![], INT),
            (Builtin::Max | Builtin::Min, Type::List(item) | Type::Set(item)) => (vec![], Type::Option(item.clone())),
            (Builtin::Set, Type::List(item) | Type::Set(item)) => (vec![], Type::Set(item.clone())),
            (Builtin::Sorted, Type::List(item) | Type::Set(item)) => (vec![], Type::List(item.clone())),
            (Builtin::Keys, Type::Map(key, _)) => (vec![], Type::Set(key.clone())),
            (Builtin::Values, Type::Map(_, value)) => (vec![], Type::List(value.clone())),
            (Builtin::Get, Type::Map(key, value)) => (vec![&**key], Type::Option(value.clone())),
            (Builtin::Get, Type::List(item)) => (vec![&INT], Type::Option(item.clone())),
            (Builtin::Put, Type::Map(key, value)) => (vec![&**key, &**value], whole.clone()),
            (Builtin::Tail, Type::List(_)) => (vec![&INT], whole.clone()),
            (Builtin::Count, _) => return Err(self.unsuitable(&first, "a list, a set, a map or a text")),
            (Builtin::Sum, _) => return Err(self.unsuitable(&first, "a list or a set of `Int`s")),
            (Builtin::Keys | Builtin::Values | Builtin::Put, _) => return Err(self.unsuitable(&first, "a map")),
            (Builtin::Get, _) => return Err(self.unsuitable(&first, "a map or a list")),
            (Builtin::Tail, _) => return Err(self.unsuitable(&first, "a list")),
            _ => return Err(self.unsuitable(&first, "a list or a set")),
        };
        let mut args = self.all(args[1..].iter().zip(rest), |resolver, (arg, ty)| resolver.check(arg, ty))?;
        args.insert(0, first);
        Ok((args, ty))
    }

    fn page(&mut self, builtin: Builtin, args: &[ast::Expr]) -> Resolved<Typed> {
        let (all, cursor) = (self.infer(&args[0])?, Type::Option(Box::new(Type::Text(None))));
        let (Type::Set(item) | Type::Map(item, _)) = all.ty.clone() else {
            return Err(self.unsuitable(&all, "a set or a map"));
        };
        let args = vec![all, self.check(&args[1], &cursor)?, self.check(&args[2], &INT)?];
        let fields = vec![("items".into(), Type::List(item)), ("next".into(), cursor)];
        Ok((ExprKind::Builtin(builtin, args), Type::Record(fields)))
    }

    fn concat(&mut self, left: &ast::Expr, right: &ast::Expr, expected: Option<&Type>) -> Resolved<(Vec<Expr>, Type)> {
        let (left, right) = self.pair(left, right, expected.filter(|_| element(expected).is_some()))?;
        if element(Some(&left.ty)).is_none() {
            return Err(self.unsuitable(&left, "a list or a set"));
        }
        let ty = left.ty.clone();
        Ok((vec![left, right], ty))
    }

    /// `put([], key, value)`: the entry says what the map holds.
    fn put_into_empty(&mut self, args: &[ast::Expr]) -> Resolved<(Vec<Expr>, Type)> {
        let (key, value) = (self.infer(&args[1])?, self.infer(&args[2])?);
        let ty = Type::Map(Box::new(key.ty.clone()), Box::new(value.ty.clone()));
        Ok((vec![self.check(&args[0], &ty)?, key, value], ty))
    }
}
