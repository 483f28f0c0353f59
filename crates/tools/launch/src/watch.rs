//! `becalm up --watch`: runs `up` as a child, and another in its place whenever the program is saved.
//!
//! An edit is judged and built while the last one still serves, so one that fails stops nothing.

use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use signal_hook::consts::{SIGINT, SIGTERM};

use crate::files;
use crate::group::Group;

const POLL: Duration = Duration::from_millis(100);

/// What a child is to do.
#[derive(Clone, Copy, PartialEq)]
pub enum Stage {
    FirstStart,
    /// Judge an edit against the folder's data, and build it, but start nothing.
    Trial,
    /// Build it for a folder that has no data.
    FreshTrial,
    Restart,
}

pub struct Watch<'a> {
    /// The program's text, unless it cannot be read just now.
    pub read: &'a dyn Fn() -> Option<String>,
    /// Prints the program's errors, and says whether it has none.
    pub is_valid: &'a dyn Fn() -> bool,
    pub command: &'a dyn Fn(Stage) -> Command,
    /// The cluster's folder, if its data may be thrown away.
    pub scratch: Option<&'a Path>,
}

struct Children {
    group: Group,
    stop: Arc<AtomicBool>,
    up: Option<Child>,
}

impl Watch<'_> {
    /// Returns once a signal has said to stop.
    pub fn run(&self) -> Result<()> {
        let _lock = self.scratch.map(claim_scratch).transpose()?;
        let mut children = Children { group: Group::new()?, stop: Arc::default(), up: None };
        for signal in [SIGINT, SIGTERM] {
            becalm_net::os::take_over(signal, || signal_hook::flag::register(signal, children.stop.clone()))?;
        }
        let mut served = (self.read)();
        let (mut tried, mut seen) = (served.clone(), served.clone());
        children.up = Some(children.spawn(self, Stage::FirstStart)?);
        while children.pause() {
            if children.up.take_if(|up| !matches!(up.try_wait(), Ok(None))).is_some() {
                eprintln!("Nothing is being served. Save the program to try again.");
                served = None;
            }
            // An editor may take a moment to write the file, so it must read the same twice.
            let text = (self.read)();
            if std::mem::replace(&mut seen, text.clone()) != text || text.is_none() || text == tried {
                continue;
            }
            tried = text;
            if tried == served {
                eprintln!("The program is again the one that is served.");
            } else if let Some(starts_afresh) = self.try_edit(&children)? {
                // A text that was saved during the build has not been tried.
                if (self.read)() != tried {
                    tried = None;
                    continue;
                }
                children.stop_up();
                if let Some(dir) = self.scratch.filter(|_| starts_afresh) {
                    eprintln!("This edit cannot have the old data, so the scratch folder starts empty.");
                    empty(dir)?;
                }
                (children.up, served) = (Some(children.spawn(self, Stage::Restart)?), tried.clone());
            } else if children.pause() {
                eprintln!("The edit is not served, and nothing was stopped. Save the program to try again.");
            }
        }
        children.stop_up();
        Ok(())
    }

    /// Returns whether the edit needs an empty folder, unless it cannot be served at all.
    fn try_edit(&self, children: &Children) -> Result<Option<bool>> {
        let passes = |stage| {
            let mut trial = children.spawn(self, stage)?;
            while children.pause() {
                if let Some(status) = trial.try_wait()? {
                    return Ok(status.success());
                }
            }
            trial.kill().and_then(|()| trial.wait()).map(|_| false).context("cannot end the build")
        };
        Ok(match (self.is_valid)() {
            true if passes(Stage::Trial)? => Some(false),
            true if self.scratch.is_some() && passes(Stage::FreshTrial)? => Some(true),
            _ => None,
        })
    }
}

impl Children {
    fn spawn(&self, watch: &Watch, stage: Stage) -> Result<Child> {
        self.group.spawn((watch.command)(stage).stdin(Stdio::null()))
    }

    /// False once a signal has said to stop.
    fn pause(&self) -> bool {
        std::thread::sleep(POLL);
        !self.stop.load(Ordering::Relaxed)
    }

    fn stop_up(&mut self) {
        if let Some(mut up) = self.up.take() {
            // These fail only for a process that has gone.
            _ = kill_process(Pid::from_child(&up), Signal::TERM);
            _ = up.wait();
        }
    }
}

/// Empties the folder, and keeps any other watcher out of it for as long as the result lives.
fn claim_scratch(dir: &Path) -> Result<std::fs::File> {
    becalm_cluster::own_folder(dir.parent().context("a scratch folder is within another")?)?;
    let lock = files::open_lock(&dir.with_extension("watch"))?;
    lock.try_lock().with_context(|| format!("{} is in use: stop that watcher, or give --dir", dir.display()))?;
    empty(dir).map(|()| lock)
}

fn empty(dir: &Path) -> Result<()> {
    let _lock = crate::up::claim(dir)?;
    std::fs::remove_dir_all(dir).with_context(|| format!("cannot empty {}", dir.display()))
}
