//! The two frames that each side sends before a link is open: its hello, and then its proof that it has the cluster's
//! peer key. The proof signs both hellos, each of which has a fresh nonce, so an old one is of no use.
//!
//! Packets are not signed. Without TLS, the link is as safe after the handshake as the TCP connection is.

use std::io;
use std::net::SocketAddr;

use becalm_node::NodeId;

use super::directory::{Hello, PeerDirectory};
use super::refusal;

pub struct Handshake {
    dialed: Option<NodeId>,
    /// The connection's two ends, the caller's first, if it is on loopback.
    ends: String,
    our_hello: Vec<u8>,
    their_hello: Option<(Hello, Vec<u8>)>,
}

pub enum Step {
    Send(Vec<u8>),
    Open(Box<Hello>),
}

impl Handshake {
    /// `dialed` is the node that we are calling, or `None` if we were called.
    pub fn new(directory: &PeerDirectory, dialed: Option<NodeId>, local: SocketAddr, remote: SocketAddr) -> Handshake {
        // Any local user can listen at a node's address while it is down, and then pass a caller's handshake on to it
        // when it is back. Signing the addresses defeats that. On a network they may be translated, and TLS does it.
        let (caller, called) = if dialed.is_some() { (local, remote) } else { (remote, local) };
        let ends = if called.ip().is_loopback() { format!("{caller} {called}") } else { String::new() };
        let hello = Hello {
            nonce: becalm_cluster::nonce(),
            accepts: directory.activation.accepted(),
            guards: directory.keeper.digest(),
            ..directory.hello.clone()
        };
        Handshake { dialed, ends, our_hello: serde_json::to_vec(&hello).expect("plain data"), their_hello: None }
    }

    pub fn hello(&self) -> &[u8] {
        &self.our_hello
    }

    pub fn receive(&mut self, frame: &[u8], directory: &PeerDirectory) -> io::Result<Step> {
        // The side is signed too, or a stranger could call two nodes and have each answer for it to the other.
        let side = |is_caller| if is_caller { &b"caller"[..] } else { b"called" };
        let (we_called, ends) = (self.dialed.is_some(), self.ends.as_bytes());
        let Some((hello, their_hello)) = self.their_hello.take() else {
            self.their_hello = Some((directory.admit(frame, self.dialed)?, frame.into()));
            return Ok(Step::Send(directory.key.sign(&[side(we_called), ends, &self.our_hello, frame]).into()));
        };
        if !directory.key.has_signed(&[side(!we_called), ends, &their_hello, &self.our_hello], frame) {
            return Err(refusal(format!("calls itself `{}`, but cannot prove that it has the `peer_key`", hello.name)));
        }
        Ok(Step::Open(Box::new(hello)))
    }
}
