//! The values of a program's settings. The first to give one wins: the command line, then an earlier one for the same
//! folder, then a stub service, then `becalm.toml`.

use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow, ensure};
use becalm_cluster::{Endpoint, Secret, SettingValue};
use becalm_emit::Source;
use becalm_ir::{Program, Setting, Type};

use crate::demo::Demo;
use crate::files;
use crate::past::Past;
use crate::usable::{Values, endpoints, usable};

#[derive(Clone, Copy, PartialEq)]
enum Origin {
    Given,
    Remembered,
    /// From a stub service or `becalm.toml`, or made up.
    Offered,
}

#[derive(Default)]
pub struct Settings {
    /// As the nodes are told them.
    values: Values,
    /// As the program sees them, once they are complete.
    seen: Values,
    origins: BTreeMap<String, Origin>,
    generated: Vec<String>,
    /// The settings that were last given in a file or the environment, and so must stay out of the cluster file and of backups.
    private: BTreeSet<String>,
    /// Remembered values of settings that the program does not have.
    pub set_aside: Values,
}

impl Settings {
    pub fn new(program: &Program, given: &Values, private: &BTreeSet<String>, past: &Past) -> Settings {
        let is_declared = |(name, _): &(String, String)| program.settings.iter().any(|setting| setting.name == *name);
        let (remembered, set_aside): (Values, _) = past.remembered().into_iter().partition(is_declared);
        let private = past.private.iter().filter(|&name| !given.contains_key(name)).chain(private).cloned().collect();
        let mut settings = Settings { set_aside, private, ..Settings::default() };
        given.iter().for_each(|(name, value)| settings.add(name, value.clone(), Origin::Given));
        remembered.into_iter().for_each(|(name, value)| settings.add(&name, value, Origin::Remembered));
        settings
    }

    pub fn get(&self, name: &str) -> Option<&str> {
        self.seen.get(name).or(self.values.get(name)).map(String::as_str)
    }

    pub fn offer(&mut self, name: &str, value: String) {
        self.add(name, value, Origin::Offered);
    }

    fn add(&mut self, name: &str, value: String, origin: Origin) {
        self.values.entry(name.to_owned()).or_insert(value);
        self.origins.entry(name.to_owned()).or_insert(origin);
    }

    /// A default counts as offered.
    fn origin(&self, name: &str) -> Origin {
        self.origins.get(name).copied().unwrap_or(Origin::Offered)
    }

    /// The names of the secrets that we made up.
    pub fn generated(&self) -> impl Iterator<Item = &str> {
        self.generated.iter().map(String::as_str)
    }

    /// The names of the settings whose values are those of an earlier command line.
    pub fn remembered(&self) -> Vec<&str> {
        self.values.keys().map(String::as_str).filter(|name| self.origin(name) == Origin::Remembered).collect()
    }

    /// The values that no command line has given.
    pub fn offered(&self) -> Values {
        self.values.clone().into_iter().filter(|(name, _)| self.origin(name) == Origin::Offered).collect()
    }

    pub fn are_all_offered(&self) -> bool {
        self.origins.values().all(|&origin| origin == Origin::Offered)
    }

    /// Refuses this process's proxy, if no call could go through it.
    pub fn check_proxies(&self, program: &Program) -> Result<()> {
        crate::usable::check_proxies(program, &self.values, becalm_server::proxy::PROCESS)
    }

    /// Fills in the rest, and checks them all. A secret is made up once for each folder.
    pub fn complete(&mut self, program: &Program, demo: &Demo, dir: &Path) -> Result<()> {
        demo.values().into_iter().for_each(|(name, value)| self.offer(&name, value));
        for name in demo.generate.iter().filter(|name| self.get(name).is_none()).collect::<Vec<_>>() {
            let path = generated_file(dir, name);
            let secret = std::fs::read_to_string(&path).or_else(|_| random_hex::<16>())?;
            files::write_durably(&path, secret.as_bytes(), files::PRIVATE)?;
            self.offer(name, secret);
            self.generated.push(name.clone());
        }
        self.seen = usable(program, &self.values)?;
        becalm_interpret::settings(program, &Vec::from_iter(self.seen.clone()))?;
        Ok(())
    }

