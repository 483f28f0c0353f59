//! How other threads report to the node's.

use std::io;
use std::sync::{Arc, Condvar, Mutex, MutexGuard, mpsc};
use std::time::Duration;

use becalm_node::{Bytes, CallId};
use mio::{Registry, Waker};

use crate::DiskEvent;
use becalm_net::net::Source;

#[derive(Debug, PartialEq)]
pub enum Report {
    Disk(DiskEvent),
    /// See [`becalm_node::Input::Fetched`].
    Fetched(Bytes, Option<Vec<u8>>),
    /// Entries that the store had at this checkpoint, for the cache.
    Preloaded(becalm_node::Position, Vec<(Bytes, Bytes)>, Unhandled),
    /// A call has ended. If it has no response, its service may have received it all the same.
    Called(CallId, Result<becalm_node::CallResponse, becalm_node::NoResponse>),
    /// The files of tokens' keys have changed. See [`becalm_node::Node::replace_key_sets`].
    KeySets {
        values: Vec<(usize, String)>,
        unusable: u64,
        shared: Vec<String>,
    },
    /// The process has had SIGTERM.
    Drain,
}

/// The sender of a report that has one of these sends no other until it has been dropped.
#[derive(Debug)]
pub struct Unhandled {
    pub(crate) _sender: mpsc::Sender<()>,
}

/// It is no part of what a report says.
impl PartialEq for Unhandled {
    fn eq(&self, _: &Unhandled) -> bool {
        true
    }
}

/// Each report answers an effect of the node, tells of a change in the disk or waits for the one before, which bounds how many can wait.
#[derive(Clone)]
pub struct Mailbox {
    sender: mpsc::Sender<Report>,
    alarm: Arc<Alarm>,
}

/// Wakes the node's thread: `waker` ends its poll, and `synced` its sleep.
struct Alarm {
    waker: Waker,
    synced: Condvar,
    unread: Mutex<Unread>,
}

/// The most urgent thing that has been posted since the node's thread last read its reports.
#[derive(Clone, Copy, PartialEq, PartialOrd)]
enum Unread {
    Nothing,
    Report,
    Sync,
}

impl Mailbox {
    pub fn new(registry: &Registry) -> io::Result<(Mailbox, mpsc::Receiver<Report>)> {
        let (sender, receiver) = mpsc::channel();
        let waker = Waker::new(registry, Source::Mailbox.token(0))?;
        let alarm = Alarm { waker, synced: Condvar::new(), unread: Mutex::new(Unread::Nothing) };
        Ok((Mailbox { sender, alarm: Arc::new(alarm) }, receiver))
    }

    pub fn post(&self, report: Report) {
        let urgency = if matches!(report, Report::Disk(DiskEvent::Synced(_))) { Unread::Sync } else { Unread::Report };
        // Sending and waking can fail only when the node's thread has gone.
        let _ = self.sender.send(report);
        let mut unread = self.unread();
        if *unread >= urgency {
            return;
        }
        *unread = urgency;
        drop(unread);
        let _ = self.alarm.waker.wake();
        if urgency == Unread::Sync {
            self.alarm.synced.notify_one();
        }
    }

    /// The node's thread calls this just before it takes all the reports, so that any later one wakes it again.
    pub fn mark_read(&self) {
        *self.unread() = Unread::Nothing;
    }

    /// Sleeps for `duration`, or until a sync has finished. Many replies wait for that, and have waited already.
    pub fn sleep(&self, duration: Duration) {
        // This waits only once. `wait_timeout_while` asks the clock how much is left, so under a stopped clock it never ends.
        let unread = self.unread();
        if *unread != Unread::Sync {
            drop(self.alarm.synced.wait_timeout(unread, duration));
        }
    }

    fn unread(&self) -> MutexGuard<'_, Unread> {
        self.alarm.unread.lock().expect("no holder panics")
    }
}

#[cfg(test)]
mod tests {
    use std::time::Instant;

    use becalm_node::Position;
    use mio::{Events, Poll};

    use super::*;

    #[test]
    fn the_first_unread_report_ends_a_poll() {
        let (mut poll, mut events) = (Poll::new().unwrap(), Events::with_capacity(4));
        let (mailbox, _reports) = Mailbox::new(poll.registry()).unwrap();
        let mut wakes = || {
            mailbox.post(Report::Called(1, Err("".into())));
            poll.poll(&mut events, Some(Duration::ZERO)).unwrap();
            !events.is_empty()
        };
        assert_eq!([wakes(), wakes()], [true, false]);
        mailbox.mark_read();
        assert!(wakes());
    }

    #[test]
    fn only_a_finished_sync_ends_a_sleep() {
        let (mailbox, _reports) = Mailbox::new(Poll::new().unwrap().registry()).unwrap();
        let (began, short) = (Instant::now(), Duration::from_millis(20));
        mailbox.post(Report::Called(1, Err("".into())));
        mailbox.sleep(short);
        assert!(began.elapsed() >= short);
        std::thread::scope(|scope| {
            scope.spawn(|| mailbox.post(Report::Disk(DiskEvent::Synced(Position(1)))));
            mailbox.sleep(Duration::from_secs(3600));
        });
    }
}
