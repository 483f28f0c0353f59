//! Refuses settings with which a service could never be called, or a route never be used. A workflow keeps the address
//! and the account that it began with, so correcting those later would not free what it holds.
//!
//! No message quotes a value. Even an address may have a secret in it.

use std::collections::BTreeMap;

use becalm_node::{Secret, base_of, origin_of, trim_secret};
use rustls::pki_types::ServerName;

use crate::Error;

/// As in `becalm-data`, which fails a call to a longer address.
const LONGEST_ADDRESS: usize = 8000;

/// An external service, with the name and the value of each setting that its calls depend on.
pub struct Endpoint<'a> {
    pub service: &'a str,
    /// The address, with `x` for each parameter; or `None` if it meets a runtime error.
    pub address: Option<String>,
    /// The settings that the address is made of.
    pub settings: Vec<(&'a str, &'a str)>,
    pub secret: Option<(&'a str, &'a str)>,
}

impl Endpoint<'_> {
    /// Checks each service's address and secret. Returns, by the name of each secret, the key of new workflows.
    pub fn check_all(endpoints: &[Endpoint]) -> Result<BTreeMap<String, String>, Error> {
        let mut keys = BTreeMap::new();
        for endpoint in endpoints {
            let url = endpoint.sendable_address().map_err(|problem| Error::Address {
                service: endpoint.service.into(),
                source_of_it: endpoint.source(),
                problem,
            })?;
            let Some((name, text)) = endpoint.secret else { continue };
            let refuse = |problem| Error::Setting { name: name.into(), problem };
            let key = endpoint.key_for(url, text).map_err(refuse)?;
            if keys.insert(name.to_owned(), key.clone()).is_some_and(|other| other != key) {
                return Err(refuse(
                    "is the secret of several services, so one line must name all their addresses".into(),
                ));
            }
        }
        Ok(keys)
    }

    /// The start of the address that a bound secret must name.
    pub fn base(&self) -> &str {
        base_of(self.address.as_deref().unwrap_or_default(), self.settings.iter().map(|setting| setting.1))
    }

    /// Says in words where the address comes from.
    fn source(&self) -> String {
        let names = Vec::from_iter(self.settings.iter().map(|(name, _)| format!("the setting `{name}`")));
        if names.is_empty() { "the program".into() } else { names.join(" and ") }
    }

    fn sendable_address(&self) -> Result<&str, String> {
        let url = self.address.as_deref().ok_or("meets a runtime error")?;
        check_address(url)?;
        for (_, value) in &self.settings {
            let is_before_a_path = url.contains(&format!("{value}/"));
            if value.contains('#') {
                return Err("has a `#`, and nothing after that is sent".into());
            } else if is_before_a_path && value.contains('?') && url.starts_with(value) {
                return Err("has a query before the path that the program adds".into());
            } else if is_before_a_path && value.ends_with('/') && !value.ends_with(":/") {
                return Err("has `//` in its path: take the `/` off the end of the setting".into());
            }
        }
        Ok(url)
    }

    fn key_for(&self, url: &str, text: &str) -> Result<String, String> {
        let secret = Secret::parse(text)?;
        for address in secret.accounts.iter().flat_map(|account| &account.addresses) {
            check_address(address).map_err(|problem| format!("has an `address=` that {problem}"))?;
        }
        let account = secret.account_for(url, self.base()).ok_or_else(|| {
            let (service, origin, source) = (self.service, origin_of(url), self.source());
            format!(
                "is not for the address of the service `{service}`, which is at {origin}: it needs a line with that \
                 provider's key, and with `address=` as {source} gives it"
            )
        })?;
        Ok(account.key.clone())
    }
}

fn check_address(url: &str) -> Result<(), String> {
    if let Some(stray) = url.chars().find(|it| !it.is_ascii_graphic() || "\"<>`\\".contains(*it)) {
        return Err(format!("has the character U+{:04X} ({stray:?})", u32::from(stray)));
    }
    let origin = origin_of(url);
    let is_http = |(scheme, _): &(&str, &str)| ["http", "https"].iter().any(|it| it.eq_ignore_ascii_case(scheme));
    let (_, authority) =
        origin.split_once("://").filter(is_http).ok_or("does not begin with `https://` or `http://`")?;
    let (host, port) = authority.rsplit_once(':').filter(|(_, port)| !port.contains(']')).unwrap_or((authority, "80"));
    let is_a_host = match host.strip_prefix('[').and_then(|it| it.strip_suffix(']')) {
        Some(literal) => literal.parse::<std::net::Ipv6Addr>().is_ok(),
        None => !host.contains(':') && ServerName::try_from(host).is_ok(),
    };
    let path = url[origin.len()..].split(['?', '#']).next().unwrap_or_default();
    let path = path.to_ascii_uppercase().replace("%2E", ".").replace("%3B", ";");
    let problem = if authority.contains('@') {
        "has a user or a password before its host, which would not be sent"
    } else if port.is_empty() && path.starts_with("//") {
        "has a second scheme"
    } else if !is_a_host {
        "has no valid host name or IP address"
    } else if !port.bytes().all(|it| it.is_ascii_digit()) || !port.parse::<u16>().is_ok_and(|port| port > 0) {
        "has a port that is not a number from 1 to 65535"
    } else if path.split('/').any(|segment| matches!(segment.split(';').next(), Some("." | ".."))) {
        "has `.` or `..` as a segment of its path"
    } else if url.len() > LONGEST_ADDRESS {
        "is longer than 8,000 bytes"
    } else {
        return Ok(());
    };
    Err(problem.into())
}

