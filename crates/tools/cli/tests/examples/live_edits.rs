//! Quillmart is edited under load with `becalm upgrade`, and taken back with `becalm rollback`.

use std::collections::{BTreeMap, BTreeSet};
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use serde_json::{Value, json};

use crate::client::{Client, TOKEN};
use crate::cluster::Cluster;
use crate::fleet::{Fleet, MACHINES, MAIL_KEY, printed};
use crate::operations::wait_for;

const QUILLMART: &str = include_str!("../../../../../examples/quillmart/quillmart.calm");

/// A note on each line, coupons, refunds through a service that is declared before the first one, an index of each
/// customer's orders, a rule, a higher limit, a new name, and an answer for a status that the provider was not known to give.
const FIRST: &[(&str, &str)] = &[
    ("qty: Int(1..999) }", "qty: Int(1..999), note?: Text(1..200) }"),
    ("qty: Int(1..999)) =", "qty: Int(1..999), note: Option<Text(1..200)>) ="),
    ("merge { id, sku, qty }", "merge { id, sku, qty, note }"),
    ("removed: line.id in so_far.removed }", "removed: line.id in so_far.removed, note: line.note }"),
    ("limit 1024", "limit 2048"),
    ("request checkout(", "request purchase was checkout("),
    ("sealed_cart = checkout", "sealed_cart = purchase"),
    ("seen: Option<Set<Id>>)\n", "seen: Option<Set<Id>>, customer: Option<Id>)\n"),
    ("  |> reply order", "  |> merge cart into orders[who] for who in customer\n  |> reply order"),
    (
        "  answer 402",
        "  answer 404 declined: { error: { type: Text } } when in doubt counts \"it knows no such card\"\n  answer 402",
    ),
    (
        "// ---- Carts",
        r#"state percent_off at Stock: Max<Int>
           state orders at Cart: Set<Id>
           state listed at Stock: Flag
           watch price[sku] as latest |> each it in latest |> merge true into listed[sku]
           request is_listed(sku: Id) = GET "/listed/{sku}"
           is_listed |> read listed[sku] as it |> reply so far it
           request set_coupon(code: Id, percent: Int(1..90)) = PUT "/coupons/{code}" bearer admin_token
           set_coupon |> merge percent into percent_off[code] |> reply {}
           request history(customer: Id) = GET "/customers/{customer}"
           history |> read orders[customer] as carts |> reply so far carts
           service give_back(charge: Text) = POST "{payments_url}/v1/refunds" {
             bearer payments_key form { charge } retry for 23 hours answer 200 done: { id: Text }
           }
           request refund(cart: Id, charge: Text) = POST "/carts/{cart}/refunds" bearer admin_token
           refund |> once charge at Checkout[cart] |> call give_back(charge) as done |> reply done"#,
    ),
];

/// The index, the refunds and the rule's target are at a role of their own.
const NEW_ROLE: &[(&str, &str)] = &[
    ("state orders at Cart", "role Customer by customer: Id, replicas 3\nstate orders at Customer"),
    ("listed at Stock", "listed at Customer"),
    ("once charge at Checkout", "once charge at Customer"),
];

/// Checkout takes a coupon.
const SECOND: &[(&str, &str)] = &[
    ("customer: Option<Id>)\n", "customer: Option<Id>, coupon: Option<Id>)\n"),
    (
        "  |> let total_cents = sum(",
        "  |> read percent_off[coupon ?? cart] as off ordered \"a new coupon may be missed\"\n  |> let total_cents = (100 - (off ?? 0)) * sum(",
    ),
    ("for cents in line.price_cents])", "for cents in line.price_cents]) / 100"),
];

pub fn edited(text: &str, edits: &[(&str, &str)]) -> String {
    edits.iter().fold(text.to_owned(), |text, (old, new)| {
        assert!(text.contains(old), "there is no `{old}`");
        text.replacen(old, new, 1)
    })
}

/// The bodies that were sent under each idempotency key.
type Ledger = Arc<Mutex<BTreeMap<String, BTreeSet<String>>>>;

