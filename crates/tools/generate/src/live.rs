//! Makes requests live.

use std::collections::BTreeSet;

use becalm_ir::{Method, Program, Span};

use crate::early::changed;

/// Makes each GET of `text`, whose meaning is `program`, live if it just reads.
pub fn with_live_requests(text: &str, program: &Program, _seed: u64, _compiles: fn(&str) -> bool) -> String {
    let gets = program.requests.iter().filter(|request| request.method == Method::Get);
    let reading = gets.filter(|request| request.flow.all_steps().iter().all(|step| step.op.only_reads()));
    changed(text, &BTreeSet::from_iter(reading.map(|it| (Span { start: it.span.end, end: it.span.end }, " live"))))
}
