//! Nodes hand each other the [guards](crate::guards), ahead of any packet that may depend on them.

use std::io;

use becalm_node::Time;

use super::directory::PeerDirectory;
use super::link::{Link, Stage};
use super::{Peers, refusal};
use crate::guards::Keeper;

/// Begins a frame that has the sender's guards. No envelope begins so.
pub const GUARDS: u8 = 0xFD;

impl Link {
    pub(super) fn send_guards(&mut self, guards: &[u8]) -> io::Result<()> {
        self.write_frame(&[&[GUARDS], guards].concat())
    }

    /// Those of a parked peer wait until its link opens, since its program may yet be refused.
    pub(super) fn receive_guards(&mut self, guards: &[u8], directory: &PeerDirectory) -> io::Result<()> {
        let guards = serde_json::from_slice(guards).map_err(|_| refusal("sent guards that cannot be read"))?;
        match self.stage {
            Stage::Open(_) => directory.keeper.learn(&guards),
            Stage::Connecting | Stage::Greeting => self.parked_guards = guards,
        }
        Ok(())
    }
}

impl Peers {
    pub fn keeper(&self) -> &Keeper {
        &self.directory.keeper
    }

    /// Tells every peer if the guards have changed. A link that is being opened is given them when it opens.
    pub(super) fn announce_guards(&mut self, now: Time) {
        let Some(guards) = self.directory.keeper.take_news() else { return };
        let open = self.links.iter().filter(|(_, link)| matches!(link.stage, Stage::Open(_)));
        for link_id in Vec::from_iter(open.map(|(link_id, _)| link_id)) {
            self.links[link_id].send_guards(&guards).unwrap_or_else(|error| self.fail(now, link_id, &error));
        }
    }
}
