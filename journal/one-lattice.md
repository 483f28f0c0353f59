# One lattice in the runtime

## The problem
Replicas must merge, compare, limit, repair and store any program's state. A runtime that is generic in the lattice type
is compiled again for each program (against a 15 s rebuild), and decodes a value for every request that touches it.

## Options
| | For | Against |
| --- | --- | --- |
| Generic runtime, typed state in memory | Logarithmic updates to huge values | Monomorphised for each program; a heap object for each element; decoding on every cache miss |
| Trait objects | Compiled once | The same memory and decoding |
| **One byte-level lattice** | Compiled once; a value is one buffer; a read is a copy; equal values have equal bytes | An update is linear in the key's value |

The first two were not built: the third's argument did not depend on a close measurement.

## What was chosen
Every built-in lattice is a map from *slots* to values in which the greater value wins. A set's element is a slot with no
value; a maximum is one slot under an order-preserving encoding, and a minimum its complement; a counter is a set of
(identity, amount); maps and records are prefixes. The laws are tested once (`crates/node/tests/facts.rs`).

Facts are identified by their content, so there are no version tags, and a duplicate changes no byte and logs nothing.
Because the form is canonical, a read compares two replies with `memcmp`, and anti-entropy hashes stored bytes.

So a role with nothing but lattices, such as Quillmart's Cart, has almost no code of its own: its program is its tables.
The typed code is where facts are made and read, in the gateway and the workflows.

## What it costs
A key's whole value is copied on a write and sent on a read. That is nothing at 3 elements and a few microseconds at
500, but a set of a million elements under one key is the wrong shape for this runtime. Use `limit`, or a finer key.
