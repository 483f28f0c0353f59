//! The steps and arms of a [`Tree`](super::Tree).

use super::expr::{Scope, Ty};
use super::{Writer, mix, one_of};

/// These are written as the forms of expressions are.
const MERGES: &[&str] = &[
    "merge n into ca[k] by id",
    "merge count($L) into ca[k] by id",
    "merge n into ca[k] by $I + count(id)",
    "merge 1 into ca[k] by $I",
    "merge n into cb[k] by id",
    "merge m into sa[k] |> merge 1 into ca[k] by m",
    "merge m into sa[k] |> merge 1 into ca[k] by $I + m",
    "merge r into sr[k] |> merge 1 into cb[k] by r",
    "merge m into sa[k]",
    "merge $I into sa[k]",
    "merge $I into sb[k]",
    "merge $R into sr[k]",
    "merge $B into fa[k]",
    "merge true into fb[k] if $B",
    "merge 1 into mx[k][$I]",
    "merge $I into mx[k][1]",
    "<$L>merge $I into sa[k] for @I in #",
    "<$Q>merge $R into sr[k] for @R in #",
    "merge $I into sa[k] if $B",
    "<$O>merge true into fa[k] for @I in # if $B",
    "merge $I into sb[join([k, $T], \"\")]",
    "merge n into ca[k] by { id, z: $K }",
    "merge n into cb[k] by { id, z: $K }",
    "merge n into cb[k] by { id, z: $O }",
    "merge n into cb[k] by { id, z: $I }",
    "merge n into cb[k] by { id, z: $J }",
    "merge n into cb[k] by { id, z: $B }",
    "merge n into cb[k] by { id, z: $T }",
    "merge n into cb[k] by { id, z: some(m) }",
    "merge n into cb[k] by { id, z: big(m) }",
    "merge n into cb[k] by { id, z: $R }",
    "merge $I into sa[k] if $B for x in [1, 2] if $B",
    "<$M>merge $I into sb[k] for key%, @I in #",
    "<$S>merge $I into sb[k] for @I in # if $B",
    "read pool[k] as FOUND |> merge x into sr[k] for x in FOUND",
    "read pool[k] as FOUND |> merge 1 into cb[k] by x for x in FOUND",
    "read pool[k] as FOUND |> merge 1 into ca[k] by x.a for x in FOUND",
    "read box[k] as FOUND else sealed(_) => merge n into cb[k] by FOUND |> reply {}",
];

/// What a `let … else` can test: a type, a pattern, and the type of what that binds at its `%`.
const PATTERNS: &[(Ty, &str, Option<Ty>)] = &[
    (Ty::Maybe, "some(%)", Some(Ty::Int)),
    (Ty::MaybeRec, "some(%)", Some(Ty::Rec)),
    (Ty::Maybe, "none", None),
    (Ty::Kind, "big(%)", Some(Ty::Int)),
    (Ty::Kind, "two", None),
    (Ty::Kind, "one", None),
];

impl Writer<'_> {
    fn merge(&mut self, seed: u64, scope: &Scope, indent: &str) -> String {
        let (own, children) = self.visit(seed);
        // Several arms often have the very same merge.
        let shared = (!mix(own, 3).is_multiple_of(3)).then(|| mix(self.pool, mix(own, 4) % 3));
        let (form, found) = (one_of(shared.unwrap_or(own), MERGES), format!("r{}", seed % 100_000));
        let form = form.replace("FOUND", &found).replace(" else sealed", &format!("\n{indent}  else sealed"));
        self.fill(&form, Ty::Int, shared.unwrap_or(children), scope, 2)
    }

    /// A flow whose arms are nested at most `depth` deep.
    pub(super) fn flow(&mut self, seed: u64, scope: &Scope, depth: u32, mut has_once: bool) -> String {
        let (mut scope, mut text, is_main) = (scope.clone(), String::new(), depth == 2);
        let indent = "    ".repeat(3 - depth as usize);
        for index in 0..if is_main { 5 } else { 2 } {
            let at = mix(seed, 200 + index);
            let (own, children) = self.visit(at);
            let (name, operand) = (format!("w{}", at % 100_000), mix(children, 1));
            let arm = |this: &mut Self, scope: &Scope| this.flow(mix(children, 2), scope, depth - 1, has_once);
            let (step, bound) = match mix(own, 5) % 16 {
                _ if self.pruned.contains(&at) => continue,
                0..=2 if depth > 0 => {
                    (format!("if {} => {}", self.expr(Ty::Bool, operand, &scope, 2), arm(self, &scope)), None)
                }
                3 if depth > 0 => {
                    let (ty, pattern, bound) = one_of(own, PATTERNS);
                    let (value, arm) = (self.expr(ty, operand, &scope, 1), arm(self, &scope));
                    (format!("let {} = {value} else => {arm}", pattern.replace('%', &name)), bound.map(|ty| (ty, name)))
                }
                4 => {
                    let ty = one_of(own, &[Ty::Int, Ty::Int, Ty::Bool, Ty::Ints, Ty::Rec, Ty::Kind]);
                    (format!("let {name} = {}", self.expr(ty, operand, &scope, 2)), Some((ty, name)))
                }
                5 | 6 if !has_once => {
                    has_once = true;
                    let identity = one_of(mix(own, 6), &["id", "id", "id, e", "r"]);
                    (format!("once {identity} at {}[k] ordered \"why\"", one_of(own, &["A", "B"])), None)
                }
                5 | 6 | 12 if has_once && depth > 0 => {
                    let (cents, arm) = (self.expr(Ty::Int, operand, &scope, 1), arm(self, &scope));
                    let step = format!("call pay({cents}) as {name}\n{indent}  else declined => {arm}");
                    (step, Some((Ty::Int, format!("{name}.fee"))))
                }
                13 if has_once => {
                    let value = self.expr(Ty::Int, operand, &scope, 1);
                    (format!("fold tab[k] from was{name} to {name} = {value} ordered \"why\""), Some((Ty::Int, name)))
                }
                14 if has_once => (format!("read level[k] as {name} ordered \"why\""), Some((Ty::Int, name))),
                7..=11 => (self.merge(operand, &scope, &indent), None),
                _ => continue,
            };
            scope.extend(bound.map(|(ty, value)| (ty, value, 3)));
            text += &format!("{step}\n{indent}|> ");
        }
        let ends: &[_] = if is_main { &["reply {}"] } else { &["reply {}", "reply {}", "error 409 \"no\" \"No.\""] };
        text + self.choose(mix(seed, 6), ends)
    }
}
