//! The operations that read state, hold it, hand the event to another role, or call an external service.

use becalm_ir::{
    Clause, Deadline, Expr, Key, Lattice, Outcome, PathPart, RoleId, ServiceId, StateId, StateKind, VarId,
};
use becalm_plan::{Action, Hold, Operation, Place, Read, Verdict, Workflow};
use proc_macro2::{Literal, TokenStream};
use quote::quote;

use crate::Emitter;
use crate::expr::turn;
use crate::scope::{Input, Kind};

impl Emitter<'_> {
    pub fn read(&mut self, operation: &Operation, read: Read, name: VarId, until: Option<&Expr>) -> TokenStream {
        let outcome = self.fetch(self.constants.step(operation.step), read);
        let expired = self.expired(operation, quote!(Read::Expired));
        let cases = vec![
            self.sealed(operation, read.place.state, name),
            self.unavailable(operation),
            expired,
            self.late(operation),
        ];
        let read = self.branch(outcome, quote!(Read::Value), Some(name), cases);
        let Some(threshold) = until else { return read };
        let (threshold, name) = (self.owned(threshold), self.variable(name).tokens);
        let (beginning, pause) = self.wait(operation, self.constants.step(operation.step));
        quote! {
            #beginning
            let #name = loop {
                // In a block of its own, so that a value that falls short is not kept through the wait.
                { #read if #threshold { break #name; } }
                #pause
            };
        }
    }

    /// The statement that comes before a wait's first read, and the one that follows a read which has fallen short.
    fn wait(&mut self, operation: &Operation, step: TokenStream) -> (TokenStream, TokenStream) {
        let Some(Deadline { count, unit, is_wait }) = operation.step.op.deadline() else {
            return (TokenStream::new(), quote!(flow::again(&cx, #step).await;));
        };
        let (count, unit) = (self.owned(count), Literal::i64_unsuffixed(unit.seconds()));
        let most = Literal::i64_unsuffixed(becalm_ir::Duration::MAX_SECONDS);
        let seconds = if *is_wait {
            quote!(i64::saturating_mul(#count, #unit).clamp(1, #most))
        } else {
            quote!((#count) * #unit)
        };
        (quote!(flow::begin_wait(&cx, || Ok(#seconds));), quote!(flow::again_within(&cx, #step, #seconds).await;))
    }

    fn late(&mut self, operation: &Operation) -> Option<TokenStream> {
        self.case(operation, Outcome::Late, quote!(Read::Late), false)
    }

    /// An expression that gives a `Read`.
    fn fetch(&mut self, step: TokenStream, Read { place, may_give_up }: Read) -> TokenStream {
        let Place { state, key, clauses } = place;
        let (method, keys) = if clauses.is_empty() {
            (quote!(read), self.sent(&key.value))
        } else {
            let keys = self.gather("keys", clauses, Clause::size_of_loop(clauses, &[&key.value]), &mut |this| {
                this.sent_owned(&key.value)
            });
            (quote!(read_each), quote!(&Set::from(#keys)))
        };
        let is_ordered = matches!(self.program.states[state].kind, StateKind::Ordered { .. });
        let fault = (is_ordered || !clauses.is_empty()).then(|| quote!(?));
        let state = self.state_to_read(state);
        quote!(#state.#method(&cx, #step, #keys, #may_give_up).await #fault)
    }

    fn unavailable(&mut self, operation: &Operation) -> Option<TokenStream> {
        self.case(operation, Outcome::Unavailable, quote!(Read::Unavailable), false)
    }

    fn sealed(&mut self, operation: &Operation, state: StateId, name: VarId) -> Option<TokenStream> {
        let arm = operation.arm(&Outcome::Sealed)?;
        let StateKind::Lattice { seal_note: Some(ty), .. } = &self.program.states[state].kind else { return None };
        self.block_scope(|this| {
            let (name, ty) = (this.bind(name, Kind::Place), this.types.rust(ty));
            let note = arm.source.binds.map(|note| this.bind(note, Kind::Place));
            let (body, state) = (this.arm(arm), this.state_to_read(state));
            Some(match note {
                Some(note) => {
                    quote!(Read::Sealed(#name, #note) => { let #note: #ty = #state.note(&cx, &#note); #body })
                }
                None => quote!(Read::Sealed(#name, _) => { #body }),
            })
        })
    }

    pub fn close(&mut self, operation: &Operation) -> TokenStream {
        let Action::Close { read, path, item, identity, manifest, second_read, name } = operation.action else {
            unreachable!("this is called for a `close`")
        };
        let StateKind::Lattice { lattice, .. } = &self.program.states[read.place.state].kind else {
            unreachable!("only a set is closed")
        };
        let (first, step) = (self.constants.step(operation.step), self.temporary("step"));
        let look_again = second_read
            .map(|id| self.constants.second_read(id))
            .map(|second| quote!(Closing::Closed(_) if #step == #first => { #step = #second; continue; }));
        let body = self.block_scope(|this| {
            let (outcome, unavailable) = (this.fetch(quote!(#step), read), this.unavailable(operation));
            let expired = this.expired(operation, quote!(Read::Expired));
            let late = this.late(operation);
            let (so_far, identified) = (this.temporary("so_far"), this.temporary("identified"));
            let (set, keys) = this.set_at(quote!(#so_far), lattice, path);
            let each = this.block_scope(|this| {
                let turn = turn(Expr::size_of([identity]));
                let (item, identity) = (this.bind(item, Kind::Reference), this.owned(identity));
                quote!(for #item in #set { #turn #identified.push((kept(#identity)?, #item.clone())); })
            });
            let manifest = this.borrowed(manifest);
            let conflict = this.case(operation, Outcome::Conflict, quote!(Closing::Conflict), false);
            let conflict = conflict.unwrap_or(quote!(Closing::Conflict => unreachable!(),));
            quote! {
                let #so_far = match #outcome { Read::Value(it) => it, #unavailable #expired #late _ => unreachable!() };
                let mut #identified = Vec::new();
                #keys
                #each
                match flow::close(#identified, #manifest) {
                    #look_again
                    Closing::Closed(it) => break it,
                    Closing::Incomplete => {}
                    #conflict
                }
            }
        });
        let ((beginning, pause), name) = (self.wait(operation, quote!(#step)), self.bind(name, Kind::Place));
        quote!(let mut #step = #first; #beginning let #name = loop { { #body } #pause };)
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

    pub fn seal(&mut self, operation: &Operation, Place { state, key, .. }: Place, name: VarId) -> TokenStream {
        let expired = self.expired(operation, quote!(Sealing::Expired));
        let (key, step, state) =
            (self.sent(&key.value), self.constants.step(operation.step), &self.globals.states[state]);
        let outcome = quote!(#state.seal(&cx, #step, #key).await);
        let cases = vec![
            self.case(operation, Outcome::Sealed, quote!(Sealing::Sealed), false),
            self.case(operation, Outcome::Busy, quote!(Sealing::Busy), false),
            self.case(operation, Outcome::Unavailable, quote!(Sealing::Unavailable), false),
            expired,
        ];
        self.branch(outcome, quote!(Sealing::Held), Some(name), cases)
    }

    pub fn take(&mut self, operation: &Operation, place: Place, amount: &Expr, name: VarId) -> TokenStream {
        let Place { state, key, clauses } = place;
        let (pairs, amounts) =
            (self.pairs("amounts", &key.value, amount, clauses, Self::sent_owned), self.temporary("amounts"));
        let (step, state) = (self.constants.step(operation.step), &self.globals.states[state]);
        let outcome = quote!(#state.take(&cx, #step, #amounts).await?);
        let cases = vec![
            self.case(operation, Outcome::Short, quote!(Taking::Short), true),
            self.case(operation, Outcome::Busy, quote!(Taking::Busy), false),
            self.case(operation, Outcome::Unavailable, quote!(Taking::Unavailable), false),
        ];
        let branch = self.branch(outcome, quote!(Taking::Held), Some(name), cases);
        quote!(let #amounts = #pairs; #branch)
    }

    pub fn settle(&mut self, operation: &Operation, verdict: Verdict, holds: &[(Hold, Option<&Expr>)]) -> TokenStream {
        let step = self.constants.step(operation.step);
        let holds = holds.iter().map(|(hold, note)| {
            let verdict = match (verdict, note.map(|note| self.sent(note))) {
                (Verdict::Commit, Some(note)) => quote!(Verdict::Commit { payload: Value::to_bytes(#note) }),
                (Verdict::Commit, None) => quote!(Verdict::Commit { payload: Bytes::default() }),
                (Verdict::Release, _) => quote!(Verdict::Release),
            };
            let taken = self.constants.step(hold.taken);
            quote!((#taken, #verdict))
        });
        quote!(flow::settle(&cx, #step, [#(#holds),*]).await;)
    }

    /// The gateway's expression for the answer of a role's workflow.
    pub fn once(&mut self, role: RoleId, workflow: usize, key: &Key, identity: &[Expr]) -> TokenStream {
        let Workflow { request, once, event, .. } = &self.plan.roles[role].workflows[workflow];
        let later = crate::fingerprint::of_later_answers(self.program, request);
        let identity: Vec<_> = identity.iter().map(|part| self.sent(part)).collect();
        let (key, event) = (self.sent(&key.value), self.event(event));
        let (step, role, version) =
            (self.constants.step(once), self.constants.role(role), self.constants.version(once));
        quote!(flow::once(&cx, #step, #role, #version, #key, Encoder::of_identity()#(.put(#identity))*, || Ok(#event), &[#(#later),*]).await)
    }

    pub fn fold(
        &mut self,
        operation: &Operation,
        place: Place,
        event: &[Input],
        before: VarId,
        after: VarId,
    ) -> TokenStream {
        let (key, event) = (self.sent(&place.key.value), self.event(event));
        let expired = operation.arm(&Outcome::Expired).map(|arm| self.arm(arm));
        let (before, after) = (self.bind(before, Kind::Place), self.bind(after, Kind::Place));
        let (state, step) = (&self.globals.states[place.state], self.constants.step(operation.step));
        let outcome = quote!(#state.fold(&cx, #step, #key, #event).await);
        match expired {
            Some(arm) => quote!(let (#before, #after) = match #outcome { Err(Fault::Expired) => { #arm } it => it? };),
            None => quote!(let (#before, #after) = #outcome?;),
        }
    }

    /// An expression that encodes these values for another machine.
    fn event(&mut self, inputs: &[Input]) -> TokenStream {
        let values = inputs.iter().map(|&input| match input {
            Input::Variable(variable) => self.variable(variable).sent().borrowed(),
            Input::Setting(_) => self.input(input).borrowed(),
        });
        quote!(Encoder::default()#(.put(#values))*)
    }

    pub fn call_service(
        &mut self,
        operation: &Operation,
        service: ServiceId,
        args: &[Expr],
        prepaid: &[VarId],
        name: VarId,
    ) -> TokenStream {
        let prepaid: Vec<_> = prepaid.iter().map(|&variable| self.variable(variable).borrowed()).collect();
        let sent = self.program.services[service].sent();
        let settings: Vec<_> = self.settings_of(&sent).into_iter().map(|it| self.lend(it)).collect();
        let args: Vec<_> = settings.into_iter().chain(args.iter().map(|arg| self.owned(arg))).collect();
        let (function, step) = (&self.globals.services[service], self.constants.step(operation.step));
        let outcome = quote!(#function(&cx, #step, #(#args),*).await?);
        let (answers, variants) = (self.globals.answers[service].clone(), self.answer_variants(service));
        let (_, main) = &variants[0];
        let case = |(answer, variant): &(&becalm_ir::Answer, _)| {
            self.case(operation, Outcome::Answer(answer.name.clone()), quote!(#answers::#variant), true)
        };
        let cases = variants[1..].iter().map(case).collect();
        let call = self.branch(outcome, quote!(#answers::#main), Some(name), cases);
        quote!(#(sent(#prepaid)?;)* #call)
    }
}
