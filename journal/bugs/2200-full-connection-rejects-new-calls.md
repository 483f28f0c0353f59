# 2200: calls that took the places of abandoned ones were never sent, and were put in doubt

**Found** by reading the library `h2`, and then scripted.

**Seen.** A connection of HTTP/2 has as many calls as its service allows. The node abandons two to make way for two others, as it does when a service is slow. The second new call fails at once, with nothing sent, and is reported as one that may have been.
So would every other call that began in that turn. Their workflows could then no longer take a refusal as final.

**Cause.** The library counts a stream until its reset has been written, which is at the end of the turn. It lets one sender queue only one stream beyond the limit.

**Fix.** Each call has a sender of its own. The client's own count of calls already bounds that queue.

**Test.** `calls_that_take_the_places_of_abandoned_ones_on_a_full_connection_are_sent`.
