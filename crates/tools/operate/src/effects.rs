//! A workflow's lasting effects and holds, in words.

use becalm_ir::Program;
use becalm_node::{LastingEffect, ListedKeys, WorkflowSummary};

use crate::key;

/// One line for each effect, in their order, and then one for each hold. Keys are shown as values if `program` is given.
pub fn describe(summary: &WorkflowSummary, program: Option<&Program>) -> Vec<String> {
    let list = |keys, joiner| list(keys, joiner, program);
    let effects = summary.effects.iter().map(|effect| match effect {
        LastingEffect::Merge(keys) => format!("merged into {}", list(keys, "")),
        LastingEffect::PartialMerge(keys) => format!("may have merged into some of {}", list(keys, "")),
        LastingEffect::Increment(keys) => format!("added {}", list(keys, "to")),
        LastingEffect::Fold(keys) => format!("folded {}", list(keys, "")),
        LastingEffect::CommittedTake(keys) => format!("took for good {}", list(keys, "from")),
        LastingEffect::CommittedSeal(keys) => format!("sealed for good {}", list(keys, "")),
        LastingEffect::Call { idempotency_key } => format!("called a service under the key {idempotency_key}"),
        LastingEffect::Erasure => "erased its key".to_owned(),
        LastingEffect::EarlyAnswer => "answered its client".to_owned(),
        LastingEffect::Forgotten => "may have done more in what a forced recovery forgot".to_owned(),
    });
    let takes =
        summary.takes.iter().zip(1..).map(|(keys, number)| format!("holds take {number}: {}", list(keys, "of")));
    let seals = summary.seals.iter().map(|keys| format!("holds a seal on {}", list(keys, "")));
    let taking = summary.pending_take.iter().map(|keys| format!("is taking, and may hold, {}", list(keys, "of")));
    let adding = summary.next_increment.iter().map(|keys| format!("has yet to add {}", list(keys, "to")));
    effects.chain(takes).chain(seals).chain(taking).chain(adding).collect()
}

/// `joiner` stands between an amount and its counter. A client chose each key, so that stays JSON.
fn list(ListedKeys { state, keys, more }: &ListedKeys, joiner: &str, program: Option<&Program>) -> String {
    let shown = keys.iter().map(|(hex, amount)| {
        let place = format!("{state}[{}]", key::show(program, key::Of::State(state), hex));
        amount.map_or(place.clone(), |amount| format!("{amount} {joiner} {place}"))
    });
    let shown = Vec::from_iter(shown.chain((*more > 0).then(|| format!("and {more} more"))));
    if shown.is_empty() { format!("none {joiner} {state}") } else { shown.join(", ") }
}
