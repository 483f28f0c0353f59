//! An edit of a credential can be undone by another edit, and made again. Its guard counts these *turns*, and is lifted while
//! their number is odd. Each turn is a guard whose name has its number, so gateways that take the same turn at once agree.

use super::credentials::versions_of_edit;
use super::{Guard, Guards, Memory, Promise, Term, Terms};

fn turns_of(guard: &str) -> String {
    format!("turn of {guard}: ")
}

impl Guards {
    pub(super) fn is_lifted(&self, guard: &str) -> bool {
        self.names_after(&turns_of(guard)).count() % 2 == 1
    }

    pub(super) fn set_lifted(&mut self, guard: &str, is_lifted: bool) {
        if self.is_lifted(guard) != is_lifted {
            let start = turns_of(guard);
            let guard = format!("{start}{}", self.names_after(&start).count());
            let turn = Term { guard, subject: String::new(), promise: Promise::Credential, setting: None };
            self.0.insert(turn.guard.clone(), Guard::of(&turn));
        }
    }
}

impl Memory {
    /// Lifts the guard of each edit of the `served` version's credentials, if later edits have led back to that version.
    ///
    /// A gateway does this only once, after it has first stated its terms. One that still serves such an edit puts its guard
    /// back whenever it states its own, and so has the last word.
    pub fn lift_undone_edits(&mut self, served: &Terms) {
        // Only a gateway whose version follows another states such a promise.
        if served.all.iter().all(|term| term.promise != Promise::Credential) {
            return;
        }
        let name = format!("{:016x}", served.version);
        let is_undone = |guard: &&String| {
            let leads_back = |(later, earlier)| earlier == name && self.guards.descendants(later).contains(&*name);
            // A gateway that has a term under this guard was built for that very edit.
            versions_of_edit(guard).is_some_and(leads_back) && served.all.iter().all(|term| term.guard != **guard)
        };
        for guard in Vec::from_iter(self.guards.0.keys().filter(is_undone).cloned()) {
            self.guards.set_lifted(&guard, true);
        }
    }
}
