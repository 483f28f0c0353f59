//! Compiled beside the emitted library. Takes requests from their bytes to their replies', and makes up the outcomes.

use std::hint::black_box;
use std::rc::Rc;
use std::time::{Duration, Instant};

use becalm_node::{Coroutine, Cx, Facts, Next, Op, Outcome, Parsed, Part, Reply, Request, Settings, Time};
// For its allocator.
use becalm_server as _;

/// Each case goes round this many different requests, so that branches cannot be learnt by heart.
const VARIETY: usize = 64;

struct Case {
    method: &'static str,
    target: String,
    body: String,
    stored: Facts,
}

fn main() {
    becalm_net::allocator::reuse_freed_blocks();
    let cases: [(&str, fn(&mut Ids) -> Case); 6] = [
        ("add", add),
        ("remove", remove),
        ("view 0", |ids| view(ids, 0, 0)),
        ("view 3", |ids| view(ids, 3, 1)),
        ("view 500", |ids| view(ids, 500, 140)),
        ("checkout", checkout),
    ];
    let (only, mut ids) = (std::env::args().skip(1).find(|arg| arg != "--bench").unwrap_or_default(), Ids(1));
    for (name, case) in cases.into_iter().filter(|(name, _)| name.contains(&only)) {
        let (cases, settings): (Vec<_>, _) = ((0..VARIETY).map(|_| case(&mut ids)).collect(), settings());
        let (mut params, mut parsed) = Default::default();
        print!("{name:10} {:7} ns by its flow", nanoseconds(&cases, |case| Some(serve(&settings, case, &mut |_| {}))));
        if serve_by_ends(&settings, &cases[0], &mut params, &mut parsed).is_some() {
            let time = nanoseconds(&cases, |case| serve_by_ends(&settings, case, &mut params, &mut parsed));
            print!(" {time:7} ns by its compiled ends");
        }
        println!();
    }
}

/// The time for one case in the quickest round of half a second.
fn nanoseconds(cases: &[Case], mut serve: impl FnMut(&Case) -> Option<Reply>) -> u128 {
    let (started, mut best) = (Instant::now(), Duration::MAX);
    while started.elapsed() < Duration::from_millis(500) {
        let round = Instant::now();
        cases.iter().for_each(|case| drop(black_box(serve(case))));
        best = best.min(round.elapsed());
    }
    best.as_nanos() / VARIETY as u128
}

fn serve_by_ends(settings: &Settings, case: &Case, params: &mut Vec<u8>, parsed: &mut Parsed) -> Option<Reply> {
    let Case { method, target, body, stored } = case;
    let request = Request { method, target, authorization: None, body: Some(body.as_bytes()), ..Request::default() };
    let ends = (shared::GATEWAY.schema.edition.admit)(settings, Time::MAX, &request, params)?.ok()?;
    (ends.parse)(settings, params, parsed)?;
    (ends.write)(settings, params, stored.view())
}

fn settings() -> Rc<Settings> {
    vec![String::new(); shared::GATEWAY.schema.settings.len()].into()
}

fn serve(settings: &Rc<Settings>, case: &Case, merged: &mut dyn FnMut(&Facts)) -> Reply {
    let Part::Gateway { route } = shared::GATEWAY.part else { unreachable!() };
    let Case { method, target, body, stored } = case;
    let (cx, request) =
        (Cx::new(settings.clone()), Request { method, target, authorization: None, body: Some(body.as_bytes()), ..Request::default() });
    let (mut flow, mut outcome) = (Coroutine::new(cx.clone(), route(cx, &request).unwrap().flow), None);
    loop {
        outcome = Some(match flow.resume(outcome) {
            Next::Reply(reply) | Next::RuntimeError(reply) => return reply,
            Next::Perform(_, Op::Merge { writes, .. }) => {
                merged(&writes[0].1);
                Outcome::Done
            }
            Next::Perform(_, Op::Read { .. }) => Outcome::Facts(vec![stored.clone()]),
            Next::Perform(..) => Outcome::Answer(Reply { status: 200, body: Default::default() }),
        });
    }
}

#[derive(Clone)]
struct Ids(u128);

impl Ids {
    fn next(&mut self) -> String {
        self.0 = self.0.wrapping_mul(0x2360_ED05_1FC6_5DA4_4385_DF64_9FCC_F645).wrapping_add(1);
        let hex = format!("{:032x}", self.0);
        [&hex[..8], &hex[8..12], &hex[12..16], &hex[16..20], &hex[20..]].join("-")
    }
}

fn case(method: &'static str, target: String, body: String) -> Case {
    Case { method, target, body, stored: Facts::default() }
}

fn add(ids: &mut Ids) -> Case {
    let body = format!(r#"{{"id":"{}","sku":"sku-{}","qty":2}}"#, ids.next(), (ids.0 >> 64) % 2_000_000);
    case("POST", format!("/carts/{}/lines", ids.next()), body)
}

fn remove(ids: &mut Ids) -> Case {
    let id = ids.next();
    case("DELETE", format!("/carts/{}/lines/{id}", ids.next()), String::new())
}

fn view(ids: &mut Ids, lines: usize, removed: usize) -> Case {
    let (mut again, mut stored) = (ids.clone(), Facts::default());
    let writes: Vec<_> = (0..lines).map(|_| add(ids)).chain((0..removed).map(|_| remove(&mut again))).collect();
    writes.iter().for_each(|write| drop(serve(&settings(), write, &mut |facts| stored.merge(facts))));
    Case { stored, ..case("GET", format!("/carts/{}", ids.next()), String::new()) }
}

fn checkout(ids: &mut Ids) -> Case {
    let body = format!(
        r#"{{"id":"{}","payment_method":"pm_card_visa","seen":{:?}}}"#,
        ids.next(),
        [(); 3].map(|()| ids.next())
    );
    case("POST", format!("/carts/{}/checkouts", ids.next()), body)
}
