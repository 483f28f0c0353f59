//! An origin whose web pages may call the service, as `--allow-origin` and the cluster file give it.

use std::fmt;
use std::net::Ipv6Addr;
use std::str::FromStr;

use serde::{Deserialize, Serialize};

const ANY: &str = "*";

/// It is either `*`, or spelt as a browser spells its `Origin` header, so that the two can be compared byte by byte.
/// It has no space, quote or control character, so it is safe in a header and in a balancer's configuration.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(try_from = "String")]
pub struct WebOrigin(String);

impl WebOrigin {
    pub fn as_str(&self) -> &str {
        &self.0
    }

    pub fn is_any(&self) -> bool {
        self.0 == ANY
    }

    /// Whether this allows a request with that `Origin` header.
    pub fn allows(&self, header: &[u8]) -> bool {
        self.0.as_bytes() == header || self.is_any()
    }
}

impl FromStr for WebOrigin {
    type Err = String;

    fn from_str(text: &str) -> Result<WebOrigin, String> {
        let spelt = as_a_browser_spells_it(&text.trim().to_ascii_lowercase());
        spelt.map(WebOrigin).map_err(|problem| format!("{text:?} is not an origin: {problem}"))
    }
}

impl TryFrom<String> for WebOrigin {
    type Error = String;

    fn try_from(text: String) -> Result<WebOrigin, String> {
        text.parse()
    }
}

impl fmt::Display for WebOrigin {
    fn fmt(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str(&self.0)
    }
}

fn as_a_browser_spells_it(text: &str) -> Result<String, &'static str> {
    const FORM: &str = "write a scheme, a host and any port, such as https://app.example or http://localhost:8000";
    if text == ANY {
        return Ok(text.into());
    } else if text == "null" || text.starts_with("file:") {
        return Err("any site can send the origin of a file, so serve the page over HTTP");
    }
    let is_of = |word: &str, signs: &str| {
        !word.is_empty() && word.chars().all(|it| it.is_ascii_alphanumeric() || signs.contains(it))
    };
    let (scheme, rest) = text.split_once("://").filter(|(scheme, _)| is_of(scheme, "+-.")).ok_or(FORM)?;
    let rest = rest.strip_suffix('/').unwrap_or(rest);
    let (host, port) = match rest.rsplit_once(':').filter(|_| !rest.ends_with(']')) {
        _ if rest.contains(['/', '?', '#']) => return Err("leave out the path"),
        _ if rest.contains('*') => return Err("list each origin in full, or give * alone to allow all"),
        _ if !rest.is_ascii() => return Err("write the host in its xn-- form"),
        Some((host, port)) => (host, Some(port.parse::<u16>().map_err(|_| FORM)?)),
        None => (rest, None),
    };
    let host = match host.strip_prefix('[').and_then(|it| it.strip_suffix(']')) {
        Some(address) => format!("[{}]", address.parse::<Ipv6Addr>().map_err(|_| FORM)?),
        None if is_of(host, "-._") && host.len() <= 253 => host.into(),
        None => return Err(FORM),
    };
    Ok(match (scheme, port) {
        (_, None) | ("http", Some(80)) | ("https", Some(443)) => format!("{scheme}://{host}"),
        (_, Some(port)) => format!("{scheme}://{host}:{port}"),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_origin_is_respelt_as_a_browser_sends_it() {
        for (given, sent) in [
            (" HTTPS://App.Example:443/", "https://app.example"),
            ("http://localhost:80", "http://localhost"),
            ("http://localhost:443", "http://localhost:443"),
            ("http://[0:0::1]:08000", "http://[::1]:8000"),
            ("http://[::1]", "http://[::1]"),
            ("capacitor://localhost", "capacitor://localhost"),
        ] {
            assert_eq!(given.parse::<WebOrigin>().unwrap().as_str(), sent);
        }
    }

    #[test]
    fn what_no_browser_would_send_is_refused() {
        let texts = "app.example null file:// https:// https://a/b https://*.a https://é.a https://u@a https://a:x \
                     https://a:70000 https://a\r\nb https://a' https://[::1";
        texts.split(' ').chain([""]).for_each(|text| assert!(text.parse::<WebOrigin>().is_err(), "{text}"));
    }
}
