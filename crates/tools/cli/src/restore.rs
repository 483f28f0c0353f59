//! `becalm restore`: makes a new cluster from a backup, on any machines or in a folder for `up`.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use becalm_backup::restore::{backup_of, check_machine, new_id, recover_shards, write_folders};
use becalm_backup::{Backup, Deadline, Place, replan};
use becalm_cluster::{Cluster, MAP_FILE, Secrets, Storage, own_folder};
use becalm_launch::CLUSTER_FILE;
use becalm_launch::restored::{DRILL, PROGRAM_FOLDER, Restoring, is_elsewhere};
use becalm_operate::admin::{Admin, TIMEOUT};
use becalm_operate::place::parse_machines;

use crate::cluster::Existing;
use crate::start::Which;
use crate::terminal::printable;

#[derive(clap::Args)]
#[command(
    after_help = "On machines, run `plan`, then `data` on each, start the nodes, and run `finish`. The cluster is then \
                        held until you have reconciled it. Nothing is ever written over. See docs/operations/backups.md."
)]
pub struct Args {
    #[command(subcommand)]
    step: Step,
}

#[derive(clap::Subcommand)]
enum Step {
    /// Restore a whole cluster into a new folder, for `becalm up --dir`
    Folder(Folder),
    /// Write the cluster file and the secrets of a restored cluster, its program, and a map if it needs one
    Plan(Plan),
    /// Write one machine's data folders, in place of `becalm prepare`
    Data(Data),
    /// Recover the shards once all nodes are started, in place of `becalm init`
    Finish(Finish),
}

#[derive(clap::Args)]
struct Chosen {
    /// A folder, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "PLACE")]
    from: String,
    /// The backup, as `becalm backups` lists it [default: the latest]
    #[arg(long, value_name = "ID")]
    backup: Option<String>,
    /// Make a copy that never calls a service, and so needs no reconciling but for erasures, and may run beside its cluster
    #[arg(long)]
    drill: bool,
}

#[derive(clap::Args)]
struct Damaged {
    /// Start this replica blank, since its image is damaged. The rest must be a majority of its shard
    #[arg(long, value_name = "NODE")]
    without: Vec<String>,
}

#[derive(clap::Args)]
struct Folder {
    #[command(flatten)]
    chosen: Chosen,
    /// The folder that `becalm up` will be given
    #[arg(long)]
    dir: PathBuf,
    #[command(flatten)]
    damaged: Damaged,
}

#[derive(clap::Args)]
struct Plan {
    #[command(flatten)]
    chosen: Chosen,
    /// A file with a line for each machine, as for `becalm cluster`
    #[arg(long, value_name = "FILE")]
    machines: PathBuf,
    /// The number of nodes of `gateway` or of `hub` [default: as many gateways for each machine as before]
    #[arg(long, value_name = "ROLE=N", value_parser = crate::up::count)]
    nodes: Vec<(String, usize)>,
    #[command(flatten)]
    ports: crate::cluster::PortArgs,
    /// The cluster file to write
    #[arg(long, value_name = "FILE", default_value = CLUSTER_FILE)]
    out: PathBuf,
}

#[derive(clap::Args)]
#[command(mut_group("Which", |group| group.required(true)))]
struct Data {
    #[command(flatten)]
    cluster: Existing,
    /// A folder, or s3://BUCKET/PREFIX
    #[arg(long, value_name = "PLACE")]
    from: String,
    #[command(flatten)]
    which: Which,
    /// The folder that `start` will be given
    #[arg(long, required_unless_present = "data")]
    dir: Option<PathBuf>,
    /// The data folder of the one `--node`, as that is given it
    #[arg(long, value_name = "DIR", requires = "anchor", conflicts_with_all = ["dir", "machine"])]
    data: Option<PathBuf>,
    /// That node's anchor
    #[arg(long, value_name = "FILE", requires = "data")]
    anchor: Option<PathBuf>,
    #[command(flatten)]
    damaged: Damaged,
}

#[derive(clap::Args)]
struct Finish {
    #[command(flatten)]
    cluster: Existing,
    /// Give up after this long
    #[arg(long, value_name = "SECONDS", default_value_t = 600)]
    wait: u32,
}

pub fn run(args: Args) -> Result<()> {
    match args.step {
        Step::Folder(args) => folder(args),
        Step::Plan(args) => plan(args),
        Step::Data(args) => data(args),
        Step::Finish(args) => finish(args),
    }
}

