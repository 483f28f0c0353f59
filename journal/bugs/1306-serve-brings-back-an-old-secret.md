# 1306: going back brought back an older `bearer` secret, key set or audience

**Found** by reading: it is what the fix of [bug 1041](1041-route-loses-its-token.md) left open.

**Seen.** An edit gives a route a secret, or another audience. `serve` is set back by hand, and the route admits those whom the edit had shut out. `rollback` did the same to a secret, with a note.

**Cause.** No guard had these, since any edit may change them, and any restart their values.

**Fix.** A gateway that serves such an edit leaves a guard which says only that: this version has been served in place of that one, on this route. A gateway that serves the older one then gives 503 there.
Nodes compare values, so renaming a setting changes nothing. `rollback` refuses by the same comparison.

**Test.** `cli/tests/edits/credentials.rs`. It uses the new guards, so it could not be run before the fix.

**Cost.** An edit that adds or changes a `bearer` secret can no longer be rolled back. During its second pass the old gateways give 503 on that route.

**Still open.** Old binaries know nothing of the later version. If the edit declared nothing new, a gateway that is restarted on them takes the old secret.

**Wrong guess.** That one guard could hold the credential, and each version replace it once. Then `up` could not undo such an edit, and a renamed setting would close its routes.
