//! Keeps in the group which keys and addresses its leaders have had together, so that this outlasts any one disk.

use super::Scheduler;
use crate::leader::Context;
use crate::stored::Name;
use crate::{Effect, Pairing, Partition};

impl Scheduler {
    /// A new leader does this before any call. What it adds is in the log ahead of every workflow that it admits.
    pub(super) fn learn_pairings(&mut self, cx: &mut Context, first_partition: Partition) {
        let key = Name::Pairings(first_partition).key(cx.disk, 0);
        let mut known: Vec<Pairing> = cx.proposer.read_once(cx.disk, &key).unwrap_or_default();
        let mut news = cx.env.credentials.news_for(&known);
        let mut first = Vec::from_iter(cx.env.credentials.first_pairings(&known).map(|it| (it.0, it.1.clone())));
        if cx.env.may_have_lost_pairings() {
            // Such a shard is not resumed until an operator has bound the secret.
            news.retain(|it| first.iter().all(|(_, pairing)| pairing.service != it.service));
        }
        first.retain(|(_, pairing)| news.contains(pairing));
        for (setting, _) in first {
            cx.env.warn(format!(
                "takes the bare secret `{setting}` to be for its service's present address, which only the provider can \
                 check. To say so yourself, write it as `account=NAME address=URL key=KEY`"
            ));
        }
        if !news.is_empty() {
            known.extend(news);
            cx.proposer.put(key, &known);
        }
        for setting in cx.env.half_changed_secrets(&known) {
            cx.env.effects.push_back(Effect::Notice(format!(
                "`{setting}` or its service's address has changed without the other, so new calls are \
                 withheld. Write it as `account=NAME address=URL key=KEY`"
            )));
        }
        self.shared.pairings = known;
    }
}