fn folder(Folder { chosen, dir, damaged }: Folder) -> Result<()> {
    let place = Place::open(&chosen.from)?;
    let backup = Backup::load(&place, chosen.backup.as_deref())?.without(&damaged.without)?;
    let restoring = Restoring::begin(&dir, new_id(&backup))?;
    let (begun, shown) = (backup_of(&restoring.id), dir.display());
    ensure!(begun == backup.id, "{shown} has a part of another backup: give `--backup {begun}`, or use a new folder");
    let mut cluster = replan::on_one_host(&backup, &restoring.id)?;
    cluster.drill |= chosen.drill;
    let replicas = cluster.nodes.iter().zip(0..).filter(|(node, _)| node.keeps_data());
    let replicas = replicas.map(|(node, id)| (id, Storage::under(&dir, &node.name)));
    write_folders(&place, &backup, &restoring.id, replicas.collect())?;

    let (program, versions) = (dir.join(PROGRAM_FOLDER), &backup.program.versions);
    write_program(&backup, &program)?;
    let served = versions.iter().find(|(version, _)| *version == backup.program.serves).context("it has no program")?;
    let carried = Vec::from_iter(versions.iter().map(|(_, text)| text.as_str()));
    let newest = becalm_resolve::resolve(carried[0]).ok().context("this release cannot read the backup's program")?;
    restoring.offer_settings(&newest, backup.of_up.as_deref().unwrap_or_default())?;
    crate::versions::keep_history(&dir, backup.program.history.iter().map(|(_, text)| text.as_str()))?;
    restoring.finish(&cluster, backup.hash_seed, backup.of_up.as_deref().unwrap_or_default(), &served.1, &carried)?;
    announce(&backup, &cluster);
    println!("Start it with your program's own folder in place of the first path. As it is, this starts a drill:");
    println!("  becalm up {} --dir {shown}", program.display());
    Ok(())
}

fn plan(args: Plan) -> Result<()> {
    let (secrets, map, program) =
        (args.out.with_extension("secrets"), Cluster::map_beside(&args.out), args.out.with_file_name("program"));
    if let Some(path) = [&args.out, &secrets, &map, &program].into_iter().find(|path| path.symlink_metadata().is_ok()) {
        anyhow::bail!("{} exists, and a restore writes over nothing: work in a new folder", path.display());
    }
    let backup = Backup::load(&Place::open(&args.chosen.from)?, args.chosen.backup.as_deref())?;
    let list = becalm_cluster::read_text(&args.machines)
        .with_context(|| format!("cannot read {}", args.machines.display()))?;
    let ports = args.ports.chosen();
    let cluster = replan::on_machines(&backup, &new_id(&backup), parse_machines(&list)?, &args.nodes, ports)?;
    let drill = cluster.drill || args.chosen.drill;
    let cluster = Cluster { secrets: secrets.file_name().map(PathBuf::from), drill, ..cluster };
    if let Some(authority) =
        cluster.tls.as_ref().map(|it| args.out.with_file_name(it).join("ca.pem")).filter(|it| it.exists())
    {
        anyhow::bail!(
            "{} exists, and a restored cluster needs new certificates: work in a new folder",
            authority.display()
        );
    }

    Secrets::create_with_seed(&secrets, backup.hash_seed)
        .with_context(|| format!("cannot write {}", secrets.display()))?;
    cluster.map.iter().try_for_each(|it| it.save(&map))?;
    let program = write_program(&backup, &program)?;
    becalm_cluster::create_durably(&args.out, cluster.to_toml().as_bytes(), 0o666)?;
    println!("node\trole\tmachine\thttp");
    for node in cluster.nodes.iter().filter(|node| !node.is_retired) {
        let http = node.http.map_or("-".into(), |http| cluster.machine_of(node).endpoint(http.port()));
        println!("{}\t{}\t{}\t{http}", node.name, printable(&node.role), node.machine);
    }
    announce(&backup, &cluster);
    crate::https::warn_of_clear_text(&cluster);
    if cluster.map.is_some() {
        println!("Every machine needs {} too, and its nodes must be run by `start` or by an agent.", map.display());
    }
    println!("Unless you have the binaries that it ran, build them:\n  becalm build {program} --served");
    Ok(())
}

