//! A folder for each machine, with a unit for each of its nodes.

use becalm_cluster::{Cluster, Machine, Node};

use super::{File, fill};

/// The units of a machine whose agent runs its nodes: the agent's, and one that stops the nodes.
pub fn agent(cluster: &Cluster, machine: &Machine) -> [File; 2] {
    // The agent may be given a node like any other, and its nodes inherit its capabilities.
    let capabilities = capabilities(cluster.nodes.iter().flat_map(ports).chain(cluster.agent_port));
    let values = [("cluster", &*cluster.name), ("address", &machine.address), ("capabilities", capabilities)];
    [("agent", include_str!("agent.service")), ("nodes", include_str!("nodes.service"))]
        .map(|(name, unit)| (format!("{}/becalm-{name}.service", machine.name), fill(unit, &values)))
}

pub fn files(cluster: &Cluster) -> Vec<File> {
    let unit = |node: &Node| {
        let name = &node.name;
        let storage = match node.keeps_data() {
            false => String::new(),
            true => format!(" \\\n    --data /var/lib/becalm/data/{name} --anchor /var/lib/becalm/anchors/{name}"),
        };
        // After the first start, a folder that is missing may be on a volume that is not mounted.
        let prepare = match node.keeps_data() {
            false => String::new(),
            true => format!(
                "ExecStartPre=/usr/local/lib/becalm/becalm prepare --once /var/lib/becalm-prepared/{name}{storage}\n"
            ),
        };
        let role = node.binary();
        let values = [
            ("node", &**name),
            ("cluster", &cluster.name),
            ("role", &role),
            ("storage", &storage),
            ("prepare", &prepare),
            ("capabilities", capabilities(ports(node))),
        ];
        (format!("{}/becalm-{name}.service", node.machine), fill(include_str!("node.service"), &values))
    };
    cluster.nodes.iter().map(unit).collect()
}

fn ports(node: &Node) -> impl Iterator<Item = u16> {
    [node.peer_port, node.admin_port].into_iter().chain(node.http.map(|address| address.port()))
}

/// What a unit's unprivileged user needs in order to listen on these ports.
fn capabilities(mut ports: impl Iterator<Item = u16>) -> &'static str {
    if ports.any(|port| port < 1024) { "CAP_NET_BIND_SERVICE" } else { "" }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_nodes_outlast_their_agent_and_are_stopped_after_it_at_a_shutdown() {
        let cluster = Cluster::parse(crate::status::tests::THREE_NODES).unwrap();
        let [(_, agent), (name, nodes)] = agent(&cluster, &cluster.machines[0]);
        let has = |unit: &str, key: &str, value| unit.lines().any(|line| line.starts_with(key) && line.contains(value));
        let name = name.strip_prefix("m1/").unwrap();
        assert!(has(&agent, "KillMode=", "process") && has(&agent, "Wants=", name) && has(&agent, "After=", name));
        assert!(has(&nodes, "RemainAfterExit=", "yes") && has(&nodes, "ExecStop=", "becalm stop"));
    }
}
