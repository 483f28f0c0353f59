# 2569. A proxy of SOCKS froze every cart

**Found** by an independent test, on real processes.

**Seen.** With `ALL_PROXY=socks5://…`, a cluster started and was healthy, and every checkout kept its holds.

**Cause.** The proxy was first looked at for a call.

**Fix.** `up` refuses to make a new cluster whose services need such a proxy, and warns when it starts an old one, which may never call them. **Nodes that are started in other ways check nothing.** Their calls are listed as stuck with this cause, and are sent once the environment is mended.

**Test.** `a_proxy_that_cannot_be_used_is_refused_only_if_a_service_needs_it`.

**Cost.** None.
