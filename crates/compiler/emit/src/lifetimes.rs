//! The schema's list of what expires, and when; and the step that erases a key.

use becalm_ir::{Count, Duration, Key, RoleId, Type};
use becalm_plan::Operation;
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
        for (role, within) in self.program.erasures() {
            let name = self.constants.role(role);
            all.push(self.lifetime(quote!(ErasedBytes(#name)), role, within));
        }
        all
    }

    pub fn erase(&mut self, operation: &Operation, role: RoleId, key: &Key) -> TokenStream {
        let tables = Vec::from_iter(self.program.erased_states(role).map(|state| self.constants.table(state)));
        let (key, step, role) = (self.sent(&key.value), self.constants.step(operation.step), self.constants.role(role));
        quote!(flow::erase(&cx, #step, #role, #key, &[#(#tables),*]).await;)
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
                let Type::Int(Some(range)) = self.program.settings[id].ty else {
                    unreachable!("a duration's setting has a range")
                };
                // A version that is only carried may be given a value from a later version's range.
                let [least, most] = [range.0, range.1].map(Literal::i64_unsuffixed);
                let count = quote!(flow::setting::<u64>(settings, #setting).clamp(#least, #most));
                quote!(seconds: |settings| #each * #count, setting: Some(#setting))
            }
        };
        quote!(becalm_node::Lifetime { of: becalm_node::Expiring::#of, role: #role, #duration })
    }
}
