//! `becalm reconcile calls`, `answers` and `abandon`: end the workflows that a restore has brought back.

use std::collections::BTreeMap;
use std::io::Write;
use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use becalm_ir::{Program, Type};
use becalm_operate::admin::{Admin, TIMEOUT};
use becalm_operate::reconcile::{Answered, ResolveRefusal};

use super::sheet::{self, Column};
use crate::cluster::Existing;
use crate::terminal::printable;

const KEY: &str = "idempotency_key";

/// Prints each call as CSV, with empty cells for the operator's answer.
pub fn calls(existing: &Existing, patience: Duration, awaits_old_cluster: bool) -> Result<()> {
    let (cluster, report) =
        (existing.load()?, |left| eprintln!("Waiting for the calls' quiet time, of which {left} s are left."));
    let admin = Admin::new(&cluster, TIMEOUT)?;
    if awaits_old_cluster {
        admin.outwait_old_cluster(patience, report)?;
    }
    let calls = admin.restored_calls(patience, report)?;
    let mut out = csv::Writer::from_writer(std::io::stdout().lock());
    out.write_record([KEY, "service", "sent", "other_calls", "sent_to", "status", "body"])?;
    for call in &calls {
        let (sent, others) = (printable(call.body.as_deref().unwrap_or_default()), call.forgotten_calls.join(" "));
        let head = printable(call.head.as_deref().unwrap_or_default());
        out.write_record([&call.idempotency_key, &call.service, &sent, &others, &head, "", ""])?;
    }
    eprintln!("Calls that wait for your answer: {}.", calls.len());
    Ok(out.flush()?)
}

pub fn answers(existing: &Existing, file: &Path) -> Result<()> {
    let body = Type::Option(Box::new(Type::Text(None)));
    let columns = [(KEY, Type::Text(None)), ("status", Type::Int(Some((200, 599)))), ("body", body)];
    let rows = sheet::read_even_if_empty(&Program::default(), file, &columns.map(|(name, ty)| Column::new(name, ty)))?;
    if rows.is_empty() {
        println!("The file lists no call.");
        return Ok(());
    }
    let mut answers = BTreeMap::new();
    for row in &rows {
        // Any other text would be reported as a call that has been resolved before.
        let key = row.values[0].text();
        ensure!(
            key.len() == 32 && key.bytes().all(|byte| matches!(byte, b'0'..=b'9' | b'a'..=b'f')),
            "nothing was changed, because line {} of {} has {key:?} for `{KEY}`, which is not 32 hex digits in lower case",
            row.line,
            file.display()
        );
        let answer = (row.values[1].int() as u16, row.cells[2].as_str());
        let is_alone = answers.insert(row.values[0].text(), answer).is_none_or(|other| other == answer);
        ensure!(
            is_alone,
            "nothing was changed, because line {} of {} gives a call a second answer",
            row.line,
            file.display()
        );
    }
    let answered = Admin::new(&existing.load()?, TIMEOUT)?.answer_calls(&answers)?;
    let (mut out, mut failed) = (std::io::stdout().lock(), 0);
    writeln!(out, "line\t{KEY}\tresult\tdetail")?;
    for row in &rows {
        let (key, outcome) = (row.values[0].text(), answered.get(row.values[0].text()));
        failed += usize::from(!matches!(outcome, None | Some(Answered::Logged)));
        let (result, detail) = match outcome {
            Some(Answered::Logged) => ("resolved", "its leader has logged your answer"),
            None => ("not_stuck", "no call waits under this key, as when it has been resolved before"),
            Some(Answered::Refused(ResolveRefusal::FitsNoAnswer)) => {
                ("refused", "that fits no `answer` of its service")
            }
            Some(Answered::Refused(_)) => ("too_early", "run `becalm reconcile calls`, and then ask the service again"),
            Some(Answered::Unconfirmed) => ("unconfirmed", "it has ended, but another answer may have come first"),
        };
        writeln!(out, "{}\t{}\t{result}\t{detail}", row.line, printable(key))?;
    }
    ensure!(failed == 0, "some lines could not be carried out ({failed}). Each says why, and all others are done");
    Ok(())
}

pub fn abandon(existing: &Existing) -> Result<()> {
    let ended = Admin::new(&existing.load()?, TIMEOUT)?.abandon_untouched()?;
    let keys = ended.iter().filter(|it| it.effects.is_empty()).count();
    println!("Workflows that were abandoned: {}. Keys that were reopened: {keys}.", ended.len() - keys);
    Ok(())
}
