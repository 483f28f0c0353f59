//! Opens a connection.

use std::io;
use std::net::SocketAddr;

use mio::net::TcpStream;

/// Between two addresses there are only 28,000 ports, and once half are open or in `TIME_WAIT`, Linux searches through
/// thousands for each new connection. So clients on loopback come from many addresses, as real ones do.
#[cfg(target_os = "linux")]
pub fn dial(server: SocketAddr) -> io::Result<TcpStream> {
    use std::os::fd::AsRawFd;

    use nix::errno::Errno;
    use nix::sys::socket::{AddressFamily, SockFlag, SockType, SockaddrIn, bind, connect, setsockopt, socket, sockopt};

    let server = match server {
        SocketAddr::V4(server) if server.ip().is_loopback() => SockaddrIn::from(server),
        _ => return TcpStream::connect(server),
    };
    let socket = socket(AddressFamily::Inet, SockType::Stream, SockFlag::SOCK_NONBLOCK | SockFlag::SOCK_CLOEXEC, None)?;
    // A port that `bind` chose could be shared with no other connection.
    setsockopt(&socket, sockopt::IpBindAddressNoPort, &true)?;
    bind(socket.as_raw_fd(), &SockaddrIn::new(127, 0, 0, rand::random_range(1..255), 0))?;
    match connect(socket.as_raw_fd(), &server) {
        Ok(()) | Err(Errno::EINPROGRESS) => Ok(socket.into()),
        Err(error) => Err(error.into()),
    }
}

#[cfg(not(target_os = "linux"))]
pub fn dial(server: SocketAddr) -> io::Result<TcpStream> {
    TcpStream::connect(server)
}
