//! One generator's run: prepare, send the traffic, settle what is unknown, read everything back, and judge.
//!
//! A cart belongs to one thread of one generator in one run, so its whole history is in one place. Each run takes the
//! stored carts that no earlier run has touched, and reads the stock before it starts.

mod judge;
mod live;
mod options;
mod patience;
mod shoppers;
mod traffic;
mod worker;

use std::net::SocketAddr;
use std::ops::Range;

use anyhow::{Context, Result, ensure};

use crate::batch::{Client, in_parallel};
use crate::check::{Promise, Violation};
use crate::clock::{Clock, NEVER, SECOND};
use crate::faults::Nemesis;
use crate::fill::{cart_writes, interleaved_writes, item_writes, store};
use crate::history::{Answer, Event, Op, Part};
use crate::http::{self, Pool, allow_many_connections, reserve_files};
use crate::ids::hash;
use crate::notebook::Notebook;
use crate::provider::{Behaviour, Changed};
use crate::routes::Gateways;
use crate::shop::{AMPLE_STOCK, Cart, Contents, Item, Shop};
use crate::spill::Spill;
use crate::summary::{Conditions, Fault, Plan, Summary, Tally};
use crate::target::{Cluster, Share, address_of, pin};
use crate::wire::Wire;
use live::Live;
pub use options::Options;
use shoppers::Shoppers;
use traffic::Profile;
pub use traffic::Traffic;
use worker::{Leftovers, Schedule, Worker};

pub fn run(options: &Options) -> Result<Summary> {
    reserve_files(2 * options.connections);
    let mut run = Run::new(options)?;
    let mut tally = run.prepare()?;
    let temporary = tempfile::tempdir()?;
    let folder = options.history.as_deref().unwrap_or(temporary.path());
    std::fs::create_dir_all(folder)?;
    let spill = Spill::create(folder, (run.requests_per_thread() * f64::from(run.threads)) as u64)?;

    let slows_provider = run.leads() && options.traffic == Traffic::SlowProvider;
    let _provider = slows_provider.then(|| Changed::by(Behaviour::overloaded, &run.providers)).transpose()?;
    let started_unix = run.start()?;
    let mut nemesis = run.nemesis()?;
    let leftovers = run.send_traffic(&spill, nemesis.as_mut())?;
    run.settle(leftovers, &spill, &mut tally)?;
    run.count_stock(&mut tally)?;
    let (mut faults, violations) = nemesis.map(Nemesis::finish).unwrap_or_default();
    violations.into_iter().for_each(|violation| tally.note_violation(violation));
    let during = options.gateways_stay_up.then_some(0..NEVER);
    let outside = |what: &String| Fault { what: what.clone(), during: during.clone(), gateways: Vec::new() };
    faults.extend(options.outside_faults.iter().map(outside));

    run.say("checking the history");
    let (measured, scarce) = (run.schedule.measured.clone(), options.hot_stock < AMPLE_STOCK);
    let conditions = Conditions {
        lifetime: options.lifetime.map(|seconds| seconds * SECOND),
        measured: measured.clone(),
        faults: &faults,
        calm_until: options.calm_until(),
        scarce,
    };
    tally.absorb(judge::judge(&spill.finish()?, &run.providers, &run.client.wire, &conditions)?);
    let plan = Plan {
        shop: run.shop,
        run: run.number,
        traffic: format!("{:?}", options.traffic),
        rate: options.rate.into(),
        generators: run.share.count,
        nodes: options.target.cluster.as_deref().map(Cluster::read).transpose()?.map(|it| it.nodes.len()),
        http2_connections: run.links.map(|each| each * (run.threads * run.share.count) as usize),
        misrouted: run.client.gateways.misrouted,
        started_unix,
        lifetime: conditions.lifetime,
        measured,
        then_flash: options.then_flash * SECOND,
    };
    let mut summary = Summary { plan, generators: vec![run.share.index], faults, tally };
    if summary.is_whole() {
        summary.close();
    }
    Ok(summary)
}

/// With `--http2`, each thread's connections. All threads have the same number, and so do all gateways, or some would get
/// more of the traffic. A thread has two gateways if it can, so that a retry has somewhere to go; or all, if it routes.
fn links_per_thread(options: &Options, gateways: &Gateways) -> Option<usize> {
    let (target, count) = (&options.target, gateways.table().present.len());
    let threads = (target.threads() * target.generator.count) as usize;
    let least = target.http2?.get().div_ceil(threads).max(count.min(2));
    (least..).find(|each| (each * if gateways.misrouted.is_some() { 1 } else { threads }).is_multiple_of(count))
}

