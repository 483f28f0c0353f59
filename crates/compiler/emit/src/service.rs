//! A program's services: the function that makes each call, and the way to tell what a response means.

use std::collections::BTreeSet;

use becalm_edits::lent_answers;
use becalm_ir::{Answer, BodyTest, Encoding, Evidence, Service, ServiceId, SettingId, Type, VarId};
use proc_macro2::{Ident, Literal, TokenStream};
use quote::quote;

use crate::names::{Case, Namespace};
use crate::print::option;
use crate::scope::{Input, Kind};
use crate::{Emitter, Source};

/// A service of the newest version, the enum of its answers, and the names of those that hold for an earlier version's calls.
pub type Lent<'a> = (&'a Service, Ident, BTreeSet<&'a str>);

impl<'a> Emitter<'a> {
    pub fn service(&mut self, id: ServiceId) -> TokenStream {
        let (service, heading) = (&self.program.services[id], self.heading(self.program.services[id].span));
        let (name, answers) = (self.globals.services[id].clone(), self.globals.answers[id].clone());
        self.function_scope(None, |this| {
            let settings = this.settings_of(&service.sent());
            let mut params: Vec<_> = settings.into_iter().map(|it| this.lent_parameter(it)).collect();
            params.extend(service.params.iter().map(|it| this.parameter(Input::Variable(*it))));
            let (url, headers, fields) = (this.sent_owned(&service.url), this.headers(id), this.owned(&service.body));
            let (step, target, body) = (this.temporary("step"), this.temporary("service"), this.temporary("body"));
            let (method, retry) = (service.method.name(), Literal::u64_unsuffixed(service.retry_seconds));
            let [slashes, ends] = ["/", "?#"].map(|it| this.owned(&service.address_with_allowed(it.as_bytes(), this.program)));
            let (declared, gaps) = (&service.name, this.owned(&service.address_with_allowed_gaps(this.program)));
            let bearer =
                option(service.bearer.map(|id| this.constants.setting(id)).map(|index| quote!(&cx.settings()[#index])));
            let send = match service.encoding {
                Encoding::Json => quote!(send_json(cx, #step, &#body)),
                Encoding::Bodiless => quote!(send_nothing(cx, #step)),
                Encoding::Form => {
                    let fields = this.form_fields(&quote!(#body), &service.body.ty);
                    quote!(send_form(cx, #step, Form::default()#fields))
                }
            };
            quote! {
                #heading
                pub async fn #name(cx: &Cx, #step: StepId, #(#params),*) -> Result<#answers, Fault> {
                    let #target = Service { name: #declared, method: #method, url: #url, headers: #headers, bearer: #bearer, retry_seconds: #retry };
                    let #body = #fields;
                    sent(&#body)?;
                    Ok(#target.checked(cx, || Ok(#slashes), || Ok(#ends), || Ok(#gaps))?.#send.await)
                }
            }
        })
    }

    /// Takes a setting from a workflow's `event`, and compares it with the node's value, which is empty if it no longer fits this version.
    pub fn given_setting(&mut self, setting: SettingId) -> TokenStream {
        let (index, ty) = (self.constants.setting(setting), &self.program.settings[setting].ty);
        let rust = self.types.rust(ty);
        let is_same = match ty {
            Type::Int(_) | Type::Bool => quote!(now.parse().ok() == Some(*it)),
            _ => quote!(now.as_bytes() == it.as_bytes()),
        };
        quote!(event.given_setting(&cx, #index, |it: &#rust, now| #is_same))
    }

    fn headers(&mut self, id: ServiceId) -> TokenStream {
        let service = &self.program.services[id];
        let secret = service.secret_header.iter().map(|(name, prefix)| format!("{name}: {prefix}"));
        let others = service.headers.iter().map(|(name, value)| {
            let value = self.sent_owned(value);
            quote!(.with(#name, #value))
        });
        let others = Vec::from_iter(others);
        quote!(becalm_data::Headers::default() #(.with_secret_after(#secret))* #(#others)*)
    }

    /// The calls that add each field of a record to a `Form`.
    fn form_fields(&mut self, record: &TokenStream, ty: &Type) -> TokenStream {
        let Type::Record(fields) = ty else { unreachable!("only a record has fields") };
        let fields = fields.iter().zip(self.types.named(ty).members);
        fields.map(|((name, ty), member)| self.form_field(&quote!(#name), &quote!(&#record.#member), ty)).collect()
    }

    fn form_field(&mut self, name: &TokenStream, value: &TokenStream, ty: &Type) -> TokenStream {
        match ty {
            Type::Option(item) => {
                let item = self.form_field(name, &quote!(it), item);
                quote!(.optional(#value, |form, it| form #item))
            }
            Type::List(item) | Type::Set(item) => {
                let item = self.form_field(&quote!(index), &quote!(it), item);
                quote!(.list(#name, (#value).iter(), |form, index, it| form #item))
            }
            Type::Record(_) => {
                let fields = self.form_fields(&quote!((#value)), ty);
                quote!(.nested(#name, |form| form #fields))
            }
            _ => quote!(.field(#name, #value)),
        }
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
    pub fn answers(&mut self, service: ServiceId) -> TokenStream {
        let (name, variants) = (self.globals.answers[service].clone(), self.answer_variants(service));
        let tests = self.program.services[service].answers.iter().map(|answer| {
            let (_, variant) = variants.iter().find(|(first, _)| first.name == answer.name).expect("it is among them");
            let (comment, is_later) = (self.comment(answer.span), answer.is_later);
            let test = self.if_it_fits(service, answer, |_, it| quote!(return Some((Self::#variant(#it), #is_later));));
            quote!(#comment #test)
        });
        let (tests, gap): (Vec<_>, _) = (tests.collect(), self.printer.gap());
        let (exclusions, evidence) = (self.exclusions(service), self.evidence(service));
        let names = Vec::from_iter(variants.iter().map(|(answer, _)| answer.name.as_str()));
        let spelt = names.iter().map(|name| Literal::byte_string(name.as_bytes()));
        // Namesakes may differ in their ranges, and a translation does not say which of them it has fitted.
        let types = variants.iter().map(|(it, _)| self.program.variables[it.body].ty.erased());
        let shapes = Vec::from_iter(types.map(|ty| self.types.shape(&ty)));
        let newer = self.newer_answers(service);
        let bodies = variants.iter().map(|(answer, _)| self.types.rust(&self.program.variables[answer.body].ty));
        let variants = Vec::from_iter(variants.iter().map(|(_, variant)| variant));
        quote! {
            #gap
            #[derive(PartialEq)]
            pub enum #name { #(#variants(#bodies)),* }
            #gap
            impl Answer for #name {
                fn first_fit(response: (u16, &[u8])) -> Option<(Self, bool)> { #(#tests)* None }
                #gap
                fn write_json(&self, out: &mut Vec<u8>) {
                    match self { #(Self::#variants(it) => becalm_data::Value::write_json(it, out)),* }
                }
                #gap
                fn name(&self) -> &'static str { match self { #(Self::#variants(_) => #names),* } }
                #gap
                fn named(name: &[u8], body: &[u8]) -> Option<Self> {
                    match name { #(#spelt => becalm_data::parse_json(&const { #shapes }, body).map(Self::#variants),)* _ => None }
                }
                #newer
                #exclusions
                #evidence
            }
        }
    }

    pub fn answers_lent_to(&self, earlier: Source) -> Vec<Lent<'a>> {
        let (old, new) = (earlier.edition(), crate::edition(self.plan));
        let lend = |(service, answers): (&'a Service, Ident)| {
            Some((service, answers, lent_answers(&old, &new, &service.name))).filter(|it| !it.2.is_empty())
        };
        self.program.services.iter().zip(self.globals.answers.clone()).filter_map(lend).collect()
    }

    /// In an earlier version, the way to the answers that the newest one has for the same service.
    fn newer_answers(&self, service: ServiceId) -> Option<TokenStream> {
        let own = &self.program.services[service];
        let (newer, answers, names) = self.newer_services.iter().find(|(newer, ..)| newer.name == own.name)?;
        let marks = own.answers.iter().chain(&newer.answers).flat_map(|answer| &answer.in_doubt);
        let headers = BTreeSet::from_iter(marks.map(|it| &it.header)).into_iter();
        Some(quote! {
            const NEWER: Option<&'static becalm_data::NewerAnswers> =
                Some(&becalm_data::NewerAnswers::of::<crate::#answers>(&[#(#names),*], &[#(#headers),*]));
        })
    }

    /// The part of a service's `impl Answer` that comes from `unless`, if it has any.
    fn exclusions(&mut self, service: ServiceId) -> Option<TokenStream> {
        let tests = self.provisos(
            service,
            |answer| answer.unless.is_some(),
            |this, answer| match &answer.unless {
                Some(test) => this.body_test(answer.status, test, |it| quote!(!flow::holds(|| Ok(!(#it))))),
                None => quote!(false),
            },
        )?;
        let gap = self.printer.gap();
        Some(quote!(#gap fn is_excluded(response: (u16, &[u8])) -> bool { #tests false }))
    }

    /// The part that comes from `when in doubt`.
    fn evidence(&mut self, service: ServiceId) -> Option<TokenStream> {
        let tests = self.provisos(
            service,
            |answer| answer.in_doubt.is_some(),
            |this, answer| {
                let Some(Evidence { header, or }) = &answer.in_doubt else { return quote!(None) };
                let Some(test) = or else { return quote!(Some(#header)) };
                let is_enough = this.body_test(answer.status, test, |it| quote!(flow::holds(|| Ok(#it))));
                quote!(if #is_enough { None } else { Some(#header) })
            },
        )?;
        let marks = self.program.services[service].answers.iter().flat_map(|answer| &answer.in_doubt);
        let (headers, gap) = (BTreeSet::from_iter(marks.map(|it| &it.header)).into_iter(), self.printer.gap());
        Some(quote! {
            #gap
            const HEADERS: &'static [&'static str] = &[#(#headers),*];
            #gap
            fn header_needed(response: (u16, &[u8])) -> Option<&'static str> { #tests None }
        })
    }

    /// Statements that return the `verdict` of the first answer that fits, for each status that has a marked answer.
    fn provisos(
        &mut self,
        service: ServiceId,
        is_marked: fn(&Answer) -> bool,
        verdict: impl Fn(&mut Self, &Answer) -> TokenStream,
    ) -> Option<TokenStream> {
        let answers = &self.program.services[service].answers;
        let statuses = BTreeSet::from_iter(answers.iter().filter(|it| is_marked(it)).map(|answer| answer.status));
        let tests = answers.iter().filter(|answer| statuses.contains(&answer.status)).map(|answer| {
            self.if_it_fits(service, answer, |this, _| {
                let verdict = verdict(this, answer);
                quote!(return #verdict;)
            })
        });
        (!statuses.is_empty()).then(|| tests.collect())
    }

    /// Whether the response has the test's type, and `judge` accepts its condition.
    fn body_test(&mut self, status: u16, test: &BodyTest, judge: fn(TokenStream) -> TokenStream) -> TokenStream {
        let (parsed, it) = self.parsed(quote!(parse_response), status, test.body);
        let passes = test.condition.as_ref().map_or(quote!(true), |condition| judge(self.owned(condition)));
        quote!(#parsed.is_some_and(|#it| #passes))
    }

    fn if_it_fits(
        &mut self,
        service: ServiceId,
        answer: &Answer,
        then: impl FnOnce(&mut Self, &Ident) -> TokenStream,
    ) -> TokenStream {
        let parse = match self.program.services[service].is_decided_by(answer.status, self.program) {
            true => quote!(parse_status),
            false => quote!(parse_response),
        };
        self.function_scope(None, |this| {
            let (parsed, it) = this.parsed(parse, answer.status, answer.body);
            let condition = answer.condition.as_ref().map(|condition| this.owned(condition));
            match (condition, then(this, &it)) {
                (Some(condition), then) => {
                    quote!(if let Some(#it) = #parsed { if flow::holds(|| Ok(#condition)) { #then } })
                }
                (None, then) => quote!(if let Some(#it) = #parsed { #then }),
            }
        })
    }

    /// The response's body as an `Option` of this variable's type, and the variable's name.
    fn parsed(&mut self, parse: TokenStream, status: u16, body: VarId) -> (TokenStream, Ident) {
        let (ty, status) = (&self.program.variables[body].ty, Literal::u16_unsuffixed(status));
        let (rust, shape, it) = (self.types.rust(ty), self.types.shape(ty), self.bind(body, Kind::Place));
        (quote!(becalm_data::#parse::<#rust>(response, #status, &const { #shape })), it)
    }
}
