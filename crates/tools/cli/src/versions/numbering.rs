//! A version is served once. So a text that comes back after others gets a last line with a number, which makes it a new version.

use becalm_node::Version;

use crate::load::{Loaded, Source};

const START: &str = "\n// Put into service again: ";

/// The text as its author wrote it, and the number that it has been given. That is 1 if it has none.
fn split(text: &str) -> (&str, usize) {
    let numbered = text.rsplit_once(START).and_then(|(own, rest)| Some((own, rest.strip_suffix('\n')?.parse().ok()?)));
    numbered.unwrap_or((text, 1))
}

/// Whether two texts differ at most in their numbers.
pub fn is_same_text(one: &str, other: &str) -> bool {
    split(one).0 == split(other).0
}

pub fn version_of_text(text: &str) -> Version {
    xxhash_rust::xxh3::xxh3_64(text.as_bytes())
}

/// The program with the highest number that any of these `texts` gives it, or as it is.
pub fn numbered_like<'a>(program: Loaded, texts: impl IntoIterator<Item = &'a str>) -> Loaded {
    let alike = texts.into_iter().filter(|it| is_same_text(it, &program.source.text));
    match alike.max_by_key(|it| split(it).1) {
        Some(text) => with_text(program, text.into()),
        None => program,
    }
}

/// The version as which a program goes out, where these texts are `served` now, and these versions are `listed`, the oldest first.
///
/// The last of those may go out again after a rollback. An upgrade that is run again gets the same version.
pub fn numbered(program: Loaded, served: &[&str], listed: &[Version]) -> Loaded {
    let text = &program.source.text;
    if served.iter().any(|it| is_same_text(it, text)) {
        return numbered_like(program, served.iter().copied());
    }
    let others = (2..).map(|number: usize| format!("{}{START}{number}\n", split(text).0));
    let earlier = listed.split_last().map_or(&[][..], |(_, earlier)| earlier);
    let free = [text.clone()].into_iter().chain(others).find(|it| !earlier.contains(&version_of_text(it)));
    with_text(program, free.expect("the list is finite"))
}

/// Tells the operator if a program is not the version that its file would be.
pub fn announce_number(program: &Loaded) {
    if let (_, number @ 2..) = split(&program.source.text) {
        let line = START.trim_start();
        eprintln!("This text has served before, so its version has an empty line and `{line}{number}` at its end.");
    }
}

fn with_text(program: Loaded, text: String) -> Loaded {
    if text == program.source.text {
        return program;
    }
    Source { path: program.source.path, text }.load_quietly().expect("a comment changes no program")
}
