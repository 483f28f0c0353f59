//! The manual's page on backups, whose commands are run as they are written, on a Quillmart under load.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::{Arc, Mutex};
use std::time::Duration;

use serde_json::Value;

use crate::client::Client;
use crate::cluster::signal;
use crate::fleet::{Fleet, MAIL_KEY, printed};
use crate::operations::wait_for;
use crate::runbook::checkout;

const MANUAL: &str = include_str!("../../../../../docs/operations/backups.md");
const UNITS: usize = 100_000;
const SHOPPERS: usize = 24;
/// The provider decides this cart's payment and never says how, so its call is in flight at any cut.
const UNANSWERED: &str = "99-0";
const PAID: (u16, &str) = (200, r#"{"id": "pi_1", "status": "succeeded"}"#);
const DECLINED: (u16, &str) = (402, r#"{"error": {"type": "card_error"}}"#);

/// The `CART,ID` of each call by its idempotency key, and whether it was paid.
type Ledger = Arc<Mutex<BTreeMap<String, (String, bool)>>>;

/// Serves a provider that declines every fourth payment, and is slow for some shoppers, so that a cut meets every step.
/// Returns its address.
fn provider(ledger: Ledger) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let address = format!("http://{}", listener.local_addr().unwrap());
    let serve = move |(stream, ledger): (TcpStream, Ledger)| _ = std::thread::spawn(move || charge(stream, &ledger));
    std::thread::spawn(move || listener.incoming().flatten().zip(std::iter::repeat(ledger)).for_each(serve));
    address
}

fn charge(stream: TcpStream, ledger: &Ledger) -> Option<()> {
    let mut reader = BufReader::new(&stream);
    let head = Vec::from_iter(reader.by_ref().lines().map_while(Result::ok).take_while(|line| !line.is_empty()));
    let header = |name: &str| head.iter().find_map(|line| Some(line.to_lowercase().strip_prefix(name)?.to_owned()));
    let mut body = String::new();
    reader.take(header("content-length: ")?.parse().ok()?).read_to_string(&mut body).ok()?;
    let request = body.split('&').find_map(|field| field.strip_prefix("description="))?.replace("%2F", ",");
    let (is_slow, is_unanswered) = (request.starts_with('2'), request.starts_with(UNANSWERED));
    let (status, answer) = {
        let mut ledger = ledger.lock().unwrap();
        let pays = !ledger.len().is_multiple_of(4);
        if ledger.entry(header("idempotency-key: ")?).or_insert((request, pays)).1 { PAID } else { DECLINED }
    };
    if is_unanswered {
        return (&stream).read_to_end(&mut Vec::new()).ok().map(drop);
    }
    std::thread::sleep(Duration::from_millis(if is_slow { 400 } else { 0 }));
    let headers = format!("Idempotent-Replayed: true\r\nConnection: close\r\nContent-Length: {}", answer.len());
    write!(&stream, "HTTP/1.1 {status} Status\r\n{headers}\r\n\r\n{answer}").ok()
}

fn payments(ledger: &Ledger) -> Vec<String> {
    ledger.lock().unwrap().values().filter(|(_, is_paid)| *is_paid).map(|(request, _)| request.clone()).collect()
}

/// An operator's terminal, in one folder.
struct Terminal {
    dir: PathBuf,
    variables: Vec<(&'static str, String)>,
}

impl Terminal {
    fn open(fleet: &Fleet, folder: &str) -> Terminal {
        let (becalm, shown) = (Path::new(env!("CARGO_BIN_EXE_becalm")), |name| fleet.path(name).display().to_string());
        let variables = vec![
            ("PATH", format!("{}:{}", becalm.parent().unwrap().display(), std::env::var("PATH").unwrap())),
            ("BECALM_CACHE", concat!(env!("CARGO_TARGET_TMPDIR"), "/cache").into()),
            ("KEY", MAIL_KEY.into()),
            ("CLUSTER", shown("cluster.toml")),
            ("PLACE", shown("place")),
        ];
        fs::create_dir(fleet.path(folder)).unwrap();
        Terminal { dir: fleet.path(folder), variables }
    }

    fn command(&self, script: &str) -> Command {
        let mut command = Command::new("bash");
        command.args(["-euc", script]).current_dir(&self.dir).envs(self.variables.clone());
        command
    }

    #[track_caller]
    fn run(&self, script: &str) -> String {
        let output = self.command(script).output().unwrap();
        assert!(output.status.success(), "{script}: {}", printed(&output));
        printed(&output)
    }
}

impl Drop for Terminal {
    fn drop(&mut self) {
        _ = self.command("for dir in machine-*; do becalm stop --kill --dir $dir || true; done").output();
    }
}

/// The blocks of commands under a heading of the manual.
fn blocks<const COUNT: usize>(heading: &str) -> [&'static str; COUNT] {
    let section = MANUAL.split("\n## ").find(|section| section.starts_with(heading)).unwrap();
    Vec::from_iter(section.split("```sh\n").skip(1).map(|rest| rest.split("```").next().unwrap().trim()))
        .try_into()
        .unwrap()
}

fn keys(export: &str) -> BTreeSet<String> {
    let lines = export.lines().filter_map(|line| serde_json::from_str::<Value>(line).ok());
    lines.filter(|it| it["value"]["lines"][0].is_object()).map(|it| it["key"].as_str().unwrap().into()).collect()
}

/// Runs `operate` while each shopper fills and checks out the carts `SHOPPER-0`, `SHOPPER-1`, ... through the first two machines
/// in turn. It can ask for the carts that have been filled, once there are so many more.
fn while_shopping<T: Send>(fleet: &Fleet, operate: impl FnOnce(&dyn Fn(usize) -> Vec<String>) -> T + Send) -> T {
    let (filled, is_over) = (Mutex::new(Vec::new()), AtomicBool::new(false));
    fleet.client(1).ok(r#"PUT /items/vase {"price_cents": 100, "version": 1}"#);
    fleet.client(1).ok(&format!(r#"POST /items/vase/restocks {{"id": "first", "qty": {UNITS}}}"#));
    let shop = |shopper: usize| {
        for (cart, client) in (0..).map(|n| (format!("{shopper}-{n}"), fleet.client(1 + n % 2))) {
            let add = format!(r#"POST /carts/{cart}/lines {{"id": "a", "sku": "vase", "qty": 1}}"#);
            if !wait_for(|| {
                if is_over.load(Relaxed) { Some(false) } else { (client.attempt(&add).0 == 200).then_some(true) }
            }) {
                return;
            }
            filled.lock().unwrap().push(cart.clone());
            // The first two only add, as fast as they can.
            if shopper >= 2 {
                client.attempt(&checkout(&cart, "first"));
            }
        }
    };
    let after = |more: usize| {
        let wanted = filled.lock().unwrap().iter().filter(is_bought).count() + more;
        wait_for(|| Some(filled.lock().unwrap().clone()).filter(|it| it.iter().filter(is_bought).count() >= wanted))
    };
    std::thread::scope(|scope| {
        (0..SHOPPERS).for_each(|shopper| _ = scope.spawn(move || shop(shopper)));
        let outcome = scope.spawn(|| operate(&after)).join();
        is_over.store(true, Relaxed);
        outcome.unwrap()
    })
}

fn is_bought(cart: &impl AsRef<str>) -> bool {
    !cart.as_ref().starts_with("0-") && !cart.as_ref().starts_with("1-")
}

#[test]
fn the_manuals_drill_shows_every_acknowledged_add_and_leaves_the_running_cluster_alone() {
    let ledger = Ledger::default();
    let fleet = Fleet::plan_quillmart_with(&provider(ledger.clone()), "--nodes gateway=3 --combine");
    fleet.launch();
    let (terminal, [back_up]) = (Terminal::open(&fleet, "desk"), blocks("Taking backups"));
    let acknowledged = while_shopping(&fleet, |after| (after(100), terminal.run(back_up)).0);
    wait_for(|| (fleet.status()["totals"]["gauges"]["workflows_in_flight"] == 0).then_some(()));
    ledger.lock().unwrap().clear();

    let [restore, start, end_workflows, export, delete] = blocks("A drill");
    assert!(terminal.run(restore).contains("which no backup has: admin_token, payments_key."));
    let mut up = terminal.command(&format!("exec env {start}")).stdout(Stdio::piped()).spawn().unwrap();
    let is_up = BufReader::new(up.stdout.as_mut().unwrap()).lines().any(|line| line.unwrap().starts_with("Ctrl-C"));
    let exported = terminal.command(&format!("{end_workflows}\n{export}")).output().unwrap();
    assert!(signal("INT", up.id()) && up.wait().unwrap().success() && is_up);
    assert!(exported.status.success(), "{}", printed(&exported));
    let restored = keys(&fs::read_to_string(terminal.dir.join("drill/carts.jsonl")).unwrap());
    assert!(acknowledged.iter().all(|cart| restored.contains(cart)));
    terminal.run(delete);
    assert!(ledger.lock().unwrap().is_empty(), "the copy has called the provider");
    fleet.await_health();
}

#[test]
fn the_quiet_time_is_waited_for_although_no_call_was_in_flight_at_the_cut() {
    let fleet = Fleet::plan_quillmart_with(&provider(Ledger::default()), "--nodes gateway=3 --combine");
    fleet.launch();
    let terminal = Terminal::open(&fleet, "new");
    terminal.run("sed -i '/^quiet_seconds/d' $CLUSTER && becalm backup $CLUSTER --to $PLACE");
    [1, 2, 3].into_iter().for_each(|machine| fleet.stop(machine));
    restore_on_three_machines(&fleet, &terminal);
    assert!(terminal.run("! becalm reconcile calls . --wait 1").contains("the quiet time is not over"));
    terminal.run("printf 'cart,id\\nc,k' > one.csv");
    assert!(terminal.run("! becalm reconcile bar . checkout one.csv").contains("does not count yet"));
    assert!(terminal.run("becalm reconcile list .").contains("--waive bar:checkout"));
}

#[test]
fn a_cluster_that_was_never_scaled_needs_no_agents_when_it_is_restored_onto_as_many_machines() {
    let fleet = Fleet::plan_quillmart_with(&provider(Ledger::default()), "--nodes gateway=3 --nodes cart=9");
    fleet.launch();
    let terminal = Terminal::open(&fleet, "new");
    terminal.run("becalm backup $CLUSTER --to $PLACE");
    restore_on_three_machines(&fleet, &terminal);
    terminal.run("becalm deploy systemd cluster.toml");
}

#[test]
fn a_restore_is_resumed_only_once_the_old_cluster_has_stopped_and_all_is_reconciled_after_that() {
    let fleet = Fleet::plan_quillmart_with(&provider(Ledger::default()), "--nodes gateway=3 --combine");
    fleet.launch();
    let terminal = Terminal::open(&fleet, "new");
    terminal.run("becalm backup $CLUSTER --to $PLACE && echo cart,id,sku,seen,unsold > none.csv && : > empty.csv");
    terminal.run("(cat none.csv; echo c,k,pen,0,0) > one.csv");
    restore_on_three_machines(&fleet, &terminal);
    let resume = terminal.run("becalm reconcile list .").split_once("run: ").unwrap().1.trim().to_owned();
    let lacks = || {
        let refusal = terminal.run(&format!("! {resume}"));
        Vec::from_iter(refusal.split('`').filter_map(|it| it.strip_prefix("--waive "))).join(" ")
    };
    let reconcile = |words: &str| _ = terminal.run(&format!("becalm reconcile {words} one.csv"));
    terminal.run("! becalm reconcile bar . checkout empty.csv");
    assert!(terminal.run("! becalm reconcile bar . checkout none.csv").contains("no line but"));
    assert_eq!(lacks(), "old-cluster bar:checkout sealed:contents lower:units");
    ["bar . checkout", "sealed . contents", "lower . units"].into_iter().for_each(reconcile);
    assert_eq!(lacks(), "old-cluster increments:units");
    terminal.run("echo sku,identity,amount > restocks.csv");
    let name_increments = || reconcile("counters --increments restocks.csv . units");
    name_increments();
    assert_eq!(lacks(), "old-cluster");
    assert!(terminal.run("! becalm reconcile calls .").contains("still answers"));

    // The files that were given while it ran lack its last payments.
    [1, 2, 3].into_iter().for_each(|machine| fleet.stop(machine));
    assert_eq!(lacks(), "old-cluster");
    terminal.run("becalm reconcile calls .");
    reconcile("bar . checkout");
    assert_eq!(lacks(), "sealed:contents lower:units");
    name_increments();
    reconcile("lower . units");
    assert!(terminal.run(&format!("! {resume} --waive sealed")).contains("There are bar:checkout, sealed:contents"));
    terminal.run(&format!("{resume} --waive sealed:contents && becalm status . --wait 60"));
}

#[test]
fn workflows_are_abandoned_in_bulk_only_until_a_restored_cluster_is_forced_to_recover() {
    let fleet = Fleet::plan_quillmart(&provider(Ledger::default()));
    fleet.launch();
    let terminal = Terminal::open(&fleet, "new");
    terminal.run("becalm backup $CLUSTER --to $PLACE");
    [1, 2, 3].into_iter().for_each(|machine| fleet.stop(machine));
    restore_on_three_machines(&fleet, &terminal);
    let resume = || {
        let resume = terminal.run("becalm reconcile list .").split_once("run: ").unwrap().1.trim().to_owned();
        let refusal = terminal.run(&format!("! {resume}"));
        let waivers = Vec::from_iter(refusal.split('`').filter(|it| it.starts_with("--waive ")));
        terminal.run(&format!("{resume} {}", waivers.join(" ")));
    };
    terminal.run("becalm reconcile abandon .");
    resume();
    terminal.run("becalm reconcile abandon .");

    terminal.run(
        "for ADDRESS in $(head -2 machines); do becalm stop --dir machine-$ADDRESS; done
         for ADDRESS in $(head -2 machines); do DIR=machine-$ADDRESS
           rm -r $DIR/data/checkout-*
           becalm prepare cluster.toml --machine $ADDRESS --dir $DIR
           becalm start cluster.toml --machine $ADDRESS --bin bin --dir $DIR
         done",
    );
    let founder = wait_for(|| {
        let status: serde_json::Value =
            serde_json::from_slice(&terminal.command("becalm status . --json").output().ok()?.stdout).ok()?;
        status["shards"].as_array()?.iter().find_map(|it| it["recover_from"].as_str().map(String::from))
    });
    terminal.run(&format!("becalm force-recover . {founder} --accept-loss && becalm status . --ready --wait 600"));
    resume();
    assert!(terminal.run("! becalm reconcile abandon .").contains("forced to recover since"));
}

#[test]
fn a_restore_is_not_resumed_without_an_edit_since_the_backup_that_stores_or_promises_more() {
    let adds_a_secret = r#"s|= GET "/carts/{cart}"|& bearer admin_token|"#;
    for edit in [adds_a_secret, "s/after 30 days/after 1 year/", "$ a state spares at Stock: Bounded"] {
        let fleet = Fleet::plan_quillmart_with(&provider(Ledger::default()), "--nodes gateway=3 --combine");
        fleet.launch();
        let terminal = Terminal::open(&fleet, "new");
        terminal.run("becalm backup $CLUSTER --to $PLACE");
        [1, 2, 3].into_iter().for_each(|machine| fleet.stop(machine));
        terminal.run(&format!(
            "mkdir old edited && cp ../program.calm old/quillmart.calm && sed '{edit}' old/* > edited/quillmart.calm
             becalm build edited --keep old --dir built && ln -sfn $PWD/built/bin ../bin"
        ));
        restore_on_three_machines(&fleet, &terminal);
        let resume = terminal.run("becalm reconcile list .").split_once("run: ").unwrap().1.trim().to_owned()
            + " --waive bar:checkout,sealed:contents,lower:units";
        assert!(terminal.run(&format!("! {resume}")).contains("--waive later-version"));
        terminal.run(
            r#"becalm upgrade . edited --restart 'becalm stop --dir machine-$BECALM_ADDRESS &&
               becalm start "$BECALM_CLUSTER" --machine $BECALM_ADDRESS --bin "$BECALM_BIN" --dir machine-$BECALM_ADDRESS'"#,
        );
        terminal.run(&format!("{resume} && becalm status . --wait 60"));
    }
}

const RESTART: &str = r#"--restart 'becalm stop --dir machine-$BECALM_ADDRESS &&
    becalm start "$BECALM_CLUSTER" --machine $BECALM_ADDRESS --bin "$BECALM_BIN" --dir machine-$BECALM_ADDRESS'"#;

#[test]
fn nor_is_it_after_only_the_first_of_two_edits_if_the_second_removes_a_route() {
    let fleet = Fleet::plan_named("two_edits");
    fleet.launch();
    let terminal = Terminal::open(&fleet, "new");
    terminal.run("becalm backup $CLUSTER --to $PLACE");
    [1, 2, 3].into_iter().for_each(|machine| fleet.stop(machine));
    terminal.run(
        "mkdir v1 v2 v3 && cp ../program.calm v1/two_edits.calm && sed 's/reply 1/reply 2/' v1/* > v2/two_edits.calm
         grep -v show v2/* > v3/two_edits.calm
         becalm build v3 --keep v2 --keep v1 --dir built && ln -sfn $PWD/built/bin ../bin",
    );
    restore_on_three_machines(&fleet, &terminal);
    let resume = terminal.run("becalm reconcile list .").split_once("run: ").unwrap().1.trim().to_owned();
    for version in ["v2", "v3"] {
        assert!(terminal.run(&format!("! {resume}")).contains("--waive later-version"));
        terminal.run(&format!("becalm upgrade . {version} {RESTART}"));
    }
    terminal.run(&resume);
}

#[test]
fn a_repeated_upgrade_carries_the_dropped_version_that_the_backups_workflows_need() {
    let fleet = Fleet::plan_named("two_edits");
    fleet.launch();
    let (old, new) = (Terminal::open(&fleet, "old"), Terminal::open(&fleet, "new"));
    let upgrade = |n| {
        let restart = RESTART.replace("machine-$BECALM_ADDRESS", "../m${BECALM_ADDRESS##*.}");
        old.run(&format!(
            "mkdir ../v{n} && sed 's/reply true/reply {n}/' ../program.calm > ../v{n}/two_edits.calm
             becalm upgrade $CLUSTER ../v{n} --accept-repeats {restart}"
        ))
    };
    fleet.client(1).assert_waits("PUT /pads/a/wait {}");
    upgrade(2);
    old.run("becalm backup $CLUSTER --to $PLACE");
    fleet.client(1).ok(r#"POST /pads/a {"note": "a"}"#);
    wait_for(|| fleet.workflows().is_empty().then_some(()));
    (3..=5).for_each(|n| _ = upgrade(n));
    [1, 2, 3].into_iter().for_each(|machine| fleet.stop(machine));
    new.run(r#"ln -sfn "$(dirname "$(ls -t ../builds/*/built | head -1 | xargs realpath)")/bin" ../bin"#);
    restore_on_three_machines(&fleet, &new);
    assert!(new.run("! becalm reconcile calls .").contains("the binaries lack its code"));
    new.run(&format!("becalm upgrade . ../v3 --accept-repeats {RESTART} && becalm reconcile calls ."));
}

#[test]
fn a_silent_old_cluster_needs_the_operators_statement_and_fails_the_status_if_it_returns() {
    let fleet = Fleet::plan_quillmart_with(&provider(Ledger::default()), "--nodes gateway=3 --combine");
    fleet.launch();
    let terminal = Terminal::open(&fleet, "new");
    terminal.run("becalm backup $CLUSTER --to $PLACE");
    [1, 2, 3].into_iter().for_each(|machine| fleet.stop(machine));
    restore_on_three_machines(&fleet, &terminal);
    let resume = terminal.run("becalm reconcile list .").split_once("run: ").unwrap().1.trim().to_owned();
    let resume = format!("{resume} --waive bar:checkout,sealed:contents,lower:units");
    let refusal = terminal.run(&format!("! {}", resume.replace(" --old-cluster-is-stopped", "")));
    assert!(refusal.contains("Then add `--old-cluster-is-stopped`"), "{refusal}");
    let said = terminal.run(&format!("{resume} && becalm status . --wait 60"));
    assert!(said.contains("warning: you have waived `bar:checkout`. Refund no payment"), "{said}");
    fleet.start_all();
    fleet.becalm("status . --ready --wait 60");
    assert!(terminal.run("! becalm status .").contains("still answers, and may sell and charge beside it"));
}

fn restore_on_three_machines(fleet: &Fleet, terminal: &Terminal) {
    let ([plan, on_each_machine, finish], network) = (blocks("Restoring on machines"), fleet.client(1).0.ip());
    terminal.run(&format!("printf '{network}%s\\n' 0 1 2 > machines\n{plan}\ncp ../token . && ln -s ../bin bin"));
    terminal
        .run(&format!("for ADDRESS in $(cat machines); do DIR=machine-$ADDRESS\n{on_each_machine}\ndone\n{finish}"));
}

#[test]
fn a_restore_onto_more_machines_by_the_manual_charges_no_cart_twice_and_oversells_nothing() {
    follow_the_manual("--nodes gateway=3 --nodes cart=6", None, 5);
}

#[test]
fn a_backup_that_was_taken_with_a_machine_down_is_restored_by_the_same_steps() {
    follow_the_manual("--nodes gateway=3 --combine --nodes cart+checkout+stock=6", Some(3), 3);
}

fn follow_the_manual(options: &str, down: Option<usize>, machines: usize) {
    let ledger = Ledger::default();
    let fleet = Fleet::plan_quillmart_with(&provider(ledger.clone()), options);
    fleet.launch();
    let (terminal, [back_up]) = (Terminal::open(&fleet, "new"), blocks("Taking backups"));
    let (acknowledged, all) = while_shopping(&fleet, |after| {
        after(50);
        down.into_iter().for_each(|machine| fleet.stop(machine));
        fleet.client(1).ok(&format!(r#"POST /carts/{UNANSWERED}/lines {{"id": "a", "sku": "vase", "qty": 1}}"#));
        let mut attempts = (0..).map(|id| checkout(UNANSWERED, &format!("try-{id}")));
        wait_for(|| {
            fleet.client(1).attempt(&attempts.next()?);
            ledger.lock().unwrap().values().any(|it| it.0.starts_with(UNANSWERED)).then_some(())
        });
        let (acknowledged, said) = (after(100), terminal.run(back_up));
        assert!(down.is_none() || said.contains("warning: it has no image of"), "{said}");
        after(150);
        [1, 2, 3].into_iter().for_each(|machine| fleet.stop(machine));
        (acknowledged, after(0))
    });

    let network = fleet.client(1).0.ip().to_string();
    let addresses = Vec::from_iter((0..machines).map(|n| format!("{network}{n}")));
    let write = |name: &str, text: String| fs::write(terminal.dir.join(name), text).unwrap();
    write("machines", addresses.join("\n"));
    let [plan, on_each_machine, finish] = blocks("Restoring on machines");
    terminal.run(plan);
    terminal.run("cp ../token . && ln -s ../bin bin");
    keeps_the_old_cluster_out(&terminal, &addresses[0]);
    let calls = ledger.lock().unwrap().len();
    for address in &addresses {
        if Some(address) == addresses.last() {
            let said = terminal.run(&format!("! {finish} --wait 5"));
            assert!(said.contains("gave up waiting") && said.contains("safe to run this again"), "{said}");
        }
        terminal.run(&format!("ADDRESS={address} DIR=machine-{address}\n{on_each_machine}"));
    }
    assert!(terminal.run(finish).contains("Every shard is held"));

    let shop = Client(format!("{}:8080", addresses[0]).parse().unwrap());
    assert_eq!(shop.attempt(&checkout(&acknowledged[0], "early")).0, 503);

    let [list_calls, answer, abandon, bar, list, count, lower] = blocks("Reconciling");
    terminal.run(list_calls);
    let (paid, listed) = (payments(&ledger), fs::read_to_string(terminal.dir.join("calls.csv")).unwrap());
    assert!(listed.contains(&format!("description={UNANSWERED}")), "a call that was in flight is not in {listed}");
    assert!(listed.contains(",POST http://127.0.0.1:"), "{listed}");
    let fill_in = |line: &str| {
        let is_paid = paid.iter().any(|it| line.contains(&format!("description={}&", it.replace(',', "%2F"))));
        let (status, body) = if is_paid { PAID } else { DECLINED };
        line.strip_suffix(',').map_or(line.into(), |line| format!("{line}{status},\"{}\"", body.replace('"', "\"\"")))
            + "\r\n"
    };
    let answer_calls = || {
        terminal.run(list_calls);
        let listed = fs::read_to_string(terminal.dir.join("calls.csv")).unwrap();
        write("calls.csv", listed.lines().map(fill_in).collect());
        let said = terminal.run(answer);
        assert_eq!(said.matches("\tresolved\t").count(), listed.lines().count() - 1, "{said}");
    };
    answer_calls();
    assert!(!terminal.run(answer).contains("\tresolved\t"));
    println!("{} calls. {}", listed.lines().count() - 1, terminal.run(abandon));
    write("payments.csv", format!("cart,id\n{}", paid.join("\n")));
    assert!(terminal.run(bar).contains("\tbarred\t"));
    let resume = terminal.run(list).split_once("run: ").unwrap().1.to_owned();
    write("items.csv", "sku\nvase\n".into());
    write("restocks.csv", format!("sku,identity,amount\nvase,first,{UNITS}\n"));
    terminal.run(count);
    let counts = fs::read_to_string(terminal.dir.join("counts.csv")).unwrap();
    write("counts.csv", format!("{}{}\n", counts.trim_end(), UNITS - paid.len()));
    assert!(terminal.run(lower).contains("\tlowered\t"));
    assert_eq!(ledger.lock().unwrap().len(), calls, "a held cluster has called the provider");
    terminal.run(&resume);
    wait_for(|| {
        answer_calls();
        println!("{}", terminal.run(abandon));
        (terminal.run("becalm workflows .").lines().count() == 1).then_some(())
    });
    terminal.run("becalm status cluster.toml --wait 60");
    assert_eq!(ledger.lock().unwrap().len(), calls, "a restored workflow has called the provider");
    let restored = keys(&terminal.run("becalm export cluster.toml contents --program program"));
    assert!(acknowledged.iter().all(|cart| restored.contains(cart)) && restored.len() < all.len());
    for (shopper, n) in restored.iter().filter_map(|cart| cart.split_once('-')).filter(|(_, n)| *n != "0") {
        let earlier = format!("{shopper}-{}", n.parse::<usize>().unwrap() - 1);
        assert!(
            restored.contains(&earlier),
            "the backup lacks {earlier}, and has the add that was sent after its answer"
        );
    }

    // Every shopper tries again, under the same id and under another.
    let try_again = |cart: &String| {
        shop.send(&format!(r#"POST /carts/{cart}/lines {{"id": "a", "sku": "vase", "qty": 1}}"#));
        ["first", "second"].into_iter().for_each(|id| _ = shop.send(&checkout(cart, id)));
    };
    let bought = Vec::from_iter(all.into_iter().filter(is_bought));
    std::thread::scope(|scope| bought.chunks(10).for_each(|some| _ = scope.spawn(|| some.iter().for_each(try_again))));
    let now_paid = payments(&ledger);
    let carts = BTreeSet::from_iter(now_paid.iter().map(|it| it.split(',').next()));
    assert!(now_paid.len() > paid.len() && carts.len() == now_paid.len(), "a cart is charged twice: {now_paid:?}");
    wait_for(|| (shop.ok("GET /items/vase")["available"] == UNITS - now_paid.len()).then_some(()));
    assert!(terminal.run("! becalm backup cluster.toml --to $PLACE").contains("a place of its own"));
    terminal.run(&format!("CLUSTER=cluster.toml PLACE=second-place\n{back_up}"));
    assert!(terminal.run(finish).contains("Nothing was changed"));
}

/// The old cluster's first machine is stopped, and has its data in `../m1`.
fn keeps_the_old_cluster_out(terminal: &Terminal, address: &str) {
    let fails = |script: &str| terminal.run(&format!("! {script}"));
    let over_it = format!("becalm restore data cluster.toml --from $PLACE --machine {address} --dir ../m1");
    assert!(fails(&over_it).contains("has other data"));
    let on_it = "../bin/$(ls ../m1/data | grep -q ^cart-1 && echo cart || echo all-roles) --cluster cluster.toml \
                 --name ${NODE:=$(ls ../m1/data | head -1)} --data ../m1/data/$NODE --anchor ../m1/anchors/$NODE";
    let refusal = fails(on_it);
    assert!(refusal.contains("belongs to the original cluster, not to the restore"), "{refusal}");
    assert!(fails("becalm restore plan --from $PLACE --machines machines").contains("writes over nothing"));
}
