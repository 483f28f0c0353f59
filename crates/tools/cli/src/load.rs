//! From a path on the command line to a checked program.

use crate::terminal::printable;
use anyhow::{Context, Result, anyhow, bail};
use becalm_emit::Passes;
use becalm_interpret::{Fault, Scope};
use becalm_ir::{Program, StateKind};
use becalm_syntax::{Diagnostic, Style, TESTS_EXTENSION, render, render_warnings};
use std::io::IsTerminal;
use std::path::{Path, PathBuf};

#[derive(Clone)]
pub struct Source {
    /// The path of the `.calm` file itself.
    pub path: PathBuf,
    pub text: String,
}

pub struct Loaded {
    pub source: Source,
    pub program: Program,
    pub checked: becalm_check::Checked,
}

/// Reads, resolves and checks a program. Its errors are printed, and the one returned only counts them.
pub fn load(path: &Path) -> Result<Loaded> {
    load_sparing(path, |_| false)
}

/// Like [`load`], but a program that `is_deployed` is only warned of the errors that earlier releases overlooked. To mend them
/// would make it another version than the one that its cluster or its backup serves.
pub fn load_sparing(path: &Path, is_deployed: impl FnOnce(&Loaded) -> bool) -> Result<Loaded> {
    let loaded = load_leniently(path)?;
    let errors = loaded.overlooked_errors();
    if !errors.is_empty() && !is_deployed(&loaded) {
        let error = loaded.source.reject(&errors);
        eprintln!(
            "An earlier release may have accepted this text. If a cluster serves it, `becalm build --served` builds it."
        );
        return Err(error);
    }
    loaded.source.warn(&errors);
    Ok(loaded)
}

/// Rejects only what no release has accepted. It is for a program that has already been deployed, or has been generated.
pub fn load_leniently(path: &Path) -> Result<Loaded> {
    let source = Source::read(path)?;
    let program = becalm_resolve::resolve(&source.text).map_err(|errors| source.reject(&errors))?;
    let (checked, errors) = becalm_check::infer(&program);
    if !errors.is_empty() && !becalm_check::was_accepted(&program) {
        return Err(source.reject(&errors));
    }
    initial_values(&program).map_err(|error| source.reject(&[*error]))?;
    Ok(Loaded { source, program, checked })
}

/// Evaluates the states' initial values, because only that shows whether one is a runtime error, and the checker does
/// not. They use no variable and no setting, and share one budget, so that having more states does not make this take
/// longer.
fn initial_values(program: &Program) -> Result<(), Box<Diagnostic>> {
    let mut scope = Scope::strict(becalm_interpret::Context { program, settings: &[] });
    for state in &program.states {
        let StateKind::Ordered { initial, .. } = &state.kind else { continue };
        let label = match scope.eval(initial) {
            Ok(_) => continue,
            Err(Fault::OverBudget) => "it goes over the budget, which all initial values share",
            Err(_) => "it overflows or divides by zero",
        };
        return Err(Diagnostic::new("this initial value is a fault", initial.span, label).into());
    }
    Ok(())
}

impl Loaded {
    /// The errors in a program that some release may have accepted.
    pub fn overlooked_errors(&self) -> Vec<Diagnostic> {
        [becalm_check::infer(&self.program).1, becalm_check::errors_unless_deployed(&self.program)].concat()
    }

    /// Which of the cluster's tiers runs each of this program's roles.
    pub fn layout_in(&self, cluster: &becalm_cluster::Cluster) -> Result<becalm_node::Layout> {
        let roles = Vec::from_iter(self.program.roles.iter().map(|role| (role.name.as_str(), role.replicas)));
        let plan = self.to_emit().plan();
        Ok(cluster.layout_with_added_roles(&roles, |role| plan.needs_consensus(role))?)
    }

    pub fn to_emit(&self) -> becalm_emit::Source<'_> {
        let name = self.source.path.file_stem().and_then(|stem| stem.to_str()).unwrap_or("program");
        becalm_emit::Source {
            name,
            text: &self.source.text,
            program: &self.program,
            checked: &self.checked,
            passes: Passes::ALL,
        }
    }
}

impl Source {
    /// `path` is a `.calm` file, or a folder with exactly one.
    pub fn read(path: &Path) -> Result<Source> {
        let path = if path.is_dir() { only_program_in(path)? } else { path.to_owned() };
        let text = becalm_cluster::read_text(&path).with_context(|| format!("cannot read {}", path.display()))?;
        Ok(Source { path, text })
    }

    pub fn is_tests(&self) -> bool {
        self.path.extension().is_some_and(|extension| extension == TESTS_EXTENSION)
    }

    /// Where the tests of this program are, if it has any.
    pub fn path_of_tests(&self) -> PathBuf {
        self.path.with_extension(TESTS_EXTENSION)
    }

    /// Loads a text that some compiler has accepted, and so does not judge it again. `None` if it does not resolve.
    pub fn load_quietly(self) -> Option<Loaded> {
        let program = becalm_resolve::resolve(&self.text).ok()?;
        let (checked, _) = becalm_check::infer(&program);
        Some(Loaded { source: self, program, checked })
    }

    pub fn reject(&self, errors: &[Diagnostic]) -> anyhow::Error {
        self.print(errors, render);
        anyhow!("{} has {} error{}", self.path.display(), errors.len(), if errors.len() == 1 { "" } else { "s" })
    }

    pub fn warn(&self, warnings: &[Diagnostic]) {
        if !warnings.is_empty() {
            self.print(warnings, render_warnings);
        }
    }

    pub fn print(&self, diagnostics: &[Diagnostic], render: fn(&[Diagnostic], &str, &str, Style) -> String) {
        let coloured = std::io::stderr().is_terminal() && std::env::var_os("NO_COLOR").is_none();
        let path = self.path.display().to_string();
        let rendered = render(diagnostics, &path, &self.text, if coloured { Style::Coloured } else { Style::Plain });
        // The renderer replaces the source's own C0 characters, but not C1. The escapes that are left are its colours.
        let between_colours = rendered.split(|character| coloured && character == '\u{1b}').map(printable);
        eprintln!("{}", Vec::from_iter(between_colours).join("\u{1b}"));
    }
}

fn only_program_in(folder: &Path) -> Result<PathBuf> {
    let mut programs = Vec::new();
    for entry in folder.read_dir().with_context(|| format!("cannot read {}", folder.display()))? {
        let path = entry?.path();
        if path.extension().is_some_and(|extension| extension == "calm") {
            programs.push(path);
        }
    }
    match programs.len() {
        0 => bail!("there is no .calm file in {}", folder.display()),
        1 => Ok(programs.remove(0)),
        several => bail!("there are {several} .calm files in {}: name the one that you mean", folder.display()),
    }
}
