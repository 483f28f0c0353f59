# 831. A front that was catching up denied a new route

## How it showed
The simulator found it in 4 of 150 seeds, once it could add routes and fields. A front that served the old version, and was out of service, gave 404 or 400 to a request that only the new version understood. Other gateways were accepting it.

## Fix
Such a request gets 503 there, as it does at any other gateway that has both versions.

## Test
`a_program_that_is_edited_twice_keeps_every_promise`, at seed 9.

## Cost
An invalid request is parsed twice more, at such a front.
