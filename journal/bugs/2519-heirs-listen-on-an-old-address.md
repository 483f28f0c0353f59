# 2519. Heirs listen on a machine's old address

## Who found it
An independent test: `tools/heirs_listen_on_a_machines_old_address`.

## How it showed
A machine changed its address while a split was open. Its new fronts listened on the old one.

## Cause
The change reached the map's nodes, and not those that open moves and recuts were to add.

## The fix
It reaches them all.

## The test
`a_new_address_reaches_the_nodes_that_open_changes_will_add`, in `plan/tests.rs`.
