//! A folder of format 18 remembers no pairings, so its first start cannot take a bare key on trust.
//!
//! Its log may still vouch for one: each admission there has the digest of its gateway's key, and the settings that its
//! calls' addresses are made of.

use std::fs;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use becalm_cluster::Endpoint;
use becalm_node::{Secret, secret_digest};
use serde_json::{Deserializer, Value};

/// Refuses a bare key that the log of a `folder` of format 18 does not show with its service's present address.
pub fn check_bare_keys(folder: &Path, seed: u64, endpoints: &[Endpoint]) -> Result<()> {
    if format_of(folder) != Some(18) {
        return Ok(());
    }
    for endpoint in endpoints {
        let is_bare = |text| Secret::parse(text).expect("settings are checked at start-up").is_bare();
        let Some((setting, text)) = endpoint.secret.filter(|it| is_bare(it.1)) else { continue };
        // A service that an edit has added may share its key with one that the log has.
        let digests = Vec::from_iter(endpoints.iter().map(|it| secret_digest(seed, it.service, text)));
        let settings = endpoint.settings.iter().map(|it| vec![it.1.as_bytes()]);
        let (traces, log) = (settings.chain([digests.iter().map(|it| &it[..]).collect()]), folder.join("log"));
        let is_shown = has_all(&log, traces.collect()).with_context(|| format!("cannot read {}", log.display()))?;
        ensure!(
            is_shown && !endpoint.settings.is_empty(),
            "the secret `{setting}` is a bare key, and this data of 0.1.0 does not show that it is for the present address \
             of `{}`. Nothing was changed. If it is, write it as `address=URL key=KEY`",
            endpoint.service
        );
    }
    Ok(())
}

/// An identity that cannot be read is reported when the folder is opened.
fn format_of(folder: &Path) -> Option<u64> {
    let identity = fs::read(folder.join("identity")).ok()?;
    Deserializer::from_slice(&identity).into_iter::<Value>().next()?.ok()?["charter"]["format"].as_u64()
}

/// Whether the log has one of each list of traces.
fn has_all(log: &Path, mut traces: Vec<Vec<&[u8]>>) -> std::io::Result<bool> {
    for segment in fs::read_dir(log)? {
        let bytes = fs::read(segment?.path())?;
        traces.retain(|list| list.iter().all(|trace| memchr::memmem::find(&bytes, trace).is_none()));
    }
    Ok(traces.is_empty())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether a node starts on a folder of this format, whose log has an admission for `http://a` with the key `first`.
    fn starts(format: u32, url: &str, secret: &str) -> bool {
        let folder = tempfile::tempdir().unwrap();
        fs::write(folder.path().join("identity"), format!("{{\"charter\":{{\"format\":{format}}}}}\nsum")).unwrap();
        fs::create_dir(folder.path().join("log")).unwrap();
        fs::write(folder.path().join("log/1"), [b"http://a", &secret_digest(1, "charge", "first")[..]].concat())
            .unwrap();
        let (address, settings) = (Some(format!("{url}/charges")), vec![("url", url)]);
        let endpoint = Endpoint { service: "charge", address, settings, secret: Some(("key", secret)) };
        check_bare_keys(folder.path(), 1, &[endpoint]).is_ok()
    }

    #[test]
    fn a_bare_key_must_have_been_used_with_its_address() {
        assert!(starts(18, "http://a", "first"));
        assert!(!starts(18, "http://b", "first") && !starts(18, "http://a", "second"));
        assert!(starts(18, "http://b", "address=http://b key=first") && starts(19, "http://b", "first"));
    }
}
