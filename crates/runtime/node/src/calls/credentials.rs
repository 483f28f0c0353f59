//! Chooses the key of each attempt at a call, so that all attempts are made under one account, and no key goes to an
//! address that it is not for.
//!
//! A gateway *pins* each workflow to the account that it has for each service, by sending digests of that account's key
//! and name, and of its address's [base](base_of). They are journalled with the admission, so every leader reads the same ones. A leader sends the key that
//! its own [`Secret`] has for that account, if that is for the call's address. Otherwise the call is *withheld*.
//!
//! A bare key names no address, so it is sent only if its group has recorded that [`Pairing`]. Each new leader records
//! those of every version's services that its host vouches for, unless the group's own *dispute* them.

use std::rc::Rc;

use super::secret::{Account, Secret, base_of, is_under, origin_of};
use crate::stored::frozen::secret_digest;
pub use crate::stored::journal::SecretDigest;
use crate::{Call, Config, LackedKey, Pairing, Program, Settings};

/// The secrets of this node, with the addresses of the version that its cluster file serves.
#[derive(Default)]
pub struct Credentials {
    /// One for each service that has a secret in any version. Those of the served version come first, in its order.
    keyrings: Vec<Keyring>,
    /// How many the oldest version has.
    first_count: usize,
    /// What a gateway sends with every event for a workflow: the digest of its key for each of those services, then that
    /// of each account's name, and then that of each address's base. Journals of format 18 have only the keys.
    pub digests: Vec<SecretDigest>,
}

struct Keyring {
    service: &'static str,
    setting: &'static str,
    /// The key with which new workflows are pinned.
    present: String,
    /// That key, with the service's present address.
    pairing: Pairing,
    is_bare: bool,
    /// Whether the served version has the service. Otherwise its pairing may be one that no call needs, and is not reported.
    is_served: bool,
    /// The seed of its digests.
    seed: u64,
    keys: Vec<Key>,
}

struct Key {
    text: String,
    /// The digests that stand for its account.
    pins: Vec<SecretDigest>,
    /// Where it may be sent; or, if it is bare, the addresses that this node's host vouches for.
    addresses: Vec<Address>,
}

struct Address {
    text: String,
    /// The digest of each base that it names: its origin, with each number of the segments of its path.
    bases: Vec<SecretDigest>,
}

impl Credentials {
    pub fn new(config: &Config, program: &Program) -> Credentials {
        let is_served = |it: &Program| config.version.is_none_or(|version| version == it.schema.version);
        let (mut credentials, mut names, mut bases) = (Credentials::default(), Vec::new(), Vec::new());
        let Some((served, settings)) = program.versions().zip(&config.settings).find(|it| is_served(it.0)) else {
            return credentials;
        };
        let oldest = program.versions().last().unwrap_or(program);
        credentials.first_count = oldest.schema.services.iter().filter(|it| it.secret.is_some()).count();
        let versions = [(served, settings)].into_iter().chain(program.versions().zip(&config.settings));
        for ((version, settings), service) in
            versions.flat_map(|it| it.0.schema.services.iter().map(move |service| (it, service)))
        {
            let is_known = credentials.keyrings.iter().any(|it| it.service == service.name);
            let Some(index) = service.secret.filter(|_| !is_known) else { continue };
            let (text, setting) = (settings[index].as_str(), version.schema.settings[index].name);
            let digest = |word: &str| secret_digest(config.layout.seed, service.name, word);
            let secret = Secret::parse(text).expect("settings are checked at start-up");
            let url = (service.address)(settings).unwrap_or_default();
            let base = base_of(&url, service.settings.iter().map(|&index| settings[index].as_str()));
            let present = secret.account_for(&url, base).expect("settings are checked at start-up");
            let (key, address) = (digest(&present.key), digest(&base.to_ascii_lowercase()));
            let is_served = std::ptr::eq(version, served);
            if is_served {
                credentials.digests.push(key);
                names.push(digest(present.name.as_ref().unwrap_or(&present.key)));
                bases.push(address);
            }

            let paired = config.bare_addresses.get(service.name).cloned().unwrap_or_else(|| vec![base.into()]);
            let is_bare = secret.is_bare();
            let pairing = Pairing { service: service.name.into(), key, address };
            let (present, keys) = (present.key.clone(), Key::all_of(&secret, text, &paired, digest));
            let (service, seed) = (service.name, config.layout.seed);
            credentials.keyrings.push(Keyring { service, setting, present, pairing, is_bare, is_served, seed, keys });
        }
        credentials.digests.extend(names.into_iter().chain(bases));
        credentials
    }