struct Run<'a> {
    options: &'a Options,
    profile: Profile,
    shop: Shop,
    number: u32,
    share: Share,
    threads: u32,
    /// With `--http2`, the connections of each thread.
    links: Option<usize>,
    client: Client,
    providers: Vec<SocketAddr>,
    /// The schedule of one thread.
    schedule: Schedule,
    /// This run's part of the shuffled stored carts.
    stored: Range<u64>,
}

impl<'a> Run<'a> {
    fn new(options: &'a Options) -> Result<Run<'a>> {
        let (target, patience) = (&options.target, options.patience * SECOND);
        let (gateways, share, threads) = (target.gateways()?, target.generator, target.threads());
        let providers = options.providers.iter().map(|url| address_of(url)).collect::<Result<Vec<_>>>()?;
        for &provider in &providers {
            http::call(provider, "GET", "/healthz", "", patience).context("the provider is not up")?;
        }
        let notebook = Notebook { gateways: &gateways, seed: options.seed, patience };
        let shop = notebook.shop()?.context("the service is not filled with this seed: run `fill` first")?;
        let (last_run, used) = notebook.earlier_runs()?;
        let number = options.run.unwrap_or(last_run + 1);
        ensure!(
            (last_run + 1..=Cart::MAX_RUN).contains(&number),
            "run {number} has been used; the last was {last_run}"
        );

        let wire = Wire { shop, admin_token: target.admin_token.clone(), tag: 0 };
        let http2 = target.http2.is_some();
        let window = if http2 { 4096 } else { (allow_many_connections() / 4).min(1024) }.div_ceil(threads as usize);
        let links = links_per_thread(options, &gateways);
        let client = Client { gateways, http2, wire, clock: Clock::start(), window, patience };
        let schedule = Schedule {
            rate: f64::from(options.rate) / f64::from(share.count * threads),
            surges: options.surges.clone(),
            patience: options.clients(),
            obedient: options.obedient,
            lifetime: options.lifetime.map(|seconds| seconds * SECOND),
            measured: options.warm_up * SECOND..(options.warm_up + options.seconds) * SECOND,
            end: (options.warm_up + options.seconds + options.then_flash) * SECOND,
        };
        let (profile, stored) = (options.profile(), used..used);
        let mut run =
            Run { options, profile, shop, number, share, threads, links, client, providers, schedule, stored };
        if profile.own_carts.is_none() {
            run.stored.end = shop.carts.min(used + run.carts_per_thread() * u64::from(share.count * threads));
        }
        Ok(run)
    }

    fn rates(&self) -> impl Iterator<Item = f64> {
        (0..self.schedule.end / SECOND).map(|second| self.schedule.rate_at(second * SECOND))
    }

    fn requests_per_thread(&self) -> f64 {
        self.rates().sum()
    }

    fn carts_per_thread(&self) -> u64 {
        self.profile.carts_needed(self.requests_per_thread(), self.rates().fold(0.0, f64::max))
    }

    fn stored_carts(&self, thread: u32) -> Box<dyn Iterator<Item = Cart> + Send> {
        let (shop, share) = (self.shop, Share { index: thread, count: self.threads });
        match self.profile.own_carts {
            Some(contents) => Box::new(
                self.carts_from(self.first_cart(contents, thread), thread).take(self.carts_per_thread() as usize),
            ),
            None => self.client.own_carts(self.share, share, self.stored.clone(), move |it| shop.shuffled(it)),
        }
    }

    /// Says whether a thread may use a cart of its own lane.
    fn is_own(&self, thread: u32) -> impl Fn(&Cart) -> bool + Send + use<> {
        let slice = self.client.gateways.slice(self.shop, self.share, Share { index: thread, count: self.threads });
        move |cart| slice.as_ref().is_none_or(|is_own| is_own(cart))
    }

    fn carts_from(&self, first: Cart, thread: u32) -> impl Iterator<Item = Cart> + Send + use<> {
        (0..).map(move |offset| first.plus(offset)).filter(self.is_own(thread))
    }

    fn first_cart(&self, contents: Contents, lane: u32) -> Cart {
        Cart::first(contents, self.number, self.share.index, lane)
    }

    /// The first generator looks after the hot item, and after the requests that are no shopper's.
    fn leads(&self) -> bool {
        self.share.index == 0
    }

    fn hot_item(&self) -> Option<Item> {
        (self.leads() && self.profile.has_hot_item()).then_some(self.shop.hot_item(self.number))
    }

    fn stuck_cart(&self) -> Option<Cart> {
        (self.leads() && self.options.stuck_checkout).then(|| self.first_cart(Contents::Typical, Cart::MAX_LANE))
    }

    fn notebook(&self) -> Notebook<'_> {
        Notebook { gateways: &self.client.gateways, seed: self.shop.seed, patience: self.client.patience }
    }

    fn say(&self, what: &str) {
        if !self.options.quiet {
            eprintln!("run {}: {what}", self.number);
        }
    }

