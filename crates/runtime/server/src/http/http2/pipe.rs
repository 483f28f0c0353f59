//! The two buffers that the `h2` crate takes for a socket.
//!
//! Given a real socket, `h2` would need an async runtime, and would spend a system call on each longer response. This
//! way the node's loop decides when a connection is read, and writes all its responses at once.

use std::cell::RefCell;
use std::io;
use std::pin::Pin;
use std::rc::Rc;
use std::task::{Context, Poll};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

/// The most that is written to one connection in one iteration. The rest stays with its streams.
const MAX_OUTPUT: usize = 256 << 10;

#[derive(Clone, Default)]
pub struct Pipe(Rc<RefCell<Buffers>>);

#[derive(Default)]
struct Buffers {
    /// What the client has sent, of which `h2` has taken the first `taken` bytes.
    input: Vec<u8>,
    taken: usize,
    output: Vec<u8>,
    stalled: bool,
}

impl Pipe {
    pub fn feed(&self, bytes: &[u8]) {
        self.0.borrow_mut().input.extend_from_slice(bytes);
    }

    pub fn take_output(&self) -> Vec<u8> {
        std::mem::take(&mut self.0.borrow_mut().output)
    }

    /// Whether `h2` has input left, or has found the output full since [`Pipe::resume`] and so may have.
    pub fn is_stalled(&self) -> bool {
        let buffers = self.0.borrow();
        buffers.stalled || buffers.taken < buffers.input.len()
    }

    pub fn resume(&self) {
        self.0.borrow_mut().stalled = false;
    }

    pub fn is_full(&self) -> bool {
        self.0.borrow().output.len() >= MAX_OUTPUT
    }

    pub fn held(&self) -> usize {
        let buffers = self.0.borrow();
        buffers.input.capacity() + buffers.output.capacity()
    }
}

// Neither direction keeps the waker, because the loop knows when it has filled or emptied a buffer.

impl AsyncRead for Pipe {
    fn poll_read(self: Pin<&mut Self>, _: &mut Context, to: &mut ReadBuf) -> Poll<io::Result<()>> {
        let Buffers { input, taken, .. } = &mut *self.0.borrow_mut();
        if *taken == input.len() {
            (*input, *taken) = (Vec::new(), 0);
            return Poll::Pending;
        }
        let length = to.remaining().min(input.len() - *taken);
        to.put_slice(&input[*taken..][..length]);
        *taken += length;
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Pipe {
    fn poll_write(self: Pin<&mut Self>, _: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        let Buffers { output, stalled, .. } = &mut *self.0.borrow_mut();
        let length = bytes.len().min(MAX_OUTPUT - output.len());
        output.extend_from_slice(&bytes[..length]);
        *stalled |= length == 0;
        if length == 0 { Poll::Pending } else { Poll::Ready(Ok(length)) }
    }

    fn poll_flush(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, _: &mut Context) -> Poll<io::Result<()>> {
        Poll::Ready(Ok(()))
    }
}
