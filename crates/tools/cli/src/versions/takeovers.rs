//! Holds an edit back while it would [take over](becalm_edits::takeovers) a workflow that an earlier release began.

use std::collections::BTreeSet;

use anyhow::{Context, Result};
use becalm_edits::Terms;

use super::{reject_edit, version_of};
use crate::load::Loaded;

/// The `earlier` versions are those that have served, the latest first. `in_flight` has the version of each workflow that has
/// not ended, if that is known.
pub fn allow_takeovers<'a>(
    present: &Loaded,
    earlier: impl IntoIterator<Item = &'a Loaded>,
    in_flight: Option<&BTreeSet<u64>>,
    terms: Terms,
) -> Result<()> {
    let mut unclaimed = BTreeSet::from_iter(becalm_emit::workflow_versions(&present.program).iter().map(|it| it.1));
    unclaimed.retain(|it| !terms.is_bygone && in_flight.map_or(!terms.accepts_takeover, |all| all.contains(it)));
    let advice = match in_flight {
        Some(_) => "workflows of an earlier version or release are in flight: let them end before this edit",
        None => "give `--no-old-data` if no workflow that an earlier release began is in flight",
    };
    let (new, mut earlier) = (present.to_emit().edition(), earlier.into_iter().peekable());
    let is_another = |it: &&Loaded| version_of(it) != version_of(present);
    if !earlier.peek().is_some_and(is_another) {
        return Ok(());
    }
    // The latest version that knows a workflow is the one that runs it now.
    for version in earlier.filter(is_another) {
        let mut own = becalm_emit::workflow_versions(&version.program);
        own.retain(|it| unclaimed.remove(&it.1));
        let takeovers = becalm_edits::takeovers(&version.to_emit().edition(), &new).into_iter();
        let errors = takeovers.filter(|(request, _)| own.iter().any(|it| it.0 == request.name)).map(|it| it.1);
        reject_edit(version, present, &Vec::from_iter(errors)).context(advice)?;
    }
    Ok(())
}

#[test]
fn an_edited_enum_takes_over_no_workflow_of_an_earlier_release() {
    const FIRST: &str = r#"role Desk by user: Text, replicas 3
        enum Method { cash, card({ digits: Text }) }  enum Status { paid }
        state seen at Desk: Set<{ method: Method, status: Status }>
        service charge(method: Method) = POST "http://bank" { json { method } retry for 1 day answer 200 ok: { status: Status } }
        request buy(user: Text, method: Method) = PUT "/{user}"
        buy |> once user at Desk[user] |> call charge(method) as receipt |> reply {}"#;
    let load = |text: String| crate::load::Source { path: "p.calm".into(), text }.load_quietly().unwrap();
    let first = load(FIRST.into());
    let versions = Vec::from_iter(becalm_emit::workflow_versions(&first.program).iter().map(|it| it.1));
    let [own, former] = [versions[0], versions[versions.len() - 1]].map(|it| BTreeSet::from([it]));
    let passes = |present: &Loaded, earlier: &[&Loaded], in_flight, accepts_takeover| {
        let terms = Terms { accepts_takeover, ..Terms::default() };
        allow_takeovers(present, earlier.iter().copied(), in_flight, terms).is_ok()
    };
    for (old, new) in [("digits:", "number was digits:"), ("{ paid }", "{ paid, held }")] {
        let edited = load(FIRST.replace(old, new));
        assert!(!passes(&edited, &[&first], Some(&former), true) && !passes(&edited, &[&first], None, false), "{new}");
        assert!(passes(&edited, &[&first], Some(&own), false) && passes(&edited, &[&first], None, true), "{new}");
        let next = load(edited.source.text.clone() + "\n");
        assert!(passes(&next, &[&edited, &first], Some(&former), false), "{new} is judged again");
        let apart = load(edited.source.text.replace("as receipt", "as slip"));
        assert!(passes(&apart, &[&first], Some(&former), false), "{new}");
        assert!(!passes(&edited, &[&apart, &first], Some(&former), false), "{new}");
    }
    let grown = load(FIRST.replace("Text }) }", "Text }), other }"));
    assert!(passes(&grown, &[&first], Some(&former), false));
}
