//! Compiled beside the emitted library. Takes requests from their bytes to their replies', and makes up the outcomes.

use std::hint::black_box;
use std::rc::Rc;
use std::time::{Duration, Instant};

use becalm_node::{Coroutine, Cx, Facts, Next, Op, Outcome, Part, Reply, Request, Settings};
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
        let (started, mut best) = (Instant::now(), Duration::MAX);
        while started.elapsed() < Duration::from_secs(1) {
            let round = Instant::now();
            cases.iter().for_each(|case| drop(black_box(serve(&settings, case, &mut |_| {}))));
            best = best.min(round.elapsed());
        }
        println!("{name:10} {:7} ns", best.as_nanos() / VARIETY as u128);
    }
}

fn settings() -> Rc<Settings> {
    vec![String::new(); shared::GATEWAY.schema.settings.len()].into()
}

fn serve(settings: &Rc<Settings>, case: &Case, merged: &mut dyn FnMut(&Facts)) -> Reply {
    let Part::Gateway { route } = shared::GATEWAY.part else { unreachable!() };
    let Case { method, target, body, stored } = case;
    let (cx, request) =
        (Cx::new(settings.clone()), Request { method, target, authorization: None, body: Some(body.as_bytes()) });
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
