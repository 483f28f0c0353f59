//! `becalm build`: compiles a program to one binary for each role, one for the gateway, and one for all roles.

use crate::load::{Loaded, load_leniently, load_sparing};
use crate::{optimise, versions};
use becalm_cluster::guards::Guards;
use becalm_edits::Terms;
use std::path::PathBuf;

#[derive(clap::Args)]
#[group(skip)]
pub struct Args {
    /// A .calm file, or a folder with exactly one
    pub path: PathBuf,
    /// Where everything is put [default: .becalm, beside the program]
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// An earlier version to carry, such as the one that is running. The last three built in DIR are kept anyway
    #[arg(long, value_name = "PATH")]
    keep: Vec<PathBuf>,
    /// An earlier version that the cluster has carried beside this one before, so that no rollout from it is judged
    #[arg(long, value_name = "PATH")]
    carry: Vec<PathBuf>,
    #[command(flatten)]
    pub unknown: versions::Unknown,
    #[command(flatten)]
    pub consent: versions::Consent,
    #[command(flatten)]
    pub optimise: optimise::Args,
}

#[derive(clap::Args)]
#[group(skip)]
pub struct Command {
    #[command(flatten)]
    args: Args,
    /// A cluster or its backup has this very text already. Build it despite errors that an earlier release overlooked, and judge no edit
    // This lets a program go on to a new release, or be restored. It is off because any other text would go out with a
    // known race. There is no gain to measure. See `journal/judging-old-edits.md`.
    #[arg(long)]
    served: bool,
}

impl Args {
    pub fn dir(&self, loaded: &Loaded) -> PathBuf {
        self.dir.clone().unwrap_or_else(|| loaded.source.path.with_file_name(".becalm"))
    }

    /// See [`versions::numbered`].
    pub fn numbered(&self, loaded: Loaded) -> anyhow::Result<Loaded> {
        versions::numbered_in(&self.dir(&loaded), loaded, self.keep.first())
    }

    pub fn earlier(&self, loaded: &Loaded, terms: Terms) -> anyhow::Result<versions::Earlier> {
        let mut earlier = versions::earlier(loaded, &self.keep, &self.unknown, &self.dir(loaded), terms)?;
        let all = &mut earlier.carried;
        let mut order = Vec::new();
        for path in &self.carry {
            let version = load_leniently(path)?;
            order.push(versions::version_of(&version));
            versions::allow_carrying(&version, loaded)?;
            if let Some(served) = self.keep.first().filter(|_| !terms.is_bygone) {
                versions::allow_beside(&version, &load_leniently(served)?, loaded)?;
            }
            if all.iter().chain([loaded]).all(|it| versions::version_of(it) != versions::version_of(&version)) {
                all.push(version);
            }
        }
        earlier.judgement.carries_every_rollback = self.consent.no_old_data;
        earlier.history.retain(|it| !order.contains(&versions::version_of(it)));
        earlier.judgement.rolled_back_unlisted.extend(versions::rolled_back_in(&order));
        if !order.is_empty() {
            earlier.judgement.unordered =
                versions::unordered(&Vec::from_iter(earlier.carried.iter().chain([loaded])), &order);
        }
        Ok(earlier)
    }
}

pub fn run(Command { args, served }: Command) -> anyhow::Result<()> {
    let loaded = load_sparing(&args.path, |_| served)?;
    let (dir, loaded) = (args.dir(&loaded), if served { loaded } else { args.numbered(loaded)? });
    let earlier = args.earlier(&loaded, if served { versions::BYGONE } else { args.consent.terms() })?;
    if !args.keep.is_empty() && !earlier.judgement.follows.is_empty() {
        let carried = Vec::from_iter(earlier.carried.iter().map(|it| &it.program));
        becalm_launch::old_data::allow_build(&carried, &loaded.program, args.consent.no_old_data)?;
    }
    let source = |loaded| args.optimise.apply(loaded);
    let accepts_expiry = args.consent.terms().accepts_expiry;
    let consent = accepts_expiry.then(|| Guards::default().fresh_consent(becalm_emit::version(loaded.to_emit())));
    let binaries = becalm_launch::build(source(&loaded), &earlier.to_emit(source), consent, |_| true, &dir)?;
    eprintln!("The emitted Rust is in {}", dir.join("rust").display());
    eprintln!("This is {}", versions::describe(&loaded));
    versions::announce_number(&loaded);
    earlier.carried.iter().for_each(|version| eprintln!("It also carries {}", versions::describe(version)));
    binaries.iter().for_each(|binary| println!("{}", binary.display()));
    Ok(())
}

