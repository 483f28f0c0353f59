//! `becalm fmt`: lays programs out in the one standard way.

use crate::load::Source;
use anyhow::{Context, ensure};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

#[derive(clap::Args)]
pub struct Args {
    /// Each a .calm or .calmtest file, or a folder with exactly one program, whose tests are then formatted too
    #[arg(default_value = ".")]
    paths: Vec<PathBuf>,
    /// Change nothing, and fail if anything would change
    #[arg(long)]
    check: bool,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let mut untidy = Vec::new();
    let mut sources = Vec::new();
    for path in &args.paths {
        let source = Source::read(path)?;
        let tests = Some(source.path_of_tests()).filter(|tests| path.is_dir() && tests.exists());
        sources.extend([source].into_iter().chain(tests.map(|tests| Source::read(&tests)).transpose()?));
    }
    for source in sources {
        let format = if source.is_tests() { becalm_syntax::format_tests } else { becalm_syntax::format };
        let formatted = format(&source.text).map_err(|errors| source.reject(&errors))?;
        let path = source.path.display();
        if formatted == source.text {
            continue;
        } else if args.check {
            untidy.push(path.to_string());
        } else {
            replace(&source.path, &formatted).with_context(|| format!("cannot write {path}"))?;
            println!("formatted {path}");
        }
    }
    ensure!(untidy.is_empty(), "not formatted: {}", untidy.join(", "));
    Ok(())
}

/// A full disk or a power cut must not cost the program its text. The file keeps its mode, and a link to it stays a link.
fn replace(path: &Path, text: &str) -> std::io::Result<()> {
    let path = path.canonicalize()?;
    let old = std::fs::File::options().write(true).open(&path)?.metadata()?;
    becalm_cluster::write_durably(&path, text.as_bytes(), old.mode())?;
    // Only root can give a file back to another user.
    _ = std::os::unix::fs::chown(&path, Some(old.uid()), Some(old.gid()));
    std::fs::set_permissions(&path, old.permissions())
}
