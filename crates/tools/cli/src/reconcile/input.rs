//! Reads an operator's file, and compares its keys with those that the cluster stores, before anything is changed.
//!
//! A correction of the wrong key succeeds, and leaves the right one to be sold or paid for again. A key that the cluster does not
//! know may only have been forgotten, so that gets a warning. One that also looks [damaged](super::damage), or is outside its
//! range, is refused.

use std::collections::HashSet;
use std::path::Path;

use anyhow::{Context, Result, ensure};
use becalm_interpret::Value;
use becalm_ir::{Program, RoleId, Type};
use becalm_node::{StepId, TableId};
use becalm_operate::admin::Admin;
use becalm_operate::key::whole;
use becalm_operate::reconcile::{Increment, KeyPage};

use super::corrections::onces;
use super::damage::Comparison;
use super::sheet::{self, Column, Row};
use crate::terminal::printable;

/// A message names this many lines.
const MOST_SHOWN: usize = 10;

#[derive(Clone, Copy)]
pub struct Input<'a> {
    pub path: &'a Path,
    /// The cluster to compare the keys with, unless the operator has vouched for them.
    pub admin: Option<&'a Admin<'a>>,
}

/// What a column's cells name.
pub enum Subject {
    /// Keys of this role.
    Key(RoleId),
    /// The part with this index of the identities of a `once`, whose parts have these types.
    Identity { once: StepId, parts: Vec<Type>, index: usize },
    /// Identities of the increments of this table's counters, which have this type.
    Increment(TableId, Type),
}

impl Input<'_> {
    /// Like [`sheet::read`]. The first columns have these `subjects`.
    pub fn read(&self, program: &Program, columns: &[Column], subjects: &[Subject]) -> Result<Vec<Row>> {
        let rows = sheet::read(program, self.path, columns)?;
        self.check(program, columns, subjects, &rows)?;
        Ok(rows)
    }

    pub fn check(&self, program: &Program, columns: &[Column], subjects: &[Subject], rows: &[Row]) -> Result<()> {
        let Some(admin) = self.admin else { return Ok(()) };
        let cells = |at: usize| rows.iter().filter_map(move |row| Some((row, text_of(&row.values[at])?)));
        let sources = Vec::from_iter(subjects.iter().map(|subject| Source::of(program, subject)));
        let mut comparisons = Vec::from_iter((0..subjects.len()).map(|at| Comparison::new(cells(at).map(|it| it.1))));
        let compare = |page: KeyPage| {
            for (source, comparison) in sources.iter().zip(&mut comparisons) {
                source.values(program, &page).iter().filter_map(text_of).for_each(|key| comparison.add_known(&key));
            }
        };
        admin.each_page_of_keys(compare).context("nothing was changed, since the keys cannot be checked")?;
        for (subject, comparison) in subjects.iter().zip(&mut comparisons) {
            let Subject::Increment(table, ty) = subject else { continue };
            let compare = |stored: Increment| {
                whole(program, ty, &stored.identity).iter().filter_map(text_of).for_each(|it| comparison.add_known(&it))
            };
            admin
                .each_increment(*table, false, compare)
                .context("nothing was changed, since the identities cannot be checked")?;
        }
        let (mut doubted, mut unknown) = (Vec::new(), Vec::new());
        for (at, comparison) in comparisons.iter().enumerate() {
            for (row, cell) in cells(at) {
                let place = || format!("line {} has {cell:?} for `{}`", row.line, columns[at].name);
                // No spreadsheet changes a JSON string.
                let doubt = comparison.doubt(&cell, &row.label).filter(|_| !row.cells[at].starts_with('"'));
                doubted.extend(doubt.map(|doubt| format!("{}, {doubt}", place())));
                unknown.extend((matches!(subjects[at], Subject::Key(_)) && !comparison.is_known(&cell)).then(place));
            }
        }
        for row in rows {
            for &(at, ref reason) in &row.out_of_range {
                let is_known =
                    comparisons.get(at).zip(text_of(&row.values[at])).is_some_and(|(all, it)| all.is_known(&it));
                let (line, cell, name) = (row.line, &row.cells[at], &columns[at].name);
                doubted.extend((!is_known).then(|| format!("line {line} has {cell:?} for `{name}`: {reason}")));
            }
        }
        let path = self.path.display();
        ensure!(
            doubted.is_empty(),
            "nothing was changed, because {path} has lines that may not name the right keys ({}):{}\nExport it again, with its \
             keys as text and without totals. If these lines are right, give `--exact-keys`",
            doubted.len(),
            first_of(&doubted)
        );
        if !unknown.is_empty() {
            eprintln!(
                "warning: {path} has keys that the cluster does not know ({}). Unless those were new in the forgotten time, or \
                 have expired or been erased, correct them and run this again:{}",
                unknown.len(),
                first_of(&unknown)
            );
        }
        Ok(())
    }
}

fn first_of(lines: &[String]) -> String {
    lines.iter().take(MOST_SHOWN).map(|line| format!("\n  {}", printable(line))).collect()
}

/// Any other value is written as JSON or as a variant, which its type checks.
fn text_of(value: &Value) -> Option<String> {
    match value {
        Value::Text(text) => Some(text.clone()),
        Value::Int(number) => Some(number.to_string()),
        _ => None,
    }
}

/// Where the cluster stores the values of a [`Subject`].
struct Source {
    tables: HashSet<TableId>,
    onces: HashSet<StepId>,
    ty: Type,
    /// The index of a part of the identity, unless the values are keys.
    part: Option<usize>,
}

impl Source {
    fn of(program: &Program, subject: &Subject) -> Source {
        match subject {
            Subject::Identity { once, parts, index } => Source {
                tables: HashSet::new(),
                onces: [*once].into(),
                ty: Type::Record(
                    parts.iter().zip(0..).map(|(ty, at): (_, u32)| (at.to_string(), ty.clone())).collect(),
                ),
                part: Some(*index),
            },
            // No page of keys has these.
            Subject::Increment(_, ty) => {
                Source { tables: HashSet::new(), onces: HashSet::new(), ty: ty.clone(), part: None }
            }
            &Subject::Key(role) => {
                // Roles whose keys have one name and one type are taken to have the same keys.
                let key = |role: RoleId| (&program.roles[role].key_name, program.roles[role].key.erased());
                let all_onces = program.requests.iter().flat_map(|request| onces(&request.flow));
                Source {
                    tables: program.states.iter().filter(|it| key(it.role) == key(role)).map(|it| it.table).collect(),
                    onces: all_onces.filter(|it| key(it.role) == key(role)).map(|it| it.step.id).collect(),
                    ty: key(role).1,
                    part: None,
                }
            }
        }
    }

    fn values(&self, program: &Program, page: &KeyPage) -> Vec<Value> {
        let of_states = page.keys.iter().filter(|it| self.tables.contains(&it.0)).map(|it| &it.1);
        let requests = page.requests.iter().filter(|it| self.onces.contains(&it.0));
        let all = of_states.chain(requests.map(|(_, key, identity)| if self.part.is_some() { identity } else { key }));
        let values = all.filter_map(|bytes| whole(program, &self.ty, bytes));
        values.map(|value| self.part.map(|at| value.fields()[at].clone()).unwrap_or(value)).collect()
    }
}
