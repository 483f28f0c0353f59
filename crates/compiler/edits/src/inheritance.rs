//! Finds an identity that takes over the constants of another, as when the channels 1 and 2 become 0 and 1.
//!
//! Two owners, such as two requests or two arms, may each number their own increments. If one loses an identity and the other
//! gains it, then either the merge has moved and still counts the same things, or the second now meets what the first has stored.
//! It is taken to have moved only if the first gains no identity in its place, and the second loses none.

use crate::identities::Identity;

/// The identities that one owner has in one counter.
pub struct Owner<'o, 'a> {
    pub before: Vec<&'o Identity<'a>>,
    pub after: Vec<&'o Identity<'a>>,
}

impl Owner<'_, '_> {
    fn has_gained(&self) -> bool {
        has_another(&self.after, &self.before)
    }

    fn has_lost(&self) -> bool {
        has_another(&self.before, &self.after)
    }
}

fn has_another(these: &[&Identity], those: &[&Identity]) -> bool {
    these.iter().any(|own| !those.iter().any(|it| it.has_constants == own.has_constants && it.can_equal(own)))
}

/// Whether `new` can meet what was stored under `old`. A text with a constant of its own is taken to stay clear of a plain one.
pub fn can_meet(old: &Identity, new: &Identity) -> bool {
    (old.has_constants || !new.has_constants) && old.can_equal(new)
}

/// Whether the `giver`'s identity `old` has gone to the `taker`, as `new`, though no version lets the two make one increment.
pub fn is_taken_over((giver, old): (&Owner, &Identity), (taker, new): (&Owner, &Identity)) -> bool {
    !giver.after.iter().any(|it| it.can_equal(new) && (old.has_constants || !it.has_constants))
        && !taker.before.iter().any(|it| it.can_equal(old))
        && (giver.has_gained() || taker.has_lost())
}
