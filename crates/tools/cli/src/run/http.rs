//! The HTTP side: one event for each valid request, and an answer in time whether or not the event has ended.

use std::time::Duration;

use becalm_interpret::{Answer, HttpRequest, Routed};
use becalm_ir::Op;
use becalm_net::http::events::{CONTENT_TYPE, UNBUFFERED};
use becalm_net::http::origins::{Origins, Page};
use http_body_util::{BodyExt, Channel, Either, Full};
use hyper::body::{Body, Bytes, Incoming};
use hyper::http::request::Parts;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, Response, Version};
use hyper_util::rt::TokioIo;
use serde_json::Value;
use tokio::net::TcpListener;
use tokio::time::{Instant, sleep, timeout};

use super::events::Events;

const TIMEOUT: Duration = Duration::from_millis(1900);
const TIMEOUT_WITH_ONCE: Duration = Duration::from_millis(9500);
const DRAIN_LIMIT: Duration = Duration::from_secs(10);

pub async fn serve(listener: TcpListener, events: &'static Events, openapi: &'static Value, origins: Origins) -> ! {
    loop {
        match listener.accept().await {
            Ok((stream, _)) => {
                let service = service_fn(move |request| respond(events, openapi, origins, request));
                tokio::spawn(http1::Builder::new().half_close(true).serve_connection(TokioIo::new(stream), service));
            }
            // Out of file descriptors, most likely, which passes.
            Err(_) => sleep(Duration::from_millis(100)).await,
        }
    }
}

async fn respond(
    events: &'static Events,
    openapi: &Value,
    origins: Origins,
    request: Request<Incoming>,
) -> hyper::Result<Response<Either<Full<Bytes>, Channel<Bytes>>>> {
    let (head, body) = request.into_parts();
    let signatures = head.headers.iter().filter(|(name, _)| becalm_node::Request::is_a_signature(name.as_ref()));
    let signature = signatures.last().map(|(_, value)| value.as_bytes());
    let longest = becalm_node::Request::longest_body(signature.is_some());
    let http = HttpRequest {
        // The library leaves out the body of the answer to a HEAD.
        method: if head.method == Method::HEAD { "GET" } else { head.method.as_str() },
        target: head.uri.path_and_query().map_or("/", |target| target.as_str()),
        authorization: head.headers.get("authorization").and_then(|value| str::from_utf8(value.as_bytes()).ok()),
        body: &read_body(body, longest).await?,
    };
    let page =
        head.headers.get_all("origin").iter().fold(Page::Absent, |page, it| origins.page_after(page, it.as_bytes()));
    if let Some(own) = page.own_answer(http.method) {
        let response = begin(own.status, own.page);
        let response =
            if own.body.is_empty() { response } else { response.header("content-type", "application/problem+json") };
        return Ok(response.body(Either::Left(Full::from(own.body))).expect("the status and headers are well formed"));
    }
    let answer = match events.route(http, signature) {
        _ if !is_unambiguous(&head) => {
            Answer::problem(400, "invalid", "Send one valid Host header, and at most one Authorization.")
        }
        _ if http.gets("/openapi.json") => Answer::new(200, openapi.clone()),
        Err(answer) => answer,
        Ok(routed) if accepts_events(&head) && events.context.program.requests[routed.request].is_live => {
            match super::live::stream(events, http).await {
                Ok(stream) => {
                    let response =
                        begin(200, page).header("content-type", CONTENT_TYPE).header(UNBUFFERED.0, UNBUFFERED.1);
                    let response = response.header("connection", "close").body(Either::Right(stream));
                    return Ok(response.expect("the status and headers are well formed"));
                }
                Err(answer) => answer,
            }
        }
        Ok(routed) => answer_to(events, routed).await,
    };
    let response = begin(answer.status, page);
    let response = answer.headers().iter().fold(response, |response, (name, value)| response.header(*name, *value));
    let response = if http.body.len() > longest { response.header("connection", "close") } else { response };
    let body = if answer.has_content() { answer.body.to_string() } else { String::new() };
    Ok(response.body(Either::Left(Full::from(body))).expect("the status and headers are well formed"))
}

pub async fn answer_to(events: &'static Events, routed: Routed) -> Answer {
    let flow = &events.context.program.requests[routed.request].flow;
    let has_once = flow.all_steps().iter().any(|step| matches!(step.op, Op::Once { .. }));
    let time_limit = if has_once { TIMEOUT_WITH_ONCE } else { TIMEOUT };
    let (client, answer) = tokio::sync::oneshot::channel();
    // As a task of its own, an event that is past its `once` outlives both this wait and the connection.
    tokio::spawn(events.run(routed, Instant::now() + time_limit, client));
    match timeout(time_limit, answer).await {
        Ok(Ok(answer)) => answer,
        _ => Answer::unknown(),
    }
}

fn accepts_events(head: &Parts) -> bool {
    let mut accepted = head.headers.get_all("accept").iter();
    head.method == Method::GET && accepted.any(|it| becalm_node::Request::names_events(it.as_bytes()))
}

fn begin(status: u16, page: Page) -> hyper::http::response::Builder {
    // A shared cache would otherwise serve reads that lack acknowledged writes.
    let response = Response::builder().status(status).header("cache-control", "no-store");
    page.headers().fold(response, |response, (name, value)| response.header(name, value))
}

fn is_unambiguous(head: &Parts) -> bool {
    let is_repeated = |name| head.headers.get_all(name).iter().count() > 1;
    head.headers
        .get("host")
        .map_or(head.version == Version::HTTP_10, |it| becalm_net::http::parse::is_a_host(it.as_bytes()))
        && !is_repeated("host")
        && !is_repeated("authorization")
}

/// Gives more than the `longest` that is allowed as soon as the body is known to be longer. The rest is then read and dropped, so
/// that a client which listens only afterwards is there for the refusal.
async fn read_body(mut body: Incoming, longest: usize) -> hyper::Result<Vec<u8>> {
    let mut kept = Vec::new();
    while body.size_hint().lower().saturating_add(kept.len() as u64) <= longest as u64 {
        let Some(frame) = body.frame().await else { return Ok(kept) };
        kept.extend(frame?.into_data().unwrap_or_default());
    }
    tokio::spawn(timeout(DRAIN_LIMIT, async move { while let Some(Ok(_)) = body.frame().await {} }));
    Ok(vec![0; longest + 1])
}
