//! Finds the group's answers and ordered values that are due or erased, and puts a marker in the place of each.

use super::old_erasures::OldErasures;
use crate::bytes::{decode, encode, try_decode};
use crate::clocks::Ageing;
use crate::consensus::{Change, Group};
use crate::env::Env;
use crate::leader::Context;
use crate::leader::counters::{Counters, DROPPED_OUTCOME, is_key_of_outcome_gone};
use crate::sim_hooks::{Bug, covered, planted};
use crate::storage::Sweep;
use crate::storage::key::{Key, Space, hashes, split};
use crate::stored::{Answer, Marker, Name, OrderedValue, Stamp};
use crate::{Expiring, Micros, Status, StepId, TableKind, Time};

/// A group with no lifetime makes one round when its leader has lasted this long, for the outcomes that earlier ones stored.
const OUTCOMES_SWEPT_AFTER: Micros = 600 * crate::SECOND;
/// The sweep's progress is logged at most this often.
const SAVE_EVERY: Micros = crate::SECOND / 2;

pub struct GroupSweep {
    sweep: Option<Sweep>,
    /// Whether the sweep has taken a step since its progress was logged, and when that may next be.
    is_unsaved: bool,
    save_at: Time,
    /// When a round is due for the outcomes of folds, unless one is under way.
    outcomes_at: Time,
    old_erasures: Option<OldErasures>,
}

/// How soon the answers that are erased in this shard must have left its files, if any can be.
fn erased_within(env: &Env) -> Option<Micros> {
    let (shard, _) = env.shard_and_index(env.config.node)?;
    env.lifetimes.erasures().filter(|&(role, _)| env.config.layout.hosts(shard, role)).map(|it| it.1).min()
}

impl GroupSweep {
    /// A group that has lost its last lifetime may still have the answers of a retired request.
    pub fn new(cx: &mut Context, group: &Group) -> GroupSweep {
        let hashes = hashes(&group.partitions);
        let saved = group.resident.sweep.as_ref();
        let sweep = match cx.elapsed.shortest_lifetime {
            Some(lifetime) if let Some(within) = erased_within(cx.env) => Some(
                Sweep::new(cx.env, Space::Group, hashes, lifetime).with_deadline(within / 4).resumed(cx.env, saved),
            ),
            Some(lifetime) => Some(Sweep::new(cx.env, Space::Group, hashes, lifetime).resumed(cx.env, saved)),
            None => cx.elapsed.has_begun().then(|| Sweep::one_round(cx.env, Space::Group, hashes)),
        };
        let has_folds = cx
            .env
            .tables
            .iter()
            .any(|it| it.kind == TableKind::Ordered && cx.env.config.layout.hosts(group.id.shard, it.role));
        let outcomes_at = if has_folds { cx.env.now + OUTCOMES_SWEPT_AFTER } else { Time::MAX };
        let old_erasures = OldErasures::search(cx.env, group);
        GroupSweep { sweep, is_unsaved: false, save_at: cx.env.now, outcomes_at, old_erasures }
    }

    /// Reports a sweep that is so far behind that a purge may not follow it in time.
    pub fn describe(&self, now: Time, env: &Env, status: &mut Status) {
        self.old_erasures.iter().for_each(|it| it.describe(env, status));
        let copy = String::from("stored answers, whose sweep is behind");
        let is_behind = |(sweep, within): (&Sweep, Micros)| now.since(sweep.complete_since()) > within / 2;
        if self.sweep.as_ref().zip(erased_within(env)).is_some_and(is_behind) && !status.overdue_copies.contains(&copy)
        {
            status.overdue_copies.push(copy);
        }
    }

    pub fn next_timer(&self) -> Time {
        self.old_erasures.iter().map(OldErasures::next_timer).fold(self.step_at(), Time::min)
    }

    fn step_at(&self) -> Time {
        self.sweep.as_ref().map_or(Time::MAX, |sweep| sweep.step_at)
    }

