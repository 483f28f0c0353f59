//! A program that is written from a tree of seeds, for testing the judge of edits. An edit changes a few nodes of that tree, and
//! leaves the rest of the text as it was.
//!
//! The request `act` has nested arms and expressions. The request `echo` has the same parameters, and can make one of its increments.

mod expr;
mod flow;

use std::collections::{BTreeMap, BTreeSet};

use expr::{Scope, Ty};
use fastrand::Rng;

#[derive(Clone)]
pub struct Tree {
    seed: u64,
    changes: BTreeMap<u64, Change>,
}

#[derive(Clone, Copy)]
enum Change {
    /// Another node, with other children.
    Replace(u64),
    /// Another node, with the same children where they fit.
    Head(u64),
    /// A new node around the old one.
    Wrap(u64),
}

struct Writer<'a> {
    changes: &'a BTreeMap<u64, Change>,
    pruned: &'a BTreeSet<u64>,
    /// The seed of each node that has been written.
    nodes: Vec<u64>,
    /// The seed of the few merges that several arms have.
    pool: u64,
}

/// What follows this line differs from one tree to another.
pub const DIVIDER: &str = "// ---\n";

const FIXED: &str = r#"role A by k: Text, replicas 3
role B by k: Text, replicas 3
state groups_b at B: Bounded
state ca at A: Counter
state cb at A: Counter
state sa at A: Set<Int>
state sb at A: Set<Int>
state sr at A: Set<Rec>
state fa at A: Flag
state fb at A: Flag
state mx at A: Map<Int, Max<Int>>
state tab at A: Ordered<Int> = 0
state pool at A: Set<Rec>
state level at A: Counter
service pay(cents: Int) = POST "http://bank/pay" { json { cents } retry for 1 day answer 200 paid: { fee: Int } answer 402 declined: {} }
request view(k: Text) = GET "/v/{k}"
view |> read ca[k] as a |> read cb[k] as b |> read sa[k] as c |> read sb[k] as d |> read sr[k] as e |> read fa[k] as f
  |> read fb[k] as g |> read mx[k] as h |> read tab[k] as i ordered "why" |> reply {}
fn twice(x: Int) -> Int = x * 2
fn pick(c: Bool, x: Int, y: Int) -> Int = if c then x else y
fn total(all: List<Int>, y: Int) -> Int = sum([x * y for x in all])
fn spell(x: Int) -> Text = "{x}"
fn nothing() -> Option<Int> = none
"#;

const KINDS: &[&str] = &[
    "one, two, big(Int)",
    "two, one, big(Int)",
    "one, two, big(Int), odd",
    "one, two, big(Int), later odd",
    "big(Int), one, two",
    "one, big(Int), two",
    "one, two was duo, big(Int)",
];
const FIELDS: &[&str] = &["a: Int, b: Int", "a: Int, b: Int", "b: Int, a: Int", "a: Int(0..3), b: Int"];
const RULES: &[&str] = &[
    "",
    "",
    "",
    "watch sa[k] as all |> each x in all |> merge x into sb[k]",
    "watch sr[k] as all |> each x in all |> merge x.a into sa[k]",
    "watch sa[k] as all |> each x in all |> merge 1 into ca[k] by x",
    "watch sr[k] as all |> each x in all |> merge 1 into cb[k] by x",
    "watch mx[k] as all |> each x, y in all |> merge x into sb[k]",
    "watch mx[k] as all |> each x, y in all |> merge y >= some(2) into fa[k]",
];
const ROUTES: &[&str] = &["/p/{k}/7", "/p/{k}/7", "/p/{k}/{id}", "/p/{id}/{k}", "/p/x/{n}"];
const ECHOES: &[&str] =
    &["ca[k] by id", "ca[k] by id", "cb[k] by { id, z: e }", "cb[k] by { id, z: m }", "level[k] by id"];
const OTHERS: &[&str] =
    &["", "", "ca[k] by { till: n, id }", "cb[k] by { id, z: 1 }", "cb[k] by { a: n }", "ca[k] by n"];

/// The values that every version has, by their types.
const VALUES: &[(Ty, &[&str])] = &[
    (Ty::Int, &["n", "m", "0", "1", "2"]),
    (Ty::Bool, &["b", "true", "false"]),
    (Ty::Text, &["t", "\"\"", "\"x\""]),
    (Ty::Kind, &["e", "f", "one", "two"]),
    (Ty::Maybe, &["nothing()", "ok", "o2"]),
    (Ty::MaybeKind, &["some(e)", "j2"]),
    (Ty::Ints, &["xs", "zs"]),
    (Ty::IntSet, &["ys"]),
    (Ty::Rec, &["r"]),
    (Ty::MaybeRec, &["q", "p2"]),
    (Ty::Recs, &["[x for x in rs]"]),
    (Ty::Tally, &["mp"]),
    (Ty::Mark, &["u", "v"]),
];

/// The parameters that a version may lack, or have as they are: each with the type of its `Option`, and its declarations.
const OPTIONAL: &[(&str, &str, &[&str])] = &[
    ("o", "Int", &["", "Option<Int(0..3)>", "Option<Int>", "Int(0..3)"]),
    ("j", "Kind", &["", "Option<Kind>"]),
    ("p", "Rec", &["", "Option<Rec>", "Rec"]),
];

impl Tree {
    pub fn new(seed: u64) -> Tree {
        // An edit can also take these changes back.
        Tree { seed, changes: BTreeMap::new() }.edited(&mut Rng::with_seed(seed))
    }

