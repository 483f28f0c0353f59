//! Tells an operator which versions of the program a node has, and gives their texts.

use becalm_cluster::Deployed;
use becalm_node::Version;

use crate::guards::Keeper;
use crate::setting_digests::Reread;
use crate::setup::NodeSetup;
use becalm_disk::Disk;
use becalm_net::http::Response;

pub struct Versions {
    texts: Vec<(Version, String)>,
    build: Deployed,
    reread: Reread,
}

impl Versions {
    pub fn of(setup: &NodeSetup) -> Versions {
        let carried = setup.program.versions().map(|it| (it.schema.version, it.schema.edition.source.into()));
        Versions {
            texts: carried.chain(setup.terms.history.iter().cloned()).collect(),
            build: setup.build(),
            reread: setup.reread.clone(),
        }
    }

    pub fn served(&self) -> Version {
        self.build.serves
    }

    /// `rest` is what follows `/program` in the request's target.
    pub fn answer(&self, rest: &str, disk: Option<&Disk>, keeper: &Keeper) -> Response<'static> {
        let reread = self.reread.lock().expect("no holder panics").clone();
        let body = match self.texts.iter().find(|(version, _)| rest == format!("/{version:016x}")) {
            Some((_, text)) => serde_json::to_vec(text),
            None if rest.is_empty() => serde_json::to_vec(&Deployed {
                clauses: disk.map(|disk| disk.clauses().0).unwrap_or_default(),
                guards: keeper.guards(),
                settings: self.build.settings.clone().into_iter().chain(reread).collect(),
                ..self.build.clone()
            }),
            None => return Response::problem(404, "not_found", "This node's build has no such version."),
        };
        Response::json(200, body.expect("plain data"))
    }
}
