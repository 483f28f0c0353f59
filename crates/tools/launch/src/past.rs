//! What a folder's data was last used with, which `up` keeps until it is told otherwise.
//!
//! The values are in the cluster file. Beside it, `up.toml` says which of them nobody gave, and may be chosen afresh.

use std::collections::BTreeSet;
use std::io::ErrorKind;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, anyhow, ensure};
use becalm_cluster::Cluster;
use becalm_emit::Source;
use becalm_ir::Program;
use serde::{Deserialize, Serialize};

use crate::demo::{Demo, StubService};
use crate::layout::{Endpoints, FIRST_PORT};
use crate::nodes::CLUSTER_FILE;
use crate::restored::is_elsewhere;
use crate::settings::{generated_file, lost_settings, secret_file};
use crate::up::{Options, SERVED_FILE};
use crate::usable::Values;
use crate::{Earlier, files};

pub const FILE: &str = "up.toml";

#[derive(Default, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Record {
    /// The last `--listen`.
    pub listen: Option<SocketAddr>,
    /// The last `--host` and `--first-port`.
    pub endpoints: Endpoints,
    /// The services for which stubs have stood in.
    pub stand_ins: BTreeSet<String>,
    /// See [`Providers::real`]. Releases up to 0.6.0 did not record them.
    pub real: Option<BTreeSet<String>>,
    /// The values that came from `becalm.toml` or a stub service, or were made up.
    pub offered: Values,
    /// The values that were given for settings that the program has since lost, for when that edit is undone.
    pub set_aside: Values,
}

/// Who has answered the calls of a folder's cluster.
pub struct Providers {
    /// The services for which stubs stand in now.
    pub stand_ins: BTreeSet<String>,
    /// Each service that has ever had a real provider, and, in braces, each setting of its address.
    pub real: BTreeSet<String>,
}

#[derive(Default)]
pub struct Past {
    /// The value of every setting at the last start.
    pub used: Values,
    /// The settings whose values were kept out of the cluster file.
    pub private: BTreeSet<String>,
    /// `None` for a new folder.
    record: Option<Record>,
}

impl Past {
    /// `before` is the folder's cluster file. A value that is given now, or that no version needs, need not be readable from there.
    pub fn recall(
        dir: &Path,
        before: Option<&Cluster>,
        source: Source,
        earlier: &Earlier,
        demo: &Demo,
        options: &Options,
    ) -> Result<Past> {
        let (Some(before), program) = (before, source.program) else { return Ok(Past::default()) };
        let is_own = |name: &str| program.settings.iter().any(|it| it.name == name);
        let served = earlier.carried.iter().find(|it| options.serve.is_some() && options.serves(**it));
        let of_carried = lost_settings(program, &earlier.carried, served.map_or(program, |it| it.program));
        let is_needed = |name: &str| is_own(name) || of_carried.iter().any(|it| it.name == name);
        let mut used = Values::new();
        for (name, value) in &before.settings {
            match value.read() {
                Ok(value) => _ = used.insert(name.clone(), value),
                Err(_) if options.settings.contains_key(name) || !is_needed(name) => {}
                Err(problem) => return Err(anyhow!("setting `{name}` {problem}: give it again")),
            }
        }
        let mut record: Record = match std::fs::read_to_string(dir.join(FILE)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Record::infer(dir, before, program, demo, &used),
            // The parser's own message could quote a secret.
            text => toml::from_str(&text?).ok().with_context(|| format!("{} is damaged", dir.join(FILE).display()))?,
        };
        let private = before.settings.iter().filter(|it| is_elsewhere(it.1)).map(|it| it.0);
        let private_aside = record
            .set_aside
            .iter()
            .filter(|(name, value)| std::fs::read(dir.join(secret_file(name))).is_ok_and(|it| it == value.as_bytes()));
        let mut private = BTreeSet::from_iter(private.chain(private_aside.map(|it| it.0)).cloned());
        // A value for a setting that only earlier versions have replaces the one that they had.
        for (name, value) in options.settings.iter().filter(|(name, _)| !is_own(name)) {
            used.insert(name.clone(), value.clone());
            private.extend(options.sources.get(name).filter(|it| is_elsewhere(it)).map(|_| name.clone()));
        }
        if record.real.is_none() {
            // The first releases did not record their text either, so the program itself may have run.
            let has_run = std::fs::read_to_string(dir.join(SERVED_FILE)).map_or(true, |it| it == source.text);
            let all = earlier.carried.iter().chain(&earlier.history).chain(has_run.then_some(&source));
            record.real = Some(all.flat_map(|it| real_providers(it.program, &record.stand_ins)).collect());
        }
        Ok(Past { used, private, record: Some(record) })
    }

