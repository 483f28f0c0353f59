//! The options that give a program's settings their values. Any user can read a command line, so a secret may be
//! named on one, as a file or a variable, but not spelled out.

use anyhow::{Context, Result, anyhow, bail};
use becalm_cluster::SettingValue;
use becalm_ir::{Program, Type};
use becalm_launch::Values;
use std::collections::BTreeMap;

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// Give a setting its value. Not for secrets
    #[arg(long = "set", value_name = "NAME=VALUE")]
    values: Vec<String>,
    /// Take a setting from a file. With `cluster`, a relative path starts at the cluster file
    #[arg(long = "set-file", value_name = "NAME=PATH")]
    files: Vec<String>,
    /// Take a setting from an environment variable
    #[arg(long = "set-env", value_name = "NAME=VARIABLE")]
    variables: Vec<String>,
}

impl Args {
    /// Where each value is to be found.
    pub fn sources(&self, program: &Program) -> Result<BTreeMap<String, SettingValue>> {
        self.sources_among(&[program])
    }

    /// The same for the settings of any of these versions, of which the first that has a setting decides its type.
    pub fn sources_among(&self, versions: &[&Program]) -> Result<BTreeMap<String, SettingValue>> {
        let mut sources = BTreeMap::new();
        let mut add = |given: &[String], source: fn(String) -> SettingValue| {
            for pair in given {
                // Not left to clap, which would quote a malformed secret.
                let (name, value) = pair.split_once('=').context("a setting is given as NAME=VALUE")?;
                let setting = versions.iter().flat_map(|it| &it.settings).find(|setting| setting.name == name);
                let setting = setting.with_context(|| format!("the program has no setting `{name}`"))?;
                let source = source(value.into());
                if let (SettingValue::Text(_), Type::Secret) = (&source, &setting.ty) {
                    bail!("`{name}` is a secret: use --set-file {name}=PATH or --set-env {name}=VARIABLE");
                }
                sources.insert(name.to_owned(), source);
            }
            Ok(())
        };
        add(&self.values, SettingValue::Text)?;
        add(&self.files, |file| SettingValue::File { file: file.into() })?;
        add(&self.variables, |env| SettingValue::Env { env })?;
        Ok(sources)
    }

    /// The values themselves, read now.
    pub fn values(&self, program: &Program) -> Result<Values> {
        read(&self.sources(program)?)
    }
}

pub fn read(sources: &BTreeMap<String, SettingValue>) -> Result<Values> {
    let read = |(name, source): (&String, &SettingValue)| match source.read() {
        Ok(value) => Ok((name.clone(), value)),
        Err(problem) => Err(anyhow!("setting `{name}` {problem}")),
    };
    sources.iter().map(read).collect()
}
