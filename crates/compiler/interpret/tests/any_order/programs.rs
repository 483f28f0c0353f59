//! Random programs with no marks. Each is grown by random pieces that the checker then still accepts, so it ends at the edge.

use fastrand::Rng;

const DECLARATIONS: &str = r#"role Shelf by key: Int, replicas 3
state items at Shelf: Set<Int>
state others at Shelf: Set<Int>
state best at Shelf: Max<Int>
state least at Shelf: Min<Int>
state flag at Shelf: Flag
state total at Shelf: Counter
state gifts at Shelf: Counter sealed with Int
fn share(a: Int, b: Int) -> Int = a / b
request all(key: Int) = GET "/all/{key}"
all
  |> read items[key] as a |> read others[key] as b |> read best[key] as c |> read least[key] as d
  |> read flag[key] as e |> read total[key] as f |> read gifts[key] as g else sealed => error 409 "no" "No."
  |> reply so far { a, b, c, d, e, f, g }
"#;

pub const REQUESTS: usize = 3;

/// The expressions of each type that are in scope.
#[derive(Clone)]
struct Scope {
    numbers: Vec<String>,
    collections: Vec<String>,
    tests: Vec<String>,
    /// What a workflow reads it reads only once, so no repeat makes up for a lower bound that it has merged.
    is_after_once: bool,
}

pub struct Generated {
    pub text: String,
    /// Whether each request's reply says `so far`.
    pub gives_a_bound: Vec<bool>,
}

fn is_accepted(text: &str) -> bool {
    let program = becalm_resolve::resolve(text).unwrap_or_else(|errors| panic!("{errors:?} in\n{text}"));
    becalm_check::check(&program).is_ok() && becalm_check::errors_unless_deployed(&program).is_empty()
}

pub fn generate(rng: &mut Rng) -> Generated {
    let mut writer = Writer { rng, names: 0 };
    let (mut text, mut gives_a_bound) = (DECLARATIONS.to_owned(), Vec::new());
    for _ in 0..writer.rng.usize(..4) {
        let longer = text.clone() + &writer.rule();
        text = if is_accepted(&longer) { longer } else { text };
    }
    let mut requests = String::new();
    for number in 0..REQUESTS {
        let mut request =
            format!("request r{number}(key: Int, n: Int, ns: Set<Int>) = POST \"/{number}/{{key}}\"\nr{number}\n");
        let mut scope = Scope::of_request(false);
        for _ in 0..writer.rng.usize(2..9) {
            let mut wider = scope.clone();
            let longer = format!("{request}  |> {}\n", writer.step(&mut wider));
            if is_accepted(&format!("{text}{longer}  |> reply 0")) {
                (request, scope) = (longer, wider);
            }
        }
        let replies =
            (0..12).map(|turn| format!("  |> reply {}({})\n", ["so far ", ""][turn / 6], writer.number(&scope, 2)));
        let reply = replies
            .chain(["  |> reply 0\n".into()])
            .find(|reply| is_accepted(&format!("{text}{request}{reply}")))
            .unwrap();
        gives_a_bound.push(reply.contains("so far"));
        requests += &(request + &reply);
    }
    Generated { text: text + &requests, gives_a_bound }
}

impl Scope {
    fn of_request(is_after_once: bool) -> Scope {
        Scope { numbers: vec!["n".into()], collections: vec!["ns".into()], tests: Vec::new(), is_after_once }
    }
}

struct Writer<'a> {
    rng: &'a mut Rng,
    names: usize,
}

