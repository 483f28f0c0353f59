//! `becalm cancel`: ends workflows that are waiting. One that has changed something ends only if its effects are named.

use crate::cluster::Existing;
use anyhow::bail;
use becalm_operate::admin::{Admin, TIMEOUT};
use becalm_operate::cancel::{Scope, Verdicts};
use std::path::PathBuf;

#[derive(clap::Args)]
#[command(
    after_help = "A workflow that has changed nothing has its holds released, and its request is answered with 409 \
                        `cancelled`, now and at every retry. One that has merged, folded, committed or called, or may \
                        have, is refused, and its effects are listed. Undo or accept those, and then name them with \
                        --abandon. They stay, its holds are ended as you say, and its request is answered with 500 `abandoned`. \
                        Neither can be undone."
)]
pub struct Args {
    #[command(flatten)]
    cluster: Existing,
    /// The node that `becalm workflows` shows, or any other replica of its shard
    node: String,
    /// The numbers that it shows
    #[arg(required = true)]
    workflows: Vec<u64>,
    /// Their partition. Without it, every leader must answer, and no other workflow may have any of the numbers
    #[arg(long)]
    partition: Option<u16>,
    /// End one workflow that has changed something, if its effects are still the ones listed under this digest
    #[arg(long, value_name = "DIGEST")]
    abandon: Option<String>,
    /// Take the units of the take with this number for good
    #[arg(long, value_name = "TAKE", requires = "abandon", value_delimiter = ',')]
    commit: Vec<usize>,
    /// Give the units of the take with this number back
    #[arg(long, value_name = "TAKE", requires = "abandon", value_delimiter = ',')]
    release: Vec<usize>,
    /// Never let the keys that it has sealed be sealed again, since what it has paid for them stands
    #[arg(long, requires = "abandon", conflicts_with = "reopen")]
    mark_sealed: bool,
    /// Let those keys be sealed, and paid for, again
    #[arg(long, requires = "abandon")]
    reopen: bool,
    /// Give back the units of takes that a forced recovery has forgotten, which your own records show were not sold
    // This puts those units on sale with no recount. It is off because they may have been sold, and would be sold
    // again. There is no gain to measure. See `journal/bugs/430-cancel-releases-a-forgotten-take.md`.
    #[arg(long, conflicts_with = "abandon")]
    unsold: bool,
    /// The program, to show keys as values [default: the one in CLUSTER, if that is a folder]
    #[arg(long, value_name = "PATH")]
    program: Option<PathBuf>,
}

pub fn run(args: Args) -> anyhow::Result<()> {
    let (cluster, program) = (args.cluster.load()?, args.cluster.program(args.program.as_deref())?);
    let (admin, node) = (Admin::new(&cluster, TIMEOUT)?, &cluster.nodes[cluster.node_id(&args.node)? as usize]);
    let scope = Scope { replica: node, partition: args.partition };
    match (&args.abandon, &args.workflows[..]) {
        (None, workflows) => admin.cancel(scope, workflows, args.unsold, program.as_ref())?,
        (Some(effects_digest), &[workflow]) => {
            let marks_sealed = (args.mark_sealed || args.reopen).then_some(args.mark_sealed);
            let verdicts = Verdicts { effects_digest, commit: &args.commit, release: &args.release, marks_sealed };
            admin.abandon(scope, workflow, &verdicts, program.as_ref())?
        }
        (Some(_), _) => bail!("a digest names the effects of one workflow, so abandon them one at a time"),
    }
    println!("All have ended.");
    Ok(())
}
