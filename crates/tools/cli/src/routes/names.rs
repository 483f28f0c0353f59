//! Looks up the names of gateways' machines, so that a balancer is reloaded when one gets another address, or its first.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use becalm_net::names::SYSTEM;
use becalm_operate::routing::Gateway;

/// How long the first lookups of names are waited for, all together.
const FIRST_LOOKUP: Duration = Duration::from_secs(6);

#[derive(Default)]
pub struct Names {
    last: BTreeMap<String, Option<IpAddr>>,
    turn: usize,
}

impl Names {
    /// Looks up each name that is new, and one of the others in turn.
    pub fn resolve(&mut self, gateways: &mut [Gateway]) {
        let named = Vec::from_iter(gateways.iter_mut().filter(|it| it.admin.parse::<SocketAddr>().is_err()));
        self.turn = (self.turn + 1) % named.len().max(1);
        named.iter().filter(|it| !self.last.contains_key(&it.admin)).for_each(|it| _ = SYSTEM.last_known(&it.admin));
        for (index, gateway) in named.into_iter().enumerate() {
            let is_new = !self.last.contains_key(&gateway.admin);
            let last = self.last.entry(gateway.admin.clone()).or_default();
            if is_new || index == self.turn {
                let limit = if is_new { FIRST_LOOKUP } else { Duration::from_millis(100) };
                *last = SYSTEM.within(&gateway.admin, limit).ok().map(|it| it.ip());
            }
            gateway.last_resolved = *last;
        }
    }
}
