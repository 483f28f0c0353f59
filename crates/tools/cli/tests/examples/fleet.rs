//! `operated.calm` on three machines with TLS, set up by the commands that an operator would use. Each machine is a
//! loopback address and a folder.

use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::sync::LazyLock;

use becalm_cluster::{AdminRequest, Cluster};
use becalm_node::Status;
use becalm_operate::admin::{Admin, TIMEOUT};
use serde_json::Value;
use tempfile::TempDir;

use crate::client::{Client, TOKEN};
use crate::intruders::exchange;
use crate::operations::wait_for;
use crate::reaper::Reaper;

pub const PROGRAM: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/examples/operated.calm");
pub const MAIL_KEY: &str = "key-7c1e55d0";
pub const MACHINES: [usize; 3] = [1, 2, 3];
const PEER_PORT: u16 = 16_500;
const HTTP_PORT: u16 = 16_580;

const TWO_ROLES: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/examples/two_roles.calm");
const QUILLMART: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../../examples/quillmart/quillmart.calm");

pub static BIN: LazyLock<PathBuf> = LazyLock::new(|| build(PROGRAM, "operated"));
static TWO_ROLES_BIN: LazyLock<PathBuf> = LazyLock::new(|| build(TWO_ROLES, "two_roles"));

fn build(program: &str, folder: &str) -> PathBuf {
    let lasting = Path::new(env!("CARGO_TARGET_TMPDIR"));
    // Other tests build into the same folder.
    let turn = std::fs::File::create(lasting.join(format!("{folder}.lock"))).unwrap();
    turn.lock().unwrap();
    let mut build = Command::new(env!("CARGO_BIN_EXE_becalm"));
    build.env("BECALM_CACHE", lasting.join("cache")).args(["build", program, "--dir"]).arg(lasting.join(folder));
    assert!(build.status().unwrap().success());
    lasting.join(folder).join("bin")
}

pub struct Fleet {
    /// It comes first, so that it is dropped before the folder.
    _reaper: Reaper,
    pub dir: TempDir,
    /// The first three numbers of each address.
    network: String,
    _claim: TcpListener,
}

/// A network is taken by listening on its last address, so no other fleet has it, in this process or in another.
fn claim_network() -> (String, TcpListener) {
    // The search starts from the process's id, to keep clear of any nodes that a killed test has left behind.
    let networks = (0..=255).map(|third| format!("127.{}.{third}", 1 + std::process::id() % 250));
    let claim =
        |network: String| Some((network.clone(), TcpListener::bind(format!("{network}.254:{PEER_PORT}")).ok()?));
    networks.filter_map(claim).next().expect("a free loopback network")
}

pub fn printed(output: &Output) -> String {
    String::from_utf8_lossy(&[&*output.stdout, &output.stderr].concat()).into_owned()
}

impl Fleet {
    /// Machine N has the nodes `desk-N` and `gateway-N`. Nothing is started, and the mail service is never there.
    pub fn plan() -> Fleet {
        Fleet::plan_with("")
    }

    /// With more options for `becalm cluster`.
    pub fn plan_with(options: &str) -> Fleet {
        Fleet::plan_for(PROGRAM, &format!("--nodes gateway=3 {options}"))
    }

    /// Machine N has only `desk-N`, which is a front. The shard has three groups.
    pub fn plan_fronts() -> Fleet {
        Fleet::plan_for(PROGRAM, "--fronts --groups 3")
    }

    /// For `two_roles.calm`, so machine N also has `vault-N`.
    pub fn plan_two_roles() -> Fleet {
        let fleet = Fleet::plan_for(TWO_ROLES, "--nodes gateway=3");
        std::os::unix::fs::symlink(&*TWO_ROLES_BIN, fleet.path("bin")).unwrap();
        fleet
    }

    /// For Quillmart, with its provider at this address.
    pub fn plan_quillmart(provider: &str) -> Fleet {
        Fleet::plan_quillmart_with(provider, "--nodes gateway=3")
    }

