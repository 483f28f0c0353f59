//! The health checks of the balancer for which the generator stands in.
//!
//! A slow request says nothing of its gateway, since a checkout may rightly wait for long. Only a probe of the admin port does.

use std::net::SocketAddr;

use crate::clock::{Clock, MILLISECOND, Micros};
use crate::http::{Pool, Reply};

/// A gateway that has left a probe unanswered for this long is silent.
pub const SILENCE: Micros = 200 * MILLISECOND;
const PROBE_EVERY: Micros = 50 * MILLISECOND;

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Health {
    /// No probe has ever been answered, as when a firewall keeps this machine from the admin port.
    #[default]
    Unknown,
    Ready,
    /// It keeps the requests that it has, and gets no more.
    Unready,
    Silent,
}

pub struct Probes {
    clock: Clock,
    pool: Pool<usize>,
    admins: Vec<SocketAddr>,
    /// By admin port: its health, and when its next probe is due unless one is under way.
    probed: Vec<(Health, Option<Micros>)>,
}

impl Probes {
    pub fn new() -> std::io::Result<Probes> {
        let clock = Clock::start();
        Ok(Probes { clock, pool: Pool::new(&[], usize::MAX, 1, clock)?, admins: Vec::new(), probed: Vec::new() })
    }

    /// Sends the probes that are due, waits a moment for answers, and gives the health of each gateway that has an admin port.
    pub fn advance(&mut self, admins: &[Option<SocketAddr>]) -> std::io::Result<Vec<Health>> {
        let indexes = Vec::from_iter(admins.iter().map(|admin| admin.map(|admin| self.index_of(admin))));
        let now = self.clock.now();
        for &index in indexes.iter().flatten() {
            if self.probed[index].1.take_if(|due| *due <= now).is_some() {
                // An admin port answers only to its own address or name.
                let probe = format!("GET /ready HTTP/1.1\r\nhost: {}\r\n\r\n", self.admins[index]);
                self.pool.send(index, probe.as_bytes(), index, now + SILENCE);
            }
        }
        self.clock.sleep_until(now + PROBE_EVERY / 5);
        self.receive()?;
        self.pool.expire(now);
        self.receive()?;
        Ok(indexes.iter().map(|index| index.map_or(Health::Unknown, |index| self.probed[index].0)).collect())
    }

    fn receive(&mut self) -> std::io::Result<()> {
        let (probed, now) = (&mut self.probed, self.clock.now());
        self.pool.wait(0, |index, reply| {
            let (health, due) = &mut probed[index];
            *due = Some(now + PROBE_EVERY);
            *health = match reply {
                Reply::Http(response) if response.status == 200 => Health::Ready,
                Reply::Http(_) => Health::Unready,
                Reply::Unsent | Reply::Lost if *health == Health::Unknown => Health::Unknown,
                Reply::Unsent | Reply::Lost => Health::Silent,
            };
        })
    }

    fn index_of(&mut self, admin: SocketAddr) -> usize {
        self.admins.iter().position(|known| *known == admin).unwrap_or_else(|| {
            self.admins.push(admin);
            self.probed.push((Health::Unknown, Some(0)));
            self.pool.follow(&self.admins, &[]);
            self.admins.len() - 1
        })
    }
}

#[cfg(test)]
mod tests {
    use std::io::{Read, Write};
    use std::net::TcpListener;

    use super::*;

    #[test]
    fn a_gateway_is_silent_only_if_it_has_answered_before() {
        let [port, closed] = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let admins = [Some(port.local_addr().unwrap()), Some(closed.local_addr().unwrap()), None];
        let answers = std::sync::Arc::new(std::sync::Mutex::new(Some("200 OK")));
        let status = answers.clone();
        std::thread::spawn(move || {
            for mut stream in port.incoming().flatten() {
                while stream.read(&mut [0; 1024]).is_ok_and(|length| length > 0) {
                    let answer = status.lock().unwrap().map(|it| format!("HTTP/1.1 {it}\r\ncontent-length: 0\r\n\r\n"));
                    _ = stream.write_all(answer.unwrap_or_default().as_bytes());
                }
            }
        });
        let mut probes = Probes::new().unwrap();
        for (answer, health) in
            [(Some("200 OK"), Health::Ready), (None, Health::Silent), (Some("503 No"), Health::Unready)]
        {
            *answers.lock().unwrap() = answer;
            while probes.advance(&admins).unwrap() != [health, Health::Unknown, Health::Unknown] {
                assert!(probes.clock.now() < 600 * SILENCE, "the gateway was never found {health:?}");
            }
        }
    }
}
