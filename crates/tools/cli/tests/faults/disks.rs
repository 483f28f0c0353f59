//! Faults that need the store, or a disk in trouble. Nodes get the least memory that they accept, so that they
//! checkpoint within seconds, and `disk.c` stands between them and the system.

use std::fs;
use std::io::{Read, Write};
use std::net::{TcpListener, TcpStream};
use std::os::unix::fs::{FileExt, PermissionsExt};
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering::SeqCst};
use std::thread::{self, sleep};
use std::time::{Duration, Instant};

use serde_json::{Value, json};

use super::*;

const TIMEOUT: Duration = Duration::from_secs(120);
/// Enough to make the replicas of carts and of items checkpoint. Those of checkouts need traffic.
const STORED: &str = "--carts 20000 --items 10000";
const CHECKOUT: &str = r#"POST /carts/begun/checkouts {"id": "one", "payment_method": "card"}"#;

#[test]
fn all_are_killed_twice_and_serve_from_their_stores() {
    check_stored(12, "kill:all@3+1,kill:all@8+1");
}

#[test]
fn nodes_come_back_with_old_corrupt_and_empty_stores() {
    let harms = "old-disk:cart.0@4+2,corrupt-disk:checkout.0@4+2,empty-disk:stock.0@4+2";
    check_stored(16, &format!("{harms},kill:cart.1/checkout.1/stock.1@12+2"));
}

/// Every replica must have a store, and every role must have been served from one.
fn check_stored(seconds: u32, faults: &str) {
    let provider = provider();
    let shop = Shop::on_troubled_disk(&provider.url());
    shop.until(CHECKOUT, 200);
    shop.fill(STORED);
    eventually("a checkpoint on every replica", || {
        shop.run(&provider, 4, "--traffic shared --mix 10:50:0:40:0:0 --rate 2000 --outside-fault overload");
        fs::remove_dir_all(shop.folder.path().join("history")).unwrap();
        shop.replicas().iter().all(|node| metric(node, "store_checkpoints_total") > 0)
    });
    shop.run(&provider, seconds, &format!("{RACING} --faults {faults}"));
    // Only a stored answer can still say that this cart was empty.
    shop.until(&add("begun", "late"), 200);
    assert_eq!(shop.until(CHECKOUT, 200)["reason"], "empty_cart");
    for replicas in shop.replicas().chunks(3) {
        assert!(replicas.iter().any(|node| metric(node, "store_hits_total") > 0), "no store was read: {replicas:?}");
    }
}

#[test]
fn the_disk_runs_low_and_fills_up_under_load() {
    let provider = provider();
    let shop = Shop::on_troubled_disk(&provider.url());
    shop.fill(STORED);
    let report = thread::scope(|scope| {
        scope.spawn(|| {
            // The traffic has begun when a node has logged more than the fill gave it.
            let (node, seconds) = (&shop.replicas()[0], |count| sleep(Duration::from_secs(count)));
            let filled = metric(node, "log_batches_total");
            eventually("traffic", || metric(node, "log_batches_total") > filled + 100);
            for trouble in ["full", "low"] {
                seconds(2);
                shop.suffer(trouble, || seconds(3));
            }
        });
        shop.run(&provider, 16, &format!("{RACING} --outside-fault full-disk"))
    });
    assert!(report.timeline.iter().any(|second| second.counts.refused > 0), "nothing was refused");
    for node in shop.replicas() {
        assert!(metric(&node, "disk_waits_for_space_total") > 0, "{} never found the disk full", node["name"]);
        assert_eq!(["disk_failed", "disk_damaged"].map(|name| metric(&node, name)), [0, 0]);
    }
}

