//! A fault as it is written on the command line: `ACTION[:NODES]@AT[+SECONDS]`.

use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;

use crate::clock::{Micros, from_seconds};
use crate::target::Node;

#[derive(Clone, Debug)]
pub struct Spec {
    pub text: String,
    pub action: Action,
    nodes: Vec<String>,
    pub at: Micros,
    /// `None` if it is never undone.
    pub length: Option<Micros>,
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Action {
    Kill,
    /// Sends SIGTERM, and waits for the nodes to exit.
    Drain,
    Pause,
    /// Cuts the nodes off from all the others, but not from clients or the provider.
    Partition,
    /// This and the next two kill the nodes, and harm their data before they restart.
    EmptyDisk,
    OldDisk,
    CorruptDisk,
    /// Kills the nodes permanently, as soon as the service works without them.
    Retire,
    SlowProvider,
    LyingProvider,
}

impl Action {
    pub fn kills(self) -> bool {
        matches!(self, Action::Kill | Action::EmptyDisk | Action::OldDisk | Action::CorruptDisk | Action::Retire)
    }
}

impl FromStr for Spec {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Spec> {
        let (what, when) = text.split_once('@').context("expected ACTION:NODES@AT+SECONDS")?;
        let (action, nodes) = what.split_once(':').unwrap_or((what, ""));
        let action = Action::from_str(action, true).map_err(anyhow::Error::msg)?;
        let nodes: Vec<_> = nodes.split_terminator('/').map(str::to_lowercase).collect();
        let hits_provider = matches!(action, Action::SlowProvider | Action::LyingProvider);
        ensure!(nodes.is_empty() == hits_provider, "a fault names nodes unless it is the provider's");
        let (at, length) = when.split_once('+').map_or((when, None), |(at, length)| (at, Some(length)));
        let (at, length) = (from_seconds(at.parse()?), length.map(str::parse).transpose()?.map(from_seconds));
        Ok(Spec { text: text.into(), action, nodes, at, length })
    }
}

impl Spec {
    /// The places in `nodes` of those that this fault hits.
    pub fn select(&self, nodes: &[Node]) -> Result<Vec<usize>> {
        let mut selected = Vec::new();
        for pattern in &self.nodes {
            let (name, nth) = pattern.split_once('.').map_or((&**pattern, None), |(role, nth)| (role, Some(nth)));
            let named = |node: &Node| {
                ["all", &node.name].into_iter().chain(node.role.split('+')).any(|it| it.eq_ignore_ascii_case(name))
            };
            let mut places: Vec<usize> = (0..nodes.len()).filter(|&place| named(&nodes[place])).collect();
            if let Some(nth) = nth {
                places = places.get(nth.parse::<usize>()?).copied().into_iter().collect();
            }
            ensure!(!places.is_empty(), "the cluster has no `{pattern}`");
            selected.extend(places);
        }
        selected.sort_unstable();
        selected.dedup();
        Ok(selected)
    }
}
