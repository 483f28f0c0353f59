//! Counts what became of the rows, shows the progress, and writes the file of rejects.

use std::collections::BTreeSet;
use std::fs::File;
use std::io::{BufRead, BufReader, BufWriter, IsTerminal, Read, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use serde_json::Value as Json;

use super::Args;
use super::objects::Object;
use super::refusals::Refusal;
use super::rows::Row;
use crate::terminal::printable;

/// How each line of a file of rejects begins. It is JSON and not CSV, so that no spreadsheet takes a cell for a formula.
const REJECT: &str = r#"{"_line":"#;
/// How many warnings are printed, and how many of the rejects that are in a file too.
const MOST_PRINTED: u64 = 10;

pub enum Fate {
    Done,
    Rejected(String),
    /// An earlier attempt may have taken effect, in this run or another. To correct such a row could make it count twice.
    Unknown(String),
    /// Every other row would fare the same.
    Hopeless(String),
}

impl Fate {
    /// `own` is `None` unless the program gave this answer. `is_in_doubt` says whether an earlier attempt of this run may have run.
    pub fn of(status: u16, said: String, own: Option<Refusal>, is_in_doubt: bool) -> Fate {
        match (status, own) {
            (200..300, _) => Fate::Done,
            (300..=399 | 401, None) => Fate::Hopeless(said),
            (410 | 500.., _) => Fate::Unknown(said),
            (_, Some(Refusal::Stored)) => Fate::Rejected(said),
            _ if is_in_doubt => Fate::Unknown(said),
            (_, Some(Refusal::Changeable)) => {
                Fate::Unknown(format!("{said} (this run was refused, but an earlier one need not have been)"))
            }
            _ => Fate::Rejected(said),
        }
    }
}

pub struct Report {
    rejects: Option<(PathBuf, BufWriter<File>)>,
    is_dry: bool,
    /// Whether the rejects are written in ASCII, so that they mean the same under `--encoding`.
    writes_ascii: bool,
    done: u64,
    rejected: u64,
    unknown: u64,
    warned: u64,
    /// How many bytes of the input have been read, and its size, or 0 if that is not known.
    input: (Arc<AtomicU64>, u64),
    began: Instant,
    shown_at: Instant,
    is_on_a_terminal: bool,
}

impl Report {
    pub fn new(args: &Args, input: (Arc<AtomicU64>, u64)) -> Result<Report> {
        let (rejects, is_dry) = (args.rejects.as_deref(), args.dry_run);
        let open = |it: &Path| {
            open_rejects(it, &args.file, args.from_line > 1).with_context(|| format!("cannot write {}", it.display()))
        };
        Ok(Report {
            rejects: rejects.map(|it| anyhow::Ok((it.into(), BufWriter::new(open(it)?)))).transpose()?,
            is_dry,
            writes_ascii: args.encoding.is_some(),
            done: 0,
            rejected: 0,
            unknown: 0,
            warned: 0,
            input,
            began: Instant::now(),
            shown_at: Instant::now(),
            is_on_a_terminal: std::io::stderr().is_terminal(),
        })
    }

    /// Gives the row back if it is to be sent.
    pub fn admit(&mut self, row: Row) -> Result<Option<Row>> {
        if let Some(warning) = &row.warning {
            self.warned += 1;
            if self.warned <= MOST_PRINTED {
                self.say(&format!("warning: line {}: {warning}", row.line));
            }
        }
        match &row.call {
            Ok(_) => Ok(Some(row)),
            Err(problem) => self.ended(&row, Fate::Rejected(problem.clone())).map(|()| None),
        }
    }

    /// Takes a row of a dry run.
    pub fn checked(&mut self, row: Row) -> Result<()> {
        self.show_progress(row.line);
        self.admit(row)?.map_or(Ok(()), |row| self.ended(&row, Fate::Done))
    }

    pub fn ended(&mut self, row: &Row, fate: Fate) -> Result<()> {
        match fate {
            Fate::Done => self.done += 1,
            Fate::Hopeless(said) => bail!("line {} was answered with {said}", row.line),
            Fate::Unknown(said) => {
                self.unknown += 1;
                self.say(&format!("line {} may or may not have taken effect: {said}", row.line));
            }
            Fate::Rejected(why) => {
                self.rejected += 1;
                if self.rejects.is_none() || self.rejected <= MOST_PRINTED {
                    self.say(&format!("line {} is rejected: {why}", row.line));
                }
                if let Some((path, file)) = &mut self.rejects {
                    writeln!(file, "{}", reject(row, &why, self.writes_ascii))
                        .with_context(|| format!("cannot write {}", path.display()))?;
                }
            }
        }
        Ok(())
    }

    /// Every row before the line `oldest` has been dealt with.
    pub fn show_progress(&mut self, oldest: u64) {
        if self.shown_at.elapsed() < Duration::from_millis(if self.is_on_a_terminal { 500 } else { 10_000 }) {
            return;
        }
        self.shown_at = Instant::now();
        // Whoever goes on from that line after a kill must have the rejects before it.
        self.rejects.iter_mut().for_each(|(_, file)| _ = file.flush());
        let percent = (100 * self.input.0.load(Ordering::Relaxed)).checked_div(self.input.1);
        let (rate, percent) =
            (self.done as f64 / self.began.elapsed().as_secs_f64(), percent.map(|it| format!("{it}%. ")));
        let progress =
            format!("{}At line {oldest}, {rate:.0} rows a second. {}", percent.unwrap_or_default(), self.counts());
        if self.is_on_a_terminal {
            _ = write!(std::io::stderr(), "\x1b[K{progress}\r")
        } else {
            eprintln!("{progress}")
        }
    }

    pub fn finish(mut self, outcome: Result<()>) -> Result<()> {
        if self.warned > MOST_PRINTED {
            self.say(&format!("warning: {} more rows have warnings", self.warned - MOST_PRINTED));
        }
        self.say(&format!("It took {:.1} s.", self.began.elapsed().as_secs_f64()));
        println!("{}", self.counts());
        if let Some((path, file)) = &mut self.rejects {
            file.flush().with_context(|| format!("cannot write {}", path.display()))?;
        }
        outcome.context("the import is unfinished")?;
        match &self.rejects {
            Some((path, _)) if self.rejected > 0 => bail!("the rejected rows are in {}", path.display()),
            None if self.rejected > 0 => bail!("some rows are rejected. --rejects writes them to a file"),
            _ if self.unknown > 0 => {
                bail!("some rows may not have taken effect. `becalm show` says what their keys have")
            }
            _ => Ok(()),
        }
    }

    fn counts(&self) -> String {
        match self.is_dry {
            true => format!("Valid: {}. Rejected: {}. Nothing was sent.", self.done, self.rejected),
            false => format!("Done: {}. Rejected: {}. Unknown: {}.", self.done, self.rejected, self.unknown),
        }
    }

    fn say(&self, line: &str) {
        eprintln!("{}{}", if self.is_on_a_terminal { "\x1b[K" } else { "" }, printable(&line.replace('\n', " ")));
    }
}

/// A row's line in the file of rejects.
pub fn reject(row: &Row, why: &str, in_ascii: bool) -> String {
    let fields = match Object::parse(&row.fields) {
        Ok(object) => {
            let kept = object.members().filter(|&(name, ..)| name != "_line" && name != "_error");
            kept.map(|(_, name, value)| format!(",{name}:{}", value.as_str())).collect()
        }
        Err(_) => format!(r#","_text":{}"#, Json::from(String::from_utf8_lossy(&row.fields))),
    };
    let line = printable(&format!(r#"{REJECT}{},"_error":{}{fields}}}"#, row.line, Json::from(why)));
    let escaped = |unit: u16| if unit < 0x80 { char::from(unit as u8).into() } else { format!("\\u{unit:04x}") };
    if in_ascii { line.encode_utf16().map(escaped).collect() } else { line }
}

/// The lines that a file of rejects has, and that have not been corrected there.
pub fn rejected_lines(path: &Path) -> Result<BTreeSet<u64>> {
    let mut lines = BTreeSet::new();
    if path.is_file() {
        for reject in BufReader::new(File::open(path)?).split(b'\n') {
            let reject = reject?;
            let Ok(object) = Object::parse(&reject) else { continue };
            let line = object.field("_line").ok().flatten().filter(|_| object.has("_error"));
            lines.extend(line.and_then(|it| it.as_str().parse::<u64>().ok()));
        }
    }
    Ok(lines)
}

/// Replaces the rejects of an earlier run, unless this one `goes_on` from that, but no other file.
fn open_rejects(path: &Path, input: &Path, goes_on: bool) -> Result<File> {
    let mut file = File::options().append(true).create(true).mode(0o600).open(path)?;
    let own = file.metadata()?;
    if own.is_file() {
        let input = std::fs::metadata(if input == "-" { Path::new("/dev/stdin") } else { input });
        ensure!(!input.is_ok_and(|it| (it.dev(), it.ino()) == (own.dev(), own.ino())), "it is the input");
        let mut start = Vec::new();
        File::open(path)?.take(REJECT.len() as u64).read_to_end(&mut start)?;
        ensure!(REJECT.as_bytes().starts_with(&start), "it exists, and is not a file of rejects");
        match goes_on && !start.is_empty() {
            // A kill may have cut the last line short.
            true => writeln!(file)?,
            false => file.set_len(0)?,
        }
    }
    Ok(file)
}
