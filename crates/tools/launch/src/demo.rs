//! `becalm.toml`, beside a program: what `up` needs to run it with no settings. `docs/up.md` has an example.

use std::collections::BTreeMap;
use std::io::ErrorKind;
use std::net::SocketAddr;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use becalm_ir::{Program, SettingId};
use serde::Deserialize;

use crate::settings::{Settings, secret_file};
use crate::usable::Values;

pub const FILE: &str = "becalm.toml";

#[derive(Default, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Demo {
    pub generate: Vec<String>,
    settings: BTreeMap<String, toml::Value>,
    #[serde(rename = "stub_service")]
    pub stubs: Vec<StubService>,
    #[serde(rename = "seed")]
    pub seeds: Vec<Request>,
    #[serde(rename = "try")]
    pub tries: Vec<Request>,
}

/// A process that stands in for an external service. In its command and settings, `{address}` is the host and port on
/// which it must listen.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StubService {
    pub name: String,
    pub stands_in_for: String,
    /// Run in the program's folder.
    pub command: Vec<String>,
    pub settings: BTreeMap<String, String>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Request {
    /// The method and the path.
    pub request: String,
    /// The setting that holds the token.
    pub bearer: Option<String>,
    pub body: Option<serde_json::Value>,
}

/// What has come of sending a request once.
pub enum Attempt {
    /// The status and the body.
    Answered(u16, String),
    /// It had no answer, or one that says to send it again. This is the reason, in words.
    ToBeRepeated(String),
}

impl Demo {
    pub fn load(folder: &Path) -> Result<Demo> {
        let path = folder.join(FILE);
        match becalm_cluster::read_text(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(Demo::default()),
            text => toml::from_str(&text?).with_context(|| format!("cannot read {}", path.display())),
        }
    }

    pub fn values(&self) -> Values {
        let text = |value: &toml::Value| value.as_str().map_or_else(|| value.to_string(), str::to_owned);
        self.settings.iter().map(|(name, value)| (name.clone(), text(value))).collect()
    }
}

impl StubService {
    pub fn settings_at(&self, address: SocketAddr) -> impl Iterator<Item = (String, String)> {
        self.settings.iter().map(move |(name, value)| (name.clone(), fill_in(value, address)))
    }

    /// The names of the program's services whose addresses it decides.
    pub fn services<'a>(&self, program: &'a Program) -> impl Iterator<Item = &'a str> {
        let is_ours = |id: SettingId| program.settings[id].name == self.stands_in_for;
        let services =
            program.services.iter().filter(move |it| it.settings_of_address(program).into_iter().any(is_ours));
        services.map(|service| service.name.as_str())
    }
}

pub fn fill_in(template: &str, address: SocketAddr) -> String {
    template.replace("{address}", &address.to_string())
}

impl Request {
    pub fn get(path: &str) -> Request {
        Request { request: format!("GET {path}"), bearer: None, body: None }
    }

    fn method_and_path(&self) -> Result<(&str, &str)> {
        self.request.split_once(' ').with_context(|| format!("`{}` in {FILE} is not like `GET /path`", self.request))
    }

    /// Refuses a request that no route of the program could take, or that cannot be sent.
    pub fn check(&self, program: &Program) -> Result<()> {
        let ((method, path), request) = (self.method_and_path()?, &self.request);
        ensure!(
            program.requests.iter().any(|it| it.method.name() == method),
            "the seed `{request}` in {FILE} has a method that no request of the program has. Write it in capitals"
        );
        ensure!(
            path.starts_with('/') && path.parse::<ureq::http::uri::PathAndQuery>().is_ok(),
            "the seed `{request}` in {FILE} has no usable path. Begin that with `/`, and write a space as `%20`"
        );
        Ok(())
    }

    /// Fails if another attempt could not succeed either.
    pub fn send(&self, base: &str, settings: &Settings) -> Result<Attempt> {
        let (method, path) = self.method_and_path()?;
        let mut request = ureq::http::Request::builder().method(method).uri(format!("{base}{path}"));
        if let Some(setting) = &self.bearer {
            let Some(token) = settings.get(setting) else { bail!("`{}` needs the setting `{setting}`", self.request) };
            request = request.header("Authorization", format!("Bearer {token}"));
        }
        let body = self.body.as_ref().map(ToString::to_string).unwrap_or_default();
        let request = request.header("Content-Type", "application/json").body(body)?;
        let config = ureq::Agent::config_builder().proxy(None).http_status_as_error(false);
        let agent = config.timeout_global(Some(Duration::from_secs(12))).build().new_agent();
        let answer = agent.run(request).and_then(|mut it| Ok((it.status().as_u16(), it.body_mut().read_to_string()?)));
        match answer {
            Ok((status @ (503 | 504), body)) => {
                Ok(Attempt::ToBeRepeated(format!("it was answered with {status}: {body}")))
            }
            Ok((status, body)) => Ok(Attempt::Answered(status, body)),
            Err(error @ (ureq::Error::Io(_) | ureq::Error::Timeout(_) | ureq::Error::ConnectionFailed)) => {
                Ok(Attempt::ToBeRepeated(format!("it had no answer: {error}")))
            }
            Err(error) => Err(error).with_context(|| format!("cannot send `{}`", self.request)),
        }
    }

    /// A token goes from its file in `dir` to curl through a pipe, so that it is in no command line.
    pub fn as_curl(&self, base: &str, dir: &Path) -> Result<String> {
        let (method, path) = self.method_and_path()?;
        let mut words = vec!["curl".to_owned()];
        if method != "GET" {
            words.push(format!("-X {method}"));
        }
        words.push(quoted(&format!("{base}{path}")));
        if let Some(name) = &self.bearer {
            let file = quoted(&dir.join(secret_file(name)).to_string_lossy());
            words.insert(0, format!("sed 's/^/Authorization: Bearer /' {file} |"));
            words.push("-H @-".to_owned());
        }
        words.extend(self.body.iter().map(|body| format!("-d {}", quoted(&body.to_string()))));
        Ok(words.join(" "))
    }
}

fn quoted(word: &str) -> String {
    let plain = word.chars().all(|c| c.is_ascii_alphanumeric() || "/:.-_".contains(c));
    if plain { word.to_owned() } else { format!("'{}'", word.replace('\'', r"'\''")) }
}

#[test]
fn a_seed_that_cannot_be_sent_is_refused_and_never_repeated() {
    let program = becalm_resolve::resolve(r#"request add(item: Text) = PUT "/{item}"  add |> reply {}"#).unwrap();
    let seed = |request: &str| Request { request: request.into(), bearer: None, body: None };
    let is_accepted = |request| seed(request).check(&program).is_ok();
    assert_eq!(["PUT /pen", "put /pen", "PUT pen", "PUT /a pen"].map(is_accepted), [true, false, false, false]);
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let base = format!("http://{}", listener.local_addr().unwrap());
    assert!(seed("put /pen").send(&base, &Settings::default()).is_err());
}
