//! `examples/chat`: one order of messages for everyone, receipts that only move forward, and users who are known by their tokens.

use serde_json::{Value, json};

use crate::client::Client;
use crate::cluster::{Cluster, up_command};
use crate::service::example;

pub const SECRET: &str = "abcabcabcabcabcabcabcabcabcabcabc";

/// The set of keys has several lines, as one from a provider does.
pub fn settings() -> [String; 1] {
    [format!("user_keys={:#}", json!({ "keys": [{ "kty": "oct", "k": "YWJj".repeat(11) }] }))]
}

/// The header that a request of this user begins with.
pub fn signed(secret: &str, user: Value, expires: u64) -> String {
    signed_for("chat", secret, user, expires)
}

pub fn signed_for(audience: &str, secret: &str, user: Value, expires: u64) -> String {
    use base64::Engine;
    let encode = |bytes: &[u8]| base64::engine::general_purpose::URL_SAFE_NO_PAD.encode(bytes);
    let claims = json!({ "iss": "https://id.example", "aud": audience, "sub": user, "exp": expires });
    let message = [json!({ "alg": "HS256" }), claims].map(|part| encode(part.to_string().as_bytes())).join(".");
    let signature =
        ring::hmac::sign(&ring::hmac::Key::new(ring::hmac::HMAC_SHA256, secret.as_bytes()), message.as_bytes());
    format!("Bearer {message}.{}\n", encode(signature.as_ref()))
}

pub fn now() -> u64 {
    std::time::UNIX_EPOCH.elapsed().unwrap().as_secs()
}

fn by(user: &str, request: &str) -> String {
    signed(SECRET, user.into(), now() + 600) + request
}