    /// Takes the next step, if that is due. An answer stays while it `is_untold` by its workflow.
    pub fn fire_timers(&mut self, cx: &mut Context, counters: &mut Counters, is_untold: impl Fn(&Key) -> bool) {
        self.old_erasures.iter_mut().for_each(|it| it.fire_timers(cx));
        if counters.take_overflow() {
            self.outcomes_at = self.outcomes_at.min(cx.env.now + OUTCOMES_SWEPT_AFTER);
        }
        if cx.env.now >= self.outcomes_at && self.step_at() == Time::MAX {
            self.sweep = Some(Sweep::one_round(cx.env, Space::Group, hashes(&counters.partitions)));
            self.outcomes_at = Time::MAX;
        }
        self.take_step(cx, counters, is_untold);
        self.save(cx);
    }

    /// The progress needs no entry of its own unless the sweep is behind, since the elapsed time is logged often enough.
    fn save(&mut self, cx: &mut Context) {
        if let Some(sweep) = self.sweep.as_ref().filter(|_| self.is_unsaved && cx.env.now >= self.save_at)
            && (!cx.proposer.is_idle() || sweep.is_catching_up(cx.env.now))
        {
            (self.is_unsaved, self.save_at) = (false, cx.env.now + SAVE_EVERY);
            cx.proposer.change(&Change::Sweep(sweep.progress(cx.env)));
        }
    }

    fn take_step(&mut self, cx: &mut Context, counters: &mut Counters, is_untold: impl Fn(&Key) -> bool) {
        let Some(sweep) = self.sweep.as_mut().filter(|sweep| cx.env.now >= sweep.step_at) else { return };
        if cx.env.held.is_some() || !cx.proposer.has_room() {
            return sweep.put_off(cx.env.now);
        }
        // A group with no lifetime makes single rounds, which only free space.
        self.is_unsaved = cx.elapsed.shortest_lifetime.is_some();
        let now = cx.elapsed.now(cx.env);
        let is_wanted = |key: &[u8], _, value: &[u8]| ageing_of(cx, now, key, value) != Ageing::Young;
        for key in sweep.step(cx.env.now, cx.disk, is_wanted).into_iter().filter(|key| !is_untold(key)) {
            let value = cx.proposer.get_once(cx.disk, &key);
            match ageing_of(cx, now, &key, &value) {
                Ageing::Young => {}
                Ageing::Due if let Some((fold, _)) = Name::of_fold_outcome(&key) => counters.offer_outcome(fold, key),
                Ageing::Due if is_copy_of_a_sealed_value(cx, &key) => cx.proposer.remove(key),
                Ageing::Due => expire(cx, key),
                Ageing::Unknown => {
                    let value = value.into_owned();
                    restamp(cx, key, &value, Stamp::at(now));
                }
            }
            cx.proposer.may_end_entry(cx.env);
        }
    }
}

fn stamp_of_value(stored: &[u8]) -> Option<Stamp> {
    try_decode(postcard::take_from_bytes::<&[u8]>(stored).ok()?.1)
}

fn is_copy_of_a_sealed_value(cx: &Context, key: &[u8]) -> bool {
    let Some((table, [Name::VALUE, ..])) = split(Space::Group, key) else { return false };
    cx.env.table(table).is_some_and(|it| matches!(it.kind, TableKind::Lattice { .. }))
}

fn kind_of(key: &[u8]) -> Option<u8> {
    split(Space::Group, key)?.1.first().copied()
}

/// The role of a `once` that an edit has removed is not known. Nobody can ask for its answers, so any role's erasure takes them.
fn is_erased(cx: &Context, answer: &[u8]) -> bool {
    cx.env.lifetimes.erasures().any(|(role, _)| {
        let name = Key::from_slice(answer);
        cx.env.lifetimes.role_of_once(Name::request_of(&name).once).is_none_or(|own| own == role)
            && cx.is_erased_at(role, &name)
            && !planted(Bug::ErasedAnswersAreNotSwept)
    })
}

