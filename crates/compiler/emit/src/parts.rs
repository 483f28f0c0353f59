//! The functions that the plan gives the gateway and each role, and the `PROGRAM` in which the runtime finds them.

use becalm_ir::{Expr, ExprKind, Request, RoleId, Segment, Span, Token, TokenId, VarId};
use becalm_plan::{Action, Block, Handler, Update, Workflow, any_operation};
use proc_macro2::{Ident, TokenStream};
use quote::quote;

use crate::Emitter;
use crate::names::Case;
use crate::print::{number, option};
use crate::scope::{Input, Kind};

/// A request's parameters: those of its path in the path's order, and the others that are no claims.
pub fn parameters(request: &Request) -> (Vec<VarId>, Vec<VarId>) {
    let param = |segment: &Segment| if let Segment::Param(id) = segment { Some(*id) } else { None };
    let in_path: Vec<VarId> = request.path.iter().filter_map(param).collect();
    let others =
        request.params.iter().copied().filter(|&id| !in_path.contains(&id) && request.claim_of(id).is_none()).collect();
    (in_path, others)
}

/// An expression for so many times the ordinary budget.
pub fn budget(factor: usize) -> TokenStream {
    let factor = (factor > 1).then(|| number(factor)).into_iter();
    quote!(#(#factor *)* becalm_data::budget::EVENT)
}

impl<'a> Emitter<'a> {
    /// The top of a role's module, or of the gateway's.
    pub fn header(&mut self, role: Option<RoleId>) -> TokenStream {
        let subject = role.map_or("The gateway".into(), |role| format!("The role `{}`", self.program.roles[role].name));
        self.preamble(&subject)
    }

    pub fn preamble(&self, subject: &str) -> TokenStream {
        let doc = format!(" {subject} of {:?}. Written by `becalm`: edit the program, not this.", self.source.name);
        quote! {
            #![doc = #doc]
            #![allow(unused, unused_comparisons, irrefutable_let_patterns, nonstandard_style, clippy::all)]
        }
    }

    /// What goes above an item that comes from this part of the source.
    pub fn heading(&mut self, span: Span) -> TokenStream {
        [self.printer.gap(), self.comment(span)].into_iter().collect()
    }

    pub fn gateway(&mut self) -> TokenStream {
        let (routes, flows): (Vec<_>, Vec<_>) =
            self.plan.gateway.iter().enumerate().map(|(index, it)| self.handler(index, it)).unzip();
        let (gap, versions) = (self.printer.gap(), &self.earlier);
        quote! {
            #gap
            pub static PROGRAM: Program = Program {
                schema: &SCHEMA,
                earlier: &[#(&#versions::gateway::PROGRAM),*],
                part: Part::Gateway { route: ROUTE },
            };
            #gap
            pub const ROUTE: becalm_node::RouteFn = |cx, request| becalm_data::route(ROUTES, cx, request);
            #gap
            pub static ROUTES: &[Route] = &[#(#routes),*];
            #(#flows)*
        }
    }

    pub fn role(&mut self, role: RoleId) -> TokenStream {
        let planned = &self.plan.roles[role];
        let (workflows, flows): (Vec<_>, Vec<_>) = planned.workflows.iter().map(|it| self.workflow(it)).unzip();
        let (folds, updates): (Vec<_>, Vec<_>) = planned.updates.iter().map(|it| self.update(it)).unzip();
        let (rules, derivations): (Vec<_>, Vec<_>) = planned.rules.iter().map(|it| self.rule(it)).unzip();
        let having = self.earlier.iter().zip(&self.earlier_roles).filter(|&(_, &roles)| role < roles);
        let (versions, module) = (Vec::from_iter(having.map(|(name, _)| name)), &self.globals.roles[role]);
        let (role, gap) = (self.constants.role(role), self.printer.gap());
        quote! {
            #gap
            pub static PROGRAM: Program = Program {
                schema: &SCHEMA,
                earlier: &[#(&#versions::#module::PROGRAM),*],
                part: Part::Role {
                    role: #role,
                    route: gateway::ROUTE,
                    workflows: &[#(#workflows),*],
                    folds: &[#(#folds),*],
                    rules: &[#(#rules),*],
                },
            };
            #(#flows)* #(#updates)* #(#derivations)*
        }
    }

    /// The items of a binary that has each role's own file as a module.
    pub fn all_roles(&mut self) -> TokenStream {
        let (header, gap, roles) = (self.preamble("All roles"), self.printer.gap(), &self.globals.roles);
        let paths = roles.iter().map(|role| format!("{role}.rs"));
        let program = |version: TokenStream, roles: &[Ident], earlier: &[TokenStream]| {
            quote! {
                becalm_node::Program {
                    schema: #version gateway::PROGRAM.schema,
                    earlier: &[#(&#earlier),*],
                    part: becalm_node::Part::AllRoles(&[#(#version #roles::PROGRAM.part),*]),
                }
            }
        };
        let earlier: Vec<_> = self
            .earlier
            .iter()
            .zip(&self.earlier_roles)
            .map(|(name, &count)| program(quote!(::shared::#name::), &roles[..count], &[]))
            .collect();
        let program = program(quote!(), roles, &earlier);
        quote! {
            #header
            use ::shared::gateway;
            #(#gap #[path = #paths] mod #roles;)*
            #gap
            static PROGRAM: becalm_node::Program = #program;
            #gap
        }
    }

    /// The request's route, which has this index; and its flow and its ends.
    fn handler(
        &mut self,
        index: usize,
        handler @ Handler { request, body }: &Handler<'a>,
    ) -> (TokenStream, TokenStream) {
        let (in_path, others) = parameters(request);
        let claims = request.claims.iter().map(|(param, _)| param);
        let variables = Vec::from_iter(claims.chain(&in_path).chain(&others).copied());
        let params = Vec::from_iter(variables.iter().copied().map(Input::Variable));
        self.hides_fields = self.source.must_hide_fields(request);
        let (function, flow) = self.function_scope(Some(quote!(cx.settings())), |this| {
            this.flow_function(&request.name, request.span, &params, body)
        });
        let (ends, of_ends) = self.ends(index, handler, &variables).unzip();
        let ends = option(ends.map(|name| quote!(&#name)));
        self.hides_fields = false;
        let budget = budget(self.program.budget_factor());
        let token = option(request.token.map(|token| self.signed_token(token, request)));
        let mut checked = |id: &VarId| {
            let (name, shape) = (&self.program.variables[*id].name, self.types.shape(&self.program.variables[*id].ty));
            quote!((#name, #shape))
        };
        let fields: Vec<_> = others.iter().map(&mut checked).collect();
        let path = request.path.iter().map(|segment| match segment {
            Segment::Literal(literal) => quote!(Segment::Literal(#literal)),
            Segment::Param(id) => [quote!(Segment::Param), checked(id)].into_iter().collect(),
        });
        let (method, bearer) = (request.method.name(), option(request.bearer.map(|id| self.constants.setting(id))));
        let scheme = request.signature.map(|scheme| quote::format_ident!("{}", format!("{scheme:?}")));
        let signature = option(scheme.map(|scheme| quote!(becalm_data::Scheme::#scheme)));
        let is_live = request.is_live;
        let durable = any_operation(&body.operations, &|it| matches!(it.action, Action::Once { .. }));
        let args = params.iter().map(|_| quote!(input.given(&cx)));
        let (name, takes_any_body) =
            (&request.name, self.fieldless.contains(self.program.first_name_of_request(request)));
        let route = quote! {
            Route {
                name: #name,
                method: #method,
                path: &[#(#path),*],
                fields: &[#(#fields),*],
                takes_any_body: #takes_any_body,
                bearer: #bearer,
                signature: #signature,
                token: #token,
                is_live: #is_live,
                durable: #durable,
                start: |cx, input| flow::start(#budget, self::#function(cx.clone(), #(#args),*)),
                ends: #ends,
            }
        };
        (route, quote!(#flow #of_ends))
    }

    fn signed_token(&mut self, token: TokenId, request: &Request) -> TokenStream {
        let Token { keys, issuer, audience, .. } = &self.program.tokens[token];
        let setting = |id| {
            let id = self.constants.setting(id);
            quote!(settings[#id].as_str())
        };
        let party = |party: &Expr| match &party.kind {
            ExprKind::Setting(id) => setting(*id),
            ExprKind::Text(text) => quote!(#text),
            _ => unreachable!("it is a literal or a setting"),
        };
        let terms = [setting(*keys), party(issuer), party(audience)];
        let claims = request.claims.iter().map(|(id, claim)| {
            let shape = self.types.shape(&self.program.variables[*id].ty);
            quote!((#claim, #shape))
        });
        quote!(&becalm_data::SignedToken { terms: |settings| [#(#terms),*], claims: &[#(#claims),*] })
    }

    fn flow_function(&mut self, name: &str, span: Span, params: &[Input], body: &Block) -> (Ident, TokenStream) {
        let (function, heading) = (self.types.names.claim(name, Case::Snake), self.heading(span));
        let params: Vec<_> = params.iter().map(|input| self.parameter(*input)).collect();
        let body = self.flow(body);
        let item = quote!(#heading async fn #function(cx: Cx, #(#params),*) -> Result<Reply, Fault> { #body });
        (function, item)
    }

    /// The workflow's entries in its role's `PROGRAM`, and its flow.
    fn workflow(&mut self, Workflow { request, once, event, body }: &Workflow) -> (TokenStream, TokenStream) {
        let name = format!("{} once", request.name);
        let (function, item) = self.function_scope(None, |this| this.flow_function(&name, once.span, event, body));
        let (step, versions) = (self.constants.step(once), self.constants.stored_versions(once, &self.yielded));
        let args = Vec::from_iter(event.iter().map(|input| match *input {
            Input::Variable(_) => quote!(event.given(&cx)),
            Input::Setting(setting) => self.given_setting(setting),
        }));
        let later = crate::fingerprint::of_later_answers(self.program, request);
        let later = (!later.is_empty()).then(|| quote!(cx.began_with_later_answers(event.ends_with(&[#(#later),*]));));
        let event = if event.is_empty() { quote!(_) } else { quote!(event) };
        let budget = budget(self.program.budget_factor());
        let start = quote!(|cx, event| { #later flow::resume(&cx, #budget, event, |#event| #function(cx.clone(), #(#args),*)) });
        (quote!(#((#step, #versions, #start)),*), item)
    }

    /// The update's entries in its role's `PROGRAM`, and its function.
    fn update(&mut self, update: &Update) -> (TokenStream, TokenStream) {
        let state = self.globals.states[update.state].clone();
        let function = self.types.names.claim(&format!("fold {state}"), Case::Snake);
        let (heading, budget) = (self.heading(update.fold.span), budget(self.budget_of_updates));
        let item = self.function_scope(None, |this| {
            let params: Vec<_> = update.event.iter().map(|input| this.parameter(*input)).collect();
            let before = this.bind(update.before, Kind::Place);
            let (stored, event) = (this.temporary("stored"), this.temporary("event"));
            let (statements, value) = this.statements(update.after);
            quote! {
                #heading
                fn #function(#stored: Option<&[u8]>, #event: &[u8]) -> Option<Bytes> {
                    let mut #event = Decoder::new(#event);
                    #(let #params = #event.take();)*
                    #state.apply(#budget, #stored, |#before| { #statements Ok(#value) })
                }
            }
        });
        let (step, versions) =
            (self.constants.step(update.fold), self.constants.stored_versions(update.once, &self.yielded));
        (quote!(#((#step, #versions, #function)),*), item)
    }
}
