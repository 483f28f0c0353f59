//! Draining: how a node stops on SIGTERM without failing a request. `journal/failover.md` has the rules.
//!
//! Nothing is saved on the way out. A node must survive being killed at any moment, so that is still how it ends.

use std::io;
use std::time::Duration;

use becalm_cluster::DRAIN_LIMIT;
use becalm_node::{Input, MILLISECOND, Micros, Node, Time};
use signal_hook::consts::SIGTERM;
use signal_hook::iterator::Signals;

use becalm_disk::mailbox::{Mailbox, Report};
use becalm_net::http::Server;
use becalm_net::os;

/// A node stays for at least this long, so that its callers hear that they should go elsewhere. And it closes idle
/// connections only when no client has sent a request for this long, since a close could cross one. Each request uses up
/// a connection, so a client with a pool of them soon has none.
const NOTICE: Micros = 500 * MILLISECOND;
/// A gateway tells probes that it is not ready for this long before it refuses connections. Until a balancer knows, it may
/// spend all of a request's retries on the gateways of one machine, since those that refuse have the fewest requests.
const UNREADY_FOR: Micros = 500 * MILLISECOND;
const CHECK_EVERY: Duration = Duration::from_millis(20);

/// From now on SIGTERM posts [`Report::Drain`] again and again, and ends the process after [`DRAIN_LIMIT`] even if the
/// node's thread is stuck.
pub fn on_sigterm(mailbox: Mailbox) -> io::Result<()> {
    let mut signals = os::take_over(SIGTERM, || Signals::new([SIGTERM]))?;
    let wait = move || {
        signals.forever().next();
        for _ in 0..DRAIN_LIMIT.as_millis() / CHECK_EVERY.as_millis() {
            mailbox.post(Report::Drain);
            std::thread::sleep(CHECK_EVERY);
        }
        tracing::warn!("stops with work unfinished");
        os::exit()
    };
    std::thread::Builder::new().name("drain".into()).spawn(wait).map(drop)
}

#[derive(Default)]
pub struct Drain {
    /// Whether a [`Report::Drain`] has come since the last step.
    pub is_due: bool,
    began: Option<Time>,
    /// When a client last sent a request.
    pub used_at: Time,
    /// The external calls in flight. A new leader repeats them under the same keys, but a service may abandon an attempt
    /// whose caller hangs up, and refuse the repeat for a while.
    pub calls: usize,
}

impl Drain {
    /// Takes the next step, and returns whether the node may now exit.
    pub fn advance(&mut self, now: Time, node: &mut Node, server: Option<&mut Server>) -> bool {
        let began = *self.began.get_or_insert_with(|| {
            tracing::info!("draining");
            node.handle(now, Input::Drain);
            now
        });
        // Requests that begin any later might not finish within the limit.
        let last_call = began + DRAIN_LIMIT.as_micros() as Micros / 3;
        let refuses_from = began + if server.is_some() { UNREADY_FOR } else { 0 };
        let closes_idle = now >= last_call.min(self.used_at.max(refuses_from) + NOTICE);
        let has_no_clients = now >= refuses_from && server.is_none_or(|server| server.drain(closes_idle));
        closes_idle && has_no_clients && self.calls == 0 && node.is_drained()
    }
}
