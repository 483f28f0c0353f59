//! Clusters whose roles share their nodes.

use std::collections::BTreeSet;
use std::fs;
use std::path::Path;
use std::process::Command;

use serde_json::json;
use tempfile::tempdir;

use crate::client::Client;
use crate::cluster::{Cluster, signal, up_command};
use crate::fleet::printed;

const PROGRAM: &str = r#"
role Notes by name: Text(1..20), replicas 3
role Desk by name: Text(1..20), replicas 3
role Tickets by kind: Int(0..9), replicas 3

state notes at Notes: Set<Int>
state tickets at Tickets: Bounded

request note(name: Text(1..20), number: Int) = POST "/notes/{name}"
request show(name: Text(1..20)) = GET "/notes/{name}"
request print(kind: Int(0..9), count: Int(1..99)) = POST "/tickets/{kind}"
request draw(name: Text(1..20), kind: Int(0..9), id: Int) = POST "/desks/{name}/{kind}"

note |> merge number into notes[name] |> reply {}
show |> read notes[name] as all |> reply so far all
print |> merge count into tickets[kind] by count |> reply {}
draw
  |> once id at Desk[name] ordered "the first body counts"
  |> read notes[name] as all until count(all) > 0
  |> take 1 from tickets[kind] as ticket ordered "the last ticket goes to one"
       else short, busy, unavailable => reply "none"
  |> commit ticket
  |> reply "first version"
"#;

fn write_program(folder: &Path, text: &str) {
    fs::write(folder.join("tiered.calm"), text).unwrap();
}

fn becalm(folder: &Path, words: &str) -> String {
    printed(&Command::new(env!("CARGO_BIN_EXE_becalm")).current_dir(folder).args(words.split(' ')).output().unwrap())
}

fn roles(cluster: &Cluster) -> BTreeSet<&str> {
    cluster.nodes.iter().map(|node| node["role"].as_str().unwrap()).collect()
}

