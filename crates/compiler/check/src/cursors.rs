//! A client that fills a key of its own gets a cursor for any element, and can then find every byte of another key's elements by
//! bisection. So every answer must show a page's items whole.

use std::collections::{BTreeMap, BTreeSet};

use becalm_ir::{Clause, End, Expr, ExprKind, Flow, Op, Request, Type, VarId};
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

/// An error for each answer that follows a `page`, and does not show its items whole.
pub(crate) fn errors(request: &Request) -> impl Iterator<Item = Diagnostic> {
    let mut replies = Replies::default();
    if request.flow.all_steps().iter().all(|step| step.op.only_reads()) {
        replies.follow(&request.flow, Vec::new());
    }
    replies.errors.into_iter().map(|error| error.in_flows(&request.uses))
}

impl Replies {
    /// `pages` have been taken on the way to this flow. Any answer after one may depend on it.
    fn follow<'p>(&mut self, flow: &'p Flow, mut pages: Vec<&'p Expr>) {
        let within = |expr: &'p Expr| expr.subexpressions().filter(|it| it.is_page());
        for step in &flow.steps {
            pages.extend(step.op.expressions().into_iter().flat_map(within));
            if let Op::Let { name, value } = &step.op {
                self.bind(*name, value);
            }
            step.arms.iter().for_each(|arm| self.follow(&arm.flow, pages.clone()));
        }
        pages.extend(flow.end.expression().into_iter().flat_map(within));
        self.shown = match &flow.end {
            End::Reply { status: 204 | 205, .. } | End::Error { .. } | End::Done { .. } => BTreeSet::new(),
            End::Reply { body, .. } => self.contents(body).has,
        };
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
            _ if expr.is_page() => return Contents::of(Some((expr, Vec::new()))),
            ExprKind::Var(name) => return self.variables.get(name).cloned().unwrap_or_default(),
            ExprKind::Field(record, index) => return self.contents(record).within(*index),
            ExprKind::Let(name, value, body) => {
                self.bind(*name, value);
                return self.contents(body);
            }
            ExprKind::Record(_) | ExprKind::List(_) | ExprKind::Variant(..) => expr.children(),
            ExprKind::ListOf(item, clauses) => return self.of_loop(item, clauses).0,
            // A map sorts its keys, and so does not show which of them go with what is shown elsewhere.
            ExprKind::MapOf(key, value, clauses) => {
                let (mut keys, element) = self.of_loop(key, clauses);
                let is_whole = |(page, path): Part| matches!(&clauses[0].input().ty, Type::List(ty) if covers(&keys.has, page, &path, ty));
                if !element.is_some_and(is_whole) {
                    keys.has.clear();
                }
                keys.has.extend(self.contents(value).has.into_iter().filter(|part| takes(value, part)));
                return keys;
            }
            _ => Vec::new(),
        };
        Contents { is: None, has: parts.into_iter().flat_map(|part| self.contents(part).has).collect() }
    }

    /// What a comprehension has, and the part that its variable is. It may run no turn, so it shows only parts of its own elements,
    /// and of pages that are taken in a turn after its last filter.
    fn of_loop(&mut self, body: &Expr, clauses: &[Clause]) -> (Contents, Option<Part>) {
        let (mut element, mut shown_with) = (None, vec![body]);
        for (index, clause) in clauses.iter().enumerate() {
            match clause {
                Clause::Let(name, value) => {
                    self.bind(*name, value);
                    shown_with.push(value);
                }
                Clause::Each(variable, all) if index == 0 => {
                    let contents = self.contents(all).within(ELEMENT);
                    element.clone_from(&contents.is);
                    self.variables.insert(*variable, contents);
                }
                _ => (element, shown_with) = (None, vec![body]),
            }
        }
        let is_own = |part: &Part| {
            element.as_ref().is_some_and(|own| part.0 == own.0 && part.1.starts_with(&own.1))
                || shown_with.iter().any(|expr| takes(expr, part))
        };
        (Contents { is: None, has: self.contents(body).has.into_iter().filter(is_own).collect() }, element)
    }

    fn show_the_items_of(&self, page: &Expr) -> bool {
        let Type::Record(fields) = &page.ty else { unreachable!("a page is a record") };
        let items = fields.iter().position(|it| it.0 == "items").expect("a page has items");
        let Type::List(element) = &fields[items].1 else { unreachable!("its items are a list") };
        covers(&self.shown, page, &[items, ELEMENT], element)
    }
}

/// Whether the parts that are `shown` make up all of the one at this path.
fn covers(shown: &BTreeSet<Part>, page: *const Expr, path: &[usize], ty: &Type) -> bool {
    let covers_field = |(index, field): (usize, &(_, Type))| covers(shown, page, &[path, &[index]].concat(), &field.1);
    (0..=path.len()).any(|length| shown.contains(&(page, path[..length].to_vec())))
        || matches!(ty, Type::Record(fields) if fields.iter().enumerate().all(covers_field))
}

/// Whether the part's page is taken within the expression.
fn takes(expr: &Expr, part: &Part) -> bool {
    expr.subexpressions().any(|it| std::ptr::eq(it, part.0))
}