fn provider() -> (String, Ledger) {
    let (listener, ledger) = (TcpListener::bind("127.0.0.1:0").unwrap(), Ledger::default());
    let (url, shared) = (format!("http://{}", listener.local_addr().unwrap()), ledger.clone());
    std::thread::spawn(move || listener.incoming().flatten().for_each(|stream| _ = respond(&stream, &shared)));
    (url, ledger)
}

fn respond(mut stream: &TcpStream, ledger: &Ledger) -> Option<()> {
    stream.set_read_timeout(Some(Duration::from_secs(1))).ok()?;
    let mut reader = BufReader::new(stream);
    let head: Vec<_> = reader.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty()).collect();
    let header = |name: &str| head.iter().find_map(|line| line.strip_prefix(name));
    let mut body = vec![0; header("content-length: ")?.parse().ok()?];
    reader.read_exact(&mut body).ok()?;
    let (key, body) = (header("idempotency-key: ")?, String::from_utf8(body).ok()?);
    let (status, answer) = match () {
        () if header("authorization: ") != Some(&format!("Bearer {MAIL_KEY}")) => (401, json!({})),
        () if body.contains("pm_unknown") => (404, json!({"error": {"type": "missing"}})),
        () => {
            ledger.lock().unwrap().entry(key.into()).or_default().insert(body);
            (200, json!({"id": key, "status": "succeeded"}))
        }
    };
    let answer = answer.to_string();
    write!(stream, "HTTP/1.1 {status} \r\nconnection: close\r\ncontent-length: {}\r\n\r\n{answer}", answer.len()).ok()
}

