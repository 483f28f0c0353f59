# 1501: some tokens were judged against their RFCs

**Found** by independent testing of clients and of outside standards: `clients/ed25519_by_its_own_name_is_refused` and `outside/tokens_that_the_rfcs_refuse`.

**Seen.** These got 200: a key for encryption, a list of issuers, HS512 with 32 bytes, RSA of 2,047 bits, and a logout token. These got 401: the name `Ed25519`, padded base64 in a key, and a coordinate without its leading zero.

**Cause.** All was left to `jsonwebtoken`, whose types know neither the name nor those rules.

**Fix.** The header, the registered claims and the keys are read into types of our own, and the library checks the signature. A gateway logs the places of the keys that it leaves out.

**Test.** All six of `crates/runtime/token/tests/standards.rs` failed before.

**Cost.** Whoever signs by HS384 or HS512 with a shorter secret must lengthen it.
