//! An edit that a cluster with data accepts must not change the answer to a retry.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::path::Path;
use std::sync::mpsc::{Receiver, channel};

use crate::client::Client;
use crate::cluster::Cluster;

const PAYMENTS: &str = r#"
    setting url: Text
    setting key: Secret
    role Desk by id: Text, replicas 3
    service charge(cents: Int) = POST "{url}/charge" { bearer key json { cents } retry for 1 hours answer 200 paid: {} }
    request pay(id: Text, items: List<Int>) = POST "/pay/{id}"
    pay
      |> let many = concat(items, items)
      |> once id at Desk[id] ordered "one payment for an id"
      |> call charge(count(items)) as receipt
      |> reply count(items)"#;

fn up(folder: &Path, program: &str, settings: &[String]) -> Cluster {
    std::fs::write(folder.join("accepted.calm"), program).unwrap();
    Cluster::up(folder, &folder.join("dir"), settings)
}

/// Starts a provider that gives every call this status. Gives its setting, and the `Authorization` of each call.
fn provider(status: u16) -> (String, Receiver<String>) {
    let (listener, (sender, tokens)) = (TcpListener::bind("127.0.0.1:0").unwrap(), channel());
    let url = format!("url=http://{}", listener.local_addr().unwrap());
    std::thread::spawn(move || {
        for stream in listener.incoming() {
            let mut stream = BufReader::new(stream.unwrap());
            let head: Vec<_> = stream.by_ref().lines().map_while(Result::ok).take_while(|it| !it.is_empty()).collect();
            let header = |name| head.iter().find_map(|line| Some(line.strip_prefix(name)?.to_owned()));
            let Some(length) = header("content-length: ") else { continue };
            _ = stream.read_exact(&mut vec![0; length.parse().unwrap()]);
            _ = sender.send(header("authorization: ").unwrap());
            _ = write!(stream.get_mut(), "HTTP/1.1 {status} \r\nconnection: close\r\ncontent-length: 0\r\n\r\n");
        }
    });
    (url, tokens)
}

/// The edit is all after the `once`, and no `let` faults in either version.
#[test]
fn a_retry_of_a_charged_request_is_not_refused_after_an_edit() {
    let (folder, (url, charges)) = (tempfile::tempdir().unwrap(), provider(200));
    let (settings, items) = ([url, "key=k".into()], vec!["1"; 20_000].join(","));
    let request = format!(r#"POST /pay/a {{"items": [{items}]}}"#);
    let mut cluster = up(folder.path(), PAYMENTS, &settings);
    assert_eq!((Client(cluster.address).send(&request).0, charges.try_iter().count()), (200, 1));
    cluster.stop("TERM");
    let cluster = up(folder.path(), &PAYMENTS.replace("reply count(items)", "reply count(many)"), &settings);
    assert_eq!(Client(cluster.address).send(&request).0, 200);
}
