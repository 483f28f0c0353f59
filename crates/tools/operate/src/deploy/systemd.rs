//! A folder for each machine, with a unit for each of its nodes.

use becalm_cluster::{Cluster, Machine};

use super::{File, fill};

/// The one unit of a machine whose agent runs its nodes.
pub fn agent(cluster: &Cluster, machine: &Machine) -> File {
    let values = [("cluster", &*cluster.name), ("address", &machine.address)];
    (format!("{}/becalm-agent.service", machine.name), fill(include_str!("agent.service"), &values))
}

pub fn files(cluster: &Cluster) -> Vec<File> {
    let unit = |node: &becalm_cluster::Node| {
        let name = &node.name;
        let storage = match node.keeps_data() {
            false => String::new(),
            true => format!(" \\\n    --data /var/lib/becalm/data/{name} --anchor /var/lib/becalm/anchors/{name}"),
        };
        // `RequiresMountsFor` keeps this from running on a bare mount point.
        let prepare = match node.keeps_data() {
            false => String::new(),
            true => format!("ExecStartPre=/usr/local/lib/becalm/becalm prepare{storage}\n"),
        };
        let role = node.binary();
        let values = [
            ("node", &**name),
            ("cluster", &cluster.name),
            ("role", &role),
            ("storage", &storage),
            ("prepare", &prepare),
        ];
        (format!("{}/becalm-{name}.service", node.machine), fill(include_str!("node.service"), &values))
    };
    cluster.nodes.iter().map(unit).collect()
}
