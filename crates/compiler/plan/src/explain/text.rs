//! The plan as text for a terminal. What costs the most comes first.

use std::collections::BTreeSet;
use std::fmt::{self, Display, Formatter};

use super::{Coordination, Explanation, Flow, Lifetime, Path, Stream};
use crate::GATEWAY;

impl Display for Explanation {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        writeln!(f, "{}", self.summary())?;
        if !self.coordination.is_empty() {
            writeln!(f, "\nCoordination")?;
            self.coordination.iter().try_for_each(|point| coordination(f, point))?;
        }
        let races = self.races.iter().map(|race| [line(race.line), race.operator.clone(), quoted(&race.reason)]);
        section(f, "Marked as depending on order, but not coordinated", races)?;
        let lower_bounds = self.lower_bounds.iter().map(|reply| [line(reply.line), reply.flow.clone()]);
        section(f, "Replies that are only lower bounds", lower_bounds)?;
        self.write_roles(f)?;
        section(f, "Where each request is best served", self.routing.iter().map(|it| [it.flow.clone(), it.place()]))?;
        self.write_network(f)?;
        self.write_waits(f)?;
        let steps = self.key_by_key.iter().map(|it| [line(it.line), it.operator.clone(), it.consequence.to_owned()]);
        section(f, "Not atomic: one key at a time", steps)?;
        self.flows.iter().try_for_each(|flow| streams(f, flow))?;
        writeln!(f, "\nStorage")?;
        for storage in &self.storage {
            writeln!(f, "  at {}, {}\n      {}", storage.role, storage.what, storage.lifetime)?;
        }
        Ok(())
    }
}

impl Display for Lifetime {
    fn fmt(&self, f: &mut Formatter) -> fmt::Result {
        match self {
            Lifetime::FreedBy(what) => write!(f, "freed by {what}"),
            Lifetime::StaysBecause(why) => write!(f, "stays, because {why}"),
            Lifetime::ErasedWithin(when) => write!(f, "leaves every replica's files within {when}; a tombstone stays"),
            Lifetime::ExpiresAfter(when) => write!(f, "expires after {when}; a tombstone stays"),
        }
    }
}

impl Explanation {
    /// Three lines: the flows that are not coordinated, those that are, and whether anything is global.
    pub(super) fn summary(&self) -> String {
        let list = |items: Vec<String>| if items.is_empty() { "nothing".to_owned() } else { items.join(", ") };
        let flows = |coordinated: bool| {
            list(self.flows.iter().filter(|flow| flow.coordinated == coordinated).map(|f| f.name.clone()).collect())
        };
        let global = self.coordination.iter().filter(|point| point.global.is_some());
        let global = list(global.map(|point| format!("{} on {}", point.operator, line(point.line))).collect());
        format!("No coordination: {}\nCoordinated:     {}\nGlobal:          {global}", flows(false), flows(true))
    }

    fn write_roles(&self, f: &mut Formatter) -> fmt::Result {
        let gateway = [GATEWAY.to_owned(), "no state".to_owned(), "runs each request up to its `once`".to_owned()];
        let roles = self.roles.iter().map(|role| {
            [role.name.clone(), format!("by {}, {} replicas", role.key, role.replicas), role.duties.join("; ")]
        });
        section(f, "Roles", std::iter::once(gateway).chain(roles))
    }

    fn write_network(&self, f: &mut Formatter) -> fmt::Result {
        let edges = self.edges.iter().map(|edge| {
            let kind = if edge.coordinated { "coordinated" } else { "no agreement" };
            [
                edge.flow.clone(),
                format!("{} -> {}", edge.from, edge.to),
                edge.operator.clone(),
                format!("{kind}: {}", edge.mechanism.name()),
                lines(&edge.lines),
            ]
        });
        section(f, "Network", edges)?;
        let mechanisms: BTreeSet<_> = self.edges.iter().map(|edge| edge.mechanism).collect();
        section(f, "Mechanisms", mechanisms.iter().map(|used| [used.name().to_owned(), used.how().to_owned()]))
    }

