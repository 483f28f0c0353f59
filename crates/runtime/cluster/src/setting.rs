//! The program's settings, each given outright or as the place where a secret is kept.

use std::fmt;
use std::path::PathBuf;

use becalm_node::{Reader, Schema, Setting, Version};
use serde::{Deserialize, Serialize};

use crate::{Cluster, Error};

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(untagged, deny_unknown_fields, expecting = "a value, { file = \"PATH\" } or { env = \"NAME\" }")]
pub enum SettingValue {
    Text(String),
    Int(i64),
    Bool(bool),
    /// The file's text, less any final line break.
    File {
        file: PathBuf,
    },
    Env {
        env: String,
    },
}

impl Cluster {
    /// Says which of a build's versions gateways and fronts serve. The first of them is the newest.
    pub fn served(&self, versions: &[&Schema]) -> Result<usize, Error> {
        let Some(wanted) = &self.serve else { return Ok(0) };
        let name = |schema: &&Schema| format!("{:016x}", schema.version);
        versions.iter().position(|schema| name(schema) == *wanted).ok_or_else(|| Error::UnknownVersion {
            wanted: wanted.clone(),
            carried: Vec::from_iter(versions.iter().map(name)).join(", "),
        })
    }

    /// The values of each version's settings, found by name and checked against that version's types.
    ///
    /// A setting that only gateways and fronts read is needed only by the version that they serve. In the others it is left empty.
    pub fn resolve_settings(&self, versions: &[&Schema]) -> Result<Vec<Vec<String>>, Error> {
        let is_declared = |name: &str| versions.iter().flat_map(|it| it.settings).any(|setting| setting.name == name);
        if let Some(name) = self.settings.keys().find(|name| !is_declared(name)) {
            return Err(Error::UnknownSetting(name.clone()));
        }
        let served = versions[self.served(versions)?].version;
        let resolve = |version: Version, setting: &Setting| {
            if setting.reader == Reader::Gateway && version != served {
                return Ok(String::new());
            }
            self.resolve_setting(setting).map_err(|problem| Error::Setting { name: setting.name.into(), problem })
        };
        versions.iter().map(|it| it.settings.iter().map(|setting| resolve(it.version, setting)).collect()).collect()
    }

    fn resolve_setting(&self, setting: &Setting) -> Result<String, String> {
        let value = match self.settings.get(setting.name) {
            Some(value) => value.read()?,
            None => setting.default.ok_or("has no default, so the cluster file must give it")?.into(),
        };
        (setting.check)(&value).map(|()| value)
    }
}

impl SettingValue {
    /// An error ends a sentence about the setting.
    pub fn read(&self) -> Result<String, String> {
        match self {
            SettingValue::Text(text) => Ok(text.clone()),
            SettingValue::Int(int) => Ok(int.to_string()),
            SettingValue::Bool(bool) => Ok(bool.to_string()),
            SettingValue::File { file } => match std::fs::read_to_string(file) {
                Ok(text) => Ok(text.trim_end_matches(['\r', '\n']).into()),
                Err(error) => Err(format!("is in {}, which cannot be read: {error}", file.display())),
            },
            SettingValue::Env { env } => {
                std::env::var(env).map_err(|_| format!("is in the environment variable {env}, which is not set"))
            }
        }
    }
}

impl fmt::Debug for SettingValue {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("(hidden)")
    }
}