#[test]
fn shared_nodes_keep_their_tiers_their_data_and_their_workflows_through_an_edit() {
    let (folder, dir) = (tempdir().unwrap(), tempdir().unwrap());
    write_program(folder.path(), PROGRAM);
    let cluster = Cluster::up_with(folder.path(), dir.path(), &[], &["--nodes=Tickets+desk=3", "--nodes=notes=3"]);
    assert_eq!(roles(&cluster), BTreeSet::from(["desk+tickets", "gateway", "notes"]));
    let client = Client(cluster.address);
    client.ok(r#"POST /tickets/4 {"count": 2}"#);
    client.assert_waits(r#"POST /desks/ada/4 {"id": 1}"#);
    let listed = becalm(dir.path(), &format!("workflows . --json --program {}", folder.path().display()));
    assert!(listed.contains(r#""key":"ada""#), "{listed}");
    drop(cluster);

    let refusal = printed(&up_command(folder.path(), dir.path(), &[]).arg("--combine").output().unwrap());
    assert!(refusal.contains("`notes+desk+tickets` do not share nodes"), "{refusal}");
    let refusal = printed(&up_command(folder.path(), dir.path(), &[]).arg("--separate").output().unwrap());
    assert!(refusal.contains("`desk+tickets` share their nodes"), "{refusal}");

    write_program(folder.path(), &PROGRAM.replace("first version", "second version"));
    let cluster = Cluster::up(folder.path(), dir.path(), &[]);
    assert_eq!(roles(&cluster), BTreeSet::from(["desk+tickets", "gateway", "notes"]));
    assert!(signal("KILL", &cluster.nodes.iter().find(|node| node["name"] == "desk-tickets-1").unwrap()["pid"]));
    let client = Client(cluster.address);
    client.ok(r#"POST /notes/ada {"number": 7}"#);
    let draw = |id| client.ok(&format!(r#"POST /desks/ada/4 {{"id": {id}}}"#));
    assert_eq!([1, 2, 3].map(draw), [json!("first version"), json!("second version"), json!("none")]);
}

#[test]
fn unless_roles_are_combined_merges_outlive_every_node_of_the_coordinated_roles() {
    let layouts = [
        (&[][..], &["desk+tickets", "gateway", "notes"][..]),
        (&["--separate"], &["desk", "gateway", "notes", "tickets"]),
    ];
    for (options, tiers) in layouts {
        let (folder, dir) = (tempdir().unwrap(), tempdir().unwrap());
        write_program(folder.path(), PROGRAM);
        drop(Cluster::up_with(folder.path(), dir.path(), &[], options));
        // A folder keeps its layout, with no option.
        let cluster = Cluster::up(folder.path(), dir.path(), &[]);
        for node in &cluster.nodes {
            if ["desk", "tickets"].iter().any(|role| node["role"].as_str().unwrap().contains(role)) {
                assert!(signal("KILL", &node["pid"]));
            }
        }
        Client(cluster.address).ok(r#"POST /notes/ada {"number": 7}"#);
        assert!(roles(&cluster).iter().eq(tiers), "{:?}", roles(&cluster));
    }
}

#[test]
fn a_new_cluster_file_has_one_two_or_three_tiers_and_a_leader_on_each_shared_node() {
    let folder = tempdir().unwrap();
    write_program(folder.path(), PROGRAM);
    fs::write(folder.path().join("machines"), "127.0.0.1 a\n127.0.0.2 b\n127.0.0.3 c\n").unwrap();
    for (options, role, groups) in [
        ("shared.toml --combine", "notes+desk+tickets", 3),
        ("usual.toml", "desk+tickets", 3),
        ("apart.toml --separate", "desk", 1),
    ] {
        let places = becalm(folder.path(), &format!("cluster . --machines machines --out {options}"));
        assert_eq!(places.matches(&format!("\t{role}\t")).count(), 3, "{places}");
        let file = fs::read_to_string(folder.path().join(options.split(' ').next().unwrap())).unwrap();
        assert!(file.contains(&format!("groups = {groups}")), "{file}");
    }
}

#[test]
fn a_cluster_file_is_written_and_deployed_with_shared_nodes() {
    let folder = tempdir().unwrap();
    write_program(folder.path(), PROGRAM);
    fs::write(folder.path().join("machines"), "127.0.0.1 a\n127.0.0.2 b\n127.0.0.3 c\n").unwrap();
    let refusal = becalm(folder.path(), "cluster . --machines machines --combine --nodes notes=3 --nodes desk=6");
    assert!(refusal.contains("cannot have different numbers"), "{refusal}");

    let places = becalm(folder.path(), "cluster . --machines machines --combine --nodes desk=6 --trust-network");
    assert_eq!(places.matches("\tnotes+desk+tickets\t").count(), 6, "{places}");
    becalm(folder.path(), "deploy kubernetes . --program . --image example/tiered:1 --out out");
    let image = fs::read_to_string(folder.path().join("out/Containerfile")).unwrap();
    assert!(image.contains("all-roles gateway"), "{image}");

    let file = folder.path().join("cluster.toml");
    fs::write(&file, fs::read_to_string(&file).unwrap().replacen("notes+desk+tickets", "desk", 1)).unwrap();
    let refusal = becalm(folder.path(), "deploy kubernetes . --program . --image example/tiered:1 --out other");
    assert!(refusal.contains("`desk` is in two tiers"), "{refusal}");
}

#[test]
fn machines_whose_cores_are_given_keep_uncoordinated_roles_apart_by_default_too() {
    let folder = tempdir().unwrap();
    write_program(folder.path(), PROGRAM);
    fs::write(folder.path().join("machines"), "127.0.0.1 a cores=8\n127.0.0.2 b cores=8\n127.0.0.3 c cores=8\n")
        .unwrap();
    let places = becalm(folder.path(), "cluster . --machines machines");
    assert!(places.contains("notes"), "{places}");
    assert!(places.contains("\tnotes\t"), "the roles share their nodes: {places}");
}