    /// Stores what this run needs of its own, and notes the stock that it starts from.
    fn prepare(&self) -> Result<Tally> {
        // Nobody may note the run until all have chosen its number.
        self.notebook().meet(self.number, "here", self.share)?;
        self.notebook().note_run(self.number, &self.stored)?;
        let (shop, mut tally) = (self.shop, Tally::default());
        if self.profile.own_carts.is_some() {
            self.say("storing carts");
            let writes = |thread: Share| interleaved_writes(shop, self.stored_carts(thread.index));
            store(&self.client, self.threads, writes)?;
        }
        let hot = self.hot_item().into_iter().flat_map(|item| item_writes(item, self.options.hot_stock));
        let stuck = self.stuck_cart().into_iter().flat_map(|cart| cart_writes(shop, cart));
        self.client.require(hot.chain(stuck), |event| {
            ensure!(event.answer == Answer::Saved || !event.answer.is_final(), "a write was not saved: {event}");
            Ok(())
        })?;
        if let Some(item) = self.hot_item() {
            tally.stock.note_hot_stock(item, self.options.hot_stock);
        }
        if self.number == 1 {
            let items = self.share.of(0..shop.items.into());
            items.for_each(|item| tally.stock.note_before(item as Item, AMPLE_STOCK.into()));
        } else {
            self.say("reading the stock");
            self.read_stock(None, &mut tally)?.into_iter().for_each(|(item, it)| tally.stock.note_before(item, it));
        }
        Ok(tally)
    }

    /// Waits for the other generators, and starts the clock together with them.
    fn start(&mut self) -> Result<u64> {
        let lead = if self.share.count == 1 { 0 } else { 2 * SECOND };
        let started_unix = self.notebook().meet(self.number, "ready", self.share)? + lead;
        self.client.wire.tag = Wire::tag_of(started_unix, self.share.index);
        self.client.clock = Clock::start_at(started_unix);
        Ok(started_unix)
    }

