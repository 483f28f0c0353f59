# A merge whose key goes while it is in flight

A tombstone has no facts. So a merge that is sent again, and meets one, cannot see whether an earlier copy was stored and read.
The runtime took that for "stored nothing", which [made money](bugs/1240-stored-merge-told-expired.md).

**A merge ends as expired only if no copy of it can have been seen, and as done only if the single program could have merged it. Otherwise the node says that it does not know.**

## The rules
1. A check comes before any fact is sent: for a workflow in each state whose keys can go, and for a gateway in each erasable state. It is the check for room, if there is one.
   A key that a majority has as sealed or gone by then can take nothing, so its tombstone is a plain 410.
2. A workflow journals its shard's clocks with the intent. The merge's age is the greatest that any of them gives.
3. A later tombstone is judged by its cause, for each key:

| Cause | Outcome | Why |
| --- | --- | --- |
| Expiry, and the merge is younger than the state's shortest lifetime | Expired | Facts that were seen are on a majority. The fence would have found them, and the key would have lived for another lifetime. So would a seal that had them. |
| Erasure of an open key | Done | The key was open after the step began. "Merged, then erased" is a legal order whether or not a copy landed. |
| Erasure of a sealed key, whose value the group [still has](bugs/1223-closing-an-inbox-strands-gifts-with-no-fault.md) | Done, or sealed | That value has the facts, or lacks them. |
| Anything else | Unknown | A gateway says 504. A workflow has a runtime error after a lasting effect: 500 `partly_done`, or it keeps its holds for an operator. |

4. In an erasable state, the cause is asked of the group that decides the key's end. It has the marks of erasures and seals, and now keeps one for an expiry too. It answers after a commit.

## The options
| Option | Verdict |
| --- | --- |
| Every tombstone after a send is unknown | Sound, but an erasure during any failover needs an operator, and so does a gift in the instant of an expiry. |
| Every tombstone after a check is "merged, then gone" | It acknowledges a fact that was never sent to a key that then expires, which breaks "saves the key, or gets 410". It does the same for a fact that a seal left out. |
| A receipt at the key, until the sender's watermark passes, as folds have | Exact, but facts also travel by read repair, anti-entropy, catching up and seals, and each would have to carry receipts. Gateways have no watermarks. |
| A second kind of tombstone for an erasure | It spares the question, but a replica that missed a seal or an expiry would write the wrong kind. |
| **A check, the merge's age, and the deciding group's word** | Chosen. Quillmart sends no further message. |

## Attacks
| Attack | Answer |
| --- | --- |
| The key expires and is then erased, in one failover | The mark of the expiry comes first. |
| The check meets a lone tombstone | It writes that back to a majority, like any reader. |
| The deciding leader has been deposed | It cannot commit, and so does not answer. |
| A coordinator's late `Expired` comes from the deciding shard | The question is a sub-request of its own. |
| A node serves a version from before the lifetime or the `erase` | Every version that it carries counts. |
| An intent of format 21, or from before the state had a lifetime | It has no check and no time, so a tombstone leaves it unknown. |
| Several keys | One that is certainly expired decides, since a merge of several keys is a lasting effect anyway. Otherwise one that is unknown does. |

## What is left
- An operator is needed if a workflow has a hold or a call, and its merge outlasts the copy of its key's sealed value, or a whole lifetime. Only receipts would end that.
- A gateway has one clock, and a leader adds its own time to the age with which it began to send. If that clock stands still for a whole lifetime, the merge passes for young.
- A forced recovery of the deciding shard can forget an erasure or a seal, and the verdict with it.