    /// The values that an earlier command line gave, or an edit of the cluster file.
    pub fn remembered(&self) -> Values {
        let Some(record) = &self.record else { return Values::new() };
        let given = self.used.iter().filter(|&(name, value)| record.offered.get(name) != Some(value));
        record.set_aside.iter().chain(given).map(|(name, value)| (name.clone(), value.clone())).collect()
    }

    /// The value that `up` itself chose for a setting at the last start, if it did.
    pub fn offered(&self, name: &str) -> Option<&str> {
        self.record.as_ref()?.offered.get(name).map(String::as_str)
    }

    pub fn listen(&self) -> Option<SocketAddr> {
        self.record.as_ref()?.listen
    }

    pub fn endpoints(&self) -> Endpoints {
        self.record.as_ref().map(|record| record.endpoints).unwrap_or_default()
    }

    /// A stub would confirm what no provider has done, so it stands in only where no real one has ever answered.
    pub fn providers_with<'a>(
        &self,
        program: &Program,
        stubs: impl Iterator<Item = &'a StubService>,
    ) -> Result<Providers> {
        let mut real = self.record.as_ref().and_then(|record| record.real.clone()).unwrap_or_default();
        let mut stand_ins = BTreeSet::new();
        for stub in stubs {
            for service in stub.services(program) {
                let has_stood_in = self.record.as_ref().is_some_and(|record| record.stand_ins.contains(service));
                ensure!(
                    has_stood_in || !real.contains(service) && !real.contains(&format!("{{{}}}", stub.stands_in_for)),
                    "this folder has data that was used with a real `{service}`, so `{}` cannot stand in for that: give \
                     --set {}=..., or use another --dir",
                    stub.name,
                    stub.stands_in_for
                );
                stand_ins.insert(service.to_owned());
            }
        }
        real.extend(real_providers(program, &stand_ins));
        Ok(Providers { stand_ins, real })
    }
}

/// See [`Providers::real`]. A service that is declared again under another name keeps its address.
fn real_providers(program: &Program, stand_ins: &BTreeSet<String>) -> Vec<String> {
    let mut names = Vec::new();
    for service in program.services.iter().filter(|it| !stand_ins.contains(&it.name)) {
        let settings = service.settings_of_address(program).into_iter();
        names.extend(settings.map(|id| format!("{{{}}}", program.settings[id].name)).chain([service.name.clone()]));
    }
    names
}

impl Record {
    pub fn write(&self, dir: &Path) -> Result<()> {
        files::write_durably(&dir.join(FILE), toml::to_string(self)?.as_bytes(), files::PRIVATE)
    }

    /// Release 0.1.0 kept no record. A value is taken to have been given, unless it is what `up` would have offered.
    fn infer(dir: &Path, before: &Cluster, program: &Program, demo: &Demo, used: &Values) -> Record {
        let mut record = Record { offered: demo.values(), ..Record::default() };
        let generated = |name: &String| Some((name.clone(), std::fs::read_to_string(generated_file(dir, name)).ok()?));
        record.offered.extend(demo.generate.iter().filter_map(generated));
        for stub in &demo.stubs {
            let Some(address) = stub_address(stub, before, used) else { continue };
            if dir.join("logs").join(format!("{}.log", stub.name)).exists() {
                record.offered.extend(stub.settings_at(address));
                record.stand_ins.extend(stub.services(program).map(str::to_owned));
            }
        }
        record
    }
}

