//! Runs a real HAProxy on the configuration that `becalm balancer` wrote.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::path::Path;
use std::process::{Child, Command};
use std::time::{Duration, Instant};

pub struct Haproxy {
    /// It reloads on SIGUSR2, as under systemd. Its workers end when it does.
    pub master: Child,
    pub address: SocketAddr,
}

pub struct Response {
    pub status: u16,
    pub head: String,
    pub body: String,
}

impl Haproxy {
    /// `address` is where the configuration in `dir` listens. Its probes are made patient, since a busy machine can stall any process.
    pub fn start(dir: &Path, address: SocketAddr) -> Haproxy {
        let written = std::fs::read_to_string(dir.join("haproxy.cfg")).unwrap();
        let patient = written.replace("timeout check 1s", "timeout check 2s");
        std::fs::write(dir.join("haproxy.cfg"), patient.replace("inter 100ms fastinter 10ms", "inter 500ms")).unwrap();
        let mut command = Command::new("haproxy");
        command.args(["-W", "-db", "-f"]).arg(dir.join("haproxy.cfg"));
        let mut haproxy = Haproxy { master: command.spawn().expect("HAProxy is installed"), address };
        await_that(|| {
            assert!(haproxy.master.try_wait().unwrap().is_none(), "HAProxy has refused the configuration");
            TcpStream::connect(address).is_ok()
        });
        haproxy
    }

    pub fn get(&self, target: &str) -> Response {
        self.ask(&format!("GET {target} HTTP/1.1"))
    }

    /// `head` is a request's first line, and any headers of its own.
    pub fn ask(&self, head: &str) -> Response {
        let (mut stream, mut text) = (TcpStream::connect(self.address).unwrap(), String::new());
        stream.write_all(format!("{head}\r\nhost: site\r\nconnection: close\r\n\r\n").as_bytes()).unwrap();
        stream.read_to_string(&mut text).unwrap();
        let (head, body) = text.split_once("\r\n\r\n").expect("a response");
        Response { status: head[9..12].parse().unwrap(), head: head.into(), body: body.into() }
    }
}

impl Response {
    /// The status and the code, if this is a problem document.
    pub fn problem(&self) -> Option<(u16, String)> {
        let body: serde_json::Value = serde_json::from_str(&self.body).ok()?;
        self.head.contains("application/problem+json").then_some((self.status, body["code"].as_str()?.into()))
    }
}

impl Drop for Haproxy {
    fn drop(&mut self) {
        _ = self.master.kill().and_then(|()| self.master.wait());
    }
}

#[track_caller]
pub fn await_that(mut is_so: impl FnMut() -> bool) {
    let deadline = Instant::now() + Duration::from_secs(120);
    while !is_so() {
        assert!(Instant::now() < deadline, "it never came about");
        std::thread::sleep(Duration::from_millis(100));
    }
}
