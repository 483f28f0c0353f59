# Letting web pages call a service

**The problem.** Tried as a new user would, Chromium blocked every call from a page, and a shop needed a proxy. A POST of
plain text needs no preflight, so it took effect from any origin, although the page could not read the answer.

**The rule.** With no origin listed, nothing changes. Once one is, a request whose `Origin` is not listed, or that has two,
gets 403 before the node sees it. A listed one has the headers on every answer, and its `OPTIONS` is answered by the server.

| Option | Verdict |
| --- | --- |
| Only add the headers, as most servers do | No. The POST of plain text would still run. |
| Refuse others, and answer all the rest with `*` | It is safe, and needs no state for a request. But whoever audits a site takes `*` for a hole. It is kept for 431 and for a malformed head, where the origin may not have been read and the answer tells nothing. |
| Keep each pending request's origin in a map of the gateway's | One more hash table. The server already has one for each request's connection, so the page goes there. |
| Match in the parser, against a list that lives as long as the process | Chosen. Nothing is copied. With an empty list, a request pays for one test of it, and only if it has an `Origin`. |
| Patterns, such as `https://*.example` | No. A forgotten subdomain would be trusted. `*` alone is allowed, for public services. |

An origin is respelt when it is given, since people paste `https://Site.example/` and browsers send no slash.

**HAProxy** adds the headers to any answer that lacks them. That was not enough: with every gateway down, the preflight got the 503,
and a browser turns that into a network error. So HAProxy answers preflights itself.

**What it cannot do.** A link or an image makes a GET with no `Origin`. `Sec-Fetch-Mode` would show some of those, but not over
plain HTTP, and a link in an email must work. So the manual says to protect a GET that changes anything.
