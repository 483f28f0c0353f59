//! Which address a machine's name stands for, to whatever listens there, dials it, or writes it down for another program.
//!
//! It is the least of the name's addresses, so IPv4 comes first. A lookup blocks a thread and cannot be cancelled, so each
//! name has at most one under way, on a thread of its own. See `journal/host-names.md`.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};
use std::sync::{Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use crate::os;

pub static SYSTEM: Resolver = Resolver::new(|host| Ok(resolve(&format!("{host}:0"))?.ip()));

/// Looks up `host:port`, for however long that takes.
pub fn resolve(endpoint: &str) -> io::Result<SocketAddr> {
    endpoint.to_socket_addrs()?.min().ok_or(ErrorKind::NotFound.into())
}

/// Remembers the last address of each name that it is asked for.
pub struct Resolver {
    look_up: fn(&str) -> io::Result<IpAddr>,
    names: Mutex<BTreeMap<String, Name>>,
    answered: Condvar,
}

#[derive(Default)]
struct Name {
    last: Option<IpAddr>,
    failure: Option<String>,
    /// When the lookup that is under way began.
    asked_at: Option<Instant>,
}

impl Resolver {
    pub const fn new(look_up: fn(&str) -> io::Result<IpAddr>) -> Resolver {
        Resolver { look_up, names: Mutex::new(BTreeMap::new()), answered: Condvar::new() }
    }

    /// Where `host:port` was last known to be. The name is looked up again for next time, as its machine may have moved.
    pub fn last_known(&'static self, endpoint: &str) -> io::Result<SocketAddr> {
        self.within(endpoint, Duration::ZERO)
    }

    /// The same, once that lookup has ended or has been under way for `limit`.
    pub fn within(&'static self, endpoint: &str, limit: Duration) -> io::Result<SocketAddr> {
        if let Ok(address) = endpoint.parse() {
            return Ok(address);
        }
        let parts = endpoint.rsplit_once(':').and_then(|(host, port)| Some((host, port.parse().ok()?)));
        let (host, port) = parts.ok_or(ErrorKind::InvalidInput)?;
        let mut names = self.names();
        let name = names.entry(host.into()).or_default();
        if name.asked_at.is_none() {
            let host = host.to_owned();
            os::spawn("lookup", move || self.answer(&host))?;
        }
        let asked_at = *name.asked_at.get_or_insert_with(Instant::now);
        let is_asked = |names: &mut BTreeMap<String, Name>| names[host].asked_at == Some(asked_at);
        let waited = self.answered.wait_timeout_while(names, limit.saturating_sub(asked_at.elapsed()), is_asked);
        let names = waited.expect("no holder panics").0;
        let Name { last, failure, .. } = &names[host];
        let unknown = || io::Error::new(ErrorKind::NotFound, failure.as_deref().unwrap_or("its name is not known yet"));
        last.map(|ip| SocketAddr::new(ip, port)).ok_or_else(unknown)
    }

    fn answer(&self, host: &str) {
        let found = (self.look_up)(host);
        let mut names = self.names();
        let name = names.get_mut(host).expect("no name is forgotten");
        let failure = found.as_ref().err().map(ToString::to_string);
        *name = Name { last: found.ok().or(name.last), failure, asked_at: None };
        self.answered.notify_all();
    }

    fn names(&self) -> MutexGuard<'_, BTreeMap<String, Name>> {
        self.names.lock().expect("no holder panics")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LONG: Duration = Duration::from_secs(60);

    #[test]
    fn a_name_whose_lookup_hangs_keeps_no_other_waiting() {
        static RESOLVER: Resolver = Resolver::new(|host| {
            std::thread::sleep(if host == "lost" { 2 * LONG } else { Duration::ZERO });
            Ok([10, 0, 0, 1].into())
        });
        assert!(RESOLVER.last_known("lost:1").is_err());
        assert!(RESOLVER.within("lost:2", Duration::from_millis(1)).is_err());
        assert_eq!(RESOLVER.within("found:3", LONG).unwrap().to_string(), "10.0.0.1:3");
    }

    #[test]
    fn a_name_keeps_its_last_address_until_it_has_another() {
        static FOUND: Mutex<Option<u8>> = Mutex::new(None);
        static RESOLVER: Resolver =
            Resolver::new(|_| FOUND.lock().unwrap().map(|it| [it; 4].into()).ok_or(ErrorKind::NotFound.into()));
        for (found, wanted) in [(None, None), (Some(2), Some(2)), (None, Some(2)), (Some(1), Some(1))] {
            *FOUND.lock().unwrap() = found;
            assert_eq!(RESOLVER.within("machine:80", LONG).ok(), wanted.map(|it: u8| ([it; 4], 80).into()));
        }
    }
}
