//! The service's gateways, and the routing map that says which of them best serve each key.
//!
//! `docs/operations/balancer.md` describes the map's file. It is read again whenever it changes.

use std::net::SocketAddr;
use std::path::Path;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::history::Op;
use crate::probes::{Health, Probes};
use crate::shop::{Cart, Shop};
use crate::target::{Share, address_of};

const REREAD_EVERY: Duration = Duration::from_millis(200);

/// The contract's routes, in the order of [`route_of`]. The key of each is its second segment.
const ROUTES: [&str; 7] = [
    "GET /carts/*",
    "POST /carts/*/lines",
    "DELETE /carts/*/lines/*",
    "POST /carts/*/checkouts",
    "GET /items/*",
    "POST /items/*/restocks",
    "PUT /items/*",
];

fn route_of(op: &Op) -> usize {
    match op {
        Op::View => 0,
        Op::Add(_) => 1,
        Op::Remove { .. } => 2,
        Op::Checkout { .. } => 3,
        Op::ReadItem(_) => 4,
        Op::Restock { .. } => 5,
        Op::SetPrice(_) => 6,
    }
}

#[derive(Clone)]
pub struct Gateways {
    table: Arc<Mutex<Arc<Table>>>,
    /// What probes have found of each gateway that there has been. Only those of a routing map are probed.
    health: Arc<Mutex<Vec<Health>>>,
    /// The share of requests that are sent outside their cells on purpose, if requests are routed by key.
    pub misrouted: Option<f64>,
}

/// The gateways at one time.
#[derive(Default)]
pub struct Table {
    /// Every gateway that there has been, so that each keeps its index.
    pub addresses: Vec<SocketAddr>,
    /// Those that there are now.
    pub present: Vec<usize>,
    /// The weights of those, in the same order.
    weights: Vec<u8>,
    /// The admin port of each gateway that there has been, if it is present and the map has that.
    admins: Vec<Option<SocketAddr>>,
    seed: u64,
    partitions: u32,
    /// The cells of each of [`ROUTES`]. One that may go anywhere has none.
    cells: [Vec<Cell>; ROUTES.len()],
}

#[derive(Deserialize)]
struct File {
    hash_seed: String,
    partitions: u32,
    gateways: Vec<Gateway>,
    routes: Vec<Route>,
    tiers: Vec<Vec<Cell>>,
}

#[derive(Deserialize)]
struct Gateway {
    address: String,
    admin: Option<String>,
    weight: Option<u8>,
}

#[derive(Deserialize)]
struct Route {
    method: String,
    path: Vec<Option<String>>,
    tier: Option<usize>,
}

#[derive(Clone, Deserialize)]
struct Cell {
    last: u32,
    gateways: Vec<usize>,
}

impl Gateways {
    pub fn fixed(addresses: Vec<SocketAddr>) -> Gateways {
        let table = Table { present: (0..addresses.len()).collect(), addresses, ..Table::default() };
        Gateways { table: Arc::new(Mutex::new(table.into())), health: Arc::default(), misrouted: None }
    }

    /// Follows a routing map for as long as the result lives. The gateways in `known` keep their indexes.
    pub fn following(path: &Path, known: &[SocketAddr], misrouted: Option<f64>) -> Result<Gateways> {
        let mut text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        let first = Table::parse(&text, known).with_context(|| format!("{} is not a routing map", path.display()))?;
        let table = Arc::new(Mutex::new(Arc::new(first)));
        let (path, shared, health) = (path.to_owned(), Arc::downgrade(&table), Arc::<Mutex<Vec<_>>>::default());
        let (mut probes, probed, found) = (Probes::new()?, shared.clone(), health.clone());
        std::thread::spawn(move || {
            while let Some(table) = probed.upgrade().map(|table| table.lock().expect("no panics").clone()) {
                let latest = probes.advance(&table.admins).unwrap_or_default();
                *found.lock().expect("no panics") = latest;
            }
        });
        std::thread::spawn(move || {
            while let Some(gateways) =
                shared.upgrade().map(|table| Gateways { table, health: Arc::default(), misrouted })
            {
                if let Some(changed) = std::fs::read_to_string(&path).ok().filter(|new| *new != text) {
                    text = changed;
                    match Table::parse(&text, &gateways.table().addresses) {
                        Ok(table) => *gateways.table.lock().expect("no panics") = table.into(),
                        Err(error) => {
                            eprintln!("{} is not a routing map, so the last stays: {error:#}", path.display())
                        }
                    }
                }
                drop(gateways);
                std::thread::sleep(REREAD_EVERY);
            }
        });
        Ok(Gateways { table, health, misrouted })
    }

