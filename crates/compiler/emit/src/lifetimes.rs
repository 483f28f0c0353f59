//! The schema's list of what expires, and when.

use becalm_ir::{Count, Duration, RoleId};
use proc_macro2::{Literal, TokenStream};
use quote::quote;

use crate::Emitter;

impl Emitter<'_> {
    pub fn lifetimes(&self) -> Vec<TokenStream> {
        let mut all = Vec::new();
        for (id, table) in self.plan.tables.iter().enumerate() {
            let (id, expiry) = (self.constants.table(id), &table.state.expiry);
            all.extend(expiry.idle.iter().map(|idle| self.lifetime(quote!(IdleKeys(#id)), idle.role, idle.after)));
            // If no role decides a state's seals, it has none.
            let sealed = expiry.sealed.zip(table.sealed_at);
            all.extend(sealed.map(|(duration, role)| self.lifetime(quote!(SealedKeys(#id)), role, duration)));
        }
        for (role, part) in self.plan.roles.iter().enumerate() {
            for once in part.workflows.iter().map(|workflow| workflow.once) {
                let step = self.constants.step(once);
                all.extend(once.op.kept_for().map(|duration| self.lifetime(quote!(Answers(#step)), role, duration)));
            }
        }
        all
    }

    fn lifetime(&self, of: TokenStream, role: RoleId, Duration { count, unit, .. }: Duration) -> TokenStream {
        let (role, seconds) = (self.constants.role(role), |count| Literal::i64_unsuffixed(count * unit.seconds()));
        let duration = match (count, seconds(1)) {
            (Count::Literal(count), _) => {
                let seconds = seconds(count);
                quote!(seconds: |_| #seconds, setting: None)
            }
            (Count::Setting(id), each) => {
                let setting = self.constants.setting(id);
                quote!(seconds: |settings| #each * flow::setting::<u64>(settings, #setting), setting: Some(#setting))
            }
        };
        quote!(becalm_node::Lifetime { of: becalm_node::Expiring::#of, role: #role, #duration })
    }
}
