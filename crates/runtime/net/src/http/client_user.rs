//! Which user of this machine is at the other end of a connection, by Linux's `sock_diag(7)`.

use std::io::{self, Read};
use std::net::{IpAddr, SocketAddr};

use socket2::{Socket, Type};

const SOCK_DIAG_BY_FAMILY: u16 = 20;
const TCP_ESTABLISHED: u8 = 1;
/// The sizes of `nlmsghdr`, `inet_diag_req_v2` and `inet_diag_msg`.
const HEADER_BYTES: usize = 16;
const REQUEST_BYTES: usize = 56;
const REPLY_BYTES: usize = 72;

/// The user who owns the client's socket. It fails if that is on another machine, or has been closed.
pub fn of(client: SocketAddr, server: SocketAddr) -> io::Result<u32> {
    let kind = Type::DGRAM.nonblocking();
    let mut kernel = Socket::new(libc::AF_NETLINK.into(), kind, Some(libc::NETLINK_SOCK_DIAG.into()))?;
    kernel.send(&request(client, server))?;
    let mut message = [0; HEADER_BYTES + REPLY_BYTES];
    kernel.read_exact(&mut message)?;
    let (header, reply) = message.split_at(HEADER_BYTES);
    // For want of the connection the kernel gives any listener on the client's port, and a closed one seems to be root's.
    if header[4..6] != SOCK_DIAG_BY_FAMILY.to_ne_bytes() || reply[1] != TCP_ESTABLISHED {
        return Err(io::ErrorKind::NotFound.into());
    }
    Ok(u32::from_ne_bytes(reply[64..68].try_into().expect("four bytes")))
}

fn request(source: SocketAddr, destination: SocketAddr) -> Vec<u8> {
    let family = if source.ip().to_canonical().is_ipv4() { libc::AF_INET } else { libc::AF_INET6 };
    let address = |of: SocketAddr| match of.ip().to_canonical() {
        IpAddr::V4(address) => (u128::from(address.to_bits()) << 96).to_be_bytes(),
        IpAddr::V6(address) => address.octets(),
    };
    let (sequence_and_port_id, any_state, any_interface, any_cookie) = ([0; 8], [0xff; 4], [0; 4], [0xff; 8]);
    [
        &((HEADER_BYTES + REQUEST_BYTES) as u32).to_ne_bytes()[..],
        &SOCK_DIAG_BY_FAMILY.to_ne_bytes(),
        &(libc::NLM_F_REQUEST as u16).to_ne_bytes(),
        &sequence_and_port_id,
        &[family as u8, libc::IPPROTO_TCP as u8, 0, 0],
        &any_state,
        &source.port().to_be_bytes(),
        &destination.port().to_be_bytes(),
        &address(source),
        &address(destination),
        &any_interface,
        &any_cookie,
    ]
    .concat()
}

#[cfg(test)]
mod tests {
    use std::net::{TcpListener, TcpStream};

    use super::*;

    #[test]
    fn only_an_open_connection_has_a_user() {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        let stream = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
        let (client, server) = (stream.local_addr().unwrap(), stream.peer_addr().unwrap());
        assert_eq!(of(client, server).unwrap(), crate::os::user());
        assert!(of(server, "127.0.0.1:1".parse().unwrap()).is_err(), "a listener passed for a client");
        stream.shutdown(std::net::Shutdown::Both).unwrap();
        assert!(of(client, server).is_err());
    }
}
