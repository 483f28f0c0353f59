//! `--check`: whether a node could start on this machine, and what it would run. An agent asks that before a node is placed.

use anyhow::{Context, Result};
use becalm_cluster::Deployed;

use crate::setup::NodeSetup;

impl NodeSetup {
    /// Reads the certificates that a start would. It opens no port and no data folder.
    pub fn check(&self) -> Result<Deployed> {
        if let Some(folder) = &self.cluster.tls {
            crate::peers::Tls::load(folder, &self.node().certificate())?;
        }
        if let Some(https) = self.cluster.https.as_ref().filter(|_| self.node().http.is_some()) {
            becalm_net::http::configure_tls(https, &[]).context("the files of `[https]` cannot be used")?;
        }
        Ok(self.build())
    }

    pub fn build(&self) -> Deployed {
        let carries = Vec::from_iter(self.program.versions().map(|it| it.schema.version));
        Deployed {
            name: self.program.schema.name.into(),
            serves: carries[self.served],
            carries,
            history: self.terms.history.iter().map(|(version, _)| *version).collect(),
            judgement: self.terms.judgement.clone(),
            clauses: self.cluster_identity.carried.versions[0].clauses.clone(),
            consent: self.terms.consent.clone(),
            identity: self.cluster_identity.digest(),
            settings: self.setting_digests(),
            ..Deployed::default()
        }
    }
}
