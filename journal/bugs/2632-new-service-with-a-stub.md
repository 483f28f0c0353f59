# 2632. `up` refuses a new service that has a stub

## Who found it
An independent test: `operators/new_service_with_a_stub_is_refused`.

## How it showed
`up` said that the folder's data was used with a real provider of a service that it had never had.

## Cause
Every service that was not recorded as stubbed was taken for a real one.

## The fix
`up.toml` records the services that have had a real provider, with the settings of their addresses, and only those are refused. For an older folder they follow from the versions that it has.

## The test
`a_stub_stands_in_for_a_new_service_and_for_none_that_was_real`.
