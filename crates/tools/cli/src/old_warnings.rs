//! Says what releases before 0.5.0 may have done, where the data cannot show it. Hardly any cluster is affected, so no command
//! fails for it. See `journal/old-data.md`.

use std::path::Path;

use becalm_cluster::guards::Guards;
use becalm_cluster::{Cluster, Node};
use becalm_ir::Program;
use becalm_launch::old_data::warning_of_ambiguous_tags;
use becalm_operate::admin::{Admin, TIMEOUT};
use becalm_operate::workflows::look_until;

use crate::rollout::Running;

const ROLLBACK: &str = "the data does not show whether release 0.4.0 or earlier rolled an edit back. If one did, and the build does \
                        not carry that edit, a repeat of its request can count twice";

fn of_a_rollback() -> String {
    format!(
        "{ROLLBACK}. Carry any such edit, and say that none is missing by giving one node a build with `--no-old-data`"
    )
}

pub fn say(warnings: &[String]) {
    warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
}

/// Those of a running cluster with these guards, and of these programs' states.
pub fn under<'a>(guards: &Guards, programs: impl IntoIterator<Item = &'a Program>) -> Vec<String> {
    let of_tags = programs.into_iter().filter(|_| guards.has_old_data()).filter_map(warning_of_ambiguous_tags);
    let mut all = Vec::from_iter(guards.lacks_the_word_on_rollbacks().then(of_a_rollback).into_iter().chain(of_tags));
    all.dedup();
    all
}

/// For a node that has just been started on such data. Its guards show nothing until its peers are up, so its build is judged.
pub fn say_at_first_start(cluster: &Cluster, node: &Node) {
    let admin = Admin::new(cluster, TIMEOUT).ok();
    let running = admin.as_ref().and_then(|admin| {
        let deployed = look_until(|| admin.deployed_at(node), Option::is_some)?;
        Some(Running { admin, nodes: vec![(node, deployed)] })
    });
    let has_the_word = running.as_ref().is_some_and(|it| it.nodes[0].1.judgement.carries_every_rollback);
    let served = running.and_then(|it| it.load(it.nodes[0].1.serves).ok());
    let of_tags = served.and_then(|it| warning_of_ambiguous_tags(&it.program));
    say(&Vec::from_iter((!has_the_word).then(of_a_rollback).into_iter().chain(of_tags)));
}

/// For `up`, before it opens its folder. It gives the word on rollbacks itself, and names the tags once its nodes run.
pub fn say_before_up(dir: &Path) {
    let mut folders = dir.join("data").read_dir().into_iter().flatten().flatten();
    if folders.any(|it| becalm_disk::may_hide_a_rollback(&it.path())) {
        say(&[format!(
            "{ROLLBACK}. `up` never rolls back, so it takes it that none is missing, as with `--no-old-data`"
        )]);
    }
}