    /// Binds each service's bare secret to the address that it comes with. If only one of the two is new to this data,
    /// they must come from one place, or they could be of different providers. `stand_ins` have no provider.
    pub fn bind_secrets(&mut self, program: &Program, used: &Values, stand_ins: &BTreeSet<String>) -> Result<()> {
        let (before, mut addresses) = (endpoints(program, used), BTreeMap::<_, BTreeSet<_>>::new());
        for endpoint in endpoints(program, &self.values) {
            let Some((name, text)) = endpoint.secret else { continue };
            if !Secret::parse(text).is_ok_and(|secret| secret.is_bare()) {
                continue;
            }
            let earlier = before.iter().find(|it| it.service == endpoint.service);
            let is_real = !stand_ins.contains(endpoint.service);
            let has_moved = is_real && was_only_elsewhere(&self.seen[name], &endpoint, used);
            let is_half_new = has_moved
                || is_real
                    && earlier
                        .and_then(key_and_base)
                        .is_some_and(|(key, base)| (key == self.seen[name]) != (base == endpoint.base()));
            // A new host is the operator's choice if a changed setting has it whole, or if with the earlier settings this
            // program would have the old one. Any other comes from the program, as a default does.
            let names_host = |&(other, value): &(&str, &str)| {
                used.get(other).is_none_or(|it| it != value) && value.contains(host_of(endpoint.base()))
            };
            let is_moved_by_settings = endpoint.settings.iter().any(names_host)
                || earlier.is_some_and(|earlier| !was_only_elsewhere(&self.seen[name], earlier, used));
            ensure!(
                !has_moved || is_moved_by_settings || self.origin(name) == Origin::Offered,
                "`{name}` has been for another address than the one that `{}` has now, which could be another \
                 provider's: give that one's key, or write the secret as `account=NAME address=URL key=KEY`",
                endpoint.service
            );
            for (other, _) in &endpoint.settings {
                ensure!(
                    !is_half_new || self.origin(other) == self.origin(name),
                    "`{name}` and `{other}` could be of different providers, since only one has changed: give both, \
                     or write the secret as `account=NAME address=URL key=KEY`"
                );
            }
            // A bare one that was in the folder may have been put there by hand, so it is left to what the nodes remember.
            if self.origin(name) == Origin::Remembered {
                continue;
            }
            addresses.entry(name.to_owned()).or_default().insert(format!("address={} ", endpoint.base()));
        }
        for (id, setting) in program.settings.iter().enumerate().filter(|(_, it)| it.ty == Type::Secret) {
            // The commands that `up` prints read a route's token straight from its file.
            let is_token = program.requests.iter().any(|request| request.bearer == Some(id));
            let (name, key) = (setting.name.clone(), &self.seen[&setting.name]);
            match addresses.remove(&name) {
                Some(addresses) if !is_token => {
                    self.values.insert(name, format!("{}key={key}", String::from_iter(addresses)))
                }
                None if program.services.iter().any(|service| service.bearer == Some(id)) => continue,
                _ => self.values.insert(name, key.clone()),
            };
        }
        Ok(())
    }

    /// Returns the settings as the cluster file gives them. Each secret or private one is written to a file of its own,
    /// which only its owner can read.
    pub fn store(&self, program: &Program, dir: &Path) -> Result<BTreeMap<String, SettingValue>> {
        let store = |(name, value): (&String, &String)| {
            let is_secret = program.settings.iter().any(|setting| setting.name == *name && setting.ty == Type::Secret);
            Ok((name.clone(), store_value(name, value, is_secret, self.private.contains(name), dir)?))
        };
        self.values.iter().map(store).collect()
    }
}

/// The file that keeps a private value. One of the usual name would lose the ends of some values.
fn file_for(name: &str, value: &str, is_secret: bool) -> PathBuf {
    match !is_secret && (value.starts_with('\u{feff}') || value.ends_with(['\r', '\n'])) {
        true => secret_file(name).with_extension(SettingValue::VERBATIM),
        false => secret_file(name),
    }
}

/// The settings without a default that nodes need for a version which they only carry.
pub fn needed_when_carried(program: &Program) -> Vec<&becalm_ir::Setting> {
    let keyed = program.services.iter().filter(|service| service.bearer.is_some());
    let of_calls = keyed.flat_map(|service| service.settings_of_address(program).into_iter().chain(service.bearer));
    let needed = of_calls.chain(becalm_emit::settings_of_replicas(program));
    needed.map(|id| &program.settings[id]).filter(|setting| setting.default.is_none()).collect()
}

/// The settings that the `program` has lost, and that nodes need for the `carried` versions, or for the `served` one.
pub fn lost_settings<'a>(program: &Program, carried: &[Source<'a>], served: &'a Program) -> Vec<&'a Setting> {
    let needed = carried.iter().flat_map(|it| needed_when_carried(it.program)).chain(&served.settings);
    needed.filter(|setting| program.settings.iter().all(|it| it.name != setting.name)).collect()
}

/// Like [`Settings::store`], for the [`lost_settings`], with the values that they last had.
pub fn store_carried<'a>(
    program: &Program,
    carried: &[Source<'a>],
    served: Source<'a>,
    past: &Past,
    dir: &Path,
) -> Result<Vec<(String, SettingValue)>> {
    let store = |Setting { name, ty, .. }: &Setting| {
        let stored = store_value(name, past.used.get(name)?, *ty == Type::Secret, past.private.contains(name), dir);
        Some(stored.map(|value| (name.clone(), value)))
    };
    lost_settings(program, carried, served.program).into_iter().filter_map(store).collect()
}

fn store_value(name: &str, value: &str, is_secret: bool, is_private: bool, dir: &Path) -> Result<SettingValue> {
    if !is_secret && !is_private {
        return Ok(SettingValue::Text(value.into()));
    }
    let file = file_for(name, value, is_secret);
    files::write_durably(&dir.join(&file), value.as_bytes(), files::PRIVATE)?;
    Ok(SettingValue::File { file })
}

