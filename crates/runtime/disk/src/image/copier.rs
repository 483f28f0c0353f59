//! Copies one lane's entries as an heir's builder says, and keeps its digests right.

use std::borrow::Cow;
use std::io;

use becalm_node::HeirBuilder;

use super::super::long_keys;
use super::super::store::Tree;
use super::checked::Checked;
use super::heir::{Entry, Visitor};
use super::recent_digests::RecentDigests;

/// The old values of so many keys are read together.
const KEYS_AT_ONCE: usize = 32;

pub struct Copier<'a> {
    builder: &'a HeirBuilder,
    /// `None` in the first copy, which replaces nothing, and in a lane that has no lattices.
    recent: Option<&'a mut RecentDigests>,
    /// The keys whose old digests have yet to be taken out.
    replaced: Vec<Vec<u8>>,
    buffer: Vec<u8>,
    /// The entries that cannot be counted until their parts are in the store.
    pub heads: Vec<(Vec<u8>, Vec<u8>)>,
}

impl<'a> Copier<'a> {
    pub fn new(builder: &'a HeirBuilder, recent: Option<&'a mut RecentDigests>) -> Copier<'a> {
        Copier { builder, recent, replaced: Vec::new(), buffer: Vec::new(), heads: Vec::new() }
    }

    /// Takes what the store has under the replaced keys out of the digests.
    fn uncount(&mut self, tree: &Tree) -> io::Result<()> {
        let (builder, keys, mut others) =
            (self.builder, Vec::from_iter(self.replaced.iter().map(|it| &it[..])), Vec::new());
        tree.probe(&keys, true, &mut self.buffer, &mut |at, stored| {
            // The deletion of a long key does not name it.
            match stored.filter(|_| !long_keys::is_long(keys[at])) {
                Some([]) => {}
                Some(stored) if let Some(digest) = builder.digest_if_whole(keys[at], stored) => {
                    builder.subtract(keys[at], digest)
                }
                _ => others.push(keys[at]),
            }
        });
        Checked::run(tree, |store| others.iter().for_each(|key| builder.uncount(store, &store.whole(key))))?;
        self.replaced.clear();
        Ok(())
    }
}

impl Visitor for Copier<'_> {
    fn visit(&mut self, tree: &Tree, entry: Entry) -> io::Result<Entry> {
        if entry.is_none() || self.replaced.len() == KEYS_AT_ONCE {
            self.uncount(tree)?;
        }
        let Some((stored_key, stored)) = entry else { return Ok(None) };
        let (key, value) = long_keys::unfold(&stored_key, &stored);
        if HeirBuilder::is_counted(key) {
            let digest = self.builder.digest_if_whole(key, value);
            match digest {
                Some(digest) => self.builder.add(key, digest),
                None if value.is_empty() => {}
                None => self.heads.push((key.to_vec(), value.to_vec())),
            }
            match self.recent.as_mut().map(|recent| recent.replace(key, digest)) {
                Some(Some(old)) => self.builder.subtract(key, old),
                Some(None) => self.replaced.push(key.to_vec()),
                None => {}
            }
        }
        Ok(match self.builder.copy_of(key, value) {
            None => None,
            Some(Cow::Borrowed(_)) => Some((stored_key, stored)),
            Some(Cow::Owned(rewritten)) => {
                assert!(key == &*stored_key, "only the values of short keys are rewritten");
                Some((stored_key, rewritten.into()))
            }
        })
    }
}
