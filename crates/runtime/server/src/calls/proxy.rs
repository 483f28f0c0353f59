//! The proxy through which calls leave, if the environment names one.
//!
//! It is only ever asked for a tunnel, so nothing that it says can be taken for a service's answer. See `journal/proxies.md`.

use std::net::IpAddr;

use base64::prelude::{BASE64_STANDARD, Engine};
use http::Uri;

use super::Failure;
use super::request::{Origin, has_a_bad_port};

/// The variables that name the proxy for HTTPS, in curl's order.
const FOR_TLS: [&str; 4] = ["https_proxy", "HTTPS_PROXY", "all_proxy", "ALL_PROXY"];
/// A proxy can read the secret of a call in clear text, so a variable that is there for other programs does not count.
const FOR_CLEAR_TEXT: [&str; 1] = ["BECALM_HTTP_PROXY"];
const USUAL_PORT: u16 = 1080;
const LONGEST_ANSWER: usize = 16 << 10;

pub type Environment = fn(&str) -> Option<String>;

pub const PROCESS: Environment = |name| std::env::var(name).ok();

/// The way through a proxy to one service.
pub struct Proxy {
    /// An IPv6 address has no brackets here.
    pub host: String,
    pub port: u16,
    /// The request for a tunnel.
    pub request: String,
}

impl Proxy {
    /// The proxy for the service at this host and port, unless it is to be called directly. No error has the proxy's password.
    pub fn for_service(
        has_tls: bool,
        host: &str,
        port: u16,
        environment: Environment,
    ) -> Result<Option<Proxy>, Failure> {
        let first = |names: &[&'static str]| {
            names.iter().find_map(|&name| Some((name, environment(name).filter(|it| !it.trim().is_empty())?)))
        };
        let exempt = first(&["no_proxy", "NO_PROXY"]).unwrap_or_default().1;
        if is_loopback(host) || exempt.split([',', ' ']).any(|entry| covers(entry, host, port)) {
            return Ok(None);
        }
        let Some((variable, url)) = first(if has_tls { &FOR_TLS } else { &FOR_CLEAR_TEXT }) else {
            if !has_tls && first(&["http_proxy"]).is_some() {
                tracing::info!(host, "calls in clear text use no proxy, unless BECALM_HTTP_PROXY names one");
            }
            return Ok(None);
        };
        let target = if host.contains(':') { format!("[{host}]:{port}") } else { format!("{host}:{port}") };
        let advice = || {
            format!("{variable} is not like http://[USER:PASSWORD@]HOST:PORT: correct it, or put {host} in NO_PROXY")
        };
        Ok(Some(Proxy::at(url.trim(), &target).ok_or_else(advice)?))
    }

    fn at(url: &str, target: &str) -> Option<Proxy> {
        let (scheme, rest) = url.split_once("://").unwrap_or(("http", url));
        let (user, address) = rest.rsplit_once('@').unwrap_or(("", rest));
        let uri: Uri = format!("http://{address}").parse().ok()?;
        let host =
            uri.host().filter(|it| !it.is_empty() && scheme.eq_ignore_ascii_case("http") && !has_a_bad_port(&uri))?;
        let mut request = format!("CONNECT {target} HTTP/1.1\r\nhost: {target}\r\nuser-agent: becalm\r\n");
        if !user.is_empty() {
            let mut pair = Vec::from_iter(percent_encoding::percent_decode_str(user));
            pair.extend((!user.contains(':')).then_some(b':'));
            request += &format!("proxy-authorization: Basic {}\r\n", BASE64_STANDARD.encode(pair));
        }
        let (host, port) = (host.trim_matches(['[', ']']).into(), uri.port_u16().unwrap_or(USUAL_PORT));
        Some(Proxy { host, port, request: request + "\r\n" })
    }
}

/// Fails if every call to this address would, because the environment names a proxy that cannot be used.
pub fn check(address: &str, environment: Environment) -> Result<(), Failure> {
    let Ok(uri) = address.parse::<Uri>() else { return Ok(()) };
    Origin::of(&uri).map_or(Ok(()), |it| Proxy::for_service(it.has_tls, it.host, it.port, environment).map(drop))
}

