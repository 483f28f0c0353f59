//! Where the program is cut: what runs at the gateway, and what is sent on to a role.

use becalm_ir::{Expr, Key, Request, RoleId, Segment, Span, StateId, Step, VarId};
use proc_macro2::{Ident, TokenStream};
use quote::quote;

use crate::Emitter;
use crate::names::Case;
use crate::print::{hexadecimal, number, option};
use crate::scope::{Input, Kind};
use crate::walk::Rest;

/// A role's functions, and the entries for them in its `PROGRAM`.
#[derive(Default)]
pub struct Part {
    pub items: TokenStream,
    pub workflows: Vec<TokenStream>,
    pub folds: Vec<TokenStream>,
    pub rules: Vec<TokenStream>,
}

/// A request's parameters: those of its path in the path's order, and the others.
pub fn parameters(request: &Request) -> (Vec<VarId>, Vec<VarId>) {
    let param = |segment: &Segment| if let Segment::Param(id) = segment { Some(*id) } else { None };
    let in_path: Vec<VarId> = request.path.iter().filter_map(param).collect();
    let others = request.params.iter().copied().filter(|id| !in_path.contains(id)).collect();
    (in_path, others)
}

impl Emitter<'_> {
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
        let (routes, flows): (Vec<_>, Vec<_>) = self.program.requests.iter().map(|it| self.request(it)).unzip();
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
            static ROUTES: &[Route] = &[#(#routes),*];
            #(#flows)*
        }
    }

    pub fn role(&mut self, role: RoleId) -> TokenStream {
        let (versions, module) = (&self.earlier, &self.globals.roles[role]);
        let (Part { items, workflows, folds, rules }, role, gap) =
            (&self.parts[role], number(role), self.printer.gap());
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
            #items
        }
    }

    /// The request's route, and its flow.
    fn request(&mut self, request: &Request) -> (TokenStream, TokenStream) {
        let (in_path, others) = parameters(request);
        let params: Vec<_> = in_path.iter().chain(&others).copied().map(Input::Variable).collect();
        self.request = request.name.clone();
        let (function, flow) = self.function_scope(Some(quote!(cx.settings())), |this| {
            this.flow_function(&request.name, request.span, &params, Rest::of(&request.flow))
        });
        let mut checked = |id: &VarId| {
            let (name, shape) = (&self.program.variables[*id].name, self.types.shape(&self.program.variables[*id].ty));
            quote!((#name, #shape))
        };
        let fields: Vec<_> = others.iter().map(&mut checked).collect();
        let path = request.path.iter().map(|segment| match segment {
            Segment::Literal(literal) => quote!(Segment::Literal(#literal)),
            Segment::Param(id) => [quote!(Segment::Param), checked(id)].into_iter().collect(),
        });
        let (method, bearer) = (request.method.name(), option(request.bearer.map(number)));
        let (durable, args) =
            (!Rest::of(&request.flow).workflows().is_empty(), params.iter().map(|_| quote!(input.given(&cx))));
        let route = quote! {
            Route {
                method: #method,
                path: &[#(#path),*],
                fields: &[#(#fields),*],
                bearer: #bearer,
                durable: #durable,
                start: |cx, input| flow::start(self::#function(cx.clone(), #(#args),*)),
            }
        };
        (route, flow)
    }

    fn flow_function(&mut self, name: &str, span: Span, params: &[Input], rest: Rest) -> (Ident, TokenStream) {
        let (function, heading) = (self.types.names.claim(name, Case::Snake), self.heading(span));
        let params: Vec<_> = params.iter().map(|input| self.parameter(*input)).collect();
        let body = self.flow(rest);
        let item = quote!(#heading async fn #function(cx: Cx, #(#params),*) -> Result<Reply, Fault> { #body });
        (function, item)
    }

    /// Gives the rest of the flow to the role, and returns the gateway's expression for its answer.
    pub fn once(&mut self, step: &Step, identity: &[Expr], key: &Key, rest: Rest) -> TokenStream {
        let (role, version) = (self.host(step.id), hexadecimal(self.versions[&step.id]));
        let (live, name) = (self.inputs(&rest.expressions(self.program)), format!("{} once", self.request));
        let (function, item) = self.function_scope(None, |this| this.flow_function(&name, step.span, &live, rest));
        let event = if live.is_empty() { quote!(_) } else { quote!(event) };
        let (step_number, args) = (self.number(step), live.iter().map(|_| quote!(event.given(&cx))));
        self.parts[role].items.extend(item);
        self.parts[role].workflows.push(quote!((#step_number, #version, |cx, event| {
            flow::resume(event, |#event| #function(cx.clone(), #(#args),*))
        })));
        let identity: Vec<_> = identity.iter().map(|part| self.sent(part)).collect();
        let (key, event, role) = (self.sent(&key.value), self.event(&live), number(role));
        quote!(flow::once(&cx, #step_number, #role, #version, #key, Encoder::default()#(.put(#identity))*, || Ok(#event)).await)
    }

    /// Gives the update to the role that keeps the state, and returns the statement that asks for it.
    pub fn fold(
        &mut self,
        step: &Step,
        state: StateId,
        key: &Key,
        before: VarId,
        after: VarId,
        update: &Expr,
    ) -> TokenStream {
        let (free, name) = (self.inputs(&[update]), self.globals.states[state].clone());
        let (function, heading) =
            (self.types.names.claim(&format!("fold {name}"), Case::Snake), self.heading(step.span));
        let item = self.function_scope(None, |this| {
            let (params, before): (Vec<_>, _) =
                (free.iter().map(|id| this.parameter(*id)).collect(), this.bind(before, Kind::Place));
            let (stored, event) = (this.temporary("stored"), this.temporary("event"));
            let (statements, value) = this.statements(update);
            quote! {
                #heading
                fn #function(#stored: Option<&[u8]>, #event: &[u8]) -> Option<Bytes> {
                    let mut #event = Decoder::new(#event);
                    #(let #params = #event.take();)*
                    #name.apply(#stored, |#before| { #statements Ok(#value) })
                }
            }
        });
        let (number, version) = (self.number(step), hexadecimal(self.versions[&step.id]));
        let host = self.host(step.id);
        let part = &mut self.parts[host];
        part.items.extend(item);
        part.folds.push(quote!((#number, #version, #function)));
        let (key, event) = (self.sent(&key.value), self.event(&free));
        let (before, after) = (self.bind(before, Kind::Place), self.bind(after, Kind::Place));
        quote!(let (#before, #after) = #name.fold(&cx, #number, #key, #event).await?;)
    }

    fn event(&mut self, inputs: &[Input]) -> TokenStream {
        let values: Vec<_> = inputs
            .iter()
            .map(|&input| match input {
                Input::Variable(variable) => self.variable(variable).sent().borrowed(),
                Input::Setting(_) => self.input(input).borrowed(),
            })
            .collect();
        quote!(Encoder::default()#(.put(#values))*)
    }
}
