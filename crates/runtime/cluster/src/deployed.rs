//! What a node answers to `GET /program`, and prints for `--check`.

use std::collections::BTreeMap;

use becalm_node::Version;
use serde::{Deserialize, Serialize};

use crate::Clauses;
use crate::guards::{Guards, Judgement};

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Deployed {
    pub name: String,
    /// The versions in the node's build, the newest first. `GET /program/VERSION` gives the text of each.
    pub carries: Vec<Version>,
    /// See [`crate::guards::BuildTerms::history`]. The same request gives their texts.
    #[serde(default)]
    pub history: Vec<Version>,
    #[serde(default)]
    pub judgement: Judgement,
    pub serves: Version,
    /// Those of the node's data folder, if it has one. `--check` gives those of the newest version.
    pub clauses: Clauses,
    #[serde(default)]
    pub guards: Guards,
    /// See [`crate::guards::BuildTerms::consent`].
    pub consent: Option<String>,
    /// A digest of all but the program that peers must have in common, such as the release and `hash_seed`.
    #[serde(default)]
    pub identity: u64,
    /// A keyed digest of each setting of the version that is served, by its name.
    #[serde(default)]
    pub settings: BTreeMap<String, String>,
}
