//! Reads the files of tokens' keys and of webhooks' secrets again while a gateway runs, so that one which is withdrawn stops working.
//!
//! Replicas read them too, but only for their [digests](crate::setting_digests), which may have to speak for a dead gateway.

use std::time::Duration;

use becalm_cluster::SettingValue;
use becalm_node::Reader;
use becalm_token::{Keys, Scheme};

use crate::setup::NodeSetup;
use becalm_disk::mailbox::{Mailbox, Report};
use becalm_net::os;

const READ_EVERY: Duration = Duration::from_secs(1);

struct KeySet {
    index: usize,
    name: &'static str,
    check: fn(&str) -> Result<(), String>,
    source: &'static SettingValue,
    is_of_a_webhook: bool,
    /// The value that is in force.
    value: String,
    last_read: Option<Result<String, String>>,
    is_unusable: bool,
}

/// The files are read by a thread of their own, since a read may block.
pub fn follow(setup: &'static NodeSetup, mailbox: Mailbox) -> std::io::Result<()> {
    let schema = setup.program.versions().nth(setup.served).expect("it is carried").schema;
    let settings = schema.settings.iter().enumerate().filter(|(_, setting)| setting.reader == Reader::Token);
    let mut sets = Vec::from_iter(settings.filter_map(|(index, setting)| {
        let source = setup.cluster.settings.get(setting.name)?;
        let (name, check, value) = (setting.name, setting.check, setup.served_setting(setting.name)?);
        let is_of_a_webhook = Keys::read(&value).is_err();
        Some(KeySet { index, name, check, source, is_of_a_webhook, value, last_read: None, is_unusable: false })
    }));
    if sets.is_empty() {
        return Ok(());
    }
    let checks_tokens = setup.node().is_gateway() || setup.node().is_front();
    os::spawn("key-sets", move || {
        let mut reported = 0;
        loop {
            let values = Vec::from_iter(sets.iter_mut().filter_map(|set| Some((set.index, set.new_value()?))));
            values.iter().for_each(|(index, value)| setup.note_reread(schema.settings[*index].name, value));
            let unusable = sets.iter().filter(|set| set.is_unusable).count() as u64;
            if checks_tokens && (std::mem::replace(&mut reported, unusable) != unusable || !values.is_empty()) {
                let shared = with_a_shared_secret(&sets);
                if !shared.is_empty() {
                    tracing::warn!(settings = ?shared, "a delivery for one webhook passes at another, since they share a secret");
                }
                mailbox.post(Report::KeySets { values, unusable, shared });
            }
            std::thread::sleep(READ_EVERY);
        }
    })
}

/// The names of the webhooks' settings that have a secret in common with another.
fn with_a_shared_secret(sets: &[KeySet]) -> Vec<String> {
    let of_webhooks = || sets.iter().filter(|set| set.is_of_a_webhook);
    let is_shared =
        |set: &&KeySet| of_webhooks().any(|it| it.index != set.index && Scheme::share_a_secret(&it.value, &set.value));
    of_webhooks().filter(is_shared).map(|set| set.name.into()).collect()
}

impl KeySet {
    /// A set with no keys withdraws them all, as does a webhook's file that has only comments. What is no set, such as
    /// half of a download, withdraws none, and nor does a webhook's empty file.
    fn new_value(&mut self) -> Option<String> {
        let read = self.source.read();
        if self.last_read.as_ref() == Some(&read) || read.as_ref() != Ok(&self.value) && !self.source.stays(&read) {
            return None;
        }
        self.last_read = Some(read.clone());
        let (checked, keys) = (read.clone().and_then(|text| (self.check)(&text)), read.as_deref().map(Keys::read));
        let has_text = read.as_ref().is_ok_and(|text| !text.trim().is_empty());
        let is_a_set = if self.is_of_a_webhook { has_text } else { matches!(keys, Ok(Ok(_))) };
        match (&checked, keys) {
            (Err(problem), _) => tracing::warn!("the setting `{}` {problem}", self.name),
            (_, Ok(Ok(keys))) => {
                tracing::info!(setting = self.name, places_left_out = ?keys.left_out, "read a token's keys")
            }
            _ => tracing::info!(setting = self.name, "read a webhook's secrets"),
        }
        self.is_unusable = checked.is_err();
        self.value = read.ok().filter(|_| checked.is_ok() || is_a_set)?;
        Some(self.value.clone())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first read finds a pipe, which ends only once the whole file has taken its place.
    #[test]
    fn the_start_of_a_secret_that_is_being_written_never_counts() {
        let dir = tempfile::tempdir().unwrap();
        let file = dir.path().join("secret");
        assert!(std::process::Command::new("mkfifo").arg(&file).status().unwrap().success());
        let mut set = KeySet {
            index: 0,
            name: "hook_secret",
            check: Scheme::check_secrets,
            source: Box::leak(Box::new(SettingValue::File { file: file.clone() })),
            is_of_a_webhook: true,
            value: "old".into(),
            last_read: None,
            is_unusable: false,
        };
        let whole = dir.path().join("whole");
        std::fs::write(&whole, "whsec_new").unwrap();
        std::thread::spawn(move || {
            let mut pipe = std::fs::File::create(&file).unwrap();
            std::fs::rename(whole, file).unwrap();
            std::io::Write::write_all(&mut pipe, b"wh").unwrap();
        });
        assert_eq!([(); 3].map(|()| set.new_value()), [None, Some("whsec_new".into()), None]);
    }
}
