//! Expressions. A fault leaves by `?`. Whatever costs something is paid for out of `becalm_data::budget`.

use becalm_ir::{BinaryOp, Builtin, Clause, Expr, ExprKind, FunctionId, Pattern, Type};
use proc_macro2::{Ident, TokenStream};
use quote::quote;

use crate::Emitter;
use crate::print::{int, number};
use crate::scope::{Code, Input, Kind};
use crate::types::{Named, is_copy};

/// Writes what is done for each combination of values that some clauses bind.
pub type Body<'b, 'a> = &'b mut dyn FnMut(&mut Emitter<'a>) -> TokenStream;

/// Loops and functions with up to this many names, literals and operations all cost the same.
const SHORT: usize = 32;

/// The statement that pays for one turn of a loop, or one call of a function, of this size.
pub fn turn(size: usize) -> TokenStream {
    let size = (size > SHORT).then(|| number(size));
    size.map_or(quote!(turn()?;), |size| quote!(long_turn(#size)?;))
}

impl<'a> Emitter<'a> {
    pub fn owned(&mut self, expr: &Expr) -> TokenStream {
        self.expr(expr).owned(&expr.ty)
    }

    pub fn borrowed(&mut self, expr: &Expr) -> TokenStream {
        self.expr(expr).borrowed()
    }

    /// A reference to a value that is about to leave the event.
    pub fn sent(&mut self, expr: &Expr) -> TokenStream {
        self.expr(expr).sent().borrowed()
    }

    /// The same, owned.
    pub fn sent_owned(&mut self, expr: &Expr) -> TokenStream {
        self.expr(expr).sent().owned(&expr.ty)
    }

    /// A value that is about to be put into a collection.
    fn kept(&mut self, expr: &Expr) -> TokenStream {
        let value = self.owned(expr);
        quote!(kept(#value)?)
    }

    /// Emits the receiver of a method call or a field access, where a value and a reference work alike.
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
                let items = items.iter().map(|item| self.kept(item));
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
            ExprKind::ListOf(item, clauses) => self.comprehension(item, clauses),
            ExprKind::MapOf(key, value, clauses) => {
                let entries = self.pairs("entries", key, value, clauses, Self::kept);
                quote!(Map::from(#entries))
            }
            ExprKind::TallyOf(key, amount, clauses) => {
                let amounts = self.pairs("amounts", key, amount, clauses, Self::kept);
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
        quote!(Text::join(&[#(#parts),*])?)
    }

    fn record(&mut self, ty: &Type, values: &[Expr]) -> TokenStream {
        let Named { name, members } = self.types.named(ty);
        let fields = members.iter().zip(values).map(|(field, value)| match self.owned(value) {
            value if *field == value.to_string() => value,
            value => quote!(#field: #value),
        });
        let literal = quote!(#name { #(#fields),* });
        self.types.held(ty, literal)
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
        // Numbers and truth values are compared at no cost.
        let compared = |op: TokenStream, test: TokenStream, a: Code, b: Code| {
            if is_copy(&left.ty) {
                return infix(op, a, b);
            }
            let (a, b) = (a.borrowed(), b.borrowed());
            quote!(compare(#a, #b)?.#test())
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
            BinaryOp::Equal => compared(quote!(==), quote!(is_eq), a, b),
            BinaryOp::NotEqual => compared(quote!(!=), quote!(is_ne), a, b),
            BinaryOp::Less => compared(quote!(<), quote!(is_lt), a, b),
            BinaryOp::LessOrEqual => compared(quote!(<=), quote!(is_le), a, b),
            BinaryOp::Greater => compared(quote!(>), quote!(is_gt), a, b),
            BinaryOp::GreaterOrEqual => compared(quote!(>=), quote!(is_ge), a, b),
            BinaryOp::And => infix(quote!(&&), a, b),
            BinaryOp::Or => infix(quote!(||), a, b),
            BinaryOp::In => {
                let (item, collection) = (a.borrowed(), b.borrowed());
                quote!(is_in(#item, #collection)?)
            }
            BinaryOp::OrElse => {
                let (option, default) = (a.owned(&left.ty), b.owned(&right.ty));
                quote!(match #option { Some(it) => it, None => #default })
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
        let name = self.globals.functions[function].clone();
        let settings = self.settings_of(&[&self.program.functions[function].body]);
        let settings: Vec<_> = settings.into_iter().map(|setting| self.lend(setting)).collect();
        let args = settings.into_iter().chain(args.iter().map(|arg| self.expr(arg).lent(&arg.ty)));
        quote!(#name(#(#args),*)?)
    }

    fn builtin(&mut self, builtin: Builtin, args: &[Expr], ty: &Type) -> TokenStream {
        let call = match builtin {
            Builtin::Empty => return self.empty(ty),
            Builtin::Now => return quote!(::becalm_data::library::now(&cx)),
            Builtin::Random => {
                let parts = Vec::from_iter(args.iter().map(|arg| self.kept(arg)));
                return quote!(::becalm_data::library::random(&cx, Encoder::of_identity()#(.put(&#parts))*));
            }
            Builtin::Library(function) => {
                let name = quote::format_ident!("{}", function.name());
                let args =
                    args.iter().map(|it| if let Type::Int(_) = it.ty { self.owned(it) } else { self.borrowed(it) });
                return quote!(::becalm_data::library::#name(#(#args),*)?);
            }
            Builtin::Page | Builtin::PageAscending => return self.page(builtin == Builtin::PageAscending, args, ty),
            Builtin::Count => quote!(count()),
            Builtin::Sum => quote!(sum()),
            Builtin::Max => quote!(greatest()),
            Builtin::Min => quote!(least()),
            Builtin::Set => quote!(set()),
            Builtin::Sorted => quote!(sorted()),
            Builtin::Escaped => quote!(escaped()),
            Builtin::Keys => quote!(keys()),
            Builtin::Values => quote!(values()),
            Builtin::Get => {
                let at =
                    if matches!(args[0].ty, Type::Map(..)) { self.borrowed(&args[1]) } else { self.owned(&args[1]) };
                quote!(get(#at))
            }
            Builtin::Put => {
                let (key, value) = (self.owned(&args[1]), self.owned(&args[2]));
                quote!(put(#key, #value))
            }
            Builtin::Concat => {
                let other = self.borrowed(&args[1]);
                quote!(concat(#other))
            }
            Builtin::Tail => {
                let count = self.owned(&args[1]);
                quote!(tail(#count))
            }
        };
        let receiver = self.receiver(&args[0]);
        let fault = (builtin != Builtin::Count).then(|| quote!(?));
        quote!(#receiver.#call #fault)
    }

    fn page(&mut self, is_ascending: bool, args: &[Expr], ty: &Type) -> TokenStream {
        let (all, cursor, length) = (self.receiver(&args[0]), self.borrowed(&args[1]), self.owned(&args[2]));
        let Named { name, members } = self.types.named(ty);
        let page = self.types.held(ty, quote!(#name { #(#members),* }));
        let optional_fields = match self.program.optional_fields_of_elements(&args[0].ty) {
            Some(places) => quote!(Some(#places)),
            None => quote!(None),
        };
        let paging = quote!(::becalm_data::Paging { is_ascending: #is_ascending, optional_fields: #optional_fields });
        quote!(#all.page(&cx, #cursor, #length, #paging).map(|(#(#members),*)| #page)?)
    }

    fn comprehension(&mut self, item: &Expr, clauses: &[Clause]) -> TokenStream {
        let size = Clause::size_of_loop(clauses, &[item]);
        if let ([Clause::Each(variable, source)], ..=SHORT) = (clauses, size) {
            let source = self.receiver(source);
            let (name, item) = self.block_scope(|this| (this.bind(*variable, Kind::Reference), this.owned(item)));
            return quote!(List::of_each(#source.iter(), |#name| Ok(#item))?);
        }
        let items = self.gather("found", clauses, size, &mut |this| this.kept(item));
        quote!(List::from(#items))
    }

    /// A `Vec` of pairs, each half of which is `paid` for.
    pub fn pairs(
        &mut self,
        name: &str,
        first: &Expr,
        second: &Expr,
        clauses: &[Clause],
        paid: fn(&mut Self, &Expr) -> TokenStream,
    ) -> TokenStream {
        self.gather(name, clauses, Clause::size_of_loop(clauses, &[first, second]), &mut |this| {
            let (first, second) = (paid(this, first), paid(this, second));
            quote!((#first, #second))
        })
    }

    /// A `Vec` with one item for each combination of values that the clauses bind. `size` is that of the whole loop.
    pub fn gather(&mut self, name: &str, clauses: &[Clause], size: usize, item: Body<'_, 'a>) -> TokenStream {
        if clauses.is_empty() {
            let item = item(self);
            return quote!(Vec::from([#item]));
        }
        self.block_scope(|this| {
            let name = this.temporary(name);
            let loops = this.clauses(clauses, size, None, &mut |this| {
                let item = item(this);
                quote!(#name.push(#item);)
            });
            quote!({ let mut #name = Vec::new(); #loops #name })
        })
    }

    /// Nested loops around `body`. A rule's loops are run by its `rounds`, which can stop them and go on later.
    pub fn clauses(
        &mut self,
        clauses: &[Clause],
        size: usize,
        rounds: Option<&Ident>,
        body: Body<'_, 'a>,
    ) -> TokenStream {
        let Some((clause, rest)) = clauses.split_first() else { return body(self) };
        self.block_scope(|this| {
            let (source, names) = match clause {
                Clause::If(condition) => {
                    let (condition, rest) = (this.owned(condition), this.clauses(rest, size, rounds, body));
                    return quote!(if #condition { #rest });
                }
                Clause::Let(variable, value) => {
                    let (value, name) = (this.owned(value), this.bind(*variable, Kind::Place));
                    let rest = this.clauses(rest, size, rounds, body);
                    return quote!(let #name = #value; #rest);
                }
                Clause::Each(item, source) => (this.receiver(source), vec![*item]),
                Clause::EachEntry(key, value, source) => (this.receiver(source), vec![*key, *value]),
            };
            let names: Vec<_> = names.into_iter().map(|name| this.bind(name, Kind::Reference)).collect();
            let pattern = if let [name] = names.as_slice() { quote!(#name) } else { quote!((#(#names),*)) };
            let rest = this.clauses(rest, size, rounds, body);
            let turn = turn(size);
            match rounds {
                Some(rounds) => quote!(#rounds.each(#source.iter(), |#rounds, #pattern| { #turn #rest Ok(()) });),
                None => quote!(for #pattern in #source.iter() { #turn #rest }),
            }
        })
    }
}