    pub fn plan_quillmart_with(provider: &str, nodes: &str) -> Fleet {
        let settings = format!("--set payments_url={provider} --set-file admin_token=token --set-env payments_key=KEY");
        let fleet = Fleet::plan_with_settings(QUILLMART, &format!("{nodes} {settings}"));
        std::os::unix::fs::symlink(build(QUILLMART, "quillmart"), fleet.path("bin")).unwrap();
        fleet
    }

    /// For the program with this name beside the tests, which has no settings.
    pub fn plan_named(name: &str) -> Fleet {
        let program = format!("{}/tests/examples/{name}.calm", env!("CARGO_MANIFEST_DIR"));
        let fleet = Fleet::plan_with_settings(&program, "--nodes gateway=3");
        std::os::unix::fs::symlink(build(&program, name), fleet.path("bin")).unwrap();
        fleet
    }

    fn plan_for(program: &str, options: &str) -> Fleet {
        let settings = "--set mail_url=http://127.0.0.1:1 --set-file admin_token=token --set-env mail_key=KEY";
        Fleet::plan_with_settings(program, &format!("{options} {settings}"))
    }

    fn plan_with_settings(program: &str, options: &str) -> Fleet {
        let (network, _claim) = claim_network();
        let dir = tempfile::tempdir().unwrap();
        let fleet = Fleet { _reaper: Reaper::of(dir.path()), dir, network, _claim };
        let machines = MACHINES.map(|machine| format!("{} zone-{machine}\n", fleet.address(machine)));
        std::fs::write(fleet.path("machines"), machines.concat()).unwrap();
        std::fs::write(fleet.path("token"), TOKEN).unwrap();
        std::os::unix::fs::symlink(program, fleet.path("program.calm")).unwrap();
        let placement = if options.contains("--combine") { "" } else { "--separate" };
        fleet.ok(&format!(
            "cluster . --machines machines {placement} {options} --memory 128MiB --quiet-seconds 2 \
             --first-port {PEER_PORT} --http-port {HTTP_PORT}"
        ));
        fleet.ok("certs .");
        fleet
    }

    pub fn running() -> Fleet {
        let fleet = Fleet::plan();
        fleet.launch();
        fleet
    }

    /// The first start of the cluster.
    pub fn launch(&self) {
        MACHINES.into_iter().for_each(|machine| self.start_prepared(machine));
        self.ok("init .");
        self.await_health();
    }

    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    pub fn address(&self, machine: usize) -> String {
        format!("{}.{machine}", self.network)
    }

    pub fn client(&self, machine: usize) -> Client {
        Client(format!("{}:{HTTP_PORT}", self.address(machine)).parse().unwrap())
    }

    pub fn admin(&self, machine: usize) -> String {
        format!("{}:{}", self.address(machine), PEER_PORT + 1)
    }

    /// What `desk-N` answers a scraper that has the token.
    pub fn metrics(&self, machine: usize) -> String {
        let key = Cluster::load(&self.path("cluster.toml")).unwrap().load_secrets().unwrap().admin_key;
        exchange(&self.admin(machine), "GET /metrics", &format!("Authorization: Bearer {}", key.metrics_token()), "")
    }

    /// All that `desk-N` says of itself to an operator.
    pub fn signed_status(&self, machine: usize) -> String {
        let (address, node) = (self.admin(machine), &format!("desk-{machine}"));
        let key = Cluster::load(&self.path("cluster.toml")).unwrap().load_secrets().unwrap().admin_key;
        let response = exchange(&address, "GET /challenge", "Host: localhost", "");
        let challenge = response.lines().next_back().unwrap();
        let signature =
            key.sign(&AdminRequest { node, challenge, method: "GET", target: "/status", body: b"" }.parts());
        exchange(&address, "GET /status", &format!("Authorization: Bearer {signature}"), "")
    }

    pub fn becalm(&self, words: &str) -> Output {
        let mut command = Command::new(env!("CARGO_BIN_EXE_becalm"));
        command.args(words.split_whitespace()).current_dir(&self.dir).env("KEY", MAIL_KEY).output().unwrap()
    }

    #[track_caller]
    pub fn ok(&self, words: &str) -> String {
        let output = self.becalm(words);
        assert!(output.status.success(), "becalm {words}: {}", printed(&output));
        printed(&output)
    }

