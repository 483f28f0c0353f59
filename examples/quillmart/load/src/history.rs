//! What clients sent and what they got: one event for each attempt, with ids as numbers.

use std::fmt;

use serde::{Deserialize, Serialize};

use crate::clock::{Micros, seconds};
use crate::shop::{Cart, Item};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Event {
    /// For a request about an item, the cart of the visit that made it.
    pub cart: Cart,
    pub op: Op,
    /// Taken before the first byte left, and `answered` after the last arrived, so the true interval lies inside.
    pub sent: Micros,
    pub answered: Micros,
    pub answer: Answer,
    pub with_token: bool,
    pub part: Part,
}

/// The part that an attempt played.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Part {
    /// The attempt ended a shopper's request: it had the first final answer, or the last failure.
    Outcome(Outcome),
    /// A duplicate, an attempt that another overtook, or a retry while settling.
    Extra,
    /// The read of a cart after everything else.
    FinalRead,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Outcome {
    pub scheduled: Micros,
    pub session: Option<u32>,
    /// Where the first attempt went, and whether that gateway failed to answer it at all.
    pub gateway: u16,
    pub gateway_silent: bool,
    /// The checkout that follows a declined one. It is timed, but it is not throughput.
    pub second_try: bool,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Op {
    View,
    Add(Line),
    Remove { line: u32 },
    Checkout { id: u32, seen: Option<Vec<u32>>, stuck: bool },
    ReadItem(Item),
    Restock { item: Item, id: u32, qty: u32 },
    SetPrice(Item),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Answer {
    Saved,
    Open(Vec<Shown>),
    /// A read of a sealed cart, or a confirmed checkout.
    Order(Box<Order>),
    Rejected {
        reason: Reason,
        items: Vec<Item>,
    },
    Item {
        price: u32,
        available: i64,
    },
    CartSealed,
    TooLarge,
    /// 503, or a request that never left: this attempt stored nothing.
    Refused,
    /// 504, a dropped connection, or silence.
    Unknown,
    /// Something that the contract does not allow for this request, whatever came before.
    Malformed(String),
    Expired,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Line {
    pub id: u32,
    pub item: Item,
    pub qty: u32,
}

/// A line in an answer. Lists of these are sorted by id.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shown {
    pub line: Line,
    pub removed: bool,
    pub price: Option<u32>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Order {
    pub checkout: u32,
    pub lines: Vec<Shown>,
    pub total: u64,
    pub charge: String,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Reason {
    EmptyCart,
    CartChanged,
    OutOfStock,
    PaymentDeclined,
    Contended,
    Unavailable,
}

impl Op {
    pub fn is_read(&self) -> bool {
        matches!(self, Op::View | Op::ReadItem(_))
    }

    pub fn is_checkout(&self) -> bool {
        matches!(self, Op::Checkout { .. })
    }
}

impl Answer {
    pub fn is_final(&self) -> bool {
        !matches!(self, Answer::Refused | Answer::Unknown)
    }

    pub fn lines(&self) -> Option<&[Shown]> {
        match self {
            Answer::Open(lines) => Some(lines),
            Answer::Order(order) => Some(&order.lines),
            _ => None,
        }
    }
}

impl Order {
    pub fn bought(&self) -> impl Iterator<Item = Line> {
        self.lines.iter().filter(|shown| !shown.removed).map(|shown| shown.line)
    }
}

impl Event {
    /// The attempt gave up waiting for one of the generator's own connections.
    pub fn never_left(&self) -> bool {
        self.answer == Answer::Refused && self.sent == self.answered
    }

    pub fn session(&self) -> Option<u32> {
        match self.part {
            Part::Outcome(outcome) => outcome.session,
            _ => None,
        }
    }
}

impl fmt::Display for Event {
    fn fmt(&self, out: &mut fmt::Formatter) -> fmt::Result {
        write!(out, "{:.6} to {:.6} s: {:?}", seconds(self.sent), seconds(self.answered), self.op)?;
        if let Some(session) = self.session() {
            write!(out, ", session {session}")?;
        }
        write!(out, "{} -> ", if self.with_token { ", with a token" } else { "" })?;
        match &self.answer {
            Answer::Open(_) => write!(out, "open, lines")?,
            Answer::Order(order) => {
                write!(out, "order of checkout {}, {} cents, {}, lines", order.checkout, order.total, order.charge)?;
            }
            other => write!(out, "{other:?}")?,
        }
        let mut lines = self.answer.lines().unwrap_or_default().iter();
        lines.try_for_each(|shown| write!(out, " {}{}", shown.line.id, if shown.removed { "(removed)" } else { "" }))
    }
}
