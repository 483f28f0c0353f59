//! The plan as one page that needs no other file: the picture, the tables, and the source that both link into.

use std::collections::BTreeMap;

use super::{Explanation, diagram};
use crate::Latency;

const STYLE: &str = include_str!("page.css");

/// `source` is the text that the plan was made from.
pub fn page(plan: &Explanation, title: &str, source: &str) -> String {
    let link = |line: usize| format!("<a href='#L{line}'>{line}</a>");
    let code = |text: &str| format!("<code>{}</code>", escape(text));
    let coordination = plan.coordination.iter().map(|point| {
        let why = point.global.iter().fold(point.reason.clone(), |why, global| format!("{why}; global: {global}"));
        [link(point.line), code(&point.operator), escape(&point.scope()), escape(point.how), escape(&why)]
    });
    let races = plan.races.iter().map(|race| [link(race.line), code(&race.operator), escape(&race.reason)]);
    let lower_bounds = plan.lower_bounds.iter().map(|reply| [link(reply.line), code(&reply.flow)]);
    let storage = plan.storage.iter().map(|it| [&it.role, &it.what, &it.lifetime.to_string()].map(|cell| escape(cell)));
    let key_by_key = plan.key_by_key.iter().map(|it| [link(it.line), code(&it.operator), escape(it.consequence)]);
    let rewrites = plan.rewrites.iter().map(|it| {
        let lines = Vec::from_iter(it.lines.iter().copied().map(link)).join(", ");
        [lines, code(&it.operator), it.pass.to_owned(), it.effect.to_owned()]
    });
    let paths = plan.paths.iter().map(|path| {
        let Latency { hops, syncs } = path.latency;
        [code(&path.flow), link(path.line), escape(&path.way()), hops.to_string(), syncs.to_string()]
    });
    let routing = plan.routing.iter().map(|it| [code(&it.flow), escape(&it.place())]);
    let title = escape(title);
    [
        format!("<!doctype html>\n<html lang='en'>\n<meta charset='utf-8'>\n<title>{title}</title>"),
        format!("<style>\n{STYLE}</style>\n<h1>{title}</h1>\n<pre>{}</pre>", escape(&plan.summary())),
        diagram(plan),
        table("Coordination", ["Line", "Step", "What", "How", "Why"], coordination),
        table("Marked as depending on order, but not coordinated", ["Line", "Step", "Why"], races),
        table("Replies that are only lower bounds", ["Line", "Request"], lower_bounds),
        table("Where each request is best served", ["Request", "Where"], routing),
        table("Rewritten by the optimiser", ["Lines", "Step", "Pass", "So"], rewrites),
        table("Hops and syncs in sequence", ["Request", "Answer", "Path", "Hops", "Syncs"], paths),
        table("Storage", ["Role", "What", "For how long"], storage),
        table("Not atomic: one key at a time", ["Line", "Step", "So"], key_by_key),
        format!("<h2>Source</h2>\n<pre class='source'>{}</pre>\n</html>\n", listing(plan, source)),
    ]
    .join("\n")
}

fn table<const N: usize>(heading: &str, columns: [&str; N], rows: impl Iterator<Item = [String; N]>) -> String {
    let rows: String = rows.map(|row| format!("<tr><td>{}\n", row.join("<td>"))).collect();
    if rows.is_empty() {
        return String::new();
    }
    format!("<h2>{heading}</h2>\n<table>\n<tr><th>{}\n{rows}</table>", columns.join("<th>"))
}

fn listing(plan: &Explanation, source: &str) -> String {
    let mut coordinated = BTreeMap::new();
    for edge in &plan.edges {
        edge.lines.iter().for_each(|line| *coordinated.entry(*line).or_default() |= edge.coordinated);
    }
    let line = |(text, number): (&str, usize)| {
        let class = coordinated.get(&number).map_or("", |&is: &bool| if is { "coordinated" } else { "monotone" });
        format!("<span id='L{number}' data-line='{number}' class='{class}'>{}</span>", escape(text))
    };
    source.lines().zip(1..).map(line).collect()
}

/// Escapes text for use as the content of an HTML element. Nothing that comes from a program is put in an attribute.
pub(super) fn escape(text: &str) -> String {
    text.replace('&', "&amp;").replace('<', "&lt;").replace('>', "&gt;")
}
