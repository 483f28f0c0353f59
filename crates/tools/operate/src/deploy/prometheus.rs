//! The jobs with which Prometheus scrapes a cluster, the files that they name, and rules for alerts.
//!
//! Each node has a job of its own, since Prometheus checks all the certificates of one job against one name.

use anyhow::{Context, Result};
use becalm_cluster::{Cluster, Node, certificate_name, metric_help};
use becalm_node::Status;
use serde_json::json;

use super::File;

/// This is a secret.
pub const TOKEN_FILE: &str = "becalm/token";

/// `endpoint` gives the address and port at which Prometheus reaches a node's admin port.
pub fn files(cluster: &Cluster, endpoint: impl Fn(&Node) -> String) -> Result<Vec<File>> {
    let mut jobs = "scrape_configs:\n".to_owned();
    for node in cluster.nodes.iter().filter(|node| !node.is_retired) {
        let labels = json!({"job": "becalm", "cluster": cluster.name, "node": node.name, "role": node.role});
        jobs += &format!("  - job_name: {}\n", json!(format!("{}-{}", cluster.name, node.name)));
        jobs += &format!("    static_configs: {}\n", json!([{"targets": [endpoint(node)], "labels": labels}]));
        if cluster.tls.is_some() {
            let tls = json!({"ca_file": "/etc/prometheus/becalm/ca.pem", "server_name": certificate_name(&node.certificate())});
            jobs += &format!("    scheme: https\n    tls_config: {tls}\n");
        }
        jobs += &format!("    authorization: {}\n", json!({"credentials_file": "/etc/prometheus/becalm/token"}));
    }
    let mut files = vec![("becalm/jobs.yml".into(), jobs), ("becalm/alerts.yml".into(), alerts())];
    if let Some(authority) = cluster.tls.as_ref().map(|folder| folder.join("ca.pem")) {
        let text =
            becalm_cluster::read_text(&authority).with_context(|| format!("cannot read {}", authority.display()))?;
        files.push(("becalm/ca.pem".into(), text));
    }
    files.push((TOKEN_FILE.into(), cluster.load_secrets()?.admin_key.metrics_token()));
    Ok(files)
}

/// The rules of `alerts.yml`, and one for each problem that makes `becalm status` fail.
fn alerts() -> String {
    let mut rules = include_str!("alerts.yml").to_owned();
    for (metric, _) in Status::default().problems() {
        let name: String = metric.split('_').map(|word| word[..1].to_uppercase() + &word[1..]).collect();
        let meaning = metric_help(metric).expect("every problem has a meaning");
        let summary = format!("becalm_{metric} is {{{{ $value }}}} at {{{{ $labels.node }}}}. Run `becalm status`.");
        rules += &format!("      - alert: Becalm{name}\n        expr: becalm_{metric} > 0\n        for: 1m\n");
        rules += &format!("        annotations: {}\n", json!({"summary": summary, "description": meaning}));
    }
    rules
}
