# 2779. A gateway whose zone is cut off stays ready

An independent test met it in [one record](../testers-0.7.0.md), and **it is open.** No fix has been tried.

**Seen.** While a zone was cut off, 3 to 7% of the adds that went through HAProxy got 503, although other gateways reached a majority. Those refusals were true.

**Cause.** That zone's gateway still told HAProxy's probes that it was ready.

**Test.** None.
