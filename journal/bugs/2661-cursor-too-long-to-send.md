# 2661. A page gave a cursor that no request could carry

## How it showed
By three independent tests. Two neighbours that were alike for 8 KB gave a cursor of 18 KB, and the next page got 431. Any client that could add such texts could cut a list off for all.

## Cause
The cursor spelled the whole common start. [The design](../pages.md) knew of that, and the manual promised otherwise.

## Fix
A cursor has at most 512 bytes of its element, and a digest of it all. If that element has gone, the page has all that begin alike, so that none is skipped.

## Test
`a_cursor_is_short_however_alike_long_neighbours_are`, and `the_longest_cursor_fits_any_url_…`.

## Cost
A long element is found by hashing those that begin as it does. If it has left the set, some of those are repeated.
