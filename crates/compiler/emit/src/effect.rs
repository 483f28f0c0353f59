//! The steps that read state, hold it, or call an external service.

use becalm_ir::{
    Clause, Expr, Hold, Key, Lattice, Op, Outcome, PathPart, Service, ServiceId, StateId, StateKind, Step, VarId,
};
use proc_macro2::TokenStream;
use quote::quote;

use crate::Emitter;
use crate::print;
use crate::scope::Kind;

impl Emitter<'_> {
    pub fn read(
        &mut self,
        step: &Step,
        state: StateId,
        key: &Key,
        clauses: &[Clause],
        name: VarId,
        until: Option<&Expr>,
    ) -> TokenStream {
        let outcome = self.fetch(step, state, key, clauses);
        let cases = vec![self.sealed(step, state, name), self.unavailable(step)];
        let read = self.branch(outcome, quote!(Read::Value), Some(name), cases);
        let Some(threshold) = until else { return read };
        let (threshold, name, number) = (self.owned(threshold), self.variable(name).tokens, self.number(step));
        quote! {
            let #name = loop {
                // In a block of its own, so that a value that falls short is not kept through the wait.
                { #read if #threshold { break #name; } }
                flow::again(&cx, #number).await;
            };
        }
    }

    /// An expression that gives a `Read`.
    fn fetch(&mut self, step: &Step, state: StateId, key: &Key, clauses: &[Clause]) -> TokenStream {
        let (method, keys) = if clauses.is_empty() {
            (quote!(read), self.sent(&key.value))
        } else {
            let keys = self.gather("keys", clauses, &mut |this| this.sent_owned(&key.value));
            (quote!(read_each), quote!(&Set::from(#keys)))
        };
        let is_ordered = matches!(self.program.states[state].kind, StateKind::Ordered { .. });
        let fault = (is_ordered || !clauses.is_empty()).then(|| quote!(?));
        let (state, number) = (&self.globals.states[state], self.number(step));
        let may_give_up = step.arm(&Outcome::Unavailable).is_some();
        quote!(#state.#method(&cx, #number, #keys, #may_give_up).await #fault)
    }

    fn unavailable(&mut self, step: &Step) -> Option<TokenStream> {
        self.case(step, Outcome::Unavailable, quote!(Read::Unavailable), false)
    }

    fn sealed(&mut self, step: &Step, state: StateId, name: VarId) -> Option<TokenStream> {
        let arm = step.arm(&Outcome::Sealed)?;
        let StateKind::Lattice { seal_note: Some(ty), .. } = &self.program.states[state].kind else { return None };
        self.block_scope(|this| {
            let (name, ty) = (this.bind(name, Kind::Place), this.types.rust(ty));
            let note = arm.binds.map(|note| this.bind(note, Kind::Place));
            let body = this.arm(arm);
            Some(match note {
                Some(note) => {
                    quote!(Read::Sealed(#name, #note) => { let #note: #ty = Value::from_bytes(&#note); #body })
                }
                None => quote!(Read::Sealed(#name, _) => { #body }),
            })
        })
    }

    pub fn close(&mut self, step: &Step) -> TokenStream {
        let Op::Close { state, key, path, item, identity, manifest: Some(manifest), name } = &step.op else {
            unreachable!("`check` asks for a manifest")
        };
        let StateKind::Lattice { lattice, .. } = &self.program.states[*state].kind else {
            unreachable!("only a set is closed")
        };
        let body = self.block_scope(|this| {
            let (outcome, unavailable) = (this.fetch(step, *state, key, &[]), this.unavailable(step));
            let (so_far, identified) = (this.temporary("so_far"), this.temporary("identified"));
            let (set, keys) = this.set_at(quote!(#so_far), lattice, path);
            let each = this.block_scope(|this| {
                let (item, identity) = (this.bind(*item, Kind::Reference), this.owned(identity));
                quote!(for #item in #set { turn()?; #identified.push((kept(#identity)?, #item.clone())); })
            });
            let manifest = this.borrowed(manifest);
            let conflict = this.case(step, Outcome::Conflict, quote!(Closing::Conflict), false);
            let conflict = conflict.unwrap_or(quote!(Closing::Conflict => unreachable!(),));
            quote! {
                let #so_far = match #outcome { Read::Value(it) => it, #unavailable _ => unreachable!() };
                let mut #identified = Vec::new();
                #keys
                #each
                match flow::close(#identified, #manifest) {
                    Closing::Closed(it) => break it,
                    Closing::Incomplete => {}
                    #conflict
                }
            }
        });
        let (name, number) = (self.bind(*name, Kind::Place), self.number(step));
        quote!(let #name = loop { { #body } flow::again(&cx, #number).await; };)
    }

    /// An iterator over the set at the end of the path, if there is one, and the statements that must come before it.
    /// They evaluate every key of the path, whether or not the maps have it.
    fn set_at(&mut self, value: TokenStream, mut lattice: &Lattice, path: &[PathPart]) -> (TokenStream, TokenStream) {
        let (mut found, mut keys) = (quote!(Some(&#value)), TokenStream::new());
        for part in path {
            found.extend(match part {
                PathPart::Field(index) => {
                    let field = &self.types.named(&lattice.value_type()).members[*index];
                    quote!(.map(|it| &it.#field))
                }
                PathPart::Entry(key) => {
                    let (key, name) = (self.owned(key), self.temporary("key"));
                    keys.extend(quote!(let #name = #key;));
                    quote!(.and_then(|it| it.entry(&#name)))
                }
            });
            lattice = lattice.descend(part);
        }
        (quote!(#found.into_iter().flat_map(Set::iter)), keys)
    }

    pub fn seal(&mut self, step: &Step, state: StateId, key: &Key, name: VarId) -> TokenStream {
        let (key, number, state) = (self.sent(&key.value), self.number(step), &self.globals.states[state]);
        let outcome = quote!(#state.seal(&cx, #number, #key).await);
        let cases = vec![
            self.case(step, Outcome::Sealed, quote!(Sealing::Sealed), false),
            self.case(step, Outcome::Busy, quote!(Sealing::Busy), false),
            self.case(step, Outcome::Unavailable, quote!(Sealing::Unavailable), false),
        ];
        self.scope.holds.push((name, step.id));
        self.branch(outcome, quote!(Sealing::Held), Some(name), cases)
    }

    pub fn take(
        &mut self,
        step: &Step,
        amount: &Expr,
        state: StateId,
        key: &Key,
        clauses: &[Clause],
        name: VarId,
    ) -> TokenStream {
        let (pairs, amounts) =
            (self.pairs("amounts", &key.value, amount, clauses, Self::sent_owned), self.temporary("amounts"));
        let (number, state) = (self.number(step), &self.globals.states[state]);
        let outcome = quote!(#state.take(&cx, #number, #amounts).await?);
        let cases = vec![
            self.case(step, Outcome::Short, quote!(Taking::Short), true),
            self.case(step, Outcome::Busy, quote!(Taking::Busy), false),
            self.case(step, Outcome::Unavailable, quote!(Taking::Unavailable), false),
        ];
        self.scope.holds.push((name, step.id));
        let branch = self.branch(outcome, quote!(Taking::Held), Some(name), cases);
        quote!(let #amounts = #pairs; #branch)
    }

    pub fn settle(&mut self, step: &Step, verdicts: Vec<(Hold, TokenStream)>) -> TokenStream {
        let holds = verdicts.iter().map(|(hold, verdict)| {
            let (_, taken) = self.scope.holds.iter().find(|it| it.0 == hold.name).expect("`check` found this hold");
            let taken = print::id(*taken);
            quote!((#taken, #verdict))
        });
        let number = self.number(step);
        quote!(flow::settle(&cx, #number, [#(#holds),*]).await;)
    }

    pub fn call_service(&mut self, step: &Step, service: ServiceId, args: &[Expr], name: VarId) -> TokenStream {
        let Service { url, body, .. } = &self.program.services[service];
        let settings: Vec<_> = self.settings_of(&[url, body]).into_iter().map(|it| self.lend(it)).collect();
        let args: Vec<_> = settings.into_iter().chain(args.iter().map(|arg| self.owned(arg))).collect();
        let (function, number) = (&self.globals.services[service], self.number(step));
        let outcome = quote!(#function(&cx, #number, #(#args),*).await?);
        let (answers, variants) = (self.globals.answers[service].clone(), self.answer_variants(service));
        let (_, main) = &variants[0];
        let case = |(answer, variant): &(&becalm_ir::Answer, _)| {
            self.case(step, Outcome::Answer(answer.name.clone()), quote!(#answers::#variant), true)
        };
        let cases = variants[1..].iter().map(case).collect();
        self.branch(outcome, quote!(#answers::#main), Some(name), cases)
    }
}
