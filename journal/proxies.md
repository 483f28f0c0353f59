# Proxies, and the certificates of ordinary tools

## The problem
Calls dialled only the service, so where a proxy is the one way out, none got through. And a service with the plain result of `openssl req -x509` was refused
although that file was trusted, since it says CA:TRUE.

## The rule
A proxy is asked only for a tunnel. No byte of the request is written before the tunnel, and TLS in it, are open.

An attempt that ends before its request was given to a connection reports `has_not_left`. If it was not in doubt itself, the next attempt is not either. The note of that is in the
leader's memory, under an id that differs by term, and the next attempt consumes it as it is sent. So a crash, a new leader, a forgotten note and a dropped response all leave the call in doubt, as before.
This covers a refused connection and a failed handshake too. The simulator does not yet report `has_not_left`.

| Option | Verdict |
| --- | --- |
| Forward `http://` calls as curl does, by `http_proxy` | The proxy reads the secret, and its own 403 or 502 could fit an `answer` |
| Tunnel those by `http_proxy` | Squid's default refuses `CONNECT` to port 80, so calls that work today would stop. They need `BECALM_HTTP_PROXY` |
| Go direct if the proxy is SOCKS or malformed | It would bypass what the operator asked for. The call fails, and says which variable |
| `hyper-util`'s matcher | It would add hyper and tokio to a user's first build |

## Certificates
If the service's very certificate is among the machine's trusted ones, it needs no issuer, may say CA:TRUE, and may have its name only as a common name. Its dates and its name are still checked.
Excusing the same in any chain would need a verifier of our own, with name constraints. So such a certificate must itself be trusted, and the error for CA:TRUE says so.
Certificates of version 1, RSA under 2,048 bits and P-521 stay out, since the libraries lack them.
