//! Notices a change to what nodes store or send, which must come with a raise of `DISK` or `WIRE`.
//!
//! It digests definitions and not samples, so that a new type, variant or field cannot be left out by mistake. Comments,
//! visibility and layout do not count.

use std::collections::{BTreeMap, BTreeSet};

use proc_macro2::{TokenStream, TokenTree};
use quote::ToTokens;
use syn::{ImplItem, Item};

/// Has a digest for each source file that defines any of that.
const RECORDED: &str = "tests/format.txt";

/// Every type in these crates that derives `Serialize` counts, but for what only the admin port shows.
const CRATES: [&str; 5] = ["data", "disk", "net", "node", "server"];
const NOT_BETWEEN_NODES: [&str; 2] = ["node/src/api/release.rs", "node/src/api/status.rs"];

/// The folders and files whose definitions are only sent. All others are stored, and may be sent too.
const ONLY_SENT: [&str; 3] = ["node/src/wire/", "node/src/last_seen.rs", "server/src/peers/"];

/// What is encoded by hand: a file, and names in it.
const BY_HAND: &[(&str, &[&str])] = &[
    ("data/src/collections.rs", &["write"]),
    ("data/src/encoding.rs", &["write"]),
    ("data/src/lattice.rs", &["at", "entry", "element", "max", "min", "flag", "count", "finish"]),
    ("data/src/macros.rs", &["record", "variants"]),
    ("data/src/optional.rs", &["in_record", "in_enum", "short_tag", "long_tag", "high_tag", "put", "encode"]),
    ("data/src/text.rs", &["encode_text"]),
    ("node/src/api/layout.rs", &["new", "group_of", "partition_of_hash"]),
    ("node/src/bytes.rs", &["put_varint"]),
    ("node/src/stored/key.rs", &["Space", "new", "lattice", "of_group", "assemble", "hash", "digester", "under_table"]),
    ("node/src/stored/checkpoint.rs", &["Meta", "key"]),
    ("node/src/stored/group.rs", &["encode"]),
    ("node/src/stored/operation.rs", &["from"]),
    ("node/src/stored/suspended.rs", &["try_decode", "FoldCounts", "FOLD_BLOCK"]),
    ("node/src/stored/packed.rs", &["unpack", "take_token", "write_string"]),
    ("node/src/stored/parts.rs", &["MARK", "encode", "range_of", "key_of_part"]),
    ("node/src/facts.rs", &["put_fact"]),
    ("node/src/wire/raft.rs", &["KINDS"]),
    ("node/src/stored/frozen.rs", &["hash_key", "idempotency_key", "decision_digest", "secret_digest"]),
    ("node/src/stored/value.rs", &["split"]),
    ("node/src/crdt/reservations.rs", &["key_of"]),
    ("node/src/wire/batch.rs", &["put", "put_head", "put_bytes"]),
    ("node/src/wire/header.rs", &["close_packet", "put_length"]),
    ("node/src/stored/phase.rs", &["frozen", "reopened", "SealPayload", "encode", "decode"]),
    ("disk/src/anchor.rs", &["COPY_BYTES", "decode", "checksum"]),
    ("disk/src/chain.rs", &["MARK_KEY", "origin", "encode"]),
    ("disk/src/format.rs", &["FORMAT_KEY"]),
    ("disk/src/migrate/mod.rs", &["untag"]),
    ("disk/src/identity.rs", &["first_owner", "with_checksum"]),
    ("disk/src/origin.rs", &["encode"]),
    ("disk/src/segment.rs", &["path", "record", "checksum"]),
    ("disk/src/long_keys.rs", &["stored", "unfold"]),
    ("server/src/peers/frame.rs", &["put"]),
    ("server/src/peers/handshake.rs", &["new", "receive"]),
    ("server/src/peers/envelope.rs", &["Kind", "put"]),
];

