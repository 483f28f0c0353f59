//! Checks settings as a node will when it starts, but from the program's source, before anything is built or written.

use std::collections::BTreeMap;

use anyhow::{Result, anyhow};
use becalm_cluster::{Endpoint, token};
use becalm_interpret::{Context, Scope, Value};
use becalm_ir::{Program, Service, SettingId, Type};

/// The text of settings, by name.
pub type Values = BTreeMap<String, String>;

/// Refuses `values` that cannot work, and returns them as the program sees them: of each secret, just its token or its
/// present key. Settings may be missing, and a service that needs one of those is passed over.
pub fn usable(program: &Program, values: &Values) -> Result<Values> {
    let mut seen = values.clone();
    for (id, setting) in program.settings.iter().enumerate() {
        let Some(text) = seen.get_mut(&setting.name) else { continue };
        let refuse = |problem| anyhow!("setting `{}` {problem}", setting.name);
        if program.services.iter().any(|service| service.bearer == Some(id)) {
            becalm_cluster::Secret::parse(text).map_err(refuse)?;
        } else if program.tokens.iter().any(|token| token.keys == id) {
            becalm_token::Keys::parse(text).map_err(refuse)?;
        } else if program.signs_a_webhook(id) {
            becalm_token::Scheme::check_secrets(text).map_err(refuse)?;
        } else if setting.ty == Type::Secret {
            *text = token(text).map_err(refuse)?;
        } else {
            Value::from_text(text, &setting.ty, program).map_err(|invalid| refuse(format!("is invalid: {invalid}")))?;
        }
        if program.services.iter().any(|service| service.sends_in_a_header(id)) {
            becalm_node::CallHeaders::check_value(text.as_bytes()).map_err(refuse)?;
        }
    }
    seen.extend(Endpoint::check_all(&endpoints(program, values))?);
    Ok(seen)
}

/// Each service whose address follows from these `values` and the defaults.
pub fn endpoints<'a>(program: &'a Program, values: &'a Values) -> Vec<Endpoint<'a>> {
    let text = |id: SettingId| {
        let setting = &program.settings[id];
        Some((setting.name.as_str(), values.get(&setting.name).or(setting.default.as_ref())?.as_str()))
    };
    let value = |id: SettingId| Value::from_text(text(id)?.1, &program.settings[id].ty, program).ok();
    // No address that is evaluated reads a setting that has no value.
    let settings = Vec::from_iter((0..program.settings.len()).map(|id| value(id).unwrap_or(Value::Bool(false))));
    let endpoint = |service: &'a Service| {
        let read = service.settings_of_address(program).into_iter().map(|id| value(id).and(text(id)));
        let read = read.collect::<Option<_>>()?;
        let address = Scope::new(Context { program, settings: &settings }).eval(&service.sample_address());
        let address = address.ok().map(|address| address.text().to_owned());
        Some(Endpoint { service: &service.name, address, settings: read, secret: service.bearer.and_then(text) })
    };
    program.services.iter().filter_map(endpoint).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_setting_must_be_ascii_only_if_a_header_sends_it() {
        for (line, is_refused) in
            [(r#"header "Shop" shop"#, true), (r#"header "Shop" "at {shop}""#, true), ("json { shop }", false)]
        {
            let text = format!(
                r#"setting shop: Text service ship() = POST "http://a/" {{ {line} retry for 1 day answer 200 sent: {{}} }}"#
            );
            let program = becalm_resolve::resolve(&text).unwrap();
            let refuses = |value: &str| usable(&program, &Values::from([("shop".into(), value.into())])).is_err();
            assert_eq!(["Cafe", "Café"].map(refuses), [false, is_refused], "{line}");
        }
    }
}
