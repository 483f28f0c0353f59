//! What Linux can tell about connections that have not been read yet, and how it is asked to take no more of them.
//! Other systems report no wait and an empty backlog.

use std::io;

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
}

#[cfg(target_os = "linux")]
pub fn state(stream: &TcpStream) -> State {
    /// `TCP_ESTABLISHED`, which the bindings do not name.
    const ESTABLISHED: u8 = 1;
    info(stream).map_or_else(State::default, |info| State {
        has_hung_up: info.tcpi_state != ESTABLISHED,
        open_for: Micros::from(info.tcpi_last_data_sent) * becalm_node::MILLISECOND,
        silent_for: Micros::from(info.tcpi_last_data_recv) * becalm_node::MILLISECOND,
    })
}

#[cfg(target_os = "linux")]
pub fn is_backlog_half_full(listener: &TcpListener) -> bool {
    // For a listener, these two fields hold the length of its backlog and the limit on that.
    info(listener).is_some_and(|info| info.tcpi_unacked > info.tcpi_sacked / 2)
}

/// Has the kernel ignore attempts to connect, or heed them again. A handshake that has begun can still finish.
#[cfg(target_os = "linux")]
pub fn ignore_new_connections(listener: &TcpListener, ignore: bool) -> io::Result<()> {
    use libc::{BPF_ABS, BPF_B, BPF_JMP, BPF_JSET, BPF_K, BPF_LD, BPF_RET};
    let step = |code: u32, skip_if_false, operand| socket2::SockFilter::new(code as u16, 0, skip_if_false, operand);
    // Byte 13 of a TCP header has its flags, of which 2 is SYN. A filter returns how much of the packet to keep.
    let drop_syn = [
        step(BPF_LD | BPF_B | BPF_ABS, 0, 13),
        step(BPF_JMP | BPF_JSET | BPF_K, 1, 2),
        step(BPF_RET | BPF_K, 0, 0),
        step(BPF_RET | BPF_K, 0, u32::MAX),
    ];
    let socket = socket2::SockRef::from(listener);
    if ignore { socket.attach_filter(&drop_syn) } else { socket.detach_filter() }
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
pub fn is_backlog_half_full(_: &TcpListener) -> bool {
    false
}

#[cfg(not(target_os = "linux"))]
pub fn ignore_new_connections(_: &TcpListener, _: bool) -> io::Result<()> {
    Ok(())
}
