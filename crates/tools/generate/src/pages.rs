//! Adds requests that page through stored sets and maps.

use becalm_ir::{Lattice, Program, StateKind};

use crate::declarations::key_type;

/// Adds a request for each set or map that is a state of `text`, or a field of one, if it then still `compiles`.
/// Each follows a cursor of its own making, since a random client has none.
pub fn with_pages(text: &str, program: &Program, seed: u64, compiles: impl Fn(&str) -> bool) -> String {
    let (mut whole, mut number) = (text.to_owned(), seed);
    for state in &program.states {
        let StateKind::Lattice { lattice, seal_note, .. } = &state.kind else { continue };
        let role = program.roles[state.role].span;
        let (name, key) = (&state.name, key_type(&text[role.start..role.end]).expect("a role has a key"));
        let arm = if seal_note.is_some() { " else sealed => reply 0" } else { "" };
        for path in collections(lattice) {
            number += 1;
            let [first, second] = [1, 2].map(|bit| if number & bit == 0 { "page" } else { "page_ascending" });
            let more = format!(
                "{whole}\nrequest paged_{number}(at_key: {key}, cursor: Option<Text(0..1, \"p\")>, length: Int(0..3)) = \
                 POST \"/a/paged/route/of/its/own/{number}\"\npaged_{number}\n  \
                 |> read {name}[at_key] as stored ordered \"one moment\"{arm}\n  \
                 |> let one_page = {first}(stored{path}, cursor, length)\n  \
                 |> reply [one_page, {second}(stored{path}, one_page.next, 2)]\n"
            );
            if compiles(&more) {
                whole = more;
            }
        }
    }
    whole
}

/// The fields that lead to each set or map in a lattice.
fn collections(lattice: &Lattice) -> Vec<String> {
    match lattice {
        Lattice::Set(_) | Lattice::Map(..) => vec![String::new()],
        Lattice::Record(fields) => {
            let within = |(name, field): &(String, Lattice)| {
                Vec::from_iter(collections(field).iter().map(|path| format!(".{name}{path}")))
            };
            fields.iter().flat_map(within).collect()
        }
        _ => Vec::new(),
    }
}
