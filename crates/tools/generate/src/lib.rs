//! Random programs, as source text, so that the compiler is tested on more than what its authors thought of.
//!
//! They are well typed, monotone where unmarked and free of leaked holds *by construction*: this crate never asks the
//! checker, so a program that is rejected is a bug in one of the two. They are otherwise nonsense, with names that are
//! hard on a code generator and with so few keys and values that requests collide.

mod additions;
mod coverage;
mod deadlines;
mod declarations;
mod early;
mod edit;
mod expr;
mod flow;
mod growth;
mod items;
mod lifetimes;
mod live;
mod names;
mod ordered;
mod pages;
mod shared;
mod time;
mod tokens;
pub mod tree;
mod types;
mod webhooks;

use becalm_ir::{Lattice, RoleId, StateId, Type};

pub use additions::{with_a_lifetime_and_arms, with_a_receipt, with_rules_on_a_record};
pub use coverage::Coverage;
pub use deadlines::with_deadlines;
pub use declarations::edit_a_declaration;
pub use early::with_early_answers;
pub use edit::{Edit, edit};
pub use lifetimes::{with_an_erasure, with_lifetimes};
pub use live::with_live_requests;
pub use pages::with_pages;
pub use shared::with_flows;
pub use time::with_time;
pub use tokens::with_tokens;
pub use webhooks::with_webhooks;

/// The same seed always gives the same program. Every setting but a secret has a default.
pub fn generate(seed: u64) -> String {
    let mut generator = Generator { dice: Dice(fastrand::Rng::with_seed(seed)), ..Generator::default() };
    generator.text = format!("// Random program {seed}.\n");
    generator.program();
    generator.text
}

/// What has been declared so far, and what is in scope.
#[derive(Default)]
struct Generator {
    dice: Dice,
    text: String,
    names: names::Names,
    enums: Vec<becalm_ir::Enum>,
    /// The few types that most values have, so that a variable or function of the wanted type is often at hand.
    palette: Vec<Type>,
    aliases: Vec<(String, Type)>,
    secret: Option<String>,
    roles: Vec<Role>,
    states: Vec<State>,
    /// The watched state and the target of each rule.
    feeds: Vec<(StateId, StateId)>,
    functions: Vec<Signature>,
    services: Vec<Service>,
    /// Settings, and variables whose values will not change.
    fixed: Vec<(String, Type)>,
    /// How many of those may not be used: the settings, where a retry must do just what its first try did.
    hidden: usize,
    /// Variables that hold a lattice as it was read, which must be used monotonically.
    growing: Vec<(String, Lattice)>,
    in_rule: bool,
    /// Inside a recursive rule, which reaches a fixpoint only if it computes no new values.
    recursive: bool,
    /// Whether the request that is being written has a `once` on some path, or counts something after a race.
    has_effect: bool,
}

#[derive(Clone)]
struct Role {
    name: String,
    key: Type,
    /// The key of whatever is `global` at this role, if anything may be.
    constant: Option<&'static str>,
}

#[derive(Clone)]
struct State {
    name: String,
    role: RoleId,
    kind: Kind,
}

#[derive(Clone)]
enum Kind {
    Lattice { lattice: Lattice, limited: bool, seal: Option<Seal> },
    Bounded,
    Ordered(Type),
}

#[derive(Clone)]
struct Seal {
    note: Type,
    /// All seals of one state must be decided in one place.
    once_place: OncePlace,
}

/// Where a `once` is.
#[derive(Clone, Copy, PartialEq, Eq)]
struct OncePlace {
    role: RoleId,
    global: bool,
}

#[derive(Clone)]
struct Signature {
    name: String,
    params: Vec<Type>,
    result: Type,
}

#[derive(Clone)]
struct Service {
    signature: Signature,
    other_answers: Vec<(String, Type)>,
}

struct Dice(fastrand::Rng);

impl Default for Dice {
    fn default() -> Dice {
        Dice(fastrand::Rng::with_seed(0))
    }
}

impl Dice {
    fn below(&mut self, bound: usize) -> usize {
        self.0.u32(..bound as u32) as usize
    }

    fn between(&mut self, least: usize, most: usize) -> usize {
        least + self.below(most - least + 1)
    }

    fn percent(&mut self, chance: usize) -> bool {
        self.below(100) < chance
    }

    fn pick<T: Clone>(&mut self, choices: &[T]) -> T {
        choices[self.below(choices.len())].clone()
    }

    fn among<T>(&mut self, choices: impl IntoIterator<Item = T>) -> Option<T> {
        let mut choices: Vec<T> = choices.into_iter().collect();
        (!choices.is_empty()).then(|| choices.swap_remove(self.below(choices.len())))
    }
}

impl Generator {
    /// The variables that `inside` binds are out of scope afterwards.
    fn scoped<T>(&mut self, inside: impl FnOnce(&mut Self) -> T) -> T {
        let (fixed, growing, hidden) = (self.fixed.len(), self.growing.len(), self.hidden);
        let result = inside(self);
        self.hidden = hidden;
        self.fixed.truncate(fixed);
        self.growing.truncate(growing);
        result
    }

    /// A new variable, in scope from now on.
    fn bind(&mut self, ty: &Type) -> String {
        let name = self.local_name();
        self.fixed.push((name.clone(), ty.clone()));
        name
    }

    fn several<T>(&mut self, least: usize, most: usize, mut one: impl FnMut(&mut Self) -> T) -> Vec<T> {
        (0..self.dice.between(least, most)).map(|_| one(self)).collect()
    }

    fn state_where(&mut self, fits: impl Fn(&Self, StateId) -> bool) -> Option<StateId> {
        let fitting: Vec<_> = (0..self.states.len()).filter(|&state| fits(self, state)).collect();
        self.dice.among(fitting)
    }

    /// Whether a fact in `from` can change `to`, by being there or through rules.
    fn reaches(&self, from: StateId, to: StateId) -> bool {
        let mut reached = vec![from];
        while let Some(&(_, next)) = self.feeds.iter().find(|(a, b)| reached.contains(a) && !reached.contains(b)) {
            reached.push(next);
        }
        reached.contains(&to)
    }
}

impl State {
    fn lattice(&self) -> Option<&Lattice> {
        if let Kind::Lattice { lattice, .. } = &self.kind { Some(lattice) } else { None }
    }

    fn seal(&self) -> Option<&Seal> {
        if let Kind::Lattice { seal, .. } = &self.kind { seal.as_ref() } else { None }
    }

    /// Whether a merge into it may be an increment to a counter.
    fn counts(&self) -> bool {
        fn counts(lattice: &Lattice) -> bool {
            match lattice {
                Lattice::Map(_, value) => counts(value),
                Lattice::Record(fields) => fields.iter().any(|(_, field)| counts(field)),
                leaf => *leaf == Lattice::Counter,
            }
        }
        self.lattice().is_none_or(counts)
    }

    fn is_limited(&self) -> bool {
        matches!(self.kind, Kind::Lattice { limited: true, .. })
    }
}