    #[track_caller]
    pub fn workflows(&self) -> Vec<Value> {
        self.ok("workflows . --json").lines().map(|line| serde_json::from_str(line).unwrap()).collect()
    }

    /// Runs a `resolve` that must succeed, once its call's quiet time is over.
    #[track_caller]
    pub fn resolves(&self, words: &str) {
        let output = crate::operations::wait_for(|| {
            Some(self.becalm(words)).filter(|it| !printed(it).contains("may still be open"))
        });
        assert!(output.status.success(), "becalm {words}: {}", printed(&output));
    }

    /// What a command that must fail has printed.
    #[track_caller]
    pub fn fails(&self, words: &str) -> String {
        let output = self.becalm(words);
        assert!(!output.status.success(), "becalm {words}: {}", printed(&output));
        printed(&output)
    }

    pub fn prepare(&self, machine: usize) {
        self.ok(&format!("prepare . --machine {} --dir m{machine}", self.address(machine)));
    }

    /// Starts a machine that may be new, or have a new disk.
    pub fn start_prepared(&self, machine: usize) {
        self.prepare(machine);
        assert!(self.start(machine).status.success());
    }

    /// Starts every node that is not running.
    pub fn start_all(&self) {
        MACHINES.into_iter().for_each(|machine| assert!(self.start(machine).status.success()));
    }

    pub fn start(&self, machine: usize) -> Output {
        self.start_from("cluster.toml", machine)
    }

    pub fn start_from(&self, file: &str, machine: usize) -> Output {
        let _ = std::os::unix::fs::symlink(&*BIN, self.path("bin"));
        self.becalm(&format!("start {file} --machine {} --bin bin --dir m{machine}", self.address(machine)))
    }

    pub fn stop(&self, machine: usize) {
        self.ok(&format!("stop --kill --dir m{machine}"));
    }

    #[track_caller]
    pub fn await_health(&self) {
        let mut becalm = Command::new(env!("CARGO_BIN_EXE_becalm"));
        becalm.env("KEY", MAIL_KEY);
        crate::health::await_health(becalm, self.dir.path());
    }

    /// Waits until nothing is in flight, and every replica has its shard's whole log, and knows that it is committed.
    pub fn await_quiescence(&self) {
        let cluster = Cluster::load(&self.path("cluster.toml")).unwrap();
        let admin = Admin::new(&cluster, TIMEOUT).unwrap();
        wait_for(|| {
            let all = admin.ask_all().into_iter().map(Result::ok).collect::<Option<Vec<_>>>()?;
            let has_whole_log = |it: &Status| it.shard.iter().all(|&peer| all[peer as usize].log_ends == it.log_ends);
            all.iter().all(|it| it.quiescent && has_whole_log(it)).then_some(())
        });
    }

    /// Resumes the shards that a forced recovery has held, with nothing reconciled.
    #[track_caller]
    pub fn resume(&self) {
        self.ok("status . --ready --wait 60");
        assert!(self.fails("status .").contains("`becalm resume`"));
        let status = self.status();
        let foundings = status["shards"].as_array().unwrap().iter().filter_map(|shard| shard["held"].as_str());
        self.resume_with_waivers(&format!("resume . {}", Vec::from_iter(foundings).join(" ")));
    }

    /// Runs this `resume`, and if it names reconciliations that it lacks, runs it again with those waived.
    #[track_caller]
    pub fn resume_with_waivers(&self, resume: &str) {
        let first = self.becalm(resume);
        let said = printed(&first);
        let waivers = Vec::from_iter(said.split('`').filter(|it| it.starts_with("--waive "))).join(" ");
        assert_eq!(first.status.success(), waivers.is_empty(), "{said}");
        if !waivers.is_empty() {
            self.ok(&format!("{resume} {waivers}"));
        }
    }

    pub fn status(&self) -> Value {
        let output = self.becalm("status . --json");
        serde_json::from_slice(&output.stdout).unwrap_or_else(|_| panic!("{}: {}", output.status, printed(&output)))
    }

    pub fn log(&self, machine: usize, role: &str) -> String {
        std::fs::read_to_string(self.path(&format!("m{machine}/logs/{role}-{machine}.log"))).unwrap()
    }
}
