//! Manifests for a namespace of the cluster's own, a Containerfile, and a script that makes the secrets.
//!
//! Of the file's machines only the zones are kept. Each node becomes a machine of its own: a StatefulSet of one pod,
//! since nodes differ in their zones and their keys.

use std::collections::BTreeSet;
use std::path::Path;

use anyhow::{Result, ensure};
use becalm_cluster::{Cluster, GATEWAY, Https, Machine, Node, SECRETS_FILE, SettingValue, Size};
use becalm_ir::{Program, Type};
use serde_json::json;

use super::{File, fill};

const PEER_PORT: u16 = 7000;
const ADMIN_PORT: u16 = 7001;
const HTTP_PORT: u16 = 8080;
const DEFAULT_MEMORY: Size = Size(1 << 30);
const STORAGE: [&str; 4] = ["--data", "/data/node", "--anchor", "/anchor/node"];
const MOUNTS: &str =
    "            - { name: data, mountPath: /data }\n            - { name: anchor, mountPath: /anchor }\n";

pub struct Options {
    pub image: String,
    /// The size of each replica's data volume.
    pub disk: Size,
}

pub fn files(given: &Cluster, program: &Program, options: &Options) -> Result<Vec<File>> {
    let cluster = in_pods(given, program)?;
    let roles: Vec<_> = program.roles.iter().map(|role| (role.name.as_str(), role.replicas)).collect();
    let layout = cluster.layout(&roles)?;
    let indented: Vec<_> = cluster.to_toml().lines().map(|line| format!("    {line}").trim_end().to_owned()).collect();
    let (admin_port, http_port) = (ADMIN_PORT.to_string(), HTTP_PORT.to_string());
    let service = if cluster.https.is_some() { "name: https, port: 443" } else { "name: http, port: 80" };
    let values = [
        ("cluster", &*indented.join("\n")),
        ("admin_port", &admin_port),
        ("http_port", &http_port),
        ("service", service),
    ];
    let mut manifests = fill(include_str!("cluster.yaml"), &values);

    let mut groups = BTreeSet::new();
    for (node, id) in cluster.nodes.iter().zip(0..) {
        let shard = layout.shard_and_index(id).map(|(shard, _)| format!("{}-shard-{}", label(&node.role), shard.index));
        let group = shard.unwrap_or_else(|| label(&node.role));
        manifests += &stateful_set(&cluster, node, &group, options);
        if groups.insert(group.clone()) {
            manifests += &fill(include_str!("group.yaml"), &[("group", &group)]);
        }
    }
    let binaries: Vec<_> = cluster.nodes.iter().map(Node::binary).chain([GATEWAY.into()]).collect();
    let mut seen = BTreeSet::new();
    let binaries: Vec<_> = binaries.into_iter().filter(|name| seen.insert(name.clone())).collect();
    Ok(vec![
        ("manifests.yaml".into(), manifests),
        ("Containerfile".into(), fill(include_str!("Containerfile"), &[("binaries", &binaries.join(" "))])),
        ("secrets.bash".into(), secrets_script(given)?),
    ])
}

/// Where another pod of the namespace reaches a node's admin port.
pub fn admin_endpoint(node: &Node) -> String {
    format!("{}:{ADMIN_PORT}", host_name(node))
}

fn host_name(node: &Node) -> String {
    format!("{}-0.nodes", label(&node.name))
}

/// The cluster file as the pods see it, with certificates and secrets beside it.
fn in_pods(given: &Cluster, program: &Program) -> Result<Cluster> {
    let mut cluster =
        Cluster { tls: given.tls.as_ref().map(|_| ".".into()), secrets: None, machines: Vec::new(), ..given.clone() };
    cluster.https = cluster.https.map(|_| Https { certificate: "site.https.pem".into(), key: "site.https.key".into() });
    for node in &mut cluster.nodes {
        let (name, zone) = (label(&node.name), given.machine_of(node).zone.clone());
        cluster.machines.push(Machine { address: host_name(node), name: name.clone(), zone, cores: None });
        (node.machine, node.peer_port, node.admin_port) = (name, PEER_PORT, ADMIN_PORT);
        node.http = node.http.map(|_| ([0, 0, 0, 0], HTTP_PORT).into());
    }
    for (name, value) in &mut cluster.settings {
        if let SettingValue::File { .. } | SettingValue::Env { .. } = value {
            *value = SettingValue::File { file: setting_file(name).into() };
        } else {
            let secret = program.settings.iter().any(|setting| setting.name == *name && setting.ty == Type::Secret);
            ensure!(!secret, "`{name}` is a secret, so the cluster file must name a file or a variable for it");
        }
    }
    cluster.validate()?;
    Ok(cluster)
}

