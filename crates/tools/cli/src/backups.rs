//! `becalm backups`: lists the backups in a place, verifies one, or drops some.

use std::io::Write;
use std::num::NonZeroUsize;
use std::time::Duration;

use anyhow::{Result, ensure};
use becalm_backup::tend::{Choice, Company, IF_UNSOUND, drop_backups, verify};
use becalm_backup::{Backup, Deadline, Place, mebibytes};

use crate::terminal::printable;

#[derive(clap::Args)]
#[command(
    after_help = "With no option, it lists the backups, oldest first. Backups share their files, so drop them only \
                        with this command. See docs/operations/backups.md."
)]
pub struct Args {
    /// A folder, or s3://BUCKET/PREFIX
    place: String,
    /// Read all of this backup, and compare it with its checksums [default: the latest]
    #[arg(long, value_name = "ID", conflicts_with_all = ["keep", "drop"])]
    verify: Option<Option<String>>,
    /// Drop all but the latest N, once the latest has been verified
    #[arg(long, value_name = "N", conflicts_with = "drop")]
    keep: Option<NonZeroUsize>,
    /// Drop this backup. May be repeated
    #[arg(long, value_name = "ID")]
    drop: Vec<String>,
    /// How long to wait for a backup that is being taken, before any is dropped
    #[arg(long, value_name = "SECONDS", default_value_t = 60)]
    wait: u32,
    /// Write nothing while dropping, since the place is full. No other command may be using it
    // This frees a place that cannot take even a lock. It is off because a backup that is taken meanwhile can lose files.
    // There is no gain to measure. See `journal/deleting-on-proof.md`.
    #[arg(long, conflicts_with = "verify")]
    no_lock: bool,
}

pub fn run(args: Args) -> Result<()> {
    let place = Place::open(&args.place)?;
    if let Some(id) = &args.verify {
        return check(&place, &Backup::load(&place, id.as_deref())?);
    } else if args.keep.is_none() && args.drop.is_empty() {
        return list(&place);
    }
    let choice = args.keep.map_or(Choice::These(args.drop), |count| Choice::AllButTheLatest(count.get()));
    let company = if args.no_lock { Company::Alone } else { Company::Shared(Duration::from_secs(args.wait.into())) };
    let (dropped, freed) = drop_backups(&place, company, &choice)?;
    dropped.iter().for_each(|id| println!("Dropped {id}."));
    println!("Freed {}.", mebibytes(freed));
    Ok(())
}

fn list(place: &Place) -> Result<()> {
    let (ids, mut out, mut unreadable) = (Backup::ids(place)?, std::io::stdout().lock(), 0);
    writeln!(out, "id\tbegan\tMiB\treplicas\tprogram\tcluster\trestore\tdrop_by")?;
    let within = Backup::load(place, None).ok().and_then(|latest| latest.within());
    for id in ids {
        match Backup::load(place, Some(&id)) {
            Ok(backup) => {
                let (Backup { began, file, program, .. }, held) = (&backup, backup.replicas());
                let (size, all) = (backup.bytes().div_ceil(1 << 20), held + backup.absentees().count());
                let (serves, restore) = (program.serves, file.restore.as_deref().unwrap_or("-"));
                let deadline = backup.deadline(within);
                if deadline.is_some_and(Deadline::has_passed) {
                    eprintln!("warning: `{id}` may keep erased data for longer than the program's `within`");
                }
                let fields = [
                    &id,
                    began,
                    &format!("{size}"),
                    &format!("{held}/{all}"),
                    &format!("{serves:016x}"),
                    &file.name,
                    restore,
                    &deadline.map_or("-".into(), |it| it.to_string()),
                ];
                writeln!(out, "{}", fields.map(printable).join("\t"))?
            }
            Err(error) => {
                eprintln!("{}", printable(&format!("{error:#}")));
                unreadable += 1;
            }
        }
    }
    ensure!(unreadable == 0, "{unreadable} of the backups cannot be used");
    Ok(())
}

fn check(place: &Place, backup: &Backup) -> Result<()> {
    let faults = verify(place, backup)?;
    faults.values().for_each(|fault| eprintln!("{}", printable(fault)));
    ensure!(faults.is_empty(), "the backup `{}` is not sound. {IF_UNSOUND}", backup.id);
    println!("All {} of the backup {} are sound.", mebibytes(backup.bytes()), backup.id);
    Ok(())
}
