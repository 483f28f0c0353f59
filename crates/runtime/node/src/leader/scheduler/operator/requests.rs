//! Lists the answers and the workflows at one key, for `becalm show`. It shows no answer that a repeat would not be given.
//!
//! Answers are stored by a hash of their whole name, so this searches the key's partition, a page at a time.

use std::collections::BTreeMap;

use crate::bytes::{decode_if_any, encode};
use crate::consensus::{Answer, Name};
use crate::leader::Context;
use crate::leader::scheduler::Scheduler;
use crate::leader::workflow::{Workflow, is_barred};
use crate::storage::key::{Key, Space, hash_of, hashes, partition_of, split};
use crate::wire::{InFlight, RequestPage, StoredRequest};
use crate::{Outcome, RoleId, WorkflowId, WorkflowSummary, metered};

impl Scheduler {
    /// Gives what [`Lookup::Requests`](crate::Lookup::Requests) does. It may be told only once all before it is committed.
    pub fn list_requests(&self, cx: &Context, role: RoleId, key: &[u8], from: u64) -> Outcome {
        let (lifetimes, tuning) = (&cx.env.lifetimes, &cx.env.config.tuning);
        let can_be_erased = |role| lifetimes.erasures().any(|it| it.0 == role);
        if cx.env.held.is_some() && can_be_erased(role) {
            return Outcome::Unavailable;
        }
        // The role of a `once` that an edit has removed is not known, so any role's erasure may have taken its answers.
        let shows_removed = lifetimes.erasures().all(|it| cx.env.held.is_none() && cx.erasure_of(it.0, key).is_none());
        let is_wanted = |name: &Key| {
            let request = Name::request_of(name);
            request.key == key && lifetimes.role_of_once(request.once).map_or(shows_removed, |own| own == role)
        };
        let is_an_answer = |stored: &[u8], _, _: &[u8]| {
            matches!(split(Space::Group, stored), Some((_, [Name::ANSWER, ..]))) && is_wanted(&Key::from_slice(stored))
        };
        let partition = cx.disk.keys.partition(key);
        let all = hashes(&(partition..partition + 1));
        let from = from.clamp(all.start, all.end - 1);
        let (stored, mut end) =
            cx.disk.cache.search_hashes(Space::Group, from..all.end, tuning.listed_bytes(), is_an_answer);
        let mut names = BTreeMap::from_iter(stored.into_iter().map(|name| (name, None)));
        let running = self.running.values().filter(|it| it.id.partition == partition && is_wanted(&it.name));
        names
            .extend(running.filter(|it| u64::from(hash_of(&it.name)) >= from).map(|it| (it.name.clone(), Some(&**it))));

        let (mut requests, mut work) = (Vec::new(), 0);
        for (name, running) in names {
            let hash = u64::from(hash_of(&name));
            if hash >= end {
                break;
            }
            let (request, cost) = metered(|| self.describe_request(cx, &name, running));
            work += cost + request.iter().flat_map(|it| &it.answer).map(|it| it.body.len()).sum::<usize>();
            end = if work > tuning.work_per_iteration { hash + 1 } else { end };
            requests.extend(request);
        }
        let page = RequestPage {
            requests,
            is_erased: cx.erasure_of(role, key).is_some(),
            next: (end < all.end).then_some(end),
        };
        Outcome::Values(vec![Some(encode(&page).into())])
    }

    fn describe_request(&self, cx: &Context, name: &Key, running: Option<&Workflow>) -> Option<StoredRequest> {
        let (suspended, answer) = match decode_if_any(&cx.proposer.get_once(cx.disk, name)) {
            Some(Answer::Given(reply, _) | Answer::Stamped(_, reply, _)) => (None, Some(reply)),
            Some(Answer::Early(number, reply, _)) => (Some(number), Some(reply)),
            Some(Answer::Suspended(number) | Answer::Withheld(number, _)) => (Some(number), None),
            None => (None, None),
        };
        let suspended = suspended.map(|number| WorkflowId { number, partition: partition_of(name) });
        let is_forgotten = suspended.is_some_and(|id| self.shared.suspended.has_forgotten(cx, id));
        let summary = running.map(|it| it.summary(cx.env, &self.shared, cx.env.now)).or_else(|| {
            let (id, journal) = (suspended?, self.shared.suspended.journal(cx, suspended?)?);
            Some(self.replay(cx, id, &journal.bytes, Some(journal.notes))?.summary(cx, &self.shared, cx.env.now))
        });
        let is_erased = cx.is_erased(name);
        // A workflow stores its answer with its decision, and tells it later.
        let is_told = !self.by_name.contains_key(name) && (!is_forgotten || is_barred(cx, &self.shared, name));
        let early = running.and_then(Workflow::answer_for_a_repeat).cloned();
        let answer = answer.filter(|_| is_told).or(early).filter(|_| !is_erased);
        let workflow = summary.map(|WorkflowSummary { workflow, waits_for, holds, calls, .. }| InFlight {
            number: workflow,
            waits_for: format!("{waits_for:?}").to_lowercase(),
            holds,
            calls,
        });
        let request = Name::request_of(name);
        let identity = (!is_erased).then(|| request.identity.into());
        (answer.is_some() || workflow.is_some()).then_some(StoredRequest {
            once: request.once,
            identity,
            answer,
            workflow,
        })
    }
}
