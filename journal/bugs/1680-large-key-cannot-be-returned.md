# 1680: a key with no `limit` took facts until no request could return them

**Found** by independent testing of the documents' warnings: `defaults/key_without_a_limit_can_never_be_read`. It was the last of [1219](1219-open-since-0.4.0.md), and the rest of [65](65-examples-answer-422-for-ever.md).

**Seen.** The manual's program of comments acknowledged 40 of 60 KB. Every read of that page then got 422.

**Cause.** A reply pays four times its size from a fixed budget, and nothing bounds such a key.

**Fix.** In a request that only reads, the reply is free up to the size of each such key that it uses. The gateway has already decoded that value, and builds no more than before.
A request that stores or logs anything gets no more, since the budget is what bounds facts and journal entries.

| Option | Why not |
| --- | --- |
| A limit by default | A merge with no `full` arm would be refused by a race that no mark names |
| Reject a reply with such a key | It would reject the manual's programs, and a rule's target can have no limit |
| Raise the whole budget by eight times the key's size | The first fix. Independent testing spent that on texts with a client's parameter: after 9 MB of posts, one read took a gateway of 128 MiB to 616 MiB |
| A larger budget for all | It only moves the bound, and lets each costly request take longer |

**Test.** `a_request_that_only_reads_can_return_a_key_of_any_size`, and `reach_lists_all_that_a_node_reaches_in_one_reply`, which was expected to fail. The first fails with the fix taken out. On real processes, the script's read now gets all 41 comments.

**Cost.** Such a read goes through its value once more, and a stranger who has grown a key can ask for as long an answer. Quillmart has no such read. Speed was not measured. The gateway's memory still bounds what can be read, and the budget what can be computed from it.

**Through a `let`.** Independent testing of clients still got 422 if the value reached the reply through a `let`, since only the reply's own variables were looked at. Those that they come from now count too, and the bound is still the size of what was read. The first test has that case, which failed before.
