//! A client that makes up cursors can find every byte of a page's elements by bisection. So every answer must show them whole.

use std::collections::{BTreeMap, BTreeSet};

use becalm_ir::{Builtin, Clause, End, Expr, ExprKind, Flow, Op, Type, VarId};
use becalm_syntax::Diagnostic;

/// A `page`, by its address in the program, and the fields that lead to a part of its value. [`ELEMENT`] stands for each item.
type Part = (*const Expr, Vec<usize>);

const ELEMENT: usize = usize::MAX;

/// What a value has of some pages.
#[derive(Clone, Default)]
struct Contents {
    /// The part that the value is, if it is just one.
    is: Option<Part>,
    has: BTreeSet<Part>,
}

impl Contents {
    fn of(part: Option<Part>) -> Contents {
        Contents { has: part.iter().cloned().collect(), is: part }
    }

    fn within(self, index: usize) -> Contents {
        Contents::of(self.is.map(|(page, path)| (page, [path, vec![index]].concat())))
    }
}

#[derive(Default)]
struct Replies {
    variables: BTreeMap<VarId, Contents>,
    /// What the reply that is being judged has.
    shown: BTreeSet<Part>,
    errors: Vec<Diagnostic>,
}

pub(crate) fn is_page(expr: &Expr) -> bool {
    matches!(expr.kind, ExprKind::Builtin(Builtin::Page | Builtin::PageAscending, _))
}

/// An error for each answer that follows a `page`, and does not show its items whole.
pub(crate) fn errors(flow: &Flow) -> Vec<Diagnostic> {
    let mut replies = Replies::default();
    replies.follow(flow, Vec::new());
    replies.errors
}

impl Replies {
    /// `pages` have been taken on the way to this flow. Any answer after one may depend on it.
    fn follow<'p>(&mut self, flow: &'p Flow, mut pages: Vec<&'p Expr>) {
        let within = |expr: &'p Expr| expr.subexpressions().filter(|it| is_page(it));
        for step in &flow.steps {
            pages.extend(step.op.expressions().into_iter().flat_map(within));
            if let Op::Let { name, value } = &step.op {
                self.bind(*name, value);
            }
            step.arms.iter().for_each(|arm| self.follow(&arm.flow, pages.clone()));
        }
        pages.extend(flow.end.expression().into_iter().flat_map(within));
        self.shown = if let End::Reply { body, .. } = &flow.end { self.contents(body).has } else { BTreeSet::new() };
        if let Some(page) = pages.into_iter().find(|page| !self.show_the_items_of(page)) {
            let error = Diagnostic::new("a reply must show every item of a page, whole", page.span, "")
                .also(flow.end.span(), "this answer does not")
                .explain("A client can work out the items from the cursors, even what an answer leaves out.")
                .hint("filter, and give any other answer, before you page. Keep private fields in the values of a map");
            self.errors.push(error);
        }
    }

    fn bind(&mut self, name: VarId, value: &Expr) {
        let contents = self.contents(value);
        self.variables.insert(name, contents);
    }

    fn contents(&mut self, expr: &Expr) -> Contents {
        let parts = match &expr.kind {
            _ if is_page(expr) => return Contents::of(Some((expr, Vec::new()))),
            ExprKind::Var(name) => return self.variables.get(name).cloned().unwrap_or_default(),
            ExprKind::Field(record, index) => return self.contents(record).within(*index),
            ExprKind::Let(name, value, body) => {
                self.bind(*name, value);
                return self.contents(body);
            }
            ExprKind::Record(_) | ExprKind::List(_) | ExprKind::Variant(..) => expr.children(),
            ExprKind::ListOf(item, clauses) if self.keeps_every_element(clauses) => vec![&**item],
            ExprKind::MapOf(key, _, clauses) if self.keeps_every_element(clauses) => vec![&**key],
            _ => Vec::new(),
        };
        Contents { is: None, has: parts.into_iter().flat_map(|part| self.contents(part).has).collect() }
    }

    /// Also binds the clauses' variables.
    fn keeps_every_element(&mut self, clauses: &[Clause]) -> bool {
        let [Clause::Each(element, all), rest @ ..] = clauses else { return false };
        let contents = self.contents(all).within(ELEMENT);
        self.variables.insert(*element, contents);
        rest.iter().all(|clause| {
            let Clause::Let(name, value) = clause else { return false };
            self.bind(*name, value);
            true
        })
    }

    fn show_the_items_of(&self, page: &Expr) -> bool {
        let Type::Record(fields) = &page.ty else { unreachable!("a page is a record") };
        let items = fields.iter().position(|it| it.0 == "items").expect("a page has items");
        let Type::List(element) = &fields[items].1 else { unreachable!("its items are a list") };
        self.show(page, &[items, ELEMENT], element)
    }

    fn show(&self, page: *const Expr, path: &[usize], ty: &Type) -> bool {
        let shows_field = |(index, field): (usize, &(_, Type))| self.show(page, &[path, &[index]].concat(), &field.1);
        (0..=path.len()).any(|length| self.shown.contains(&(page, path[..length].to_vec())))
            || matches!(ty, Type::Record(fields) if fields.iter().enumerate().all(shows_field))
    }
}
