//! `erase`: it is decided where the key's seals are, it holds nothing while it waits for them, and its own answer goes too.

use becalm_ir::{Key, Op, RoleId, Step};
use becalm_syntax::Diagnostic;

use crate::flow::Path;
use crate::{Checker, Duplication, Location};

impl Checker<'_> {
    /// A workflow keeps its variables while it waits, which may be for years.
    pub(crate) fn ends_at_an_erasure(&mut self, step: &Step, path: &Path) {
        let (Op::Read { state, key, within: Some(deadline), .. }, &Location::Role { role, key: home }) =
            (&step.op, &path.stream.location)
        else {
            return;
        };
        let Some((_, erasure)) = self.program.erasures().find(|it| deadline.is_wait && it.0 == role) else { return };
        if self.program.erased_states(role).all(|it| it != *state) || home.number != self.values.number(&key.value) {
            let name = &self.program.roles[role].name;
            let error = Diagnostic::new("this wait would outlast an erasure", step.span, "its flag is not erased")
                .also(erasure.span, format!("a key of `{name}` can be erased"))
                .explain("The workflow would keep its data, and act on it later.")
                .hint(format!("use the key of the `once`, and declare the flag `expires after 100 years at {name}`"));
            self.errors.push(error);
        }
    }

    pub(crate) fn erase(&mut self, step: &Step, role: RoleId, key: &Key, path: &Path) {
        self.coordination_key(key);
        let name = &self.program.roles[role].name;
        let elsewhere = Diagnostic::new("`erase` needs a `once` at its own role and key", step.span, "")
            .explain("The group that keeps a key's answers and decides its seals is the only one that can end them.")
            .hint(format!("put `once id at {name}[key] for 1 day` before it, with the same key"));
        let (Location::Role { role: home, key: home_key }, &Duplication::ExactlyOnce { once, .. }) =
            (&path.stream.location, &path.stream.duplication)
        else {
            return self.errors.push(elsewhere);
        };
        if *home != role || home_key.number != self.values.number(&key.value) {
            return self.errors.push(elsewhere.also(once, "this is for another"));
        }
        if path.is_answer_kept_for_ever {
            let error = Diagnostic::new("the answer of an `erase` would be kept for ever", once, "this has no `for`")
                .also(step.span, "this spares its own answer")
                .explain("That answer is stored under the key's name, so that a client can repeat the request.")
                .hint("add `for 1 day` after the key");
            self.errors.push(error);
        }
    }
}
