# 50. Carts are held for long before the provider is called

**This is still open, and no fix has been made.**

## How it showed
6,000 checkouts came within a few seconds, and the provider took 4 s over each. With nothing failing, some carts took no add for 26 s before the provider had heard of their checkouts.

## Cause
A leader admits workflows by its memory alone, and not by the queue of first attempts at a service. They freeze their keys and take their units, and only then wait for a place in the service's window.

## A direction
Admission should follow that queue. But payments that hang must not be able to close admission to everyone else.

## Test
`a_key_is_not_frozen_for_long_before_its_call_is_made`, in `node/tests/protocols/known_issues.rs`, is expected to fail.