fn data(args: Data) -> Result<()> {
    let cluster = match &args.dir {
        Some(dir) => {
            args.cluster.load_for(dir).context("a restore needs a new --dir, and the files that `plan` wrote")?
        }
        None => Cluster::load(&args.cluster.file()?)?,
    };
    let (restore, place) = (id_of(&cluster)?, Place::open(&args.from)?);
    let backup = Backup::load(&place, Some(backup_of(restore)))?.without(&args.damaged.without)?;
    ensure!(backup.file.name == cluster.name, "{place} has the backups of `{}`", backup.file.name);
    let is_whole = cluster.map.is_some() || replan::has_the_shards_of(&backup, &cluster);
    ensure!(is_whole, "the map that `becalm restore plan` wrote must lie beside the cluster file");
    let named = args.data.zip(args.anchor).map(|(data, anchor)| Storage { data, anchor });
    let mut replicas = Vec::new();
    for node in args.which.nodes(&cluster)?.into_iter().filter(|node| node.keeps_data()) {
        let storage = args.dir.as_ref().map(|dir| Storage::under(dir, &node.name)).or(named.clone());
        replicas.push((cluster.node_id(&node.name)?, storage.context("give --dir")?));
    }
    args.dir.iter().try_for_each(|dir| check_machine(dir, restore).and_then(|()| Ok(own_folder(dir)?)))?;
    let count = replicas.len();
    write_folders(&place, &backup, restore, replicas)?;
    args.dir.iter().zip(&cluster.map).try_for_each(|(dir, map)| map.save(&dir.join(MAP_FILE)))?;
    println!(
        "The data of {count} replicas is in place. Start the nodes of every machine, and run `becalm restore finish`."
    );
    Ok(())
}

fn finish(Finish { cluster, wait }: Finish) -> Result<()> {
    let cluster = cluster.load()?;
    id_of(&cluster)?;
    match recover_shards(&cluster, Duration::from_secs(wait.into()))? {
        true => {
            println!("Every shard is held until you run `becalm resume`. Reconcile them by docs/operations/backups.md.")
        }
        false => println!("The cluster was restored and resumed before. Nothing was changed."),
    }
    Admin::new(&cluster, TIMEOUT)?.warning_of_old_cluster()?.inspect(|warning| eprintln!("warning: {warning}"));
    Ok(())
}

fn id_of(cluster: &Cluster) -> Result<&str> {
    cluster.restore.as_deref().context("this is no cluster file that `becalm restore plan` wrote")
}

/// Writes each version, and gives the arguments that build the newest, and carry the others.
fn write_program(Backup { program, .. }: &Backup, folder: &Path) -> Result<String> {
    let name = program.name.replace(|it: char| !it.is_alphanumeric() && it != '-', "_");
    let main = program.versions.first().map_or(program.serves, |(newest, _)| *newest);
    let mut arguments = folder.display().to_string();
    for (version, text) in &program.versions {
        let path =
            folder.join(if *version == main { format!("{name}.calm") } else { format!("carried/{version:016x}.calm") });
        fs::create_dir_all(path.with_file_name(""))?;
        becalm_cluster::write_durably(&path, text.as_bytes(), 0o666)?;
        if *version != main {
            arguments += &format!(" --carry {}", path.display());
        }
    }
    for (version, text) in &program.history {
        fs::create_dir_all(folder.join("history"))?;
        becalm_cluster::write_durably(&folder.join(format!("history/{version:016x}.calm")), text.as_bytes(), 0o666)?;
    }
    if !program.history.is_empty() {
        arguments += &format!(" --history {}", folder.join("history").display());
    }
    [&folder.join("carried"), folder].into_iter().try_for_each(becalm_cluster::sync_name)?;
    Ok(arguments)
}

fn announce(backup: &Backup, cluster: &Cluster) {
    println!("This is the backup {}. It lacks what was acknowledged after {}.", backup.id, printable(&backup.began));
    if backup.deadline(None).is_some_and(Deadline::has_passed) {
        eprintln!(
            "warning: it may have erased data that has outstayed the program's `within`, so erase that again at once"
        );
    }
    if cluster.drill {
        println!("{DRILL}");
    }
    let lacking =
        Vec::from_iter(cluster.settings.iter().filter(|(_, it)| is_elsewhere(it)).map(|(name, _)| name.as_str()));
    if !lacking.is_empty() {
        println!("You must supply these settings, which no backup has: {}.", printable(&lacking.join(", ")));
    }
    let chosen = secrets_chosen_by_up(backup);
    if !chosen.is_empty() {
        println!(
            "No backup has these secrets either, which `becalm up` had generated or taken from `becalm.toml`: {}. Give their old \
             values, from the old folder's `secrets`. Otherwise `up` generates new ones, which no client or webhook has.",
            printable(&chosen.join(", "))
        );
    }
}

/// The served version's secrets that the backup's cluster file does not even name.
fn secrets_chosen_by_up(Backup { program, file, .. }: &Backup) -> Vec<String> {
    let served = program.versions.iter().find(|(version, _)| *version == program.serves);
    let settings =
        served.and_then(|(_, text)| becalm_resolve::resolve(text).ok()).into_iter().flat_map(|it| it.settings);
    settings
        .filter(|it| it.ty == becalm_ir::Type::Secret && !file.settings.contains_key(&it.name))
        .map(|it| it.name)
        .collect()
}
