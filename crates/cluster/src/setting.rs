//! The program's settings, each given outright or as the place where a secret is kept.

use std::fmt;
use std::path::PathBuf;

use becalm_node::Setting;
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
    /// The value of each of the program's settings, checked against its type.
    pub fn resolve_settings(&self, declared: &[Setting]) -> Result<Vec<String>, Error> {
        if let Some(name) = self.settings.keys().find(|name| !declared.iter().any(|setting| setting.name == *name)) {
            return Err(Error::UnknownSetting(name.clone()));
        }
        let resolve = |setting: &Setting| {
            self.resolve_setting(setting).map_err(|problem| Error::Setting { name: setting.name.into(), problem })
        };
        declared.iter().map(resolve).collect()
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
