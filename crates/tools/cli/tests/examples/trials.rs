//! `examples/trials`: a webhook, pages and live reads, through a change of secrets, an edit, an erasure and a restore.

use std::fs;
use std::time::UNIX_EPOCH;

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use becalm_token::Scheme;
use serde_json::{Value, json};

use crate::client::{Client, TOKEN};
use crate::cluster::{Cluster, signal, up_command};
use crate::live::{self, Watcher};
use crate::operations::wait_for;
use crate::restored_folders::Desk;
use crate::service::{Service, example};

const SECRET: &str = "whsec_first";

fn now() -> u64 {
    UNIX_EPOCH.elapsed().unwrap().as_secs()
}

fn event(id: &str, account: &str) -> Value {
    let object = json!({ "client_reference_id": account, "payment_status": "paid", "amount_total": 900 });
    json!({ "id": id, "type": "checkout.session.completed", "livemode": false, "data": { "object": object } })
}

/// Stripe indents its bodies, so a signature of the parsed fields would not do.
fn delivery(secret: &str, signed_at: u64, event: &Value) -> String {
    let body = format!("{event:#}");
    format!("Header Stripe-Signature: {}\nPOST /stripe {body}", Scheme::Stripe.sign(secret, body.as_bytes(), signed_at))
}

/// The ids of an account's entries from this cursor on.
fn ids_from(client: &Client, account: &str, cursor: &str) -> Vec<String> {
    let page = client.ok(&format!("GET /accounts/{account}/log?cursor={cursor}"));
    let ids = page["items"].as_array().unwrap().iter().map(|it| it["id"].as_str().unwrap().to_owned());
    ids.chain(page["next"].as_str().into_iter().flat_map(|next| ids_from(client, account, next))).collect()
}

