//! Fetches the pages of an export, or what one key has, through any replica that can gather that.

mod line;

use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use becalm_cluster::{Cluster, Node};
pub use becalm_node::Outcome;
pub use becalm_node::{END_OF_EXPORT, ExportPage};
use becalm_node::{Lookup, TableId};
pub use line::{line, value_and_note};

use crate::admin::Admin;

/// A replica that has not gathered a page in this long makes way for the next, which gets twice as long.
const TIME_FOR_A_REPLICA: Duration = Duration::from_secs(10);
/// The pause before a replica is asked again is a quarter of the wait so far, within these bounds.
const PAUSES: (Duration, Duration) = (Duration::from_millis(2), Duration::from_millis(200));

pub struct Export<'a> {
    admin: &'a Admin<'a>,
    table: TableId,
    /// The replicas, with the one in use first.
    replicas: Vec<&'a Node>,
    id: u64,
}

impl<'a> Export<'a> {
    pub fn of(admin: &'a Admin<'a>, table: TableId) -> Export<'a> {
        let mut replicas =
            Vec::from_iter(admin.cluster.nodes.iter().zip(admin.ask_all()).filter(|it| it.0.keeps_data()));
        replicas.sort_by_key(|(_, answer)| !answer.as_ref().is_ok_and(|status| status.ready));
        Export { admin, table, replicas: replicas.into_iter().map(|it| it.0).collect(), id: new_id() }
    }

    /// The page that begins at this hash. Replicas are tried in turn, until `patience` has passed. It is `None` if one has
    /// failed, and the cluster's `latest` map is another, since a split or a merge retires every replica of its shards.
    pub fn page(
        &mut self,
        from: u64,
        patience: Duration,
        latest: impl Fn() -> Result<Cluster>,
    ) -> Result<Option<ExportPage>> {
        self.gather(from, None, patience, latest)
    }

    /// Like [`Export::page`], for a question about one key of any state or role.
    pub fn look_up(
        &mut self,
        lookup: &Lookup,
        patience: Duration,
        latest: impl Fn() -> Result<Cluster>,
    ) -> Result<Option<Outcome>> {
        self.id = new_id();
        let page = self.gather(0, Some(&serde_json::to_vec(lookup)?), patience, latest)?;
        page.map(|mut page| Ok(page.keys.pop().context("it does not answer as a node does")?.1)).transpose()
    }

    fn gather(
        &mut self,
        from: u64,
        lookup: Option<&[u8]>,
        patience: Duration,
        latest: impl Fn() -> Result<Cluster>,
    ) -> Result<Option<ExportPage>> {
        let (deadline, mut turn) = (Instant::now() + patience, TIME_FOR_A_REPLICA);
        let version = |cluster: &Cluster| cluster.map.as_ref().map(|map| map.version);
        loop {
            let replica = *self.replicas.first().context("the cluster has no replica")?;
            match self.fetch(replica, from, lookup, deadline.min(Instant::now() + turn)) {
                Ok(page) => return Ok(Some(page)),
                Err(_) if version(&latest()?) > version(self.admin.cluster) => return Ok(None),
                Err(error) if Instant::now() >= deadline => {
                    let advice = "Each shard needs a majority, and a key that is frozen may need its workflow to end. See \
                                  `becalm status`";
                    return Err(anyhow!(
                        "no more could be read in {} s (`{}`: {error:#}). {advice}",
                        patience.as_secs(),
                        replica.name
                    ));
                }
                Err(_) => std::thread::sleep(PAUSES.1),
            }
            self.replicas.rotate_left(1);
            (self.id, turn) = (new_id(), patience.min(2 * turn));
        }
    }

    fn fetch(&self, replica: &Node, from: u64, lookup: Option<&[u8]>, deadline: Instant) -> Result<ExportPage> {
        let (began, mut bytes) = (Instant::now(), Vec::new());
        loop {
            let (id, table, offset) = (self.id, self.table, bytes.len());
            let answer = match lookup {
                Some(lookup) => self.admin.send(replica, "POST", &format!("/look-up?part={id},{offset}"), lookup)?,
                None => self.admin.send(replica, "GET", &format!("/export?page={id},{table},{from},{offset}"), b"")?,
            };
            let Some((length, slice)) = answer.split_first_chunk() else {
                ensure!(Instant::now() < deadline, "it has had no answer");
                std::thread::sleep((began.elapsed() / 4).clamp(PAUSES.0, PAUSES.1));
                continue;
            };
            bytes.extend_from_slice(slice);
            if slice.is_empty() || bytes.len() as u64 >= u64::from_le_bytes(*length) {
                return ExportPage::decode(&bytes)
                    .filter(|it| it.end > from)
                    .context("it does not answer as a node does");
            }
        }
    }
}

fn new_id() -> u64 {
    RandomState::new().hash_one(())
}
