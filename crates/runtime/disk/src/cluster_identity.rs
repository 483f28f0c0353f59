//! Tells whether a peer or a data folder belongs to this node's cluster.

use std::collections::BTreeMap;

use becalm_cluster::Clauses;
use becalm_node::{Reader, Schema};
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::activation::{self, Carried, CarriedVersion};

/// What a node must have in common with its peers, and with whoever wrote its data folder.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterIdentity {
    /// The wire format; but in a data folder, the disk format.
    pub format: u32,
    pub cluster: String,
    /// A digest of `clauses` if there are any, and otherwise of `declarations`.
    pub fingerprint: u64,
    /// The program's fingerprint and the values of the settings that rules read, as formats 18 and 19 have them.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub declarations: Vec<(String, u64)>,
    /// What a data folder's contents depend on. Only a folder's identity has any.
    #[serde(default, skip_serializing_if = "Clauses::is_empty")]
    pub clauses: Clauses,
    /// Only a running node's identity has any.
    #[serde(skip)]
    pub carried: Carried,
    pub layout_version: u64,
    /// The number of Raft groups in each shard that has any. Older formats have none.
    #[serde(default)]
    pub groups: usize,
    /// A digest of who holds what, which catches an edited file whose version was left alone.
    pub shards: u64,
    /// The fingerprint of the seed that places keys. Older formats have none, and must be told from damage.
    #[serde(default, skip_serializing_if = "String::is_empty")]
    pub seed: String,
    /// See [`Cluster::restore`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restore: Option<String>,
}

impl ClusterIdentity {
    /// The part of a cluster identity that follows from the program, and from the values of its settings.
    pub fn of_program(schema: &Schema, values: &[String]) -> ClusterIdentity {
        let name = |setting: &str| format!("the value of the setting `{setting}`, which a rule reads,");
        let of_rules = schema.settings.iter().zip(values).filter(|(setting, _)| setting.reader == Reader::Rule);
        let of_rules = BTreeMap::from_iter(of_rules.map(|(it, value)| (name(it.name), xxh3_64(value.as_bytes()))));
        let code = schema.fingerprint.iter().map(|&(name, digest)| (name.to_owned(), digest));
        let declarations: Vec<_> = code.chain(of_rules).collect();
        let fingerprint = xxh3_64(&serde_json::to_vec(&declarations).expect("plain data"));
        ClusterIdentity { fingerprint, declarations, ..ClusterIdentity::default() }
    }

    /// What peers must have in common. They compare their programs by [`activation`].
    pub fn without_program(&self) -> ClusterIdentity {
        let (fingerprint, declarations, clauses, carried) = Default::default();
        ClusterIdentity { fingerprint, declarations, clauses, carried, ..self.clone() }
    }

    /// The identity of a data folder that has these clauses.
    pub fn with_clauses(&self, clauses: &Clauses) -> ClusterIdentity {
        ClusterIdentity { fingerprint: activation::digest(clauses), clauses: clauses.clone(), ..self.without_program() }
    }

    pub fn digest(&self) -> u64 {
        xxh3_64(&serde_json::to_vec(&self.without_program()).expect("plain data"))
    }

    /// Names what keeps this node's program from using a folder's data, if anything does.
    fn refused_edit(&self, folder: &ClusterIdentity) -> Option<String> {
        match self.carried.versions.first() {
            Some(CarriedVersion { clauses, .. }) if !folder.clauses.is_empty() => {
                (!clauses.covers(&folder.clauses)).then(|| clauses.differences(&folder.clauses))
            }
            _ if folder.fingerprint == self.fingerprint
                || self.carried.with_fingerprint(folder.fingerprint).is_some() =>
            {
                None
            }
            _ => Some(format!(
                "{}. An earlier release wrote it, so the first build to open it must `--keep` the version that it ran",
                becalm_cluster::differences(&folder.declarations, &self.declarations)
            )),
        }
    }

    /// Says how `other` differs from this identity, if it does, in words that end a sentence about `other`.
    pub fn objection_to(&self, other: &ClusterIdentity) -> Option<String> {
        Some(if other.cluster != self.cluster {
            format!("belongs to the cluster `{}`, not `{}`", other.cluster, self.cluster)
        } else if other.restore != self.restore {
            let [theirs, ours] = [other, self].map(|it| becalm_cluster::name_restore(it.restore.as_deref()));
            format!("belongs to {theirs}, not to {ours}: nothing from before a restore may join the restored cluster")
        } else if other.format != self.format {
            format!(
                "runs a release of Becalm with wire format {}, not {}: stop the whole cluster, and start it with one release",
                other.format, self.format
            )
        } else if let Some(changes) = self.refused_edit(other) {
            format!("belongs to an incompatible program: {changes}")
        } else if other.layout_version != self.layout_version {
            format!("has version {} of the layout, not {}", other.layout_version, self.layout_version)
        } else if other.groups != self.groups {
            format!(
                "has `groups = {}`, not {}: the number of Raft groups in a shard cannot change",
                other.groups, self.groups
            )
        } else if other.shards != self.shards {
            "has another layout: the cluster file's stateful nodes, their roles, their order or their zones differ"
                .into()
        } else if other.seed != self.seed {
            "places keys under another `hash_seed`: every machine needs the cluster's original file of secrets".into()
        } else {
            return None;
        })
    }
}
