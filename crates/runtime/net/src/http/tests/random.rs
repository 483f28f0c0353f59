//! Random conversations in HTTP/2, in which the client keeps its own account of the windows and of each stream.

use std::collections::BTreeMap;

use rustls::version::{TLS12, TLS13};

use super::client::*;
use super::http2::{respond, rig};

const DEFAULT_WINDOW: i64 = 65_535;
const PADDED: u8 = 0x08;

struct Random(u64);

impl Random {
    fn below(&mut self, limit: usize) -> usize {
        self.0 = self.0.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        (self.0 >> 33) as usize % limit
    }

    /// Small sizes are as likely as large ones.
    fn size(&mut self, most: usize) -> usize {
        let halvings = self.below(most.ilog2() as usize);
        self.below(most >> halvings)
    }

    fn pick<T: Copy>(&mut self, items: impl Iterator<Item = T>) -> Option<T> {
        let items = Vec::from_iter(items);
        items.get(self.below(items.len().max(1))).copied()
    }
}

#[derive(Default)]
struct Stream {
    /// What has been sent of the request's body, which begins by naming the stream.
    body: String,
    is_complete: bool,
    is_reset: bool,
    /// What the client has granted beyond the first window, less what it has received.
    credit: i64,
    received: Vec<u8>,
    is_answered: bool,
}

struct Talker {
    client: Client,
    name: usize,
    streams: BTreeMap<u32, Stream>,
    window: i64,
    /// The first window of a stream by the last settings that were acknowledged, and by those that have yet to be.
    first_windows: Vec<i64>,
}

impl Talker {
    fn new(mut client: Client, name: usize) -> Talker {
        client.output.extend(PREFACE);
        let mut talker = Talker {
            client,
            name,
            streams: BTreeMap::new(),
            window: DEFAULT_WINDOW,
            first_windows: vec![DEFAULT_WINDOW],
        };
        talker.set_first_window(1000);
        talker
    }

    fn set_first_window(&mut self, size: usize) {
        self.client.frame(SETTINGS, 0, 0, &[&[0, 4][..], &(size as u32).to_be_bytes()].concat());
        self.first_windows.push(size as i64);
    }

    fn widen(&mut self, id: u32, by: usize) {
        self.client.frame(WINDOW_UPDATE, 0, id, &(by as u32).to_be_bytes());
        *self.streams.get_mut(&id).map_or(&mut self.window, |stream| &mut stream.credit) += by as i64;
    }

    fn complete(&mut self, id: u32, with_trailers: bool) {
        match with_trailers {
            true => self.client.frame(HEADERS, END_HEADERS | END, id, &encode(&[("a", "b")])),
            false => self.client.frame(DATA, END, id, b""),
        }
        self.streams.get_mut(&id).unwrap().is_complete = true;
    }

    fn unfinished(&self) -> impl Iterator<Item = u32> {
        self.streams.iter().filter(|(_, stream)| !stream.is_complete && !stream.is_reset).map(|(&id, _)| id)
    }

    fn act(&mut self, random: &mut Random) {
        let (unfinished, any) = (random.pick(self.unfinished()), random.pick(self.streams.keys().copied()));
        match (random.below(16), unfinished, any) {
            (0..3, ..) => {
                let id = self.client.open("POST", "/p", &[], 0);
                self.client.frame(CONTINUATION, END_HEADERS, id, &encode(&[("a", &"b".repeat(random.size(9000)))]));
                let body = format!("{} {id} ", self.name);
                self.client.data(id, &body);
                self.streams.insert(id, Stream { body, ..Stream::default() });
            }
            (3..7, Some(id), _) if self.streams[&id].body.len() < 30_000 => {
                let (piece, padding) = (id.to_string().repeat(random.size(4000)), random.size(256));
                self.client.frame(DATA, PADDED, id, &[&[padding as u8], piece.as_bytes(), &vec![0; padding]].concat());
                self.streams.get_mut(&id).unwrap().body += &piece;
            }
            (7..9, Some(id), _) => self.complete(id, random.below(2) == 0),
            (9, _, Some(id)) => {
                self.client.reset(id);
                self.streams.get_mut(&id).unwrap().is_reset = true;
            }
            (10..12, _, Some(id)) => self.widen(id, 1 + random.size(50_000)),
            (12, ..) => self.widen(0, 1 + random.size(20_000)),
            (13, ..) if self.first_windows.len() < 8 => self.set_first_window(random.size(20_000)),
            // Many of these wait at once, and their answers are never asked for.
            (14, ..) => _ = self.client.open("HEAD", "/later", &[], END_HEADERS | END),
            _ => self.client.frame(PING, 0, 0, &[0; 8]),
        }
    }