/// Sends a request to every gateway, and again until some answer is definite. All definite answers must be the same.
fn everywhere(fleet: &Fleet, request: &str) -> Value {
    let began = Instant::now();
    loop {
        let answers = MACHINES.map(|machine| fleet.client(machine).attempt(request));
        let definite = Vec::from_iter(answers.iter().filter(|(status, _)| !matches!(status, 503 | 504)));
        if let Some((_, body)) = definite.first() {
            assert!(definite.iter().all(|it| it.0 == 200 && it.1 == *body), "{request}: {answers:?}");
            return body.clone();
        }
        assert!(began.elapsed() < Duration::from_secs(60), "{request}: {answers:?}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

/// Buys one cart after another, and gives each with its order. It tries a line with a note whether or not that is served.
fn shop(fleet: &Fleet, shopper: usize, is_over: &AtomicBool) -> Vec<(String, Value)> {
    let buy = |number: usize| {
        let cart = format!("c{shopper}-{number}");
        everywhere(fleet, &format!(r#"POST /carts/{cart}/lines {{"id": "a", "sku": "pen", "qty": 1}}"#));
        let noted = format!(r#"POST /carts/{cart}/lines {{"id": "b", "sku": "pen", "qty": 1, "note": "gift"}}"#);
        let statuses = MACHINES.map(|machine| fleet.client(machine).attempt(&noted).0);
        assert!(statuses.iter().all(|it| [200, 503, 504].contains(it)), "{statuses:?}");
        let checkout = |id: usize| format!(r#"POST /carts/{cart}/checkouts {{"id": "k{id}", "payment_method": "pm"}}"#);
        let order = (0..20).map(|id| everywhere(fleet, &checkout(id))).find(|it| it["status"] == "confirmed").unwrap();
        let lines = order["lines"].as_array().unwrap().len();
        assert!(
            if lines == 2 { statuses != [503; 3] } else { lines == 1 && !statuses.contains(&200) },
            "{statuses:?} {order}"
        );
        (cart, order)
    };
    (0..).take_while(|_| !is_over.load(Ordering::Relaxed)).map(buy).collect()
}

/// Runs `upgrade` or `rollback`. Each restart runs `first`, and then stops and starts the machine's nodes.
pub fn roll(fleet: &Fleet, words: &str, first: &str) -> (bool, String) {
    let becalm = env!("CARGO_BIN_EXE_becalm");
    let restart = format!(
        r#"m=m${{BECALM_ADDRESS##*.}}; {first}
        "{becalm}" stop --dir $m && "{becalm}" start "$BECALM_CLUSTER" --machine $BECALM_MACHINE --bin "$BECALM_BIN" --dir $m"#
    );
    let mut command = Command::new(becalm);
    command.env("BECALM_CACHE", Path::new(env!("CARGO_TARGET_TMPDIR")).join("cache")).env("KEY", MAIL_KEY);
    let output = command
        .args(words.split(' '))
        .args(["--restart", &restart, "--wait", "90"])
        .current_dir(&fleet.dir)
        .output()
        .unwrap();
    (output.status.success(), printed(&output))
}

struct EndsTheLoad<'a>(&'a AtomicBool);

impl Drop for EndsTheLoad<'_> {
    fn drop(&mut self) {
        self.0.store(true, Ordering::Relaxed);
    }
}

#[test]
fn quillmart_is_edited_twice_under_load_and_rolled_back_and_every_request_takes_effect_once() {
    edit_under_load("--nodes gateway=3", &NEW_ROLE[..2]);
}

#[test]
fn quillmart_is_edited_and_rolled_back_under_load_on_fronts_that_have_all_roles() {
    edit_under_load("--nodes cart+checkout+stock=3 --groups 3 --fronts", NEW_ROLE);
}

/// The paths of an earlier release's compiler and of its Quillmart, which `verify/upgrade/edit` gives.
struct OldRelease {
    compiler: String,
    program: String,
}

impl OldRelease {
    fn sends_another_body(&self) -> bool {
        let form = QUILLMART.lines().find(|line| line.starts_with("  form {")).unwrap();
        !std::fs::read_to_string(&self.program).unwrap().contains(form)
    }

    fn from_environment() -> Option<Self> {
        let variable = |name| std::env::var(name).ok();
        Some(OldRelease {
            compiler: variable("BECALM_OLD_COMPILER")?,
            program: variable("BECALM_OLD_PROGRAM").unwrap(),
        })
    }
}

/// Plans and starts the cluster afresh.
fn launch_with(OldRelease { compiler, program }: &OldRelease, fleet: &Fleet, url: &str) {
    let run = |words: String| {
        let output = Command::new(compiler)
            .args(words.split(' '))
            .current_dir(&fleet.dir)
            .env("KEY", MAIL_KEY)
            .output()
            .unwrap();
        assert!(output.status.success(), "{words}: {}", printed(&output));
    };
    for entry in fleet.dir.path().read_dir().unwrap().map(Result::unwrap) {
        if !["machines", "token", "program.calm"].iter().any(|kept| entry.file_name() == *kept) {
            std::fs::remove_file(entry.path()).or_else(|_| std::fs::remove_dir_all(entry.path())).unwrap();
        }
    }
    run(format!(
        "cluster {program} --machines machines --nodes gateway=3 --memory 128MiB --first-port 16500 --http-port {} \
         --set payments_url={url} --set-file admin_token=token --set-env payments_key=KEY",
        fleet.client(1).0.port()
    ));
    run("certs .".into());
    run(format!("build {program} --dir first"));
    for machine in MACHINES {
        let place = format!("--machine {} --dir m{machine}", fleet.address(machine));
        run(format!("prepare . {place}"));
        run(format!("start . {place} --bin first/bin"));
    }
    run("init .".into());
    run("status . --wait 60".into());
    std::os::unix::fs::symlink("built/bin", fleet.path("bin")).unwrap();
}

/// Stocks the shop and buys some carts. It judges no headers, since those of the first release were not today's.
fn fill(fleet: &Fleet) -> Vec<(String, Value)> {
    let send = |request: &str| -> Value {
        let response = wait_for(|| fleet.client(1).exchange(request).ok().filter(|it| it.starts_with("HTTP/1.1 200")));
        serde_json::from_str(response.split_once("\r\n\r\n").unwrap().1).unwrap()
    };
    send(r#"PUT /items/pen {"price_cents": 100, "version": 1}"#);
    send(r#"POST /items/pen/restocks {"id": "r", "qty": 100000000}"#);
    send(r#"POST /carts/stuck/lines {"id": "a", "sku": "pen", "qty": 1}"#);
    let buy = |cart: String| {
        send(&format!(r#"POST /carts/{cart}/lines {{"id": "a", "sku": "pen", "qty": 1}}"#));
        let checkout = |id: usize| format!(r#"POST /carts/{cart}/checkouts {{"id": "k{id}", "payment_method": "pm"}}"#);
        let order = (0..20).map(|id| send(&checkout(id))).find(|it| it["status"] == "confirmed").unwrap();
        (cart, order)
    };
    (0..20).map(|number| buy(format!("early-{number}"))).collect()
}

/// `more` is a part of the first edit.
fn edit_under_load(nodes: &str, more: &[(&str, &str)]) {
    let ((url, ledger), is_over) = (provider(), AtomicBool::new(false));
    let fleet = &Fleet::plan_quillmart_with(&url, nodes);
    // Roles could not share nodes in the first release.
    let old_release = OldRelease::from_environment().filter(|_| !nodes.contains('+'));
    match &old_release {
        Some(release) => launch_with(release, fleet, &url),
        None => fleet.launch(),
    }
    let early_orders = fill(fleet);
    let stuck = r#"POST /carts/stuck/checkouts {"id": "k", "payment_method": "pm_unknown"}"#;
    let said = wait_for(|| {
        Some(fleet.client(1).exchange(stuck).unwrap_or_default()).filter(|it| !it.starts_with("HTTP/1.1 503"))
    });
    assert!(said.is_empty() || said.starts_with("HTTP/1.1 504"), "{said}");
    if let Some(OldRelease { program, .. }) = &old_release {
        fleet.ok(&format!("build program.calm --dir built --keep {program} --accept-expiry"));
        MACHINES.into_iter().for_each(|machine| fleet.stop(machine));
        // The first release could not set this, and `resolve` would wait five minutes.
        let cluster = std::fs::read_to_string(fleet.path("cluster.toml")).unwrap();
        std::fs::write(fleet.path("cluster.toml"), format!("quiet_seconds = 1\n{cluster}")).unwrap();
        fleet.start_all();
        fleet.ok("status . --ready --wait 60");
    }
    let after_first_edit = || {
        if old_release.as_ref().is_some_and(OldRelease::sends_another_body) {
            resolve_the_call_of_an_old_release(fleet, stuck);
        }
    };
    let orders = std::thread::scope(|scope| {
        let (is_over, load) = (&is_over, EndsTheLoad(&is_over));
        let shoppers = Vec::from_iter((0..8).map(|shopper| scope.spawn(move || shop(fleet, shopper, is_over))));
        let discounted =
            edit_twice_and_roll_back(fleet, edited(&edited(QUILLMART, FIRST), more), stuck, after_first_edit);
        drop(load);
        Vec::from_iter(shoppers.into_iter().flat_map(|it| it.join().unwrap()).chain([discounted]).chain(early_orders))
    });
    let ledger = ledger.lock().unwrap().clone();
    assert_eq!(ledger.len(), orders.len() + 1, "one charge for each order, and one refund");
    for (cart, order) in &orders {
        let bodies = Vec::from_iter(&ledger[order["charge_id"].as_str().unwrap()]);
        assert!(
            matches!(bodies[..], [body] if body.starts_with(&format!("amount={}&", order["total_cents"]))),
            "{bodies:?}"
        );
        assert_eq!(fleet.client(1).ok(&format!("GET /carts/{cart}"))["order"], *order);
    }
    let sold: usize = orders.iter().map(|(_, order)| order["lines"].as_array().unwrap().len()).sum();
    fleet.client(1).eventually("GET /items/pen", json!({"price_cents": 100, "available": 100_000_000 - sold}));
    println!("{} orders of {sold} lines", orders.len());
}

/// That release's call has another body, so the edit's new answer must not have ended it.
fn resolve_the_call_of_an_old_release(fleet: &Fleet, stuck: &str) {
    fleet.client(1).assert_waits(stuck);
    let key = wait_for(|| {
        let mut calls = fleet.workflows().into_iter().map(|it| it["stuck_call"].clone());
        calls.find(|it| it.to_string().contains("pm_unknown"))?["idempotency_key"].as_str().map(str::to_owned)
    });
    fleet.resolves(&format!(r#"resolve . {key} --status 402 --body {{"error":{{"type":"card_error"}}}}"#));
}

/// Gives the one cart that it has bought, with its order.
fn edit_twice_and_roll_back(
    fleet: &Fleet,
    first: String,
    stuck: &str,
    after_first_edit: impl FnOnce(),
) -> (String, Value) {
    let client = fleet.client(1);
    let write = |text: &str| std::fs::write(fleet.path("edited"), text).unwrap();
    let succeeds = |(is_done, said): (bool, String)| assert!(is_done, "{said}");

    write(&first.replace("note?: Text(1..200)", "note: Option<Text(1..200)>"));
    let (is_done, said) = roll(fleet, "upgrade . edited", "");
    assert!(!is_done && said.contains("write `note?: T` as the last field"), "{said}");
    write(&first);
    // The second pass is interrupted with its second machine killed.
    let (is_done, said) =
        roll(fleet, "upgrade . edited", "echo >> count; if [ $(wc -l < count) = 5 ]; then exit 1; fi");
    assert!(!is_done && said.contains("also ends the calls in flight") && said.contains("run this again"), "{said}");
    fleet.stop(2);
    std::thread::sleep(Duration::from_secs(3));
    succeeds(roll(fleet, "upgrade . edited", ""));
    after_first_edit();
    assert_eq!(client.ok(stuck)["reason"], "payment_declined");
    client.eventually("GET /listed/pen", json!(true));
    client.ok(r#"PUT /coupons/half {"percent": 50}"#);

    let served = || std::fs::read_to_string(fleet.path("cluster.toml")).unwrap().lines().next().unwrap().to_owned();
    let before = served();
    write(&edited(&first, &[("payments_url: Text", "payments_url: Text(1..9)")]));
    let (is_done, said) = roll(fleet, "upgrade . edited", "");
    assert!(!is_done && said.contains("`payments_url` in the cluster file does not suit"), "{said}");
    write(&edited(&first, SECOND));
    assert!(!roll(fleet, "upgrade . edited", "exit 1").0);
    succeeds(roll(fleet, "rollback .", ""));
    assert_eq!(served(), before, "a rollback of an upgrade that got nowhere must not undo the one before it");
    succeeds(roll(fleet, "upgrade . edited", ""));
    client.ok(r#"POST /carts/last/lines {"id": "a", "sku": "pen", "qty": 1, "note": "wrap it"}"#);
    assert_eq!(client.ok("GET /carts/last")["lines"][0]["note"], "wrap it");
    let checkout =
        r#"POST /carts/last/checkouts {"id": "k", "payment_method": "pm", "customer": "ann", "coupon": "half"}"#;
    let order = everywhere(fleet, checkout);
    assert_eq!(order["total_cents"], 50);

    succeeds(roll(fleet, "rollback .", ""));
    assert_eq!(client.attempt(checkout).0, 503);
    assert_eq!(client.ok(&checkout.replace(r#", "coupon": "half""#, "")), order);
    assert_eq!(client.ok("GET /customers/ann"), json!(["last"]));
    everywhere(fleet, &format!(r#"POST /carts/last/refunds {{"charge": {}}}"#, order["charge_id"]));

    fleet.stop(3);
    let said = printed(&fleet.start(3));
    assert!(said.contains("stopped at once"), "the first build lacks the version that is served: {said}");
    ("last".into(), order)
}

#[test]
fn an_operator_can_resolve_a_call_with_a_response_that_fits_a_later_answer() {
    let fleet = Fleet::plan_quillmart("http://127.0.0.1:1");
    fleet.launch();
    everywhere(&fleet, r#"PUT /items/pen {"price_cents": 100, "version": 1}"#);
    everywhere(&fleet, r#"POST /items/pen/restocks {"id": "r", "qty": 1}"#);
    everywhere(&fleet, r#"POST /carts/c/lines {"id": "a", "sku": "pen", "qty": 1}"#);
    let checkout = r#"POST /carts/c/checkouts {"id": "k", "payment_method": "pm"}"#;
    fleet.client(1).assert_waits(checkout);
    let key = wait_for(|| fleet.workflows().first()?["stuck_call"]["idempotency_key"].as_str().map(str::to_owned));
    fleet.resolves(&format!(r#"resolve . {key} --status 200 --body {{"status":"canceled"}}"#));
    assert_eq!(everywhere(&fleet, checkout)["reason"], "payment_declined");
}

#[test]
fn an_upgrade_from_another_folder_judges_a_version_that_no_node_carries_any_more() {
    let fleet = &Fleet::plan();
    let program = std::fs::read_to_string(fleet.path("program.calm")).unwrap();
    let tip = r#"request tip(desk: Text, id: Int) = POST "/tips"  tip |> merge 1 into tickets[desk] by id |> reply {}"#;
    let endings = [tip, "// 2", "// 3", "// 4", "// 5", &tip.replace("merge 1", "merge 2")];
    for (ending, number) in endings.into_iter().zip(1..) {
        std::fs::write(fleet.path(&format!("edit{number}")), format!("{program}{ending}")).unwrap();
    }
    fleet.ok("build edit4 --dir built --carry edit3 --carry edit2 --carry edit1");
    std::os::unix::fs::symlink("built/bin", fleet.path("bin")).unwrap();
    fleet.launch();
    let (is_done, said) = roll(fleet, "upgrade . edit5 --dir one", "");
    assert!(is_done, "{said}");
    let (is_done, said) = roll(fleet, "upgrade . edit6 --dir another", "");
    assert!(!is_done && said.contains("--accept-repeats"), "{said}");
}

const ROOMS: &str = r#"
    role Room by room: Text, replicas 3
    state said at Room: Map<Text, { words: Set<{ n: Int, text: Text }> }>
    state visited at Room: Flag
    request say(room: Text, n: Int, text: Text) = POST "/rooms/{room}"
    say |> merge { n, text } into said[room]["all"].words |> merge true into visited[room] |> reply {}
    request show(room: Text) = GET "/rooms/{room}"
    show |> read said[room] as all |> reply so far all"#;

#[test]
fn up_takes_an_edited_program_and_build_refuses_what_the_data_beside_it_would() {
    let folder = tempfile::tempdir().unwrap();
    let (path, dir) = (folder.path().join("rooms.calm"), folder.path().join("dir"));
    let up = |text: &str, settings: &[String]| {
        std::fs::write(&path, text).unwrap();
        Cluster::up(folder.path(), &dir, settings)
    };
    let mut cluster = up(ROOMS, &[]);
    Client(cluster.address).ok(r#"POST /rooms/a {"n": 1, "text": "hi"}"#);
    cluster.stop("TERM");

    let second = edited(
        &ROOMS.replace("said", "talk"),
        &[
            ("state talk", "setting token: Secret state talk was said"),
            ("text: Text }> }>", "body was text: Text, by?: Text }>, is_pinned: Flag }>"),
            (
                "state visited at Room: Flag",
                r#"retired state visited role Guest by guest: Int, replicas 3 state came at Guest: Flag
                   request come(guest: Int) = PUT "/guests/{guest}" come |> merge true into came[guest] |> reply {}"#,
            ),
            (
                "text: Text) = POST \"/rooms/{room}\"",
                "text: Text, by: Option<Text>) = POST \"/rooms/{room}\" bearer token",
            ),
            ("{ n, text }", "{ n, body: text, by }"),
            ("visited[room]", "talk[room][\"all\"].is_pinned"),
        ],
    );
    let mut cluster = up(&second, &[format!("token={TOKEN}")]);
    let client = Client(cluster.address);
    client.ok(r#"POST /rooms/a {"n": 1, "text": "hi"}"#);
    client.ok(r#"POST /rooms/a {"n": 2, "text": "yo", "by": "ann"}"#);
    client.ok("PUT /guests/7");
    let words = json!([{"n": 1, "body": "hi"}, {"n": 2, "body": "yo", "by": "ann"}]);
    assert_eq!(client.ok("GET /rooms/a"), json!({"all": {"words": words, "is_pinned": true}}));
    cluster.stop("TERM");

    std::fs::write(&path, ROOMS).unwrap();
    let build = || {
        printed(
            &Command::new(env!("CARGO_BIN_EXE_becalm"))
                .arg("build")
                .arg(&path)
                .arg("--dir")
                .arg(&dir)
                .output()
                .unwrap(),
        )
    };
    assert!(build().contains("state `visited` has been retired"), "{}", build());
    std::fs::remove_dir_all(dir.join("versions")).and_then(|()| std::fs::remove_file(dir.join("served"))).unwrap();
    assert!(build().contains("cannot run on the data in"), "{}", build());
}
