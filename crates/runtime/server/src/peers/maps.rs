//! Nodes hand each other the map, so that none depends on its own machine's agent for it.
//!
//! Each end of a link says how far its map has got, in its hello and after each change. A node that stays behind a peer
//! asks that peer for its map. The link of a peer that only the later map knows is *parked* until then, and carries nothing else.

use std::io;

use becalm_cluster::{Map, MapStage};
use becalm_node::{MILLISECOND, Micros, Time};
use serde::{Deserialize, Serialize};

use super::directory::PeerDirectory;
use super::link::{Link, Stage};
use super::{Peers, refusal};

/// Begins a frame that has a [`Word`]. No envelope begins so.
pub const ABOUT_THE_MAP: u8 = 0xFE;
/// A node's own agent has this long to give it the map, and so has each peer that is asked.
const PATIENCE: Micros = 100 * MILLISECOND;

#[derive(Serialize, Deserialize)]
enum Word {
    Has(MapStage),
    Wants,
    Gives(Box<Map>),
}

/// What has been said on one link.
#[derive(Default)]
pub struct Said {
    pub ours: MapStage,
    pub theirs: MapStage,
    given: Option<Box<Map>>,
}

#[derive(Default)]
pub struct Fetching {
    pub ask_at: Option<Time>,
    /// Peers are asked in turn.
    asked: usize,
    given: Option<Box<Map>>,
}

impl Link {
    pub(super) fn handle_word(&mut self, word: &[u8], directory: &PeerDirectory) -> io::Result<()> {
        match serde_json::from_slice(word).map_err(|_| refusal("sent a map that cannot be read"))? {
            Word::Has(stage) => self.maps.theirs = stage,
            Word::Wants => directory.map.iter().try_for_each(|map| self.say(&Word::Gives(Map::clone(map).into())))?,
            Word::Gives(map) => self.maps.given = Some(map),
        }
        Ok(())
    }

    fn say(&mut self, word: &Word) -> io::Result<()> {
        self.write_frame(&[&[ABOUT_THE_MAP], &serde_json::to_vec(word)?[..]].concat())
    }
}

impl Peers {
    /// The last map that a peer has handed over, if one has since the last call.
    pub fn take_map(&mut self) -> Option<Box<Map>> {
        self.fetching.given.take()
    }

    /// Is called whenever a link has been read, as each is after a change of this node's map.
    pub(super) fn compare_maps(&mut self, now: Time, link_id: usize) -> io::Result<()> {
        let (link, ours) = (&mut self.links[link_id], self.directory.hello.map_stage());
        if link.maps.given.is_some() {
            self.fetching.given = link.maps.given.take();
        }
        if link.maps.theirs > ours {
            self.fetching.ask_at.get_or_insert(now + PATIENCE);
            self.later_map = link.parked.as_ref().map(|hello| (hello.id, hello.map)).or(self.later_map);
        }
        if matches!(link.stage, Stage::Open(_)) && std::mem::replace(&mut link.maps.ours, ours) < ours {
            link.say(&Word::Has(ours))?;
        }
        Ok(())
    }

    pub(super) fn ask_for_the_map(&mut self, now: Time) {
        if self.fetching.ask_at.take_if(|at| *at <= now).is_none() {
            return;
        }
        let ahead = self.links.iter().filter(|(_, link)| link.maps.theirs > self.directory.hello.map_stage());
        let ahead = Vec::from_iter(ahead.map(|(link_id, _)| link_id));
        if let Some(link_id) = self.fetching.asked.checked_rem(ahead.len()).map(|turn| ahead[turn]) {
            (self.fetching.ask_at, self.fetching.asked) = (Some(now + PATIENCE), self.fetching.asked + 1);
            self.links[link_id].say(&Word::Wants).unwrap_or_else(|error| self.fail(now, link_id, &error));
        }
    }

    pub(super) fn read_every_link(&mut self) {
        let unlisted =
            self.links.iter_mut().filter_map(|(id, link)| (!std::mem::replace(&mut link.listed, true)).then_some(id));
        self.ready.extend(unlisted);
    }
}
