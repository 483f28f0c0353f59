//! A reply that only selects, filters and counts what is stored, as code that writes JSON straight from the facts.
//!
//! Each function gives `None` for what it does not know, and the reply is then computed from decoded values. Every loop passes
//! its own facts once, so the work is linear. See `becalm_data::projection`.

use std::collections::BTreeMap;

use becalm_ir::{BinaryOp, Builtin, Clause, End, Expr, ExprKind, Lattice, StateKind, Type, VarId};
use becalm_plan::Action;
use proc_macro2::{Ident, Literal, TokenStream};
use quote::quote;

use crate::Emitter;
use crate::ends::Line;
use crate::parts::budget;
use crate::print::{int, number};

/// How many times a flow may pay for a value, besides once for each loop around it: four to send it, one to compare it, and one
/// for the turn of a loop.
const PAYMENTS: usize = 6;
/// The index of a record's later fields takes more than one byte.
const MOST_FIELDS: usize = 240;

/// What a variable, or a field of one, stands for.
#[derive(Clone)]
enum Part<'a> {
    Scalar(Ident),
    Record(Vec<Part<'a>>),
    /// A lattice's facts, and the number of loops around the place where they are found. Only there may they be passed.
    Stored(TokenStream, &'a Lattice, usize),
}

struct Loop {
    /// The scalar that never falls from one turn to the next.
    ascending: Option<Ident>,
    /// The statements that begin its searches.
    searches: TokenStream,
}

struct Projection<'e, 'a> {
    emitter: &'e mut Emitter<'a>,
    out: Ident,
    parts: BTreeMap<VarId, Part<'a>>,
    /// The statements of the present block so far, and the JSON that is to follow them as it is.
    statements: TokenStream,
    literal: String,
    loops: Vec<Loop>,
    /// What the flow's cost is bounded by: the values that are compared or written, the deepest loop, and the bytes of literals.
    values: usize,
    deepest: usize,
    literal_bytes: usize,
}

impl Emitter<'_> {
    /// The body of a request's `write`, if its reply is a projection.
    pub fn projection(&mut self, line: Line, params: &Ident, facts: &Ident) -> Option<TokenStream> {
        let (End::Reply { status, body, .. }, []) = (line.reply, line.after) else { return None };
        let (program, stored, out) = (self.program, self.temporary("stored"), self.temporary("out"));
        let (parts, statements, literal, loops, values, deepest, literal_bytes) = Default::default();
        let mut it = Projection {
            emitter: self,
            out: out.clone(),
            parts,
            statements,
            literal,
            loops,
            values,
            deepest,
            literal_bytes,
        };
        let (used, mut size) = (line.params_up_to(&line.used_after_the_step()), Expr::size_of([body]));
        it.statements.extend((!used.is_empty()).then(|| quote!(let mut #params = #params;)));
        for &param in used {
            let part = it.take(&program.variables[param].name, &program.variables[param].ty, params)?;
            it.parts.insert(param, part);
        }
        if let Action::Read { read, name, until } = line.step.action {
            let StateKind::Lattice { lattice, .. } = &program.states[read.place.state].kind else { return None };
            it.parts.insert(name, Part::Stored(quote!(#stored), lattice, 0));
            if let Some(until) = until {
                let is_enough = it.scalar(until)?;
                it.statements.extend(quote!(if !#is_enough { return None; }));
                size += Expr::size_of([until]);
            }
        }
        it.json(body)?;
        let (statements, status) = (it.finish_block(), number(usize::from(*status)));
        let (weight, padding) = (number((PAYMENTS + it.deepest) * it.values), number(it.literal_bytes + size));
        let (budget, of_params) =
            (budget(program.budget_factor()), (!used.is_empty()).then(|| quote!(+ #params.len())));
        let cost = self.temporary("cost");
        Some(quote! {
            use becalm_data::projection::{self, Scalar as _};
            let #cost = projection::Cost { budget: #budget, weight: #weight, padding: #padding #of_params };
            projection::reply(#status, #cost, #facts, |#stored, #out| { #statements Some(()) })
        })
    }
}

/// The Rust type of a scalar.
fn scalar_type(ty: &Type) -> Option<TokenStream> {
    match ty {
        Type::Bool => Some(quote!(bool)),
        Type::Int(_) => Some(quote!(i64)),
        Type::Text(_) => Some(quote!(projection::TextRef)),
        _ => None,
    }
}

impl Part<'_> {
    fn first_scalar(&self) -> Option<Ident> {
        match self {
            Part::Scalar(name) => Some(name.clone()),
            Part::Record(fields) => fields.iter().find_map(Part::first_scalar),
            Part::Stored(..) => None,
        }
    }
}

impl<'a> Projection<'_, 'a> {
    /// Takes a flat value from the front of `input`.
    fn take(&mut self, name: &str, ty: &Type, input: &Ident) -> Option<Part<'a>> {
        if let Type::Record(fields) = ty {
            return fields.iter().map(|(name, ty)| self.take(name, ty, input)).collect::<Option<_>>().map(Part::Record);
        }
        let (ty, name) = (scalar_type(ty)?, self.emitter.temporary(name));
        self.statements.extend(quote!(let #name = #ty::take(&mut #input)?;));
        Some(Part::Scalar(name))
    }

    /// The same, for a value that is all of `input`.
    fn take_whole(&mut self, ty: &Type, input: &Ident) -> Option<Part<'a>> {
        let part = self.take("item", ty, input)?;
        self.statements.extend(quote!(projection::end(#input)?;));
        Some(part)
    }

    fn part(&self, expr: &Expr) -> Option<Part<'a>> {
        match &expr.kind {
            ExprKind::Var(variable) => self.parts.get(variable).cloned(),
            ExprKind::Field(record, index) => field(self.part(record)?, *index),
            _ => None,
        }
    }

    /// The facts of a lattice that may be passed here.
    fn passed(&self, part: Part<'a>) -> Option<(TokenStream, &'a Lattice)> {
        let Part::Stored(facts, lattice, loops) = part else { return None };
        (loops == self.loops.len()).then_some((facts, lattice))
    }

    fn flush(&mut self) {
        let (literal, out) = (std::mem::take(&mut self.literal), &self.out);
        let bytes = (!literal.is_empty()).then(|| Literal::byte_string(literal.as_bytes()));
        self.statements.extend(bytes.map(|bytes| quote!(#out.extend_from_slice(#bytes);)));
    }

    fn finish_block(&mut self) -> TokenStream {
        self.flush();
        std::mem::take(&mut self.statements)
    }

    /// The statements that `write` adds, apart from those so far.
    fn block(&mut self, write: impl FnOnce(&mut Self) -> Option<()>) -> Option<TokenStream> {
        let outer = (std::mem::take(&mut self.statements), std::mem::take(&mut self.literal));
        write(self)?;
        let block = self.finish_block();
        (self.statements, self.literal) = outer;
        Some(block)
    }

    /// A loop over a set or a map. `turn` is given an element, or a key and a value.
    fn each(&mut self, part: Part<'a>, turn: impl FnOnce(&mut Self, &[Part<'a>]) -> Option<()>) -> Option<TokenStream> {
        let ((facts, lattice), rest) = (self.passed(part)?, self.emitter.temporary("rest"));
        let mut searches = TokenStream::new();
        let body = self.block(|this| {
            let parts = match lattice {
                Lattice::Set(ty) => vec![this.take_whole(ty, &rest)?],
                Lattice::Map(ty, lattice) => {
                    let (ty, [key, value]) = (scalar_type(ty)?, ["key", "value"].map(|it| this.emitter.temporary(it)));
                    this.statements.extend(quote!(let (#key, #value) = #rest.take_entry::<#ty>()?;));
                    vec![Part::Scalar(key), Part::Stored(quote!(#value), lattice, this.loops.len() + 1)]
                }
                _ => return None,
            };
            this.loops.push(Loop { ascending: parts[0].first_scalar(), searches: TokenStream::new() });
            this.deepest = this.deepest.max(this.loops.len());
            turn(this, &parts)?;
            searches = this.loops.pop()?.searches;
            Some(())
        })?;
        Some(match lattice {
            Lattice::Set(_) => quote!(#searches for mut #rest in #facts.elements() { #body }),
            _ => quote!(#searches let mut #rest = #facts; while #rest.has_a_fact() { #body }),
        })
    }

    /// An expression for a `Bool`, an `Int` or a text.
    fn scalar(&mut self, expr: &Expr) -> Option<TokenStream> {
        scalar_type(&expr.ty)?;
        self.values += 1;
        let tokens = match &expr.kind {
            ExprKind::Bool(value) => quote!(#value),
            ExprKind::Int(value) => {
                let value = int(*value);
                quote!(#value as i64)
            }
            ExprKind::Text(text) if text.bytes().all(|byte| byte > 1) => {
                self.literal_bytes += text.len();
                quote!(projection::TextRef::of(#text))
            }
            ExprKind::Not(operand) => {
                let operand = self.scalar(operand)?;
                quote!(!#operand)
            }
            ExprKind::Binary(BinaryOp::In, item, set) => self.is_in(item, set)?,
            ExprKind::Binary(op, left, right) => {
                let (op, left, right) = (operator(*op)?, self.scalar(left)?, self.scalar(right)?);
                quote!(#left #op #right)
            }
            ExprKind::Builtin(Builtin::Count, args) => self.count(self.part(&args[0])?)?,
            _ => self.scalar_of(self.part(expr)?)?,
        };
        Some(quote!((#tokens)))
    }

    fn scalar_of(&self, part: Part<'a>) -> Option<TokenStream> {
        match part {
            Part::Scalar(name) => Some(quote!(#name)),
            part => match self.passed(part)? {
                (facts, Lattice::Flag) => Some(quote!(#facts.has_a_fact())),
                (facts, Lattice::Counter) => Some(quote!(#facts.counter())),
                _ => None,
            },
        }
    }

    /// Records are taken apart even to count them, since two that differ only in a skipped field are one.
    fn count(&mut self, part: Part<'a>) -> Option<TokenStream> {
        if let (facts, Lattice::Set(Type::Bool | Type::Int(_) | Type::Text(_))) = self.passed(part.clone())? {
            return Some(quote!(#facts.elements().count() as i64));
        }
        let count = self.emitter.temporary("count");
        let each = self.each(part, |this, _| {
            this.statements.extend(quote!(#count += 1;));
            Some(())
        })?;
        Some(quote!({ let mut #count = 0i64; #each #count }))
    }

    /// A search of its own, or a merge join with the innermost loop.
    fn is_in(&mut self, item: &Expr, set: &Expr) -> Option<TokenStream> {
        let Part::Stored(facts, Lattice::Set(_), loops) = self.part(set)? else { return None };
        let (ty, wanted) = (scalar_type(&item.ty)?, self.scalar(item)?);
        if loops == self.loops.len() {
            return Some(quote!(#facts.search::<#ty>()?.finds(#wanted)?));
        }
        let (Part::Scalar(item), search) = (self.part(item)?, self.emitter.temporary("search")) else { return None };
        let [innermost] = &mut self.loops[loops..] else { return None };
        innermost.searches.extend(quote!(let mut #search = #facts.search::<#ty>()?;));
        (innermost.ascending == Some(item)).then(|| quote!(#search.finds(#wanted)?))
    }

    fn json(&mut self, expr: &Expr) -> Option<()> {
        match &expr.kind {
            ExprKind::Record(values) => self.object(&expr.ty, |this, index| this.json(&values[index])),
            ExprKind::ListOf(item, clauses) => {
                let (source @ (Clause::Each(..) | Clause::EachEntry(..)), filters) = clauses.split_first()? else {
                    return None;
                };
                self.items(*b"[]", self.part(source.input())?, |this, parts| {
                    (source.bound().len() == parts.len()).then_some(())?;
                    this.parts.extend(source.bound().into_iter().zip(parts.iter().cloned()));
                    for filter in filters {
                        let Clause::If(condition) = filter else { return None };
                        let condition = this.scalar(condition)?;
                        this.statements.extend(quote!(if !#condition { continue; }));
                    }
                    this.json(item)
                })
            }
            // Most texts that a program spells out need no escape.
            ExprKind::Text(text) if text.bytes().all(|byte| byte >= b' ' && !b"\"\\".contains(&byte)) => {
                (self.values, self.literal_bytes) = (self.values + 1, self.literal_bytes + text.len());
                self.literal += &format!("\"{text}\"");
                Some(())
            }
            ExprKind::Var(_) | ExprKind::Field(..) => self.json_of(self.part(expr)?, &expr.ty),
            _ => self.scalar(expr).map(|scalar| self.put(scalar, &expr.ty)),
        }
    }

    fn json_of(&mut self, part: Part<'a>, ty: &Type) -> Option<()> {
        match (ty, &part) {
            (Type::Record(fields), _) => {
                self.object(ty, |this, index| this.json_of(field(part.clone(), index)?, &fields[index].1))
            }
            (Type::Set(item), _) => self.items(*b"[]", part, |this, parts| this.json_of(parts[0].clone(), item)),
            (Type::Map(key, value), _) if matches!(**key, Type::Text(_)) => self.items(*b"{}", part, |this, parts| {
                this.json_of(parts[0].clone(), key)?;
                this.literal += ":";
                this.json_of(parts[1].clone(), value)
            }),
            (Type::Option(item), Part::Stored(_, Lattice::Max(_), _)) => {
                let ((facts, _), rest) = (self.passed(part)?, self.emitter.temporary("rest"));
                let some = self.block(|this| this.take_whole(item, &rest).and_then(|it| this.json_of(it, item)))?;
                self.values += 1;
                self.flush();
                let out = &self.out;
                self.statements.extend(quote! {
                    if let Some(mut #rest) = #facts.max() { #some } else { #out.extend_from_slice(b"null"); }
                });
                Some(())
            }
            _ => {
                self.values += 1;
                self.scalar_of(part).map(|scalar| self.put(scalar, ty))
            }
        }
    }

    fn put(&mut self, scalar: TokenStream, ty: &Type) {
        let (quote, out) = (if matches!(ty, Type::Text(_)) { "\"" } else { "" }, self.out.clone());
        self.literal += quote;
        self.flush();
        self.statements.extend(quote!(#scalar.put(#out);));
        self.literal += quote;
    }

    /// A record leaves out a field that is `none`, so only one with no `Option` always has the same keys.
    fn object(&mut self, ty: &Type, mut value: impl FnMut(&mut Self, usize) -> Option<()>) -> Option<()> {
        let Type::Record(fields) = ty else { return None };
        self.values += 1;
        self.literal += "{";
        for (index, (name, ty)) in fields.iter().enumerate() {
            self.literal += &format!("{}\"{name}\":", if index == 0 { "" } else { "," });
            value(self, index).filter(|()| !matches!(ty, Type::Option(_)))?;
        }
        self.literal += "}";
        Some(())
    }

    /// An array or an object, with an item for each turn that `item` does not leave early.
    fn items(
        &mut self,
        [open, close]: [u8; 2],
        source: Part<'a>,
        item: impl FnOnce(&mut Self, &[Part<'a>]) -> Option<()>,
    ) -> Option<()> {
        self.values += 1;
        self.literal.push(open.into());
        self.flush();
        let (each, out) =
            (self.each(source, |this, parts| item(this, parts).map(|()| this.literal += ","))?, &self.out);
        self.statements.extend(quote!(#each projection::end_items(#out);));
        self.literal.push(close.into());
        Some(())
    }
}

fn field(record: Part, index: usize) -> Option<Part> {
    match record {
        Part::Record(mut fields) => Some(fields.swap_remove(index)),
        Part::Stored(facts, Lattice::Record(fields), loops) if index < MOST_FIELDS => {
            let number = number(index);
            Some(Part::Stored(quote!(#facts.field(#number)), &fields[index].1, loops))
        }
        _ => None,
    }
}

/// An operator that cannot fault.
fn operator(op: BinaryOp) -> Option<TokenStream> {
    Some(match op {
        BinaryOp::Equal => quote!(==),
        BinaryOp::NotEqual => quote!(!=),
        BinaryOp::Less => quote!(<),
        BinaryOp::LessOrEqual => quote!(<=),
        BinaryOp::Greater => quote!(>),
        BinaryOp::GreaterOrEqual => quote!(>=),
        BinaryOp::And => quote!(&&),
        BinaryOp::Or => quote!(||),
        _ => return None,
    })
}
