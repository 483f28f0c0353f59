//! Emits each program as a module, with its text as `SOURCE`.

mod nested_types;
mod projections;

use std::path::PathBuf;
use std::{env, fs};

use becalm_emit::{Passes, Source};

const PROGRAMS: [(&str, &str); 13] = [
    ("pages", "programs/pages.calm"),
    ("ends", "programs/ends.calm"),
    ("settings", "programs/settings.calm"),
    ("costs", "programs/costs.calm"),
    ("limited", "programs/limited.calm"),
    ("answers", "programs/answers.calm"),
    ("provisos", "programs/provisos.calm"),
    ("echo", "programs/echo.calm"),
    ("former_tags", "programs/former_tags.calm"),
    ("library", "programs/library.calm"),
    ("wide", "programs/wide.calm"),
    ("poll", "../../../examples/poll/poll.calm"),
    ("quillmart", "../../../examples/quillmart/quillmart.calm"),
];

/// The examples as they were at commit 6791b508. These copies never change.
const FROZEN: [&str; 7] = ["auction", "chat", "ledger", "poll", "quillmart", "reach", "seats"];

/// A state and a request that the module `extended` has in front of all of Quillmart's.
const REFUNDS: &str = r#"
state refunds at Cart: Set<Id>
request refund(cart: Id, id: Id) = POST "/carts/{cart}/refunds"
refund |> once id at Checkout[cart] ordered "the first counts" |> merge id into refunds[cart] |> reply {}
"#;

fn main() {
    let mut code = String::new();
    for (name, path) in PROGRAMS {
        println!("cargo::rerun-if-changed={path}");
        let text = fs::read_to_string(path).expect("the program can be read");
        code += &module(name, &text);
        if name == "quillmart" {
            code += &module("extended", &format!("{REFUNDS}{text}"));
            code += &module("five_replicas", &text.replace("replicas 3", "replicas 5"));
        }
    }
    for name in FROZEN {
        let text = fs::read_to_string(format!("tests/frozen/6791b508/{name}.calm")).expect("the program can be read");
        code += &module(&format!("frozen_{name}"), &text);
    }
    println!("cargo::rerun-if-env-changed=ROUND_TRIP_SEED");
    // Each seed takes a build, so a search has more types for each.
    let search = env::var("ROUND_TRIP_SEED").map(|seed| (seed.parse().expect("a seed is a number"), 100));
    let (seed, types) = search.unwrap_or((0, 12));
    code += &module("nested", &nested_types::program(seed, types));
    code += &programs_with_ends();
    let out = PathBuf::from(env::var_os("OUT_DIR").expect("cargo sets this"));
    fs::write(out.join("programs.rs"), code).expect("the output can be written");
}

/// The module `projections`, and some random programs that have compiled ends, which `RANDOM` lists.
fn programs_with_ends() -> String {
    println!("cargo::rerun-if-env-changed=ENDS_SEED");
    let search = env::var("ENDS_SEED").map(|seed| (seed.parse().expect("a seed is a number"), 60, 30));
    let (seed, states, programs) = search.unwrap_or((0, 10, 3));
    let random =
        (10_000 * seed..).map(|seed| (seed, module(&format!("random{seed}"), &becalm_generate::generate(seed))));
    let (seeds, random): (Vec<_>, String) =
        random.filter(|it| it.1.matches("ends: Some").count() > 1).take(programs).unzip();
    let listed = seeds.iter().map(|n| format!("(random{n}::SOURCE, random{n}::GATEWAY, random{n}::ROLES),"));
    let ty = "(&str, &becalm_node::Program, &[&becalm_node::Program])";
    let projections = module("projections", &projections::program(seed, states));
    format!("{projections} {random} pub static RANDOM: &[{ty}] = &[{}];", String::from_iter(listed))
}

fn module(name: &str, text: &str) -> String {
    let program = becalm_resolve::resolve(text).expect("the program resolves");
    let checked = becalm_check::check(&program).expect("the program passes");
    let emitted =
        becalm_emit::library(Source { name, text, program: &program, checked: &checked, passes: Passes::ALL });
    format!("pub mod {name} {{ {emitted} pub const SOURCE: &str = {text:?}; }}\n")
}
