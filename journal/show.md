# Showing one key

**The problem.** "What happened to this checkout?" had no answer. Answers are stored, but `workflows` lists only unfinished ones, and `export` omits them.

**The rule.** Each line is what a client's read or repeat would get at that moment. So the command adds no judgement of its own:

- A state is read by the same `Work` as at a gateway, which gives up at a held shard if the state is erasable.
- Answers are listed by the group's leader after a ReadIndex round, and the list leaves only when all before it is committed, as a repeat's answer does.
  An answer that is stored with a decision and not yet told is left out. So is an erased one, whose bytes stay until the sweep.
- An erased request whose workflow still runs is listed without its identity. An operator must be able to find it, since its journal keeps erased bytes.
- A `once` that no carried version has belongs to no known role. Its answers are hidden if any role has erased the key, as the sweep would take them.

| Option | Verdict |
| --- | --- |
| Read one replica's store, as `reconcile` does for keys | No. It can lag, and would show an answer that is erased. |
| List every workflow of the cluster, and filter | No. A million may be suspended. A suspended workflow has an entry under its answer's name, so one search finds both. |
| An index of answers by key | It would be a stored type, and a write for every workflow. |
| Search the key's partition at its leader | Chosen. That is one 16,384th of the tier's data, in pages with an export's budget. It needs one new message. |

On a shared host, a small key took 0.08 s beside 2 million others, 200 answers 0.23 s, and a value of 5 MB 1.1 s.

A wrong guess: the listing's `WorkflowSummary` could be sent between nodes. Its enums are tagged for JSON, which postcard cannot read back, so the message has four of its fields.
