//! What the provider was asked and what it did, by idempotency key. Nothing is forgotten.

use std::collections::HashMap;
use std::hash::{BuildHasher, RandomState};
use std::ops::Range;
use std::sync::{Mutex, MutexGuard};
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};

use crate::clock::Micros;

/// The ledger is fetched a page at a time.
pub const PAGES: usize = 256;
/// Each table has its own lock. With 20 million payments it has about a thousand, so its growth holds no call up for long.
const TABLES: usize = 64 * PAGES;

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Decision {
    Undecided,
    /// The first call was refused, and the refusal not saved. So another call is decided afresh.
    Refused,
    Declined,
    Charged(u64),
}

impl Decision {
    pub fn charge_id(number: u64) -> String {
        format!("pi_{number:016x}")
    }
}

/// What became of one idempotency key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Entry {
    pub description: Box<str>,
    pub amount: u64,
    pub decision: Decision,
    /// The key came again with other fields.
    pub misused: bool,
    /// For how long the provider kept a caller waiting: the time to leave out of a checkout's latency.
    pub spent_us: Micros,
    /// How long after the deciding call arrived the decision could first be known.
    pub delay_us: Micros,
}

#[derive(PartialEq)]
pub struct Intent {
    pub amount: u64,
    pub method: Box<str>,
    description: Box<str>,
}

impl Intent {
    pub fn parse(form: &[u8]) -> Option<Intent> {
        let fields: Vec<_> = form_urlencoded::parse(form).collect();
        let field = |name| fields.iter().find(|(key, _)| key == name).map(|(_, value)| &**value);
        (field("currency")? == "usd" && field("confirm")? == "true").then_some(Intent {
            amount: field("amount")?.parse().ok()?,
            method: field("payment_method")?.into(),
            description: field("description")?.into(),
        })
    }

    /// A description that names no checkout is everybody's business.
    pub fn has_tag(&self, tag: &str) -> bool {
        self.description.split_once('/').is_none_or(|(_, checkout)| checkout.starts_with(tag))
    }
}

struct Record {
    intent: Intent,
    decision: Decision,
    misused: bool,
    ready: Instant,
    delay: Duration,
    spent: Duration,
    /// The last stretch of time throughout which some call was waiting.
    waited: Range<Instant>,
}

type Table = HashMap<Box<str>, Box<Record>>;

pub struct Ledger {
    tables: Vec<Mutex<Table>>,
    hasher: RandomState,
}

impl Ledger {
    pub fn new() -> Ledger {
        Ledger { tables: (0..TABLES).map(|_| Mutex::default()).collect(), hasher: RandomState::new() }
    }

    /// Takes the decision unless the key already has one. Returns the one that stands, when it may be told, and whether
    /// an earlier call took it; `None` if the key was first used with other fields.
    pub fn begin(
        &self,
        key: &str,
        intent: Intent,
        decision: Decision,
        now: Instant,
        delay: Duration,
    ) -> Option<(Decision, Instant, bool)> {
        let mut table = self.lock(key);
        let ready = now + delay;
        let Some(record) = table.get_mut(key) else {
            let spent = Duration::ZERO;
            let record = Record { intent, decision, misused: false, ready, delay, spent, waited: now..now };
            table.insert(key.into(), record.into());
            return Some((decision, ready, false));
        };
        if record.intent != intent {
            record.misused = true;
            return None;
        }
        let is_replay = !matches!(record.decision, Decision::Undecided | Decision::Refused);
        if !is_replay {
            // Only a first call is refused, since a service must leave a refused retry to its operator.
            let decision = if decision == Decision::Refused { Decision::Charged(rand::random()) } else { decision };
            (record.decision, record.ready, record.delay) = (decision, ready, delay);
        }
        Some((record.decision, record.ready, is_replay))
    }

    /// Counts a call's wait, but not the part that it shared with another call. Calls that share a wait end together,
    /// and are counted in any order.
    pub fn spent(&self, key: &str, from: Instant, to: Instant) {
        if let Some(record) = self.lock(key).get_mut(key) {
            if from > record.waited.end {
                record.waited = from..from;
            }
            let waited = record.waited.start.min(from)..record.waited.end.max(to);
            record.spent += (waited.end - waited.start) - (record.waited.end - record.waited.start);
            record.waited = waited;
        }
    }

    pub fn page(&self, tag: &str, number: usize) -> Vec<Entry> {
        let entry = |record: &Record| Entry {
            description: record.intent.description.clone(),
            amount: record.intent.amount,
            decision: record.decision,
            misused: record.misused,
            spent_us: record.spent.as_micros() as Micros,
            delay_us: record.delay.as_micros() as Micros,
        };
        let mut entries = Vec::new();
        for table in self.tables.iter().skip(number % PAGES).step_by(PAGES) {
            let table = table.lock().expect("no panics");
            entries.extend(table.values().filter(|record| record.intent.has_tag(tag)).map(|record| entry(record)));
        }
        entries
    }

    fn lock(&self, key: &str) -> MutexGuard<'_, Table> {
        self.tables[self.hasher.hash_one(key) as usize % TABLES].lock().expect("no panics")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_key_is_decided_once_and_only_for_its_first_fields() {
        let (ledger, now, second) = (Ledger::new(), Instant::now(), Duration::from_secs(1));
        let begin = |amount: u64, decision| {
            let form = format!("amount={amount}&currency=usd&confirm=true&payment_method=pm&description=c%2Fab");
            ledger.begin("key", Intent::parse(form.as_bytes()).unwrap(), decision, now, second).map(|it| it.0)
        };
        assert_eq!(begin(5, Decision::Undecided), Some(Decision::Undecided));
        assert_eq!(begin(5, Decision::Charged(1)), Some(Decision::Charged(1)));
        assert_eq!(begin(5, Decision::Charged(2)), Some(Decision::Charged(1)));
        assert_eq!(begin(6, Decision::Charged(3)), None);
        ledger.spent("key", now, now + second);
        ledger.spent("key", now + second / 2, now + second);
        let entries = |tag| (0..PAGES).flat_map(|page| ledger.page(tag, page)).collect::<Vec<_>>();
        assert!(matches!(entries("a")[..], [Entry { misused: true, spent_us: 1_000_000, .. }]));
        assert!(entries("b").is_empty());
    }

    #[test]
    fn a_refusal_is_not_saved() {
        let intent = || Intent::parse(b"amount=5&currency=usd&confirm=true&payment_method=pm&description=c").unwrap();
        let ledger = Ledger::new();
        let call = || ledger.begin("key", intent(), Decision::Refused, Instant::now(), Duration::ZERO).unwrap().0;
        assert!(matches!([call(), call()], [Decision::Refused, Decision::Charged(_)]));
    }

    #[test]
    fn a_shared_wait_counts_in_full_when_the_later_call_is_counted_first_and_a_gap_does_not() {
        let (ledger, now, second) = (Ledger::new(), Instant::now(), Duration::from_secs(1));
        let intent = Intent::parse(b"amount=5&currency=usd&confirm=true&payment_method=pm&description=c").unwrap();
        ledger.begin("key", intent, Decision::Declined, now, second);
        for (from, to) in [(2, 3), (0, 3), (5, 6)] {
            ledger.spent("key", now + from * second, now + to * second);
        }
        assert_eq!((0..PAGES).flat_map(|page| ledger.page("", page)).next().unwrap().spent_us, 4_000_000);
    }
}
