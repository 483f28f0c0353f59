//! Remembers, in a replica's data folder, which addresses each service's keys have been configured with.
//!
//! A bare secret names no address, so a new provider's key with the old provider's address would look just like a key
//! that was rotated. Hence a bare key is taken to be for the address that it first came with, unless that address
//! already had another key. Changing only one of the two takes a bound secret, which says what is meant. So does
//! giving a known key to a new service at another address. Services that come with one key at the same start may share it.
//!
//! A leader sends a bare key only once its group has recorded the pair. This file can keep it from recording one, and no more.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;

use becalm_cluster::{Endpoint, Key};
use becalm_node::Secret;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::json_file::{read, write};

pub const FILE: &str = "pairings";

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Pairing {
    service: String,
    /// A digest of the key, under the cluster's seed.
    key: String,
    address: String,
}

/// An element of the file. Formats before 22 have no checksums.
#[derive(PartialEq, Serialize, Deserialize)]
struct Entry {
    #[serde(flatten)]
    pairing: Pairing,
    checksum: Option<u64>,
}

/// Adds what the checked endpoints show to what the data `folder` remembers: those that are `served`, and the `others`, which
/// only an older or a newer version has. Returns, for each service that has a bare secret, the addresses that it is for.
pub fn bare_addresses(
    folder: &Path,
    seed: u64,
    served: &[Endpoint],
    others: &[Endpoint],
) -> BTreeMap<String, Vec<String>> {
    let path = folder.join(FILE);
    let stored: io::Result<Vec<Entry>> = read(&path);
    let before = stored.as_deref().ok().and_then(intact).unwrap_or_else(|| {
        tracing::warn!("{} is damaged, so only this node's groups remember what each bare key is for", path.display());
        BTreeSet::new()
    });
    let (mut known, mut bare) = (before.clone(), BTreeMap::new());
    for (endpoint, is_served) in served.iter().map(|it| (it, true)).chain(others.iter().map(|it| (it, false))) {
        let Some((setting, text)) = endpoint.secret else { continue };
        let secret = Secret::parse(text).expect("settings are checked at start-up");
        let account = secret.account_for(endpoint.address.as_deref().unwrap_or_default(), endpoint.base());
        let present = Pairing {
            service: endpoint.service.into(),
            key: Key(seed.to_string()).sign(&[account.expect("settings are checked at start-up").key.as_bytes()]),
            address: endpoint.base().trim_end_matches('/').into(),
        };
        let is_sound = !secret.is_bare() || !present.is_disputed_by(&before);
        if secret.is_bare() {
            let pairings = before.iter().chain(is_sound.then_some(&present));
            let own = pairings.filter(|it| (&it.service, &it.key) == (&present.service, &present.key));
            let addresses = BTreeSet::from_iter(own.map(|it| it.address.clone()));
            bare.entry(present.service.clone()).or_insert(Vec::from_iter(addresses));
        }
        if is_sound {
            known.insert(present);
        } else if is_served {
            tracing::error!(
                "`{setting}` or its service's address has changed without the other, so the two may be of different \
                 providers, and new calls are withheld unless this node's shard has had the two together. Undo that, \
                 or write it as `account=NAME address=URL key=KEY`"
            );
        }
    }
    // A node whose disk is full must still start, and tries again at its next start.
    let entries = entries_of(known);
    if stored.ok().as_ref() != Some(&entries)
        && let Err(error) = write(&path, &entries)
    {
        tracing::warn!(%error, "cannot write {}", path.display());
    }
    bare
}

impl Pairing {
    fn checksum(&self) -> u64 {
        xxh3_64(&serde_json::to_vec(self).expect("plain data"))
    }

    /// Whether this is new, and either its service has had one half of it, or its key has been only at other addresses.
    fn is_disputed_by(&self, known: &BTreeSet<Pairing>) -> bool {
        let with_key = || known.iter().filter(|it| it.key == self.key);
        let is_half = |it: &Pairing| it.service == self.service && (it.key == self.key || it.address == self.address);
        let is_elsewhere = with_key().next().is_some() && with_key().all(|it| it.address != self.address);
        !known.contains(self) && (known.iter().any(is_half) || is_elsewhere)
    }
}

fn entries_of(pairings: BTreeSet<Pairing>) -> Vec<Entry> {
    pairings.into_iter().map(|pairing| Entry { checksum: Some(pairing.checksum()), pairing }).collect()
}

