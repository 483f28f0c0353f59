//! The `Date` of responses (RFC 9110, section 6.6.1), which is formatted once a second and not once for each.

use std::cell::RefCell;
use std::time::SystemTime;

use becalm_node::{SECOND, Time};

thread_local! {
    /// The second of the node's time in which the date was last formatted, and the date.
    static DATE: RefCell<(u64, String)> = const { RefCell::new((u64::MAX, String::new())) };
}

/// The date comes from the wall clock, since the node's time outlasts a leap that was undone.
pub fn refresh(now: Time) {
    DATE.with_borrow_mut(|date| {
        if date.0 != now.0 / SECOND {
            *date = (now.0 / SECOND, httpdate::fmt_http_date(SystemTime::now()));
        }
    });
}

pub fn with<T>(read: impl FnOnce(&str) -> T) -> T {
    DATE.with_borrow(|(_, date)| read(date))
}
