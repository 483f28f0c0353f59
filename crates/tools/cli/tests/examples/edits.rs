//! A payment is in flight while the program and its settings are changed.

use std::collections::BTreeSet;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Mutex;
use std::sync::atomic::{AtomicBool, Ordering};

use serde_json::json;

use crate::client::Client;
use crate::cluster::Cluster;

const PROGRAM: &str = r#"
    setting url: Text
    setting review_above: Int
    setting key: Secret
    role Desk by id: Text, replicas 3
    service charge(cents: Int) = POST "{url}/charge" { bearer key json { cents } retry for 1 hours answer 200 paid: {} }
    request pay(id: Text, amount: Int) = POST "/pay/{id}"
    pay
      |> once id at Desk[id] ordered "one payment for an id"
      |> let cents = amount + FEE
      |> if amount > review_above => call charge(cents) as large |> reply { cents, review: true }
      |> call charge(cents) as small
      |> reply { cents, review: false }"#;

static PROVIDER_IS_UP: AtomicBool = AtomicBool::new(false);
/// Each idempotency key, with its body.
static CHARGES: Mutex<BTreeSet<(String, String)>> = Mutex::new(BTreeSet::new());

#[test]
fn a_workflow_finishes_under_the_code_and_the_settings_that_admitted_it() {
    let (folder, provider) = (tempfile::tempdir().unwrap(), TcpListener::bind("127.0.0.1:0").unwrap());
    let url = format!("url=http://{}", provider.local_addr().unwrap());
    std::thread::spawn(move || provider.incoming().for_each(|stream| _ = charge(stream.unwrap())));
    let up = |added: &str, fee: &str, review_above: u32| {
        std::fs::write(folder.path().join("payments.calm"), added.to_owned() + &PROGRAM.replace("FEE", fee)).unwrap();
        let settings = [url.clone(), format!("review_above={review_above}"), "key=k3y".to_owned()];
        Cluster::up(folder.path(), &folder.path().join("dir"), &settings)
    };

    let mut cluster = up("", "0", 100);
    while CHARGES.lock().unwrap().is_empty() {
        Client(cluster.address).assert_waits(r#"POST /pay/old {"amount": 70}"#);
    }
    cluster.stop("TERM");
    PROVIDER_IS_UP.store(true, Ordering::Relaxed);
    // The new setting moves the secret, which the earlier version must still find.
    let cluster = up("setting fee: Int = 5", "fee", 50);
    Client(cluster.address).eventually(r#"POST /pay/old {"amount": 70}"#, json!({"cents": 70, "review": false}));
    Client(cluster.address).eventually(r#"POST /pay/new {"amount": 70}"#, json!({"cents": 75, "review": true}));
    let mut bodies: Vec<_> = CHARGES.lock().unwrap().iter().map(|charge| charge.1.clone()).collect();
    bodies.sort();
    assert_eq!(bodies, [r#"{"cents":70}"#, r#"{"cents":75}"#]);
}

fn charge(stream: TcpStream) -> Option<()> {
    let mut reader = BufReader::new(&stream);
    let head: Vec<_> = reader.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty()).collect();
    let header = |name: &str| head.iter().find_map(|line| line.strip_prefix(name));
    let mut body = vec![0; header("content-length: ")?.parse().ok()?];
    reader.read_exact(&mut body).ok()?;
    CHARGES.lock().unwrap().insert((header("idempotency-key: ")?.to_owned(), String::from_utf8(body).ok()?));
    let is_authorised = header("authorization: ") == Some("Bearer k3y");
    let status = if is_authorised && PROVIDER_IS_UP.load(Ordering::Relaxed) { 200 } else { 500 };
    write!(&stream, "HTTP/1.1 {status} \r\nconnection: close\r\ncontent-length: 0\r\n\r\n").ok()
}
