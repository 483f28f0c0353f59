//! Processes that stand in for external services.

use std::net::{SocketAddr, TcpStream};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use anyhow::{Context, Result, bail};

use crate::demo::{StubService, fill_in};
use crate::group::{Group, Process};
use crate::layout::Addresses;
use crate::settings::Settings;

/// A stub service that is needed, and where it is to listen.
pub struct Placed<'a> {
    pub stub: &'a StubService,
    pub address: SocketAddr,
}

impl<'a> Placed<'a> {
    /// Offers the stub service's settings. `None` if there is already a value for the one that it stands in for.
    pub fn of(stub: &'a StubService, settings: &mut Settings, addresses: &mut Addresses) -> Result<Option<Self>> {
        // Taken in any case, so that the nodes' addresses do not depend on the settings.
        let host = addresses.host();
        if settings.get(&stub.stands_in_for).is_some() {
            return Ok(None);
        }
        let placed = Placed { stub, address: addresses.port(host)? };
        stub.settings_at(placed.address).for_each(|(name, value)| settings.offer(&name, value));
        Ok(Some(placed))
    }

    /// Waits until it listens, which takes a while if it must first be compiled.
    pub fn start(&self, group: &Group, folder: &Path, dir: &Path) -> Result<Process> {
        let StubService { name, command, stands_in_for, .. } = self.stub;
        let (program, args) = command.split_first().with_context(|| format!("`{name}` has no command"))?;
        eprintln!("Starting {name}, a stand-in for `{stands_in_for}`");
        let mut command = Command::new(program);
        command.args(args.iter().map(|arg| fill_in(arg, self.address))).current_dir(folder).stdin(Stdio::null());
        let mut process = group.supervise(name, &mut command, dir)?;
        while TcpStream::connect(self.address).is_err() {
            if let Some(obituary) = process.obituary() {
                bail!("{obituary}\nTo do without it, add --set {stands_in_for}=...");
            }
            std::thread::sleep(Duration::from_millis(50));
        }
        Ok(process)
    }
}