fn stateful_set(cluster: &Cluster, node: &Node, group: &str, options: &Options) -> String {
    let (name, role) = (label(&node.name), node.binary());
    let mut command = vec![&*role, "--cluster", "/etc/becalm/cluster.toml", "--name", &node.name];
    if node.keeps_data() {
        command.extend(STORAGE);
    }
    let mut sources = "{ configMap: { name: cluster } }, { secret: { name: settings } }".to_owned();
    if cluster.tls.is_some() {
        sources += &format!(", {{ secret: {{ name: tls-{name} }} }}");
    }
    if cluster.https.is_some() && node.http.is_some() {
        // The files are renamed, because a node that was called `tls` would have a `tls.key` of its own.
        let items = "[{ key: tls.crt, path: site.https.pem }, { key: tls.key, path: site.https.key }]";
        sources += &format!(", {{ secret: {{ name: https, items: {items} }} }}");
    }
    let values = [
        ("name", &*name),
        ("group", group),
        ("serves_http", &node.http.is_some().to_string()),
        ("zone", &json!(cluster.machine_of(node).zone).to_string()),
        ("image", &json!(options.image).to_string()),
        ("command", &json!(command).to_string()),
        ("prepare", &json!([&["becalm", "prepare"][..], &STORAGE].concat()).to_string()),
        ("admin_port", &ADMIN_PORT.to_string()),
        ("memory", &quantity(cluster.memory.unwrap_or(DEFAULT_MEMORY))),
        ("disk", &quantity(options.disk)),
        ("mounts", if node.keeps_data() { MOUNTS } else { "" }),
        ("sources", &sources),
    ];
    let replica = if node.keeps_data() { include_str!("replica.yaml") } else { "" };
    fill(include_str!("node.yaml"), &values) + &fill(replica, &values)
}

/// No value is on any command line: `printf` is built into the shell.
fn secrets_script(cluster: &Cluster) -> Result<String> {
    let quoted = |path: &Path| {
        anyhow::Ok(format!("'{}'", std::path::absolute(path)?.display().to_string().replace('\'', r"'\''")))
    };
    let mut script =
        "# Makes the cluster's secrets. Its arguments, such as --namespace, go to kubectl.\nset -eu\n".to_owned();
    script += "kubectl \"$@\" create secret generic settings";
    script += &format!(" \\\n  --from-file={SECRETS_FILE}={}", quoted(&cluster.secrets_file())?);
    for (name, value) in &cluster.settings {
        let source = match value {
            SettingValue::File { file } => quoted(file)?,
            SettingValue::Env { env } => {
                ensure!(env.bytes().all(|b| b.is_ascii_alphanumeric() || b == b'_'), "`{env}` is no variable's name");
                script = script.replace("set -eu\n", &format!("set -eu\n[[ ${env} ]]\n"));
                format!("<(printf %s \"${env}\")")
            }
            _ => continue,
        };
        script += &format!(" \\\n  --from-file={}={source}", setting_file(name));
    }
    if let Some(folder) = &cluster.tls {
        for Node { name, .. } in &cluster.nodes {
            script += &format!("\nkubectl \"$@\" create secret generic tls-{}", label(name));
            for file in ["ca.pem".into(), format!("{name}.pem"), format!("{name}.key")] {
                script += &format!(" \\\n  --from-file={}", quoted(&folder.join(file))?);
            }
        }
    }
    if let Some(Https { certificate, key }) = &cluster.https {
        script += "\nkubectl \"$@\" create secret tls https";
        script += &format!(" \\\n  --cert={} \\\n  --key={}", quoted(certificate)?, quoted(key)?);
    }
    Ok(script + "\n")
}

fn setting_file(name: &str) -> String {
    format!("{name}.setting")
}

/// Converts a name to the form that Kubernetes requires.
fn label(name: &str) -> String {
    name.to_lowercase().replace(' ', "").replace(['_', '+'], "-")
}

fn quantity(size: Size) -> String {
    size.to_string().trim_end_matches('B').into()
}
