//! What a client may be told: a final value, or a lower bound that says it is one.

use becalm_ir::{End, Expr, Span, Step};
use becalm_syntax::Diagnostic;

use crate::Checker;
use crate::flow::Path;
use crate::growth::Monotonicity;
use crate::holds::Fate;
use crate::misuse::Need;

impl Checker<'_> {
    pub(crate) fn end(&mut self, end: &End, path: &Path) {
        self.no_leaks(end.span(), path);
        self.answer(end, path);
    }

    /// Every path answers exactly once.
    fn answer(&mut self, end: &End, path: &Path) {
        match (end, path.answered) {
            (End::Reply { so_far, body, span, .. }, None) => {
                self.reply(body, *so_far);
                self.no_false_success(*span, path);
            }
            (End::Error { detail, .. }, None) => self.require_fixed(detail, Need::Answer),
            (End::Done { .. }, Some(_)) => {}
            (End::Done { span }, None) => self.errors.push(
                Diagnostic::new("this path ends without an answer", *span, "the client is still waiting")
                    .hint("end it with a `reply` or an `error`; `done` ends only a path that has answered `early`"),
            ),
            (_, Some(early)) => self.errors.push(
                Diagnostic::new("this path answers twice", end.span(), "nobody would be told this")
                    .also(early, "the client has been answered here")
                    .hint("end the path with `done`; to show how it ended, store that for another request to read"),
            ),
        }
    }

    pub(crate) fn early_answer(&mut self, step: &Step, answer: &End, path: &mut Path) {
        self.answer(answer, path);
        path.answered = Some(step.span);
        if path.stream.may_repeat() {
            let error = Diagnostic::new("an early answer needs a `once`", step.span, "nothing is logged yet")
                .explain("The client would stop retrying, and a crash could lose the steps that follow.")
                .hint("first say what identifies one event: `once id at Role[key] ordered \"…\"`");
            self.errors.push(error);
        }
        if let Some(hold) = path.holds.iter().find(|hold| hold.is_seal && hold.fate == Fate::Held) {
            let name = self.variable_name(hold.name);
            let error = Diagnostic::new(format!("an early answer while the seal `{name}` is held"), step.span, "")
                .explain("The client would have its answer while the key was neither sealed nor open to writers.")
                .hint(format!("commit or release `{name}` first"));
            self.errors.push(error);
        }
    }

    fn reply(&mut self, body: &Expr, so_far: Option<Span>) {
        match (self.values.growth.shape(body).worst(), so_far) {
            (Monotonicity::Fixed, None) | (Monotonicity::Rises(_) | Monotonicity::Tightens(_), Some(_)) => {}
            (Monotonicity::Fixed, Some(so_far)) => self.errors.push(
                Diagnostic::new("this reply is not a lower bound", so_far, "nothing in it is still growing")
                    .explain("Clients would be told to expect more, and none can come.")
                    .hint("remove `so far`"),
            ),
            // Whatever cures the earlier error may well make the value final.
            (Monotonicity::Rises(read) | Monotonicity::Tightens(read), None) if self.origins[&read].blamed => {}
            (Monotonicity::Rises(read) | Monotonicity::Tightens(read), None) => {
                let growing = format!("`{}` is still growing", self.variable_name(read));
                let error = Diagnostic::new("a lower bound is given as a final answer", body.span, "more may arrive")
                    .also(self.origins[&read].span, growing)
                    .explain("The same request can be told more a moment later, and its client has to know that.")
                    .hint("write `reply so far …`, or make the value final with `close` or `seal`");
                self.errors.push(error);
            }
            (monotonicity @ (Monotonicity::Falls(_) | Monotonicity::Unstable(_)), _) => {
                self.misuse(monotonicity, body.span, Need::Answer)
            }
        }
    }

    fn no_false_success(&mut self, reply: Span, path: &Path) {
        let Some(merge) = path.refused else { return };
        let error = Diagnostic::new("a success reply before the data is durable", reply, "this says it was saved")
            .also(merge, "on this path, this merge was turned away")
            .explain("The client would stop retrying, and the data would be nowhere.")
            .hint("answer with `error`, or merge the data somewhere else first");
        self.errors.push(error);
    }
}
