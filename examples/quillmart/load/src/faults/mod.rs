//! Causes faults on a schedule, in a cluster on this machine, while the traffic goes on.

mod disk;
mod firewall;
mod nodes;
mod spec;

use std::net::SocketAddr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use tempfile::TempDir;

use crate::batch::Client;
use crate::check::{Promise, Violation};
use crate::clock::{MILLISECOND, NEVER, SECOND, seconds};
use crate::history::{Line, Op};
use crate::provider::{Behaviour, Changed};
use crate::shop::{Cart, Item};
use crate::summary::Fault;
use firewall::Partition;
use nodes::Nodes;
pub use nodes::kill_all;
use spec::Action;
pub use spec::Spec;

/// Enough keys that every node has some.
const PROBES: u32 = 128;

pub(crate) struct Nemesis<'a> {
    client: &'a Client,
    providers: &'a [SocketAddr],
    nodes: Nodes,
    planned: Vec<Planned>,
    /// Probes use carts from here on, which the history leaves out.
    next_cart: Cart,
    adds_go_on: bool,
    quiet: bool,
    violations: Vec<Violation>,
}

struct Planned {
    spec: Spec,
    places: Vec<usize>,
    record: Fault,
    old_disks: Vec<TempDir>,
    partition: Option<Partition>,
    providers: Changed,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Step {
    CopyDisks,
    Begin,
    End,
}

#[derive(clap::Args)]
#[group(skip)]
pub struct Options {
    /// Faults to cause in the cluster of --cluster, separated by commas.
    ///
    /// ACTION is kill, drain, pause, partition, empty-disk, old-disk, corrupt-disk or retire (kill permanently, as soon as the
    /// service works without the nodes); or, with no nodes, slow-provider or lying-provider. NODES are separated by
    /// `/`; each is `all`, a role, a node's name, or ROLE.N for the role's Nth node from 0. Without +SECONDS a fault
    /// is not undone. For example: kill:cart.0@40+10,partition:gateway.0/stock.1@60+5
    #[arg(long, value_name = "ACTION:NODES@AT+SECONDS", value_delimiter = ',', help_heading = "Faults")]
    pub faults: Vec<Spec>,
    /// Before each fault is undone, require that new carts can be added to.
    #[arg(long, help_heading = "Faults")]
    pub adds_go_on: bool,
}

impl<'a> Nemesis<'a> {
    pub fn new(
        options: &Options,
        cluster: &Path,
        client: &'a Client,
        providers: &'a [SocketAddr],
        next_cart: Cart,
        quiet: bool,
    ) -> Result<Nemesis<'a>> {
        let nodes = Nodes::read(cluster)?;
        let plan = |spec: &Spec| {
            let places = spec.select(nodes.all())?;
            let gateways = (0..nodes.all().len()).filter(|&place| nodes.all()[place].http.is_some()).zip(0..);
            let gateways = gateways.filter(|(place, _)| places.contains(place)).map(|(_, index)| index).collect();
            let record = Fault { what: spec.text.clone(), during: Some(NEVER..NEVER), gateways };
            let (old_disks, partition, providers) = Default::default();
            Ok(Planned { spec: spec.clone(), places, record, old_disks, partition, providers })
        };
        let planned = options.faults.iter().map(plan).collect::<Result<_>>()?;
        let (adds_go_on, violations) = (options.adds_go_on, Vec::new());
        Ok(Nemesis { client, providers, nodes, planned, next_cart, adds_go_on, quiet, violations })
    }

    /// Takes the steps in order. A slow one delays the rest, and shortens no fault.
    pub fn run(&mut self) -> Result<()> {
        let mut steps = Vec::new();
        for (index, Planned { spec, .. }) in self.planned.iter().enumerate() {
            steps.extend((spec.action == Action::OldDisk).then_some((spec.at / 2, Step::CopyDisks, index)));
            steps.push((spec.at, Step::Begin, index));
            steps.extend(spec.length.map(|length| (spec.at + length, Step::End, index)));
        }
        steps.sort_unstable();
        let (clock, mut delay) = (self.client.clock, 0);
        for (time, step, index) in steps {
            clock.sleep_until(time + delay);
            let verb = match step {
                Step::CopyDisks => self.copy_disks(index).map(|()| "copied the disk for"),
                Step::Begin => self.begin(index).map(|()| "began"),
                Step::End => self.end(index).map(|()| "undid"),
            }?;
            delay = clock.now() - time;
            if !self.quiet {
                eprintln!("{:.1} s: {verb} {}", seconds(clock.now()), self.planned[index].spec.text);
            }
        }
        Ok(())
    }

    /// What was done, and what went wrong that the history does not show.
    pub fn finish(mut self) -> (Vec<Fault>, Vec<Violation>) {
        self.note_crashes();
        (self.planned.into_iter().map(|planned| planned.record).collect(), self.violations)
    }

    fn note_crashes(&mut self) {
        let crashed: Vec<_> = self.nodes.crashed().map(|node| format!("node {}", node.name)).collect();
        crashed.into_iter().for_each(|node| self.complain(node, "it stopped by itself"));
    }

    fn complain(&mut self, subject: String, what: &str) {
        self.violations.push(Violation {
            promise: Promise::Progress,
            subject,
            what: what.into(),
            evidence: Vec::new(),
        });
    }

