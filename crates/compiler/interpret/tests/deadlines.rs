//! The reservations of `examples/seats`, which answer early and then wait for ten minutes.

#[allow(dead_code)]
mod support;

use std::time::Duration;

use becalm_interpret::{Context, Value};
use support::{Machine, TOKEN, load};

const RESERVE: &str = r#"PUT /reservations/r {"seats": {"pit": 2}}"#;
const CONFIRM: &str = "PUT /reservations/r/confirmation";

/// Two of three seats have been reserved for a second less than ten minutes.
fn reserved() -> Machine {
    let context = load(include_str!("../../../../examples/seats/seats.calm"));
    let mut seats = Machine::new(Context { settings: vec![Value::Text(TOKEN.into())].leak(), ..context });
    seats.ask(r#"POST /sections/pit/seats {"id": "all", "seats": 3}"#);
    seats.ask(RESERVE);
    seats.world.set_time(Duration::from_secs(599));
    assert!(seats.ask(RESERVE).starts_with("202"));
    assert_eq!(seats.ask("GET /sections/pit"), r#"200 {"free":1}"#);
    seats
}

#[test]
fn seats_go_back_on_sale_at_the_deadline_and_the_early_answer_stays() {
    let mut seats = reserved();
    seats.world.set_time(Duration::from_secs(600));
    seats.settle();
    assert_eq!([CONFIRM, "GET /sections/pit"].map(|it| seats.ask(it)), [r#"200 {"sold":false}"#, r#"200 {"free":3}"#]);
    assert!(seats.ask(RESERVE).starts_with("202"));
}

#[test]
fn a_confirmation_before_the_deadline_counts_however_late_it_is_read() {
    let mut seats = reserved();
    let confirmation = seats.start(CONFIRM).unwrap();
    seats.step(confirmation);
    seats.world.set_time(Duration::from_secs(6000));
    seats.settle();
    assert_eq!(seats.answer(confirmation), r#"200 {"sold":true}"#);
    assert_eq!(seats.ask("GET /sections/pit"), r#"200 {"free":1}"#);
}
