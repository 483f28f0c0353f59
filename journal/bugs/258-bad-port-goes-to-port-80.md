# 258. A call to a port above 65535 went to port 80

## How it showed
A tester of the fixes to calls found it, on real processes. A call to `http://127.0.0.1:240900/` reached a listener on port 80, whose response resolved it. Its secret would have gone there too.

## Cause
The HTTP library takes a port that it cannot read for no port.

## Fix
`resolve` rejects such a port if it is written out. If it comes from a setting, the call is not sent, the node logs why, and `status` lists it as stuck. `becalm run` does the same.

## Test
`a_written_host_must_be_well_formed`, in `resolve/tests/rejected.rs`, failed before. `a_port_that_is_out_of_range_is_not_taken_for_none`, in `server/src/calls.rs`, tests the new check of an address.

## Cost
None.
