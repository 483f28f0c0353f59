//! `becalm backup`: copies one consistent cut of a running cluster to a folder or to S3.

use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use becalm_backup::take::{Options, Source, take};
use becalm_backup::{Place, Program, mebibytes};
use becalm_cluster::{Cluster, SettingValue, Size};
use becalm_ir::{Flow, Op, Type};
use becalm_launch::restored::is_elsewhere;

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
    /// Let the backup have the values of these settings, which come from files or the environment, and which requests store
    // This lets such a cluster be backed up. It is off because a value may hold a token, which whoever reads the backup would get.
    // Turn it on once the place is fit for that value. There is no gain to measure. See `journal/bugs/2626-backup-has-a-setting.md`.
    #[arg(long, value_name = "NAME", value_delimiter = ',')]
    with_settings: Vec<String>,
}

pub fn run(args: Args) -> Result<()> {
    ensure!(args.rate.0 >= 1 << 20, "--rate must be at least 1MiB");
    args.cluster.load()?.load_secrets()?;
    let (place, began, patience) =
        (Place::open_or_make(&args.to)?, Instant::now(), Duration::from_secs(args.wait.into()));
    let (backup, copied) =
        take(&args, &place, &Options { rate: args.rate.0, parallel: args.parallel.get(), patience })?;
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

/// The settings, other than secrets, whose values can get into a cluster's data or its logs. A workflow keeps those that its gateway
/// had, so that it can be replayed after they have changed.
fn stored_settings(program: &becalm_ir::Program) -> Vec<&str> {
    let stores = |flow: &&Flow| flow.all_steps().iter().any(|step| matches!(step.op, Op::Once { .. } | Op::Merge(_)));
    let flows = || program.requests.iter().map(|request| &request.flow).filter(stores);
    let of_calls = flows().flat_map(Flow::all_steps).flat_map(|step| match step.op {
        Op::Call { service, .. } => program.services[service].sent(),
        _ => Vec::new(),
    });
    let of_flows = flows().flat_map(|flow| becalm_ir::expressions(&flow.steps, &flow.end));
    let of_rules = program.rules.iter().flat_map(|rule| rule.merge.expressions());
    let read = program.settings_read_by(of_flows.chain(of_calls).chain(of_rules));
    read.into_iter().map(|id| &program.settings[id]).filter(|it| it.ty != Type::Secret).map(|it| &*it.name).collect()
}

impl Source for Args {
    fn cluster(&self) -> Result<Cluster> {
        self.cluster.load()
    }

    fn without_secrets(&self, program: &Program) -> Result<(Cluster, Option<String>)> {
        let (mut file, mut secrets) =
            (Cluster::parse(&becalm_cluster::read_text(self.cluster.file()?)?)?, BTreeSet::new());
        let (mut declared, mut stored) = (BTreeSet::new(), BTreeSet::new());
        for (_, text) in &program.versions {
            let version = becalm_resolve::resolve(text).ok().context("this release cannot read the nodes' program")?;
            secrets.extend(version.settings.iter().filter(|it| it.ty == Type::Secret).map(|it| it.name.clone()));
            stored.extend(stored_settings(&version).into_iter().map(String::from));
            declared.extend(version.settings.into_iter().map(|it| it.name));
        }
        stored.retain(|name| file.settings.get(name).is_some_and(is_elsewhere));
        let names = Vec::from_iter(stored.iter().map(String::as_str)).join(",");
        ensure!(
            stored.iter().all(|name| self.with_settings.contains(name)),
            "nothing was copied, because the backup would have the values of settings that come from files or the environment: \
             requests store them, and a workflow cannot go on without them. If whoever can read {} may know them, add \
             --with-settings {names}",
            self.to
        );
        // A setting that is there for an edit to come may be a secret too.
        file.settings.retain(|name, _| declared.contains(name));
        for (name, value) in file.settings.iter_mut().filter(|(name, _)| secrets.contains(*name)) {
            if !matches!(value, SettingValue::File { .. } | SettingValue::Env { .. }) {
                *value = SettingValue::File { file: name.into() };
            }
        }
        let of_up = becalm_launch::restored::memory_of(&self.cluster.file()?.with_file_name(""), &secrets, &mut file)?;
        Ok((file, of_up))
    }
}

#[test]
fn a_setting_is_stored_if_a_request_that_stores_anything_reads_it() {
    let program = becalm_resolve::resolve(
        r#"setting hook: Text  setting tag: Text  setting greeting: Text  setting key: Secret
        role Desk by order: Text, replicas 3  state tags at Desk: Set<Text>
        service tell() = POST "{hook}" { bearer key retry for 1 day answer 200 sent: {} }
        fn tagged(text: Text) -> Text = "{tag}{text}"
        request place(order: Text) = PUT "/{order}"  place |> once order at Desk[order] |> call tell() as sent |> reply {}
        request mark(order: Text) = POST "/{order}"  mark |> merge tagged(order) into tags[order] |> reply {}
        request greet() = GET "/"  greet |> reply greeting"#,
    );
    assert_eq!(BTreeSet::from_iter(stored_settings(&program.unwrap())), ["hook", "tag"].into());
}
