//! The code and the settings that a process is started with.

use std::collections::{BTreeMap, BTreeSet};

use becalm_interpret::Value;
use becalm_ir::{self as ir, Type};
use becalm_node::{Program, base_of};

use crate::values::{nth_int, nth_text};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Release {
    /// Which edit is going out, counted from 0.
    pub edit: usize,
    pub build: Build,
    /// Whether the cluster file has a gateway serve the edited version. It always names one that the build has.
    pub serves_edited: bool,
    pub changed_settings: bool,
}

/// Which versions of the program a binary has.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Build {
    First,
    /// The edited version, and all before it.
    Both,
    Edited,
}

impl Release {
    pub const FIRST: Release = Release { edit: 0, build: Build::First, serves_edited: false, changed_settings: false };

    /// The version that is served, counted from 0.
    pub fn served(self) -> usize {
        self.edit + usize::from(self.serves_edited)
    }

    /// An edit's way out: every node carries both versions, then the new one is served, and at last the old one is
    /// dropped by some later build.
    pub fn stages(edit: usize, changed_settings: bool) -> [Release; 4] {
        let stage = |build, serves_edited| Release { edit, build, serves_edited, changed_settings };
        [Release::FIRST, stage(Build::Both, false), stage(Build::Both, true), stage(Build::Edited, true)]
    }
}

/// The first values of a program's settings and the changed ones, each as text and as values. A cluster file has one
/// value for each name, so a setting that the `first` version has too takes its values from there.
pub fn settings(program: &ir::Program, first: &ir::Program) -> [(Vec<String>, Vec<Value>); 2] {
    let declared = |(id, own): (usize, &ir::Setting)| {
        let shared = first.settings.iter().position(|it| it.name == own.name && it.ty == own.ty);
        shared.map_or((program, id), |id| (first, id))
    };
    let all = || program.settings.iter().enumerate().map(declared);
    let unchanged = all().map(|(program, id)| setting(program, id)).collect();
    let changed = all().map(|(program, id)| changed_setting(program, id)).collect();
    [unchanged, changed].map(|texts: Vec<String>| {
        let names = program.settings.iter().map(|setting| setting.name.clone());
        let given: Vec<_> = names.zip(texts.iter().cloned()).collect();
        (texts, becalm_interpret::settings(program, &given).expect("each setting has a value of its type"))
    })
}

/// A node's settings. A bare key is withheld from a second address, so a key that has several is written with all of
/// them, as an operator must write it.
pub fn with_bound_secrets(
    program: &Program,
    release: Release,
    settings_of: impl Fn(Release) -> Vec<Vec<String>>,
) -> Vec<Vec<String>> {
    let mut addresses = BTreeMap::<_, BTreeSet<_>>::new();
    let both = [false, true].map(|changed_settings| settings_of(Release { changed_settings, ..release }));
    for (version, values) in both.iter().flat_map(|settings| program.versions().zip(settings)) {
        for service in version.schema.services {
            let Some((secret, url)) = service.secret.and_then(|it| Some((it, (service.address)(values)?))) else {
                continue;
            };
            let base = base_of(&url, service.settings.iter().map(|&index| values[index].as_str()));
            addresses.entry(version.schema.settings[secret].name).or_default().insert(format!("address={base} "));
        }
    }
    let mut settings = settings_of(release);
    for (version, values) in program.versions().zip(&mut settings) {
        for (setting, value) in version.schema.settings.iter().zip(values) {
            if let Some(addresses) = addresses.get(setting.name).filter(|it| it.len() > 1) {
                *value = format!("{}key={value}", String::from_iter(addresses.iter().cloned()));
            }
        }
    }
    settings
}

fn setting(program: &ir::Program, id: ir::SettingId) -> String {
    let setting = &program.settings[id];
    setting.default.clone().or(crate::tokens::key_set(program, id)).unwrap_or_else(|| match setting.ty {
        Type::Int(range) => range.map_or(3, |(least, most)| 3.clamp(least, most)).to_string(),
        Type::Bool => "true".to_owned(),
        Type::Text(Some(ref rule)) => nth_text(0, Some(rule)),
        _ => format!("http://{}.test", setting.name),
    })
}

/// Secrets stay as they are, since clients would have to learn the new ones. So does whatever is read outside any one
/// event, as by a rule: there is no saying which value that should see.
fn changed_setting(program: &ir::Program, id: ir::SettingId) -> String {
    let answers: Vec<_> = program.services.iter().map(|service| &service.answers).collect();
    let outside_events = format!("{:?}", (&program.rules, &program.states, &program.functions, answers));
    let first = setting(program, id);
    match &program.settings[id].ty {
        _ if outside_events.contains(&format!("{:?}", ir::ExprKind::Setting(id))) => first,
        _ if program.lifetimes().any(|it| matches!(it.count, ir::Count::Setting(used) if used == id)) => first,
        Type::Int(range) => {
            let range = range.unwrap_or((i64::MIN, i64::MAX));
            let mut others = [1, 0].into_iter().map(|index| nth_int(index, range).to_string());
            others.find(|other| *other != first).unwrap_or(first)
        }
        Type::Bool => (first != "true").to_string(),
        Type::Text(Some(rule)) => nth_text(1, Some(rule)),
        Type::Text(None) => format!("{first}.changed"),
        _ => first,
    }
}