    /// Sends at `most` so many bytes, and checks each frame that has come.
    fn exchange(&mut self, most: usize) {
        let rest = self.client.output.split_off(most.min(self.client.output.len()));
        self.client.send();
        self.client.output.extend(rest);
        self.client.receive();
        assert!(!self.client.is_closed);
        while let Some(&[a, b, c, kind, flags, ref id @ ..]) = self.client.input.first_chunk::<9>()
            && let end = 9 + u32::from_be_bytes([0, a, b, c]) as usize
            && self.client.input.len() >= end
        {
            let id = u32::from_be_bytes(*id);
            let payload = Vec::from_iter(self.client.input.drain(..end).skip(9));
            self.check(kind, flags, id, &payload);
        }
    }

    fn check(&mut self, kind: u8, flags: u8, id: u32, payload: &[u8]) {
        assert!(payload.len() <= 16 << 10 && kind != GOAWAY && kind != RST_STREAM);
        if (kind, flags) == (SETTINGS, END) {
            self.first_windows.remove(0);
        } else if kind == DATA {
            let stream = self.streams.get_mut(&id).expect("the request was not HEAD");
            assert!(stream.is_complete && !stream.is_answered);
            self.window -= payload.len() as i64;
            stream.credit -= payload.len() as i64;
            assert!(self.window >= 0 && self.first_windows[0] + stream.credit >= 0, "a window is overrun");
            stream.received.extend(payload);
            let expected = format!("POST /p {}", stream.body).into_bytes();
            assert!(expected.starts_with(&stream.received), "the answer is another's");
            stream.is_answered = flags & END != 0;
            assert_eq!(stream.is_answered, expected == stream.received);
        }
    }

    /// Completes every request, and makes room for every answer.
    fn finish(&mut self) {
        Vec::from_iter(self.unfinished()).into_iter().for_each(|id| self.complete(id, false));
        self.set_first_window(1 << 20);
        self.widen(0, 1 << 30);
    }

    fn is_done(&self) -> bool {
        self.first_windows.len() == 1 && self.streams.values().all(|stream| stream.is_answered || stream.is_reset)
    }
}

#[test]
fn every_stream_gets_its_own_answer_within_the_windows_and_nothing_is_left_behind() {
    for seed in 0..20 {
        let ((mut rig, roots), random) = (with_certificate(rig()), &mut Random(seed));
        let secure = |version| Client::silent(&rig).over_tls(&roots, version, "h2");
        let clients = [Client::silent(&rig), secure(&TLS12), secure(&TLS13)];
        let mut talkers = Vec::from_iter(clients.into_iter().zip(0..).map(|(client, name)| Talker::new(client, name)));
        for _ in 0..100 {
            for talker in &mut talkers {
                (0..random.below(8)).for_each(|_| talker.act(random));
                talker.exchange(random.size(40_000));
            }
            rig.iterate();
            // Some requests are answered twice, and some after their streams have ended.
            random.pick(rig.later.iter().copied()).into_iter().for_each(|id| respond(&mut rig, id, "late"));
        }
        talkers.iter_mut().for_each(Talker::finish);
        rig.run_until(|rig| {
            talkers.iter_mut().for_each(|talker| talker.exchange(usize::MAX));
            talkers.iter().all(Talker::is_done) && rig.server.buffered_bytes() == 0
        });
        drop(talkers);
        rig.run_until(|rig| rig.server.connections.is_empty());
        assert_eq!((rig.server.buffered_bytes(), rig.server.session_bytes()), (0, 0), "seed {seed}");
    }
}
