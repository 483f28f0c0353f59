//! The pages of an export or a lookup, which an operator fetches in slices, since one key may be larger than this port's buffers.

use becalm_node::{Node, Time};

use becalm_net::http::Response;

const SLICE_BYTES: usize = 512 << 10;

/// The query is `ID,STATE,FROM,OFFSET`. The answer is empty until the page has been gathered. Then it is the page's length
/// in eight bytes, and its bytes from `OFFSET` on.
pub fn slice(now: Time, node: Option<&mut Node>, query: &str) -> Response<'static> {
    let numbers = serde_json::from_str::<(u64, u16, u64, usize)>(&format!("[{query}]"));
    let (Some(node), Ok((id, table, from, offset))) = (node, numbers) else {
        return Response::problem(400, "invalid", "Send a replica four numbers.");
    };
    slice_of(node.export(now, id, table, from), offset)
}

/// The query is `ID,OFFSET`, and the body a [`becalm_node::Lookup`]. The answer is like that of [`slice`].
pub fn look_up(now: Time, node: Option<&mut Node>, query: &str, body: &[u8]) -> Response<'static> {
    let numbers = serde_json::from_str::<(u64, usize)>(&format!("[{query}]"));
    let (Some(node), Ok((id, offset)), Ok(lookup)) = (node, numbers, serde_json::from_slice(body)) else {
        return Response::problem(400, "invalid", "Send a replica two numbers and a lookup.");
    };
    slice_of(node.look_up(now, id, lookup), offset)
}

fn slice_of(page: Result<Option<&[u8]>, &str>, offset: usize) -> Response<'static> {
    match page {
        Err(why) => Response::problem(400, "invalid", why),
        // The page has been forgotten since its first slice, and would now be another.
        Ok(None) if offset > 0 => Response::problem(409, "conflict", "Begin this page again."),
        Ok(None) => Response::json(200, Vec::new()),
        Ok(Some(page)) => {
            let rest = page.get(offset..).unwrap_or_default();
            Response::json(200, [&(page.len() as u64).to_le_bytes(), &rest[..rest.len().min(SLICE_BYTES)]].concat())
        }
    }
}