/// The token that a route's clients must send, from the text of its secret. An error ends a sentence about the setting.
pub fn token(text: &str) -> Result<String, String> {
    let is_invisible = |it: &char| {
        let is_format =
            matches!(it, '\u{ad}' | '\u{200b}'..='\u{200f}' | '\u{202a}'..='\u{202e}' | '\u{2060}'..='\u{206f}');
        it.is_control() || (it.is_whitespace() && *it != ' ') || is_format || *it == '\u{feff}'
    };
    let token = trim_secret(text);
    match token.chars().find(is_invisible) {
        _ if token.is_empty() => Err("is empty".into()),
        Some('\r' | '\n') => Err("has more than one line".into()),
        Some(stray) => Err(format!("has the invisible character U+{:04X}", u32::from(stray))),
        None => Ok(token.into()),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The key that is sent, or else the refusal, for a service at `{url}/v1/charges`.
    fn key(url: &str, secret: &str) -> Result<String, String> {
        let (address, settings) = (Some(format!("{url}/v1/charges")), vec![("pay_url", url)]);
        let endpoint = Endpoint { service: "charge", address, settings, secret: Some(("pay_key", secret)) };
        Endpoint::check_all(&[endpoint]).map(|keys| keys["pay_key"].clone()).map_err(|error| error.to_string())
    }

    #[test]
    fn an_address_that_can_be_sent_is_accepted() {
        for url in ["https://a.test", "HTTP://A.test.:80/b%20c", "http://[::1]:9", "http://10.0.0.1", "http://my_pay"] {
            assert_eq!(key(url, "k"), Ok("k".into()), "{url}");
        }
    }

    #[test]
    fn an_address_that_cannot_be_sent_is_refused_with_its_setting_and_the_cause() {
        let long = format!("https://a.test/{}", "a".repeat(8000));
        for (url, cause) in [
            ("", "does not begin"),
            ("a.test:80", "does not begin"),
            ("ftp://a.test", "does not begin"),
            ("https:/a.test", "does not begin"),
            ("https://", "no valid host"),
            ("https://a..test", "no valid host"),
            ("https://a,test", "no valid host"),
            ("https://{host}", "no valid host"),
            ("https://999.0.0.1", "no valid host"),
            ("https://::1", "no valid host"),
            ("https://https://a.test", "second scheme"),
            ("https://a.test:65536", "port"),
            ("https://a.test:0", "port"),
            ("https://a.test:+1", "port"),
            ("https://me:hunter2@a.test", "password"),
            ("https://a.test ", "U+0020"),
            ("https://a.test\r", "U+000D"),
            ("\"https://a.test\"", "U+0022"),
            ("https://bücher.test", "U+00FC"),
            ("https://a.test/", "`//`"),
            ("https://a.test/b/%2e.", "`..`"),
            ("https://a.test#hunter2", "`#`"),
            ("https://a.test?token=hunter2", "query"),
            (&long, "8,000"),
        ] {
            let problem = key(url, "k").expect_err(url);
            assert!(problem.contains("`pay_url`") && problem.contains(cause), "{problem}");
            assert!(!problem.contains("hunter2"), "{problem}");
        }
    }

    #[test]
    fn a_bound_secret_needs_a_line_for_the_present_address() {
        let secret = "address=https://old.test key=old\naddress=https://new.test/ key=new";
        assert_eq!(
            [key("https://old.test", secret), key("https://new.test", secret)],
            [Ok("old".into()), Ok("new".into())]
        );
        assert!(key("https://third.test", secret).unwrap_err().contains("`pay_key` is not for the address"));
        assert!(key("https://a.test", "address=a.test key=k").unwrap_err().contains("`address=` that does not begin"));
    }

    #[test]
    fn a_token_loses_what_is_around_it_and_may_have_nothing_invisible() {
        assert_eq!(token("\u{feff} pass wörd \r\n\r\n"), Ok("pass wörd".into()));
        for (text, cause) in
            [("\u{feff}\n", "empty"), ("a\nb", "one line"), ("a\u{a0}b", "U+00A0"), ("a\u{200b}", "200B")]
        {
            assert!(token(text).unwrap_err().contains(cause), "{text:?}");
        }
    }
}