#[test]
fn what_nodes_store_and_send_is_as_recorded() {
    let digests = digests(&definitions());
    // A blank line follows each file's, so that changes to different files merge without a conflict.
    let found: String = digests.iter().map(|(file, digest)| format!("{file} {digest}\n\n")).collect();
    if std::env::var_os("RECORD_FORMAT").is_some() {
        std::fs::write(RECORDED, &found).unwrap();
    }
    let recorded = std::fs::read_to_string(RECORDED).unwrap();
    let [found, recorded] = [&found, &recorded].map(|text| text.lines().collect::<BTreeSet<_>>());
    let changed: BTreeSet<_> = found.symmetric_difference(&recorded).filter_map(|it| it.split(' ').next()).collect();
    let (sent, stored): (Vec<&str>, Vec<_>) =
        changed.iter().partition(|file| ONLY_SENT.iter().any(|it| file.starts_with(it)));
    assert!(
        changed.is_empty(),
        "What nodes store has changed in {stored:#?}, and what they only send in {sent:#?}\n\
         1. If a stored byte now differs in form or meaning, raise both DISK, in node/src/stored/mod.rs, and WIRE, in\n   \
            node/src/wire/mod.rs. Old data must still open: see `Changing what nodes store` in CONTRIBUTING.md.\n\
         2. If only a byte that is sent differs, raise WIRE.\n\
         3. Raise each once for a release, and neither for a mere renaming or move.\n\
         4. Run this test with RECORD_FORMAT=1."
    );
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Definition {
    words: Vec<String>,
    name: String,
    file: String,
    is_serialized: bool,
    /// A constant or an alias, which counts if something that counts mentions it.
    is_shorthand: bool,
}

fn digests(all: &[Definition]) -> BTreeMap<String, String> {
    let mut counted: BTreeSet<_> =
        all.iter().filter(|it| it.is_serialized && !NOT_BETWEEN_NODES.contains(&&*it.file)).collect();
    counted.extend(BY_HAND.iter().flat_map(|(file, names)| names.iter().flat_map(|name| named(all, file, name))));
    let is_used_by = |it: &Definition, user: &Definition| it.krate() == user.krate() && user.words.contains(&it.name);
    while let Some(used) = all
        .iter()
        .find(|it| it.is_shorthand && !counted.contains(it) && counted.iter().any(|user| is_used_by(it, user)))
    {
        counted.insert(used);
    }
    let mut texts = BTreeMap::<_, String>::new();
    for definition in counted {
        *texts.entry(definition.file.clone()).or_default() += &(definition.words.join(" ") + "\n");
    }
    let digest = |text: String| format!("{:016x}", xxhash_rust::xxh3::xxh3_64(text.as_bytes()));
    texts.into_iter().map(|(file, text)| (file, digest(text))).collect()
}

fn named<'a>(all: &'a [Definition], file: &str, name: &str) -> Vec<&'a Definition> {
    let found: Vec<_> = all.iter().filter(|it| it.file == file && it.name == name).collect();
    assert!(!found.is_empty(), "`{name}` is no longer in {file}: say where it went, in {}", file!());
    found
}

/// Tests run in their crate's folder.
fn definitions() -> Vec<Definition> {
    let mut all = Vec::new();
    for path in CRATES.iter().flat_map(|name| glob::glob(&format!("../{name}/src/**/*.rs")).unwrap()) {
        let path = path.unwrap();
        let file = path.strip_prefix("..").unwrap().to_str().unwrap();
        for item in syn::parse_file(&std::fs::read_to_string(&path).unwrap()).unwrap().items {
            let (name, attributes) = match &item {
                Item::Struct(it) => (&it.ident, &it.attrs),
                Item::Enum(it) => (&it.ident, &it.attrs),
                Item::Const(it) => (&it.ident, &it.attrs),
                Item::Type(it) => (&it.ident, &it.attrs),
                Item::Fn(it) => (&it.sig.ident, &it.attrs),
                Item::Macro(syn::ItemMacro { ident: Some(name), attrs, .. }) => (name, attrs),
                Item::Impl(block) => {
                    all.extend(block.items.iter().filter_map(|item| match item {
                        ImplItem::Fn(method) => Some(Definition::new(file, &method.sig.ident, method)),
                        _ => None,
                    }));
                    continue;
                }
                _ => continue,
            };
            let mut derived = attributes.iter().filter(|it| it.path().is_ident("derive"));
            all.push(Definition {
                is_serialized: derived.any(|it| it.to_token_stream().to_string().contains("Serialize")),
                is_shorthand: matches!(item, Item::Const(_) | Item::Type(_)),
                ..Definition::new(file, name, &item)
            });
        }
    }
    all
}

impl Definition {
    fn new(file: &str, name: &syn::Ident, code: &impl ToTokens) -> Definition {
        let (words, name) = (words(code.to_token_stream()), name.to_string());
        Definition { words, name, file: file.into(), is_serialized: false, is_shorthand: false }
    }

    fn krate(&self) -> &str {
        self.file.split('/').next().unwrap()
    }
}

fn words(code: TokenStream) -> Vec<String> {
    let (mut tokens, mut all) = (code.into_iter().peekable(), Vec::new());
    while let Some(token) = tokens.next() {
        match (token.to_string().as_str(), token) {
            ("#", _) => _ = tokens.next_if(|attribute| !attribute.to_string().starts_with("[serde")),
            ("pub", _) => _ = tokens.next_if(|scope| matches!(scope.to_string().as_str(), "(crate)" | "(super)")),
            (",", _) => {}
            (_, TokenTree::Group(group)) => {
                all.extend([vec!["(".into()], words(group.stream()), vec![")".into()]].concat())
            }
            (word, _) => all.push(word.into()),
        }
    }
    all
}
