//! Lets the web pages of listed origins call a service (CORS), and refuses those of all others.
//!
//! A browser sends some requests, such as a POST of plain text, without asking first. So it is not enough to withhold
//! the headers from other origins: their requests must not run. A request with no `Origin` is served as ever.
//! `becalm run` and a balancer's configuration follow this file too. See `journal/origins.md`.

use becalm_cluster::WebOrigin;

use super::Response;

pub const ALLOW_ORIGIN: &str = "access-control-allow-origin";
/// What follows [`ALLOW_ORIGIN`] in any answer but a preflight's.
pub const ANSWER_HEADERS: &[(&str, &str)] =
    &[("vary", "origin"), ("access-control-expose-headers", "retry-after, www-authenticate")];
/// The `*` does not cover `authorization`. Chromium keeps a preflight's answer for no longer than this.
pub const PREFLIGHT_HEADERS: &[(&str, &str)] = &[
    ("vary", "origin"),
    ("access-control-allow-methods", "GET, HEAD, POST, PUT, PATCH, DELETE"),
    ("access-control-allow-headers", "authorization, content-type, *"),
    ("access-control-max-age", "7200"),
];

/// The listed origins. With none, a server takes no notice of `Origin`.
#[derive(Clone, Copy, Default)]
pub struct Origins(&'static [WebOrigin]);

/// The web page that sent a request, which decides the headers of its answer.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Page {
    /// The request has no `Origin`, or no origin is listed.
    #[default]
    Absent,
    /// The request's head was refused, perhaps before its `Origin`. The answer tells nothing, so any page may read it.
    Unread,
    Unlisted,
    Listed(&'static WebOrigin),
    /// A listed page's browser asks whether it may send a request.
    Preflight(&'static WebOrigin),
}

impl Origins {
    /// The list stays in memory for as long as the process lives.
    pub fn new(listed: &[WebOrigin]) -> Origins {
        Origins(listed.to_vec().leak())
    }

    pub fn is_empty(self) -> bool {
        self.0.is_empty()
    }

    /// Takes note of a request's `Origin` header. `page` is what its earlier headers gave, since a second one is refused.
    pub fn page_after(self, page: Page, header: &[u8]) -> Page {
        match self.0.iter().find(|origin| origin.allows(header)) {
            _ if self.is_empty() => Page::Absent,
            Some(origin) if page == Page::Absent => Page::Listed(origin),
            _ => Page::Unlisted,
        }
    }

    /// Makes the refusal of a head readable by a page.
    pub(super) fn refusal_of_head(self, response: Response) -> Response {
        Response { page: if self.is_empty() { Page::Absent } else { Page::Unread }, ..response }
    }
}

impl Page {
    /// The answer to a request that the program must not see. No program has a route for `OPTIONS`.
    pub fn own_answer(self, method: &str) -> Option<Response<'static>> {
        match self {
            Page::Unlisted => {
                Some(Response::problem(403, "forbidden", "This service does not allow that Origin. Nothing was done."))
            }
            Page::Listed(origin) if method == "OPTIONS" => {
                Some(Response { page: Page::Preflight(origin), ..Response::json(204, &[][..]) })
            }
            _ => None,
        }
    }

    pub fn headers(self) -> impl Iterator<Item = (&'static str, &'static str)> {
        let (origin, others) = match self {
            Page::Absent | Page::Unlisted => (None, &[][..]),
            Page::Unread => (Some("*"), &[][..]),
            Page::Listed(origin) => (Some(origin.as_str()), ANSWER_HEADERS),
            Page::Preflight(origin) => (Some(origin.as_str()), PREFLIGHT_HEADERS),
        };
        origin.map(|origin| (ALLOW_ORIGIN, origin)).into_iter().chain(others.iter().copied())
    }
}
