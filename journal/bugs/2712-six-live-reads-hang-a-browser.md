# 2712. Six live reads hang a browser behind HAProxy

An independent test found it, and **it is open.** With six `EventSource`s open through the written HAProxy, a page's next request is never sent.

**Cause.** A browser opens six connections of HTTP/1.1 to a host, for all of its tabs.

**Why it stays.** `alpn h2,http/1.1` cures it, but brings back [2700](2700-haproxy-refuses-a-stream-that-ran.md), which is a wrong answer. It can go once HAProxy no longer refuses a stream that it has passed on. Until then, the manual says to open fewer, or to give live reads a host name of their own. A gateway with a certificate offers HTTP/2, and has no such limit.

**Test.** [`six_live_reads_hang_a_browser.py`](../../verify/bugs/clients/six_live_reads_hang_a_browser.py) is expected to fail.
