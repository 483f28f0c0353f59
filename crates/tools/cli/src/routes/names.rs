//! Looks up the names of gateways' machines, so that a balancer is reloaded when one gets another address, or its first.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr, ToSocketAddrs};

use becalm_operate::routing::Gateway;

#[derive(Default)]
pub struct Names {
    last: BTreeMap<String, Option<IpAddr>>,
    turn: usize,
}

impl Names {
    /// Looks up each name that is new, and one of the others in turn.
    pub fn resolve(&mut self, gateways: &mut [Gateway]) {
        self.resolve_with(gateways, |name| name.to_socket_addrs().into_iter().flatten().map(|it| it.ip()).collect());
    }

    fn resolve_with(&mut self, gateways: &mut [Gateway], look_up: impl Fn(&str) -> Vec<IpAddr>) {
        let named = Vec::from_iter(gateways.iter_mut().filter(|it| it.address.parse::<SocketAddr>().is_err()));
        self.turn = (self.turn + 1) % named.len().max(1);
        for (index, gateway) in named.into_iter().enumerate() {
            let is_due = index == self.turn || !self.last.contains_key(&gateway.address);
            let last = self.last.entry(gateway.address.clone()).or_default();
            let found = if is_due { look_up(&gateway.address) } else { Vec::new() };
            if !last.is_some_and(|ip| found.contains(&ip)) {
                *last = found.into_iter().min().or(*last);
            }
            gateway.last_resolved = *last;
        }
    }
}

#[test]
fn a_name_keeps_its_last_address_until_it_has_another() {
    let (name, admin, zone) = Default::default();
    let mut gateways = [Gateway { name, address: "machine:80".into(), admin, zone, last_resolved: None }];
    let (mut names, [a, b]) = (Names::default(), [1, 2].map(|last| IpAddr::from([10, 0, 0, last])));
    for (found, wanted) in
        [(vec![], None), (vec![b], Some(b)), (vec![], Some(b)), (vec![a, b], Some(b)), (vec![a], Some(a))]
    {
        names.resolve_with(&mut gateways, |_| found.clone());
        assert_eq!(gateways[0].last_resolved, wanted);
    }
}