/// A damaged file counts for nothing, as if the disk were new.
fn intact(entries: &[Entry]) -> Option<BTreeSet<Pairing>> {
    let is_intact = |entry: &Entry| entry.checksum.is_none_or(|sum| sum == entry.pairing.checksum());
    entries.iter().map(|entry| is_intact(entry).then(|| entry.pairing.clone())).collect()
}

/// The file for a node that takes over from those which had these files, if there are any.
pub fn union<'a>(files: impl Iterator<Item = &'a [u8]>) -> io::Result<Option<Vec<u8>>> {
    let pairings = files.filter_map(|file| intact(&serde_json::from_slice::<Vec<Entry>>(file).ok()?));
    let entries = entries_of(pairings.flatten().collect());
    Ok((!entries.is_empty()).then(|| serde_json::to_vec(&entries)).transpose()?)
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    fn endpoint<'a>(service: &'a str, url: &'a str, secret: &'a str) -> Endpoint<'a> {
        let (address, settings) = (Some(format!("{url}/charges")), vec![("url", url)]);
        Endpoint { service, address, settings, secret: Some(("key", secret)) }
    }

    fn start(folder: &Path, url: &str, secret: &str) -> BTreeMap<String, Vec<String>> {
        bare_addresses(folder, 1, &[endpoint("charge", url, secret)], &[])
    }

    #[test]
    fn a_new_service_takes_a_known_bare_key_only_to_a_known_address() {
        for (url, addresses) in [("http://a", &["http://a"][..]), ("http://b", &[])] {
            let folder = tempfile::tempdir().unwrap();
            let (old, new) = ([endpoint("charge", "http://a", "first")], [endpoint("debit", url, "first")]);
            start(folder.path(), "http://a", "first");
            assert_eq!(bare_addresses(folder.path(), 1, &old, &new)["debit"], addresses);
            assert_eq!(bare_addresses(folder.path(), 1, &new, &[])["debit"], addresses);
        }
    }

    #[test]
    fn services_that_have_always_shared_a_bare_key_keep_their_addresses() {
        let folder = tempfile::tempdir().unwrap();
        let both = [endpoint("charge", "http://a", "first"), endpoint("debit", "http://b", "first")];
        for _ in 0..2 {
            let addresses = bare_addresses(folder.path(), 1, &both, &[]);
            assert_eq!(Vec::from_iter(addresses.into_values()), [["http://a"], ["http://b"]]);
        }
    }

    /// Starts a node with each address and secret in turn, and gives the addresses of the last, which is bare.
    fn addresses_after(starts: &[(&str, &str)]) -> Vec<String> {
        let folder = tempfile::tempdir().unwrap();
        Vec::from_iter(starts.iter().map(|(url, secret)| start(folder.path(), url, secret)))
            .pop()
            .unwrap()
            .remove("charge")
            .unwrap()
    }

    #[test]
    fn a_bare_secret_and_its_address_may_change_together_but_not_alone() {
        let (old, new) = (("http://a", "first"), ("http://a/b", "second"));
        assert_eq!(addresses_after(&[old]), ["http://a"]);
        assert_eq!(addresses_after(&[old, ("http://a", "second")]), [""; 0]);
        assert_eq!(addresses_after(&[old, ("http://a/b", "first")]), ["http://a"]);
        assert_eq!(addresses_after(&[old, ("http://a", "second"), new]), ["http://a/b"]);
        assert_eq!(addresses_after(&[old, new, ("http://a", "second")]), ["http://a/b"]);
        assert_eq!(addresses_after(&[old, new, old]), ["http://a"]);
    }

    #[test]
    fn no_flipped_bit_withholds_a_key_or_stops_an_heir() {
        let folder = tempfile::tempdir().unwrap();
        start(folder.path(), "http://a", "first");
        let (path, whole) = (folder.path().join(FILE), fs::read(folder.path().join(FILE)).unwrap());
        for at in 0..whole.len() {
            let mut damaged = whole.clone();
            damaged[at] ^= 1;
            assert_eq!(union([&damaged[..], &whole].into_iter()).unwrap().unwrap(), whole);
            fs::write(&path, damaged).unwrap();
            assert_eq!(start(folder.path(), "http://a", "first")["charge"], ["http://a"]);
            assert_eq!(fs::read(&path).unwrap(), whole);
        }
    }

    #[test]
    fn a_key_that_was_bound_to_an_address_may_be_bare_afterwards() {
        let bound = ("http://a", "address=http://a key=second");
        assert_eq!(addresses_after(&[("http://a", "first"), bound, ("http://a", "second\n")]), ["http://a"]);
    }
}
