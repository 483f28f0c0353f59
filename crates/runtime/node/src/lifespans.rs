//! How soon, and by what, the keys of each state can end.
//!
//! Every version that the node carries counts, since other nodes may be serving any of them.

use crate::{Expiring, Micros, Program, RoleId, SECOND, TableId};

#[derive(Default)]
pub struct Lifespans {
    all: Vec<(TableId, Lifespan)>,
    /// Each state that a role's `erase` reaches in one version, and spares in another.
    pub made_erasable: Vec<(TableId, RoleId)>,
}

#[derive(Clone, Copy)]
pub struct Lifespan {
    /// No key expires sooner than this after its last new fact.
    pub shortest: Micros,
    /// The role at which keys can be erased, at any age.
    pub erased_at: Option<RoleId>,
}

impl Lifespans {
    /// `settings` are those of each version.
    pub fn new(program: &Program, settings: &[Vec<String>]) -> Lifespans {
        let lifetimes = || program.versions().flat_map(|it| it.schema.lifetimes);
        let erases = |role| lifetimes().any(|it| it.of == Expiring::ErasedBytes(role));
        let mut all = Vec::new();
        for (version, settings) in program.versions().zip(settings) {
            for lifetime in version.schema.lifetimes {
                let Some(table) = lifetime.of.table() else { continue };
                let is_erasable = lifetime.of == Expiring::IdleKeys(table) && erases(lifetime.role);
                let shortest = (lifetime.seconds)(settings) * SECOND;
                all.push((table, Lifespan { shortest, erased_at: is_erasable.then_some(lifetime.role) }));
            }
        }
        let is_spared = |&(table, role): &(TableId, RoleId)| {
            program.versions().map(|it| it.schema).any(|schema| {
                let has = |of| schema.lifetimes.iter().any(|it| it.of == of && it.role == role);
                schema.table(table).is_some() && has(Expiring::ErasedBytes(role)) && !has(Expiring::IdleKeys(table))
            })
        };
        let made_erasable = all.iter().filter_map(|it| Some((it.0, it.1.erased_at?))).filter(is_spared).collect();
        Lifespans { all, made_erasable }
    }

    /// `None` if the state's keys are kept for ever.
    pub fn of(&self, table: TableId) -> Option<Lifespan> {
        let all = self.all.iter().filter(|it| it.0 == table).map(|it| it.1);
        all.reduce(|a, b| Lifespan { shortest: a.shortest.min(b.shortest), erased_at: a.erased_at.or(b.erased_at) })
    }

    pub fn is_erasable(&self, table: TableId) -> bool {
        self.of(table).is_some_and(|it| it.erased_at.is_some())
    }
}
