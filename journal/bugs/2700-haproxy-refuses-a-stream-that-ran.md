# 2700. HAProxy said of a request that ran that nothing was done

An independent test found it. A client spoke HTTP/2 to the written HAProxy, and the gateway died after a payment. The client got `REFUSED_STREAM`, and curl then repeated the request by itself and printed 503.

**Cause.** Where the outcome is unknown, the configuration has HAProxy close the connection with no response. Over HTTP/2 its way to do that is to refuse the stream. HAProxy 2.6 takes HTTP/2 from any client that begins with it, and later versions offer it under TLS.

**Fix.** The generated lines have `option disable-h2-upgrade`, so an existing file gains that when it is written again. A new `bind` with a certificate has `alpn http/1.1`. An existing `bind` is its operator's, so `becalm balancer` warns of one that may offer HTTP/2. The manual's own sample has both.

**Test.** `no_request_is_taken_over_http2` and `a_new_configuration_offers_no_http2_…`, in `balancer`. Only HAProxy 2.6 was tried.

**Cost.** Clients of HAProxy have no HTTP/2, so [2712](2712-six-live-reads-hang-a-browser.md) stays open.
