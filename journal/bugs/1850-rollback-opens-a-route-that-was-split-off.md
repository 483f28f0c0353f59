# 1850: a rollback opened a protected route that had been split off an open one

**Found** by independent testing of edits.

**Seen.** `/files/{folder}/{name}` was open. An upgrade split off `/files/private/{name}`, under a new name and with a signed token. After `rollback`, a client with no token read a private file.

**Cause.** The compiler pairs the requests of two versions if their routes overlap. `Credential::shuts_out`, by which `rollback` and the gateways judge, paired them only by name or spelling.

**Fix.** It pairs routes that overlap, with their parameters' types, so `/f/{id}` for an `Int` is not paired with `/f/own`. For such pairs it compares the issuer and the claims too.
An edit also leaves a guard that names the protected route. Binaries that are too old for its build to know close any route that overlaps that one.

**Tests.** In `cli/tests/edits/credentials.rs`, `going_back_opens_no_part_of_a_route` and `old_binaries_do_not_open_a_route_…` failed before the fix. `going_back_closes_no_route_…` has the safe cases.

**Cost.** Such an upgrade cannot be rolled back. In its second pass, the old gateways give 503 on the whole of the wider route.

**Not chosen.** To match the guards of issuers by overlap. Their names have no types, so that would close routes which accepted edits have opened.
