# Accepting an edit by a proof

## The problem
The judge of edits accepted whatever none of its finders objected to, and each finder compared a digest that left something out. Every round of testing found more that it let through,
and each fix added a finder. The last found [ten kinds](bugs/2530-enum-in-place-of-numbers.md) (2530 to 2539), of which three lost increments and one doubled a total with no request.

## Options
| Option | Why, or why not |
| --- | --- |
| A finder for each of the ten | Five finders already overlapped, and 2533 lay between two of them |
| Declare the type of a counter's identities, as a clause | It needs syntax, and a build must cover each clause, so no merge could be removed ([clauses.md](clauses.md)) |
| Compare typed trees, folded by the interpreter | The soundest. But the simplifier is what lets a new `Option`, variant or range go out with no consent, and about 387,000 edits of a tester's fuzzer had shown no fault in its arithmetic. Not built |
| **Keep the digests, make them exact, and turn the comparison round** | Chosen |

## The design
**Repeats** (`proof.rs`). A request's effects are its `once`s, merges, folds, takes, commits and calls, and what rules derive. Two match if they store the same bytes behind the same tests and runtime errors.
If only one version has unmatched effects, it does all that the other does. Otherwise every pair of them, one of each version, must be of a named kind:

1. Both follow a `once` that both versions have, and two workflows cannot count one thing with them ([2545](bugs/2545-shared-increment-after-a-once.md)).
2. Both raise one place of a `Max`, a `Min` or a `Flag`, with no loop.
3. One state takes the place of another, and no version looks at both.

A version that does less may also fail only where the old one did. So a forgotten case costs an `--accept-repeats`, as long as the digests are exact.

**Exact digests** (`Meanings::exact`). Those that are only compared tell an enum from an `Option`, have the place of each parameter, and say which variable a loop binds. Those in clauses keep their values.

**Stored facts** (`stored.rs`, `identities.rs`) are a question of their own, which no option waives. It is asked against every version that has served, and leaves out what a later one has done already.

- Identities of two types must have no bytes in common. `bytes.rs` builds an automaton for each `by`, and searches their product.
- An identity that two requests or rules share keeps its type and number. No identity's parts change places, and no request or arm takes over another's constants ([2544](bugs/2544-constants-that-move.md)).
- A new rule may not add to a place whose merge is lost, unless it derives that merge's very facts.

Nothing new is recorded: the types and numbers follow from the texts of the served versions, which a cluster keeps.

## The fuzzer
`becalm_generate::tree` writes a program from a tree of seeds, with nested arms and expressions, reads, calls, folds, rules, routes, webhooks and two more requests. `tests/edits/same_bytes.rs` makes chains of up to four edits, some with consent
and some rolled back, and judges each as `upgrade` does. Its oracle, `harms.rs`, has only the interpreter and the real encoder. It shrinks what it finds. The test suite runs 150 seeds.

| Judge | Edits judged | Accepted with no option | With consent | Harmful |
| --- | --- | --- | --- | --- |
| That of 0.6.0 | 3,381 | 973 | 348 | 19 |
| The first form of this one | 78,473 | 22,232 | 7,911 | 0 |
| The same, with more merges that a rule can replace | about 150,000, by its time | not counted | not counted | 1: [2542](bugs/2542-rule-stands-in-for-a-flag.md) |
| This one | 815,759 | 233,153 | 81,284 | 0 |

The last row had 93,000 seeds from 1,000,000. Of its accepted edits, 230,124 followed another, 109,092 had a read and 78,680 a call.
The judge accepts about as many random edits as before: 29% against 29%. An edit takes about 6 ms in the dev profile.

The oracle has since gained three checks. Two take a pair of workflows, one on each side of the edit: they may not count twice what both versions count once, or the reverse.
The third demands, as the fuzzer of 0.6.0 did, that no version refuses a request which the other takes to an effect that both have. It still lets the statuses differ after all effects.
With them and the fixes of 2543 to 2547, 5,400 seeds had 48,152 edits judged, 13,567 accepted with no option and 4,836 with consent. One was harmful, and has been [mended](bugs/2545-shared-increment-after-a-once.md).
The oracle compares two workflows only within one counter, and not across an edit that had consent.

After the second fixes of 2544, 2545 and 2547, 9,000 fresh seeds, 3,000 from each of 2,000,000, 2,100,000 and 2,200,000, had 79,874 edits judged, 22,316 accepted with no option and 7,956 with consent. None counted twice or lost a fact.
The oracle objected to one, at seed 2202651: the old version merged a `false` into a flag and then always gave 409, and the new one merged `true` and replied. That is a test after all effects, which is allowed, but the oracle sees no effect in a `false`.
The last code had 4,000 more, from 2,300,000 and 2,400,000: 34,863 judged, 10,038 accepted with no option and 3,349 with consent. The oracle objected at seed 2301256, where both versions divide by zero, one after a merge (500) and one with none before it (422). Both of these are open.

## Wrong guesses
- That different types seldom share bytes. `("\x07", -256)` as a text and a number is also `(-256, "\x07")`, and `none` is `""`. We thought of allowing what takes a control character, but ids come from clients, and the refusal has a way out.
- That a rule over a flag could stand in for any merge into its place (2542).
- That any request whose identity meets what another has left behind should be refused. That would have kept every new `"app/{id}"` from a counter that once had a plain `id`, for good.

## What is left
- Expressions are still compared by digests, with constants folded by tests on those. One evaluator, shared with the interpreter, would remove that second copy of the language.
- `stored.rs` looks for named harms, and is no proof. Since [2547](bugs/2547-consent-waived-harm-to-stored-facts.md) those include other arithmetic in an identity, and a new amount in a merge that two requests share. An identity that takes another parameter of the same type needs only consent, since that may be a new name.
- Against a version that is no longer served, a rule is not refused for a merge that has kept its identity, unless the rule has that merge's old amount. And a request that is added after an identity was renumbered does not meet what was stored before that.
- A step that can fail after all of a request's effects needs no consent, so a repeat can get its error, as a first try would. A webhook's new `Option` is taken to fit what its sender sends.
- The fuzzer has no claims, takes, seals by a workflow or settings.
- `check` on 400 requests that all change their identity in one counter takes 6 s, where it took 0.2 s, since it compares each two. Quillmart takes 0.02 s.