#[test]
fn a_version_from_before_a_change_in_two_edits_can_be_carried_and_not_kept() {
    const REST: &str = r#"
state stage at Order: Ordered<Stage> = placed
request show(order: Text) = GET "/orders/{order}"
show |> read stage[order] as now ordered "it may change" |> reply now
"#;
    const LOSE: &str = r#"
request lose(order: Text) = POST "/orders/{order}/loss"
lose |> once order at Order[order] |> fold stage[order] from old to new = lost ordered "the last wins" |> reply {}
"#;
    let folder = tempfile::tempdir().unwrap();
    let [first, third] = [("first", "", ""), ("third", ", lost", LOSE)].map(|(name, variant, more)| {
        let path = folder.path().join(format!("{name}.calm"));
        let text = format!("enum Stage {{ placed{variant} }}\nrole Order by order: Text, replicas 3\n");
        std::fs::write(&path, text + REST + more).unwrap();
        path.display().to_string()
    });
    let carried = |option| {
        let command = <Args as clap::Args>::augment_args(clap::Command::new("build"));
        let args: Args =
            clap::FromArgMatches::from_arg_matches(&command.get_matches_from(["build", &third, option, &first]))
                .unwrap();
        args.earlier(&load_leniently(&args.path).unwrap(), Terms::default()).map(|it| it.carried.len()).ok()
    };
    assert_eq!(["--keep", "--carry"].map(carried), [None, Some(1)]);
}

#[test]
fn a_restore_knows_which_versions_an_earlier_release_had_rolled_back() {
    let folder = tempfile::tempdir().unwrap();
    let [first, second, third] = [1, 2, 3].map(|edit| {
        let path = folder.path().join(format!("{edit}.calm"));
        std::fs::write(&path, format!("request show() = GET \"/\"  show |> reply {edit}")).unwrap();
        path.display().to_string()
    });
    let words = ["build", &third, "--carry", &first, "--carry", &second, "--carry", &first];
    let command = <Args as clap::Args>::augment_args(clap::Command::new("build"));
    let args: Args = clap::FromArgMatches::from_arg_matches(&command.get_matches_from(words)).unwrap();
    let earlier = args.earlier(&load_leniently(&args.path).unwrap(), Terms::default()).unwrap();
    assert_eq!(Vec::from_iter(earlier.carried.iter().map(|it| it.source.text.chars().last().unwrap())), ['1', '2']);
    assert_eq!(earlier.judgement.rolled_back_unlisted, [versions::version_of(&earlier.carried[1])]);
}

#[test]
fn the_place_of_a_carried_version_is_in_doubt_only_if_a_repeat_could_be_mistaken() {
    const FUND: &str = include_str!("../tests/examples/gifts.calm");
    let is_in_doubt = |built: &str, carried: &str| {
        let folder = tempfile::tempdir().unwrap();
        let [built, carried] = [("built", built), ("carried", carried)].map(|(name, text)| {
            let path = folder.path().join(format!("{name}.calm"));
            std::fs::write(&path, text).unwrap();
            path.display().to_string()
        });
        let command = <Args as clap::Args>::augment_args(clap::Command::new("build"));
        let words = ["build", &built, "--carry", &carried];
        let args: Args = clap::FromArgMatches::from_arg_matches(&command.get_matches_from(words)).unwrap();
        let earlier = args.earlier(&load_leniently(&args.path).unwrap(), Terms::default()).unwrap();
        !earlier.judgement.unordered.is_empty()
    };
    let unused = FUND.replace("9999))", "9999), rounded: Option<Int(1..9999)>)");
    let rounding = unused.replace("merge cents", "merge rounded ?? cents");
    assert!(is_in_doubt(FUND, &rounding), "a field that counts");
    assert!(is_in_doubt(FUND, &FUND.replace("9999", "99999")), "a wider range");
    assert!(!is_in_doubt(&rounding, FUND), "an ordinary edit");
    assert!(!is_in_doubt(FUND, &unused), "a field that changes nothing");
    assert!(!is_in_doubt(FUND, &FUND.replace("by id", "by \"{id}/\"")), "the same bytes, counted in another way");
    assert!(!is_in_doubt(&format!("{FUND}state more at Fund: Flag"), &rounding), "it lacks a state, so it came first");
}
