//! Which reads still skip a `?` field that format 20 or 21 stored under a payload's tag. See `becalm_data::former_tags`.

use std::collections::BTreeSet;

use becalm_check::Location;
use becalm_ir::{Op, Request, StateId};
use proc_macro2::TokenStream;
use quote::quote;

use crate::{Emitter, Source};

impl Source<'_> {
    /// The states whose old values a rule or a request would read without such a field.
    pub fn states_misread_with_old_tags(self) -> BTreeSet<StateId> {
        let program = self.program;
        let mut states = BTreeSet::from_iter(program.rules.iter().map(|rule| rule.state));
        for step in program.requests.iter().filter(|it| self.must_hide_fields(it)).flat_map(|it| it.flow.all_steps()) {
            if let Op::Read { state, .. } | Op::Close { state, .. } = step.op {
                states.insert(state);
            }
        }
        states.retain(|&state| program.may_have_old_tags(&program.states[state]));
        states
    }

    /// Whether a merge or a `once` at the gateway may depend on such a field. If it were shown, the repeat of a request from
    /// before format 26 would store another fact, or have another identity, and so count twice.
    pub(crate) fn must_hide_fields(self, request: &Request) -> bool {
        let (program, mut steps) = (self.program, request.flow.all_steps());
        steps.retain(|step| {
            matches!(step.op, Op::Once { .. }) || self.checked.streams[&step.id].location == Location::Gateway
        });
        let (mut read, mut is_used) = (BTreeSet::new(), false);
        for step in &steps {
            if let Op::Read { state, name, .. } | Op::Close { state, name, .. } = step.op
                && program.may_have_old_tags(&program.states[state])
            {
                read.extend(step.arms.iter().filter_map(|arm| arm.binds).chain([name]));
                is_used |= matches!(step.op, Op::Close { .. });
            }
            let uses_it = step.op.expressions().iter().flat_map(|it| it.variables()).any(|it| read.contains(&it));
            match step.op {
                Op::Let { name, .. } => read.extend(uses_it.then_some(name)),
                _ => is_used |= uses_it,
            }
        }
        is_used && steps.iter().any(|step| matches!(step.op, Op::Merge(_) | Op::Once { .. }))
    }
}

impl Emitter<'_> {
    /// The state as the function that is being written reads it.
    pub fn state_to_read(&self, state: StateId) -> TokenStream {
        let name = &self.globals.states[state];
        match self.hides_fields && self.program.may_have_old_tags(&self.program.states[state]) {
            true => quote!(#name.hiding_fields()),
            false => quote!(#name),
        }
    }

    /// How the runtime compares the state's values.
    pub fn order_of(&self, state: StateId) -> TokenStream {
        let name = &self.globals.states[state];
        match self.program.may_have_a_max_with_old_tags(&self.program.states[state]) {
            true => quote!(becalm_node::ValueOrder { present_bytes: Some(|fact| #name.present_bytes(fact)) }),
            false => quote!(becalm_node::ValueOrder::OF_BYTES),
        }
    }

    /// What follows the state's constructor. A field that only the newest version has must not pass for an old one.
    pub fn reader_of(&self, state: StateId) -> Option<TokenStream> {
        let is_reused = self.program.has_old_tag_reused_by(&self.program.states[state], self.newest);
        is_reused.then(|| quote!(.hiding_fields()))
    }
}
