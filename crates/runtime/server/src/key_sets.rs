//! Reads the files of tokens' keys and of webhooks' secrets again while a gateway runs, so that one which is withdrawn stops working.
//!
//! Replicas read them too, but only for their [digests](crate::setting_digests), which may have to speak for a dead gateway.

use std::time::Duration;

use becalm_cluster::SettingValue;
use becalm_node::Reader;
use becalm_token::Keys;

use crate::setup::NodeSetup;
use becalm_disk::mailbox::{Mailbox, Report};
use becalm_net::os;

const READ_EVERY: Duration = Duration::from_secs(1);

struct KeySet {
    index: usize,
    name: &'static str,
    check: fn(&str) -> Result<(), String>,
    source: &'static SettingValue,
    last_read: Option<Result<String, String>>,
    is_unusable: bool,
}

/// The files are read by a thread of their own, since a read may block.
pub fn follow(setup: &'static NodeSetup, mailbox: Mailbox) -> std::io::Result<()> {
    let schema = setup.program.versions().nth(setup.served).expect("it is carried").schema;
    let settings = schema.settings.iter().enumerate().filter(|(_, setting)| setting.reader == Reader::Token);
    let mut sets = Vec::from_iter(settings.filter_map(|(index, setting)| {
        let source = setup.cluster.settings.get(setting.name)?;
        Some(KeySet { index, name: setting.name, check: setting.check, source, last_read: None, is_unusable: false })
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
                mailbox.post(Report::KeySets { values, unusable });
            }
            std::thread::sleep(READ_EVERY);
        }
    })
}

impl KeySet {
    /// A set with no keys withdraws them all. What is no set, such as half of a download, withdraws none, and nor does a
    /// webhook's empty file.
    fn new_value(&mut self) -> Option<String> {
        let read = self.source.read();
        if self.last_read.replace(read.clone()).is_some_and(|last| last == read) {
            return None;
        }
        let (checked, keys) = (read.clone().and_then(|text| (self.check)(&text)), read.as_deref().map(Keys::read));
        let is_a_key_set = matches!(keys, Ok(Ok(_)));
        match (&checked, keys) {
            (Err(problem), _) => tracing::warn!("the setting `{}` {problem}", self.name),
            (_, Ok(Ok(keys))) => {
                tracing::info!(setting = self.name, places_left_out = ?keys.left_out, "read a token's keys")
            }
            _ => tracing::info!(setting = self.name, "read a webhook's secrets"),
        }
        self.is_unusable = checked.is_err();
        read.ok().filter(|_| checked.is_ok() || is_a_key_set)
    }
}
