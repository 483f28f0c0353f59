//! A headless Chromium, driven through its DevTools protocol on a pipe.

use std::io::{BufRead, BufReader, Write};
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::{Duration, Instant};

use serde_json::{Value, json};
use tempfile::TempDir;

/// With these it speaks only to the pages that it is sent to.
const FLAGS: &str = "--headless --disable-gpu --disable-quic --no-first-run --disable-background-networking \
                     --disable-component-update --disable-sync --no-proxy-server --remote-debugging-pipe";

pub struct Browser {
    process: Child,
    output: BufReader<ChildStdout>,
    last_id: u64,
    _profile: TempDir,
}

/// The id of the protocol's session with a tab.
pub struct Tab(Value);

impl Browser {
    pub fn start() -> Browser {
        // Chromium reads commands from descriptor 3, and answers on 4. As root, it starts only without its sandbox.
        let script = r#"[ "$(id -u)" != 0 ] || set -- --no-sandbox "$@"; exec chromium "$@" 3<&0 4>&1 </dev/null >&2"#;
        let (profile, mut command) = (TempDir::new().unwrap(), Command::new("sh"));
        command.args(["-c", script, "sh"]).args(FLAGS.split_whitespace());
        command.arg("--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1");
        command.arg(format!("--user-data-dir={}", profile.path().display())).arg("about:blank");
        let mut process = command.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn().unwrap();
        let output = BufReader::new(process.stdout.take().unwrap());
        Browser { process, output, last_id: 0, _profile: profile }
    }

    /// Opens a tab in a window of its own, where its timers are never slowed.
    pub fn open(&mut self, url: &str) -> Tab {
        let target = self.ask(json!({ "method": "Target.createTarget", "params": { "url": url, "newWindow": true } }));
        let params = json!({ "targetId": target["targetId"], "flatten": true });
        Tab(self.ask(json!({ "method": "Target.attachToTarget", "params": params }))["sessionId"].take())
    }

    /// The value of a JavaScript expression, or null if it throws.
    pub fn evaluate(&mut self, tab: &Tab, expression: &str) -> Value {
        let params = json!({ "expression": expression, "returnByValue": true });
        let mut answer = self.ask(json!({ "method": "Runtime.evaluate", "params": params, "sessionId": tab.0 }));
        if answer.get("exceptionDetails").is_some() { Value::Null } else { answer["result"]["value"].take() }
    }

    #[track_caller]
    pub fn await_that(&mut self, tab: &Tab, condition: &str) {
        let deadline = Instant::now() + Duration::from_secs(120);
        while self.evaluate(tab, condition) != true {
            assert!(Instant::now() < deadline, "{condition}: {}", self.evaluate(tab, "document.body.innerText"));
            std::thread::sleep(Duration::from_millis(50));
        }
    }

    fn send(&mut self, mut command: Value) -> std::io::Result<()> {
        self.last_id += 1;
        command["id"] = self.last_id.into();
        self.process.stdin.as_mut().unwrap().write_all(format!("{command}\0").as_bytes())
    }

    fn ask(&mut self, command: Value) -> Value {
        self.send(command).expect("chromium is on PATH");
        loop {
            let mut message = Vec::new();
            self.output.read_until(0, &mut message).unwrap();
            assert_eq!(message.pop(), Some(0), "Chromium has ended, or is not on PATH");
            let mut message: Value = serde_json::from_slice(&message).unwrap();
            if message["id"] == self.last_id {
                return message["result"].take();
            }
        }
    }
}

impl Drop for Browser {
    fn drop(&mut self) {
        _ = self.send(json!({ "method": "Browser.close" }));
        _ = self.process.wait();
    }
}
