# 2666. `becalm test` gave random ids in order, and did not name the marks that it cannot try

## How it showed
By an independent test. A rule that held only if ids `from random` rise passed in 5,500 orders, and a cluster broke it in 15 to 19 rooms of 20. Another report ended "Every marked race has gone both ways" beside a mark on `from now`.

## Cause
The id was the attempt's number. Marks that no test can try were left out, and the summary spoke of all.

## Fix
An id is a hash, and each order may choose to make it the least or the greatest so far. A hash alone would give one fixed order for each seed. Marks on clocks, settings and claims are listed apart.

## Test
`a_rule_that_depends_on_the_order_of_random_ids_fails_whichever_order_it_expects`, and `a_mark_that_no_test_can_try_is_listed`.

## Cost
A test that relied on rising ids now fails, as its rule does in a cluster.
