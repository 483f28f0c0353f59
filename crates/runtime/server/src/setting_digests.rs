//! Digests by which an agent sees whether two machines have the same settings. They are keyed, since some settings are secrets.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use becalm_node::Reader;

use crate::setup::NodeSetup;

/// The digests of the tokens' keys that have been read again since the start, by their settings' names.
pub type Reread = Arc<Mutex<BTreeMap<String, String>>>;

impl NodeSetup {
    /// As they were at the start. A node with no public port leaves tokens' keys out, since it could run with any.
    pub fn setting_digests(&self) -> BTreeMap<String, String> {
        let schema = self.program.versions().nth(self.served).expect("it is carried").schema;
        let used = schema.settings.iter().filter(|it| it.reader != Reader::Token || self.node().http.is_some());
        used.filter_map(|it| Some((it.name.into(), self.digest(it.name, &self.served_setting(it.name)?)))).collect()
    }

    pub fn note_reread(&self, name: &str, value: &str) {
        self.reread.lock().expect("no holder panics").insert(name.into(), self.digest(name, value));
    }

    fn digest(&self, name: &str, value: &str) -> String {
        self.secrets.peer_key.sign(&[b"digest of a setting", name.as_bytes(), value.as_bytes()])
    }
}
