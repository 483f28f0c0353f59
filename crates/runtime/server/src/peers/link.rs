//! One connection to a peer, from the first SYN to the last packet.

use std::io;
use std::net::SocketAddr;
use std::time::Duration;

use becalm_cluster::guards::Guards;
use becalm_node::{MILLISECOND, Micros, NodeId, SECOND, Time};
use mio::net::TcpStream;
use mio::{Registry, Token};
use socket2::{Domain, SockRef, Type};

use super::directory::{Hello, PeerDirectory};
use super::frame::{self, MAX_PACKET};
use super::guards::GUARDS;
use super::handshake::{Handshake, Step};
use super::maps::{ABOUT_THE_MAP, Said};
use super::tls::Session;
use super::{envelope, refusal};
use becalm_net::net::Socket;

const MAX_HELLO: usize = 4096;
/// The time for each stage of opening a link. TCP would send its SYN again after this long, and then ever more slowly. A
/// fresh attempt does better.
const STAGE_LIMIT: Micros = SECOND;
/// A link is dropped when what it sent has gone unacknowledged for this long, and some round trips. Otherwise TCP
/// would back off during a partition, stay silent long after it, and then deliver what nobody is waiting for.
const SILENCE_LIMIT: Micros = 500 * MILLISECOND;

#[derive(Clone, Copy, PartialEq)]
pub enum Stage {
    Connecting,
    Greeting,
    Open(NodeId),
}

/// Begins a frame that has no envelopes, but the versions that its sender accepts. No envelope begins so.
const ANNOUNCEMENT: u8 = 0xFF;

pub struct Link {
    pub socket: Socket,
    pub stage: Stage,
    /// `None` if the other side called us.
    pub dialed: Option<NodeId>,
    pub remote: SocketAddr,
    /// Whether it is on the list of ready links.
    pub listed: bool,
    /// The writes since its round trip was last measured, if it leads to another machine.
    pub remote_writes: u32,
    /// By when it must have left the stage that it is in, unless that is `Open`.
    pub deadline: Time,
    began: Time,
    session: Option<Session>,
    /// While the stage is `Greeting`.
    handshake: Option<Box<Handshake>>,
    /// The hello of a peer that has proved who it is, for as long as only its own, later map has it.
    pub parked: Option<Box<Hello>>,
    pub parked_guards: Guards,
    pub maps: Said,
    /// The start of a frame.
    input: Vec<u8>,
}