    /// The settings as each version's flows see them. Of a service's secret they have only the present key, which a
    /// route may take as its token too.
    pub fn settings_of_flows(&self, config: &Config, program: &Program) -> Vec<Rc<Settings>> {
        let of_version = |(version, values): (&Program, &Vec<String>)| {
            let mut values = values.clone();
            for service in version.schema.services {
                let keyring = self.keyrings.iter().find(|it| it.service == service.name);
                service.secret.zip(keyring).into_iter().for_each(|(index, it)| values[index].clone_from(&it.present));
            }
            values.into()
        };
        program.versions().zip(&config.settings).map(of_version).collect()
    }

    /// Every key that this node may have sent to a service.
    pub fn keys_of(&self, service: &str) -> Vec<&str> {
        let keys = self.keyrings.iter().filter(|it| it.service == service).flat_map(|it| &it.keys);
        keys.map(|key| key.text.as_str()).collect()
    }

    pub fn bare_pairings(&self) -> Vec<Pairing> {
        self.keyrings.iter().filter(|it| it.is_bare).map(|it| it.pairing.clone()).collect()
    }

    /// The bare secrets whose new calls are withheld by a leader whose group has `known` these pairings.
    pub fn unpaired<'a>(&'a self, known: &'a [Pairing]) -> impl Iterator<Item = &'static str> {
        self.served_bare().filter(|it| !known.contains(&it.pairing)).map(|it| it.setting)
    }

    /// The bare secrets whose present pairings this node's host does not vouch for, with those pairings.
    pub fn unvouched(&self) -> impl Iterator<Item = (&'static str, &Pairing)> {
        let unvouched = self.served_bare().filter(|it| !it.vouched().any(|(_, pairing)| pairing == it.pairing));
        unvouched.map(|it| (it.setting, &it.pairing))
    }

