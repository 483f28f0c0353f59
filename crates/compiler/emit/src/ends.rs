//! A request's compiled ends: `parse`, which is its main line up to its one read or merge, and `write`, which is the rest.

use std::collections::BTreeSet;

use becalm_ir::{End, Pattern, VarId};
use becalm_plan::{Action, Handler, Operation, Pass};
use proc_macro2::{Ident, TokenStream};
use quote::quote;

use crate::Emitter;
use crate::names::Case;
use crate::parts::budget;
use crate::print::number;
use crate::scope::{Input, Kind};

/// A request's main line, cut at its one step that is not pure.
#[derive(Clone, Copy)]
pub struct Line<'l, 'a> {
    /// The request's parameters, in the order in which they are encoded.
    pub params: &'l [VarId],
    pub before: &'l [Operation<'a>],
    pub step: &'l Operation<'a>,
    pub after: &'l [Operation<'a>],
    pub reply: &'a End,
}

impl<'a> Emitter<'a> {
    /// The name of the request's `Ends` and the items that define it, if the plan gives it any. `index` is that of its route.
    pub fn ends(&mut self, index: usize, handler: &Handler<'a>, params: &[VarId]) -> Option<(Ident, TokenStream)> {
        let (name, operations) = (&handler.request.name, &handler.body.operations);
        let at = operations.iter().position(|it| it.rewrites.contains(&Pass::CompiledEnds))?;
        let (before, step, after) = (&operations[..at], &operations[at], &operations[at + 1..]);
        let line = Line { params, before, step, after, reply: handler.body.answer? };
        let ends = self.types.names.claim(&format!("{name} ends"), Case::Shouty);
        let [parse, write] = ["parse", "write"].map(|it| self.types.names.claim(&format!("{it} {name}"), Case::Snake));
        let parse_item = self.function_scope(Some(quote!(settings)), |this| this.parse_function(&parse, line));
        let write_item = self.function_scope(Some(quote!(settings)), |this| this.write_function(&write, line));
        let (table, merges) =
            (self.constants.table(step.action.place()?.state), matches!(step.action, Action::Merge(_)));
        let (step, index, gap) = (self.constants.step(step.step), number(index), self.printer.gap());
        let items = quote! {
            #gap
            static #ends: becalm_node::Ends = becalm_node::Ends {
                name: #name,
                step: #step,
                table: #table,
                merges: #merges,
                parse: #parse,
                write: #write,
                flow: |cx, params| ROUTES[#index].flow(cx, params),
            };
            #gap #parse_item #gap #write_item
        };
        Some((ends, items))
    }

    fn parse_function(&mut self, name: &Ident, line: Line) -> TokenStream {
        let (params, parsed) = (self.temporary("params"), self.temporary("parsed"));
        let body = self.on_the_budget(&params, line.params, |this| {
            let before = TokenStream::from_iter(line.before.iter().map(|it| this.pure_step(it)));
            let found = match line.step.action {
                Action::Merge(merge) => {
                    let write = this.write_into(Some(&parsed), merge, false);
                    quote!(becalm_data::ends::merge(#write, #parsed))
                }
                ref read => {
                    let key = this.sent(&read.place().expect("a read has a key").key.value);
                    quote!(becalm_data::ends::read(#parsed, #key))
                }
            };
            quote!(#before Ok(#found))
        });
        quote!(fn #name(settings: &Settings, #params: &[u8], #parsed: &mut becalm_node::Parsed) -> Option<()> { #body })
    }

    fn write_function(&mut self, name: &Ident, line: Line) -> TokenStream {
        let (params, facts) = (self.temporary("params"), self.temporary("facts"));
        let projection = self.block_scope(|this| this.projection(line, &params, &facts));
        let body = projection.unwrap_or_else(|| self.computed_reply(line, &params, &facts));
        quote!(fn #name(settings: &Settings, #params: &[u8], #facts: becalm_node::FactsRef) -> Option<Reply> { #body })
    }

    /// The body of a `write` that decodes the value, and computes as the flow does.
    fn computed_reply(&mut self, line: Line, params: &Ident, facts: &Ident) -> TokenStream {
        let (mut used, mut before) = (line.used_after_the_step(), Vec::new());
        for operation in line.before.iter().rev() {
            if let Action::Let { name, value } | Action::Narrow { pattern: &Pattern::Variant(_, Some(name)), value } =
                operation.action
                && used.contains(&name)
            {
                used.extend(value.variables());
                before.push(operation);
            }
        }
        self.on_the_budget(params, line.params_up_to(&used), |this| {
            let mut steps = TokenStream::from_iter(before.iter().rev().map(|it| this.pure_step(it)));
            if let Action::Read { read, name, until } = line.step.action {
                let (state, name) = (this.state_to_read(read.place.state), this.bind(name, Kind::Place));
                let is_enough = until.map(|it| this.owned(it)).into_iter();
                steps.extend(quote!(let #name = #state.shown(#facts); #(if !(#is_enough) { return Ok(None); })*));
            }
            steps.extend(line.after.iter().map(|it| this.pure_step(it)));
            let reply = this.answer_of(line.reply);
            quote!(#steps #reply.map(Some))
        })
    }

    /// Decodes these parameters and runs `body`, in which a fault gives `None`.
    fn on_the_budget(
        &mut self,
        encoded: &Ident,
        params: &[VarId],
        body: impl FnOnce(&mut Self) -> TokenStream,
    ) -> TokenStream {
        let (budget, input) = (budget(self.program.budget_factor()), self.temporary("input"));
        let params = Vec::from_iter(params.iter().map(|&it| self.parameter(Input::Variable(it))));
        let body = body(self);
        quote!(becalm_data::ends::run(#budget, #encoded, |#input| { #(let #params = #input.take();)* #body }))
    }

    /// A pure step, whose arm is left to the flow.
    fn pure_step(&mut self, operation: &Operation) -> TokenStream {
        self.pure(&operation.action, |_| quote!(return Ok(None);))
    }
}

impl<'l> Line<'l, '_> {
    /// The variables that are used once the step has its outcome.
    pub fn used_after_the_step(self) -> BTreeSet<VarId> {
        let until = if let Action::Read { until, .. } = self.step.action { until } else { None };
        let after = self.after.iter().flat_map(|it| it.step.op.expressions());
        after.chain(until).chain(self.reply.expression()).flat_map(|it| it.variables()).collect()
    }

    /// The parameters that must be decoded to get at those which are used.
    pub fn params_up_to(self, used: &BTreeSet<VarId>) -> &'l [VarId] {
        &self.params[..self.params.iter().rposition(|it| used.contains(it)).map_or(0, |last| last + 1)]
    }
}
