//! What every role has: the schema, the states, the functions, the services and the types.

use std::collections::BTreeSet;

use becalm_ir::{Expr, FunctionId, Lattice, Op, Past, ServiceId, Setting, SettingId, StateId, StateKind, Type};
use proc_macro2::TokenStream;
use quote::quote;

use crate::expr::turn;
use crate::names::imports;
use crate::print::{hexadecimal, number, option};
use crate::scope::Input;
use crate::types::Named;
use crate::{Emitter, fingerprint};

impl<'a> Emitter<'a> {
    pub fn shared(&mut self) -> TokenStream {
        let mut items = TokenStream::from_iter([self.preamble("What is shared by the roles"), imports()]);
        items.extend([self.constants.declarations(&mut self.printer), self.printer.gap(), self.schema()]);
        items.extend((0..self.program.states.len()).map(|state| self.state(state)));
        items.extend((0..self.program.functions.len()).map(|function| self.function(function)));
        items.extend((0..self.program.services.len()).flat_map(|it| [self.service(it), self.answers(it)]));
        items.extend(self.types.declarations(&mut self.printer));
        items
    }

    fn schema(&mut self) -> TokenStream {
        let (name, program) = (self.source.name, self.program);
        let fingerprint =
            fingerprint::of(program, self.source.checked).into_iter().map(|(name, digest)| (name, hexadecimal(digest)));
        let fingerprint = fingerprint.map(|(name, digest)| quote!((#name, #digest)));
        let (version, of_rules) = (hexadecimal(crate::version(self.source)), self.uses.settings_of_rules());
        let settings: Vec<_> = (0..program.settings.len()).map(|id| self.declared_setting(id, &of_rules)).collect();
        let services: Vec<_> = (0..program.services.len()).map(|id| self.external_service(id)).collect();
        let lifetimes = self.lifetimes();
        let roles = program.roles.iter().enumerate().map(|(id, role)| {
            let (name, coordinated, replicas) = (&role.name, self.plan.needs_consensus(id), number(role.replicas));
            quote!(Role { name: #name, coordinated: #coordinated, replicas: #replicas })
        });
        let tables = self.plan.tables.iter().enumerate().map(|(id, &becalm_plan::Table { state, sealed_at })| {
            let order = self.order_of(id);
            let (id, name, role) = (self.constants.table(id), &state.name, self.constants.role(state.role));
            let sealed_at = option(sealed_at.map(|role| self.constants.role(role)));
            let kind = match &state.kind {
                StateKind::Lattice { limit, .. } => {
                    let limit = option(limit.as_ref().map(|limit| number(limit.facts)));
                    quote!(Lattice { limit: #limit })
                }
                StateKind::Bounded => quote!(Bounded),
                StateKind::Ordered { .. } => quote!(Ordered),
            };
            quote!(Table { id: #id, name: #name, role: #role, kind: TableKind::#kind, sealed_at: #sealed_at, order: #order })
        });
        let edition = crate::edition(self.plan);
        let clauses = edition.clauses.iter().map(|clause| {
            let (subject, aspect, value) = (&clause.subject, &clause.aspect, hexadecimal(clause.value));
            let bound = quote::format_ident!("{}", format!("{:?}", clause.bound));
            quote!((#subject, #aspect, becalm_node::Bound::#bound, #value))
        });
        let (rules, text) = (hexadecimal(edition.digest_of_rules()), self.source.text);
        let global_seals = self.plan.checked.global_seals.iter().map(|(&state, &role)| {
            let (table, role) = (self.constants.table(state), self.constants.role(role));
            quote!((#table, #role))
        });
        let (steps, budget_factor) = (self.constants.named_steps(text), number(program.budget_factor()));
        quote! {
            pub static SCHEMA: Schema = Schema {
                name: #name,
                fingerprint: &[#(#fingerprint),*],
                edition: becalm_node::Edition {
                    clauses: &[#(#clauses),*],
                    rules: #rules,
                    budget_factor: #budget_factor,
                    global_seals: &[#(#global_seals),*],
                    values_read: |request| becalm_data::values_read(gateway::ROUTES, request),
                    admit: |settings, at, request, params| becalm_data::admit(gateway::ROUTES, settings, at, request, params),
                    is_live: |request| becalm_data::is_live(gateway::ROUTES, request),
                    source: #text,
                    steps: &[#(#steps),*],
                },
                version: #version,
                settings: &[#(#settings),*],
                services: &[#(#services),*],
                roles: &[#(#roles),*],
                tables: &[#(#tables),*],
                lifetimes: &[#(#lifetimes),*],
            };
        }
    }

    fn declared_setting(&mut self, id: SettingId, of_rules: &BTreeSet<SettingId>) -> TokenStream {
        let Setting { name, ty, default, .. } = &self.program.settings[id];
        let shape = if *ty == Type::Secret { quote!(Shape::SECRET) } else { self.types.shape(ty) };
        let is_a_key_set = self.program.tokens.iter().any(|token| token.keys == id);
        let check = if is_a_key_set {
            quote!(becalm_data::SignedToken::check_keys)
        } else if self.program.signs_a_webhook(id) {
            quote!(becalm_data::Scheme::check_setting)
        } else if self.program.services.iter().any(|service| service.sends_in_a_header(id)) {
            quote!(|value| #shape.check_word(value).and(becalm_node::CallHeaders::check_value(value.as_bytes())))
        } else {
            quote!(|value| #shape.check_word(value))
        };
        let default = option(default.as_ref());
        let reader = if of_rules.contains(&id) {
            quote!(Rule)
        } else if self.program.services.iter().any(|service| service.bearer == Some(id)) {
            quote!(Call)
        } else if is_a_key_set || self.program.signs_a_webhook(id) {
            quote!(Token)
        } else if *ty == Type::Secret {
            quote!(Route)
        } else {
            quote!(Gateway)
        };
        quote!(Setting {
            name: #name,
            check: #check,
            default: #default,
            reader: becalm_node::Reader::#reader,
        })
    }

    /// Tells the runtime what a service's calls take from the settings.
    fn external_service(&mut self, id: ServiceId) -> TokenStream {
        let (service, program) = (&self.program.services[id], self.program);
        let (name, secret) = (&service.name, option(service.bearer.map(|id| self.constants.setting(id))));
        let settings =
            Vec::from_iter(service.settings_of_address(program).iter().map(|&id| self.constants.setting(id)));
        let address = self.function_scope(Some(quote!(_settings)), |this| this.owned(&service.sample_address()));
        let mut onces = BTreeSet::new();
        for request in &program.requests {
            request.flow.visit_with_past(Past::default(), &mut |step, past| {
                onces.extend(
                    past.once_if_holding().filter(|_| matches!(step.op, Op::Call { service, .. } if service == id)),
                );
            });
        }
        let steps = program.requests.iter().flat_map(|request| request.flow.all_steps());
        let onces = Vec::from_iter(steps.filter(|step| onces.remove(&step.id)).map(|step| self.constants.step(step)));
        quote!(becalm_node::ExternalService {
            name: #name,
            secret: #secret,
            settings: &[#(#settings),*],
            address: |_settings| flow::sample_address(|| Ok(#address)),
            called_with_holds: &[#(#onces),*],
        })
    }

    fn state(&mut self, id: StateId) -> TokenStream {
        let (state, name) = (&self.program.states[id], self.globals.states[id].clone());
        let (table, reader) = (self.constants.table(id), self.reader_of(id));
        let (heading, key) = (self.heading(state.span), self.types.rust(&self.program.roles[state.role].key));
        match &state.kind {
            StateKind::Lattice { lattice, .. } => {
                let (value, read) = (self.types.rust(&lattice.value_type()), self.reader(lattice));
                quote!(#heading pub static #name: Lattice<#key, #value> = Lattice::new(#table, #read) #reader;)
            }
            StateKind::Bounded => quote!(#heading pub static #name: Bounded<#key> = Bounded::new(#table);),
            StateKind::Ordered { ty, initial } => {
                let (value, initial) = (self.types.rust(ty), self.function_scope(None, |this| this.owned(initial)));
                quote!(#heading pub static #name: Ordered<#key, #value> = Ordered::new(#table, || Ok(#initial)) #reader;)
            }
        }
    }

    /// A closure from a lattice's facts to its value.
    fn reader(&mut self, lattice: &Lattice) -> TokenStream {
        let value = match lattice {
            Lattice::Set(_) => quote!(facts.set()),
            Lattice::Max(_) => quote!(facts.max()),
            Lattice::Min(_) => quote!(facts.min()),
            Lattice::Flag => quote!(facts.flag()),
            Lattice::Counter => quote!(facts.counter()),
            Lattice::Map(_, value) => {
                let value = self.reader(value);
                quote!(facts.map(#value))
            }
            Lattice::Record(fields) => {
                let Named { name, members } = self.types.named(&lattice.value_type());
                let (indices, readers) = ((0..fields.len()).map(number), fields.iter().map(|it| self.reader(&it.1)));
                let literal = quote!(#name { #(#members: facts.field(#indices, #readers)),* });
                self.types.held(&lattice.value_type(), literal)
            }
        };
        quote!(|facts| #value)
    }

    fn function(&mut self, id: FunctionId) -> TokenStream {
        let (function, name) = (&self.program.functions[id], self.globals.functions[id].clone());
        let (heading, result) = (self.heading(function.span), self.types.rust(&function.body.ty));
        self.function_scope(None, |this| {
            let settings = this.settings_of(&[&function.body]);
            let params = settings.into_iter().chain(function.params.iter().copied().map(Input::Variable));
            let params: Vec<_> = params.map(|it| this.lent_parameter(it)).collect();
            let (statements, value) = this.statements(&function.body);
            let turn = turn(Expr::size_of([&function.body]));
            quote!(#heading pub fn #name(#(#params),*) -> Result<#result, Fault> { #turn #statements Ok(#value) })
        })
    }
}
