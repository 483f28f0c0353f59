//! The rules by which HAProxy sends a request again, when its gateway has died or fallen silent with it.
//!
//! It does so only for routes that store nothing. If it resent a write, the second copy could be refused with "nothing was
//! stored" while the first still landed. An edit can give a route a write, and the configuration may be stale by then. So
//! each probe looks at the version that its gateway serves, and nothing is resent while any has lately served another.

use becalm_node::Version;

/// A backend's line. A slow answer is never a reason, since a request may rightly wait for long.
pub const WHEN: &str = "    retry-on conn-failure empty-response";
/// The time, in seconds, for which one probe that finds another version stops resending. It is several of the longest gaps
/// between probes.
const DOUBT_LASTS: u32 = 10;

/// The frontend's rules. `reads` has the condition of each route that stores nothing.
pub fn rules(reads: impl Iterator<Item = String>) -> impl Iterator<Item = String> {
    let is_current = format!("{{ date,sub(proc.other_version_at) -m int gt {DOUBT_LASTS} }}");
    let marks = reads.map(|route| format!("http-request set-var(req.only_reads) bool(1) if {route}"));
    marks.chain([format!("http-request disable-l7-retry unless {{ var(req.only_reads) -m found }} {is_current}")])
}

/// The end of the check of `/ready`, for a configuration that has the routes of this version.
pub fn check(version: Version) -> impl Iterator<Item = String> {
    let actions = [
        "set-var(check.theirs) str(unknown)".into(),
        "set-var(check.theirs) res.hdr(program-version)".into(),
        // The time becomes the present if the versions differ, and otherwise stays. A check has no `if`.
        "set-var(check.before) var(proc.other_version_at,0)".into(),
        "set-var(check.since) date,sub(check.before)".into(),
        format!(
            "set-var(proc.other_version_at) str({version:016x}),strcmp(check.theirs),bool,mul(check.since),add(check.before)"
        ),
    ];
    actions.into_iter().map(|action: String| format!("    http-check {action}"))
}
