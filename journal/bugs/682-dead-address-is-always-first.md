# 682. A host's dead address was always tried first

## How it showed
With mock services. If the first address took connections and then closed them or hung in the handshake, every call failed although another address worked. If it was silent, each new connection waited up to 1.5 s.

## Cause
Only the family of the last address was remembered, and a failed handshake ended the call.

## Fix
A failed handshake goes on to the next address. Nothing of the call has been sent by then. An address that failed, or at which a call ended unsent, goes last until it works again. A handshake that hangs still costs the attempts that began before the first of them ended.

## What it cost
A short list for each origin.

## Test
`an_address_that_never_finishes_a_handshake_is_not_tried_first_again`.
