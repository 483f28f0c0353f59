//! Flows: the main line is straight code, and each arm is a block that returns.

use becalm_ir::{Arm, End, Expr, Op, Outcome, Span, Step, VarId};
use proc_macro2::{Literal, TokenStream};
use quote::quote;

use crate::print;
use crate::scope::{Input, Kind};
use crate::walk::Rest;
use crate::{Emitter, Pass};

impl Emitter<'_> {
    /// The body of an `async fn`.
    pub fn flow(&mut self, rest: Rest) -> TokenStream {
        let (statements, answer) = self.line(rest);
        quote!(#statements #answer)
    }

    /// The steps of one line, and then the expression for its answer.
    fn line(&mut self, rest: Rest) -> (TokenStream, TokenStream) {
        let mut statements = TokenStream::new();
        for (index, step) in rest.steps.iter().enumerate() {
            statements.extend(self.comment(step.span));
            if let Op::Once { identity, key, .. } = &step.op {
                return (statements, self.once(step, identity, key, rest.after(index)));
            }
            if let Op::Call { .. } = step.op {
                statements.extend(self.prepay(&becalm_ir::expressions_after(&rest.steps[index..], rest.end)));
            }
            statements.extend(self.schedule(step));
            statements.extend(self.step(step));
        }
        let (End::Reply { status, span, .. } | End::Error { status, span, .. }) = rest.end;
        statements.extend(self.comment(*span));
        let status = Literal::u16_unsuffixed(*status);
        let answer = match rest.end {
            End::Reply { body, .. } => {
                let body = self.sent(body);
                quote!(flow::reply(#status, #body))
            }
            End::Error { code, detail, .. } => {
                let detail = self.sent(detail);
                quote!(flow::error(#status, #code, #detail))
            }
        };
        (statements, answer)
    }

    /// Pays for the variables that these expressions will use. An event that is too large to finish then faults before
    /// its call, while it can still be refused.
    fn prepay(&self, later: &[&Expr]) -> TokenStream {
        let payments = self.inputs(later).into_iter().filter_map(|input| match input {
            Input::Variable(variable) => Some(self.variable(variable).borrowed()),
            Input::Setting(_) => None,
        });
        quote!(#(sent(#payments)?;)*)
    }

    /// Tells the runtime what the passes have found that this step need not wait for.
    fn schedule(&self, step: &Step) -> Option<TokenStream> {
        let passes = &self.schedules[&step.id];
        let fields = passes.iter().map(|pass| match pass {
            Pass::FenceAtOnce => quote!(fence_at_once),
            Pass::AnswerWithDecision => quote!(answer_with_decision),
            Pass::SkipCommitWait => quote!(skip_commit_wait),
        });
        (!passes.is_empty()).then(|| quote!(cx.schedule(Schedule { #(#fields: true,)* ..Schedule::default() });))
    }

    fn step(&mut self, step: &Step) -> TokenStream {
        match &step.op {
            Op::Let { name, value } => {
                let (value, name) = (self.owned(value), self.bind(*name, Kind::Place));
                quote!(let #name = #value;)
            }
            Op::Narrow { pattern, value } => {
                let (matched, arm) = (self.owned(value), self.diverted(step));
                let pattern = self.pattern(&value.ty, pattern, Kind::Place);
                quote!(let #pattern = #matched else { #arm };)
            }
            Op::If { condition } => {
                let (condition, arm) = (self.owned(condition), self.diverted(step));
                quote!(if #condition { #arm })
            }
            Op::Merge(merge) => self.merge(step, merge),
            Op::Read { state, key, clauses, name, until } => {
                self.read(step, *state, key, clauses, *name, until.as_ref())
            }
            Op::Close { .. } => self.close(step),
            Op::Seal { state, key, name } => self.seal(step, *state, key, *name),
            Op::Take { amount, state, key, clauses, name } => self.take(step, amount, *state, key, clauses, *name),
            Op::Fold { state, key, before, after, update } => self.fold(step, *state, key, *before, *after, update),
            Op::Call { service, args, name } => self.call_service(step, *service, args, *name),
            Op::Commit { holds } => {
                let commit = |(hold, note): &(_, Option<_>)| {
                    let note = note.as_ref().map(|note| self.sent(note));
                    let note = note.map_or(quote!(Bytes::default()), |note| quote!(Value::to_bytes(#note)));
                    (*hold, quote!(Verdict::Commit { payload: #note }))
                };
                let verdicts = holds.iter().map(commit).collect();
                self.settle(step, verdicts)
            }
            Op::Release { holds } => {
                self.settle(step, holds.iter().map(|hold| (*hold, quote!(Verdict::Release))).collect())
            }
            Op::Once { .. } => unreachable!("a `once` ends its line"),
        }
    }

    fn diverted(&mut self, step: &Step) -> TokenStream {
        self.arm(step.arm(&Outcome::Diverted).expect("this step has its one arm"))
    }

    /// The statements of an arm, with its name already bound.
    pub fn arm(&mut self, arm: &Arm) -> TokenStream {
        let (statements, answer) = self.block_scope(|this| this.line(Rest::of(&arm.flow)));
        quote!(#statements return #answer;)
    }

    /// The arm of a `match` for this outcome, if the step has one. `carries` says whether the variant has a payload.
    pub fn case(&mut self, step: &Step, outcome: Outcome, variant: TokenStream, carries: bool) -> Option<TokenStream> {
        let arm = step.arm(&outcome)?;
        self.block_scope(|this| {
            let name = arm.binds.map(|name| this.bind(name, Kind::Place));
            let payload = carries.then(|| name.map_or(quote!((_)), |name| quote!((#name))));
            let body = this.arm(arm);
            Some(quote!(#variant #payload => { #body }))
        })
    }

    /// Goes on with `main`, whose payload is bound to `name`, or else takes one of `cases`. A case is `None` if
    /// `check` found that it cannot happen.
    pub fn branch(
        &mut self,
        outcome: TokenStream,
        main: TokenStream,
        name: Option<VarId>,
        cases: Vec<Option<TokenStream>>,
    ) -> TokenStream {
        let impossible = cases.iter().any(Option::is_none).then(|| quote!(_ => unreachable!(),));
        match name.map(|name| self.bind(name, Kind::Place)) {
            Some(name) => quote!(let #name = match #outcome { #main(#name) => #name, #(#cases)* #impossible };),
            None if cases.iter().all(Option::is_none) => quote!(#outcome;),
            None => quote!(match #outcome { #main => {} #(#cases)* #impossible }),
        }
    }

    pub fn comment(&mut self, span: Span) -> TokenStream {
        self.printer.quote(self.source.text, span)
    }

    pub fn number(&self, step: &Step) -> Literal {
        print::id(step.id)
    }
}
