//! Items may be written in any order, but each is resolved after those that it uses, and none may use itself.

use crate::Resolver;
use becalm_syntax::Diagnostic;
use becalm_syntax::ast::Name;
use std::collections::HashMap;

#[derive(Clone, Copy, PartialEq)]
enum Visit {
    Unseen,
    Open,
    Done,
}

impl Resolver {
    /// Takes each item's name and the names that it mentions, and gives the items' indices, those used before their
    /// users. It reports each cycle, whose members then fail quietly, since one is not defined when it is needed.
    pub(crate) fn dependency_order(&mut self, items: &[(&Name, Vec<&Name>)], why: &str, hint: &str) -> Vec<usize> {
        let index: HashMap<_, _> = items.iter().enumerate().map(|(index, (name, _))| (&name.text, index)).collect();
        let mut visits = vec![Visit::Unseen; items.len()];
        let mut order = Vec::new();
        for root in 0..items.len() {
            if visits[root] != Visit::Unseen {
                continue;
            }
            // The stack is our own because a chain of items can be as long as the program.
            let mut stack = vec![(root, items[root].1.iter())];
            while let Some((user, mentions)) = stack.last_mut() {
                visits[*user] = Visit::Open;
                let Some(mention) = mentions.next() else {
                    visits[*user] = Visit::Done;
                    order.push(*user);
                    stack.pop();
                    continue;
                };
                match index.get(&mention.text).map(|&used| (used, visits[used])) {
                    Some((used, Visit::Unseen)) => stack.push((used, items[used].1.iter())),
                    Some((used, Visit::Open)) => {
                        let title = format!("`{}` is defined in terms of itself", mention.text);
                        let error = Diagnostic::new(title, mention.span, "and comes back here");
                        self.report(error.also(items[used].0.span, "the cycle starts here").explain(why).hint(hint));
                    }
                    Some((_, Visit::Done)) | None => {}
                }
            }
        }
        order
    }
}