impl Link {
    pub fn dial(
        now: Time,
        to: NodeId,
        directory: &mut PeerDirectory,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Link> {
        let remote = directory.locate(to)?;
        let socket = socket2::Socket::new(Domain::for_address(remote), Type::STREAM, None)?;
        socket.set_nonblocking(true)?;
        // From the node's own address, so that one firewall rule cuts it off in both directions.
        if directory.address.is_ipv4() == remote.is_ipv4() {
            socket.bind(&SocketAddr::new(directory.address.ip(), 0).into())?;
        }
        match socket.connect(&remote.into()) {
            Err(error) if error.raw_os_error() != Some(libc::EINPROGRESS) => Err(error),
            _ => Link::new(now, Socket::new(TcpStream::from_std(socket.into()), registry, token)?, remote, Some(to)),
        }
    }

    pub fn new(now: Time, socket: Socket, remote: SocketAddr, dialed: Option<NodeId>) -> io::Result<Link> {
        // Closing then discards what is unsent, which would only be stale.
        SockRef::from(&socket.stream).set_linger(Some(Duration::ZERO))?;
        let (stage, deadline) = (Stage::Connecting, now + STAGE_LIMIT);
        Ok(Link {
            socket,
            stage,
            dialed,
            remote,
            listed: false,
            remote_writes: 0,
            deadline,
            began: now,
            session: None,
            handshake: None,
            parked: None,
            parked_guards: Guards::default(),
            maps: Said::default(),
            input: Vec::new(),
        })
    }

    pub fn is_connected(&self) -> io::Result<bool> {
        match self.socket.stream.take_error()? {
            Some(error) => Err(error),
            None => Ok(self.socket.stream.peer_addr().is_ok()),
        }
    }

    /// Both sides say hello without waiting for the other, so both can report a mismatch.
    pub fn greet(&mut self, now: Time, directory: &PeerDirectory) -> io::Result<()> {
        let dialed = self.dialed.map(|id| directory.members[id as usize].certificate.as_str());
        self.session = directory.tls.as_ref().map(|tls| tls.session(dialed)).transpose()?;
        // Who was called has no measure of the round trip, and allows for a long one.
        let round_trip = if self.dialed.is_some() { now - self.began } else { SECOND };
        (self.stage, self.deadline) = (Stage::Greeting, now + STAGE_LIMIT + 4 * round_trip);
        let handshake = Handshake::new(directory, self.dialed, self.socket.stream.local_addr()?, self.remote);
        self.write_frame(handshake.hello())?;
        (self.handshake, self.maps.ours) = (Some(Box::new(handshake)), directory.hello.map_stage());
        Ok(())
    }

    /// Says which versions of the program this node now accepts.
    pub fn announce(&mut self, accepted: &[u64]) -> io::Result<()> {
        self.write_frame(&Vec::from_iter(
            [ANNOUNCEMENT].into_iter().chain(accepted.iter().flat_map(|it| it.to_le_bytes())),
        ))
    }

    pub fn write_frame(&mut self, contents: &[u8]) -> io::Result<()> {
        let mut bytes = Vec::new();
        frame::put(&mut bytes, contents);
        self.write(&bytes)
    }

    pub fn write(&mut self, frames: &[u8]) -> io::Result<()> {
        match &mut self.session {
            Some(session) => self.socket.write(&session.encrypt(frames)?),
            None => self.socket.write(frames),
        }
    }

    /// Reads once, and delivers the frames that are complete. Returns the peer's hello if this has ended the handshake.
    pub fn read(
        &mut self,
        now: Time,
        buffer: &mut [u8],
        directory: &PeerDirectory,
        deliver: &mut dyn FnMut(NodeId, &[u8]) -> io::Result<()>,
    ) -> io::Result<Option<Hello>> {
        let mut fresh = self.socket.read(buffer)?;
        let mut kept = std::mem::take(&mut self.input);
        if let Some(session) = &mut self.session {
            let decrypted = session.decrypt(std::mem::take(&mut fresh), &mut kept);
            // The handshake's next step, or the alert that tells the other side why it failed.
            let answered = self.write(&[]);
            decrypted.and(answered)?;
        } else if !kept.is_empty() {
            kept.extend_from_slice(std::mem::take(&mut fresh));
        }
        let mut rest = if kept.is_empty() { fresh } else { &kept };

        while let Some(handshake) = &mut self.handshake
            && let Some(frame) = frame::take(&mut rest, MAX_HELLO)?
        {
            match handshake.receive(frame, directory)? {
                Step::Send(proof) => self.write_frame(&proof)?,
                Step::Open(hello) => {
                    (self.handshake, self.maps.theirs, self.parked) = (None, hello.map_stage(), Some(hello))
                }
            }
        }
        let hello = self.parked.take_if(|hello| !directory.lacks(hello));
        let hello = hello.map(|hello| self.open(now, *hello, directory)).transpose()?;
        if matches!(self.stage, Stage::Open(_)) || self.parked.is_some() {
            while let Some(frame) = frame::take(&mut rest, MAX_PACKET + envelope::OVERHEAD)? {
                match (frame, self.stage) {
                    ([ABOUT_THE_MAP, word @ ..], _) => self.handle_word(word, directory)?,
                    ([GUARDS, guards @ ..], _) => self.receive_guards(guards, directory)?,
                    ([ANNOUNCEMENT, accepted @ ..], Stage::Open(from)) => {
                        let accepted = Vec::from_iter(accepted.as_chunks().0.iter().map(|&it| u64::from_le_bytes(it)));
                        directory.agree_on_program(&directory.members[from as usize].name, &accepted)?;
                    }
                    ([ANNOUNCEMENT, ..], _) => return Err(io::Error::other("the peer's hello is out of date")),
                    (_, Stage::Open(from)) => deliver(from, frame)?,
                    _ => {}
                }
            }
        }
        // A long frame grows in place.
        self.input = if rest.len() == kept.len() { kept } else { rest.to_vec() };
        Ok(hello)
    }

    /// The link stays shut to a process of another generation than our map has.
    fn open(&mut self, now: Time, hello: Hello, directory: &PeerDirectory) -> io::Result<Hello> {
        directory.check(&hello, self.dialed)?;
        let certificate = &directory.members[hello.id as usize].certificate;
        if self.session.as_ref().is_some_and(|session| !session.is_with(certificate)) {
            return Err(refusal(format!("calls itself `{}`, but has another node's certificate", hello.name)));
        }
        if directory.compare_generations(&hello, hello.id).is_ne() {
            return Ok(hello);
        }
        directory.protect_folder(&hello)?;
        directory.agree_on_program(&hello.name, &hello.accepts)?;
        directory.keeper.learn(&std::mem::take(&mut self.parked_guards));
        directory.keeper.greet(hello.guards).iter().try_for_each(|guards| self.send_guards(guards))?;
        self.stage = Stage::Open(hello.id);
        // The handshake took at least a round trip.
        let limit = Duration::from_micros(SILENCE_LIMIT + (4 * (now - self.began)).min(2 * SECOND));
        #[cfg(target_os = "linux")]
        SockRef::from(&self.socket.stream).set_tcp_user_timeout(Some(limit))?;
        tracing::debug!(peer = hello.name, ?limit, "connected");
        Ok(hello)
    }
}
