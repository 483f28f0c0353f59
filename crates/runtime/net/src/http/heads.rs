//! What the heads of responses have in common for a second: their `Date` (RFC 9110, section 6.6.1), and nearly all of a 200's.
//! That is encoded once, and not for each.

use std::cell::RefCell;
use std::time::SystemTime;

use becalm_node::{SECOND, Time};

use super::{Response, http2};

#[derive(Default)]
pub struct Heads {
    /// The second of the node's time in which these were made.
    second: Option<u64>,
    pub date: String,
    /// The head of a response that [is usual](Response::is_usual), up to its length, in each version of HTTP.
    pub usual_in_http1: Vec<u8>,
    pub usual_in_http2: Vec<u8>,
}

thread_local! {
    static HEADS: RefCell<Heads> = RefCell::default();
}

/// The date comes from the wall clock, since the node's time outlasts a leap that was undone.
pub fn refresh(now: Time) {
    HEADS.with_borrow_mut(|heads| {
        let second = Some(now.0 / SECOND);
        if heads.second != second {
            *heads = Heads { second, date: httpdate::fmt_http_date(SystemTime::now()), ..Heads::default() };
            let usual = Response::json(200, &[][..]);
            usual.write_start(&heads.date, &mut heads.usual_in_http1);
            http2::encode_start(&usual, &heads.date, &mut heads.usual_in_http2);
        }
    });
}

pub fn with<T>(read: impl FnOnce(&Heads) -> T) -> T {
    HEADS.with_borrow(read)
}
