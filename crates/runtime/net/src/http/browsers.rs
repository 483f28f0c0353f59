//! Keeps web pages away from a port that is meant for tools.
//!
//! A page can have its visitor's browser send requests to any address. It can read the answers only if it is of the
//! same origin, which it can arrange by pointing its own host name at that address (DNS rebinding). So a request is
//! refused if it says that it comes from a page, or if it was sent to a name that is not ours.

use std::net::{Ipv4Addr, Ipv6Addr};

use httparse::Header;

/// `own_name` is this machine's address in the cluster file.
pub fn may_come_from_a_page(headers: &[Header], own_name: &str) -> bool {
    headers.iter().any(|Header { name, value }| {
        let is_foreign = || !str::from_utf8(value).is_ok_and(|host| is_ours(host, own_name));
        name.eq_ignore_ascii_case("origin") || name.eq_ignore_ascii_case("host") && is_foreign()
    })
}

fn is_ours(host: &str, own_name: &str) -> bool {
    if let Some((address, _port)) = host.strip_prefix('[').and_then(|rest| rest.split_once(']')) {
        return address.parse::<Ipv6Addr>().is_ok();
    }
    let name = host.split_once(':').map_or(host, |(name, _port)| name);
    name.parse::<Ipv4Addr>().is_ok() || ["localhost", own_name].iter().any(|ours| name.eq_ignore_ascii_case(ours))
}
