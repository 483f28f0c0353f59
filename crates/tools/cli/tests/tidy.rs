//! Housekeeping: the rules about the repository itself that no compiler would notice.

use std::path::Path;

const MAX_LINES: usize = 600;

const RUST: [&str; 4] =
    ["crates/*/**/*.rs", "examples/*/*/src/**/*.rs", "examples/*/*/tests/**/*.rs", "verify/fuzz/fuzz_targets/*.rs"];

/// The words of the main example, of which the compiler and the runtime must never have heard.
const SHOP_WORDS: [&str; 6] = ["cart", "checkout", "quillmart", "restock", "sku", "stock"];

const MARKDOWN: [&str; 8] = [
    "*.md",
    "bench/**/*.md",
    "crates/**/*.md",
    "docs/**/*.md",
    "editors/*.md",
    "examples/**/*.md",
    "journal/**/*.md",
    "verify/**/*.md",
];

fn root() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(3).unwrap()
}

/// `breaks` is given each file's path from the root, and its text.
#[track_caller]
fn assert_no_file(patterns: &[&str], problem: &str, breaks: impl Fn(&str, &str) -> bool) {
    let root = root();
    let escaped = glob::Pattern::escape(root.to_str().unwrap());
    let paths = patterns.iter().flat_map(|pattern| glob::glob(&format!("{escaped}/{pattern}")).unwrap());
    let files: Vec<_> = paths.map(Result::unwrap).filter(|path| path.is_file()).collect();
    assert!(!files.is_empty(), "nothing matches {patterns:?}");
    let named =
        files.iter().map(|path| (path.strip_prefix(root).unwrap().to_str().unwrap(), std::fs::read(path).unwrap()));
    let broken: Vec<_> =
        named.filter(|(name, text)| breaks(name, &String::from_utf8_lossy(text))).map(|(name, _)| name).collect();
    assert!(broken.is_empty(), "{problem}: {broken:#?}");
}

#[test]
fn every_module_opens_with_a_comment() {
    assert_no_file(&RUST, "no opening `//!` comment", |_, text| !text.starts_with("//!"));
}

#[test]
fn no_file_is_too_long() {
    assert_no_file(&RUST, "too long to read in one go", |_, text| text.lines().count() > MAX_LINES);
}

#[test]
fn the_crates_know_nothing_of_shops() {
    assert_no_file(&["crates/*/*/src/**/*"], &format!("mentions one of {SHOP_WORDS:?}"), |name, text| {
        let is_test = name.ends_with("/tests.rs") || name.contains("/tests/");
        let code = text.split("#[cfg(test)]\nmod tests {").next().unwrap_or_default();
        // A capital starts a word, unless it follows another.
        let words = code.as_bytes().chunk_by(|left, right| {
            left.is_ascii_alphabetic() && right.is_ascii_lowercase()
                || left.is_ascii_uppercase() && right.is_ascii_uppercase()
        });
        let mut words = words.map(|word| String::from_utf8_lossy(word).to_lowercase());
        !is_test && words.any(|word| SHOP_WORDS.contains(&word.trim_end_matches('s')))
    });
}

#[test]
fn the_examples_are_formatted() {
    let problem = "not as `becalm fmt` would have it";
    assert_no_file(&["examples/*/*.calm"], problem, |_, text| becalm_syntax::format(text).as_deref() != Ok(text));
    let tests = ["examples/*/*.calmtest"];
    assert_no_file(&tests, problem, |_, text| becalm_syntax::format_tests(text).as_deref() != Ok(text));
}

/// The modules of `node`, from the bottom up. All may use the public types, which the crate's root exports.
const LAYERS: &str = "fatal prefetch bytes sim_hooks value_order facts stored api lineage eras last_seen clocks epochs flow_control calls wire lag lifespans outbox env migrate assembly \
    storage incarnation caller crdt consensus leader recut gateway storage_node node pacing";

