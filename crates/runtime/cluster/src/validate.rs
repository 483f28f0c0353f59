//! The checks that need no knowledge of the program.

use std::collections::{HashMap, HashSet};

use crate::{Cluster, Error, MAX_GROUPS, Machine, Node};

impl Cluster {
    pub fn validate(&self) -> Result<(), Error> {
        check_names("cluster", [&self.name])?;
        check_names("machine", self.machines.iter().map(|machine| &machine.name))?;
        check_names("node", self.nodes.iter().map(|node| &node.name))?;
        let has_a_port = |address: &str| address.matches(':').count() == 1 || address.contains("]:");
        if let Some(machine) = self.machines.iter().find(|machine| has_a_port(&machine.address)) {
            return Err(Error::AddressWithPort(machine.name.clone()));
        }
        if !(1..=MAX_GROUPS).contains(&self.groups()) {
            return Err(Error::GroupCount(self.groups()));
        }

        if let Some(node) = self.nodes.iter().find(|node| crate::tiers::is_mixed(&node.role)) {
            return Err(Error::MixedTier(node.name.clone()));
        }

        let mut named = self.through_hubs.iter().flatten().chain(self.nodes.iter().flat_map(|node| &node.serves));
        if let Some(role) = named.find(|role| !self.nodes.iter().any(|node| node.has_role(role))) {
            return Err(Error::NoSuchRoleForHubs(role.clone()));
        }

        let mut listeners = HashMap::new();
        for node in &self.nodes {
            let Some(machine) = self.machines.iter().find(|machine| machine.name == node.machine) else {
                return Err(Error::UnknownMachine { node: node.name.clone(), machine: node.machine.clone() });
            };
            for endpoint in endpoints(node, machine)?.into_iter().filter(|_| !node.is_retired) {
                if let Some(first) = listeners.insert(endpoint.clone(), &node.name) {
                    return Err(Error::PortTaken { first: first.clone(), second: node.name.clone(), endpoint });
                }
            }
            if self.tls.is_none() && !self.trust_network && !machine.is_loopback() {
                return Err(Error::NeedsTls(machine.name.clone()));
            }
        }
        Ok(())
    }
}

/// Names end up in paths, certificates and headers, so they are kept plain.
fn check_names<'a>(kind: &'static str, names: impl IntoIterator<Item = &'a String>) -> Result<(), Error> {
    let mut seen = HashSet::new();
    for name in names {
        let plain = name.bytes().all(|b| b.is_ascii_alphanumeric() || b == b'-' || b == b'_');
        if !plain || !(1..64).contains(&name.len()) {
            return Err(Error::BadName(name.clone()));
        }
        // Certificates do not tell capitals from small letters.
        if !seen.insert(name.to_ascii_lowercase()) {
            return Err(Error::Repeated { kind, name: name.clone() });
        }
    }
    Ok(())
}

/// Where a node listens.
fn endpoints(node: &Node, machine: &Machine) -> Result<Vec<String>, Error> {
    if node.peer_port == 0 || node.admin_port == 0 {
        return Err(Error::PortZero(node.name.clone()));
    }
    let http = match node.http {
        None if node.is_gateway() => return Err(Error::NoHttp(node.name.clone())),
        Some(_) if node.is_hub() => return Err(Error::StrayHttp(node.name.clone())),
        Some(http) if http.ip().is_unspecified() || !machine.is_loopback() => Some(machine.endpoint(http.port())),
        http => http.map(|http| http.to_string()),
    };
    Ok([machine.endpoint(node.peer_port), machine.endpoint(node.admin_port)].into_iter().chain(http).collect())
}