    /// The bare secrets for whose services a group has `known` no pairing, with their own. It could only take those on trust.
    pub fn first_pairings<'a>(&'a self, known: &'a [Pairing]) -> impl Iterator<Item = (&'static str, &'a Pairing)> {
        let first = self.served_bare().filter(|it| known.iter().all(|old| old.service != it.service));
        first.map(|it| (it.setting, &it.pairing))
    }

    fn served_bare(&self) -> impl Iterator<Item = &Keyring> {
        self.keyrings.iter().filter(|it| it.is_served && it.is_bare)
    }

    /// What a new leader adds to the pairings that its group has `known`.
    pub fn news_for(&self, known: &[Pairing]) -> Vec<Pairing> {
        let bound = self.keyrings.iter().filter(|it| !it.is_bare).map(|it| it.pairing.clone());
        let bare = self.keyrings.iter().filter(|it| it.is_bare).flat_map(|it| {
            it.vouched().filter(|(base, pairing)| !it.is_disputed(base, pairing, known)).map(|(_, pairing)| pairing)
        });
        bound.chain(bare).filter(|it| !known.contains(it)).collect()
    }

    /// Gives a call the key of the account that its workflow's gateway `pinned`. If this node has none, it says what it
    /// lacks, and leaves the call with no key.
    pub fn authorize(&self, call: &mut Call, pinned: &[SecretDigest], known: &[Pairing]) -> Result<(), Box<LackedKey>> {
        let Some((keyring, [by_key, by_name, base])) = self.pins_of(call.service, pinned) else { return Ok(()) };
        let key = keyring.key_of(by_key, by_name);
        // No node remembered addresses in format 18, so all that is known is that a gateway had the two together.
        let is_paired_by_gateway = by_name.is_none() && keyring.is_bare;
        let names_base =
            |it: &Address| is_under(&call.url, &it.text) && base.is_none_or(|base| it.bases.contains(base));
        let is_for_address = |key: &&Key| match keyring.is_bare {
            true => base.is_some_and(|base| keyring.is_recorded_with(base, known)),
            false => key.addresses.iter().any(names_base),
        };
        if let Some(key) = key.filter(|key| is_paired_by_gateway || is_for_address(key)) {
            call.bearer.get_or_insert_default().clone_from(&key.text);
            return Ok(());
        }
        call.bearer = None;
        Err(Box::new(LackedKey {
            setting: keyring.setting.into(),
            pin: format!("{:016x}", u64::from_be_bytes(by_name.or(by_key).copied().unwrap_or_default())),
            origin: origin_of(&call.url).into(),
            has_account: key.is_some(),
        }))
    }

    /// Whether every call to `service` would be withheld from a new workflow whose gateway `pinned` these.
    pub fn is_sure_to_withhold(&self, service: &str, pinned: &[SecretDigest], known: &[Pairing]) -> bool {
        let Some((keyring, [by_key, by_name, Some(base)])) = self.pins_of(service, pinned) else { return false };
        keyring.key_of(by_key, by_name).is_none_or(|key| match keyring.is_bare {
            true => !keyring.is_recorded_with(base, known),
            false => !key.addresses.iter().any(|it| it.bases.contains(base)),
        })
    }

    /// The keyring of a service that has a secret, with those of the `pinned` digests that are for it: the key's, the
    /// name's and the base's.
    ///
    /// The gateway may have had other services, or another order of them. Each digest covers its service's name, so they are
    /// found by the address that they stand for, or else by the account. The address comes first, because a pin in a secret
    /// that services share passes for an account of each. If this node lacks both, their place matters only to the report.
    fn pins_of<'a>(
        &self,
        service: &str,
        pinned: &'a [SecretDigest],
    ) -> Option<(&Keyring, [Option<&'a SecretDigest>; 3])> {
        let at = self.keyrings.iter().position(|it| it.service == service)?;
        let keyring = &self.keyrings[at];
        let is_known = |index: usize| keyring.key_of(pinned.get(index), None).is_some();
        let third = pinned.len() / 3;
        let by_base = (0..third).find(|at| keyring.knows_base(&pinned[2 * third + at]));
        if let Some(at) = by_base {
            return Some((keyring, [0, 1, 2].map(|part| pinned.get(part * third + at))));
        }
        let has_only_keys = !pinned.len().is_multiple_of(3)
            || pinned.len() == self.first_count && !(0..third).any(|at| is_known(at) && is_known(third + at));
        let count = if has_only_keys { pinned.len() } else { third };
        let at = (0..count).find(|&at| is_known(at) || is_known(count + at)).unwrap_or(at.min(count.saturating_sub(1)));
        Some((keyring, [0, 1, 2].map(|part| pinned.get(part * count + at))))
    }
}

impl Keyring {
    fn is_recorded_with(&self, base: &SecretDigest, known: &[Pairing]) -> bool {
        known.iter().any(|it| it.key == self.pairing.key && it.address == *base)
    }

    /// Each address that the host has for a bare key, and the pairing of the two.
    fn vouched(&self) -> impl Iterator<Item = (&str, Pairing)> {
        let pairing = |it: &Address| Pairing { address: it.bases[it.bases.len() - 1], ..self.pairing.clone() };
        self.addresses().map(move |it| (it.text.as_str(), pairing(it)))
    }

    /// Whether a group has `known` one half of a new `pairing`, whose address is `base`. So it is too if the group has known
    /// the key under any service's name, but never with this address.
    fn is_disputed(&self, base: &str, pairing: &Pairing, known: &[Pairing]) -> bool {
        let digest = |it: &Pairing, text: &str| secret_digest(self.seed, &it.service, text);
        let with_key = || known.iter().filter(|it| it.key == digest(it, &self.present));
        let is_elsewhere = |it: &Pairing| it.address != digest(it, &base.to_ascii_lowercase());
        known.iter().any(|it| it.is_half_of(pairing)) || with_key().next().is_some() && with_key().all(is_elsewhere)
    }