#[test]
fn a_nearly_full_disk_refuses_new_writes_serves_reads_finishes_what_has_begun_and_resumes() {
    let (url, calls, answers) = reluctant_provider();
    let shop = Shop::on_troubled_disk(&url);
    shop.until(r#"PUT /items/tea {"price_cents": 5, "version": 1}"#, 200);
    shop.until(r#"POST /items/tea/restocks {"id": "first", "qty": 9}"#, 200);
    ["begun", "open"].iter().for_each(|cart| _ = shop.until(&add(cart, "before"), 200));
    eventually("a call", || shop.attempt(CHECKOUT).0 == 504 && calls.load(SeqCst) > 0);

    let restock = r#"POST /items/tea/restocks {"id": "second", "qty": 100}"#;
    shop.suffer("low", || {
        shop.replicas().iter().for_each(|node| eventually("low space", || metric(node, "disk_low") == 1));
        for news in [add("other", "any"), restock.replace("tea", "other"), CHECKOUT.replace("begun", "other")] {
            shop.until(&news, 503);
        }
        for refused in [&add("open", "refused"), restock, &CHECKOUT.replace("begun", "open")] {
            assert_eq!(shop.attempt(refused).0, 503, "{refused}");
        }
        assert_eq!(shop.until("GET /carts/open", 200)["lines"].as_array().unwrap().len(), 1);
        answers.store(true, SeqCst);
        eventually("the order", || shop.until("GET /carts/begun", 200)["state"] == "sealed");
        assert_eq!(shop.until("GET /items/tea", 200)["available"], 8);
    });

    assert_eq!(shop.until(CHECKOUT, 200)["status"], "confirmed");
    shop.until(&add("open", "after"), 200);
    shop.until(restock, 200);
    let lines = shop.until("GET /carts/open", 200)["lines"].take();
    assert_eq!(Vec::from_iter(lines.as_array().unwrap().iter().map(|line| &line["id"])), ["after", "before"]);
    assert_eq!(shop.until("GET /items/tea", 200)["available"], 108);
}

#[test]
fn nothing_is_acknowledged_while_syncs_hang_or_after_one_has_failed() {
    let shop = Shop::on_troubled_disk("http://127.0.0.1:1");
    let assert_unsaved = |id| assert!(matches!(shop.attempt(&add("cart", id)).0, 503 | 504), "{id} was acknowledged");
    shop.until(&add("cart", "first"), 200);
    shop.suffer("hung", || assert_unsaved("hung"));
    shop.until(&add("cart", "hung"), 200);

    shop.suffer("broken", || {
        for node in &shop.replicas()[..3] {
            eventually("the failure", || (assert_unsaved("broken"), metric(node, "disk_failed") == 1).1);
        }
    });
    assert_unsaved("mended");
}

#[test]
fn a_leader_with_a_slow_disk_gives_way_and_says_so() {
    let provider = provider();
    let shop = Shop::on_troubled_disk(&provider.url());
    shop.fill("--carts 5000");
    let slow = shop.replicas().into_iter().find(|node| node["name"] == "checkout-1").unwrap();
    shop.suffer("slow", || {
        shop.run(&provider, 5, &format!("{RACING} --outside-fault slow-disk"));
        eventually("it to give way", || ["disk_slow", "leader"].map(|name| metric(&slow, name)) == [1, 0]);
    });
    eventually("its recovery", || metric(&slow, "disk_slow") == 0);
}

/// A node that went on would drop from its cache what is not yet in its store.
#[test]
fn a_checkpoint_that_hangs_holds_back_the_next_and_then_new_writes() {
    let shop = Shop::on_troubled_disk("http://127.0.0.1:1");
    shop.until(&add("early", "line"), 200);
    let (carts, gateway) = (&shop.replicas()[..3], shop.gateway());
    thread::scope(|scope| {
        shop.suffer("stuck", || {
            scope.spawn(|| shop.fill("--carts 40000 --items 10"));
            eventually("refusals", || {
                let begun = carts.iter().map(|node| metric(node, "checkpoints_total")).max().unwrap();
                assert!(begun <= 1, "a second checkpoint has begun");
                begun == 1 && metric(&gateway, "refused_total") > 1000
            });
        })
    });
    assert_eq!(shop.until("GET /carts/early", 200)["lines"][0]["id"], "line");
}

#[test]
fn a_node_that_is_told_it_was_restored_forgets_its_anchor() {
    let shop = Shop::on_troubled_disk("http://127.0.0.1:1");
    shop.until(&add("cart", "line"), 200);
    let node = &shop.replicas()[0];
    eventually("a batch to be synced", || metric(node, "ready") == 1);
    faults::kill_all(&Cluster::read(&shop.cluster_file()).unwrap());
    eventually("its end", || metric_if_up(node, "ready").is_none());
    let argv: Vec<String> = serde_json::from_value(node["argv"].clone()).unwrap();
    let finds_anchor = || {
        let mut opened = None;
        // The process before may not have let go of the folder yet.
        eventually("a start", || {
            let mut child = Command::new(&argv[0]).args(&argv[1..]).stderr(Stdio::piped()).spawn().unwrap();
            let mut lines = BufReader::new(child.stderr.take().unwrap()).lines().map_while(Result::ok);
            opened = lines.find(|line| line.contains("opened the data folder"));
            _ = (child.kill(), child.wait());
            opened.is_some()
        });
        opened.unwrap().contains("Anchor {")
    };
    assert!(finds_anchor());
    let prepare: Vec<String> = serde_json::from_value(node["prepare"].clone()).unwrap();
    assert!(Command::new(&prepare[0]).args(&prepare[1..]).arg("--restored").output().unwrap().status.success());
    assert!(!finds_anchor());
}

#[test]
fn scrubbing_finds_rot_in_an_idle_replica_which_then_catches_up() {
    let shop = Shop::on_troubled_disk("http://127.0.0.1:1");
    shop.until(&add("early", "line"), 200);
    shop.fill(STORED);
    let (rotten, other) = (&shop.replicas()[0], &shop.replicas()[1]);
    eventually("a checkpoint", || metric(rotten, "store_checkpoints_total") > 0);
    let data = Path::new(rotten["data"].as_str().unwrap());
    // Compaction may replace the tables, so they are harmed until that tells. No request reads this far into one.
    eventually("the damage to show", || {
        for table in fs::read_dir(data.join("store/tables")).into_iter().flatten().flatten() {
            let Ok(file) = fs::File::options().write(true).open(table.path()) else { continue };
            _ = file.write_all_at(b"rot", file.metadata().unwrap().len().saturating_sub(100));
        }
        sleep(Duration::from_secs(1));
        metric_if_up(rotten, "disk_damaged") == Some(1) || data.join("damaged").exists()
    });
    eventually("it to catch up", || metric_if_up(rotten, "ready") == Some(1));
    assert_eq!([rotten, other].map(|node| metric(node, "disk_damaged")), [1, 0]);
    assert_eq!(shop.until("GET /carts/early", 200)["lines"][0]["id"], "line");
    assert_private(data);
    assert_private(&shop.folder.path().join("anchors").join(rotten["name"].as_str().unwrap()));
}

fn assert_private(path: &Path) {
    // A file of the store may go while this looks.
    let Ok(metadata) = fs::metadata(path) else { return assert!(path.iter().any(|part| part == "store"), "{path:?}") };
    assert_eq!(metadata.permissions().mode() & 0o077, 0, "others can use {path:?}");
    fs::read_dir(path).into_iter().flatten().for_each(|entry| assert_private(&entry.unwrap().path()));
}

impl Shop {
    fn on_troubled_disk(provider: &str) -> Shop {
        Shop::up_with(provider, "16MiB", |command, folder| {
            let (source, library) =
                (concat!(env!("CARGO_MANIFEST_DIR"), "/tests/faults/disk.c"), folder.join("disk.so"));
            let built = Command::new("cc").args(["-shared", "-fPIC", source, "-ldl", "-o"]).arg(&library).status();
            assert!(built.expect("a C compiler is installed").success());
            command.env("LD_PRELOAD", library).env("DISK_TROUBLE", folder);
        })
    }

    fn suffer(&self, trouble: &str, meanwhile: impl FnOnce()) {
        fs::write(self.folder.path().join(trouble), "").unwrap();
        // It must end after a failed check too, or other threads of the test would wait for ever.
        let outcome = catch_unwind(AssertUnwindSafe(meanwhile));
        fs::remove_file(self.folder.path().join(trouble)).unwrap();
        outcome.unwrap_or_else(|panic| resume_unwind(panic));
    }

    fn nodes(&self) -> Vec<Value> {
        let mut listing: Value = serde_json::from_slice(&fs::read(self.cluster_file()).unwrap()).unwrap();
        serde_json::from_value(listing["nodes"].take()).unwrap()
    }

    fn gateway(&self) -> Value {
        self.nodes().into_iter().find(|node| node["http"].is_string()).unwrap()
    }

    /// By role, so those of carts come first.
    fn replicas(&self) -> Vec<Value> {
        let mut replicas: Vec<_> = self.nodes().into_iter().filter(|node| node["data"].is_string()).collect();
        replicas.sort_by_key(|node| node["role"].to_string());
        replicas
    }

    /// One attempt at `METHOD TARGET [BODY]`, always at the same gateway.
    fn attempt(&self, request: &str) -> (u16, Value) {
        let (status, body) = exchange(&self.gateway()["http"], "token", request).expect("the gateway answers");
        (status, serde_json::from_str(&body).unwrap())
    }

    #[track_caller]
    fn until(&self, request: &str, wanted: u16) -> Value {
        let mut answer = (0, Value::Null);
        eventually(&format!("{wanted} for {request}"), || {
            answer = self.attempt(request);
            answer.0 == wanted
        });
        answer.1
    }
}

fn add(cart: &str, id: &str) -> String {
    format!("POST /carts/{cart}/lines {}", json!({ "id": id, "sku": "tea", "qty": 1 }))
}

/// It counts its calls, and fails them until it is told to answer.
fn reluctant_provider() -> (String, Arc<AtomicUsize>, Arc<AtomicBool>) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let (calls, answers) = (Arc::<AtomicUsize>::default(), Arc::<AtomicBool>::default());
    let handles = (format!("http://{}", listener.local_addr().unwrap()), calls.clone(), answers.clone());
    thread::spawn(move || {
        for mut stream in listener.incoming().flatten() {
            _ = stream.read(&mut [0; 4096]);
            calls.fetch_add(1, SeqCst);
            let (status, body) =
                (if answers.load(SeqCst) { 200 } else { 500 }, r#"{"id":"pi_1","status":"succeeded"}"#);
            let head = format!("HTTP/1.1 {status} X\r\nConnection: close\r\nContent-Length: {}", body.len());
            _ = write!(stream, "{head}\r\n\r\n{body}");
            _ = stream.read_to_end(&mut Vec::new());
        }
    });
    handles
}

#[track_caller]
fn metric(node: &Value, name: &str) -> u64 {
    let mut value = None;
    eventually(&format!("{name} of {}", node["name"]), || {
        value = metric_if_up(node, name);
        value.is_some()
    });
    value.unwrap()
}

fn metric_if_up(node: &Value, name: &str) -> Option<u64> {
    let cluster = becalm_cluster::Cluster::load(node["argv"][2].as_str().unwrap().as_ref()).unwrap();
    let token = cluster.load_secrets().unwrap().admin_key.metrics_token();
    let (_, text) = exchange(&node["admin"], &token, "GET /metrics")?;
    text.lines().find_map(|line| line.strip_prefix(&format!("becalm_{name} "))?.parse().ok())
}

fn exchange(url: &Value, token: &str, request: &str) -> Option<(u16, String)> {
    let (mut words, address) = (request.splitn(3, ' '), url.as_str()?.strip_prefix("http://")?);
    let [method, target, body] = [(); 3].map(|()| words.next().unwrap_or_default());
    let head = format!(
        "Host: {address}\r\nConnection: close\r\nAuthorization: Bearer {token}\r\nContent-Type: application/json"
    );
    let (mut stream, mut response) = (TcpStream::connect(address).ok()?, String::new());
    let request = format!("{method} {target} HTTP/1.1\r\n{head}\r\nContent-Length: {}\r\n\r\n{body}", body.len());
    stream.write_all(request.as_bytes()).and_then(|()| stream.read_to_string(&mut response)).ok()?;
    let (head, body) = response.split_once("\r\n\r\n")?;
    Some((head.split(' ').nth(1)?.parse().ok()?, body.into()))
}

#[track_caller]
fn eventually(what: &str, mut done: impl FnMut() -> bool) {
    let began = Instant::now();
    while !done() {
        assert!(began.elapsed() < TIMEOUT, "still waiting for {what}");
        sleep(Duration::from_millis(50));
    }
}