/// Whether what a proxy has said so far means that the tunnel is open. Fails if it will not be.
pub fn has_opened(answer: &[u8]) -> Result<bool, Failure> {
    let mut headers = [httparse::EMPTY_HEADER; 100];
    let mut head = httparse::Response::new(&mut headers);
    match (head.parse(answer), head.code.unwrap_or_default()) {
        (Ok(httparse::Status::Partial), _) if answer.len() < LONGEST_ANSWER => Ok(false),
        (Ok(httparse::Status::Complete(length)), 200..300) if length == answer.len() => Ok(true),
        (Ok(httparse::Status::Complete(_)), status @ 300..) => {
            Err(format!("the proxy refused a tunnel, with status {status}").into())
        }
        _ => Err("the proxy's answer to CONNECT makes no sense".into()),
    }
}

fn is_loopback(host: &str) -> bool {
    host.eq_ignore_ascii_case("localhost") || host.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
}

/// Whether an entry of `NO_PROXY` is for this service: `*`, a domain, an address or a network, perhaps with a port.
fn covers(entry: &str, host: &str, port: u16) -> bool {
    let with_port = entry.strip_suffix(&format!(":{port}")).filter(|it| !it.contains(':') || it.ends_with(']'));
    let entry = with_port.unwrap_or(entry).replace(['[', ']'], "").to_ascii_lowercase();
    let (network, prefix) = entry.split_once('/').unwrap_or((&entry, "128"));
    let agree = |difference: u32, bits: u32| prefix.parse().is_ok_and(|prefix: u32| difference >= prefix.min(bits));
    match (network.parse(), host.parse()) {
        _ if entry == "*" => true,
        (Ok(IpAddr::V4(a)), Ok(IpAddr::V4(b))) => agree((a.to_bits() ^ b.to_bits()).leading_zeros(), 32),
        (Ok(IpAddr::V6(a)), Ok(IpAddr::V6(b))) => agree((a.to_bits() ^ b.to_bits()).leading_zeros(), 128),
        (Err(_), Err(_)) => {
            let (domain, host) = (entry.trim_matches(['*', '.']), host.trim_end_matches('.').to_ascii_lowercase());
            !domain.is_empty() && format!(".{host}").ends_with(&format!(".{domain}"))
        }
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_proxy_takes_domains_addresses_and_networks() {
        for entry in ["*", "pay.example", ".example", "*.Example", "pay.example:443"] {
            assert!(covers(entry, "PAY.example", 443), "{entry}");
        }
        for entry in ["", "ay.example", "pay", "pay.example:80", "10.0.0.0/8"] {
            assert!(!covers(entry, "pay.example", 443), "{entry}");
        }
        assert_eq!(
            ["10.1.2.3", "10.0.0.0/8", "10.0.0.0/16", "2.3"].map(|it| covers(it, "10.1.2.3", 1)),
            [true, true, false, false]
        );
        assert_eq!(
            ["fd00::1", "[fd00::1]:1", "fd00::/8", "fd00::2"].map(|it| covers(it, "fd00::1", 1)),
            [true, true, true, false]
        );
    }

    #[test]
    fn clear_text_goes_only_to_a_proxy_that_is_named_for_it() {
        let usual: Environment = |name| (!name.to_lowercase().starts_with(['b', 'n'])).then(|| "proxy:3128".into());
        let own: Environment = |name| (name == "BECALM_HTTP_PROXY").then(|| "proxy:3128".into());
        let has_one = |has_tls, host, environment| Proxy::for_service(has_tls, host, 1, environment).unwrap().is_some();
        assert!(has_one(true, "pay.example", usual) && has_one(false, "pay.example", own));
        assert!(!has_one(false, "pay.example", usual) && !has_one(true, "127.0.0.1", usual));
    }

    #[test]
    fn a_proxy_of_another_kind_is_not_bypassed_and_its_password_is_not_shown() {
        let socks: Environment = |name| (name == "ALL_PROXY").then(|| "socks5://a:sesame@proxy:1".into());
        let error = Proxy::for_service(true, "pay.example", 443, socks).err().unwrap().to_string();
        assert!(error.contains("ALL_PROXY") && !error.contains("sesame"));
    }
}
