//! How long a program keeps its keys and answers.

use crate::{Micros, Program, RoleId, SECOND, Settings, StepId, TableId, Version};

/// One duration that the program declares.
#[derive(Debug)]
pub struct Lifetime {
    pub of: Expiring,
    /// The role whose groups keep these things, or decide the seals and the expiry of these keys.
    pub role: RoleId,
    pub seconds: fn(&Settings) -> u64,
    /// The index of the setting that `seconds` reads, if any.
    pub setting: Option<usize>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Expiring {
    /// A lattice's open keys, or ordered values, from their last change.
    IdleKeys(TableId),
    SealedKeys(TableId),
    /// The answers of the `once` at this step.
    Answers(StepId),
}

/// The lifetimes of one version of a program, under its settings.
#[derive(Clone, Default)]
pub struct Lifetimes(Vec<(&'static Lifetime, Micros)>);

impl Lifetimes {
    /// Those of the version that is `served`, or else of the newest. `settings` are those of each version.
    pub fn new(program: &Program, served: Option<Version>, settings: &[Vec<String>]) -> Lifetimes {
        let mut versions = program.versions().zip(settings);
        let found = versions.find(|(it, _)| served.is_none_or(|version| version == it.schema.version));
        let (program, settings) = found.expect("the program carries the version that is served");
        Lifetimes(program.schema.lifetimes.iter().map(|it| (it, (it.seconds)(settings) * SECOND)).collect())
    }

    /// How long these things are kept, unless that is for ever.
    pub fn of(&self, things: Expiring) -> Option<Micros> {
        self.iter().find(|(lifetime, _)| lifetime.of == things).map(|(_, duration)| duration)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&'static Lifetime, Micros)> {
        self.0.iter().copied()
    }
}

impl Expiring {
    pub fn table(self) -> Option<TableId> {
        match self {
            Expiring::IdleKeys(table) | Expiring::SealedKeys(table) => Some(table),
            Expiring::Answers(_) => None,
        }
    }
}
