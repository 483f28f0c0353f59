//! Writes a program that stores and returns values of random nested types, for `tests/emitted/round_trips.rs`.

use fastrand::Rng;

const DEEPEST: usize = 6;

pub fn program(seed: u64, count: usize) -> String {
    let mut types = Types { rng: Rng::with_seed(seed), declarations: String::new(), names: 0 };
    let mut items = String::from("role Shelf by key: Int, replicas 3\n");
    for n in 0..count {
        let ty = types.record(DEEPEST);
        items += &format!(
            r#"
state all{n} at Shelf: {{ each{n}: Set<{ty}>, greatest: Max<{ty}> }}
state last{n} at Shelf: Ordered<Option<{ty}>> = none
request put{n}(key: Int, value: {ty}) = POST "/{n}/{{key}}"
request get{n}(key: Int) = GET "/{n}/{{key}}"
put{n}
  |> once value at Shelf[key]
  |> merge value into all{n}[key].each{n}
  |> merge value into all{n}[key].greatest
  |> last value into last{n}[key] as now ordered "the last one wins"
  |> reply now
get{n} |> read all{n}[key] as all |> reply so far {{ all: all.each{n}, greatest: all.greatest }}
request page{n}(key: Int, cursor: Option<Text>) = POST "/{n}/{{key}}/page"
page{n} |> read all{n}[key] as all ordered "it is only shown" |> reply page_ascending(all.each{n}, cursor, 1)
request look{n}(key: Int) = PUT "/{n}/{{key}}"
look{n} |> once key at Shelf[key] |> read all{n}[key] as all ordered "it is only shown" |> reply {{ all: all.each{n} }}
"#
        );
    }
    types.declarations + &items
}

struct Types {
    rng: Rng,
    declarations: String,
    /// How many types have been named. Each has fields of its own, since records with the same fields are one type.
    names: usize,
}

impl Types {
    /// Favours records and enums, since it is where those end together that `?` fields can be confused.
    fn any(&mut self, depth: usize) -> String {
        let Some(depth) = depth.checked_sub(1) else {
            return ["Int", "Text", "Bool", "{}"][self.rng.usize(..4)].into();
        };
        match self.rng.usize(..16) {
            0 => format!("List<{}>", self.any(depth)),
            1 => format!("Set<{}>", self.any(depth)),
            2 => format!("Map<{}, {}>", self.any(depth / 2), self.any(depth)),
            3 => format!("Option<{}>", self.record(depth)),
            4 => format!("Option<{}>", self.variants(depth)),
            5..10 => self.record(depth),
            _ => self.variants(depth),
        }
    }

    fn record(&mut self, depth: usize) -> String {
        self.names += 1;
        let n = self.names;
        let mut fields = vec![format!("first{n}: Bool"), format!("inner: {}", self.any(depth))];
        fields.extend((self.rng.usize(..6) == 0).then(|| format!("tail: {}", self.any(0))));
        for index in 0..self.rng.usize(..3) {
            let ty = if self.rng.usize(..5) == 0 { self.variants(depth / 2) } else { self.any(0) };
            fields.push(format!("extra{index}?: {ty}"));
        }
        self.declarations += &format!("type R{n} = {{ {} }}\n", fields.join(", "));
        format!("R{n}")
    }

    fn variants(&mut self, depth: usize) -> String {
        self.names += 1;
        let n = self.names;
        let (first, second) = (self.any(depth / 3), self.record(depth.saturating_sub(1)));
        self.declarations += &format!("enum E{n} {{ plain{n}, small{n}({first}), large{n}({second}) }}\n");
        format!("E{n}")
    }
}
