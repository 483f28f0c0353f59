//! A client that makes up cursors can find every byte of a page's elements by bisection. So a reply must show them whole.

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
    shown: BTreeSet<Part>,
}

pub(crate) fn is_page(expr: &Expr) -> bool {
    matches!(expr.kind, ExprKind::Builtin(Builtin::Page | Builtin::PageAscending, _))
}

/// An error for each of a flow's `pages` whose elements no reply shows whole.
pub(crate) fn errors<'p>(flow: &Flow, pages: impl Iterator<Item = &'p Expr>) -> Vec<Diagnostic> {
    let mut replies = Replies::default();
    replies.follow(flow);
    let error = |page: &Expr| {
        Diagnostic::new("a reply must show every item of a page, whole", page.span, "")
            .explain("A client can work out the items from the cursors, even those and the fields that a reply leaves out.")
            .hint("reply with the page or its `items`. Filter before you page, and keep private fields in the values of a map")
    };
    pages.filter(|page| !replies.show_the_items_of(page)).map(error).collect()
}

impl Replies {
    fn follow(&mut self, flow: &Flow) {
        for step in &flow.steps {
            if let Op::Let { name, value } = &step.op {
                self.bind(*name, value);
            }
            step.arms.iter().for_each(|arm| self.follow(&arm.flow));
        }
        if let End::Reply { body, .. } = &flow.end {
            let contents = self.contents(body);
            self.shown.extend(contents.has);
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
