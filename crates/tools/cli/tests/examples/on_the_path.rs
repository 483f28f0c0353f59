//! Someone between an operator and the admin ports, who has no key, but can change and repeat what the nodes answer.

use std::collections::HashMap;
use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use serde_json::json;

use crate::fleet::{Fleet, MACHINES, printed};
use crate::intruders::exchange;
use crate::operations::{send, wait_for};

/// Writes `diverted.toml`, by which commands reach each `desk-N` through a proxy. `tamper` is given a request's method
/// and target, and the node's whole response. The file has no `tls`, so that only the signatures protect them.
fn divert(fleet: &Fleet, tamper: impl FnMut(&str, String) -> String + Clone + Send + 'static) {
    let mut file = fs::read_to_string(fleet.path("cluster.toml")).unwrap().replace("tls = \"certificates\"\n", "");
    for machine in MACHINES {
        let (node, mut tamper) = (fleet.admin(machine).parse::<SocketAddr>().unwrap(), tamper.clone());
        let proxy = TcpListener::bind((node.ip(), 0)).unwrap();
        let [from, to] = [node, proxy.local_addr().unwrap()].map(|address| format!("admin_port = {}", address.port()));
        file = file.replacen(&from, &to, 1);
        std::thread::spawn(move || proxy.incoming().for_each(|stream| relay(&stream.unwrap(), node, &mut tamper)));
    }
    fs::write(fleet.path("diverted.toml"), file).unwrap();
}

fn relay(mut operator: &TcpStream, node: SocketAddr, tamper: &mut impl FnMut(&str, String) -> String) {
    let mut reader = BufReader::new(operator);
    let head: Vec<_> = reader.by_ref().lines().map(Result::unwrap).take_while(|line| !line.is_empty()).collect();
    let header = |name| head.iter().find_map(|line| line.strip_prefix(name));
    let (request, mut body) = (head[0].trim_end_matches(" HTTP/1.1"), String::new());
    reader.take(header("content-length: ").map_or(0, |it| it.parse().unwrap())).read_to_string(&mut body).unwrap();
    let authorization = format!("Authorization: {}", header("authorization: ").unwrap_or("none"));
    let response = exchange(&node.to_string(), request, &authorization, &body);
    operator.write_all(tamper(request, response).as_bytes()).unwrap();
}

#[test]
fn swapping_two_keys_in_a_list_does_not_resolve_the_other_call() {
    let fleet = Fleet::running();
    let stuck_keys = |count| {
        let calls = wait_for(|| fleet.status()["stuck_calls"].as_array().filter(|it| it.len() == count).cloned());
        calls.into_iter().map(|call| call["idempotency_key"].as_str().unwrap().to_owned())
    };
    fleet.client(1).assert_waits("PUT /invitations/ann {}");
    let honest = stuck_keys(1).next().unwrap();
    fleet.client(1).assert_waits("PUT /invitations/thief {}");
    let thief = stuck_keys(2).find(|key| *key != honest).unwrap();
    let resolve = format!(r#"resolve diverted.toml {honest} --status 200 --body {{"id":"ann"}}"#);

    divert(&fleet, move |_, response| {
        response.split(&honest).map(|it| it.replace(&thief, &honest)).collect::<Vec<_>>().join(&thief)
    });
    assert!(!fleet.becalm(&resolve).status.success());
    // The operator reads the numbers for `cancel` from this list.
    assert!(!fleet.becalm("workflows diverted.toml").status.success());
    // Only a leader lists calls, and a disk that stalls leaves the group without one. A call that was resolved would not come back.
    wait_for(|| {
        let status = fleet.status();
        assert_eq!(status["healthy"], false, "{status}");
        (status["stuck_calls"].as_array().unwrap().len() == 2).then_some(())
    });

    divert(&fleet, |_, response| response);
    fleet.resolves(&resolve);
    assert_eq!(send(&fleet, "PUT /invitations/ann {}"), json!({"id": "ann"}));
}

#[test]
fn an_old_answer_is_not_believed_even_with_its_old_challenge() {
    let (fleet, mut first_responses) = (Fleet::running(), HashMap::new());
    divert(&fleet, move |request, response| first_responses.entry(request.to_owned()).or_insert(response).clone());
    fleet.ok("status diverted.toml");
    let again = fleet.becalm("status diverted.toml");
    assert!(!again.status.success() && printed(&again).contains("is not signed"), "{}", printed(&again));
}

/// A first `resolve` halts the call and is refused, so that the operator asks the service again. A blind repeat would be
/// taken for that second command.
#[test]
fn a_resolve_whose_answer_is_forged_or_lost_is_not_repeated_without_asking_the_service() {
    let fleet = Fleet::running();
    fleet.client(1).assert_waits("PUT /invitations/ann {}");
    let key = wait_for(|| fleet.status()["stuck_calls"][0]["idempotency_key"].as_str().map(String::from));
    let resolve = format!(r#"resolve diverted.toml {key} --status 599 --body {{"id":"ann"}}"#);
    // The status fits no `answer` of the service, so the call is still there for the second case.
    for first_answer in ["HTTP/1.1 401 Unauthorized\r\nContent-Length: 0\r\n\r\n", ""] {
        let commands = Arc::new(AtomicUsize::new(0));
        let seen = commands.clone();
        divert(&fleet, move |request, response| {
            let is_first = request == "POST /resolve" && seen.fetch_add(1, Ordering::SeqCst) == 0;
            if is_first { first_answer.into() } else { response }
        });
        let advice = fleet.fails(&resolve);
        assert_eq!(commands.load(Ordering::SeqCst), 1, "the command repeated itself: {advice}");
        assert!(advice.contains("ask the service again before a `resolve`"), "{advice}");
    }
}

#[test]
fn a_resolve_whose_challenge_another_command_has_used_up_is_sent_again() {
    let fleet = Arc::new(Fleet::running());
    fleet.client(1).assert_waits("PUT /invitations/ann {}");
    let key = wait_for(|| fleet.status()["stuck_calls"][0]["idempotency_key"].as_str().map(String::from));
    let resolve = |file, status| format!("resolve {file} {key} --status {status} --body {{}}");
    let (other, rival) = (Arc::downgrade(&fleet), resolve(".", 598));
    // The rival runs once the list has been read and checked, between the command's challenge and the command itself.
    let [mut listed, mut checked, mut interrupted] = [false; 3];
    divert(&fleet, move |request, response| {
        listed |= request.starts_with("GET /workflows");
        checked |= listed && request == "GET /status";
        if checked && request == "GET /challenge" && !std::mem::replace(&mut interrupted, true) {
            other.upgrade().unwrap().fails(&rival);
        }
        response
    });
    let said = fleet.fails(&resolve("diverted.toml", 599));
    assert!(said.contains("match no `answer`"), "{said}");
}
