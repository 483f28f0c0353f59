//! `merge`, in a flow and in a rule.

use becalm_ir::{Expr, Lattice, Merge, Outcome, PathPart, StateKind};
use becalm_plan::{Operation, RuleInput, Watch};
use proc_macro2::{Ident, TokenStream};
use quote::quote;

use crate::Emitter;
use crate::names::Case;
use crate::print::number;
use crate::scope::{Input, Kind};

impl Emitter<'_> {
    pub fn merge(&mut self, operation: &Operation, merge: &Merge) -> TokenStream {
        let is_retagged = self.program.may_meet_former_tags(merge);
        let writes = if merge.clauses.is_empty() {
            let write = self.write(merge, is_retagged);
            quote!([#write])
        } else {
            self.gather("writes", &merge.clauses, Expr::size_of(merge.expressions()), &mut |this| {
                this.write(merge, is_retagged)
            })
        };
        let cases = vec![
            self.case(operation, Outcome::Sealed, quote!(Merged::Sealed), false),
            self.case(operation, Outcome::Full, quote!(Merged::Full), false),
            self.expired(operation, quote!(Merged::Expired)),
        ];
        let (state, step, name) = (
            self.globals.states[merge.state].clone(),
            self.constants.step(operation.step),
            self.block_scope(|it| it.temporary("writes")),
        );
        let method = if is_retagged { quote!(merge_retagged) } else { quote!(merge) };
        let branch = self.branch(quote!(#state.#method(&cx, #step, #name).await), quote!(Merged::Done), None, cases);
        quote!(let #name = #writes; #branch)
    }

    /// One fact for a lattice, or one increment to a bounded counter.
    fn write(&mut self, merge: &Merge, is_retagged: bool) -> TokenStream {
        self.write_into(None, merge, is_retagged)
    }

    /// The same. A fact takes the buffers of the `Parsed` with this name, if there is one.
    pub fn write_into(&mut self, parsed: Option<&Ident>, merge: &Merge, is_retagged: bool) -> TokenStream {
        let key = self.sent(&merge.key.value);
        let identity = merge.identity.as_ref().map(|identity| self.sent(identity));
        let StateKind::Lattice { lattice, .. } = &self.program.states[merge.state].kind else {
            let (amount, state) = (self.sent_owned(&merge.value), &self.globals.states[merge.state]);
            return quote!(#state.increment(#key, #amount, #identity)?);
        };
        let start = parsed.map_or(quote!(FactPath::at(#key)), |parsed| quote!(FactPath::reusing(#parsed, #key)));
        let (mut fact_path, mut lattice) = (start, lattice);
        for part in &merge.path {
            fact_path.extend(match part {
                PathPart::Field(index) => {
                    let index = number(*index);
                    quote!(.field(#index))
                }
                PathPart::Entry(key) => {
                    let key = self.sent(key);
                    quote!(.entry(#key))
                }
            });
            lattice = lattice.descend(part);
        }
        let value = match lattice {
            Lattice::Flag | Lattice::Counter => self.sent_owned(&merge.value),
            _ => self.sent(&merge.value),
        };
        match lattice {
            Lattice::Set(_) if is_retagged => quote!(#fact_path.retagged_element(#value)),
            Lattice::Max(_) if is_retagged => quote!(#fact_path.retagged_max(#value)),
            Lattice::Set(_) => quote!(#fact_path.element(#value)),
            Lattice::Max(_) => quote!(#fact_path.max(#value)),
            Lattice::Min(_) => quote!(#fact_path.min(#value)),
            Lattice::Flag => quote!(#fact_path.flag(#value)),
            Lattice::Counter => quote!(#fact_path.count(#value, #identity)?),
            Lattice::Map(..) | Lattice::Record(_) => unreachable!("a path leads to a lattice of facts"),
        }
    }

    /// The rule's entry in its role's `PROGRAM`, and its function.
    pub fn rule(&mut self, Watch { rule, inputs }: &Watch) -> (TokenStream, TokenStream) {
        let (watched, target) =
            (self.globals.states[rule.state].clone(), self.globals.states[rule.merge.state].clone());
        let function = self.types.names.claim(&format!("{watched} to {target}"), Case::Snake);
        let is_retagged = self.program.may_meet_former_tags(&rule.merge);
        let derive = if is_retagged { quote!(derive_retagged) } else { quote!(derive) };
        let item = self.function_scope(Some(quote!(settings)), |this| {
            let (key, value) = (this.parameter(Input::Variable(rule.key)), this.bind(rule.name, Kind::Place));
            let (bytes, facts, writes) = (this.temporary("key"), this.temporary("facts"), this.temporary("writes"));
            let (slice, rounds, progress) =
                (this.temporary("slice"), this.temporary("rounds"), this.temporary("progress"));
            let size = Expr::size_of(rule.merge.expressions());
            let loops = this.clauses(&rule.merge.clauses, size, Some(&rounds), &mut |this| {
                let write = this.write(&rule.merge, is_retagged);
                quote!(#writes.push(#write);)
            });
            quote! {
                fn #function(
                    settings: &Settings,
                    #bytes: &[u8],
                    #facts: &Facts,
                    #slice: becalm_node::RuleSlice,
                ) -> (Vec<Derived>, becalm_node::RuleProgress) {
                    if #facts.is_empty() {
                        return Default::default();
                    }
                    let mut #writes = Vec::new();
                    let #key = Value::from_bytes(#bytes);
                    let #value = #watched.value(#facts);
                    let #progress = becalm_data::Rounds::run(#slice, |#rounds| { #loops Ok(()) });
                    (#target.#derive(#writes), #progress)
                }
            }
        });
        let (heading, table) = (self.heading(rule.span), self.constants.table(rule.state));
        let inputs = inputs.iter().map(|RuleInput { fields, distributes }| {
            let fields = fields.iter().copied().map(number);
            quote!(becalm_data::lattice::rule_input(&[#(#fields),*], #distributes))
        });
        let target = self.constants.table(rule.merge.state);
        let entry = quote!(becalm_node::Rule {
            table: #table,
            target: #target,
            inputs: || Vec::from([#(#inputs),*]),
            derive: #function,
        });
        (entry, quote!(#heading #item))
    }
}
