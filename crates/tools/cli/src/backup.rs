//! `becalm backup`: copies one consistent cut of a running cluster to a folder or to S3.

use std::collections::BTreeSet;
use std::num::NonZeroUsize;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use becalm_backup::take::{Options, Source, take};
use becalm_backup::{Place, Program, mebibytes};
use becalm_cluster::{Cluster, SettingValue, Size};
use becalm_ir::{Flow, Op, Type};
use becalm_launch::restored::{has_been_elsewhere, is_elsewhere};
use becalm_launch::terms::guarded_settings;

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
    /// Let the backup have the values of these settings, which come from files or the environment, and which nodes store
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
/// had, so that it can be replayed after they have changed, and guards keep those of issuers and lifetimes.
fn stored_settings(program: &becalm_ir::Program) -> Vec<String> {
    let stores = |flow: &&Flow| flow.all_steps().iter().any(|step| matches!(step.op, Op::Once { .. } | Op::Merge(_)));
    let flows = || program.requests.iter().map(|request| &request.flow).filter(stores);
    let of_calls = flows().flat_map(Flow::all_steps).flat_map(|step| match step.op {
        Op::Call { service, .. } => program.services[service].sent(),
        _ => Vec::new(),
    });
    let of_flows = flows().flat_map(|flow| becalm_ir::expressions(&flow.steps, &flow.end));
    let of_rules = program.rules.iter().flat_map(|rule| rule.merge.expressions());
    let read = program.settings_read_by(of_flows.chain(of_calls).chain(of_rules));
    let read = read.into_iter().map(|id| &program.settings[id]).filter(|it| it.ty != Type::Secret);
    read.map(|it| it.name.clone()).chain(guarded_settings(program)).collect()
}

/// The stored settings of `versions`, the newest first, that may have come from a file or the environment. `given` reads the cluster file.
///
/// One that the file lacks has its default if the newest or the `served` version declares it. Otherwise an edit has dropped it,
/// and only `has_been_elsewhere` may know where it came from.
fn private_settings<'a>(
    versions: &[becalm_ir::Program],
    served: &becalm_ir::Program,
    given: impl Fn(&str) -> Option<&'a SettingValue>,
    has_been_elsewhere: impl Fn(&str) -> Option<bool>,
) -> BTreeSet<String> {
    let is_private = |name: &String| {
        let is_dropped =
            given(name).is_none() && versions[0].settings.iter().chain(&served.settings).all(|it| it.name != *name);
        given(name).is_some_and(is_elsewhere) || has_been_elsewhere(name).unwrap_or(is_dropped)
    };
    versions.iter().flat_map(stored_settings).filter(is_private).collect()
}

impl Source for Args {
    fn cluster(&self) -> Result<Cluster> {
        self.cluster.load()
    }

    fn without_secrets(&self, program: &Program) -> Result<(Cluster, Option<String>)> {
        let (mut file, mut secrets) =
            (Cluster::parse(&becalm_cluster::read_text(self.cluster.file()?)?)?, BTreeSet::new());
        let (mut declared, mut versions) = (BTreeSet::new(), Vec::new());
        for (_, text) in &program.versions {
            let version = becalm_resolve::resolve(text).ok().context("this release cannot read the nodes' program")?;
            secrets.extend(version.settings.iter().filter(|it| it.ty == Type::Secret).map(|it| it.name.clone()));
            declared.extend(version.settings.iter().map(|it| it.name.clone()));
            versions.push(version);
        }
        // What a version has stored outlasts its code.
        versions.extend(program.history.iter().filter_map(|(_, text)| becalm_resolve::resolve(text).ok()));
        let served = &versions[program.versions.iter().position(|it| it.0 == program.serves).unwrap_or(0)];
        let dir = self.cluster.file()?.with_file_name("");
        let stored = private_settings(
            &versions,
            served,
            |name| file.settings.get(name),
            |name| has_been_elsewhere(&dir, &file, name),
        );
        let names = Vec::from_iter(stored.iter().map(String::as_str)).join(",");
        ensure!(
            stored.iter().all(|name| self.with_settings.contains(name)),
            "nothing was copied, because the backup would have the values of settings that come, or may have come, from files or the environment: \
             the nodes store them, and may keep them after an edit. If whoever can read {} may know them, add \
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
        let of_up = becalm_launch::restored::memory_of(&dir, &secrets, &mut file)?;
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
    assert_eq!(BTreeSet::from_iter(stored_settings(&program.unwrap())), ["hook", "tag"].map(String::from).into());
}

#[test]
fn the_settings_of_issuers_and_lifetimes_are_stored() {
    let program = becalm_resolve::resolve(
        r#"setting issuer: Text  setting audience: Text  setting keys: Secret  setting kept: Int(1..9)
        token Member signed by keys from issuer for audience
        role Desk by user: Text, replicas 3  state seen at Desk: Flag expires after kept days at Desk ordered "a race"
        request mine(user: Text from "sub") = PUT "/" bearer Member  mine |> merge true into seen[user] |> reply {}"#,
    );
    assert_eq!(BTreeSet::from_iter(stored_settings(&program.unwrap())), ["issuer", "kept"].map(String::from).into());
}

#[test]
fn a_stored_setting_that_an_edit_has_dropped_is_private_unless_it_is_known_not_to_be() {
    let versions = ["new", "old"].map(|name| {
        let text = format!(
            r#"setting {name}: Text = "a"  role Desk by id: Text, replicas 3  state tags at Desk: Set<Text>
            request mark(id: Text) = POST "/{{id}}"  mark |> merge {name} into tags[id] |> reply {{}}"#
        );
        becalm_resolve::resolve(&text).unwrap()
    });
    let private = |given: Option<&SettingValue>, has_been_elsewhere: Option<bool>| {
        Vec::from_iter(private_settings(&versions, &versions[0], |_| given, |_| has_been_elsewhere)).join(",")
    };
    let (plain, elsewhere) = (SettingValue::Text("a".into()), SettingValue::Env { env: "A".into() });
    assert_eq!([private(None, None), private(None, Some(false)), private(Some(&plain), None)], ["old", "", ""]);
    assert_eq!([private(Some(&elsewhere), None), private(Some(&plain), Some(true))], ["new,old", "new,old"]);
}
