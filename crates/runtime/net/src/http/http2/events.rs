//! A response that is sent in parts. Its stream stays with the handler throughout, which keeps what there is no room for.

use becalm_node::RequestId;

use super::frame::{DATA, END_STREAM, ErrorCode, MAX_PAYLOAD, StreamId, encode_start};
use super::hpack;
use super::streams::{MAX_OUTPUT, Streams};
use super::table::Stage;
use crate::http::{Response, heads};

impl Streams {
    /// Writes a head that has no length.
    pub fn begin_parts(&mut self, id: StreamId, head: &Response) {
        self.output.headers(id, 0, |block| {
            heads::with(|heads| encode_start(head, &heads.date, block));
            let more = head.header.iter().map(|(name, value)| (*name, value.as_str()));
            head.page.headers().for_each(|(name, value)| hpack::encode_literally(name, value, block));
            more.for_each(|(name, value)| hpack::encode_literally(name, value, block));
        });
    }

    /// Whether the stream is open, and waits for the answer to this request.
    pub fn awaits(&mut self, id: StreamId, request: RequestId) -> bool {
        let Some(stream) = self.table.take(id) else { return false };
        let awaits = matches!(stream.stage, Stage::Handling { id: handled, .. } if handled == request);
        self.table.put(id, stream);
        awaits
    }

    /// Writes as much of a part as there is room for, and returns how much that was. The stream ends with the whole of its last.
    pub fn write_part(&mut self, id: StreamId, part: &[u8], is_last: bool) -> usize {
        let mut stream = self.table.take(id).expect("the stream awaits its answer");
        let window = self.window.min(self.table.window_of(&stream)).max(0) as usize;
        let length = part.len().min(window).min(MAX_OUTPUT.saturating_sub(self.output.bytes.len()));
        part[..length].chunks(MAX_PAYLOAD).for_each(|payload| self.output.frame(DATA, 0, id, payload));
        self.window -= length as i64;
        stream.credit -= length as i64;
        match is_last && length == part.len() {
            true => self.output.frame(DATA, END_STREAM, id, &[]),
            false => self.table.put(id, stream),
        }
        length
    }

    pub fn cut_off_parts(&mut self, id: StreamId) {
        self.table.take(id);
        self.output.reset(id, ErrorCode::Cancel);
    }
}