pub fn scenario(client: &Client) {
    let post = |user: &str, room: &str, id: usize, text: &str| {
        by(
            user,
            &format!("POST /rooms/{room}/messages {}", json!({"author": "eve", "id": id.to_string(), "text": text})),
        )
    };
    let (soon, ann) = (now() + 600, || json!("ann"));
    for token in [
        String::new(),
        signed("another", ann(), soon),
        signed(SECRET, ann(), now()),
        signed(SECRET, json!("no id"), soon),
        signed(SECRET, Value::Null, soon),
    ] {
        let (status, body) = client.send(&(token + r#"POST /rooms/lobby/messages {"id": "0", "text": "forged"}"#));
        assert_eq!((status, &body["code"]), (401, &json!("unauthorized")));
    }
    let lobby = by("bob", "GET /rooms/lobby/messages");
    assert_eq!(client.ok(&lobby), json!({"total": 0, "recent": []}));

    // Each of ten messages is sent twice at once. It appears once, where both senders were told that it is.
    let answers = client.together((0..20).map(|n| post("ann", "lobby", n / 2, &format!("message {}", n / 2))));
    let history = client.ok(&lobby);
    assert_eq!((&history["total"], history["recent"].as_array().unwrap().len()), (&json!(10), 10));
    for (n, answer) in answers.iter().enumerate() {
        let number = answer["number"].as_u64().unwrap();
        let message = json!({"number": number, "author": "ann", "text": format!("message {}", n / 2)});
        assert_eq!(history["recent"][number as usize - 1], message);
    }

    assert_eq!(client.send(&post("ann", "lobby", 0, "second thoughts")), (201, answers[0].clone()));
    assert_eq!(client.ok(&post("ann", "attic", 0, "another room")), json!({"number": 1}));
    assert_eq!(client.ok(&post("bob", "attic", 0, "another user")), json!({"number": 2}));
    assert_eq!(client.ok(&lobby), history);

    let mark =
        |reader: &str, number: u32| by(reader, &format!("PUT /rooms/lobby/receipts {}", json!({"number": number})));
    client.together([mark("ann", 3), mark("ann", 10), mark("bob", 2), mark("ann", 7)]);
    client.ok(&mark("bob", 1));
    assert_eq!(client.ok(&by("ann", "GET /rooms/lobby/receipts")), json!({"receipts": {"ann": 10, "bob": 2}}));

    let document = client.ok("GET /openapi.json");
    let operation = &document["paths"]["/rooms/{room}/messages"]["post"];
    assert_eq!(document["components"]["securitySchemes"]["User"]["bearerFormat"], "JWT");
    assert_eq!(operation["security"], json!([{ "User": [] }]));
    assert_eq!(operation["requestBody"]["content"]["application/json"]["schema"]["required"], json!(["id", "text"]));
    assert!(operation["responses"]["401"].is_object());
}

#[test]
fn a_token_can_be_added_to_a_cluster_with_data_and_each_user_keeps_their_answers() {
    let dir = tempfile::tempdir().unwrap();
    let (program, folder) = (dir.path().join("chat.calm"), dir.path().join("cluster"));
    let post = r#"POST /rooms/lobby/messages {"author": "ann", "id": "0", "text": "Hello"}"#;
    std::fs::write(&program, include_str!("../../../sim-tests/pinned/limited_chat.calm")).unwrap();
    assert_eq!(Client(Cluster::up(&program, &folder, &[]).address).ok(post), json!({"number": 1}));

    std::fs::copy(example("chat").join("chat.calm"), &program).unwrap();
    let refusal =
        up_command(&program, &folder, &[format!("user_keys={SECRET}")]).arg("--accept-repeats").output().unwrap();
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("`user_keys` must be a JSON Web Key Set"));
    let cluster = Cluster::up_with(&program, &folder, &settings(), &["--accept-repeats"]);
    let client = Client(cluster.address);
    assert_eq!(client.send(post).0, 401);
    assert_eq!(["bob", "ann"].map(|user| client.ok(&by(user, post))["number"].clone()), [2, 1]);

    drop(cluster);
    std::fs::write(&program, include_str!("../../../sim-tests/pinned/limited_chat.calm")).unwrap();
    let refusal = up_command(&program, &folder, &[]).output().unwrap();
    assert!(String::from_utf8_lossy(&refusal.stderr).contains("no longer takes its user from a signed token"));
}

#[cfg(target_os = "linux")]
#[test]
fn a_token_can_be_rolled_out_but_not_back() {
    use crate::fleet::{Fleet, MACHINES};
    use crate::live_edits::{edited, roll};

    let fleet = &Fleet::plan_named("open_diaries");
    fleet.launch();
    let token =
        r#""/diary" bearer User setting keys: Secret token User signed by keys from "https://id.example" for "chat""#;
    let edits = [("write(user: Text", r#"write(user: Text from "sub""#), (r#""/diary""#, token)];
    std::fs::write(fleet.path("edited"), edited(include_str!("open_diaries.calm"), &edits)).unwrap();
    // As an editor on Windows would save it.
    let keys = settings()[0].replace("user_keys=", "\u{feff}").replace('\n', "\r\n");
    std::fs::write(fleet.path("keys.json"), keys).unwrap();
    let file = std::fs::read_to_string(fleet.path("cluster.toml")).unwrap();
    std::fs::write(fleet.path("cluster.toml"), file + "\n[settings.keys]\nfile = \"keys.json\"\n").unwrap();
    let (is_done, said) = roll(fleet, "upgrade . edited", "");
    assert!(is_done, "{said}");
    assert_eq!(fleet.client(1).ok(&by("ann", r#"POST /diary {"text": "private"}"#)), "private");

    let (is_done, said) = roll(fleet, "rollback .", "");
    for machine in MACHINES {
        assert_eq!(fleet.client(machine).send(r#"POST /diary {"user": "ann", "text": ""}"#).1["code"], "unauthorized");
    }
    assert!(!is_done && said.contains("request `write` no longer needs a signed token"), "{said}");

    // By hand, `serve` is set back to the version that `upgrade` has noted.
    let file = std::fs::read_to_string(fleet.path("cluster.toml")).unwrap();
    let (_, rest) = file.split_once('\n').unwrap();
    let before = rest.lines().next().unwrap().rsplit(' ').next().unwrap();
    std::fs::write(fleet.path("cluster.toml"), format!("serve = \"{before}\"\n{rest}")).unwrap();
    let mut bins = fleet.path("builds").read_dir().unwrap().map(|it| it.unwrap().path().join("bin"));
    let bin = bins.find(|bin| bin.exists()).unwrap();
    crate::guards::restart_on(fleet, bin.to_str().unwrap());
    for machine in MACHINES {
        assert_eq!(fleet.client(machine).attempt(r#"POST /diary {"user": "ann", "text": ""}"#).0, 503);
    }
    assert!(fleet.fails("status .").contains("request `write` no longer needs a signed token"));
}
