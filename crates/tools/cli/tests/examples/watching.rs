//! `becalm up --watch`.

use std::fs::{self, File};
use std::path::Path;
use std::process::{Child, Command};

use serde_json::json;
use tempfile::TempDir;

use crate::client::Client;
use crate::cluster::signal;

const PROGRAM: &str = r#"
role Page by page: Text, replicas 3
state notes at Page: Set<Text>
request note(page: Text, text: Text) = POST "/pages/{page}"
request show(page: Text) = GET "/pages/{page}"
note |> merge text into notes[page] |> reply {}
show |> read notes[page] as all |> reply so far { all, edit: 1 }
"#;
const KEPT: &str = "nothing was stopped";

struct Watcher {
    process: Child,
    dir: TempDir,
    /// How much of the output has been looked at.
    read: usize,
}

impl Watcher {
    fn start(options: &str) -> Watcher {
        let dir = tempfile::tempdir().unwrap();
        fs::write(dir.path().join("notes.calm"), PROGRAM).unwrap();
        let (log, mut up) = (File::create(dir.path().join("log")).unwrap(), Command::new(env!("CARGO_BIN_EXE_becalm")));
        up.env("BECALM_CACHE", Path::new(env!("CARGO_TARGET_TMPDIR")).join("cache")).current_dir(&dir);
        up.args("up . --watch --listen 127.0.0.1:0 --nodes gateway=1 --memory 128MiB".split(' '));
        let process = up.args(options.split_whitespace()).stdout(log.try_clone().unwrap()).stderr(log).spawn().unwrap();
        Watcher { process, dir, read: 0 }
    }

    /// What is printed from now up to these words. A build may wait for long for the cache, so there is no time limit.
    fn until(&mut self, words: &str) -> String {
        loop {
            let said = fs::read_to_string(self.dir.path().join("log")).unwrap().split_off(self.read);
            if let Some(at) = said.find(words) {
                self.read += at + words.len();
                return said[..at].into();
            }
            let has_gone_wrong = ["Nothing is being served", "Ctrl-C", KEPT].iter().any(|it| said.contains(it));
            assert!(!has_gone_wrong && self.process.try_wait().unwrap().is_none(), "{said}");
            std::thread::sleep(std::time::Duration::from_millis(50));
        }
    }

    fn client(&mut self) -> Client {
        let said = self.until("Ctrl-C");
        Client(said.lines().find_map(|line| line.split_once(" is up at http://")).unwrap().1.parse().unwrap())
    }

    fn save(&self, text: &str) {
        fs::write(self.dir.path().join("draft"), text).unwrap();
        fs::rename(self.dir.path().join("draft"), self.dir.path().join("notes.calm")).unwrap();
    }
}

impl Drop for Watcher {
    fn drop(&mut self) {
        signal("TERM", self.process.id());
        let status = self.process.wait().unwrap();
        assert!(status.success() || std::thread::panicking());
    }
}

#[test]
fn a_scratch_folder_keeps_its_data_until_an_edit_cannot_have_it() {
    let mut watcher = Watcher::start("");
    let first = watcher.client();
    first.ok(r#"POST /pages/a {"text":"x"}"#);
    watcher.save(&PROGRAM.replace("into notes", "into nowhere"));
    assert!(watcher.until(KEPT).contains("nowhere"));
    assert_eq!(first.ok("GET /pages/a"), json!({ "all": ["x"], "edit": 1 }));

    watcher.save(&PROGRAM.replace("edit: 1", "edit: 2"));
    assert_eq!(watcher.client().ok("GET /pages/a"), json!({ "all": ["x"], "edit": 2 }));
    watcher.save(&PROGRAM.replace("Set<Text>", "Set<Int>").replace("text: Text", "text: Int"));
    watcher.until("the scratch folder starts empty");
    let last = watcher.client();
    assert_eq!(last.ok("GET /pages/a"), json!({ "all": [], "edit": 1 }));
    assert!(!watcher.dir.path().join(".becalm/data").exists());
    drop(watcher);
    assert!(last.exchange("GET /pages/a").is_err(), "a node has outlived the watcher");
}

#[test]
fn a_named_folder_never_loses_its_data_and_a_consent_covers_only_the_first_build() {
    let mut watcher = Watcher::start("--dir kept --accept-repeats");
    let client = watcher.client();
    client.ok(r#"POST /pages/a {"text":"x"}"#);
    watcher.save(&PROGRAM.replace("merge text", r#"merge "{text}!""#));
    assert!(watcher.until(KEPT).contains("--accept-repeats"));
    watcher.save(&PROGRAM.replace("Set<Text>", "Set<Int>").replace("text: Text", "text: Int"));
    watcher.until(KEPT);
    watcher.save(&format!("setting greeting: Text{PROGRAM}"));
    assert!(watcher.until(KEPT).contains("--set greeting=VALUE"));
    assert_eq!(client.ok("GET /pages/a"), json!({ "all": ["x"], "edit": 1 }));
    watcher.save(&PROGRAM.replace("edit: 1", "edit: 2"));
    assert_eq!(watcher.client().ok("GET /pages/a"), json!({ "all": ["x"], "edit": 2 }));
}
