//! Whether an expression in a rule can give a value that was not there before.
//!
//! This lists the operations that cannot. Any other, and any that is added to the language, counts as new.

use becalm_ir::{BinaryOp, Builtin, Clause, Expr, ExprKind, Pattern, Program, Span, Type};

/// Whether an expression in a recursive rule can invent values, and so keep the rule from reaching a fixpoint. The
/// variants run from the most harmless to the least. Each span is of the operation that is to blame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Finiteness {
    /// One of finitely many values, whatever is stored: a constant, a test, or anything computed from only those.
    Few,
    /// Something that is stored, or a record, variant or written-out collection of such things.
    Old,
    /// A collection of old items, of a size that the program does not fix. It may be looked into, but not stored.
    Gathered(Span),
    New(Span),
}

impl Finiteness {
    /// Returns the finiteness of an item of this collection.
    fn item(self) -> Finiteness {
        if let Finiteness::Gathered(_) = self { Finiteness::Old } else { self }
    }

    /// Returns the finiteness of a value that has this one as a part.
    fn wrapped(self) -> Finiteness {
        if let Finiteness::Gathered(at) = self { Finiteness::New(at) } else { self }
    }

    /// Returns the finiteness after an operation on this value. That is `result`, except that `Few` and `New` stay.
    fn raised_to(self, result: Finiteness) -> Finiteness {
        if let Finiteness::Few | Finiteness::New(_) = self { self } else { result }
    }
}

pub struct FinitenessAnalysis<'a> {
    program: &'a Program,
    /// The finiteness of each variable, indexed by `VarId`. What a rule watches, and its key, are old.
    variables: Vec<Finiteness>,
}

impl<'a> FinitenessAnalysis<'a> {
    pub fn new(program: &'a Program) -> Self {
        FinitenessAnalysis { program, variables: vec![Finiteness::Old; program.variables.len()] }
    }

    /// Follows every call into its function; `resolve` limits a program's size with all of its calls written out.
    pub fn of(&mut self, expr: &Expr) -> Finiteness {
        use Builtin::*;
        if expr.ty == Type::Bool {
            return Finiteness::Few;
        }
        let gathered = Finiteness::Gathered(expr.span);
        match &expr.kind {
            ExprKind::Var(variable) => self.variables[*variable],
            ExprKind::Field(record, _) => self.of(record),
            ExprKind::Record(_) | ExprKind::Variant(..) | ExprKind::List(_) => self.worst(expr.children()).wrapped(),
            ExprKind::If(_, first, second) | ExprKind::Binary(BinaryOp::OrElse, first, second) => {
                self.worst([&**first, second])
            }
            ExprKind::Match(value, arms) => {
                let payload = self.of(value);
                for (pattern, _) in arms {
                    if let Pattern::Variant(_, Some(name)) = pattern {
                        self.variables[*name] = payload;
                    }
                }
                self.worst(arms.iter().map(|(_, arm)| arm))
            }
            ExprKind::Let(name, value, body) => {
                self.variables[*name] = self.of(value);
                self.of(body)
            }
            ExprKind::Call(function, args) => {
                let function = &self.program.functions[*function];
                let args: Vec<_> = args.iter().map(|arg| self.of(arg)).collect();
                function.params.iter().zip(args).for_each(|(&param, arg)| self.variables[param] = arg);
                self.of(&function.body)
            }
            ExprKind::Builtin(Get | Max | Min, args) => self.of(&args[0]).item(),
            // These two are how a set and a map are written out.
            ExprKind::Builtin(Set, args) if matches!(args[0].kind, ExprKind::List(_)) => self.of(&args[0]),
            ExprKind::MapOf(_, _, clauses) if clauses.is_empty() => self.worst(expr.children()).wrapped(),
            ExprKind::Builtin(Set | Sorted | Keys | Values | Concat, args) => self.worst(args).raised_to(gathered),
            ExprKind::ListOf(item, clauses) => self.comprehension(clauses, [item], gathered),
            ExprKind::MapOf(key, value, clauses) => self.comprehension(clauses, [key, value], gathered),
            ExprKind::TallyOf(key, value, clauses) => {
                self.comprehension(clauses, [key, value], gathered).raised_to(Finiteness::New(expr.span))
            }
            _ => self.worst(expr.children()).raised_to(Finiteness::New(expr.span)),
        }
    }

    fn worst<'e>(&mut self, exprs: impl IntoIterator<Item = &'e Expr>) -> Finiteness {
        exprs.into_iter().map(|expr| self.of(expr)).max().unwrap_or(Finiteness::Few)
    }

    fn comprehension<const N: usize>(
        &mut self,
        clauses: &[Clause],
        parts: [&Expr; N],
        gathered: Finiteness,
    ) -> Finiteness {
        let rounds = if self.clauses(clauses) == Finiteness::Few { Finiteness::Few } else { Finiteness::Old };
        rounds.max(self.worst(parts).wrapped()).raised_to(gathered)
    }

    /// Binds the clauses' variables, and gives the worst of their inputs.
    pub fn clauses(&mut self, clauses: &[Clause]) -> Finiteness {
        let mut worst = Finiteness::Few;
        for clause in clauses {
            let input = self.of(clause.input());
            let bound = if let Clause::Let(..) = clause { input } else { input.item() };
            clause.bound().into_iter().for_each(|name| self.variables[name] = bound);
            worst = worst.max(input);
        }
        worst
    }
}
