//! What Linux can tell about connections that have not been read yet, and about bytes that have not arrived yet.
//! Other systems report no wait, an empty backlog and no such bytes.

use becalm_node::Micros;
use mio::net::{TcpListener, TcpStream};

/// What the kernel knows of a connection. Its times are as coarse as the kernel's tick, which is up to 10 ms.
#[derive(Default)]
pub struct State {
    pub has_hung_up: bool,
    /// The time since the connection was made, provided that nothing has been written to it.
    pub open_for: Micros,
    /// The time since bytes last arrived, or since the connection was made if none have.
    pub silent_for: Micros,
    /// The smoothed round trip, and the least of the last minutes. These two are exact.
    pub round_trip: Micros,
    pub least_round_trip: Micros,
    /// How many bytes the other end has acknowledged in all.
    pub acknowledged: u64,
}

#[cfg(target_os = "linux")]
pub fn state(stream: &TcpStream) -> State {
    /// `TCP_ESTABLISHED`, which the bindings do not name.
    const ESTABLISHED: u8 = 1;
    info(stream).map_or_else(State::default, |info| State {
        has_hung_up: info.tcpi_state != ESTABLISHED,
        open_for: Micros::from(info.tcpi_last_data_sent) * becalm_node::MILLISECOND,
        silent_for: Micros::from(info.tcpi_last_data_recv) * becalm_node::MILLISECOND,
        round_trip: info.tcpi_rtt.into(),
        least_round_trip: info.tcpi_min_rtt.into(),
        acknowledged: info.tcpi_bytes_acked,
    })
}

/// How many connections wait to be accepted, and how many can.
#[cfg(target_os = "linux")]
pub fn backlog(listener: &TcpListener) -> (usize, usize) {
    // For a listener, these two fields hold the length of its backlog and the limit on that.
    info(listener).map_or((0, 0), |info| (info.tcpi_unacked as usize, info.tcpi_sacked as usize))
}

/// How many of the bytes that were written the other end has yet to acknowledge. That can be megabytes.
#[cfg(target_os = "linux")]
pub fn unacknowledged(stream: &TcpStream) -> usize {
    let mut bytes: libc::c_int = 0;
    // SAFETY: the socket is open, and this request writes one `int`. If it fails, it writes nothing.
    unsafe { libc::ioctl(std::os::fd::AsRawFd::as_raw_fd(stream), libc::TIOCOUTQ, &mut bytes) };
    bytes as usize
}

#[cfg(target_os = "linux")]
fn info(socket: &impl std::os::fd::AsRawFd) -> Option<libc::tcp_info> {
    // SAFETY: the socket is open, zeros are a valid `tcp_info`, and the call is told its size.
    unsafe {
        let (mut info, mut size) = (std::mem::zeroed::<libc::tcp_info>(), size_of::<libc::tcp_info>() as u32);
        let to = (&raw mut info).cast();
        (libc::getsockopt(socket.as_raw_fd(), libc::IPPROTO_TCP, libc::TCP_INFO, to, &mut size) == 0).then_some(info)
    }
}

#[cfg(not(target_os = "linux"))]
pub fn state(_: &TcpStream) -> State {
    State::default()
}

#[cfg(not(target_os = "linux"))]
pub fn backlog(_: &TcpListener) -> (usize, usize) {
    (0, 0)
}

#[cfg(not(target_os = "linux"))]
pub fn unacknowledged(_: &TcpStream) -> usize {
    0
}
