//! The plan as a picture: a column for each role, a band for each flow, and an arrow for each edge.

use super::page::escape;
use super::{Coordination, Edge, Explanation, Flow};
use crate::{GATEWAY, Mechanism};

/// All in pixels.
const NAMES_WIDTH: usize = 250;
const COLUMN_WIDTH: usize = 230;
const HEADER_HEIGHT: usize = 66;
const ROW_HEIGHT: usize = 46;
const BAND_PADDING: usize = 8;
const LEGEND_HEIGHT: usize = 44;

const STYLE: &str = include_str!("diagram.css");

/// The three kinds of arrow, by their class and meaning. They differ in line and head as well as in colour.
const KINDS: [(&str, &str); 3] = [
    ("monotone", "monotone, or a racy read: no leader"),
    ("coordinated", "coordinated: agreed for one key"),
    ("external", "external call, under an idempotency key"),
];

/// A whole SVG document. Arrows link to `#L<line>`.
pub fn diagram(plan: &Explanation) -> String {
    let roles = plan.roles.iter().map(|role| (&*role.name, format!("by {}, {} replicas", role.key, role.replicas)));
    let services = plan.services.iter().map(|name| (&**name, "external service".to_owned()));
    let columns: Vec<_> = std::iter::once((GATEWAY, "no state".to_owned())).chain(roles).chain(services).collect();
    let width = NAMES_WIDTH + COLUMN_WIDTH * columns.len().max(3);
    let mut picture = Picture { plan, columns, width, y: HEADER_HEIGHT, back: Vec::new(), front: Vec::new() };
    for (index, flow) in plan.flows.iter().enumerate() {
        picture.band(flow, index % 2 == 0);
    }
    picture.headers();
    picture.legend();
    let height = picture.y + LEGEND_HEIGHT;
    format!(
        "<svg xmlns='http://www.w3.org/2000/svg' class='plan' viewBox='0 0 {width} {height}' width='{width}'>\n\
         <style>\n{STYLE}</style>\n<rect class='paper' width='{width}' height='{height}'/>\n{}\n{}\n</svg>\n",
        picture.back.join("\n"),
        picture.front.join("\n"),
    )
}

struct Picture<'a> {
    plan: &'a Explanation,
    columns: Vec<(&'a str, String)>,
    width: usize,
    /// Where the next band begins.
    y: usize,
    back: Vec<String>,
    front: Vec<String>,
}

impl Picture<'_> {
    fn x(&self, name: &str) -> usize {
        centre(self.columns.iter().position(|(column, _)| *column == name).unwrap_or_default())
    }

    fn headers(&mut self) {
        for (index, (name, detail)) in self.columns.iter().enumerate() {
            let (x, bottom, name, detail) = (centre(index), self.y, escape(name), escape(detail));
            self.back.push(format!(
                "<path class='lane' d='M{x} 54V{bottom}'/>\
                 <rect class='role' x='{}' y='10' width='170' height='44' rx='6'/>\
                 <text class='name middle' x='{x}' y='29'>{name}</text>\
                 <text class='detail middle' x='{x}' y='46'>{detail}</text>",
                x - 85
            ));
        }
    }

    fn band(&mut self, flow: &Flow, shaded: bool) {
        let edges: Vec<_> = self.plan.edges.iter().filter(|edge| edge.flow == flow.name).collect();
        let (top, height) = (self.y, ROW_HEIGHT * edges.len().max(1) + BAND_PADDING);
        if shaded {
            self.back.push(format!("<rect class='band' y='{top}' width='{}' height='{height}'/>", self.width));
        }
        self.front.push(format!(
            "<a href='#L{}'><text class='name' x='16' y='{}'>{}</text>\
             <text class='detail' x='16' y='{}'>{}</text></a>",
            flow.line,
            top + 23,
            escape(&flow.name),
            top + 39,
            escape(&flow.detail)
        ));
        for (row, edge) in edges.into_iter().enumerate() {
            self.front.push(self.edge(edge, top + 30 + row * ROW_HEIGHT));
        }
        self.y += height;
    }

    fn edge(&self, edge: &Edge, y: usize) -> String {
        let (from, to, line) = (self.x(&edge.from), self.x(&edge.to), edge.lines[0]);
        let (kind, _) = KINDS[usize::from(edge.coordinated) + usize::from(edge.mechanism == Mechanism::Call)];
        let is_here = |point: &&Coordination| point.line == line && point.operator == edge.operator;
        let point = self.plan.coordination.iter().find(is_here);
        let note = point.map_or(edge.mechanism.name().to_owned(), |point| point.scope());
        let reason = point.map(|point| format!("\n{}", point.reason)).unwrap_or_default();
        let more = if edge.lines.len() > 1 { format!(" and {} more", edge.lines.len() - 1) } else { String::new() };
        // Labels start beside the sender, so that they read in the direction of the arrow.
        let (x, anchor) = match to.cmp(&from) {
            std::cmp::Ordering::Less => (from - 10, "end"),
            std::cmp::Ordering::Equal => (from - 14, "end"),
            std::cmp::Ordering::Greater => (from + 10, "start"),
        };
        format!(
            "<a href='#L{line}' class='{kind}'><title>{}{}</title>{}\
             <text class='operator {anchor}' x='{x}' y='{}'>{}</text>\
             <text class='detail {anchor}' x='{x}' y='{}'>{} · line {line}{more}</text></a>",
            edge.mechanism.how(),
            escape(&reason),
            arrow(from, to, y, kind == "coordinated"),
            y - 6,
            escape(&edge.operator),
            y + 14,
            escape(&note),
        )
    }

    fn legend(&mut self) {
        let y = self.y + LEGEND_HEIGHT / 2;
        for (index, (kind, meaning)) in KINDS.iter().enumerate() {
            let x = 20 + index * 300;
            let sample = arrow(x, x + 44, y, *kind == "coordinated");
            let text = format!("<text class='detail' x='{}' y='{}'>{meaning}</text>", x + 56, y + 4);
            self.front.push(format!("<g class='{kind}'>{sample}{text}</g>"));
        }
    }
}

fn centre(column: usize) -> usize {
    NAMES_WIDTH + column * COLUMN_WIDTH + COLUMN_WIDTH / 2
}

/// Draws an arrow between two roles. One from a role to itself is a loop. A coordinated arrow ends in a diamond.
fn arrow(from: usize, to: usize, y: usize, coordinated: bool) -> String {
    let (start, shaft) =
        if from == to { (y - 14, format!("h26a7 7 0 0 1 0 14H{}", to + 6)) } else { (y, format!("H{to}")) };
    let head = match (coordinated, to > from) {
        (true, _) => "m-8 0l8 -8l8 8l-8 8z",
        (false, true) => "m2 0l-12 -5v10z",
        (false, false) => "m-2 0l12 -5v10z",
    };
    format!(
        "<path class='shaft' d='M{from} {start}{shaft}'/><circle class='head' cx='{from}' cy='{start}' r='3'/>\
         <path class='head' d='M{to} {y}{head}'/>"
    )
}
