//! The program's settings, each given outright or as the place where a secret is kept.

use std::env::VarError;
use std::fmt;
use std::path::PathBuf;

use becalm_node::{ExternalService, Reader, Schema, Setting};
use serde::{Deserialize, Serialize};

use crate::{Cluster, Endpoint, Error, token};

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(untagged, deny_unknown_fields, expecting = "a value, { file = \"PATH\" } or { env = \"NAME\" }")]
pub enum SettingValue {
    Text(String),
    Int(i64),
    Bool(bool),
    /// The file's text, less any byte order mark and final line break, unless its name has the extension [`SettingValue::VERBATIM`].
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
    /// The services of the version that is served must be possible to call, and so must those with a secret that only another has.
    ///
    /// A setting that only gateways and fronts read is needed only by the version that they serve. In the others it is left empty,
    /// unless the served version has it too and its value fits them. By that, their calls see whether a service has moved.
    /// Lifetimes outlast their versions, so each version has the settings of its own. The served version may have widened the
    /// range of one, so the others accept any count, and take the nearest in their own range.
    pub fn resolve_settings(&self, versions: &[&Schema]) -> Result<Vec<Vec<String>>, Error> {
        let is_declared = |name: &str| versions.iter().flat_map(|it| it.settings).any(|setting| setting.name == name);
        if let Some(name) = self.settings.keys().find(|name| !is_declared(name)) {
            return Err(Error::UnknownSetting(name.clone()));
        }
        let served = self.served(versions)?;
        let is_served =
            |service: &str| versions[served].services.iter().any(|it| it.name == service && it.secret.is_some());
        let resolve = |schema: &Schema, (index, setting): (usize, &Setting)| {
            let is_needed = schema.version == versions[served].version
                || schema
                    .services
                    .iter()
                    .any(|it| !is_served(it.name) && it.secret.is_some() && it.settings.contains(&index));
            let value = if is_needed || matches!(setting.reader, Reader::Call | Reader::Rule) {
                self.checked_value(setting)
            } else if schema.lifetimes.iter().any(|it| it.setting == Some(index)) {
                let count = self.value(setting).ok().filter(|value| value.parse::<u64>().is_ok());
                count.map_or_else(|| self.checked_value(setting), Ok)
            } else if versions[served].settings.iter().any(|it| it.name == setting.name) {
                Ok(self.checked_value(setting).unwrap_or_default())
            } else {
                Ok(String::new())
            };
            value.map_err(|problem| Error::Setting { name: setting.name.into(), problem })
        };
        let values =
            versions.iter().map(|it| it.settings.iter().enumerate().map(|setting| resolve(it, setting)).collect());
        let values: Vec<Vec<String>> = values.collect::<Result<_, _>>()?;
        Endpoint::check_all(&Endpoint::all_of(versions[served], &values[served]))?;
        for (schema, values) in versions.iter().zip(&values) {
            Endpoint::check_all(&Endpoint::unknown_to(versions[served], schema, values))?;
        }
        Ok(values)
    }

    fn value(&self, setting: &Setting) -> Result<String, String> {
        match self.settings.get(setting.name) {
            Some(value) => value.read(),
            None => Ok(setting.default.ok_or("has no default, so the cluster file must give it")?.into()),
        }
    }

    fn checked_value(&self, setting: &Setting) -> Result<String, String> {
        let value = self.value(setting)?;
        let value = if setting.reader == Reader::Route { token(&value)? } else { value };
        (setting.check)(&value).map(|()| value)
    }
}

impl<'a> Endpoint<'a> {
    /// The services of a compiled program whose settings have these `values`.
    pub fn all_of(schema: &Schema, values: &'a [String]) -> Vec<Endpoint<'a>> {
        Endpoint::of(schema, schema.services.iter(), values)
    }

    /// Those that have a secret, and have none in the version that is `served`.
    pub fn unknown_to(served: &Schema, schema: &Schema, values: &'a [String]) -> Vec<Endpoint<'a>> {
        let is_served = |name| served.services.iter().any(|it| it.name == name && it.secret.is_some());
        Endpoint::of(schema, schema.services.iter().filter(|it| it.secret.is_some() && !is_served(it.name)), values)
    }

    fn of(
        schema: &Schema,
        services: impl Iterator<Item = &'static ExternalService>,
        values: &'a [String],
    ) -> Vec<Endpoint<'a>> {
        let setting = |index: usize| (schema.settings[index].name, values[index].as_str());
        let endpoint = |service: &ExternalService| Endpoint {
            service: service.name,
            address: (service.address)(values),
            settings: service.settings.iter().copied().map(setting).collect(),
            secret: service.secret.map(setting),
        };
        services.map(endpoint).collect()
    }
}

impl SettingValue {
    pub const VERBATIM: &str = "verbatim";

    /// An error ends a sentence about the setting.
    pub fn read(&self) -> Result<String, String> {
        match self {
            SettingValue::Text(text) => Ok(text.clone()),
            SettingValue::Int(int) => Ok(int.to_string()),
            SettingValue::Bool(bool) => Ok(bool.to_string()),
            SettingValue::File { file } => {
                let path = file.display();
                // Line breaks within a value stay as they are.
                let is_verbatim = file.extension().is_some_and(|it| it == SettingValue::VERBATIM);
                let text = match is_verbatim {
                    true => std::fs::read_to_string(file),
                    false => std::fs::read(file).and_then(|bytes| crate::text_file::decode(&bytes)),
                };
                let text = text.map_err(|error| format!("is in {path}, which cannot be read: {error}"))?;
                if text.contains('\0') {
                    return Err(format!("is in {path}, which has a zero byte: save it as UTF-8"));
                }
                Ok(if is_verbatim { text } else { without_stray_blanks(&text).into() })
            }
            SettingValue::Env { env } => std::env::var(env).map_err(|error| match error {
                VarError::NotPresent => format!("is in the environment variable {env}, which is not set"),
                VarError::NotUnicode(_) => format!("is in the environment variable {env}, which is not UTF-8"),
            }),
        }
    }

    /// Whether reads go on giving this for a second, which it may take to tell. A file that is being written has only the
    /// start of its text, and the start of a secret is easy to guess.
    pub fn stays(&self, read: &Result<String, String>) -> bool {
        (0..10).all(|_| {
            std::thread::sleep(std::time::Duration::from_millis(100));
            self.read() == *read
        })
    }
}

/// Cuts off the blank lines at the end, and the blanks after a number or a truth value. Those after any other text may be meant.
fn without_stray_blanks(text: &str) -> &str {
    let value = text.trim_ascii_end();
    if value.parse::<i64>().is_ok() || value.parse::<bool>().is_ok() {
        return value;
    }
    text[value.len()..].find(['\r', '\n']).map_or(text, |blanks| &text[..value.len() + blanks])
}

impl fmt::Debug for SettingValue {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("(hidden)")
    }
}

#[test]
fn stray_blanks_at_the_end_of_a_file_are_no_part_of_its_setting() {
    for (saved, value) in [("Hi there\n  \n", "Hi there"), ("Dear \r\n", "Dear "), ("12 \n", "12"), ("true\t", "true")]
    {
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, saved).unwrap();
        assert_eq!(SettingValue::File { file: file.path().into() }.read().unwrap(), value);
    }
}
