//! Digests of options and enums, and what is known of their variants.

use becalm_ir::{Expr, Pattern, Type};

use super::{Meanings, SOME, node, text};

impl Meanings<'_> {
    pub(super) fn variant(&mut self, ty: &Type, index: usize, payload: Option<&Expr>) -> u64 {
        let payload = payload.map(|it| self.expr(it));
        // An option's variant is stored as a `Bool`, and an enum's as an `Int`.
        let label = if self.is_exact && matches!(ty, Type::Enum(_)) { "variant of an enum" } else { "variant" };
        let digest = node(label, [index as u64, node("", payload)]);
        if self.simplifies { self.note_variant(digest, index, payload) } else { digest }
    }

    pub fn some(&mut self, payload: u64) -> u64 {
        self.note_variant(node("variant", [1, node("", [payload])]), 1, Some(payload))
    }

    fn note_variant(&mut self, digest: u64, index: usize, payload: Option<u64>) -> u64 {
        self.known.variants.insert(digest, index);
        self.parts.extend(payload.map(|payload| ((digest, text(SOME)), payload)));
        self.known.draws_on(digest, payload)
    }

    pub(super) fn known_variant(&self, value: u64) -> Option<usize> {
        self.known.variants.get(&value).copied().filter(|_| self.simplifies)
    }
}

pub(super) fn fits(pattern: &Pattern, variant: usize) -> bool {
    !matches!(pattern, Pattern::Variant(other, _) if *other != variant)
}
