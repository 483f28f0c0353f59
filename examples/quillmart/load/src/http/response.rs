//! Finds one HTTP/1.1 response in the bytes that a connection has received so far.

use std::borrow::Cow;
use std::io;
use std::mem::MaybeUninit;

use httparse::Status;

pub struct Response<'a> {
    pub status: u16,
    pub token: Option<&'a [u8]>,
    /// In seconds.
    pub retry_after: Option<u64>,
    pub body: Cow<'a, [u8]>,
    pub closes: bool,
}

/// `None` if more bytes are needed.
pub fn parse(bytes: &[u8]) -> io::Result<Option<Response<'_>>> {
    let mut headers = [const { MaybeUninit::uninit() }; 32];
    let mut head = httparse::Response::new(&mut []);
    let parsed = httparse::ParserConfig::default().parse_response_with_uninit_headers(&mut head, bytes, &mut headers);
    let Status::Complete(head_length) = parsed.map_err(io::Error::other)? else { return Ok(None) };
    let header = |name| head.headers.iter().find(|it| it.name.eq_ignore_ascii_case(name)).map(|it| it.value);
    let rest = &bytes[head_length..];
    let body = match header("content-length") {
        Some(length) => {
            let length = String::from_utf8_lossy(length).parse::<usize>().map_err(io::Error::other)?;
            rest.get(..length).map(Cow::Borrowed)
        }
        None => join_chunks(rest)?.map(Cow::Owned),
    };
    Ok(body.map(|body| Response {
        status: head.code.unwrap_or_default(),
        token: header("session-token"),
        retry_after: header("retry-after").and_then(|value| str::from_utf8(value).ok()?.parse().ok()),
        body,
        closes: header("connection").is_some_and(|value| value.eq_ignore_ascii_case(b"close")),
    }))
}

fn join_chunks(mut rest: &[u8]) -> io::Result<Option<Vec<u8>>> {
    let mut body = Vec::new();
    loop {
        let size = httparse::parse_chunk_size(rest).map_err(|_| io::Error::other("a bad chunk"))?;
        let Status::Complete((start, size)) = size else { return Ok(None) };
        let Some((chunk, tail)) = rest[start..].split_at_checked((size as usize).saturating_add(2)) else {
            return Ok(None);
        };
        if size == 0 {
            return Ok(Some(body));
        }
        body.extend(&chunk[..size as usize]);
        rest = tail;
    }
}

#[cfg(test)]
mod tests {
    #[test]
    fn a_response_is_found_only_when_it_is_all_there() {
        for rest in ["Content-Length: 2\r\n\r\n{}", "Transfer-Encoding: chunked\r\n\r\n1\r\n{\r\n1\r\n}\r\n0\r\n\r\n"] {
            let bytes = format!("HTTP/1.1 200 OK\r\nSession-Token: t\r\n{rest}").into_bytes();
            assert!((0..bytes.len()).all(|length| super::parse(&bytes[..length]).unwrap().is_none()));
            let response = super::parse(&bytes).unwrap().unwrap();
            assert_eq!((response.status, response.token, &*response.body), (200, Some(&b"t"[..]), &b"{}"[..]));
        }
    }
}
