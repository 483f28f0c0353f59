//! A real Prometheus watches a cluster, with the files that `becalm deploy prometheus` writes.

use std::fs;
use std::net::TcpListener;
use std::process::{Child, Command, Stdio};

use serde_json::Value;

use crate::fleet::{Fleet, MACHINES, printed};
use crate::operations::{send, wait_for};

struct Prometheus {
    process: Child,
    url: String,
}

impl Prometheus {
    /// Follows the manual, for a release that must have the jobs pasted in.
    fn watch(fleet: &Fleet) -> Prometheus {
        fleet.ok("deploy prometheus .");
        let (folder, file) = (fleet.path("deploy"), fleet.path("deploy/prometheus.yml"));
        let jobs = fs::read_to_string(folder.join("becalm/jobs.yml")).unwrap();
        let jobs = jobs.replace("/etc/prometheus", folder.to_str().unwrap());
        let pace = "global: {scrape_interval: 1s, evaluation_interval: 1s}";
        fs::write(&file, format!("{pace}\nrule_files: [becalm/alerts.yml]\n{jobs}")).unwrap();
        assert!(promtool(&["check", "config", file.to_str().unwrap()], Stdio::null()).contains("rules found"));

        let address = TcpListener::bind((fleet.client(1).0.ip(), 0)).unwrap().local_addr().unwrap();
        let mut command = Command::new("prometheus");
        command.arg(format!("--web.listen-address={address}")).arg("--config.file").arg(file);
        let process = command.arg("--storage.tsdb.path").arg(folder.join("series")).stderr(Stdio::null()).spawn();
        Prometheus { process: process.unwrap(), url: format!("http://{address}") }
    }

    /// The labels of the first series that a query gives, once it gives any.
    fn await_series(&self, query: &str) -> Value {
        wait_for(|| {
            let output = Command::new("promtool").args(["query", "instant", "-o", "json", &self.url, query]).output();
            Some(serde_json::from_slice::<Value>(&output.unwrap().stdout).ok()?.get(0)?["metric"].clone())
        })
    }
}

impl Drop for Prometheus {
    fn drop(&mut self) {
        _ = self.process.kill().and_then(|()| self.process.wait());
    }
}

fn promtool(args: &[&str], input: Stdio) -> String {
    let output = Command::new("promtool").args(args).stdin(input).output().unwrap();
    assert!(output.status.success(), "{}", printed(&output));
    printed(&output)
}

#[test]
#[ignore = "needs prometheus and promtool"]
fn prometheus_scrapes_every_node_times_routes_and_steps_and_raises_alerts() {
    let fleet = Fleet::running();
    let prometheus = Prometheus::watch(&fleet);
    send(&fleet, r#"PUT /desks/a/tickets {"count": 5}"#);
    (0..3).for_each(|id| assert_eq!(send(&fleet, &format!(r#"POST /desks/a/draws {{"id": {id}}}"#)), true));
    assert_eq!(fleet.client(1).send("GET /no-such-path").0, 404);

    let nodes = fleet.status()["nodes"].as_array().unwrap().len();
    prometheus.await_series(&format!(r#"sum(up{{job="becalm"}}) == {nodes}"#));
    prometheus.await_series(r#"sum(becalm_request_seconds_bucket{request="draw", status="200", le="+Inf"}) == 3"#);
    prometheus.await_series(r#"sum(becalm_request_seconds_count{request="", status="404"}) == 1"#);
    let take = prometheus.await_series(r#"becalm_step_seconds_sum{request="draw", step="take tickets"} > 0"#);
    let line = include_str!("operated.calm").lines().position(|line| line.contains("goes to one drawer")).unwrap() + 1;
    assert_eq!(take["line"], line.to_string());

    let manual = include_str!("../../../../../docs/operations/monitoring.md");
    let queries = Vec::from_iter(manual.split("```promql").skip(1).map(|block| block.split("```").next().unwrap()));
    assert!(!queries.is_empty());
    for (query, id) in queries.into_iter().zip(3..) {
        send(&fleet, &format!(r#"POST /desks/a/draws {{"id": {id}}}"#));
        prometheus.await_series(query);
    }

    for machine in MACHINES {
        let page = fleet.metrics(machine);
        fs::write(fleet.path("page"), &page[page.find("# HELP").unwrap()..]).unwrap();
        promtool(&["check", "metrics"], fs::File::open(fleet.path("page")).unwrap().into());
    }

    fleet.client(1).assert_waits("PUT /invitations/nobody {}");
    prometheus.await_series(r#"ALERTS{alertname="BecalmStuckCalls"}"#);
    fleet.stop(3);
    prometheus.await_series(r#"ALERTS{alertname="BecalmNodeDown", node="desk-3"}"#);
}
