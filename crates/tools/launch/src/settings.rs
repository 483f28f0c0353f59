//! The values of a program's settings. The first to give one wins: the command line, then a stub service, then
//! `becalm.toml`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow};
use becalm_cluster::SettingValue;
use becalm_ir::{Program, Type};

use crate::demo::Demo;
use crate::files;

pub struct Settings {
    values: BTreeMap<String, String>,
    generated: Vec<String>,
}

impl Settings {
    pub fn given(values: &[(String, String)]) -> Settings {
        Settings { values: values.iter().cloned().collect(), generated: Vec::new() }
    }

    pub fn get(&self, name: &str) -> Option<&str> {
        self.values.get(name).map(String::as_str)
    }

    pub fn offer(&mut self, name: &str, value: String) {
        self.values.entry(name.to_owned()).or_insert(value);
    }

    /// The names of the secrets that we made up.
    pub fn generated(&self) -> impl Iterator<Item = &str> {
        self.generated.iter().map(String::as_str)
    }

    /// Fills in the rest, and checks them all. A secret is made up once for each folder.
    pub fn complete(&mut self, program: &Program, demo: &Demo, dir: &Path) -> Result<()> {
        for (name, value) in &demo.settings {
            self.offer(name, value.as_str().map_or_else(|| value.to_string(), str::to_owned));
        }
        for name in demo.generate.iter().filter(|name| self.get(name).is_none()).collect::<Vec<_>>() {
            let path = dir.join("secrets").join(format!("{name}.generated"));
            let secret = std::fs::read_to_string(&path).or_else(|_| random_hex::<16>())?;
            files::write_durably(&path, secret.as_bytes(), files::PRIVATE)?;
            self.offer(name, secret);
            self.generated.push(name.clone());
        }
        becalm_interpret::settings(program, &self.values.clone().into_iter().collect::<Vec<_>>())?;
        Ok(())
    }

    /// Returns the settings as the cluster file gives them. Each secret is written to a file of its own, which only its
    /// owner can read.
    pub fn store(&self, program: &Program, dir: &Path) -> Result<BTreeMap<String, SettingValue>> {
        let store = |(name, value): (&String, &String)| {
            if !program.settings.iter().any(|setting| setting.name == *name && setting.ty == Type::Secret) {
                return Ok((name.clone(), SettingValue::Text(value.clone())));
            }
            let file = secret_file(name);
            files::write_durably(&dir.join(&file), value.as_bytes(), files::PRIVATE)?;
            Ok((name.clone(), SettingValue::File { file }))
        };
        self.values.iter().map(store).collect()
    }
}

/// Where a secret's value is kept, within the cluster's folder.
pub fn secret_file(name: &str) -> PathBuf {
    Path::new("secrets").join(name)
}

/// A name that no other cluster has.
pub fn new_cluster_name(program: &str) -> Result<String> {
    let plain: String = program.chars().filter(char::is_ascii_alphanumeric).take(32).collect();
    Ok(format!("{plain}-{}", random_hex::<8>()?))
}

fn random_hex<const BYTES: usize>() -> Result<String> {
    let mut bytes = [0; BYTES];
    getrandom::getrandom(&mut bytes).map_err(|error| anyhow!("the system has no randomness: {error}"))?;
    Ok(bytes.iter().map(|byte| format!("{byte:02x}")).collect())
}
