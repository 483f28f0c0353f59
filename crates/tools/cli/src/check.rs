//! `becalm check`: says whether a program is well formed, and safe to split.

use crate::load::{load, load_leniently};
use crate::versions;
use std::path::PathBuf;

#[derive(clap::Args)]
pub struct Args {
    /// A .calm file, or a folder with exactly one
    path: PathBuf,
    /// The version that is running: say what each change means for its data, and refuse an edit that cannot be rolled out
    #[arg(long, value_name = "PATH")]
    against: Option<PathBuf>,
    #[command(flatten)]
    consent: versions::Consent,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let loaded = load(&args.path)?;
    let is_empty = loaded.source.text.lines().map(str::trim).all(|line| line.is_empty() || line.starts_with("//"));
    anyhow::ensure!(!is_empty, "{} declares nothing: has it been saved?", loaded.source.path.display());
    loaded.source.warn(&becalm_check::warnings(&loaded.program));
    if let Some(old) = args.against.as_deref().map(load_leniently).transpose()? {
        versions::allow_edit(&old, &loaded, args.consent.terms())?;
        becalm_edits::changes(&old.to_emit().edition(), &loaded.to_emit().edition())
            .iter()
            .for_each(|it| println!("- {it}"));
        println!("It can be rolled out on the data of {}.", old.source.path.display());
    }
    let (requests, roles) = (loaded.program.requests.len(), loaded.program.roles.len());
    println!("{}: ok (requests: {requests}, roles: {roles})", loaded.source.path.display());
    Ok(())
}
