//! A route that needs a signed token must go on knowing who asks, or one user could speak for another.

use becalm_ir::{ExprKind, Program, Request, VarId};
use becalm_syntax::Diagnostic;

use crate::Edition;
use crate::requests::{Pair, pairs};

pub(crate) const IMPERSONATION: &str = "A client could name any user, and be given what that user has stored.";
const NEW_ROUTE: &str = "put it back, or declare a new request with another name and path";

/// An error for each request of `new` that trusts its clients further than `old` does under the same name, or a route that overlaps.
pub fn opened_routes(old: &Edition, new: &Edition) -> Vec<Diagnostic> {
    pairs(old.program, new.program).filter(|pair| pair.old.request.token.is_some()).filter_map(opened).collect()
}

fn opened(Pair { old, new, .. }: Pair) -> Option<Diagnostic> {
    let (old, before, new, after) = (old.program, old.request, new.program, new.request);
    let error = |what: &str| Diagnostic::new(format!("request `{}` {what}", after.name), after.span, "");
    if after.token.is_none() {
        return Some(error("no longer needs a signed token").explain("Anybody could send it.").hint(NEW_ROUTE));
    }
    if issuer(old, before) != issuer(new, after) {
        let error = error("has another issuer").explain("Two issuers may give one `sub` to different users.");
        let hint =
            "if each user keeps their `sub`, make the issuer a setting whose default is the old one, and set that";
        return Some(error.hint(hint));
    }
    before.claims.iter().find_map(|(param, claim)| {
        let is_same = |it: &&VarId| new.first_name_of_param(**it) == old.first_name_of_param(*param);
        let is_kept = match after.params.iter().find(is_same) {
            Some(&same) => after.claim_of(same) == Some(claim),
            None => claim != "sub" || after.claims.iter().any(|it| it.1 == "sub"),
        };
        let what = format!("no longer takes `{}` from the claim `{claim}`", old.variables[*param].name);
        (!is_kept).then(|| error(&what).explain(IMPERSONATION).hint(NEW_ROUTE))
    })
}

/// Who the users are under whose names a request stores its answers: the parameter for `sub`, and its issuer.
pub(crate) fn users(program: &Program, request: &Request) -> Option<String> {
    let (param, _) = request.claims.iter().find(|it| it.1 == "sub")?;
    Some(format!("{} of {}", program.first_name_of_param(*param), issuer(program, request)?))
}

/// The issuer as far as the program says it. A setting's value is the operator's word, as the keys are.
fn issuer(program: &Program, request: &Request) -> Option<String> {
    Some(match &program.tokens[request.token?].issuer.kind {
        ExprKind::Text(text) => text.to_string(),
        ExprKind::Setting(id) => {
            let setting = &program.settings[*id];
            setting.default.clone().unwrap_or_else(|| format!("the setting {}", setting.name))
        }
        _ => unreachable!("it is a literal or a setting"),
    })
}
