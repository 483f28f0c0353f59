//! Live requests, each of which is simply made again and again.

use std::time::Duration;

use becalm_interpret::{Answer, HttpRequest};
use becalm_net::http::events::{Feed, Told};
use becalm_node::Time;
use http_body_util::Channel;
use hyper::body::Bytes;
use tokio::time::{Instant, sleep};

use super::events::Events;
use super::http::answer_to;

const LEAST_REST: Duration = Duration::from_millis(50);

/// The events of a live request, or the error that it begins with.
pub async fn stream(events: &'static Events, http: HttpRequest<'_>) -> Result<Channel<Bytes>, Answer> {
    let (target, authorization) = (http.target.to_owned(), http.authorization.map(str::to_owned));
    let (mut feed, began) = (Feed::default(), Instant::now());
    let mut told = run(events, &mut feed, began, (&target, authorization.as_deref())).await;
    while told == Told::Nothing {
        sleep(LEAST_REST).await;
        told = run(events, &mut feed, began, (&target, authorization.as_deref())).await;
    }
    if let Told::Error(status, problem) = told {
        return Err(Answer::new(status, serde_json::from_slice(&problem).expect("a problem is JSON")));
    }
    let (mut sender, body) = Channel::new(1);
    tokio::spawn(async move {
        let mut took = Duration::ZERO;
        loop {
            // A client that has gone is noticed at the next event or comment.
            let goes_on = match told {
                Told::Event(event) => sender.send_data(event.into()).await.is_ok(),
                Told::LastEvent(event) | Told::Error(_, event) => {
                    _ = sender.send_data(event.into()).await;
                    false
                }
                Told::Nothing => true,
            };
            if !goes_on {
                return;
            }
            sleep(LEAST_REST.max(4 * took)).await;
            let start = Instant::now();
            told = run(events, &mut feed, began, (&target, authorization.as_deref())).await;
            took = start.elapsed();
        }
    });
    Ok(body)
}

async fn run(events: &'static Events, feed: &mut Feed, began: Instant, sent: (&str, Option<&str>)) -> Told {
    let answer =
        match events.route(HttpRequest { method: "GET", target: sent.0, authorization: sent.1, body: &[] }, None) {
            Ok(routed) => answer_to(events, routed).await,
            Err(refusal) => refusal,
        };
    feed.tell(Time(began.elapsed().as_micros() as u64), answer.status, answer.body.to_string().as_bytes())
}
