# 166. A service whose name could not be looked up held up the calls to every other

## How it showed
By reading, in [a second examination of the server](edge-review.md). With a name server that never answered, and 100 calls to a name that needed it, a call to `localhost` was connected only after 29.5 s.

## Cause
Every new connection looked its host up, on one of eight threads that all services shared. A lookup that hangs cannot be cancelled, and the others queued behind it.

## Fix
Each name has at most one lookup under way, on a thread of its own, and all who need it wait for that one (`calls/resolver.rs`). Nothing is cached.

## Test
`a_name_whose_lookups_hang_keeps_no_other_waiting` fails if each connection makes its own lookup. With the silent name server, the call to `localhost` was connected after 12 ms.

## Cost
Reasoned: one lost answer from a name server now delays all the new connections to that service, until the system asks again, where it delayed one.

## Review
Someone who had not written the fix made 2,000 calls by name, to a healthy service, a closed port and a name that cannot be found, and abandoned half. Each was reported, and no threads or sockets piled up.
