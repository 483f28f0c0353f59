//! Flows: the main line is straight code, and each arm is a block that returns.

use becalm_ir::{End, Expr, Outcome, Span, VarId};
use becalm_plan::{Action, Arm, Block, Operation, OtherCalls, Pass};
use proc_macro2::TokenStream;
use quote::quote;

use crate::Emitter;
use crate::print::number;
use crate::scope::Kind;

impl Emitter<'_> {
    /// The body of an `async fn`.
    pub fn flow(&mut self, block: &Block) -> TokenStream {
        let (statements, answer) = self.line(block);
        quote!(#statements #answer)
    }

    /// The statements of a block, and then the expression for its answer.
    fn line(&mut self, block: &Block) -> (TokenStream, TokenStream) {
        let mut statements = TokenStream::new();
        let mut last = TokenStream::new();
        for operation in &block.operations {
            statements.extend([
                last,
                self.comment(operation.step.span),
                self.schedule(operation),
                other_calls(operation),
            ]);
            last = self.operation(operation);
        }
        let Some(end) = block.answer else { return (statements, last) };
        statements.extend([last, self.comment(end.span())]);
        (statements, self.answer_of(end))
    }

    pub fn answer_of(&mut self, end: &End) -> TokenStream {
        match end {
            End::Reply { status, body, .. } => {
                let (status, body) = (number(usize::from(*status)), self.body_of_reply(body));
                quote!(flow::reply(#status, #body))
            }
            End::Error { status, code, detail, .. } => {
                let (status, detail) = (number(usize::from(*status)), self.sent(detail));
                quote!(flow::error(#status, #code, #detail))
            }
            End::Done { .. } => quote!(flow::done()),
        }
    }

    fn body_of_reply(&mut self, body: &Expr) -> TokenStream {
        let free = Vec::from_iter(self.program.free_in_reply(body).into_iter().map(|it| self.variable(it).borrowed()));
        if free.is_empty() {
            return self.sent(body);
        }
        let body = self.borrowed(body);
        quote!(becalm_data::budget::sent_beyond(#(becalm_data::Value::size(#free))+*, #body)?)
    }

    /// Statements, or for a `Once` the expression for its workflow's answer.
    fn operation(&mut self, operation: &Operation) -> TokenStream {
        match operation.action {
            Action::Let { .. } | Action::Narrow { .. } | Action::If { .. } => {
                self.pure(&operation.action, |this| this.diverted(operation))
            }
            Action::Merge(merge) => self.merge(operation, merge),
            Action::Read { read, name, until } => self.read(operation, read, name, until),
            Action::Close { .. } => self.close(operation),
            Action::Once { role, workflow, key, identity } => self.once(role, workflow, key, identity),
            Action::Seal { place, name } => self.seal(operation, place, name),
            Action::Take { place, amount, name } => self.take(operation, place, amount, name),
            Action::Fold { place, ref event, before, after } => self.fold(operation, place, event, before, after),
            Action::Call { service, args, ref prepaid, name } => {
                self.call_service(operation, service, args, prepaid, name)
            }
            Action::Erase { role, key } => self.erase(operation, role, key),
            Action::Early(answer) => {
                let (answer, step) = (self.answer_of(answer), self.constants.step(operation.step));
                quote!(flow::early(&cx, #step, #answer?).await;)
            }
            Action::Settle { verdict, ref holds } => self.settle(operation, verdict, holds),
        }
    }

    /// The statement of a pure step. `arm` writes those that turn an event from the main line.
    pub fn pure(&mut self, action: &Action, arm: impl FnOnce(&mut Self) -> TokenStream) -> TokenStream {
        match *action {
            Action::Let { name, value } => {
                let (value, name) = (self.owned(value), self.bind(name, Kind::Place));
                quote!(let #name = #value;)
            }
            Action::Narrow { pattern, value } => {
                let (matched, arm) = (self.owned(value), arm(self));
                let pattern = self.pattern(&value.ty, pattern, Kind::Place);
                quote!(let #pattern = #matched else { #arm };)
            }
            Action::If { condition } => {
                let (condition, arm) = (self.owned(condition), arm(self));
                quote!(if #condition { #arm })
            }
            _ => unreachable!("this is called for a pure step"),
        }
    }

    fn diverted(&mut self, operation: &Operation) -> TokenStream {
        self.arm(operation.arm(&Outcome::Diverted).expect("this step has its one arm"))
    }

    /// The statements of an arm, with its name already bound.
    pub fn arm(&mut self, arm: &Arm) -> TokenStream {
        let (statements, answer) = self.block_scope(|this| this.line(&arm.body));
        quote!(#statements return #answer;)
    }

    /// The arm of a `match` for this outcome, if the step has one. `carries` says whether the variant has a payload.
    pub fn case(
        &mut self,
        operation: &Operation,
        outcome: Outcome,
        variant: TokenStream,
        carries: bool,
    ) -> Option<TokenStream> {
        let arm = operation.arm(&outcome)?;
        self.block_scope(|this| {
            let name = arm.source.binds.map(|name| this.bind(name, Kind::Place));
            let payload = carries.then(|| name.map_or(quote!((_)), |name| quote!((#name))));
            let body = this.arm(arm);
            Some(quote!(#variant #payload => { #body }))
        })
    }

    /// The arm of a `match` for a key that is gone. Even a state that does not expire has one, since it may in another version,
    /// or be retired and deleted.
    pub fn expired(&mut self, operation: &Operation, variant: TokenStream) -> Option<TokenStream> {
        let fault = quote!(#variant => return Err(Fault::Expired),);
        self.case(operation, Outcome::Expired, variant, false).or(Some(fault))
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

    /// The statement that tells the runtime how the passes have rewritten an operation, if it needs to know.
    fn schedule(&self, Operation { rewrites, then_reads, .. }: &Operation) -> TokenStream {
        let then_reads = then_reads.map(|state| self.constants.table(state));
        let fields = Vec::from_iter(rewrites.iter().filter_map(|pass| match pass {
            Pass::FenceAtOnce => Some(quote!(fence_at_once: true)),
            Pass::AnswerWithDecision => Some(quote!(answer_with_decision: true)),
            Pass::SkipCommitWait => Some(quote!(skip_commit_wait: true)),
            Pass::JointReads => then_reads.as_ref().map(|table| quote!(then_reads: Some(#table))),
            Pass::RulesOnDeltas | Pass::CompiledEnds => None,
        }));
        if fields.is_empty() {
            return TokenStream::new();
        }
        quote!(cx.schedule(Schedule { #(#fields,)* ..Schedule::default() });)
    }

    pub fn comment(&mut self, span: Span) -> TokenStream {
        self.printer.quote(self.source.text, span)
    }
}

/// The statement that tells the runtime what other calls the workflow might make in place of this one, if any.
fn other_calls(Operation { other_calls: OtherCalls { rivals, later }, .. }: &Operation) -> TokenStream {
    if rivals.is_empty() && later.is_empty() {
        return TokenStream::new();
    }
    quote!(cx.has_other_calls(OtherCalls { rivals: &[#(#rivals),*], later: &[#(#later),*] });)
}
