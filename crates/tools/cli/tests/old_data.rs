//! A build by hand cannot see what earlier releases have left, so an edit that could change its meaning needs the operator's word.

use std::fs;
use std::process::Command;

const SERVED: &str = r#"enum Method { cash, card({ last4: Int }) }
role Shop by shop: Int, replicas 3
state basket at Shop: Set<{ method: Method, note?: Text }>
state names at Shop: Set<Text> expires after 1 day at Shop ordered "a race"
state visits at Shop: Set<Text>
request forget(shop: Int) = DELETE "/{shop}"
forget |> once shop at Shop[shop] for 1 day |> erase Shop[shop] within 1 day ordered "a race" |> reply {}
request count(shop: Int) = POST "/{shop}"
count |> once shop at Shop[shop] |> reply 1
"#;

/// Each is a text, what takes its place, and words of its refusal.
const EDITS: [(&str, &str, &str); 3] = [
    (
        "state names",
        "state tags at Shop: Set<Int> limit 9 ordered \"the first stay\"\nstate names",
        "raises the budget",
    ),
    ("Set<Text>\n", "Set<Text> expires after 1 day at Shop ordered \"a race\"\n", "adds `visits` to an `erase`"),
    ("last4: Int", "last4: Int, holder?: Text", "payload in `basket`"),
];

/// Whether the build gets as far as calling cargo, and what it says.
fn build(text: &str, options: &str) -> (bool, String) {
    let home = tempfile::tempdir().unwrap();
    fs::write(home.path().join("old.calm"), SERVED).unwrap();
    fs::write(home.path().join("new.calm"), text).unwrap();
    let mut command = Command::new(env!("CARGO_BIN_EXE_becalm"));
    command.args(format!("build new.calm --keep old.calm --accept-expiry {options}").split_whitespace());
    let said = command.current_dir(&home).env("BECALM_CACHE", "cache").env("CARGO", "/no/cargo").output().unwrap();
    let said = String::from_utf8(said.stderr).unwrap();
    (said.contains("cargo"), said)
}

#[test]
fn a_build_refuses_each_edit_that_old_data_could_spoil() {
    for (old, new, words) in EDITS {
        let (is_built, said) = build(&SERVED.replace(old, new), "");
        assert!(!is_built && said.contains(words) && said.contains("--no-old-data"), "{said}");
    }
    for harmless in [SERVED.into(), format!("{SERVED}state tags at Shop: Set<Int>\n")] {
        let (is_built, said) = build(&harmless, "");
        assert!(is_built && !said.contains("--no-old-data"), "{said}");
    }
}

#[test]
fn a_build_names_all_that_its_one_consent_covers() {
    let edited = EDITS.iter().fold(SERVED.to_owned(), |text, (old, new, _)| text.replace(old, new));
    for option in ["", "--no-old-data"] {
        let (is_built, said) = build(&edited, option);
        assert!(is_built != option.is_empty() && EDITS.iter().all(|it| said.contains(it.2)), "{said}");
    }
}
