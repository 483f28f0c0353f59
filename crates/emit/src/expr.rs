//! Expressions. A fault leaves by `?`.

use becalm_ir::{BinaryOp, Builtin, Clause, Expr, ExprKind, FunctionId, Pattern, Type};
use proc_macro2::TokenStream;
use quote::quote;

use crate::print::int;
use crate::scope::{Code, Input, Kind};
use crate::types::Named;
use crate::{Emitter, walk};

/// Writes what is done for each combination of values that some clauses bind.
pub type Body<'b, 'a> = &'b mut dyn FnMut(&mut Emitter<'a>) -> TokenStream;

impl<'a> Emitter<'a> {
    pub fn owned(&mut self, expr: &Expr) -> TokenStream {
        self.expr(expr).owned(&expr.ty)
    }

    pub fn borrowed(&mut self, expr: &Expr) -> TokenStream {
        self.expr(expr).borrowed()
    }

    /// For a method call or a field, which take a value and a reference alike.
    fn receiver(&mut self, expr: &Expr) -> TokenStream {
        self.expr(expr).tokens
    }

    pub fn expr(&mut self, expr: &Expr) -> Code {
        let tokens = match &expr.kind {
            ExprKind::Var(variable) => return self.variable(*variable),
            ExprKind::Setting(setting) => return self.input(Input::Setting(*setting)),
            ExprKind::Field(record, index) => {
                let (Code { tokens, kind }, field) = (self.expr(record), &self.types.named(&record.ty).members[*index]);
                return Code {
                    tokens: quote!(#tokens.#field),
                    kind: if kind == Kind::Fresh { kind } else { Kind::Place },
                };
            }
            ExprKind::Bool(value) => quote!(#value),
            ExprKind::Int(value) => int(*value),
            ExprKind::Text(text) => quote!(Text::from(#text)),
            ExprKind::Format(parts) => self.format(parts),
            ExprKind::Record(values) => self.record(&expr.ty, values),
            ExprKind::List(items) if items.is_empty() => self.empty(&expr.ty),
            ExprKind::List(items) => {
                let items = items.iter().map(|item| self.owned(item));
                quote!(List::from([#(#items),*]))
            }
            ExprKind::Variant(index, payload) => self.variant(&expr.ty, *index, payload.as_deref()),
            ExprKind::Not(operand) => {
                let operand = self.owned(operand);
                quote!(!#operand)
            }
            ExprKind::Negate(operand) => {
                let operand = self.owned(operand);
                quote!(int::negate(#operand)?)
            }
            ExprKind::Binary(op, left, right) => self.binary(*op, left, right),
            ExprKind::If(condition, then, otherwise) => {
                let (condition, then, otherwise) = (self.owned(condition), self.body(then), self.body(otherwise));
                quote!(if #condition { #then } else { #otherwise })
            }
            ExprKind::Match(value, arms) => self.matching(value, arms),
            ExprKind::Let(..) => {
                let body = self.body(expr);
                quote!({ #body })
            }
            ExprKind::Call(function, args) => self.call(*function, args),
            ExprKind::Builtin(builtin, args) => self.builtin(*builtin, args, &expr.ty),
            ExprKind::ListOf(item, clauses) => self.comprehension(quote!(List), item, clauses),
            ExprKind::MapOf(key, value, clauses) => {
                let entries = self.pairs("entries", key, value, clauses);
                quote!(Map::from(#entries))
            }
            ExprKind::TallyOf(key, amount, clauses) => {
                let amounts = self.pairs("amounts", key, amount, clauses);
                quote!(Map::tally(#amounts)?)
            }
        };
        Code::fresh(tokens)
    }

    /// The inside of a block that gives this value.
    fn body(&mut self, expr: &Expr) -> TokenStream {
        let (statements, value) = self.statements(expr);
        quote!(#statements #value)
    }

    /// An expression's leading `let`s, and then its value.
    pub fn statements(&mut self, mut expr: &Expr) -> (TokenStream, TokenStream) {
        self.block_scope(|this| {
            let mut statements = TokenStream::new();
            while let ExprKind::Let(variable, value, rest) = &expr.kind {
                let (value, name) = (this.owned(value), this.bind(*variable, Kind::Place));
                statements.extend(quote!(let #name = #value;));
                expr = rest;
            }
            (statements, this.owned(expr))
        })
    }

    fn format(&mut self, parts: &[Expr]) -> TokenStream {
        let parts = parts.iter().map(|part| match &part.kind {
            ExprKind::Text(text) => quote!(&#text),
            _ => self.borrowed(part),
        });
        quote!(Text::join(&[#(#parts),*]))
    }

    fn record(&mut self, ty: &Type, values: &[Expr]) -> TokenStream {
        let Named { name, members } = self.types.named(ty);
        let fields = members.iter().zip(values).map(|(field, value)| match self.owned(value) {
            value if *field == value.to_string() => value,
            value => quote!(#field: #value),
        });
        quote!(#name { #(#fields),* })
    }

    /// Spells out the type, which Rust may have no way to infer.
    fn empty(&mut self, ty: &Type) -> TokenStream {
        let ty = self.types.rust(ty);
        quote!(<#ty>::empty())
    }

    fn variant(&mut self, ty: &Type, index: usize, payload: Option<&Expr>) -> TokenStream {
        let variant = self.types.variant(ty, index);
        match (payload.map(|payload| self.owned(payload)), ty) {
            (Some(payload), _) => quote!(#variant(#payload)),
            (None, Type::Option(item)) => {
                let item = self.types.rust(item);
                quote!(None::<#item>)
            }
            (None, _) => variant,
        }
    }

    fn binary(&mut self, op: BinaryOp, left: &Expr, right: &Expr) -> TokenStream {
        let (a, b) = (self.expr(left), self.expr(right));
        let infix = |op: TokenStream, a: Code, b: Code| {
            let (a, b) = (a.operand(), b.operand());
            quote!(#a #op #b)
        };
        let checked = |name: TokenStream, a: Code, b: Code| {
            let (a, b) = (a.operand(), b.operand());
            quote!(int::#name(#a, #b)?)
        };
        match op {
            BinaryOp::Add => checked(quote!(add), a, b),
            BinaryOp::Subtract => checked(quote!(subtract), a, b),
            BinaryOp::Multiply => checked(quote!(multiply), a, b),
            BinaryOp::Divide => checked(quote!(divide), a, b),
            BinaryOp::Remainder => checked(quote!(remainder), a, b),
            BinaryOp::Equal => infix(quote!(==), a, b),
            BinaryOp::NotEqual => infix(quote!(!=), a, b),
            BinaryOp::Less => infix(quote!(<), a, b),
            BinaryOp::LessOrEqual => infix(quote!(<=), a, b),
            BinaryOp::Greater => infix(quote!(>), a, b),
            BinaryOp::GreaterOrEqual => infix(quote!(>=), a, b),
            BinaryOp::And => infix(quote!(&&), a, b),
            BinaryOp::Or => infix(quote!(||), a, b),
            BinaryOp::In => {
                let (item, collection) = (a.borrowed(), b.tokens);
                quote!(#collection.contains(#item))
            }
            BinaryOp::OrElse => {
                let (option, default) = (a.owned(&left.ty), b.owned(&right.ty));
                // A fault is the only thing by which it can be told whether the default was evaluated.
                match walk::needs(right, &self.needs).result {
                    true => quote!(match #option { Some(it) => it, None => #default }),
                    false => quote!(#option.unwrap_or_else(|| #default)),
                }
            }
        }
    }

    fn matching(&mut self, value: &Expr, arms: &[(Pattern, Expr)]) -> TokenStream {
        let matched = self.borrowed(value);
        let arms = arms.iter().map(|(pattern, arm)| {
            self.block_scope(|this| {
                let (pattern, arm) = (this.pattern(&value.ty, pattern, Kind::Reference), this.owned(arm));
                quote!(#pattern => #arm)
            })
        });
        quote!(match #matched { #(#arms),* })
    }

    /// Binds the pattern's name, if it has one.
    pub fn pattern(&mut self, ty: &Type, pattern: &Pattern, kind: Kind) -> TokenStream {
        let Pattern::Variant(index, payload) = pattern else { return quote!(_) };
        let variant = self.types.variant(ty, *index);
        let carries = match ty {
            Type::Enum(id) => self.program.enums[*id].variants[*index].1.is_some(),
            _ => *index == 1,
        };
        match payload.map(|payload| self.bind(payload, kind)) {
            Some(name) => quote!(#variant(#name)),
            None if carries => quote!(#variant(_)),
            None => variant,
        }
    }

    fn call(&mut self, function: FunctionId, args: &[Expr]) -> TokenStream {
        let (name, fault) = (self.globals.functions[function].clone(), self.needs[function].result.then(|| quote!(?)));
        let settings = self.settings_of(&[&self.program.functions[function].body]);
        let settings: Vec<_> = settings.into_iter().map(|setting| self.lend(setting)).collect();
        let args = settings.into_iter().chain(args.iter().map(|arg| self.expr(arg).lent(&arg.ty)));
        quote!(#name(#(#args),*) #fault)
    }

    fn builtin(&mut self, builtin: Builtin, args: &[Expr], ty: &Type) -> TokenStream {
        let call = match (builtin, args) {
            (Builtin::Empty, _) => return self.empty(ty),
            (Builtin::Set, [Expr { kind: ExprKind::ListOf(item, clauses), .. }]) => {
                return self.comprehension(quote!(Set), item, clauses);
            }
            (Builtin::Count, _) => quote!(count()),
            (Builtin::Sum, _) => quote!(sum()?),
            (Builtin::Max, _) => quote!(greatest()),
            (Builtin::Min, _) => quote!(least()),
            (Builtin::Set, _) => quote!(set()),
            (Builtin::Sorted, _) => quote!(sorted()),
            (Builtin::Escaped, _) => quote!(escaped()),
            (Builtin::Keys, _) => quote!(keys()),
            (Builtin::Values, _) => quote!(values()),
            (Builtin::Get, _) => {
                let at =
                    if matches!(args[0].ty, Type::Map(..)) { self.borrowed(&args[1]) } else { self.owned(&args[1]) };
                quote!(get(#at))
            }
            (Builtin::Put, _) => {
                let (key, value) = (self.owned(&args[1]), self.owned(&args[2]));
                quote!(put(#key, #value))
            }
            (Builtin::Concat, _) => {
                let other = self.borrowed(&args[1]);
                quote!(concat(#other))
            }
            (Builtin::Tail, _) => {
                let count = self.owned(&args[1]);
                quote!(tail(#count))
            }
        };
        let receiver = self.receiver(&args[0]);
        quote!(#receiver.#call)
    }

    /// A `List` or a `Set` of the items.
    pub fn comprehension(&mut self, collection: TokenStream, item: &Expr, clauses: &[Clause]) -> TokenStream {
        if let ([Clause::Each(variable, source)], false) = (clauses, walk::needs(item, &self.needs).result) {
            let source = self.receiver(source);
            let (name, item) = self.block_scope(|this| (this.bind(*variable, Kind::Reference), this.owned(item)));
            return quote!(#source.iter().map(|#name| #item).collect::<#collection<_>>());
        }
        let items = self.gather("found", clauses, &mut |this| this.owned(item));
        quote!(#collection::from(#items))
    }

    pub fn pairs(&mut self, name: &str, first: &Expr, second: &Expr, clauses: &[Clause]) -> TokenStream {
        self.gather(name, clauses, &mut |this| {
            let (first, second) = (this.owned(first), this.owned(second));
            quote!((#first, #second))
        })
    }

    /// A `Vec` with one item for each combination of values that the clauses bind.
    pub fn gather(&mut self, name: &str, clauses: &[Clause], item: Body<'_, 'a>) -> TokenStream {
        if clauses.is_empty() {
            let item = item(self);
            return quote!(Vec::from([#item]));
        }
        self.block_scope(|this| {
            let name = this.temporary(name);
            let loops = this.clauses(clauses, false, &mut |this| {
                let item = item(this);
                quote!(#name.push(#item);)
            });
            quote!({ let mut #name = Vec::new(); #loops #name })
        })
    }

    /// Nested loops around `body`. If they are `forgiving`, a fault ends only the turn of the innermost.
    pub fn clauses(&mut self, clauses: &[Clause], forgiving: bool, body: Body<'_, 'a>) -> TokenStream {
        let Some((clause, rest)) = clauses.split_first() else { return body(self) };
        self.block_scope(|this| {
            let (source, names) = match clause {
                Clause::If(condition) => {
                    let (condition, rest) = (this.owned(condition), this.clauses(rest, forgiving, body));
                    return quote!(if #condition { #rest });
                }
                Clause::Let(variable, value) => {
                    let (value, name) = (this.owned(value), this.bind(*variable, Kind::Place));
                    let rest = this.clauses(rest, forgiving, body);
                    return quote!(let #name = #value; #rest);
                }
                Clause::Each(item, source) => (this.receiver(source), vec![*item]),
                Clause::EachEntry(key, value, source) => (this.receiver(source), vec![*key, *value]),
            };
            let names: Vec<_> = names.into_iter().map(|name| this.bind(name, Kind::Reference)).collect();
            let pattern = if let [name] = names.as_slice() { quote!(#name) } else { quote!((#(#names),*)) };
            let rest = this.clauses(rest, forgiving, body);
            let rest = if forgiving { quote!(flow::derive(|| { #rest Ok(()) });) } else { rest };
            quote!(for #pattern in #source.iter() { #rest })
        })
    }
}
