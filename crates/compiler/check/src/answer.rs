//! What a client may be told: a final value, or a lower bound that says it is one.

use becalm_ir::{End, Expr, Span};
use becalm_syntax::Diagnostic;

use crate::Checker;
use crate::flow::Path;
use crate::growth::Monotonicity;
use crate::misuse::Need;

impl Checker<'_> {
    pub(crate) fn end(&mut self, end: &End, path: &Path) {
        match end {
            End::Reply { so_far, body, span, .. } => {
                self.reply(body, *so_far);
                self.no_leaks(*span, path);
                self.no_false_success(*span, path);
            }
            End::Error { detail, span, .. } => {
                self.require_fixed(detail, Need::Answer);
                self.no_leaks(*span, path);
            }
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
