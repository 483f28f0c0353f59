//! Quillmart's storefront in a real browser, served from another origin than the service.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener};
use std::sync::mpsc::{Receiver, channel};

use serde_json::json;

use crate::browser::Browser;
use crate::client::{Client, TOKEN};
use crate::service::{Service, example};

/// The provider chooses a charge's id, and the page shows it.
const MARKUP: &str = "<img src=x onerror=document.title=1>";

/// Gives every request the same answer. The result yields the requests' bodies.
fn serve(listener: TcpListener, content_type: &'static str, body: String) -> Receiver<String> {
    let (sender, bodies) = channel();
    let head = format!("HTTP/1.1 200 OK\r\nconnection: close\r\ncontent-type: {content_type}");
    let response = format!("{head}\r\ncontent-length: {}\r\n\r\n{body}", body.len());
    std::thread::spawn(move || {
        for stream in listener.incoming().flatten() {
            let (sender, response) = (sender.clone(), response.clone());
            // A browser opens connections on which it sends nothing.
            std::thread::spawn(move || {
                let (mut reader, mut body) = (BufReader::new(&stream), String::new());
                let lines = reader.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty());
                let length = lines.filter_map(|it| it.to_lowercase().strip_prefix("content-length: ")?.parse().ok());
                let length = length.last().unwrap_or(0);
                if reader.take(length).read_to_string(&mut body).is_ok_and(|length| length > 0) {
                    _ = sender.send(body);
                }
                _ = (&stream).write_all(response.as_bytes());
            });
        }
    });
    bodies
}

fn listen() -> (TcpListener, SocketAddr) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = listener.local_addr().unwrap();
    (listener, address)
}

fn scenario(start: fn(&str, &[String], &[&str]) -> Service) {
    let [(provider, provider_at), (site, site_at), (other_site, other_at)] = [(); 3].map(|()| listen());
    let charges = serve(provider, "application/json", json!({ "id": MARKUP, "status": "succeeded" }).to_string());
    let settings =
        [format!("admin_token={TOKEN}"), format!("payments_url=http://{provider_at}"), "payments_key=k".into()];
    let service = start("quillmart", &settings, &[&format!("--allow-origin=http://{site_at}")]);
    let client = Client(service.address);
    client.ok(r#"PUT /items/ink {"price_cents":900,"version":0}"#);
    client.ok(r#"POST /items/ink/restocks {"id":"first","qty":3}"#);
    let page = std::fs::read_to_string(example("quillmart").join("storefront/index.html")).unwrap();
    let page = page.replace("127.0.0.1:8080", &service.address.to_string());
    serve(site, "text/html", page.clone());
    serve(other_site, "text/html", page);

    let mut browser = Browser::start();
    let click =
        |selector: &str| format!("(it => !it.disabled && (it.click(), true))(document.querySelector('{selector}'))");
    let shows =
        |selector: &str, text: &str| format!("document.querySelector('{selector}').innerText.includes('{text}')");
    let first = browser.open(&format!("http://{site_at}/"));
    browser.await_that(&first, &shows("#items", "$9.00"));
    let second = browser.open(&format!("http://{site_at}/"));
    browser.await_that(&second, &shows("#items", "$9.00"));
    browser.await_that(&second, "events?.readyState == EventSource.OPEN");
    browser.await_that(&first, &click("[data-sku=ink] button"));
    browser.await_that(&second, &shows("#lines", "ink"));
    browser.await_that(&second, &click("#lines button"));
    browser.await_that(&first, &click("[data-sku=ink] button"));
    let cart = browser.evaluate(&first, "localStorage.cart");
    let lines = || client.ok(&format!("GET /carts/{}", cart.as_str().unwrap()))["lines"].take();
    while lines().as_array().unwrap().len() < 2 || !lines().to_string().contains(r#""removed":true"#) {
        std::thread::sleep(std::time::Duration::from_millis(50));
    }
    let kept = lines().as_array().unwrap().iter().find(|line| line["removed"] == false).unwrap()["id"].clone();
    browser.await_that(&second, &format!("JSON.stringify(seen) == '[{kept}]'"));
    browser.await_that(&second, &click("#checkout"));
    for tab in [&second, &first] {
        browser.await_that(tab, &shows("#order", &format!("$9.00. Charge {MARKUP}")));
        assert_eq!(browser.evaluate(tab, "document.images.length"), 0);
    }
    assert!(charges.recv().unwrap().contains("amount=900&"));
    client.eventually("GET /items/ink", json!({ "price_cents": 900, "available": 2 }));

    // This POST needs no preflight, so only the service can stop it.
    let stranger = browser.open(&format!("http://{other_at}/"));
    browser.await_that(&stranger, &shows("#notice", "--allow-origin"));
    let options = r#"{ method: "POST", mode: "no-cors", body: '{"id":"a","sku":"ink","qty":1}' }"#;
    let url = format!("http://{}/carts/theirs/lines", service.address);
    browser.evaluate(&stranger, &format!("void fetch('{url}', {options}).then(() => window.isAnswered = true)"));
    browser.await_that(&stranger, "window.isAnswered");
    assert_eq!(client.ok("GET /carts/theirs")["lines"], json!([]));
}

#[test]
#[ignore = "needs Chromium; `.ci/run` runs it"]
fn a_shopper_with_two_tabs_buys_from_the_reference_interpreter() {
    scenario(Service::run_with);
}

#[test]
#[ignore = "needs Chromium; `.ci/run` runs it"]
fn a_shopper_with_two_tabs_buys_from_a_cluster() {
    scenario(Service::up_with);
}
