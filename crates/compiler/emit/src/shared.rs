//! What every role has: the schema, the states, the functions, the services and the types.

use std::collections::BTreeSet;

use becalm_ir::{Answer, Encoding, Expr, FunctionId, Lattice, ServiceId, Setting, SettingId, StateId, StateKind, Type};
use proc_macro2::{Ident, Literal, TokenStream};
use quote::quote;

use crate::expr::turn;
use crate::names::{Case, Namespace, imports};
use crate::print::{hexadecimal, number, option};
use crate::scope::{Input, Kind};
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
        let roles = program.roles.iter().enumerate().map(|(id, role)| {
            let (name, coordinated, replicas) = (&role.name, self.plan.needs_consensus(id), number(role.replicas));
            quote!(Role { name: #name, coordinated: #coordinated, replicas: #replicas })
        });
        let tables = self.plan.tables.iter().enumerate().map(|(id, &becalm_plan::Table { state, sealed_at })| {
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
            quote!(Table { id: #id, name: #name, role: #role, kind: TableKind::#kind, sealed_at: #sealed_at })
        });
        quote! {
            pub static SCHEMA: Schema = Schema {
                name: #name,
                fingerprint: &[#(#fingerprint),*],
                version: #version,
                settings: &[#(#settings),*],
                services: &[#(#services),*],
                roles: &[#(#roles),*],
                tables: &[#(#tables),*],
            };
        }
    }

    fn declared_setting(&mut self, id: SettingId, of_rules: &BTreeSet<SettingId>) -> TokenStream {
        let Setting { name, ty, default, .. } = &self.program.settings[id];
        let shape = if *ty == Type::Secret { quote!(Shape::SECRET) } else { self.types.shape(ty) };
        let default = option(default.as_ref());
        let reader = if of_rules.contains(&id) {
            quote!(Rule)
        } else if self.program.services.iter().any(|service| service.bearer == Some(id)) {
            quote!(Call)
        } else if *ty == Type::Secret {
            quote!(Route)
        } else {
            quote!(Gateway)
        };
        quote!(Setting {
            name: #name,
            check: |value| #shape.check_word(value),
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
        quote!(becalm_node::ExternalService {
            name: #name,
            secret: #secret,
            settings: &[#(#settings),*],
            address: |_settings| flow::sample_address(|| Ok(#address)),
        })
    }

    fn state(&mut self, id: StateId) -> TokenStream {
        let (state, name) = (&self.program.states[id], self.globals.states[id].clone());
        let table = self.constants.table(id);
        let (heading, key) = (self.heading(state.span), self.types.rust(&self.program.roles[state.role].key));
        match &state.kind {
            StateKind::Lattice { lattice, .. } => {
                let (value, read) = (self.types.rust(&lattice.value_type()), self.reader(lattice));
                quote!(#heading pub static #name: Lattice<#key, #value> = Lattice::new(#table, #read);)
            }
            StateKind::Bounded => quote!(#heading pub static #name: Bounded<#key> = Bounded::new(#table);),
            StateKind::Ordered { ty, initial } => {
                let (value, initial) = (self.types.rust(ty), self.function_scope(None, |this| this.owned(initial)));
                quote!(#heading pub static #name: Ordered<#key, #value> = Ordered::new(#table, || Ok(#initial));)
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

    fn service(&mut self, id: ServiceId) -> TokenStream {
        let (service, heading) = (&self.program.services[id], self.heading(self.program.services[id].span));
        let (name, answers) = (self.globals.services[id].clone(), self.globals.answers[id].clone());
        self.function_scope(None, |this| {
            let settings = this.settings_of(&[&service.url, &service.body]);
            let mut params: Vec<_> = settings.into_iter().map(|it| this.lent_parameter(it)).collect();
            params.extend(service.params.iter().map(|it| this.parameter(Input::Variable(*it))));
            let (url, fields) = (this.sent_owned(&service.url), this.owned(&service.body));
            let (step, target, body) = (this.temporary("step"), this.temporary("service"), this.temporary("body"));
            let (method, retry) = (service.method.name(), Literal::u64_unsuffixed(service.retry_seconds));
            let declared = &service.name;
            let bearer =
                option(service.bearer.map(|id| this.constants.setting(id)).map(|index| quote!(&cx.settings()[#index])));
            let send = match service.encoding {
                Encoding::Json => quote!(send_json(cx, #step, &#body)),
                Encoding::Form => {
                    let form = this.form(&body, &service.body.ty);
                    quote!(send_form(cx, #step, #form))
                }
            };
            quote! {
                #heading
                pub async fn #name(cx: &Cx, #step: StepId, #(#params),*) -> Result<#answers, Fault> {
                    let #target = Service { name: #declared, method: #method, url: #url, bearer: #bearer, retry_seconds: #retry };
                    let #body = #fields;
                    sent(&#body)?;
                    Ok(#target.checked()?.#send.await)
                }
            }
        })
    }

    fn form(&mut self, body: &Ident, ty: &Type) -> TokenStream {
        let Type::Record(fields) = ty else { unreachable!("a form is a record") };
        let fields = fields.iter().zip(self.types.named(ty).members).map(|((name, ty), member)| match ty {
            Type::Option(_) => quote!(.optional(#name, &#body.#member)),
            _ => quote!(.field(#name, &#body.#member)),
        });
        quote!(Form::default()#(#fields)*)
    }

    /// The first answer with each name, and its variant. The main outcome comes first.
    pub fn answer_variants(&self, service: ServiceId) -> Vec<(&'a Answer, Ident)> {
        let (mut variants, mut names) = (Vec::<(&Answer, Ident)>::new(), Namespace::default());
        for answer in &self.program.services[service].answers {
            if variants.iter().all(|(known, _)| known.name != answer.name) {
                variants.push((answer, names.claim(&answer.name, Case::Camel)));
            }
        }
        variants
    }

    /// The enum of a service's answers, and the way to tell which a response is.
    fn answers(&mut self, service: ServiceId) -> TokenStream {
        let (name, variants) = (self.globals.answers[service].clone(), self.answer_variants(service));
        let tests = self.program.services[service].answers.iter().map(|answer| {
            let (_, variant) = variants.iter().find(|(first, _)| first.name == answer.name).expect("it is among them");
            self.function_scope(None, |this| this.answer(service, answer, variant))
        });
        let (tests, gap): (Vec<_>, _) = (tests.collect(), self.printer.gap());
        let bodies = variants.iter().map(|(answer, _)| self.types.rust(&self.program.variables[answer.body].ty));
        let variants = Vec::from_iter(variants.iter().map(|(_, variant)| variant));
        quote! {
            #gap
            #[derive(PartialEq)]
            pub enum #name { #(#variants(#bodies)),* }
            #gap
            impl Answer for #name {
                fn of(response: (u16, &[u8])) -> Option<Self> { #(#tests)* None }
                #gap
                fn write_json(&self, out: &mut Vec<u8>) {
                    match self { #(Self::#variants(it) => becalm_data::Value::write_json(it, out)),* }
                }
            }
        }
    }

    fn answer(&mut self, service: ServiceId, answer: &Answer, variant: &Ident) -> TokenStream {
        let (comment, status) = (self.comment(answer.span), Literal::u16_unsuffixed(answer.status));
        let ty = &self.program.variables[answer.body].ty;
        let (rust, shape, it) = (self.types.rust(ty), self.types.shape(ty), self.bind(answer.body, Kind::Place));
        let accept = quote!(return Some(Self::#variant(#it)););
        let accept = match answer.condition.as_ref().map(|condition| self.owned(condition)) {
            Some(condition) => quote!(if flow::holds(|| Ok(#condition)) { #accept }),
            None => accept,
        };
        let parse = match self.program.services[service].is_decided_by(answer.status, self.program) {
            true => quote!(parse_status),
            false => quote!(parse_response),
        };
        quote! {
            #comment
            if let Some(#it) = becalm_data::#parse::<#rust>(response, #status, &const { #shape }) { #accept }
        }
    }
}
