//! `becalm start`: starts one machine's nodes in the background. Those that are running are left alone.

use crate::cluster::Existing;
use anyhow::{Result, ensure};
use becalm_cluster::{Cluster, Node, Storage};
use becalm_operate::machine::Starter;
use std::path::{PathBuf, absolute};

#[derive(clap::Args)]
#[command(mut_group("Which", |group| group.required(true)))]
pub struct Args {
    #[command(flatten)]
    cluster: Existing,
    #[command(flatten)]
    which: Which,
    /// The binaries that `becalm build` made
    #[arg(long, value_name = "DIR")]
    bin: PathBuf,
    /// Where the nodes keep their data and their anchors, which `becalm prepare` has made
    #[arg(long)]
    dir: PathBuf,
    /// [default: logs, under --dir]
    #[arg(long, value_name = "DIR")]
    logs: Option<PathBuf>,
}

// The nodes that a command is for. (Clap would show a documentation comment as the command's own.)
#[derive(clap::Args)]
pub struct Which {
    /// Which of the cluster's machines this is, by name or by address
    #[arg(long)]
    machine: Option<String>,
    /// This node alone
    #[arg(long)]
    pub node: Option<String>,
}

impl Which {
    pub fn nodes<'a>(&self, cluster: &'a Cluster) -> Result<Vec<&'a Node>> {
        let is_here = |node: &&Node| {
            let machine = cluster.machine_of(node);
            !node.is_retired
                && self.node.as_ref().is_none_or(|name| *name == node.name)
                && self.machine.as_ref().is_none_or(|name| *name == machine.name || *name == machine.address)
        };
        let nodes: Vec<_> = cluster.nodes.iter().filter(is_here).collect();
        ensure!(!nodes.is_empty(), "the cluster file places no such node");
        Ok(nodes)
    }
}

pub fn run(args: Args) -> Result<()> {
    let cluster = args.cluster.load_for(&args.dir)?;
    let nodes = args.which.nodes(&cluster)?;
    let starter = Starter {
        cluster_file: absolute(args.cluster.file()?)?,
        bin: absolute(&args.bin)?,
        dir: absolute(&args.dir)?,
        logs: args.logs.unwrap_or(args.dir.join("logs")),
    };
    let has_old_data = |node: &&Node| becalm_disk::may_hide_a_rollback(&Storage::under(&starter.dir, &node.name).data);
    let with_old_data = Vec::from_iter(nodes.iter().copied().filter(has_old_data));
    let started = starter.start(&nodes)?;
    if let Some(node) = with_old_data.iter().find(|node| started.contains(&&*node.name)) {
        crate::old_warnings::say_at_first_start(&cluster, node);
    }
    for node in nodes {
        println!("{} {}", node.name, if started.contains(&&*node.name) { "started" } else { "was running" });
    }
    Ok(())
}
