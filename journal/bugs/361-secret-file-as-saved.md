# 361. A stray byte in a secret's file froze every cart that checked out

## How it showed
The provider's key was saved with a byte order mark. The cluster started and was healthy, and every call got 401 while its cart stayed frozen.

## Cause
Only final line breaks were dropped from a file, and a secret was only checked not to be empty.

## Fix
A byte order mark and the blanks around a secret are dropped, from files and variables alike. What is left must be a key that can be sent, or for a route a token with nothing invisible in it.
Otherwise the start fails, and names the setting and the character. UTF-16 is refused by name.

## Test
`calls/secret.rs` and `cluster/src/usable.rs` list the cases. `examples/settings.rs` runs some through `run`, `up`, `cluster` and a node.

## Cost
A service's key can have no blank and nothing but ASCII, which RFC 6750 does not allow either. That also keeps a misspelt bound secret, with its other accounts' keys, from being sent whole as one bare key.
