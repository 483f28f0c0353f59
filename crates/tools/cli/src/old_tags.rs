//! `becalm old-tags`: lists the keys in which release 0.3.0 or 0.4.0 stored a `?` field after an enum.

use anyhow::{Result, ensure};
use becalm_operate::admin::{Admin, TIMEOUT};

use crate::cluster::Existing;
use crate::terminal::printable;

#[derive(clap::Args)]
#[command(after_help = "It changes nothing, and fails if it lists any key. See docs/operations/upgrades.md.")]
pub struct Args {
    #[command(flatten)]
    cluster: Existing,
}

pub fn run(args: Args) -> Result<()> {
    let cluster = args.cluster.load()?;
    let admin = Admin::new(&cluster, TIMEOUT)?;
    let (program, mut count) = (crate::deployed::program(&admin, None)?.program, 0);
    for state in program.states.iter().filter(|it| program.may_have_old_tags(it)) {
        becalm_launch::old_data::scan(&admin, &program, state, |key| {
            println!("{}", printable(&format!("{}[{key}]", state.name)));
            count += 1;
        })?;
    }
    ensure!(count == 0, "keys with old tags: {count}. {}", becalm_launch::old_data::ABOUT_OLD_TAGS);
    eprintln!("No key has old tags.");
    Ok(())
}
