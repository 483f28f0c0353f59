//! The keys of signed tokens, which the host may replace while the node runs.

use super::Node;

impl Node {
    /// Gives new values to some settings of the version that is served, each by its index. Only tokens may read them.
    pub fn replace_key_sets(&mut self, values: Vec<(usize, String)>, unusable: u64, shared: Vec<String>) {
        let gateway = self.gateway.as_mut().expect("only a gateway or a front checks tokens");
        let mut settings = gateway.settings.to_vec();
        values.into_iter().for_each(|(index, value)| settings[index] = value);
        (gateway.settings, gateway.unusable_key_sets) = (settings.into(), unusable);
        gateway.shared_secrets = shared;
    }
}
