//! The rules of coordination: what `once` makes of a stream, what must come after it, and what keys may be.

use std::collections::BTreeSet;

use becalm_ir::{Expr, Key, Mark, Op, Request, RoleId, StateId, StateKind, Step};
use becalm_syntax::Diagnostic;

use crate::flow::Path;
use crate::misuse::Need;
use crate::{Checker, Duplication, Location, Order, StreamKey, StreamType};

impl Checker<'_> {
    pub(crate) fn once(&mut self, step: &Step, identity: &[Expr], role: RoleId, key: &Key, path: &mut Path) {
        self.coordination_key(key);
        identity.iter().for_each(|field| self.require_fixed(field, Need::Identity));
        if let Duplication::ExactlyOnce { once: earlier, .. } = path.stream.duplication {
            let error = Diagnostic::new("a path has more than one `once`", step.span, "the second is here")
                .also(earlier, "the event already runs exactly once from here")
                .hint("remove one; to let only one of many events win, use `first` or `fold`");
            return self.errors.push(error);
        }
        self.same_on_retry(step, identity, key, path);
        let fields = std::iter::once(&key.value).chain(identity).map(|field| field.span).collect();
        let stream_key = self.stream_key(&key.value);
        path.stream.location = Location::Role { role, key: stream_key };
        path.stream.duplication = Duplication::ExactlyOnce { once: step.span, fields };
        // If the key tells the identity, then only one event goes on under each key.
        let used: BTreeSet<_> = identity.iter().flat_map(Expr::variables).collect();
        if used.into_iter().all(|variable| self.program.is_injective([&key.value], variable)) {
            path.stream.order = Order::ByKey(stream_key);
        }
    }

    /// Under a signed token, no two users may come to one `once` with the same key and identity.
    pub(crate) fn answers_are_private(&mut self, request: &Request) {
        let user = request.claims.iter().find(|(_, claim)| claim == "sub").map(|it| it.0);
        for step in request.flow.all_steps().into_iter().filter(|_| request.token.is_some()) {
            let Op::Once { identity, key, .. } = &step.op else { continue };
            let fields = identity.iter().chain([&key.value]).map(|field| self.values.definition(field));
            let hint = match user {
                Some(user) if self.program.is_injective(fields, user) => continue,
                Some(user) => format!("put all of `{0}` in the identity: `once {0}, …`", self.variable_name(user)),
                None => "give the request a parameter `user: Text from \"sub\"`, and put that in the identity".into(),
            };
            let error = Diagnostic::new("one user could be given another's answer", step.span, "this lacks the user")
                .also(request.span, "each user has a token for this")
                .explain("Whoever sends the same key and identity is given the stored answer.");
            self.errors.push(error.hint(hint));
        }
    }

    fn stream_key(&mut self, key: &Expr) -> StreamKey {
        let is_constant = self.values.definition(key).variables().next().is_none();
        StreamKey { span: key.span, number: self.values.number(key), is_constant }
    }

    /// The rules that `seal`, `take` and `fold` share.
    pub(crate) fn coordinated(&mut self, step: &Step, key: &Key, stream: &StreamType) {
        self.after_once(step, stream);
        self.coordination_key(key);
    }

    pub(crate) fn after_once(&mut self, step: &Step, stream: &StreamType) {
        if !stream.may_repeat() {
            return;
        }
        let (title, explanation) = match step.op {
            Op::Call { .. } => (
                "an external call's key or fields can differ on a retry",
                "Nothing ties a retry to the first try, so the service would act on both.",
            ),
            Op::Read { .. } | Op::Close { .. } => {
                ("a deadline needs a `once`", "Each retry would begin the wait again, and could end it in another way.")
            }
            Op::Fold { .. } => ("folding a stream that may hold duplicates", "A retry would be applied a second time."),
            _ => (
                "a hold is taken by a stream that may hold duplicates",
                "A retry would ask for a second hold, and a gateway that crashed would never settle the first.",
            ),
        };
        let (source, repeats) = stream.duplicates();
        let error = Diagnostic::new(title, step.span, "needs each event exactly once")
            .also(source, repeats)
            .explain(explanation)
            .hint("first say what identifies one event: `once id at Role[key] ordered \"…\"`");
        self.errors.push(error);
    }

    pub(crate) fn coordination_key(&mut self, key: &Key) {
        self.require_fixed(&key.value, Need::Key);
        match (&key.global, self.values.depends_on_event(&key.value)) {
            (Some(mark), false) => self.reason(mark),
            (Some(mark), true) => self.needless_global(mark, "its key depends on the event"),
            (None, false) => self.errors.push(
                Diagnostic::new("coordination on a constant key", key.value.span, "no data of the event is in this")
                    .explain("All events would queue at the same few machines, however many machines there are.")
                    .hint("use a key that comes from the request, or add `global \"why one queue will do\"`"),
            ),
            (None, true) => {}
        }
    }

    /// The key of a merge, read or close. For a lattice it may be a constant, since nothing queues behind it. Any other
    /// state is reached through the leader of its key.
    pub(crate) fn state_key(&mut self, state: StateId, key: &Key) {
        if !matches!(self.program.states[state].kind, StateKind::Lattice { .. }) {
            return self.coordination_key(key);
        }
        self.require_fixed(&key.value, Need::Key);
        if let Some(mark) = &key.global {
            self.needless_global(mark, "a lattice has no leader for events to queue at");
        }
    }

    fn needless_global(&mut self, mark: &Mark, why: &str) {
        let error = Diagnostic::new(format!("this step is not global: {why}"), mark.span, "this mark has no effect");
        self.errors.push(error.hint("remove it"));
    }
}
