//! Where each request is best served, in words.

use becalm_ir::{Program, Request, Segment};
use serde::Serialize;

use crate::{KeyPart, route_key};

#[derive(Clone, Debug, Serialize)]
pub struct Routing {
    pub flow: String,
    /// None if any gateway is as good as another.
    pub role: Option<String>,
    /// The parameters of the path that make up the role's key.
    pub key: Vec<String>,
}

pub(super) fn describe(program: &Program) -> Vec<Routing> {
    let of = |request: &Request| {
        let key = route_key(program, request);
        let name = |part: &KeyPart| match request.path[part.segment()?] {
            Segment::Param(param) => Some(program.variables[param].name.clone()),
            Segment::Literal(_) => None,
        };
        Routing {
            flow: request.name.clone(),
            role: key.as_ref().map(|key| program.roles[key.role].name.clone()),
            key: key.iter().flat_map(|key| &key.parts).filter_map(name).collect(),
        }
    };
    program.requests.iter().map(of).collect()
}

impl Routing {
    pub(super) fn place(&self) -> String {
        match &self.role {
            Some(role) => format!("beside {role}[{}]", self.key.join(", ")),
            None => "anywhere: no key follows from the path alone".to_owned(),
        }
    }
}