#[test]
fn imports_in_the_runtime_point_down() {
    let height = |module: &str| LAYERS.split(' ').position(|layer| layer == module);
    let sources = ["crates/runtime/node/src/**/*.rs"];
    assert_no_file(&sources, "imports a module above it, or is in no layer", |name, text| {
        let module = name["crates/runtime/node/src/".len()..].split(['/', '.']).next().unwrap();
        let imported = text.lines().filter_map(|line| height(line.strip_prefix("use crate::")?.split("::").next()?));
        module != "lib" && height(module).is_none_or(|own| imported.max() > Some(own))
    });
}

/// An edit to a message must never change what is on a disk.
#[test]
fn what_is_stored_names_nothing_above_it() {
    let above: Vec<_> = LAYERS.split(' ').skip_while(|&layer| layer != "stored").skip(1).collect();
    assert_no_file(&["crates/runtime/node/src/stored/**/*.rs"], "names a module above `stored`", |_, text| {
        let mut code = text.lines().filter(|line| !line.trim_start().starts_with("//"));
        code.any(|line| {
            line.contains("wire::") || above.iter().any(|layer| line.contains(&format!("crate::{layer}::")))
        })
    });
}

/// Besides `stored` and `wire`, these have the plain values that both are made of, what is never stored, and what earlier releases stored.
const OTHER_ENCODED: &[&str] = &[
    "bytes.rs",
    "facts.rs",
    "api/numbers.rs",
    "api/layout.rs",
    "api/release.rs",
    "api/status.rs",
    "last_seen.rs",
    "migrate.rs",
];

#[test]
fn every_type_that_a_node_encodes_is_in_stored_or_wire() {
    assert_no_file(&["crates/runtime/node/src/**/*.rs"], "derives `Serialize` elsewhere", |name, text| {
        let name = &name["crates/runtime/node/src/".len()..];
        let is_allowed = name.starts_with("stored/") || name.starts_with("wire/") || OTHER_ENCODED.contains(&name);
        !is_allowed && text.lines().any(|line| line.contains("#[derive(") && line.contains("Serialize"))
    });
}

#[test]
fn relative_links_in_the_documents_resolve() {
    assert_no_file(&MARKDOWN, "has a link that leads nowhere", |name, text| {
        let links = prose(text).flat_map(|line| line.split("](").skip(1)).filter_map(|rest| rest.split(')').next());
        let broken: Vec<_> =
            links.filter(|link| !link.contains("://") && !resolves(&root().join(name), link)).collect();
        broken.iter().for_each(|link| eprintln!("{name}: {link}"));
        !broken.is_empty()
    });
}

/// The lines of a Markdown document that are not in a block of code.
fn prose(text: &str) -> impl Iterator<Item = &str> {
    text.split("```").step_by(2).flat_map(str::lines)
}

/// Whether the file that a link names exists, and has the heading that follows the link's `#`, if there is one.
fn resolves(document: &Path, link: &str) -> bool {
    let (file, fragment) = link.split_once('#').unwrap_or((link, ""));
    let target = if file.is_empty() { document.to_owned() } else { document.parent().unwrap().join(file) };
    if fragment.is_empty() {
        return target.exists();
    }
    let text = std::fs::read_to_string(target).unwrap_or_default();
    prose(&text).filter(|line| line.starts_with('#')).any(|heading| fragment_of(heading) == fragment)
}

/// The fragment that GitHub gives a heading: its visible words in lower case, joined by hyphens.
fn fragment_of(heading: &str) -> String {
    let mut pieces = heading.trim_start_matches('#').trim().split("](");
    let first = pieces.next();
    let visible: String = first.into_iter().chain(pieces.filter_map(|rest| Some(rest.split_once(')')?.1))).collect();
    visible.to_lowercase().replace(' ', "-").replace(|c: char| !c.is_alphanumeric() && c != '-' && c != '_', "")
}
