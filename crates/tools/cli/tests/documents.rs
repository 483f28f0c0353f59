//! Every program in the documents does what the documents say.
//!
//! A `calm` block must check. A `calm,error` block must be rejected, and if a `text` block comes next, the errors that
//! it quotes must be among those given. A `calm,fragment` block is not a whole program.
//! `business_tests.rs` runs the `calmtest` block.

use becalm_syntax::{Diagnostic, Style, render};

struct Block<'a> {
    tag: &'a str,
    line: usize,
    text: String,
}

fn blocks(document: &str) -> Vec<Block<'_>> {
    let mut blocks = Vec::new();
    let mut lines = (1..).zip(document.lines());
    while let Some((line, tag)) = lines.find_map(|(line, text)| Some((line, text.trim().strip_prefix("```")?))) {
        let inside = lines.by_ref().map(|(_, text)| text).take_while(|text| text.trim() != "```");
        blocks.push(Block { tag, line, text: inside.flat_map(|text| [text, "\n"]).collect() });
    }
    blocks
}

fn errors(source: &str) -> Vec<Diagnostic> {
    becalm_resolve::resolve(source).and_then(|program| becalm_check::check(&program)).err().unwrap_or_default()
}

fn complaint(block: &Block, next: Option<&Block>) -> Option<String> {
    match block.tag {
        "calm" => {
            let errors = errors(&block.text);
            (!errors.is_empty()).then(|| render(&errors, "block", &block.text, Style::Plain))
        }
        "calm,error" => {
            let titles: Vec<_> = errors(&block.text).into_iter().map(|error| error.title).collect();
            if titles.is_empty() {
                return Some("this is accepted".to_owned());
            }
            let mut quoted =
                next.filter(|next| next.tag == "text")?.text.lines().filter_map(|line| line.strip_prefix("error: "));
            let stale = quoted.find(|quoted| !titles.iter().any(|title| title == quoted))?;
            Some(format!("the error is not {stale:?}, but {titles:?}"))
        }
        tag => (tag.starts_with("calm") && !["calm,fragment", "calmtest"].contains(&tag))
            .then(|| format!("unknown tag `{tag}`")),
    }
}

#[test]
fn programs_in_the_documents_check_or_fail_as_they_say() {
    let (mut complaints, mut programs) = (Vec::new(), 0);
    let root = glob::Pattern::escape(concat!(env!("CARGO_MANIFEST_DIR"), "/../../.."));
    for path in ["*.md", "docs/**/*.md"].iter().flat_map(|pattern| glob::glob(&format!("{root}/{pattern}")).unwrap()) {
        let path = path.unwrap();
        let document = std::fs::read_to_string(&path).unwrap();
        let blocks = blocks(&document);
        programs += blocks.iter().filter(|block| block.tag == "calm").count();
        for (index, block) in blocks.iter().enumerate() {
            let complaint = complaint(block, blocks.get(index + 1));
            complaints.extend(complaint.map(|complaint| format!("{}:{}: {complaint}", path.display(), block.line)));
        }
    }
    assert!(programs > 0, "the documents were not found");
    assert!(complaints.is_empty(), "{}", complaints.join("\n"));
}

/// The manual's configuration of HAProxy and the benchmark's, each as its lines without their comments.
fn configurations_of_haproxy() -> [(&'static str, Vec<String>); 2] {
    ["docs/operations/clients.md", "bench/machines/balancer"].map(|path| {
        let text = std::fs::read_to_string(format!("{}/../../../{path}", env!("CARGO_MANIFEST_DIR"))).unwrap();
        let lines = text.lines().skip_while(|&line| line != "global").take_while(|&line| line != "```");
        (path, lines.filter_map(|line| Some(line.split('#').next()?.trim().to_owned())).collect())
    })
}

/// Without these, HAProxy opens a connection to a gateway for every request once it has many clients.
#[test]
fn each_configuration_of_haproxy_keeps_its_idle_connections_however_many_files_are_in_use() {
    for (path, lines) in configurations_of_haproxy() {
        for setting in ["tune.pool-low-fd-ratio 100", "tune.pool-high-fd-ratio 100"] {
            assert!(lines.iter().any(|line| line == setting), "{path} lacks `{setting}`");
        }
    }
}

/// HAProxy stops reading such a connection while any one of its clients does not read.
#[test]
fn no_configuration_of_haproxy_shares_a_connection_of_http2_among_clients() {
    for (path, lines) in configurations_of_haproxy() {
        let servers = Vec::from_iter(lines.iter().filter(|line| line.contains("server gateway")));
        assert!(!servers.is_empty(), "{path} names no gateway");
        assert!(!servers.iter().any(|line| line.contains(" h2")), "{path} speaks HTTP/2 to the gateways");
    }
}

/// A busy gateway refuses most new connections to its public port, and so a check that is made there.
#[test]
fn no_configuration_of_haproxy_checks_a_gateway_at_its_public_port() {
    for (path, lines) in configurations_of_haproxy() {
        let mut checked = lines.iter().filter(|line| line.starts_with("server ") && line.contains(" check"));
        assert!(checked.all(|line| line.contains(" check port ")), "{path} does");
    }
}

/// A rolling restart is only a delay for clients that do this.
#[test]
fn each_configuration_of_haproxy_takes_a_refused_connection_to_another_gateway() {
    for (path, lines) in configurations_of_haproxy() {
        assert!(lines.iter().any(|line| line == "option redispatch 1"), "{path} does not");
    }
}
