//! Quillmart's HTTP contract in front of Redis: one stateless, single-threaded gateway. The rules are in rules.lua.

mod cart;
mod checkout;
mod db;
mod http;
mod http2;

use serde::Deserialize;
use std::{borrow::Cow, cell::Cell, ops::RangeInclusive, time::Duration};
use tokio::net::TcpListener;
use tokio::time::{sleep, timeout, timeout_at, Instant};

use cart::Cart;
use checkout::{Checkouts, Wish};
use db::{Shard, Shards};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// How often a request that waits for a checkout looks again.
const POLL: Duration = Duration::from_millis(30);

#[derive(Clone)]
enum Problem {
    Invalid(String),
    Unauthorized,
    NotFound,
    TooLarge(&'static str),
    Sealed,
    Refused(&'static str),
    Unknown,
}

impl Problem {
    const NO_MAJORITY: Problem = Problem::Refused("The database cannot reach a majority of its replicas.");

    fn describe(&self) -> (u16, &str, &str) {
        match self {
            Problem::Invalid(detail) => (400, "invalid", detail),
            Problem::Unauthorized => (401, "unauthorized", "Send the admin token as `Authorization: Bearer <token>`."),
            Problem::NotFound => (404, "not_found", "There is no such route, or the item has no price."),
            Problem::Sealed => (409, "cart_sealed", "This cart has been checked out. Start a new one."),
            Problem::TooLarge(detail) => (413, "too_large", detail),
            Problem::Refused(detail) => (503, "refused", detail),
            Problem::Unknown => (504, "unknown", "The outcome is not known yet. Send the same request again."),
        }
    }

    fn document(&self) -> (u16, String) {
        let (status, code, detail) = self.describe();
        (status, serde_json::json!({"status": status, "code": code, "detail": detail}).to_string())
    }
}

/// The JSON body of a 200, or an error.
type Answer = Result<String, Problem>;

#[derive(Deserialize)]
struct Add<'a> {
    #[serde(borrow)]
    id: Cow<'a, str>,
    #[serde(borrow)]
    sku: Cow<'a, str>,
    qty: i64,
}

#[derive(Deserialize)]
struct Checkout {
    id: String,
    payment_method: String,
    seen: Option<Vec<String>>,
}

#[derive(Deserialize)]
struct Price {
    price_cents: i64,
    version: i64,
}

#[derive(Deserialize)]
struct Restock {
    id: String,
    qty: i64,
}

struct App {
    admin_auth: String,
    db: &'static Shards,
    checkouts: Checkouts,
}

impl App {
    async fn route(&'static self, method: &[u8], path: &str, auth: &[u8], body: &[u8]) -> Answer {
        let admin = || same_secret(auth, self.admin_auth.as_bytes()).then_some(()).ok_or(Problem::Unauthorized);
        let (mut parts, mut count) = ([""; 5], 0);
        for (slot, part) in parts.iter_mut().zip(path.split('/').skip(1)) {
            (*slot, count) = (part, count + 1);
        }
        match (method, &parts[..count]) {
            (b"GET", ["carts", cart]) => Ok(Cart::parse(&self.db.of(id(cart)?).read("c:", cart).await?).view()),
            (b"POST", ["carts", cart, "lines"]) => {
                let (add, mut digits): (Add, _) = (parse(body)?, itoa::Buffer::new());
                let qty = digits.format(within("qty", add.qty, 1..=999)?);
                self.write(id(cart)?, &["<", id(&add.id)?, " ", id(&add.sku)?, " ", qty, ">"]).await
            }
            (b"DELETE", ["carts", cart, "lines", line]) => self.write(id(cart)?, &["<", id(line)?, ">"]).await,
            (b"POST", ["carts", cart, "checkouts"]) => self.checkout(id(cart)?, parse(body)?).await,
            (b"GET", ["items", sku]) => {
                let item = self.db.stock().read("i:", id(sku)?).await?;
                let field =
                    |n| item.chunks(8).nth(n).map_or(0, |raw| f64::from_le_bytes(raw.try_into().unwrap()) as u64);
                match (field(0), field(2)) {
                    (0, _) => Err(Problem::NotFound),
                    (price, free) => Ok(format!(r#"{{"price_cents":{price},"available":{free}}}"#)),
                }
            }
            (b"PUT", ["items", sku]) => {
                admin()?;
                let new: Price = parse(body)?;
                let price = within("price_cents", new.price_cents, 1..=1_000_000_000)?.to_string();
                let version = within("version", new.version, 0..=1 << 53)?.to_string();
                self.db.stock().call("set_price", &[["i:", id(sku)?]], &[&price, &version]).await.map(|_| "{}".into())
            }
            (b"POST", ["items", sku, "restocks"]) => {
                admin()?;
                let new: Restock = parse(body)?;
                let qty = within("qty", new.qty, 1..=1_000_000_000)?.to_string();
                let delivery = format!("{}/{}/{qty}", id(sku)?, id(&new.id)?);
                self.db.stock().call("restock", &[["i:", sku], ["d:", &delivery]], &[&qty]).await.map(|_| "{}".into())
            }
            (b"GET", ["healthz"]) => self.db.0.iter().try_for_each(Shard::check).map(|()| "{}".into()),
            _ => Err(Problem::NotFound),
        }
    }

    async fn write(&self, cart: &str, entry: &[&str]) -> Answer {
        let (shard, deadline) = (self.db.of(cart), Instant::now() + Duration::from_millis(1900));
        let mut verdict = shard.write_cart(cart, entry).await?;
        while verdict == b'B' && Instant::now() + 10 * POLL < deadline {
            sleep(POLL).await;
            verdict = timeout_at(deadline, shard.write_cart(cart, entry)).await.map_err(|_| Problem::Unknown)??;
        }
        match verdict {
            b'Y' => Ok("{}".into()),
            b'S' => Err(Problem::Sealed),
            b'F' => Err(Problem::TooLarge("The cart is full.")),
            _ => Err(Problem::Refused("A checkout of this cart is in progress.")),
        }
    }

    async fn checkout(&'static self, cart: &str, body: Checkout) -> Answer {
        for given in body.seen.iter().flatten().chain([&body.id]) {
            id(given)?;
        }
        if !(1..=255).contains(&body.payment_method.len()) {
            return Err(Problem::Invalid("payment_method must be 1 to 255 bytes.".into()));
        }
        self.db.of(cart).check().and(self.db.stock().check())?;
        let wish = Wish { method: body.payment_method, seen: body.seen.map_or("*".into(), |ids| ids.join(" ")) };
        let mut outcome = self.checkouts.start(format!("{cart}/{}", body.id), Some(wish));
        let answer = timeout(Duration::from_millis(9800), outcome.wait_for(Option::is_some)).await;
        answer.ok().and_then(|answer| answer.ok()?.clone()).unwrap_or(Err(Problem::Unknown))
    }
}

fn parse<'a, T: Deserialize<'a>>(body: &'a [u8]) -> Result<T, Problem> {
    if !body.trim_ascii_start().starts_with(b"{") {
        return Err(Problem::Invalid("The body must be a JSON object.".into()));
    }
    serde_json::from_slice(body).map_err(|error| Problem::Invalid(format!("Bad body: {error}.")))
}

fn id(text: &str) -> Result<&str, Problem> {
    // No early exit, so that the check is vectorised: random ids would defeat the branch predictor.
    let allowed = |b: u8| b.is_ascii_alphanumeric() | (b == b'_') | (b == b'-');
    let good = (1..=64).contains(&text.len()) && text.bytes().fold(true, |good, b| good & allowed(b));
    good.then_some(text).ok_or_else(|| Problem::Invalid(format!("The id {text:?} must match [A-Za-z0-9_-]{{1,64}}.")))
}

fn within(field: &str, value: i64, range: RangeInclusive<i64>) -> Result<i64, Problem> {
    let problem = || Problem::Invalid(format!("{field} must be {} to {}.", range.start(), range.end()));
    range.contains(&value).then_some(value).ok_or_else(problem)
}

fn same_secret(a: &[u8], b: &[u8]) -> bool {
    a.len() == b.len() && a.iter().zip(b).fold(0, |differ, (x, y)| differ | (x ^ y)) == 0
}

fn setting(name: &str) -> String {
    std::env::var(name).unwrap_or_else(|_| panic!("{name} is not set; start this with `up`"))
}

fn main() -> std::io::Result<()> {
    // Being woken for a request costs more than serving it, and it must wait for its batch anyway. So the sockets are
    // polled at most once in each nap; a thread that is busy for that long never sleeps.
    thread_local!(static POLLED: Cell<Instant> = Cell::new(Instant::now()));
    let nap = Duration::from_micros(setting("NAP_US").parse().expect("NAP_US"));
    tokio::runtime::Builder::new_current_thread()
        .enable_all()
        .event_interval(1024)
        .on_thread_park(move || std::thread::sleep(nap.saturating_sub(POLLED.get().elapsed())))
        .on_thread_unpark(|| POLLED.set(Instant::now()))
        .build()?
        .block_on(serve())
}

async fn serve() -> std::io::Result<()> {
    let primaries: Vec<String> = setting("PRIMARIES").split(',').map(String::from).collect();
    let pace = Duration::from_millis(setting("PACE_MS").parse().expect("PACE_MS"));
    let db: &'static Shards = Box::leak(Box::new(Shards(primaries.iter().map(|_| Shard::default()).collect())));
    let app: &'static App = Box::leak(Box::new(App {
        admin_auth: format!("Bearer {}", setting("ADMIN_TOKEN")),
        db,
        checkouts: Checkouts::new(db, &setting("PAYMENTS"), &setting("PAYMENTS_KEY")),
    }));
    for (shard, address) in db.0.iter().zip(primaries) {
        for _ in 0..setting("LINKS").parse().expect("LINKS") {
            tokio::spawn(shard.run(address.clone(), pace));
        }
        tokio::spawn(app.checkouts.resume_abandoned(shard));
    }
    while db.0.iter().try_for_each(Shard::check).is_err() {
        sleep(Duration::from_millis(10)).await;
    }

    let shared = listen(&setting("LISTEN"))?;
    if let Ok(own) = std::env::var("OWN_ADDRESS") {
        tokio::spawn(accept(app, listen(&own)?));
    }
    accept(app, shared).await
}

fn listen(address: &str) -> std::io::Result<TcpListener> {
    let socket = tokio::net::TcpSocket::new_v4()?;
    socket.set_reuseaddr(true)?;
    socket.set_reuseport(true)?; // the kernel spreads connections over the gateways
    socket.bind(address.parse().expect("an IPv4 address and a port"))?;
    let listener = socket.listen(4096)?;
    println!("serving on http://{}", listener.local_addr()?);
    Ok(listener)
}

async fn accept(app: &'static App, listener: TcpListener) -> std::io::Result<()> {
    loop {
        let Ok((stream, _)) = listener.accept().await else {
            sleep(Duration::from_millis(10)).await;
            continue;
        };
        let _ = stream.set_nodelay(true);
        tokio::spawn(http::serve(app, stream));
    }
}