    fn addresses(&self) -> impl Iterator<Item = &Address> {
        self.keys.iter().flat_map(|key| &key.addresses)
    }

    fn knows_base(&self, base: &SecretDigest) -> bool {
        self.pairing.address == *base || self.addresses().any(|it| it.bases.contains(base))
    }

    /// The very key that the gateway had says more than a name, which an operator may have given to another since.
    fn key_of(&self, by_key: Option<&SecretDigest>, by_name: Option<&SecretDigest>) -> Option<&Key> {
        by_key.into_iter().chain(by_name).find_map(|pin| self.keys.iter().find(|key| key.pins.contains(pin)))
    }
}

impl Key {
    /// The keys of a secret that was parsed from `text`. If it is bare, it is for the `paired` addresses.
    fn all_of(secret: &Secret, text: &str, paired: &[String], digest: impl Fn(&str) -> SecretDigest) -> Vec<Key> {
        let address = |text: &String| {
            let ends = (origin_of(text).len()..=text.len())
                .filter(|&end| matches!(text.as_bytes().get(end), None | Some(b'/' | b'?')));
            Address { text: text.clone(), bases: ends.map(|end| digest(&text[..end].to_ascii_lowercase())).collect() }
        };
        let key = |account: &Account| {
            let addresses = if secret.is_bare() { paired } else { &account.addresses };
            // Format 18 has the digest of a bare secret with any blanks around it.
            let digests = account.aliases().chain(secret.is_bare().then_some(text)).map(&digest);
            Key {
                text: account.key.clone(),
                pins: digests.chain(account.replaces.iter().filter_map(|word| parse_pin(word))).collect(),
                addresses: addresses.iter().map(address).collect(),
            }
        };
        secret.accounts.iter().map(key).collect()
    }
}

/// Reads a pin as [`LackedKey`] shows it.
fn parse_pin(word: &str) -> Option<SecretDigest> {
    u64::from_str_radix(word, 16).ok().filter(|_| word.len() == 16).map(u64::to_be_bytes)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The key that a node sends to `http://old` for a journal of format 18, whose gateway had the secret `admitted`.
    /// The node has the secret `text`, and knows only the address `http://new` for a bare one.
    fn key_sent(admitted: &str, text: &str) -> Option<String> {
        let (secret, digest) = (Secret::parse(text).unwrap(), |word: &str| secret_digest(7, "bank", word));
        let (keys, is_bare) = (Key::all_of(&secret, text, &["http://new".into()], digest), secret.is_bare());
        let pairing = Pairing { service: "bank".into(), key: digest(text), address: digest("http://new") };
        let keyring = Keyring {
            service: "bank",
            setting: "key",
            present: String::new(),
            pairing,
            is_bare,
            is_served: true,
            seed: 7,
            keys,
        };
        let (url, bearer) = ("http://old/charges".into(), Some("present".into()));
        let mut call = Call {
            service: "bank",
            method: "POST",
            url,
            bearer,
            headers: Default::default(),
            content_type: "",
            body: Default::default(),
        };
        let outcome = Credentials { keyrings: vec![keyring], ..Credentials::default() }.authorize(
            &mut call,
            &[digest(admitted)],
            &[],
        );
        assert_eq!(outcome.is_ok(), call.bearer.is_some());
        call.bearer
    }

    #[test]
    fn a_call_of_format_18_is_pinned_to_the_secret_that_its_gateway_had() {
        assert_eq!(key_sent("first", "first").as_deref(), Some("first"));
        assert_eq!(key_sent("first ", "first ").as_deref(), Some("first"));
        assert_eq!(
            key_sent("first", "account=a address=http://old key=second replaces=first").as_deref(),
            Some("second")
        );
        assert_eq!(key_sent("first", "second"), None);
        assert_eq!(key_sent("first", "address=http://new key=first"), None);
    }
}
