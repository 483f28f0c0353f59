# 11. Dots beside a parameter sent a call to the parent path

## How it showed
A service had the address `{url}/uploads/.{name}/erase`. A client gave the name `.`, and the call went, with its secret, to `/uploads/.%2E/erase`, which servers take for `/erase`.

## Cause
Only the segments `%2E` and `%2E%2E` were refused, which are what a parameter of dots gives when it stands alone.

## Fix
A call is a runtime error if any segment of its path is `.` or `..` once it is decoded, wherever its bytes came from (`data/src/service.rs`, `interpret/src/call.rs`).
Other ways to make such a segment are refused by the same test: an empty parameter beside a dot, a parameter that completes an escape (`%2{x}`),
and a segment that ends at `#`, `;` or `\`. The compiler rejects an address that always has such a segment, since each of its calls would fail.

A parameter such as `../x` is still sent as the one segment `..%2Fx`, as the reference promises. A server that decodes `%2F` before it splits the path is not guarded against.

## Test
`dots_that_a_parameter_makes_with_what_is_beside_it_are_a_fault_in_both_forms`, in `emit-tests`, failed before the fix. `a_path_with_a_segment_of_dots`, in `resolve`, has the new error.
In the reproduction, no call now leaves `/uploads/`.

## Cost
A setting that has `/./` or `/../` in it now makes every call to that address a runtime error. It was sent as it was before.

## Review
An independent review found that a parameter of `..;` was still sent, as `%2E%2E%3B`, although the reference says that a segment is decoded and then cut at a `;`. Behind a proxy that decodes the path, that leads to the parent.
It is now refused in both forms. The test had listed it as harmless, and fails without the change.
