//! The direction in which one thing can move as more facts arrive.

use becalm_ir::{Span, VarId};

/// Compares a value computed now with the same value computed from later, and so larger, lattices.
///
/// Each variant but `Fixed` remembers the name of a read that makes it move, so that an error can point there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Monotonicity {
    Fixed,
    /// Now ≤ later.
    Rises(VarId),
    /// Now ≥ later, because it is a minimum: for a minimum, that is growth.
    Tightens(VarId),
    /// Now ≥ later, because something that grows was turned upside down.
    Falls(Loss),
    /// Nothing is known.
    Unstable(Loss),
}

/// Where and why a value stopped being monotone.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Loss {
    pub origin: VarId,
    pub cause: Option<(Span, &'static str)>,
}

impl Monotonicity {
    pub fn origin(self) -> Option<VarId> {
        match self {
            Monotonicity::Fixed => None,
            Monotonicity::Rises(origin) | Monotonicity::Tightens(origin) => Some(origin),
            Monotonicity::Falls(loss) | Monotonicity::Unstable(loss) => Some(loss.origin),
        }
    }

    pub fn loss(self) -> Option<Loss> {
        match self {
            Monotonicity::Falls(loss) | Monotonicity::Unstable(loss) => Some(loss),
            _ => None,
        }
    }

    /// The least monotonicity that allows both.
    pub(crate) fn join(self, other: Monotonicity) -> Monotonicity {
        use Monotonicity::*;
        match (self, other) {
            (Fixed, monotonicity) | (monotonicity, Fixed) => monotonicity,
            (Unstable(loss), _) | (_, Unstable(loss)) => Unstable(loss),
            (Rises(_), Rises(_)) | (Tightens(_), Tightens(_)) => self,
            (Falls(loss), Rises(_)) | (Rises(_), Falls(loss)) => Unstable(loss),
            (Falls(loss), _) | (_, Falls(loss)) => Falls(loss),
            (Tightens(origin), Rises(_)) | (Rises(_), Tightens(origin)) => Unstable(Loss { origin, cause: None }),
        }
    }

    /// The monotonicity of the value upside down.
    pub(crate) fn flip(self, at: Span, why: &'static str) -> Monotonicity {
        match self {
            Monotonicity::Fixed | Monotonicity::Unstable(_) => self,
            Monotonicity::Rises(origin) => Monotonicity::Falls(Loss { origin, cause: Some((at, why)) }),
            Monotonicity::Tightens(origin) | Monotonicity::Falls(Loss { origin, .. }) => Monotonicity::Rises(origin),
        }
    }

    /// The monotonicity of an arbitrary function of the value.
    pub(crate) fn scramble(self, at: Span, why: &'static str) -> Monotonicity {
        match (self, self.origin()) {
            (Monotonicity::Unstable(_), _) | (_, None) => self,
            (_, Some(origin)) => Monotonicity::Unstable(Loss { origin, cause: Some((at, why)) }),
        }
    }

    /// The monotonicity as that of a test. A test that turns false has lost something, even if a minimum is behind it.
    pub(crate) fn tested(self, at: Span) -> Monotonicity {
        match self {
            Monotonicity::Tightens(origin) => {
                Monotonicity::Falls(Loss { origin, cause: Some((at, "this can turn false as the minimum falls")) })
            }
            _ => self,
        }
    }
}
