# 2564. A trusted certificate could sign for any host

**Found** by an independent test, on real processes.

**Seen.** One service's own certificate, with `CA:FALSE`, was trusted as the manual advises. A certificate for the provider's address that it had signed was accepted, and the payment key was sent.

**Cause.** Every trusted certificate became a root, and the library does not read a root's `basicConstraints` or `keyUsage`.

**Fix.** Only an authority is a root for other certificates, by OpenSSL's rule (`calls/authority.rs`). A certificate that is itself trusted is judged as before.

**Test.** `a_trusted_certificate_signs_for_other_hosts_only_if_it_is_an_authority`, with seven kinds of certificate.

**Cost.** The library `yasna`, and a second table of roots. A private authority whose certificate does not say that it is one must be issued again.