fn notes(client: &Client, account: &str, count: usize) {
    client
        .together((0..count).map(|n| format!(r#"POST /accounts/{account}/log {{"id": "n{n}", "what": "signed in"}}"#)));
}

fn play(client: &Client) {
    client.ok(r#"PUT /accounts/ada/trial {"length": 3600}"#);
    let (paid, genuine) = (event("evt_1", "ada"), delivery(SECRET, now(), &event("evt_1", "ada")));
    for forged in [
        format!("POST /stripe {paid}"),
        format!("Bearer {SECRET}\nPOST /stripe {paid}"),
        delivery("whsec_other", now(), &paid),
        delivery(SECRET, now() - 400, &paid),
        genuine.replace("900", "901"),
        genuine.replace("ada", "bob"),
        genuine.clone() + "{",
    ] {
        assert_eq!(client.send(&forged).0, 401, "{forged}");
    }
    assert_eq!(ids_from(client, "ada", "").len(), 1);
    let entry = client.ok(&genuine);
    assert_eq!(client.ok(&delivery(SECRET, now() + 1, &paid)), entry);
    assert_eq!(ids_from(client, "ada", "").iter().filter(|id| *id == "evt_1").count(), 1);
    let other =
        json!({ "id": "evt_2", "type": "invoice.created", "data": { "object": { "lines": vec!["line"; 4000] } } });
    assert_eq!(client.send(&delivery(SECRET, now(), &other)), (200, json!({})), "its body comes in several reads");
    let mut long = event("evt_long", "lea");
    long["data"]["object"]["description"] = "x".repeat(3 << 20).into();
    client.ok(&delivery(SECRET, now(), &long));
    assert_eq!(client.send(&format!("POST /stripe {}", " ".repeat(65 << 10))).0, 401);
    assert_eq!(ids_from(client, "lea", ""), ["evt_long"]);
    let padded = format!(r#"POST /accounts/lea/log {{"id": "n", "what": "a"{}}}"#, " ".repeat(64 << 10));
    assert_eq!(client.send(&format!("Header Stripe-Signature: t=1,v1=0\n{padded}")).0, 413, "it is no webhook");
    assert_eq!(client.send(&delivery(SECRET, now(), &json!({ "id": 7 }))).0, 400);
    // A proxy that checks signatures itself passes them on beside its own token.
    client.ok("Header Stripe-Signature: t=1,v1=0\nGET /accounts/ada/log");

    client.ok(r#"PUT /accounts/bob/trial {"length": 1}"#);
    wait_for(|| (client.ok("GET /accounts/bob/log")["items"][0]["what"] == "lapsed").then_some(()));

    notes(client, "cy", 45);
    let mut ids = ids_from(client, "cy", "");
    ids.sort_by_key(|id| id[1..].parse::<usize>().unwrap());
    assert_eq!(ids, Vec::from_iter((0..45).map(|n| format!("n{n}"))));
    assert_eq!(client.send("GET /accounts/cy/log?cursor=second").0, 422);
    let cursor = client.ok("GET /accounts/cy/log")["next"].as_str().unwrap().to_owned();
    client.ok("DELETE /accounts/cy");
    assert_eq!(client.send(&format!("GET /accounts/cy/log?cursor={cursor}")).0, 410);
    assert_eq!(client.send(&delivery(SECRET, now(), &event("evt_3", "cy"))).0, 410);

    let schemes = client.ok("GET /openapi.json")["components"]["securitySchemes"].take();
    assert_eq!(schemes["stripe_secret"]["name"], "Stripe-Signature");
    let history = client.ok("GET /openapi.json")["paths"]["/accounts/{account}/log"]["get"].take();
    assert!(history["responses"]["200"]["content"]["text/event-stream"].is_object());
    live::events_follow_changes(client, false);
}

fn user_keys() -> String {
    let key = json!({ "kty": "oct", "k": BASE64_URL_SAFE_NO_PAD.encode(live::USER_SECRET) });
    format!("user_keys={}", json!({ "keys": [key] }))
}

fn desk() -> Desk {
    let desk = Desk(tempfile::tempdir().unwrap());
    fs::copy(example("trials").join("trials.calm"), desk.path("trials.calm")).unwrap();
    fs::write(desk.path("secret"), format!("{SECRET}\n")).unwrap();
    fs::write(desk.path("events.jsonl"), format!("{}\n", event("evt_sent", "dee"))).unwrap();
    desk
}

#[test]
fn the_reference_checks_signatures_and_gives_pages_and_events() {
    let (desk, origin) = (desk(), format!("--allow-origin={}", live::ORIGIN));
    fs::write(desk.path("trials.calm"), fs::read_to_string(desk.path("trials.calm")).unwrap() + live::MORE).unwrap();
    let settings = [format!("admin_token={TOKEN}"), format!("stripe_secret={SECRET}"), user_keys()];
    let service = Service::run_with(desk.0.path().to_str().unwrap(), &settings, &[&origin]);
    let client = Client(service.address);
    live::a_count_is_followed_until_its_token_expires(&client);
    play(&client);
    let send = format!("send trials.calm stripe events.jsonl --url http://{}", service.address);
    assert!(desk.fails(&send).contains("needs the secret that signs it"));
    desk.ok(&format!("{send} --token-file secret"));
    assert_eq!(ids_from(&client, "dee", ""), ["evt_sent"]);
}

#[test]
fn a_cluster_keeps_a_webhook_a_cursor_and_live_reads_through_new_secrets_an_edit_and_a_restore() {
    let desk = desk();
    let up = |dir: &str| {
        let has_users = fs::read_to_string(desk.path("trials.calm")).unwrap().contains("user_keys");
        let settings = Vec::from_iter(has_users.then(user_keys).into_iter().chain([format!("admin_token={TOKEN}")]));
        let mut up = up_command(&desk.path("trials.calm"), &desk.path(dir), &settings);
        up.arg(format!("--allow-origin={}", live::ORIGIN));
        up.args(["--quiet-seconds", "1", &format!("--set-file=stripe_secret={}", desk.path("secret").display())]);
        Cluster::start(&mut up, &desk.path(dir))
    };
    let cluster = up("old");
    let client = Client(cluster.address);
    play(&client);
    live::events_follow_changes(&client, true);
    let gateway =
        cluster.nodes.iter().find_map(|node| node["http"].as_str()?.strip_prefix("http://")).unwrap().parse().unwrap();
    live::a_full_gateway_refuses_only_live_requests_until_some_leave(gateway);
    desk.ok("send old stripe events.jsonl");
    assert_eq!(ids_from(&client, "dee", ""), ["evt_sent"]);
    notes(&client, "eve", 30);
    let cursor = client.ok("GET /accounts/eve/log")["next"].as_str().unwrap().to_owned();
    let rest = ids_from(&client, "eve", &cursor);
    assert_eq!(rest.len(), 10);
    client.ok(r#"PUT /accounts/flo/trial {"length": 3600}"#);
    let is_flo_awaited = |dir: &str| desk.ok(&format!("reconcile waits {dir} paid")).contains("\nflo,");
    wait_for(|| is_flo_awaited("old").then_some(()));
    desk.ok("backup old --to place");
    assert_eq!(client.send(&delivery(SECRET, now(), &event("evt_flo", "flo"))).0, 201);

    let paid = event("evt_1", "ada");
    let statuses = |client: &Client| [SECRET, "whsec_second"].map(|it| client.send(&delivery(it, now(), &paid)).0);
    for (secrets, wanted) in [("whsec_first\r\nwhsec_second\r\n", [201, 201]), ("whsec_second", [401, 201])] {
        fs::write(desk.path("secret"), secrets).unwrap();
        wait_for(|| (statuses(&client) == wanted).then_some(()));
    }
    fs::write(desk.path("secret"), "").unwrap();
    wait_for(|| desk.says("status old").contains("a webhook's secrets").then_some(()));
    assert_eq!(statuses(&client), [401, 201], "an empty file withdraws nothing");
    fs::write(desk.path("secret"), "whsec_second").unwrap();

    let watchers = [false, true].map(|speaks_http2| Watcher::new(gateway, speaks_http2));
    let streams = watchers.each_ref().map(|watcher| watcher.open("/accounts/eve/log", TOKEN));
    signal("TERM", &cluster.nodes.iter().find(|node| node["http"].is_string()).unwrap()["pid"]);
    for (watcher, mut stream) in watchers.iter().zip(streams) {
        assert_eq!(watcher.end(&mut stream), 503, "a drain ends each stream with a word");
    }
    drop((watchers, cluster));

    let first = fs::read_to_string(desk.path("trials.calm")).unwrap();
    let edited = first.replace("as stripe", "as github").replace("what: Text }", "what: Text, detail?: Text }");
    fs::write(desk.path("trials.calm"), edited + live::MORE).unwrap();
    let cluster = up("old");
    let client = Client(cluster.address);
    assert_eq!(statuses(&client), [401, 401]);
    live::a_count_is_followed_until_its_token_expires(&client);
    let signature = Scheme::GitHub.sign("whsec_second", paid.to_string().as_bytes(), 0);
    client.ok(&format!("Header x-hub-signature-256: {signature}\nPOST /stripe {paid}"));
    assert_eq!((ids_from(&client, "ada", "").len(), ids_from(&client, "eve", &cursor)), (2, rest.clone()));
    drop(cluster);

    fs::write(desk.path("trials.calm"), first).unwrap();
    desk.ok("restore folder --from place --dir new");
    let cluster = up("new");
    let client = Client(cluster.address);
    let watcher = Watcher::new(cluster.address, true);
    let problem = watcher.next(&mut watcher.attempt("/accounts/eve/log", TOKEN)).unwrap().unwrap_err();
    assert_eq!(problem["status"], 503, "a held shard may lack an erasure");
    desk.says("reconcile calls new");
    let listed = desk.ok("reconcile list new");
    let waits = desk.ok("reconcile waits new paid");
    let waits =
        waits.split_once("Keys of").unwrap().0.replace("\nflo,1,\n", "\nflo,1,true\n").replace(",\n", ",false\n");
    fs::write(desk.path("waits.csv"), waits).unwrap();
    assert!(desk.ok("reconcile set new paid waits.csv").contains("\"flo\"\tset\t"));
    desk.ok(&format!("{} --waive erase:Account", listed.split_once("run: becalm ").unwrap().1.trim()));
    wait_for(|| (!is_flo_awaited("new")).then_some(()));
    assert_eq!(statuses(&client), [401, 201]);
    assert_eq!((ids_from(&client, "ada", "").len(), ids_from(&client, "eve", &cursor)), (2, rest));
    assert_eq!(watcher.open("/accounts/cy/log", TOKEN).response.status(), 410);
    let first_event = watcher.next(&mut watcher.open("/accounts/eve/log", TOKEN));
    assert_eq!(first_event, Some(Ok(client.ok("GET /accounts/eve/log"))));
}
