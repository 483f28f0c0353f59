//! How a running node follows its cluster from one layout to the next.

use std::sync::Arc;

use super::Node;
use crate::{Layout, NodeId, RecutState};

impl Node {
    /// Takes the distances of a later map.
    pub fn set_near(&mut self, near: crate::Near) {
        self.env.config.near = near;
    }

    /// A node that has a later layout than this one, if any has shown that. The host should fetch it from there.
    pub fn newer_layout(&self) -> Option<NodeId> {
        self.env.newer_layout.map(|(_, node)| node)
    }

    /// Replaces [`Config::non_witnesses`](crate::Config::non_witnesses). The next layout puts it into effect.
    pub fn set_non_witnesses(&mut self, nodes: Vec<NodeId>) {
        self.env.config.non_witnesses = nodes;
    }

    pub fn recut_state(&self) -> RecutState {
        self.storage_node.as_ref().map(|storage_node| storage_node.recut_state(&self.env)).unwrap_or_default()
    }

    /// Whether a checkpoint has been asked for or begun, and is not in the store yet.
    pub fn is_checkpointing(&self) -> bool {
        let is_due = |it: &crate::storage_node::StorageNode| it.disk.wants_checkpoint && it.may_checkpoint();
        self.storage_node.as_ref().is_some_and(|it| is_due(it) || it.disk.is_checkpointing())
    }

    /// Notes the version in a packet's header, or in a link's handshake. Among nodes with equal versions, the last to speak is the likeliest to be up.
    pub fn note_layout_of(&mut self, node: NodeId, version: u64) {
        if version > self.env.config.layout.version && self.env.newer_layout.is_none_or(|known| version >= known.0) {
            self.env.newer_layout = Some((version, node));
        }
    }

    pub(super) fn follow_layout(&mut self, layout: Arc<Layout>) {
        let known = &self.env.config.layout;
        if layout.version <= known.version {
            return;
        }
        assert!(
            layout.recuts.starts_with(&known.recuts) && layout.seed == known.seed && layout.nodes >= known.nodes,
            "a layout only adds to the one before"
        );
        assert_eq!(layout.tier_of_added, known.tier_of_added, "no role changes its tier");
        assert!(layout.recuts.iter().all(|recut| !recut.votes.is_empty()), "a node is given only decided recuts");
        let (env, caller) = (&mut self.env, &mut self.caller);
        env.follow_layout(layout);
        self.assembly.follow_layout(env);
        self.rollback_detector.grow(env.config.layout.nodes);
        self.storage_node.iter_mut().for_each(|storage_node| storage_node.follow_layout(env, caller));
        caller.follow_layout(env);
        self.gateway.iter_mut().for_each(|gateway| gateway.follow_layout(env));
    }
}