impl Writer<'_> {
    fn name(&mut self) -> String {
        self.names += 1;
        format!("v{}", self.names)
    }

    fn pick(&mut self, choices: &[impl ToString]) -> String {
        choices[self.rng.usize(..choices.len())].to_string()
    }

    /// Chooses a state, and puts its value in scope under a new name.
    fn source(&mut self, scope: &mut Scope) -> (String, String) {
        let (state, name) = (self.pick(&["items", "items", "others", "best", "least", "flag", "total"]), self.name());
        match state.as_str() {
            "flag" => scope.tests.push(name.clone()),
            "total" => scope.numbers.push(name.clone()),
            "best" | "least" => {
                scope.collections.push(format!("[{name}_ for {name}_ in {name}]"));
                scope.tests.extend(["!= none", ">= some(1)"].map(|test| format!("({name} {test})")));
            }
            _ => {
                scope.collections.push(name.clone());
                scope.numbers.push(format!("count({name})"));
            }
        }
        (state, name)
    }

    fn rule(&mut self) -> String {
        let mut scope =
            Scope { numbers: vec!["key".into()], collections: vec!["[0, 1]".into()], ..Scope::of_request(false) };
        let (state, name) = self.source(&mut scope);
        format!("watch {state}[key] as {name} |> {}\n", self.merge(&scope, false))
    }

    fn step(&mut self, scope: &mut Scope) -> String {
        let before = scope.clone();
        match self.rng.usize(..16) {
            choice @ 0..6 => {
                let (state, name) = self.source(scope);
                let until = if choice == 0 { format!(" until {}", self.test(scope, 1)) } else { String::new() };
                if scope.is_after_once {
                    *scope = before;
                }
                format!("read {state}[key] as {name}{until}")
            }
            6 | 7 => {
                let name = self.name();
                scope.numbers.push(name.clone());
                format!("let {name} = {}", self.number(&before, 2))
            }
            8 => format!("if {} => error 409 \"no\" \"No.\"", self.test(scope, 1)),
            9 => {
                let name = self.name();
                scope.collections.push(name.clone());
                format!(
                    "close items[key] by {name}_ => {name}_ expecting set({}) as {name}",
                    self.collection(&before, 1)
                )
            }
            10 if self.rng.bool() => {
                *scope = Scope::of_request(true);
                format!("once {}, ns at Shelf[key]", self.pick(&before.numbers))
            }
            _ => self.merge(scope, true),
        }
    }

    fn merge(&mut self, scope: &Scope, may_have_arms: bool) -> String {
        let (mut scope, mut clauses) = (scope.clone(), String::new());
        if self.rng.bool() {
            let name = self.name();
            clauses += &format!(" for {name} in {}", self.collection(&scope, 1));
            scope.numbers.push(name);
        }
        if self.rng.usize(..3) == 0 {
            clauses += &format!(" if {}", self.test(&scope, 1));
        }
        let (value, key) = (self.number(&scope, 1), self.pick(&["key", "key", "1 - key"]));
        match self.pick(&["items", "items", "others", "best", "least", "flag", "total", "gifts", "gifts"]).as_str() {
            "flag" => format!("merge {} into flag[{key}]{clauses}", self.test(&scope, 1)),
            state @ ("total" | "gifts") => {
                let (amount, is_sealed) = (self.pick(&scope.numbers), state == "gifts" && may_have_arms);
                let (state, arm) =
                    if is_sealed { (state, " else sealed => error 409 \"no\" \"No.\"") } else { ("total", "") };
                let guard = if self.rng.usize(..4) == 0 { String::new() } else { format!(" if {amount} >= 0") };
                format!("merge {amount} into {state}[{key}] by {value}{clauses}{guard}{arm}")
            }
            state => format!("merge {value} into {state}[{key}]{clauses}"),
        }
    }

    fn number(&mut self, scope: &Scope, depth: usize) -> String {
        let inner = depth.saturating_sub(1 + self.rng.usize(..2));
        match self.rng.usize(..if depth == 0 { 4 } else { 16 }) {
            0 => self.pick(&["0", "1", "2"]),
            1..4 => self.pick(&scope.numbers),
            4 => format!("{}({})", self.pick(&["count", "sum"]), self.collection(scope, inner)),
            5 => format!("({}({}) ?? 0)", self.pick(&["max", "min"]), self.collection(scope, inner)),
            6 => format!(
                "(if {} then {} else {})",
                self.test(scope, inner),
                self.number(scope, inner),
                self.number(scope, 0)
            ),
            7 => format!("share({}, {})", self.number(scope, inner), self.number(scope, inner)),
            // The sign of a parameter is what guards tell the checker.
            8..11 => format!("({} * {})", self.pick(&scope.numbers), scope.numbers[0]),
            _ => {
                let op = self.pick(&["+", "+", "-", "*", "/", "%"]);
                format!("({} {op} {})", self.number(scope, inner), self.number(scope, inner))
            }
        }
    }

    fn collection(&mut self, scope: &Scope, depth: usize) -> String {
        let source = self.pick(&scope.collections);
        if depth == 0 || self.rng.bool() {
            return source;
        }
        let (mut scope, name) = (scope.clone(), self.name());
        scope.numbers.extend([name.clone(), name.clone()]);
        format!("[{} for {name} in {source} if {}]", self.number(&scope, 1), self.test(&scope, 0))
    }

    fn test(&mut self, scope: &Scope, depth: usize) -> String {
        match self.rng.usize(..if depth == 0 { 5 } else { 8 }) {
            0 if !scope.tests.is_empty() => self.pick(&scope.tests),
            1 => format!("({} in {})", self.number(scope, 0), self.collection(scope, 0)),
            5 => format!("(not {})", self.test(scope, 0)),
            6 => format!("({} {} {})", self.test(scope, 0), self.pick(&["and", "or"]), self.test(scope, depth)),
            _ => {
                let op = self.pick(&[">", ">=", ">=", "<", "==", "!="]);
                format!("({} {op} {})", self.number(scope, depth), self.number(scope, 0))
            }
        }
    }
}
