//! Remembers, in a replica's data folder, which addresses each service's keys have been configured with.
//!
//! A bare secret names no address, so a new provider's key with the old provider's address would look just like a key
//! that was rotated. Hence a bare key is taken to be for the address that it first came with, unless that address
//! already had another key. Changing only one of the two takes a bound secret, which says what is meant.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use becalm_cluster::{Endpoint, Key};
use becalm_node::Secret;
use serde::{Deserialize, Serialize};

const FILE: &str = "pairings";

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Pairing {
    service: String,
    /// A digest of the key, under the cluster's seed.
    key: String,
    address: String,
}

/// Adds what these checked `endpoints` show to what the data `folder` remembers. Returns, for each service that has a
/// bare secret, the addresses that it is for.
pub fn bare_addresses(folder: &Path, seed: u64, endpoints: &[Endpoint]) -> BTreeMap<String, Vec<String>> {
    let path = folder.join(FILE);
    let before = read(&path).unwrap_or_else(|error| {
        tracing::warn!(%error, "cannot read {}, so each secret is taken to be for its present address", path.display());
        BTreeSet::new()
    });
    let (mut known, mut bare) = (before.clone(), BTreeMap::new());
    for endpoint in endpoints {
        let Some((setting, text)) = endpoint.secret else { continue };
        let secret = Secret::parse(text).expect("settings are checked at start-up");
        let pairing = |key: &str, address: &str| Pairing {
            service: endpoint.service.into(),
            key: Key(seed.to_string()).sign(&[key.as_bytes()]),
            address: address.trim_end_matches('/').into(),
        };
        if !secret.is_bare() {
            let present = secret.account_for(endpoint.address.as_deref().unwrap_or_default(), endpoint.base());
            known.extend(present.map(|account| pairing(&account.key, endpoint.base())));
            continue;
        }
        let present = pairing(&secret.accounts[0].key, endpoint.base());
        let is_of_service = |it: &&Pairing| it.service == present.service;
        if !known.iter().filter(is_of_service).any(|it| it.key == present.key || it.address == present.address) {
            known.insert(present.clone());
        } else if !known.contains(&present) {
            tracing::error!(
                "`{setting}` or its service's address has changed without the other, so the two may be of different \
                 providers, and new calls are withheld. Undo that, or write it as `account=NAME address=URL key=KEY`"
            );
        }
        let addresses = known.iter().filter(is_of_service).filter(|it| it.key == present.key);
        bare.insert(present.service.clone(), addresses.map(|it| it.address.clone()).collect());
    }
    // A node whose disk is full must still start, and tries again at its next start.
    if known != before
        && let Err(error) = write(&path, &known)
    {
        tracing::warn!(%error, "cannot write {}", path.display());
    }
    bare
}

fn read(path: &Path) -> io::Result<BTreeSet<Pairing>> {
    match fs::read(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(BTreeSet::new()),
        bytes => Ok(serde_json::from_slice(&bytes?)?),
    }
}

fn write(path: &Path, pairings: &BTreeSet<Pairing>) -> io::Result<()> {
    let draft = path.with_extension("new");
    let mut file = File::create(&draft)?;
    file.write_all(&serde_json::to_vec(pairings)?)?;
    file.sync_all()?;
    fs::rename(draft, path)?;
    File::open(path.with_file_name("."))?.sync_all()
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Starts a node with each address and secret in turn, and gives the addresses of the last, which is bare.
    fn addresses_after(starts: &[(&str, &str)]) -> Vec<String> {
        let folder = tempfile::tempdir().unwrap();
        let start = |&(url, secret): &(&str, &str)| {
            let (address, settings) = (Some(format!("{url}/charges")), vec![("url", url)]);
            let endpoint = Endpoint { service: "charge", address, settings, secret: Some(("key", secret)) };
            bare_addresses(folder.path(), 1, &[endpoint])
        };
        Vec::from_iter(starts.iter().map(start)).pop().unwrap().remove("charge").unwrap()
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
    fn a_key_that_was_bound_to_an_address_may_be_bare_afterwards() {
        let bound = ("http://a", "address=http://a key=second");
        assert_eq!(addresses_after(&[("http://a", "first"), bound, ("http://a", "second\n")]), ["http://a"]);
    }
}
