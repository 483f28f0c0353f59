//! How long a program keeps its keys and answers.

use crate::{Micros, Program, RoleId, SECOND, Schema, Settings, StepId, TableId, Version};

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
    /// What is left in the nodes' files of a key that was erased at this role. Unlike the others, it may go sooner.
    ErasedBytes(RoleId),
}

/// The lifetimes of one version of a program, under its settings.
#[derive(Clone, Default)]
pub struct Lifetimes {
    durations: Vec<(&'static Lifetime, Micros)>,
    /// The role of each `once` that this node has in any version.
    onces: Vec<(StepId, RoleId)>,
}

impl Lifetimes {
    /// Those of the version that is `served`, or else of the newest. `settings` are those of each version.
    pub fn new(program: &Program, served: Option<Version>, settings: &[Vec<String>]) -> Lifetimes {
        let onces = program.onces().collect();
        let mut versions = program.versions().zip(settings);
        let found = versions.find(|(it, _)| served.is_none_or(|version| version == it.schema.version));
        let (program, settings) = found.expect("the program carries the version that is served");
        let durations = program.schema.lifetimes.iter().map(|it| (it, (it.seconds)(settings) * SECOND)).collect();
        Lifetimes { durations, onces }
    }

    /// How long these things are kept, unless that is for ever.
    pub fn of(&self, things: Expiring) -> Option<Micros> {
        self.iter().find(|(lifetime, _)| lifetime.of == things).map(|(_, duration)| duration)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&'static Lifetime, Micros)> {
        self.durations.iter().copied()
    }

    pub(crate) fn role_of_once(&self, step: StepId) -> Option<RoleId> {
        self.onces.iter().find(|it| it.0 == step).map(|it| it.1)
    }

    /// The roles at which keys are erased, each with the time within which their bytes must go.
    pub(crate) fn erasures(&self) -> impl Iterator<Item = (RoleId, Micros)> {
        self.iter().filter(|it| matches!(it.0.of, Expiring::ErasedBytes(_))).map(|(it, within)| (it.role, within))
    }

    /// How soon erased bytes must leave the files of a node that `hosts` some roles, if it can have any.
    pub fn erased_within(&self, schema: &Schema, hosts: impl Fn(RoleId) -> bool) -> Option<Micros> {
        let has_a_state_of = |role| {
            let mut decided = self.iter().map(|it| it.0).filter(|it| it.role == role);
            decided
                .any(|it| matches!(it.of, Expiring::IdleKeys(id) if schema.table(id).is_some_and(|it| hosts(it.role))))
        };
        self.erasures().filter(|it| hosts(it.0) || has_a_state_of(it.0)).map(|it| it.1).min()
    }
}

impl Expiring {
    pub fn table(self) -> Option<TableId> {
        match self {
            Expiring::IdleKeys(table) | Expiring::SealedKeys(table) => Some(table),
            Expiring::Answers(_) | Expiring::ErasedBytes(_) => None,
        }
    }
}
