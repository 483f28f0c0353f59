//! What a workflow's version has of the stored enums that it exchanges with a service.
//!
//! Elsewhere a stored enum counts by its name, since its bytes keep their meaning. But a service is sent JSON, which has the
//! names in its payloads, and a logged response is parsed again at each replay, so that one more variant can make it fit
//! another answer.

use becalm_ir::{Expr, Service, Type};

use super::{Digester, node, text};

impl Digester<'_> {
    /// Gives `None` if the service exchanges no stored enum. Otherwise the version differs from all that formats 18 to 24 first
    /// had, which an edited program still recognises.
    pub(super) fn exchanged_enums(&self, service: &Service) -> Option<u64> {
        let (program, mut digests) = (self.program, Vec::new());
        let mut add = |ty: &Type, is_whole: &dyn Fn(&Type) -> bool| {
            program.any_part(ty, &mut |part| {
                if let Type::Enum(id) = part
                    && !self.whole_enums.contains(id)
                {
                    let declared = &program.enums[*id];
                    digests.push(if is_whole(part) { self.enumeration(declared) } else { text(&declared.name) });
                }
                false
            })
        };
        // A new variant changes no value that was sent.
        let is_edited = |ty: &Type| {
            program.any_part(ty, &mut |part| program.members(part).iter().any(|it| it.is_marked || it.was.is_some()))
        };
        for Expr { ty, .. } in service.sent() {
            add(ty, &is_edited);
        }
        for answer in service.answers.iter().filter(|it| !it.is_later) {
            let tests = answer.unless.iter().chain(answer.in_doubt.iter().flat_map(|it| &it.or));
            for body in [answer.body].into_iter().chain(tests.map(|it| it.body)) {
                add(&program.variables[body].ty, &|_| true);
            }
        }
        (!digests.is_empty()).then(|| node("exchanged", digests))
    }
}
