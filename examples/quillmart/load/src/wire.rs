//! Between a history's numbers and the contract's HTTP and JSON.

use std::borrow::Cow;
use std::fmt::{self, Write};

use serde::Deserialize;

use crate::clock::Micros;
use crate::history::{Answer, Line, Op, Order, Reason, Shown};
use crate::http::{Reply, Response};
use crate::ids::hash;
use crate::provider::STUCK_METHOD;
use crate::shop::{Cart, Item, Shop};

#[derive(Clone)]
pub struct Wire {
    pub shop: Shop,
    pub admin_token: String,
    /// How this generator's checkout ids begin.
    pub tag: u32,
}

/// Space for writing requests, used again and again.
#[derive(Default)]
pub struct Buffers {
    request: String,
    body: String,
}

impl Wire {
    pub fn tag_of(started_unix: Micros, generator: u32) -> u32 {
        (hash(0, started_unix) as u32).wrapping_add(generator)
    }

    pub fn encode<'a>(&self, cart: Cart, op: &Op, token: Option<&str>, buffers: &'a mut Buffers) -> &'a [u8] {
        buffers.request.clear();
        buffers.body.clear();
        self.write_request(cart, op, token, buffers).expect("a string takes any text");
        buffers.request.as_bytes()
    }

    fn write_request(&self, cart: Cart, op: &Op, token: Option<&str>, buffers: &mut Buffers) -> fmt::Result {
        let Buffers { request, body } = buffers;
        let (shop, seed) = (self.shop, self.shop.seed);
        let cart_id = shop.cart_ids().encode(cart.0);
        let line_id = |line: u32| shop.line_ids(cart).encode(line.into());
        let request_id = |id: u32| shop.request_ids(cart, self.tag).encode(id.into());
        match op {
            Op::View => write!(request, "GET /carts/{cart_id}")?,
            Op::Add(Line { id, item, qty }) => {
                write!(request, "POST /carts/{cart_id}/lines")?;
                write!(body, r#"{{"id":"{}","sku":"sku{seed}-{item}","qty":{qty}}}"#, line_id(*id))?;
            }
            Op::Remove { line } => write!(request, "DELETE /carts/{cart_id}/lines/{}", line_id(*line))?,
            Op::Checkout { id, seen, stuck } => {
                write!(request, "POST /carts/{cart_id}/checkouts")?;
                let method = if *stuck { STUCK_METHOD } else { "pm_card_visa" };
                write!(body, r#"{{"id":"{}","payment_method":"{method}""#, request_id(*id))?;
                if let Some(seen) = seen {
                    body.push_str(r#","seen":["#);
                    for (place, line) in seen.iter().enumerate() {
                        write!(body, r#"{}"{}""#, if place == 0 { "" } else { "," }, line_id(*line))?;
                    }
                    body.push(']');
                }
                body.push('}');
            }
            Op::ReadItem(item) => write!(request, "GET /items/sku{seed}-{item}")?,
            Op::Restock { item, id, qty } => {
                write!(request, "POST /items/sku{seed}-{item}/restocks")?;
                write!(body, r#"{{"id":"{}","qty":{qty}}}"#, request_id(*id))?;
            }
            Op::SetPrice(item) => {
                write!(request, "PUT /items/sku{seed}-{item}")?;
                write!(body, r#"{{"price_cents":{},"version":1}}"#, shop.price(*item))?;
            }
        }
        request.push_str(" HTTP/1.1\r\nhost: quillmart\r\n");
        if matches!(op, Op::Restock { .. } | Op::SetPrice(_)) {
            write!(request, "authorization: Bearer {}\r\n", self.admin_token)?;
        }
        if let Some(token) = token {
            write!(request, "session-token: {token}\r\n")?;
        }
        if !body.is_empty() {
            write!(request, "content-type: application/json\r\ncontent-length: {}\r\n", body.len())?;
        }
        write!(request, "\r\n{body}")
    }

    pub fn decode(&self, cart: Cart, op: &Op, reply: &Reply) -> Answer {
        match reply {
            Reply::Unsent => Answer::Refused,
            Reply::Lost => Answer::Unknown,
            Reply::Http(response) => self.answer(cart, op, response).unwrap_or_else(|| {
                let start = &response.body[..response.body.len().min(600)];
                Answer::Malformed(format!("{} {}", response.status, String::from_utf8_lossy(start)))
            }),
        }
    }

    fn answer(&self, cart: Cart, op: &Op, response: &Response) -> Option<Answer> {
        let body: Body = serde_json::from_str(str::from_utf8(&response.body).ok()?).ok()?;
        let writes_cart = matches!(op, Op::Add(_) | Op::Remove { .. });
        match (response.status, body.code.as_ref().map(Text::get), op) {
            (200, _, Op::View) => self.view(cart, &body),
            (200, _, Op::Checkout { id, .. }) => self.checkout(cart, *id, &body),
            (200, _, Op::ReadItem(_)) => Some(Answer::Item { price: body.price_cents?, available: body.available? }),
            (200, _, _) => Some(Answer::Saved),
            (409, Some("cart_sealed"), _) if writes_cart || op.is_checkout() => Some(Answer::CartSealed),
            (410, Some("expired"), _) if writes_cart || op.is_checkout() || *op == Op::View => Some(Answer::Expired),
            (413, Some("too_large"), _) if writes_cart => Some(Answer::TooLarge),
            (503, Some("refused"), _) => Some(Answer::Refused),
            (504, Some("unknown"), _) => Some(Answer::Unknown),
            _ => None,
        }
    }

    fn view(&self, cart: Cart, body: &Body) -> Option<Answer> {
        let lines = self.lines(cart, body)?;
        match (body.state.as_ref()?.get(), &body.order) {
            ("open", None) => Some(Answer::Open(lines)),
            ("sealed", Some(order)) => {
                let order = self.order(cart, order)?;
                let unpriced = |shown: &Shown| (shown.line, shown.removed);
                lines.iter().map(unpriced).eq(order.lines.iter().map(unpriced)).then(|| Answer::Order(order.into()))
            }
            _ => None,
        }
    }

    fn checkout(&self, cart: Cart, id: u32, body: &Body) -> Option<Answer> {
        if self.checkout_id(cart, body.id.as_ref()?.get())? != id {
            return None;
        }
        if body.status.as_ref()?.as_str()? != "rejected" {
            return Some(Answer::Order(self.order(cart, body)?.into()));
        }
        let mut items = body.skus.iter().flatten().map(|sku| self.item(sku)).collect::<Option<Vec<_>>>()?;
        items.sort_unstable();
        Some(Answer::Rejected { reason: body.reason?, items })
    }

    fn order(&self, cart: Cart, body: &Body) -> Option<Order> {
        (body.status.as_ref()?.as_str()? == "confirmed").then_some(Order {
            checkout: self.checkout_id(cart, body.id.as_ref()?.get())?,
            lines: self.lines(cart, body)?,
            total: body.total_cents?,
            charge: body.charge_id.as_ref()?.get().into(),
        })
    }

    /// Sorted by id. No client here uses an id twice, so an id that comes twice is wrong.
    fn lines(&self, cart: Cart, body: &Body) -> Option<Vec<Shown>> {
        let ids = self.shop.line_ids(cart);
        let shown = |json: &JsonLine| {
            let id = ids.decode(json.id.get())?.try_into().ok()?;
            let line = Line { id, item: self.item(&json.sku)?, qty: json.qty };
            Some(Shown { line, removed: json.removed, price: json.price_cents })
        };
        let mut lines = body.lines.as_ref()?.iter().map(shown).collect::<Option<Vec<_>>>()?;
        lines.sort_unstable_by_key(|shown| shown.line.id);
        lines.is_sorted_by(|a, b| a.line.id < b.line.id).then_some(lines)
    }

    fn item(&self, sku: &Text) -> Option<Item> {
        let (seed, item) = sku.get().strip_prefix("sku")?.split_once('-')?;
        (seed.parse() == Ok(self.shop.seed)).then_some(item.parse().ok()?)
    }

    pub fn checkout_id(&self, cart: Cart, text: &str) -> Option<u32> {
        self.shop.request_ids(cart, self.tag).decode(text)?.try_into().ok()
    }
}

/// The fields of every answer, borrowed from the response.
#[derive(Deserialize)]
#[serde(bound(deserialize = "'de: 'a"))]
struct Body<'a> {
    code: Option<Text<'a>>,
    /// A number in an error, and a word in a checkout's answer.
    status: Option<serde_json::Value>,
    state: Option<Text<'a>>,
    lines: Option<Vec<JsonLine<'a>>>,
    order: Option<Box<Body<'a>>>,
    id: Option<Text<'a>>,
    total_cents: Option<u64>,
    charge_id: Option<Text<'a>>,
    reason: Option<Reason>,
    skus: Option<Vec<Text<'a>>>,
    price_cents: Option<u32>,
    available: Option<i64>,
}

#[derive(Deserialize)]
#[serde(bound(deserialize = "'de: 'a"))]
struct JsonLine<'a> {
    id: Text<'a>,
    sku: Text<'a>,
    qty: u32,
    removed: bool,
    price_cents: Option<u32>,
}

/// A string that is copied only if it has escapes.
#[derive(Deserialize)]
struct Text<'a>(#[serde(borrow)] Cow<'a, str>);

impl Text<'_> {
    fn get(&self) -> &str {
        &self.0
    }
}
