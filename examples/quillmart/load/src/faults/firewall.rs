//! Partitions between nodes on this machine's loopback addresses, with nftables.
//!
//! Each rule names two nodes' own addresses, so no other traffic is touched. The rules are in a table that belongs
//! to one `nft` process, which reads from a pipe of ours. However we end, the pipe closes, `nft` exits, and the kernel
//! removes the table.

use std::io::{BufRead, BufReader, Write};
use std::net::Ipv4Addr;
use std::process::{Child, Command, Stdio};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use anyhow::{Context, Result, ensure};

/// Drops every packet between two sides, for as long as it lives.
pub struct Partition(Child);

impl Partition {
    pub fn between(side: &[Ipv4Addr], others: &[Ipv4Addr]) -> Result<Partition> {
        static TABLES: AtomicU32 = AtomicU32::new(0);
        let table = format!("ip quillmart_{}_{}", std::process::id(), TABLES.fetch_add(1, Relaxed));
        let is_own = |address: &Ipv4Addr| address.is_loopback() && *address != Ipv4Addr::LOCALHOST;
        ensure!(side.iter().chain(others).all(is_own), "a partition needs a loopback address for each node");
        let pairs = side.iter().flat_map(|a| others.iter().flat_map(move |b| [(a, b), (b, a)]));
        let rules: String = pairs.map(|(from, to)| format!("ip saddr {from} ip daddr {to} drop; ")).collect();
        // On input, so that the sender is not told.
        let chain = format!("chain cut {{ type filter hook input priority 0; {rules}}}");
        let mut nft = Command::new("nft");
        let nft = nft.arg("--interactive").stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::null());
        let mut partition = Partition(nft.spawn().context("a partition needs nftables")?);
        let commands = partition.0.stdin.as_mut().expect("it is piped");
        // The last command prints something whether or not the first worked.
        writeln!(commands, "table {table} {{ flags owner; {chain}; }}\nlist table {table}\ndescribe tcp dport")?;
        let output = BufReader::new(partition.0.stdout.as_mut().expect("it is piped")).lines().map_while(Result::ok);
        let listing: Vec<_> = output.take_while(|line| !line.contains("datatype")).collect();
        let made = listing.iter().any(|line| line.trim() == "chain cut {");
        ensure!(made, "nft made no table: a partition needs root, and Linux 5.13 or later");
        Ok(partition)
    }
}

impl Drop for Partition {
    fn drop(&mut self) {
        // An error means that it has gone already.
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}