    pub fn table(&self) -> Arc<Table> {
        self.table.lock().expect("no panics").clone()
    }

    pub fn health(&self) -> Vec<Health> {
        self.health.lock().expect("no panics").clone()
    }

    /// If requests are routed, says whether a cart is this thread's. Each thread has one run of hashes, as a balancer of a
    /// second tier would, so that its requests go to few gateways and travel together.
    pub fn slice(&self, shop: Shop, generator: Share, thread: Share) -> Option<impl Fn(&Cart) -> bool + Send + use<>> {
        let (table, count) = (self.table(), generator.count * thread.count);
        let own = generator.index * thread.count + thread.index;
        self.misrouted.map(|_| move |cart: &Cart| scaled(table.hash_of_cart(shop, *cart), count) == own)
    }
}

impl Table {
    fn parse(text: &str, known: &[SocketAddr]) -> Result<Table> {
        let file: File = serde_json::from_str(text.trim_start_matches('\u{feff}'))?;
        let seed = file.hash_seed.parse().context("`hash_seed` is no number")?;
        let mut table = Table { addresses: known.into(), seed, partitions: file.partitions, ..Table::default() };
        for gateway in &file.gateways {
            let address = address_of(&gateway.address)?;
            let index = table.addresses.iter().position(|known| *known == address);
            table.present.push(index.unwrap_or(table.addresses.len()));
            table.weights.push(gateway.weight.unwrap_or(100));
            table.addresses.extend(index.is_none().then_some(address));
        }
        table.admins.resize(table.addresses.len(), None);
        for (gateway, &index) in file.gateways.iter().zip(&table.present) {
            table.admins[index] = gateway.admin.as_deref().map(address_of).transpose()?;
        }
        ensure!(!table.present.is_empty(), "it has no gateway");
        for route in &file.routes {
            let path = Vec::from_iter(route.path.iter().map(|segment| segment.as_deref().unwrap_or("*"))).join("/");
            let own = ROUTES.iter().position(|own| *own == format!("{} /{path}", route.method));
            let (Some(own), Some(tier)) = (own, route.tier) else { continue };
            table.cells[own] = file.tiers.get(tier).context("a route names a tier that it lacks")?.clone();
            for gateway in table.cells[own].iter_mut().flat_map(|cell| &mut cell.gateways) {
                *gateway = *table.present.get(*gateway).context("a cell names a gateway that it lacks")?;
            }
        }
        Ok(table)
    }

    /// The weight of each gateway that there has been.
    pub fn weights(&self) -> Vec<u8> {
        let mut all = vec![100; self.addresses.len()];
        self.present.iter().zip(&self.weights).for_each(|(&gateway, &weight)| all[gateway] = weight);
        all
    }

    /// The gateways that best serve a request.
    pub fn cell(&self, shop: Shop, cart: Cart, op: &Op) -> &[usize] {
        self.cell_at(op, self.partition(shop, cart, op))
    }

    pub fn partition(&self, shop: Shop, cart: Cart, op: &Op) -> u32 {
        let hash = match op {
            Op::ReadItem(item) | Op::Restock { item, .. } | Op::SetPrice(item) => {
                self.hash(format!("sku{}-{item}\0", shop.seed).as_bytes())
            }
            _ => self.hash_of_cart(shop, cart),
        };
        scaled(hash, self.partitions)
    }

    pub fn cell_at(&self, op: &Op, partition: u32) -> &[usize] {
        let cells = &self.cells[route_of(op)];
        cells.get(cells.partition_point(|cell| cell.last < partition)).map_or(&self.present, |cell| &cell.gateways)
    }

    fn hash_of_cart(&self, shop: Shop, cart: Cart) -> u32 {
        let mut key = [0; 37];
        key[..36].copy_from_slice(shop.cart_ids().encode(cart.0).as_bytes());
        self.hash(&key)
    }

    /// `key` is a text and the zero byte that ends it.
    fn hash(&self, key: &[u8]) -> u32 {
        xxh3_64_with_seed(key, self.seed) as u32
    }
}

/// Which of `count` equal runs a hash is in.
fn scaled(hash: u32, count: u32) -> u32 {
    ((u64::from(hash) * u64::from(count)) >> 32) as u32
}