fn ageing_of(cx: &Context, now: Micros, key: &[u8], value: &[u8]) -> Ageing {
    let lifetimes = &cx.env.lifetimes;
    let judge = || {
        let (table, name) = split(Space::Group, key).filter(|_| !value.is_empty())?;
        let (lifetime, stamp) = match *name.first()? {
            Name::ANSWER if is_erased(cx, key) => return Answer::stamp_if_given(value).map(|_| Ageing::Due),
            // This would keep the name of a request whose answer goes, and its marker says as much.
            Name::BARRED => {
                let answer = Key::from_slice(try_decode(&name[1..])?);
                let has_lifetime = lifetimes.of(Expiring::Answers(Name::request_of(&answer).once)).is_some();
                return (has_lifetime || is_erased(cx, &answer)).then_some(Ageing::Due);
            }
            Name::FOLDED | Name::LARGE_OUTCOME => {
                return (value != encode(&DROPPED_OUTCOME) || is_key_of_outcome_gone(cx, key)).then_some(Ageing::Due);
            }
            Name::ANSWER => {
                let (step, _) = postcard::take_from_bytes::<StepId>(&name[1..]).ok()?;
                let Some(lifetime) = lifetimes.of(Expiring::Answers(step)) else {
                    // A stamp shows that it had a lifetime. Nobody can ask for it again once no version has its `once`.
                    let is_retired = lifetimes.role_of_once(step).is_none();
                    return (is_retired && Answer::stamp_if_given(value)?.is_some()).then_some(Ageing::Due);
                };
                (lifetime, Answer::stamp_if_given(value)?)
            }
            Name::VALUE if is_copy_of_a_sealed_value(cx, key) => {
                let lifetime = cx.lifetime_of_sealed_value(table, &Name::of_value(key, table)?);
                match stamp_of_value(value).filter(|it| it.age(now) < lifetime) {
                    None => return Some(Ageing::Due),
                    stamp => (lifetime, stamp),
                }
            }
            Name::VALUE if cx.is_key_erased(table, &Name::of_value(key, table)?) => return Some(Ageing::Due),
            Name::VALUE => {
                let lifetime = lifetimes.of(Expiring::IdleKeys(table))?;
                (lifetime, stamp_of_value(value))
            }
            // This would keep the name of a key that goes, and its marker says as much.
            Name::SEALED => {
                let is_erasable =
                    lifetimes.erasures().any(|it| Some(it.0) == cx.env.table(table).and_then(|it| it.sealed_at));
                return (is_erasable || lifetimes.of(Expiring::SealedKeys(table)).is_some()).then_some(Ageing::Due);
            }
            _ => return None,
        };
        Some(Ageing::of(stamp, lifetime, now))
    };
    judge().unwrap_or(Ageing::Young)
}

fn expire(cx: &mut Context, key: Key) {
    let marker = match kind_of(&key) {
        Some(Name::SEALED) => Marker::Sealed,
        Some(Name::BARRED) => Marker::Gone,
        Some(Name::ANSWER) => {
            covered("answer expired");
            cx.env.counts.expired_answers += 1;
            Marker::Gone
        }
        _ => {
            covered("ordered value expired");
            cx.env.counts.expired_keys += 1;
            Marker::Gone
        }
    };
    if !planted(Bug::ExpiryLeavesNoMarker) {
        cx.put_marker(&key, marker);
    }
    cx.proposer.remove(key);
}

fn restamp(cx: &mut Context, key: Key, value: &[u8], stamp: Stamp) {
    covered("group's key stamped by a sweep");
    if kind_of(&key) == Some(Name::VALUE) {
        cx.proposer.put_encoded(key, OrderedValue { stamp: Some(stamp), ..OrderedValue::decode(value) }.encode());
    } else if let Answer::Given(reply, fences) | Answer::Stamped(_, reply, fences) = decode(value) {
        cx.proposer.put_encoded(key, Answer::encode_given(Some(stamp), &reply, &fences));
    }
}
