//! What an operator has reconciled in the present hold. The shard's first group stores it, so any command on any machine sees it.

use super::Context;
use crate::consensus::Name;
use crate::{Checklist, ChecklistChange, Finding, Shard};

/// Gives the checklist after the change, if the shard is held by this `founding`.
pub(super) fn update(
    cx: &mut Context,
    shard: Shard,
    founding: Option<u64>,
    change: Option<ChecklistChange>,
) -> Finding {
    let Some(founding) = founding.filter(|&it| cx.env.held == Some(it)) else { return Finding::Checklist(None) };
    let name = Name::Checklist(cx.env.config.layout.span(shard).start, founding).key(cx.disk, 0);
    let before: Checklist = cx.proposer.read_once(cx.disk, &name).unwrap_or_default();
    let mut list = before.clone();
    match change {
        Some(ChecklistChange::Begin(reconciliation)) => _ = list.done.remove(&reconciliation),
        Some(ChecklistChange::Finish(reconciliation)) => _ = list.done.insert(reconciliation),
        Some(ChecklistChange::MeetOldCluster) => list.has_met_old_cluster = true,
        Some(ChecklistChange::OutwaitOldCluster) if list.has_met_old_cluster => list = Checklist::default(),
        Some(ChecklistChange::OutwaitOldCluster) | None => {}
    }
    if list != before {
        cx.proposer.put(name, &list);
    }
    Finding::Checklist(Some(list))
}