    fn write_waits(&self, f: &mut Formatter) -> fmt::Result {
        let rewrites =
            self.rewrites.iter().map(|it| [it.flow.clone(), it.operator.clone(), it.pass.to_owned(), lines(&it.lines)]);
        section(f, "Rewritten by the optimiser", rewrites)?;
        let passes: BTreeSet<_> = self.rewrites.iter().map(|it| [it.pass, it.effect].map(str::to_owned)).collect();
        section(f, "Passes", passes.into_iter())?;
        let count = |number: u32, noun: &str| format!("{number:2} {noun}{}", if number == 1 { "" } else { "s" });
        let paths = self.paths.iter().map(|path| {
            let (hops, syncs) = (count(path.latency.hops, "hop"), count(path.latency.syncs, "sync"));
            [path.flow.clone(), hops, syncs, format!("to {}", line(path.line)), path.way()]
        });
        section(f, "Hops and syncs in sequence", paths)
    }
}

impl Path {
    /// Such as "line 12 else busy".
    pub(super) fn way(&self) -> String {
        let arms = if self.arms.is_empty() { "the main line".to_owned() } else { self.arms.join(", ") };
        if self.times_out { format!("{arms}, after a timeout") } else { arms }
    }
}

impl Coordination {
    /// Such as "a seal per room".
    pub(super) fn scope(&self) -> String {
        let mechanism = self.mechanism.name();
        match self.global {
            Some(_) => format!("{mechanism}, GLOBAL"),
            None => format!("{mechanism} per {}", self.per),
        }
    }
}

fn coordination(f: &mut Formatter, point: &Coordination) -> fmt::Result {
    writeln!(f, "  {}, in {}: {}", line(point.line), point.flow, point.operator)?;
    writeln!(f, "      what  {}, at {}, with key {}", point.scope(), point.role, point.key)?;
    writeln!(f, "      how   {}", point.how)?;
    writeln!(f, "      why   {}", point.reason)?;
    point.global.iter().try_for_each(|reason| writeln!(f, "      global because {reason}"))
}

fn streams(f: &mut Formatter, flow: &Flow) -> fmt::Result {
    let row = |stream: &Stream| {
        let arm = stream.arms.last().map(|arm| format!("{}{arm} => ", "  ".repeat(stream.arms.len())));
        let name = stream.name.as_ref().map(|name| format!(" (stream {name})"));
        let location = stream.key.as_ref().map_or(stream.role.clone(), |key| format!("{}[{key}]", stream.role));
        [
            stream.line.to_string(),
            format!("{}{}{}", arm.unwrap_or_default(), stream.operator, name.unwrap_or_default()),
            location,
            stream.order.clone(),
            stream.duplication.clone(),
            stream.boundedness.clone(),
            stream.value.clone().unwrap_or_default(),
        ]
    };
    section(f, &format!("Streams of {}: {}", flow.name, flow.detail), flow.streams.iter().map(row))
}

/// A heading over aligned columns, or nothing if there are no rows.
fn section<const N: usize>(f: &mut Formatter, heading: &str, rows: impl Iterator<Item = [String; N]>) -> fmt::Result {
    /// The most characters that a column is padded to. A longer entry pushes only its own row out of line.
    const WIDEST: usize = 60;
    let rows: Vec<_> = rows.collect();
    if rows.is_empty() {
        return Ok(());
    }
    let widths: [usize; N] = std::array::from_fn(|column| {
        rows.iter().map(|row| row[column].chars().count().min(WIDEST)).fold(0, usize::max)
    });
    writeln!(f, "\n{heading}")?;
    for row in rows {
        let cells: String = row.iter().zip(widths).map(|(cell, width)| format!("  {cell:width$}")).collect();
        writeln!(f, "{}", cells.trim_end())?;
    }
    Ok(())
}

fn line(number: usize) -> String {
    lines(&[number])
}

fn lines(numbers: &[usize]) -> String {
    let word = if numbers.len() == 1 { "line" } else { "lines" };
    format!("{word} {}", numbers.iter().map(usize::to_string).collect::<Vec<_>>().join(", "))
}

fn quoted(reason: &str) -> String {
    format!("\"{reason}\"")
}