    fn disks(&self, index: usize) -> Result<Vec<PathBuf>> {
        let nodes = self.planned[index].places.iter().map(|&place| &self.nodes.all()[place]);
        nodes.map(|node| node.data.clone().with_context(|| format!("{} has no disk", node.name))).collect()
    }

    /// The nodes are paused meanwhile, so that the copy is of one moment.
    fn copy_disks(&mut self, index: usize) -> Result<()> {
        let (disks, planned, clock) = (self.disks(index)?, &mut self.planned[index], self.client.clock);
        self.nodes.pause(&planned.places);
        clock.sleep_until(clock.now() + 50 * MILLISECOND);
        for folder in disks {
            let copy = tempfile::tempdir_in(folder.parent().context("a disk at the root")?)?;
            disk::copy(&folder, copy.path())?;
            planned.old_disks.push(copy);
        }
        self.nodes.resume(&planned.places);
        Ok(())
    }

    fn begin(&mut self, index: usize) -> Result<()> {
        let (action, places) = (self.planned[index].spec.action, self.planned[index].places.clone());
        self.planned[index].record.during = Some(self.client.clock.now()..NEVER);
        if action == Action::Retire && !self.wait_until_spare(&places)? {
            self.complain(self.planned[index].spec.text.clone(), "the service never came to work without these nodes");
        }
        if action.kills() {
            self.note_crashes();
            self.nodes.kill(&places);
        }
        match action {
            Action::Kill | Action::Retire => {}
            Action::Drain => self.nodes.drain(&places),
            Action::Pause => self.nodes.pause(&places),
            Action::Partition => self.planned[index].partition = Some(self.partition(&places)?),
            Action::EmptyDisk => {
                self.disks(index)?.iter().try_for_each(|folder| disk::empty(folder))?;
                self.nodes.prepare(&places)?;
            }
            Action::CorruptDisk => self.disks(index)?.iter().try_for_each(|folder| disk::corrupt(folder))?,
            Action::OldDisk => {
                for (folder, old) in self.disks(index)?.iter().zip(std::mem::take(&mut self.planned[index].old_disks)) {
                    disk::empty(folder)?;
                    disk::copy(old.path(), folder)?;
                }
            }
            Action::SlowProvider | Action::LyingProvider => {
                let change = if action == Action::SlowProvider { Behaviour::slow } else { Behaviour::lying };
                self.planned[index].providers = Changed::by(change, self.providers)?;
            }
        }
        Ok(())
    }

    fn end(&mut self, index: usize) -> Result<()> {
        if self.adds_go_on {
            let adds = self.probe_adds();
            if !self.client.complete(adds, |_| Ok(()))? {
                self.complain(self.planned[index].spec.text.clone(), "adds did not go on");
            }
        }
        let planned = &mut self.planned[index];
        match planned.spec.action {
            action if action.kills() || action == Action::Drain => self.nodes.restart(&planned.places)?,
            Action::Pause => self.nodes.resume(&planned.places),
            _ => planned.partition = None,
        }
        planned.providers = Changed::default();
        if let Some(during) = &mut planned.record.during {
            during.end = self.client.clock.now();
        }
        Ok(())
    }

    fn partition(&self, places: &[usize]) -> Result<Partition> {
        let (mut side, mut others) = (Vec::new(), Vec::new());
        for (place, node) in self.nodes.all().iter().enumerate() {
            let address = node.address.as_ref().with_context(|| format!("{} has no address", node.name))?;
            if places.contains(&place) { &mut side } else { &mut others }.push(address.parse()?);
        }
        Partition::between(&side, &others)
    }

    /// A node that is catching up needs both its peers, so one of them can only be taken away once it has finished.
    /// The contract has no way to ask, so this pauses the peer, tries every kind of write, and lets it go on again.
    fn wait_until_spare(&mut self, places: &[usize]) -> Result<bool> {
        let (clock, hasty) = (self.client.clock, Client { patience: 5 * SECOND, ..self.client.clone() });
        let deadline = clock.now() + self.client.patience;
        while clock.now() < deadline {
            self.nodes.pause(places);
            let works = self.probe_everything(&hasty)?;
            self.nodes.resume(places);
            if works {
                return Ok(true);
            }
            clock.sleep_until(clock.now() + 5 * SECOND);
        }
        Ok(false)
    }

    fn probe_everything(&mut self, client: &Client) -> Result<bool> {
        // Items that no run sells, and checkouts of empty carts: neither stock nor the ledger is disturbed.
        let unsold = client.wire.shop.hot_item(Cart::MAX_RUN + 1);
        let restock = |(cart, item): (Cart, Item)| (cart, Op::Restock { item, id: 0, qty: 1 });
        let restocks = self.probe_carts().zip(unsold..).map(restock);
        let checkouts = self.probe_carts().map(|cart| (cart, Op::Checkout { id: 0, seen: None, stuck: false }));
        client.complete(self.probe_adds().chain(restocks).chain(checkouts), |_| Ok(()))
    }

    fn probe_adds(&mut self) -> impl Iterator<Item = (Cart, Op)> + use<> {
        self.probe_carts().map(|cart| (cart, Op::Add(Line { id: 0, item: 0, qty: 1 })))
    }

    fn probe_carts(&mut self) -> impl Iterator<Item = Cart> + use<> {
        let first = self.next_cart;
        self.next_cart = first.plus(PROBES.into());
        (0..PROBES).map(move |offset| first.plus(offset.into()))
    }
}
