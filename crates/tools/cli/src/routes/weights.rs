//! The file of `becalm routes`, with the gateways' present weights.
//!
//! Weights are asked for on a thread of their own. A look at the cluster can wait for seconds on a slow machine, and that is
//! just when they change.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::Result;
use becalm_cluster::Cluster;
use becalm_operate::admin::{Admin, KeptConnections};
use becalm_operate::routing::RoutingMap;

use super::write_privately;
use crate::terminal::printable;

const TIMEOUT: Duration = Duration::from_millis(500);
/// The pause between two rounds of questions grows with the gateways, within these limits.
const PAUSE_FOR_EACH: Duration = Duration::from_millis(2);
const PAUSES: [Duration; 2] = [Duration::from_millis(50), Duration::from_millis(500)];

pub struct MapFile {
    path: PathBuf,
    written: Mutex<Option<Arc<(Cluster, RoutingMap)>>>,
}

impl MapFile {
    pub fn new(path: PathBuf) -> MapFile {
        MapFile { path, written: Mutex::new(None) }
    }

    /// Writes a new map. Its gateways keep the weights that they had in the last.
    pub fn replace(&self, cluster: &Cluster, map: &RoutingMap) -> Result<()> {
        let mut written = self.written.lock().expect("no panics");
        let map = weighted(map, written.as_ref().map_or(map, |it| &it.1));
        *written = Some(self.write(cluster, map)?);
        Ok(())
    }

    /// Takes a later state of the cluster whose map was last written. It may be reached in another way, as with TLS.
    pub fn refresh(&self, cluster: Cluster) {
        let mut written = self.written.lock().expect("no panics");
        *written = written.as_ref().map(|it| Arc::new((cluster, it.1.clone())));
    }

    /// Writes the map again whenever a weight changes, for ever.
    pub fn follow_weights(&self) {
        let (mut connections, mut complaint) = (KeptConnections::default(), None);
        loop {
            let asked = self.written.lock().expect("no panics").clone();
            let problem = asked.as_ref().and_then(|asked| self.reweigh(asked, &mut connections).err());
            let problem = problem.map(|error| format!("warning: the weights may be stale: {error:#}"));
            problem.iter().filter(|_| problem != complaint).for_each(|problem| eprintln!("{}", printable(problem)));
            complaint = problem;
            let gateways = asked.map_or(0, |asked| asked.1.gateways.len() as u32);
            std::thread::sleep((PAUSE_FOR_EACH * gateways).clamp(PAUSES[0], PAUSES[1]));
        }
    }

    fn reweigh(&self, (cluster, map): &(Cluster, RoutingMap), connections: &mut KeptConnections) -> Result<()> {
        let mut answers = map.clone();
        answers.ask_for_weights(&Admin::keeping(cluster, TIMEOUT, connections)?);
        let mut written = self.written.lock().expect("no panics");
        let (cluster, latest) = &**written.as_ref().expect("a map is never taken away");
        let map = weighted(latest, &answers);
        if map != *latest {
            *written = Some(self.write(cluster, map)?);
        }
        Ok(())
    }

    fn write(&self, cluster: &Cluster, map: RoutingMap) -> Result<Arc<(Cluster, RoutingMap)>> {
        write_privately(&self.path, &(serde_json::to_string_pretty(&map)? + "\n"))?;
        Ok(Arc::new((cluster.clone(), map)))
    }
}

/// `map`, with the weights of those of its gateways that `other` has too.
fn weighted(map: &RoutingMap, other: &RoutingMap) -> RoutingMap {
    let weights: HashMap<_, _> = other.gateways.iter().map(|it| (&it.name, it.weight)).collect();
    let mut map = map.clone();
    map.gateways.iter_mut().for_each(|it| it.weight = weights.get(&it.name).copied().unwrap_or(it.weight));
    map
}
