//! Settings that cannot work, settings that change while calls are in flight, and what `up` remembers of them.

use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpListener;
use std::path::Path;
use std::process::{Command, Output};
use std::sync::{Arc, Mutex};

use tempfile::{TempDir, tempdir};

use crate::client::Client;
use crate::cluster::{Cluster, up_command};

const PROGRAM: &str = r#"
setting url: Text
setting key: Secret
setting region: Text = "north"
role Till by id: Text, replicas 3
service charge(id: Text) = POST "{url}/charges/{id}" {
  bearer key
  json { id }
  retry for 23 hours
  answer 200 paid: { by: Text }
}
request pay(id: Text) = POST "/pay/{id}"
pay |> once id at Till[id] |> call charge(id) as receipt |> reply "{receipt.by} {region}"
"#;

const DEMO: &str = r#"
settings = { region = "west" }
[[stub_service]]
name = "bank"
stands_in_for = "url"
command = ["python3", "bank.py", "{address}"]
settings = { url = "http://{address}", key = "test" }
"#;

const STUB: &str = r#"
import http.server, sys
class Bank(http.server.BaseHTTPRequestHandler):
    def do_POST(self):
        self.rfile.read(int(self.headers["Content-Length"]))
        self.wfile.write(b'HTTP/1.0 200 OK\r\nContent-Length: 14\r\n\r\n{"by": "stub"}')
host, port = sys.argv[1].split(":")
http.server.ThreadingHTTPServer((host, int(port)), Bank).serve_forever()
"#;

/// A provider that says under which key it has charged. It fails the charge `lost` while it is sent the key `first`.
struct Bank {
    url: String,
    /// The path and the key of each request.
    seen: Arc<Mutex<Vec<(String, String)>>>,
}

impl Bank {
    fn open() -> Bank {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let bank = Bank { url: format!("http://{}", listener.local_addr().unwrap()), seen: Arc::default() };
        let seen = bank.seen.clone();
        std::thread::spawn(move || {
            for mut stream in listener.incoming().map(|stream| BufReader::new(stream.unwrap())) {
                let head =
                    Vec::from_iter(stream.by_ref().lines().map_while(Result::ok).take_while(|it| !it.is_empty()));
                let Some(key) = head.iter().find_map(|line| line.strip_prefix("authorization: Bearer ")) else {
                    continue;
                };
                _ = stream.read_until(b'}', &mut Vec::new());
                let path = head[0].split(' ').nth(1).unwrap();
                seen.lock().unwrap().push((path.into(), key.into()));
                let status = if path.ends_with("/lost") && key == "first" { 500 } else { 200 };
                let body = format!(r#"{{"by": "{key}"}}"#);
                let head = format!("HTTP/1.1 {status} \r\nConnection: close\r\nContent-Length: {}", body.len());
                _ = write!(stream.get_mut(), "{head}\r\n\r\n{body}");
            }
        });
        bank
    }

    fn has_seen(&self, path: &str, key: &str) -> bool {
        self.seen.lock().unwrap().contains(&(path.into(), key.into()))
    }
}

struct Shop(TempDir);

impl Shop {
    fn new() -> Shop {
        let shop = Shop(tempdir().unwrap());
        for (name, text) in [("till.calm", PROGRAM), ("becalm.toml", DEMO), ("bank.py", STUB)] {
            shop.write(name, text);
        }
        shop
    }

    fn write(&self, name: &str, bytes: impl AsRef<[u8]>) {
        fs::write(self.0.path().join(name), bytes).unwrap();
    }

    fn up(&self, settings: &[&str]) -> Cluster {
        Cluster::up(self.0.path(), &self.0.path().join("dir"), &Vec::from_iter(settings.iter().map(|&it| it.into())))
    }

    fn refusal_of_up(&self, settings: &[&str]) -> String {
        let settings = Vec::from_iter(settings.iter().map(|&it| it.into()));
        refusal(up_command(self.0.path(), &self.0.path().join("dir"), &settings).output().unwrap())
    }

