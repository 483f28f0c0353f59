# 02. A long term ran into the next term's numbers

## How it showed
A leader that kept its place for five days at 160,000 requests a second gave out numbers that its successor then gave out again. After the
next election the last unit was sold twice, an acknowledged add was missing from a seal, every take ended `unavailable`, or the new leader
panicked. It was shown with a hook that only advances the leader's counter.

## Cause
Workflow ids, operation ids and fencing tokens are counted from `term << 36`, eight apart, and nothing checked for the end of the 2^33 that a term has.

## Fix
`leader/numbers.rs` owns the counter. When half of a term's numbers are used, the leader's state is dropped in that same iteration, and its member
stands for the next term at once, as in a transfer to itself. That needs no consent, so it cannot be put off, and an assertion guards the end.

Two relatives were closed by reading. Only the second has a test, `only_a_term_whose_numbers_…`. A leader whose state was dropped for any other reason, while Raft still led, could have begun
again in the same term, and counted from its start. It now resigns in the same way. And a term of 2^27 or more has no numbers that fit in a fencing
token, so nobody leads in it, where it would have panicked and later wrapped. Reaching it takes an election every second for four years.

## Test
`protocols/long_terms.rs` has one test for each of the four symptoms, and one for the new term itself. All five failed without the resignation.

## Cost
One election in each group after 2^32 numbers, which is two and a half days at that rate. It takes a round trip and the votes' syncs, and then running workflows are
replayed. That is reasoned, and not measured. No format changes.

## Review
The simulator's `--spend-numbers` leaves leaders 1 to 16 numbers short of the halfway mark, again and again, among all its other faults. About 6,000 seeds of Quillmart, the shop, `oddments` and `limits` found
nothing, and most of them began new terms. With the old behaviour planted (`NumbersRunIntoTheNextTerm`), leaders run past the end, and Quillmart's seed 21 gives two workflows one number.
