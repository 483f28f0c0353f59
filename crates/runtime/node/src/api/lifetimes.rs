//! How long a program keeps its keys and answers.

pub use crate::stored::Expiring;
use crate::{Micros, Program, Restraints, RoleId, SECOND, Settings, StepId, TableId, Version};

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

/// The lifetimes that are in force on a node.
#[derive(Clone, Default)]
pub struct Lifetimes {
    durations: Vec<Duration>,
    /// The role of each `once` that this node has in any version.
    onces: Vec<(StepId, RoleId)>,
    /// Each role that can have erased bytes under any version, with the role that erases them.
    purged: Vec<(RoleId, RoleId)>,
    /// The states to whose open keys some node has given a lifetime, by the cluster's guards.
    expiring_elsewhere: Vec<TableId>,
}

#[derive(Clone, Copy)]
struct Duration {
    lifetime: &'static Lifetime,
    /// What this node's program and settings say.
    own: Micros,
    /// That, or what the cluster has promised if that is safer.
    in_force: Micros,
}

impl Lifetimes {
    /// Those of the version that is `served`, or else of the newest. `settings` are those of each version.
    ///
    /// What the other versions have left to do stays in force: their erasures, and the lifetimes of answers that the served
    /// one does not give. A program's clauses keep each `erase`, so every build that can use the data carries one.
    pub fn new(program: &Program, served: Option<Version>, settings: &[Vec<String>]) -> Lifetimes {
        let served = program.versions().find(|it| served.is_none_or(|version| version == it.schema.version));
        let served = served.expect("the program carries the version that is served");
        let mut all = Lifetimes { onces: program.onces().collect(), ..Lifetimes::default() };
        for (version, settings) in program.versions().zip(settings) {
            for lifetime in version.schema.lifetimes {
                let duration = (lifetime.seconds)(settings) * SECOND;
                let outlasts_its_version = match lifetime.of {
                    Expiring::ErasedBytes(role) => {
                        all.purged.extend(roles_erased_by(version, role).map(|it| (it, role)));
                        true
                    }
                    Expiring::Answers(step) => {
                        let has_it = |it: &&Program| Program { earlier: &[], ..**it }.onces().any(|it| it.0 == step);
                        !has_it(&served) && program.versions().find(has_it).is_some_and(|it| std::ptr::eq(it, version))
                    }
                    Expiring::IdleKeys(_) | Expiring::SealedKeys(_) => false,
                };
                if outlasts_its_version || std::ptr::eq(version, served) {
                    all.durations.push(Duration { lifetime, own: duration, in_force: duration });
                }
            }
        }
        all
    }

    /// Gives each lifetime the safer of its own duration and the promised one. What has no lifetime here gets none.
    pub(crate) fn restrain(&mut self, restraints: &Restraints) {
        let promised =
            restraints.durations.iter().filter(|it| matches!(it.0, Expiring::IdleKeys(_)) && it.1 < Micros::MAX);
        self.expiring_elsewhere = promised.filter_map(|it| it.0.table()).collect();
        for Duration { lifetime, own, in_force } in &mut self.durations {
            let promised = restraints.durations.iter().find(|it| it.0 == lifetime.of).map_or(*own, |it| it.1);
            *in_force = match lifetime.of {
                Expiring::ErasedBytes(_) => promised.min(*own),
                _ if restraints.keeps_everything => Micros::MAX,
                _ => promised.max(*own),
            };
        }
    }

    /// The least that any of these durations may come to while the node runs, by which its sweeps are paced.
    pub(crate) fn shortest(&self, counts: impl Fn(&Lifetime) -> bool) -> Option<Micros> {
        self.durations.iter().filter(|it| counts(it.lifetime)).map(|it| it.own.min(it.in_force)).min()
    }

    /// How long these things are kept, unless this node's program gives them no lifetime.
    pub fn of(&self, things: Expiring) -> Option<Micros> {
        self.iter().find(|(lifetime, _)| lifetime.of == things).map(|(_, duration)| duration)
    }

    /// Whether this node or another has served a version in which the open keys of this state expire.
    pub(crate) fn has_been_served(&self, table: TableId) -> bool {
        self.of(Expiring::IdleKeys(table)).is_some() || self.expiring_elsewhere.contains(&table)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&'static Lifetime, Micros)> {
        self.durations.iter().map(|it| (it.lifetime, it.in_force))
    }

    pub(crate) fn role_of_once(&self, step: StepId) -> Option<RoleId> {
        self.onces.iter().find(|it| it.0 == step).map(|it| it.1)
    }

    /// The roles at which keys are erased, each with the time within which their bytes must go.
    pub(crate) fn erasures(&self) -> impl Iterator<Item = (RoleId, Micros)> {
        self.iter().filter(|it| matches!(it.0.of, Expiring::ErasedBytes(_))).map(|(it, within)| (it.role, within))
    }

    /// How soon erased bytes must leave the files of a node that `hosts` some roles, if it can have any.
    pub fn erased_within(&self, hosts: impl Fn(RoleId) -> bool) -> Option<Micros> {
        let reaches_here = |eraser| self.purged.iter().any(|&(role, by)| by == eraser && hosts(role));
        self.erasures().filter(|&(eraser, _)| reaches_here(eraser)).map(|(_, within)| within).min()
    }
}

/// The roles of the states that an `erase` covers, and each role with Raft groups. A workflow's journal has what it has read,
/// and its request may have been retired since, but a role never loses its groups.
fn roles_erased_by(program: &Program, role: RoleId) -> impl Iterator<Item = RoleId> {
    let decided = program.schema.lifetimes.iter().filter(move |it| it.role == role);
    let tables =
        decided.filter_map(|it| if let Expiring::IdleKeys(id) = it.of { program.schema.table(id) } else { None });
    let coordinated = (0..).zip(program.schema.roles).filter(|(_, it)| it.coordinated).map(|(id, _)| id);
    tables.map(|table| table.role).chain(coordinated)
}

impl Expiring {
    pub fn table(self) -> Option<TableId> {
        match self {
            Expiring::IdleKeys(table) | Expiring::SealedKeys(table) => Some(table),
            Expiring::Answers(_) | Expiring::ErasedBytes(_) => None,
        }
    }
}