    fn becalm(&self, words: &str) -> Output {
        Command::new(env!("CARGO_BIN_EXE_becalm")).args(words.split(' ')).current_dir(self.0.path()).output().unwrap()
    }
}

#[track_caller]
fn refusal(output: Output) -> String {
    assert!(!output.status.success());
    String::from_utf8_lossy(&[output.stdout, output.stderr].concat()).into_owned()
}

/// Who has charged, and the region.
fn pay(cluster: &Cluster, id: &str) -> String {
    let mut attempts = (0..20).map(|_| Client(cluster.address).attempt(&format!("POST /pay/{id}")));
    attempts.find(|(status, _)| *status == 200).expect("it is paid").1.as_str().unwrap().into()
}

#[test]
fn run_up_and_cluster_refuse_a_setting_that_cannot_work_and_name_it() {
    let shop = Shop::new();
    shop.write("machines", "127.0.0.1 a\n127.0.0.2 b\n127.0.0.3 c\n");
    for (url, key, named) in [
        ("bank.test", &b"hunter2"[..], "the setting `url`, cannot be used: it does not begin with `https://`"),
        ("http://bank.test/", b"hunter2", "the setting `url`, cannot be used: it has `//`"),
        ("http://bank.test", b"h\0u\0", "key, which cannot be read: line 1 is in another encoding"),
        ("http://bank.test", b"Bearer hunter2", "setting `key` must be one key"),
        ("http://bank.test", b"address=http://other.test key=hunter2", "setting `key` is not for the address"),
    ] {
        shop.write("key", key);
        for command in ["run . --listen 127.0.0.1:0", "up . --listen 127.0.0.1:0", "cluster . --machines machines"] {
            let said = refusal(shop.becalm(&format!("{command} --set url={url} --set-file key=key")));
            assert!(said.contains(named) && !said.contains("hunter2") && !said.contains("Building"), "{said}");
        }
    }
}

#[test]
fn up_keeps_what_it_was_given_and_no_stub_stands_in_for_a_real_provider() {
    let (shop, bank) = (Shop::new(), Bank::open());
    assert_eq!(pay(&shop.up(&[]), "a"), "stub west");
    // As release 0.1.0 leaves a folder.
    let forget = || fs::remove_file(shop.0.path().join("dir/up.toml")).unwrap();
    forget();
    assert_eq!(pay(&shop.up(&[]), "b"), "stub west");
    assert_eq!(pay(&shop.up(&[&format!("url={}", bank.url), "key=\u{feff}real \r\n"]), "c"), "real west");
    shop.write("becalm.toml", DEMO.replace("west", "east"));
    assert_eq!(pay(&shop.up(&[]), "d"), "real east");
    forget();
    assert_eq!(pay(&shop.up(&[]), "e"), "real east");

    assert!(shop.refusal_of_up(&["key=other"]).contains("give both"));
    assert!(shop.refusal_of_up(&["url=http://127.0.0.1:1"]).contains("`key` is not for the address"));
    shop.write("till.calm", PROGRAM.replace("url", "base"));
    shop.write("becalm.toml", DEMO.replace("url", "base"));
    assert!(shop.refusal_of_up(&[]).contains("used with a real `charge`"));
}

#[test]
fn up_remembers_nothing_of_a_start_that_the_nodes_refuse() {
    let (shop, live, sandbox) = (Shop::new(), Bank::open(), Bank::open());
    let [live, sandbox] = [live, sandbox].map(|bank| format!("url={}", bank.url));
    for (first, paid) in [(&[][..], "stub west"), (&[&live, "key=live"], "live west")] {
        drop(shop.up(first));
        let file = || fs::read_to_string(shop.0.path().join("dir/cluster.toml")).unwrap();
        shop.write("dir/cluster.toml", file().replace("version = 1\n", "version = 2\n"));
        let said = shop.refusal_of_up(&[&sandbox, "key=sandbox", "region=south"]);
        assert!(said.contains("has version 1 of the layout"), "{said}");
        shop.write("dir/cluster.toml", file().replace("version = 2\n", "version = 1\n"));
        assert_eq!(pay(&shop.up(&[]), &paid[..4]), paid);
    }
}

#[test]
fn a_call_is_withheld_from_another_account_and_the_operator_is_told_what_to_do() {
    let (shop, bank) = (Shop::new(), Bank::open());
    let url = format!("url={}", bank.url);
    assert_eq!(Client(shop.up(&[&url, "key=first"]).address).attempt("POST /pay/lost").0, 504);
    assert!(bank.has_seen("/charges/lost", "first"));

    let cluster = shop.up(&[&url, "key=second"]);
    assert_eq!(pay(&cluster, "new"), "second west");
    assert_eq!(Client(cluster.address).attempt("POST /pay/lost").0, 504);
    assert!(!bank.has_seen("/charges/lost", "second"));
    let (status, listing) = (refusal(shop.becalm("status dir")), shop.becalm("workflows dir"));
    let pin = &status.split_once("replaces=").expect(&status).1[..16];
    assert!(String::from_utf8_lossy(&listing.stderr).contains(pin));
    drop(cluster);

    let cluster = shop.up(&[&format!("key=account=shop address={} key=second replaces={pin}", bank.url)]);
    assert_eq!(pay(&cluster, "lost"), "second west");
}

#[test]
fn a_node_checks_its_settings_and_remembers_which_address_a_bare_key_is_for() {
    let (shop, bank) = (Shop::new(), Bank::open());
    let nodes = std::mem::take(&mut shop.up(&[&format!("url={}", bank.url), "key=old"]).nodes);
    let node = || {
        let mut argv = nodes[0]["argv"].as_array().unwrap().iter().map(|word| Path::new(word.as_str().unwrap()));
        let mut command = Command::new(argv.next().unwrap());
        command.args(argv).stderr(std::process::Stdio::piped());
        command
    };
    shop.write("dir/secrets/key", "a\u{200b}");
    assert!(refusal(node().output().unwrap()).contains("setting `key` has the character U+200B"));

    shop.write("dir/secrets/key", "of-another-provider");
    let mut process = node().spawn().unwrap();
    let status = refusal(shop.becalm("status dir --wait 5"));
    process.kill().unwrap();
    let log = refusal(process.wait_with_output().unwrap());
    assert!(status.contains("has changed without its address") && log.contains("`key` or"), "{status}{log}");

    let cluster = shop.up(&[]);
    assert_eq!(Client(cluster.address).attempt("POST /pay/new").0, 504);
    assert!(!bank.has_seen("/charges/new", "of-another-provider"));
}

#[test]
fn an_unmarked_setting_before_once_is_not_built_and_its_mark_may_be_added_to_a_program_with_data() {
    let folder = tempfile::tempdir().unwrap();
    for (name, mark) in [("old.calm", ""), ("new.calm", r#"ordered "it changes only at night""#)] {
        let text = format!(
            r#"setting price: Int = 1 {mark}
            role Till by id: Text, replicas 3
            state sales at Till: Set<Int>
            request sell(id: Text) = POST "/{{id}}"
            sell |> merge price into sales[id] |> reply 1"#
        );
        std::fs::write(folder.path().join(name), text).unwrap();
    }
    let becalm = |words: &str| {
        let mut command = std::process::Command::new(env!("CARGO_BIN_EXE_becalm"));
        let output = command.args(words.split(' ')).current_dir(&folder).output().unwrap();
        (output.status.success(), crate::fleet::printed(&output))
    };
    for (has_passed, said) in ["check old.calm", "build old.calm"].map(becalm) {
        assert!(!has_passed && said.contains("a second fact"), "{said}");
    }
    let (has_passed, said) = becalm("check new.calm --against old.calm");
    assert!(has_passed, "{said}");
    assert!(becalm("explain new.calm").1.contains("it changes only at night"));
}
