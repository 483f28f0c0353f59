//! `becalm backup`: copies one consistent cut of a running cluster to a folder or to S3.

use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use becalm_backup::take::{Options, Source, take};
use becalm_backup::{Place, Program, mebibytes};
use becalm_cluster::{Cluster, SettingValue, Size};
use becalm_ir::Type;

use crate::cluster::Existing;

#[derive(clap::Args)]
#[command(
    after_help = "The backup has all that was acknowledged before it began. Only what the place lacks is copied, so \
                        if the command is cut short, run it again. It prints the backup's id. See docs/operations/backups.md."
)]
pub struct Args {
    #[command(flatten)]
    cluster: Existing,
    /// A folder, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "PLACE")]
    to: String,
    /// The most that is read from each replica in a second
    #[arg(long, value_name = "SIZE", default_value = "32MiB")]
    rate: Size,
    /// How many replicas are read at once
    #[arg(long, value_name = "N", default_value = "8")]
    parallel: NonZeroUsize,
    /// Give up if the backup cannot begin within this long
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    wait: u32,
}

pub fn run(args: Args) -> Result<()> {
    ensure!(args.rate.0 >= 1 << 20, "--rate must be at least 1MiB");
    args.cluster.load()?.load_secrets()?;
    let (place, began, patience) =
        (Place::open_or_make(&args.to)?, Instant::now(), Duration::from_secs(args.wait.into()));
    let (backup, copied) =
        take(&args.cluster, &place, &Options { rate: args.rate.0, parallel: args.parallel.get(), patience })?;
    for node in backup.absentees() {
        eprintln!("warning: it has no image of `{node}`. It is whole without that, but would take longer to restore");
    }
    let (size, copied, seconds) = (mebibytes(backup.bytes()), mebibytes(copied), began.elapsed().as_secs_f64());
    eprintln!(
        "The backup has {size} of {} replicas. That took {seconds:.1} s, and {copied} were new.",
        backup.replicas()
    );
    backup.deadline(None).inspect(|deadline| eprintln!("It has data that may be erased, so drop it by {deadline}."));
    println!("{}", backup.id);
    let overdue = backup.overdue_before(&place).context("the backup is saved, but the earlier ones cannot be read")?;
    ensure!(
        overdue.is_empty(),
        "the backup is saved, but earlier ones may keep erased data for longer than the program's `within`. Drop them:\n  \
         becalm backups {} --drop {}",
        args.to,
        overdue.join(" --drop ")
    );
    Ok(())
}

impl Source for Existing {
    fn cluster(&self) -> Result<Cluster> {
        self.load()
    }

    fn without_secrets(&self, program: &Program) -> Result<(Cluster, Option<String>)> {
        let (mut file, mut secrets) = (Cluster::parse(&becalm_cluster::read_text(self.file()?)?)?, BTreeSet::new());
        let mut declared = BTreeSet::new();
        for (_, text) in &program.versions {
            let version = becalm_resolve::resolve(text).ok().context("this release cannot read the nodes' program")?;
            secrets.extend(version.settings.iter().filter(|it| it.ty == Type::Secret).map(|it| it.name.clone()));
            declared.extend(version.settings.into_iter().map(|it| it.name));
        }
        // A setting that is there for an edit to come may be a secret too.
        file.settings.retain(|name, _| declared.contains(name));
        for (name, value) in file.settings.iter_mut().filter(|(name, _)| secrets.contains(*name)) {
            if !matches!(value, SettingValue::File { .. } | SettingValue::Env { .. }) {
                *value = SettingValue::File { file: name.into() };
            }
        }
        let of_up = becalm_launch::restored::memory_of(&self.file()?.with_file_name(""), &secrets, &mut file)?;
        Ok((file, of_up))
    }
}
