//! What a node tells probes: whether it is ready, and if it serves clients, how much of their traffic it wants.

use becalm_net::http::Response;
use becalm_node::{Node, Time, Version};

use crate::gateway::Gateway;

pub const READY: &str = "/ready";
/// The same figures as one bare line, which is what HAProxy's agent check reads.
pub const FOR_AN_AGENT_CHECK: &str = "/ready?agent";

/// A hub has no node. `version` is that of the program which the node serves.
pub fn answer(now: Time, node: Option<&Node>, gateway: Option<&Gateway>, version: Version) -> Response<'static> {
    let is_ready = node.is_none_or(|node| node.is_ready(now));
    let Some((node, gateway)) = node.zip(gateway).filter(|_| is_ready) else { return Response::readiness(is_ready) };
    let body = serde_json::json!({ "weight": node.weight(), "most_requests": gateway.server.most_requests() });
    let mut response = Response::json(200, body.to_string().into_bytes());
    response.header = Some(("Program-Version", format!("{version:016x}")));
    response
}

/// HAProxy gives live reads backends of their own, so its limit leaves them out.
pub fn line(node: Option<&Node>, gateway: Option<&Gateway>) -> Response<'static> {
    let most_requests = gateway.and_then(|gateway| gateway.server.most_requests_beside(gateway.live.count()));
    Response::bare(format!("{}% maxconn:{}\n", node.map_or(100, Node::weight), most_requests.unwrap_or(0)))
}
