//! The rules by which HAProxy keeps live reads apart from other requests.
//!
//! An idle stream would count as an open request, so a gateway with many would be given nothing else. Each backend therefore has
//! a twin for streams, which follows its probes.

/// What a twin's name has after that of its backend.
const SUFFIX: &str = "-live";
const REFUSED: &str =
    r#"{\"status\":503,\"code\":\"refused\",\"detail\":\"No gateway could be reached. Connect again.\"}"#;
const LOST: &str = r#"{\"status\":504,\"code\":\"unknown\",\"detail\":\"The gateway did not answer. Connect again.\"}"#;

/// The frontend's rules that mark a live read. `routes` has the condition of each live route.
pub fn marks(routes: impl Iterator<Item = String>) -> impl Iterator<Item = String> {
    let asks = "{ method GET } { req.hdr(accept) -i -m beg text/event-stream }";
    routes.map(move |route| format!("http-request set-var(req.live) bool(1) if {asks} {route}"))
}

/// The frontend's choice of a twin, which comes before its other choices. `has_a_cell` is when a request may go to its cell.
pub fn choices(has_a_cell: &str) -> [String; 2] {
    [
        format!("use_backend %[var(req.cell)]{SUFFIX} if {{ var(req.live) -m found }} {has_a_cell}"),
        format!("use_backend anywhere{SUFFIX} if {{ var(req.live) -m found }}"),
    ]
}

/// The head of a backend's twin. It gives HAProxy's own failures as a stream of one event, since an `EventSource` connects
/// again after that, and never after any status but 200.
pub fn backend(name: &str, retries: usize) -> Vec<String> {
    let mut lines = vec![format!("\nbackend {name}{SUFFIX}\n    retries {retries}")];
    for (status, problem) in [(502, LOST), (503, REFUSED), (504, LOST)] {
        let head = "content-type text/event-stream hdr cache-control no-store";
        lines.push(format!(r#"    http-error status {status} {head} string "event: problem\ndata: {problem}\n\n""#));
    }
    lines.push("    http-after-response set-status 200 if { res.hdr(content-type) -m str text/event-stream }".into());
    lines
}
