# 683. The body of a 204 could reach the next call

## How it showed
By reading.

## Cause
A 204 has no body, so its connection was kept even if it announced one. If the service sent that body later, the next call read it as the start of its response, and failed.

## Fix
Such a connection is closed.

## What it cost
A connection for each such response.

## Test
`a_connection_is_not_used_again_if_a_status_that_has_no_body_announces_one`.