    pub fn edited(&self, rng: &mut Rng) -> Tree {
        let (nodes, mut changes) = (self.nodes(), self.changes.clone());
        for _ in 0..rng.usize(1..=3) {
            match rng.choice(changes.keys().copied()).filter(|_| rng.u8(..5) == 0) {
                Some(node) => changes.remove(&node),
                None => {
                    let change = [Change::Replace, Change::Head, Change::Wrap][rng.usize(..3)];
                    changes.insert(nodes[rng.usize(..nodes.len())], change(rng.u64(..)))
                }
            };
        }
        Tree { changes, ..*self }
    }

    pub fn nodes(&self) -> Vec<u64> {
        self.write(&BTreeSet::new()).1
    }

    /// The program, with the simplest text for each of the `pruned` nodes.
    pub fn text(&self, pruned: &BTreeSet<u64>) -> String {
        self.write(pruned).0
    }

    fn write(&self, pruned: &BTreeSet<u64>) -> (String, Vec<u64>) {
        let mut writer = Writer { changes: &self.changes, pruned, nodes: Vec::new(), pool: mix(self.seed, 0) };
        (writer.program(self.seed), writer.nodes)
    }
}

fn mix(seed: u64, salt: u64) -> u64 {
    Rng::with_seed(seed ^ salt.wrapping_mul(0x9E37_79B9_7F4A_7C15)).u64(..)
}

fn one_of<T: Copy>(seed: u64, all: &[T]) -> T {
    all[(mix(seed, 99) % all.len() as u64) as usize]
}

impl Writer<'_> {
    /// The seeds of a node's own choice and of its children.
    fn visit(&mut self, seed: u64) -> (u64, u64) {
        self.nodes.push(seed);
        match self.changes.get(&seed) {
            Some(&Change::Replace(other)) => (other, other),
            Some(&Change::Head(other)) => (other, seed),
            _ => (seed, seed),
        }
    }

    fn choose(&mut self, seed: u64, all: &[&'static str]) -> &'static str {
        let (own, _) = self.visit(seed);
        if self.pruned.contains(&seed) { all[0] } else { one_of(own, all) }
    }

    fn program(&mut self, seed: u64) -> String {
        let mut salts = 1000..;
        let mut part = |all: &[&'static str]| self.choose(mix(seed, salts.next().expect("it has no end")), all);
        let (kinds, fields, extra) = (part(KINDS), part(FIELDS), part(&["", ", c?: Int", ", c?: Int, d?: Int"]));
        let mut params = format!(
            "k: Text, id: {}, n: {}, m: {}, b: Bool, t: Text, e: Kind, f: Kind, ok: Option<Int>, xs: {}, zs: List<Int>,\n  \
             ys: {}, r: Rec, q: Option<Rec>, rs: {}, mp: Map<Text, Int>, u: Option<{{}}>, v: Option<{{}}>",
            part(&["Text", "Text(0..9, \"A-Za-z0-9\")"]),
            part(&["Int(0..3)", "Int(1..3)", "Int(0..9)", "Int(2..2)"]),
            part(&["Int", "Int(0..1)", "Int(-3..3)", "Int(1..9)"]),
            part(&["List<Int(0..3)>", "List<Int>"]),
            part(&["Set<Int(0..3)>", "Set<Int>"]),
            part(&["List<Rec>", "Set<Rec>"]),
        );
        let mut lets = String::new();
        for (name, item, ways) in OPTIONAL {
            let value = match part(ways) {
                "" => "none".into(),
                ty => {
                    params += &format!(", {name}: {ty}");
                    if ty.starts_with("Option") { name.to_string() } else { format!("some({name})") }
                }
            };
            lets += &format!("let {name}2: Option<{item}> = {value} |> ");
        }
        let (rule, route, echo, other) = (part(RULES), part(ROUTES), part(ECHOES), part(OTHERS));
        let (box_field, lifetime) = (part(&["", ", more: Flag"]), part(&["", "", "for 30 days", "for 1 days"]));
        let mut scope =
            Scope::from_iter(VALUES.iter().flat_map(|(ty, all)| all.iter().map(|it| (*ty, it.to_string(), 1))));
        scope.extend(kinds.ends_with(", odd").then(|| (Ty::Kind, "odd".into(), 1)));
        let flow = self.flow(seed, &scope, 2, false);
        let (secret, route) = match mix(seed, 1) % 6 {
            0 => ("setting secret: Secret\n", "\"/p\" signed by secret as github".into()),
            _ => ("", format!("\"{route}\"")),
        };
        let other = match other {
            "" => String::new(),
            _ => format!(
                "request other(k: Text, id: Text, n: Int(0..3)) = POST \"/other\"\nother |> merge n into {other} |> reply {{}}"
            ),
        };
        format!(
            "{FIXED}fn third(x: Rec) -> Option<Int> = {third}
fn make(a: Int, b: Int) -> Rec = {{ {made} }}
fn weigh(x: Kind) -> Int = match x {{ one => 1, big(y) => y, _ => 2 }}
{DIVIDER}enum Kind {{ {kinds} }}
type Rec = {{ {fields}{extra} }}
state box at A: {{ all: Set<Int>{box_field} }} sealed with Int
state kept at A: Set<Rec> sealed with Kind {lifetime}
{secret}{rule}
request act({params}) = POST {route}
act |> {lets}
    {flow}
request echo(k: Text, id: Text, n: Int(0..9), m: Int, e: Kind) = POST \"/echo\"
echo |> once id at A[k] ordered \"why\" |> merge n into {echo} |> reply {{}}
{other}
",
            third = if extra.is_empty() { "none" } else { "x.c" },
            made = if fields.starts_with('a') { "a, b" } else { "b, a" },
        )
    }
}