    fn nemesis(&self) -> Result<Option<Nemesis<'_>>> {
        let Options { faults, target, quiet, .. } = self.options;
        if faults.faults.is_empty() {
            return Ok(None);
        }
        let cluster = target.cluster.as_deref().filter(|_| self.share == Share::ALL);
        let cluster = cluster.context("--faults needs --cluster, and a single generator")?;
        let probes = self.first_cart(Contents::Empty, Cart::MAX_LANE - 1);
        Nemesis::new(faults, cluster, &self.client, &self.providers, probes, *quiet).map(Some)
    }

    fn send_traffic(&self, spill: &Spill, nemesis: Option<&mut Nemesis>) -> Result<Vec<Leftovers>> {
        let (live, options, clock) = (Live::default(), self.options, self.client.clock);
        let planned = f64::from(options.rate / self.share.count) * options.seconds as f64;
        let most_slow = if options.give_up { (planned / 100.0) as u64 } else { u64::MAX };
        let mut leftovers = std::thread::scope(|scope| {
            scope.spawn(|| live.watch(clock, &self.schedule, most_slow, options.quiet));
            let traffic = scope.spawn(|| in_parallel(0..self.threads, |thread| self.work(thread, &live, spill)));
            nemesis.map_or(Ok(()), Nemesis::run)?;
            traffic.join().unwrap_or_else(|why| std::panic::resume_unwind(why))
        })?;
        leftovers[0].tally.gave_up = live.gave_up();
        Ok(leftovers)
    }

    fn work(&self, thread: u32, live: &Live, spill: &Spill) -> Result<Leftovers> {
        if self.options.pin {
            pin(thread as usize)?;
        }
        let (first_new, hot) = (self.first_cart(Contents::Empty, thread), self.shop.hot_item(self.number));
        let mut shoppers = Shoppers::new(self.shop, self.profile, hot, self.stored_carts(thread), first_new)
            .keeping_to(self.is_own(thread));
        shoppers.return_within = self.options.lifetime.filter(|_| self.options.returning).map(|it| it * SECOND / 2);
        let connections =
            self.options.connections.min(allow_many_connections() * 4 / 5).div_ceil(self.threads as usize);
        let (Client { gateways, clock, .. }, first) = (&self.client, self.share.index * self.threads + thread);
        let (table, first) = (gateways.table(), first as usize);
        let mut pool = match (self.links, gateways.misrouted) {
            (Some(each), Some(_)) => Pool::http2_to_each(each.div_ceil(table.present.len()), *clock)?,
            (Some(each), None) => Pool::http2(&table.addresses, first * each..(first + 1) * each, *clock)?,
            (None, _) => self.client.pool(connections)?,
        };
        pool.flush_every = self.options.write_every.into();
        pool.rotates = self.options.rotate_connections;
        let (schedule, seed) = (self.schedule.clone(), hash(self.shop.seed, first_new.0));
        let mut worker = Worker::new(&self.client, live, schedule, shoppers, spill.recorder(), pool, seed);
        if let (0, Some(cart)) = (thread, self.stuck_cart()) {
            worker.script(0, cart, Op::Checkout { id: 0, seen: None, stuck: true });
        }
        if let (0, Some(item)) = (thread, self.hot_item()) {
            for (restock, offset) in self.options.hot_restocks.iter().zip(0..) {
                let cart = self.first_cart(Contents::Empty, Cart::MAX_LANE).plus(offset);
                worker.script(restock.at, cart, Op::Restock { item, id: 0, qty: restock.qty });
            }
        }
        // Enough for the checkouts that are at the provider, and for a stall of twice the latency limit.
        let spare = self.schedule.rate * (self.profile.mix.checkouts() * 0.6 + 0.04);
        worker.run(self.carts_from(first_new, thread).take(if self.options.dial_on_demand {
            0
        } else {
            spare as usize
        }))
    }

    /// Sends each write whose outcome is unknown until it is known, then reads every cart that was touched.
    /// What never gets an answer is left for the checker to report.
    fn settle(&self, leftovers: Vec<Leftovers>, spill: &Spill, tally: &mut Tally) -> Result<()> {
        let unsettled: usize = leftovers.iter().map(|it| it.unsettled.len()).sum();
        let touched: usize = leftovers.iter().map(|it| it.touched.len()).sum();
        self.say(&format!("settling {unsettled} writes, then reading {touched} carts"));
        for &provider in self.providers.iter().filter(|_| self.stuck_cart().is_some()) {
            http::call(provider, "POST", &format!("/unstick/{:08x}", self.client.wire.tag), "", self.client.patience)?;
        }
        let tallies = in_parallel(leftovers, |Leftovers { unsettled, touched, tally }| {
            let mut recorder = spill.recorder();
            let mut record = |part, event: &mut Event| {
                event.part = part;
                recorder.record(event);
                Ok(())
            };
            self.client.complete(unsettled.into_iter(), |event| record(Part::Extra, event))?;
            let reads = touched.into_iter().map(|cart| (cart, Op::View));
            self.client.complete(reads, |event| record(Part::FinalRead, event))?;
            Ok(tally)
        })?;
        tallies.into_iter().for_each(|theirs| tally.absorb(theirs));
        Ok(())
    }

    /// The contract makes `available` exact 5 s after the last answer, to any generator.
    fn count_stock(&self, tally: &mut Tally) -> Result<()> {
        let clock = self.client.clock;
        self.notebook().meet(self.number, "settled", self.share)?;
        self.say("counting the stock");
        clock.sleep_until(clock.now() + 5 * SECOND);
        self.read_stock(self.hot_item(), tally)?.into_iter().for_each(|(item, it)| tally.stock.note_after(item, it));
        // A generator that went on to its next run would disturb the others' count.
        self.notebook().meet(self.number, "counted", self.share).map(drop)
    }

    /// Reads this generator's share of the items, and one more.
    fn read_stock(&self, also: Option<Item>, tally: &mut Tally) -> Result<Vec<(Item, i64)>> {
        // Items live on few nodes, so all generators together keep to one window.
        let window = self.client.window.min(6144usize.div_ceil((self.share.count * self.threads) as usize));
        let client = Client { window, ..self.client.clone() };
        let answers = in_parallel(0..self.threads, |thread| {
            let items = self.share.split(thread, self.threads).of(0..self.shop.items.into()).map(|item| item as Item);
            let reads = items.chain(also.filter(|_| thread == 0)).map(|item| (Cart(0), Op::ReadItem(item)));
            let mut answers = Vec::new();
            let whole = client.complete(reads, |event| {
                if let (&Op::ReadItem(item), true) = (&event.op, event.answer.is_final()) {
                    answers.push((item, event.answer.clone()));
                }
                Ok(())
            })?;
            Ok((answers, whole))
        })?;
        let mut complain = |promise, subject: String, what: String| {
            tally.note_violation(Violation { promise, subject, what, evidence: Vec::new() });
        };
        if answers.iter().any(|(_, whole)| !whole) {
            complain(Promise::Progress, "stock".into(), "some items could not be read".into());
        }
        let mut counts = Vec::new();
        for (item, answer) in answers.into_iter().flat_map(|(answers, _)| answers) {
            match answer {
                Answer::Item { price, available } if price == self.shop.price(item) && available >= 0 => {
                    counts.push((item, available));
                }
                _ => complain(
                    Promise::NeverOversold,
                    format!("item sku{}-{item}", self.shop.seed),
                    format!("{answer:?}"),
                ),
            }
        }
        Ok(counts)
    }
}
