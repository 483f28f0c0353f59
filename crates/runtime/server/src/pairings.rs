//! Remembers, in a replica's data folder, which addresses each service's keys have been configured with.
//!
//! A bare secret names no address, so a new provider's key with the old provider's address would look just like a key
//! that was rotated. Hence a bare key is taken to be for the address that it first came with, unless that address
//! already had another key. Changing only one of the two takes a bound secret, which says what is meant. So does
//! giving a known key to a new service at another address. Services that come with one key at the same start may share it.

mod format_18;

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::path::Path;

use becalm_cluster::{Endpoint, Key};
use becalm_node::Secret;
pub use format_18::check_against_format_18;
use serde::{Deserialize, Serialize};

use crate::json_file::{read, write};

pub const FILE: &str = "pairings";

#[derive(Clone, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Pairing {
    service: String,
    /// A digest of the key, under the cluster's seed.
    key: String,
    address: String,
}

/// Adds what the checked endpoints that are `served` show to what the data `folder` remembers. Returns, for each of those
/// services that has a bare secret, the addresses that it is for. Likewise for the `coming` services, which only a newer
/// version has, and which some gateway may serve already.
pub fn bare_addresses(
    folder: &Path,
    seed: u64,
    served: &[Endpoint],
    coming: &[Endpoint],
) -> BTreeMap<String, Vec<String>> {
    let path = folder.join(FILE);
    let before: BTreeSet<Pairing> = match read(&path) {
        Ok(before) => before,
        Err(error) => return without_addresses(served.iter().chain(coming), &path, &error),
    };
    let (mut known, mut bare) = (before.clone(), BTreeMap::new());
    for (endpoint, is_served) in served.iter().map(|it| (it, true)).chain(coming.iter().map(|it| (it, false))) {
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
        if is_served && is_sound {
            known.insert(present);
        } else if is_served {
            tracing::error!(
                "`{setting}` or its service's address has changed without the other, so the two may be of different \
                 providers, and new calls are withheld. Undo that, or write it as `account=NAME address=URL key=KEY`"
            );
        }
    }
    // A node whose disk is full must still start, and tries again at its next start.
    if known != before
        && let Err(error) = write(&path, &known)
    {
        tracing::warn!(%error, "cannot write {}", path.display());
    }
    bare
}

impl Pairing {
    /// Whether this is new, and either its service has had one half of it, or its key has been only at other addresses.
    fn is_disputed_by(&self, known: &BTreeSet<Pairing>) -> bool {
        let with_key = || known.iter().filter(|it| it.key == self.key);
        let is_half = |it: &Pairing| it.service == self.service && (it.key == self.key || it.address == self.address);
        let is_elsewhere = with_key().next().is_some() && with_key().all(|it| it.address != self.address);
        !known.contains(self) && (known.iter().any(is_half) || is_elsewhere)
    }
}

/// A node that cannot tell what it had remembered sends no bare key anywhere, and leaves the file for an operator.
fn without_addresses<'a>(
    endpoints: impl Iterator<Item = &'a Endpoint<'a>>,
    path: &Path,
    error: &io::Error,
) -> BTreeMap<String, Vec<String>> {
    tracing::error!(
        %error,
        "cannot read {}, so new calls with a bare secret are withheld. If each such secret is for its service's present \
         address, delete that file and restart this node",
        path.display()
    );
    let is_bare = |(_, text)| Secret::parse(text).expect("settings are checked at start-up").is_bare();
    endpoints.filter(|it| it.secret.is_some_and(is_bare)).map(|it| (it.service.into(), Vec::new())).collect()
}

/// The file for a node that takes over from those which had these files, if there are any.
pub fn union<'a>(files: impl Iterator<Item = &'a [u8]>) -> io::Result<Option<Vec<u8>>> {
    let mut known = BTreeSet::new();
    for file in files {
        let unreadable = |error| io::Error::other(format!("a source's file `{FILE}` cannot be read: {error}"));
        known.extend(serde_json::from_slice::<Vec<Pairing>>(file).map_err(unreadable)?);
    }
    Ok((!known.is_empty()).then(|| serde_json::to_vec(&known).expect("plain data")))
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
    fn a_bare_secret_is_for_no_address_while_the_file_cannot_be_read() {
        let folder = tempfile::tempdir().unwrap();
        start(folder.path(), "http://a", "first");
        let (path, whole) = (folder.path().join(FILE), fs::read(folder.path().join(FILE)).unwrap());
        for damaged in [&whole[..whole.len() - 1], &[]] {
            fs::write(&path, damaged).unwrap();
            assert_eq!(start(folder.path(), "http://b", "first")["charge"], [""; 0]);
            assert!(start(folder.path(), "http://b", "address=http://b key=second").is_empty());
            assert_eq!(fs::read(&path).unwrap(), damaged);
        }
        fs::remove_file(path).unwrap();
        assert_eq!(start(folder.path(), "http://a", "first")["charge"], ["http://a"]);
    }

    #[test]
    fn a_key_that_was_bound_to_an_address_may_be_bare_afterwards() {
        let bound = ("http://a", "address=http://a key=second");
        assert_eq!(addresses_after(&[("http://a", "first"), bound, ("http://a", "second\n")]), ["http://a"]);
    }
}
