//! Looks up services' host names, so that a name whose lookups hang keeps no other waiting.
//!
//! A lookup blocks a thread, and cannot be cancelled. So each name has at most one under way, on a thread of its own, and
//! all the calls that need it wait for that one. No request can choose a host, so there are only a few names.

use std::collections::HashMap;
use std::io;
use std::net::{SocketAddr, ToSocketAddrs};
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll};

use hyper_util::client::legacy::connect::dns::Name;
use tokio::sync::watch;
use tower_service::Service;

use super::Failure;
use super::connector::Connecting;

type Addresses = std::vec::IntoIter<SocketAddr>;
/// This holds `None` until the lookup has ended.
type Lookup = watch::Receiver<Option<Result<Addresses, String>>>;

#[derive(Clone)]
pub struct Resolver {
    look_up: fn(&str) -> io::Result<Addresses>,
    under_way: Arc<Mutex<HashMap<Name, Lookup>>>,
}

impl Resolver {
    pub fn new() -> Resolver {
        Resolver { look_up: |name| (name, 0).to_socket_addrs(), under_way: Arc::default() }
    }

    fn under_way(&self) -> MutexGuard<'_, HashMap<Name, Lookup>> {
        self.under_way.lock().expect("no holder panics")
    }

    fn begin(&self, name: Name) -> Lookup {
        let (resolver, (sender, lookup)) = (self.clone(), watch::channel(None));
        tokio::task::spawn_blocking(move || {
            let outcome = (resolver.look_up)(name.as_str()).map_err(|error| error.to_string());
            resolver.under_way().remove(&name);
            sender.send_replace(Some(outcome));
        });
        lookup
    }
}

impl Service<Name> for Resolver {
    type Response = Addresses;
    type Error = Failure;
    type Future = Connecting<Addresses>;

    fn poll_ready(&mut self, _: &mut Context) -> Poll<Result<(), Failure>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, name: Name) -> Self::Future {
        let mut lookup = self.under_way().entry(name).or_insert_with_key(|name| self.begin(name.clone())).clone();
        Box::pin(async move {
            let outcome = lookup.wait_for(Option::is_some).await?.clone();
            Ok(outcome.expect("it has ended")?)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn a_name_whose_lookups_hang_keeps_no_other_waiting() {
        static NAME_SERVER: Mutex<()> = Mutex::new(());
        let look_up = |name: &str| match name {
            "hanging" => {
                drop(NAME_SERVER.lock());
                Err(io::ErrorKind::TimedOut.into())
            }
            _ => Ok(vec![([127, 0, 0, 1], 0).into()].into_iter()),
        };
        let (runtime, outage) = (super::super::start_runtime().unwrap(), NAME_SERVER.lock().unwrap());
        runtime.block_on(async {
            let mut resolver = Resolver { look_up, ..Resolver::new() };
            let hanging = Vec::from_iter((0..1000).map(|_| resolver.call("hanging".parse().unwrap())));
            let healthy = tokio::time::timeout(Duration::from_secs(20), resolver.call("healthy".parse().unwrap()));
            assert!(healthy.await.expect("it was kept waiting").is_ok());
            drop(outage);
            for lookup in hanging {
                assert!(lookup.await.is_err());
            }
            assert!(resolver.under_way().is_empty(), "an outcome would be kept for ever");
        });
    }
}
