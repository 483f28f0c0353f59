//! Checks settings as a node will when it starts, but from the program's source, before anything is built or written.

use std::collections::BTreeMap;

use anyhow::{Result, anyhow};
use becalm_cluster::{Endpoint, token};
use becalm_interpret::{Context, Scope, Value};
use becalm_ir::{Program, Service, SettingId, Type};
use becalm_server::proxy::{self, Environment};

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
            becalm_token::Scheme::check_setting(text).map_err(refuse)?;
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

/// Refuses an environment whose proxy would fail every call to one of the program's services.
pub fn check_proxies(program: &Program, values: &Values, environment: Environment) -> Result<()> {
    endpoints(program, values).iter().try_for_each(|Endpoint { service, address, .. }| {
        let checked = proxy::check(address.as_deref().unwrap_or_default(), environment);
        checked.map_err(|problem| anyhow!("no call to `{service}` could be sent, since {problem}"))
    })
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
    fn a_proxy_that_cannot_be_used_is_refused_only_if_a_service_needs_it() {
        let with_socks = |address: &str| {
            let text = format!(r#"service ship() = POST "{address}" {{ retry for 1 day answer 200 sent: {{}} }}"#);
            let environment: Environment = |name| (name == "ALL_PROXY").then(|| "socks5://proxy.example".into());
            check_proxies(&becalm_resolve::resolve(&text).unwrap(), &Values::new(), environment)
        };
        assert!(with_socks("https://ship.example/").unwrap_err().to_string().contains("ALL_PROXY"));
        assert!(with_socks("https://127.0.0.1/").is_ok() && with_socks("http://ship.example/").is_ok());
    }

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