/// Whether a secret that was `used` has bound this key, and none has to this endpoint's address.
fn was_only_elsewhere(key: &str, endpoint: &Endpoint, used: &Values) -> bool {
    let secrets = used.values().filter_map(|text| Secret::parse(text).ok()).filter(|secret| !secret.is_bare());
    let accounts = Vec::from_iter(secrets.flat_map(|secret| secret.accounts).filter(|account| account.key == key));
    let url = endpoint.address.as_deref().unwrap_or_default();
    !accounts.is_empty() && Secret { accounts }.account_for(url, endpoint.base()).is_none()
}

/// The host of a checked address, without its port.
fn host_of(address: &str) -> &str {
    let authority = address.split('/').nth(2).unwrap_or(address);
    authority.rsplit_once(':').filter(|(_, port)| port.parse::<u16>().is_ok()).map_or(authority, |it| it.0)
}

/// The key and the address of a service's new calls.
fn key_and_base<'a>(endpoint: &'a Endpoint) -> Option<(String, &'a str)> {
    let secret = Secret::parse(endpoint.secret?.1).ok()?;
    Some((secret.account_for(endpoint.address.as_ref()?, endpoint.base())?.key.clone(), endpoint.base()))
}

/// Where a secret that was made up is kept, even while another is given.
pub fn generated_file(dir: &Path, name: &str) -> PathBuf {
    dir.join("secrets").join(format!("{name}.generated"))
}

/// Where a secret's value is kept, within the cluster's folder.
pub fn secret_file(name: &str) -> PathBuf {
    Path::new("secrets").join(name)
}

/// A name that no other cluster has.
pub fn new_cluster_name(program: &str) -> Result<String> {
    let plain: String = program.chars().filter(char::is_ascii_alphanumeric).take(32).collect();
    Ok(format!("{plain}-{}", random_hex::<8>()?))
}

fn random_hex<const BYTES: usize>() -> Result<String> {
    let mut bytes = [0; BYTES];
    getrandom::getrandom(&mut bytes).map_err(|error| anyhow!("the system has no randomness: {error}"))?;
    Ok(bytes.iter().map(|byte| format!("{byte:02x}")).collect())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether `up` takes this key from its command line, after `first` has been the key of `http://a`.
    fn accepts(service: &str, address: &str, default: &str, key: &str) -> bool {
        let text = format!(
            r#"setting key: Secret
            setting url: Text = "{default}"
            service {service}() = POST "{address}/charges" {{ bearer key retry for 1 day answer 200 paid: {{}} }}"#
        );
        let (program, mut settings) = (becalm_resolve::resolve(&text).unwrap(), Settings::default());
        settings.add("key", key.into(), Origin::Given);
        settings.seen = usable(&program, &settings.values).unwrap();
        let used = Values::from([("key".into(), "address=http://a key=first".into())]);
        settings.bind_secrets(&program, &used, &BTreeSet::new()).is_ok()
    }

    #[test]
    fn a_given_setting_moves_a_known_key_only_if_the_new_host_is_its_doing() {
        let accepts = |address: &str, before: Option<&str>, now: &str| {
            let text = format!(
                r#"setting key: Secret setting part: Text
                service send() = POST "{address}/mails" {{ bearer key retry for 1 day answer 200 sent: {{}} }}"#
            );
            let (program, mut settings) = (becalm_resolve::resolve(&text).unwrap(), Settings::default());
            settings.add("key", "first".into(), Origin::Given);
            settings.add("part", now.into(), Origin::Given);
            settings.seen = usable(&program, &settings.values).unwrap();
            let mut used = Values::from([("key".into(), "address=http://eu.a key=first".into())]);
            used.extend(before.map(|value| ("part".into(), value.into())));
            settings.bind_secrets(&program, &used, &BTreeSet::new()).is_ok()
        };
        for before in [Some("eu"), Some("us"), None] {
            assert!(!accepts("http://b/{part}", before, "eu") && !accepts("http://{part}.b", before, "eu"));
            assert!(accepts("http://eu.a/{part}", before, "eu"));
        }
        assert!(!accepts("{part}", Some("http://b"), "http://b"));
        assert!(accepts("http://{part}.a", Some("eu"), "us"));
        assert!(accepts("{part}", Some("http://eu.a"), "http://b") && accepts("{part}", None, "http://b"));
    }

    #[test]
    fn an_edit_of_an_address_takes_no_known_key_with_it() {
        for service in ["charge", "debit"] {
            for (address, default) in [("http://b", "http://a"), ("{url}", "http://b")] {
                assert!(!accepts(service, address, default, "first"), "{address}");
                assert!(accepts(service, address, default, "second"), "{address}");
            }
            assert!(accepts(service, "http://a", "", "first") && accepts(service, "{url}", "http://a", "first"));
        }
    }
}
