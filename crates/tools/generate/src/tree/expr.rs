//! The expressions of a [`Tree`](super::Tree).

use Ty::*;

use super::{Change, Writer, mix, one_of};

#[derive(Clone, Copy, PartialEq)]
pub enum Ty {
    Int,
    Bool,
    Text,
    Kind,
    Maybe,
    MaybeKind,
    Ints,
    IntSet,
    Rec,
    MaybeRec,
    Recs,
    Tally,
    /// `Option<{}>`.
    Mark,
}

/// The values that an expression may use, each with its type and how likely it is to be chosen.
pub type Scope = Vec<(Ty, String, u64)>;

/// The letter of each type, in the order of [`FORMS`].
const LETTERS: &str = "IBTKOJLSRPQMU";

/// Each way to make a value. `$T` is an operand of a type, and `@T` binds a variable for the next operand. A form that begins
/// with `<$T>` has that operand at its `#`, and its variable is in scope for all the others. `key%` names a map's key.
const FORMS: &[(Ty, &[&str])] = &[
    (
        Int,
        &[
            "($I + $I)",
            "($I - $I)",
            "($I * $I)",
            "($I / $I)",
            "($I % $I)",
            "(-$I)",
            "($O ?? $I)",
            "count($L)",
            "sum($L)",
            "count($S)",
            "sum($S)",
            "count($Q)",
            "$R.a",
            "$R.b",
            "count($T)",
            "twice($I)",
            "pick($B, $I, $I)",
            "total($L, $I)",
            "weigh($K)",
            "count($M)",
            "(match $O { some(@I) => $I, none => $I })",
            "(match $P { some(@R) => $I, _ => $I })",
            "sum(values($M))",
            "(match $K { one => $I, big(@I) => $I, _ => $I })",
            "(match $K { two => $I, _ => $I })",
            "(match $J { some(@K) => $I, none => $I })",
        ],
    ),
    (
        Bool,
        &[
            "($I < $I)",
            "($I == $I)",
            "($I != $I)",
            "($I >= $I)",
            "($I > $I)",
            "($I <= $I)",
            "($B and $B)",
            "($B or $B)",
            "(not $B)",
            "($K == $K)",
            "($K != $K)",
            "($K < $K)",
            "($O == none)",
            "($O == $O)",
            "($O < $O)",
            "($J == $J)",
            "($J != none)",
            "($I in $L)",
            "($I in $S)",
            "($R == $R)",
            "($R < $R)",
            "($P == $P)",
            "($P == none)",
            "($U == none)",
            "($U != none)",
            "($T == $T)",
            "($R in $Q)",
            "($B == $B)",
            "($L == $L)",
            "($Q == $Q)",
            "($T in $M)",
            "($U == $U)",
        ],
    ),
    (Text, &["lower($T)", "spell($I)", "join([$T, $T], \"\")"]),
    (Kind, &["big($I)", "big(1)", "($J ?? $K)"]),
    (Maybe, &["some($I)", "max($L)", "min($S)", "get($L, $I)", "get($M, $T)", "third($R)", "parse_int($T)"]),
    (MaybeKind, &["some($K)"]),
    (
        Ints,
        &[
            "[$I]",
            "[$I, $I]",
            "<$L>[$I for @I in #]",
            "<$S>[$I for @I in #]",
            "<$O>[$I for @I in #]",
            "<$Q>[$I for @R in #]",
            "<$L>[$I for @I in # if $B]",
            "<$P>[$I for @R in #]",
            "<$M>[$I for key%, @I in #]",
            "sorted($S)",
            "concat($L, $L)",
            "tail($L, $I)",
            "values($M)",
        ],
    ),
    (IntSet, &["set($L)"]),
    (Rec, &["make($I, $I)", "($P ?? $R)", "{ ..$R, a: $I }"]),
    (MaybeRec, &["some($R)", "max($Q)", "min($Q)"]),
    (Recs, &["[$R]", "<$L>[$R for @I in #]", "<$Q>[$R for @R in # if $B]", "sorted($Q)"]),
    (Tally, &["put($M, $T, $I)"]),
    (Mark, &[]),
];

/// These fit any type, which is written `*`.
const ANY: &[&str] = &["(if $B then $* else $*)", "<$I>(let @I = #; $*)", "<$L>(let @L = #; $*)"];

/// The type of the letter that begins a text. `*` stands for the form's `own`.
fn type_at(text: &str, own: Ty) -> Ty {
    LETTERS.find(&text[..1]).map_or(own, |index| FORMS[index].0)
}

impl Writer<'_> {
    pub(super) fn expr(&mut self, ty: Ty, seed: u64, scope: &Scope, depth: u32) -> String {
        let (own, children) = self.visit(seed);
        let plain = self.node(ty, own, children, scope, if self.pruned.contains(&seed) { 0 } else { depth });
        let Some(&Change::Wrap(other)) = self.changes.get(&seed) else { return plain };
        self.node(ty, other, other, &[&scope[..], &[(ty, plain, 12)]].concat(), 2)
    }

    fn node(&mut self, ty: Ty, own: u64, children: u64, scope: &Scope, depth: u32) -> String {
        if depth == 0 || mix(own, 1).is_multiple_of(4) {
            // Each value draws for itself, so that the choice stays when the scope changes.
            let draw = |(_, name, weight): &&(Ty, String, u64)| {
                let seed = name.bytes().fold(own, |seed, byte| mix(seed, byte.into()));
                (0..*weight).map(|it| mix(seed, it)).max()
            };
            return scope.iter().filter(|it| it.0 == ty).max_by_key(draw).expect("each type has a value").1.clone();
        }
        let forms = FORMS[ty as usize].1;
        let form = one_of(own, if forms.is_empty() || mix(own, 2).is_multiple_of(5) { ANY } else { forms });
        self.fill(form, ty, children, scope, depth - 1)
    }

    /// Writes a form of this type.
    pub(super) fn fill(&mut self, mut form: &str, ty: Ty, seed: u64, scope: &Scope, depth: u32) -> String {
        let (mut text, mut inner, name) = (String::new(), scope.clone(), format!("v{}", seed % 100_000));
        let source = form.strip_prefix("<$").map(|rest| {
            form = &rest[2..];
            inner.push((type_at(form.split_once('@').expect("it binds a variable").1, ty), name.clone(), 4));
            self.expr(type_at(rest, ty), mix(seed, 50), scope, depth)
        });
        let (outer, mut operands) = (inner.len(), 0);
        while let Some(at) = form.find(['$', '@', '#']) {
            let (sign, rest) = (&form[at..=at], &form[at + 1..]);
            text += &form[..at].replace("key%", &format!("key{name}"));
            form = if sign == "#" { rest } else { &rest[1..] };
            match sign {
                "$" => {
                    operands += 1;
                    text += &self.expr(type_at(rest, ty), mix(seed, 10 + operands), &inner, depth);
                    inner.truncate(outer);
                }
                "@" => {
                    inner.extend(source.is_none().then(|| (type_at(rest, ty), name.clone(), 4)));
                    text += &name;
                }
                _ => text += source.as_ref().expect("the form begins with it"),
            }
        }
        text + form
    }
}
