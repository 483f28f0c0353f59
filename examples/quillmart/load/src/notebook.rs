//! What fills and runs must tell each other, kept as lines in carts of the service itself.
//!
//! Generators on different machines share nothing else, and notes kept there vanish exactly when the data that they
//! describe does. A note is a line whose `id` is its topic and whose `sku` is some numbers.

use std::ops::Range;

use anyhow::{Context, Result, bail, ensure};
use serde_json::{Value, json};

use crate::clock::{Clock, MILLISECOND, Micros, SECOND, unix_now};
use crate::http;
use crate::routes::Gateways;
use crate::shop::Shop;
use crate::target::Share;

pub struct Notebook<'a> {
    pub gateways: &'a Gateways,
    pub seed: u64,
    pub patience: Micros,
}

impl Notebook<'_> {
    pub fn note_filled(&self, shop: Shop, share: Share) -> Result<()> {
        self.write("fills", "filled", &[shop.carts, shop.items.into(), share.count.into(), share.index.into()])
    }

    /// The shop as it was filled, if every share of the fill has finished.
    pub fn shop(&self) -> Result<Option<Shop>> {
        let notes = self.read::<4>("fills", "filled")?;
        let finished =
            |note: &&[u64; 4]| notes.iter().filter(|other| other[..3] == note[..3]).count() as u64 == note[2];
        let shop = |&[carts, items, ..]: &[u64; 4]| Shop { seed: self.seed, carts, items: items as u32 };
        Ok(notes.iter().find(finished).map(shop))
    }

    /// The number of the latest run, or 0, and how far along the shuffled stored carts runs have got.
    pub fn earlier_runs(&self) -> Result<(u32, u64)> {
        let notes = self.read::<2>("runs", "used")?;
        Ok(notes.iter().fold((0, 0), |(last, used), &[run, end]| (last.max(run as u32), used.max(end))))
    }

    pub fn note_run(&self, run: u32, stored: &Range<u64>) -> Result<()> {
        self.write("runs", "used", &[run.into(), stored.end])
    }

    /// Waits until every generator has reached `stage`, and returns the wall-clock time at which the last did.
    pub fn meet(&self, run: u32, stage: &str, share: Share) -> Result<Micros> {
        const LONGEST_WAIT: Micros = 1800 * SECOND;
        if share.count == 1 {
            return Ok(unix_now());
        }
        let (page, clock) = (format!("run{run}"), Clock::start());
        let stale = self.read::<2>(&page, stage)?.iter().any(|note| note[0] == u64::from(share.index));
        ensure!(!stale, "run {run} was begun before: give every generator `--run {}`", run + 1);
        self.write(&page, stage, &[share.index.into(), unix_now()])?;
        loop {
            let notes = self.read::<2>(&page, stage)?;
            if notes.len() >= share.count as usize {
                return Ok(notes.iter().map(|note| note[1]).max().unwrap_or_default());
            }
            ensure!(clock.now() < LONGEST_WAIT, "only {} of {} generators are {stage}", notes.len(), share.count);
            clock.sleep_until(clock.now() + 200 * MILLISECOND);
        }
    }

    fn write(&self, page: &str, topic: &str, numbers: &[u64]) -> Result<()> {
        let sku = numbers.iter().map(u64::to_string).collect::<Vec<_>>().join("-");
        let line = json!({ "id": topic, "sku": sku, "qty": 1 });
        self.call("POST", &format!("{page}/lines"), &line.to_string()).map(drop)
    }

    fn read<const N: usize>(&self, page: &str, topic: &str) -> Result<Vec<[u64; N]>> {
        let cart: Value = serde_json::from_slice(&self.call("GET", page, "")?)?;
        let numbers = |line: &Value| {
            let numbers: Option<Vec<u64>> = line["sku"].as_str()?.split('-').map(|it| it.parse().ok()).collect();
            numbers?.try_into().ok()
        };
        let lines = cart["lines"].as_array().context("a cart without `lines`")?;
        lines.iter().filter(|line| line["id"] == topic).map(|line| numbers(line).context("a damaged note")).collect()
    }

    fn call(&self, method: &str, page: &str, body: &str) -> Result<Vec<u8>> {
        let (path, clock) = (format!("/carts/load{}-{page}", self.seed), Clock::start());
        for turn in 0.. {
            let table = self.gateways.table();
            let gateway = table.addresses[table.present[turn % table.present.len()]];
            match http::call(gateway, method, &path, body, 4 * SECOND) {
                Err(_) if clock.now() < self.patience => clock.sleep_until(clock.now() + 100 * MILLISECOND),
                outcome => return outcome,
            }
        }
        bail!("there is no gateway")
    }
}