/// The files in which a folder remembers, as they were before a start. The nodes read some of them, so they are written
/// before it is known whether the nodes will take the data.
pub struct Backup(Vec<(PathBuf, Option<Vec<u8>>)>);

impl Backup {
    pub fn of<'a>(dir: &Path, versions: impl Iterator<Item = &'a Source<'a>>) -> Result<Backup> {
        let secrets = versions.flat_map(|it| &it.program.settings).map(|it| secret_file(&it.name));
        let copy = |path: PathBuf| match std::fs::read(&path) {
            Ok(bytes) => Ok((path, Some(bytes))),
            Err(error) if error.kind() == ErrorKind::NotFound => Ok((path, None)),
            Err(error) => Err(error).with_context(|| format!("cannot read {}", path.display())),
        };
        let files = [CLUSTER_FILE.into(), FILE.into()].into_iter().chain(secrets);
        Ok(Backup(files.map(|file| copy(dir.join(file))).collect::<Result<_>>()?))
    }

    pub fn restore(self) -> Result<()> {
        for (path, bytes) in self.0 {
            match bytes {
                Some(bytes) => files::write_durably(&path, &bytes, files::PRIVATE)?,
                None if path.exists() => std::fs::remove_file(path)?,
                None => {}
            }
        }
        Ok(())
    }
}

/// Where a stub listened, if the value that it stands in for has an address that `up` would have handed out: one of the
/// first ports of a host in the block that the cluster's first node is in.
fn stub_address(stub: &StubService, cluster: &Cluster, used: &Values) -> Option<SocketAddr> {
    let (start, end) = stub.settings.get(&stub.stands_in_for)?.split_once("{address}")?;
    let address: SocketAddr = used.get(&stub.stands_in_for)?.strip_prefix(start)?.strip_suffix(end)?.parse().ok()?;
    let (IpAddr::V4(host), IpAddr::V4(first)) = (address.ip(), cluster.machines.first()?.address.parse().ok()?) else {
        return None;
    };
    let is_ours = host.octets()[..3] == first.octets()[..3] && (FIRST_PORT..FIRST_PORT + 100).contains(&address.port());
    is_ours.then_some(address)
}

#[test]
fn a_stub_stands_in_for_a_new_service_and_for_none_that_was_real() {
    let stub = |url: &str| StubService {
        name: "stub".into(),
        stands_in_for: url.into(),
        command: Vec::new(),
        settings: Default::default(),
    };
    // Each start has one service, whose address is one setting, with a stub or without.
    let is_allowed = |starts: &[(&str, &str, bool)]| {
        let mut past = Past::default();
        starts.iter().all(|&(service, url, is_stubbed)| {
            let text = format!(
                r#"setting {url}: Text service {service}() = POST "{{{url}}}/a" {{ retry for 1 day answer 200 sent: {{}} }}"#
            );
            let (program, stubs) = (becalm_resolve::resolve(&text).unwrap(), is_stubbed.then(|| stub(url)));
            let Ok(Providers { stand_ins, real }) = past.providers_with(&program, stubs.iter()) else { return false };
            past.record = Some(Record { stand_ins, real: Some(real), ..Record::default() });
            true
        })
    };
    let (real, stubbed, other) = (("pay", "bank", false), ("pay", "bank", true), ("mail", "post", true));
    assert!(is_allowed(&[real, other]) && is_allowed(&[stubbed, other, stubbed]) && is_allowed(&[stubbed, real]));
    assert!(!is_allowed(&[real, stubbed]) && !is_allowed(&[stubbed, real, other, stubbed]));
    assert!(!is_allowed(&[real, ("charge", "bank", true)]) && !is_allowed(&[real, ("pay", "till", true)]));
}
