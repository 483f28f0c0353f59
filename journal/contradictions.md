# The contradictions of 0.4.0, judged

An independent reading of the documents at 901701b5 found 26 places where two of them disagreed. The stronger promise stands in most. In b10, b13, b15 and b19 the text gave way in part, as their rows say.
Where the product does not keep it, the outcome is *Open*, and [the known issues](../docs/known-issues.md) list it. Rows K and c are in [the known faults](known-faults.md). These outcomes come from reading, except where they name a bug's test.

| | The stronger promise | What stood against it | Outcome |
| --- | --- | --- | --- |
| b1 | One clock may be wrong in any way. | A backup's cut assumed that no clock runs twice as fast as another. | Open in part: bug 1565. P127 has lost that assumption. |
| b2 | A write that cannot reach two replicas is refused. | For 2 s it may get 504, and be bought. | Impossible: K107. The write may have left before the cut. A checkout with `seen` buys only what it names. |
| b3 | Adds go on within 1 s, and a split is only a wait. | A cut zone, a split and failed agents all gave 503. | Open: K69, K103 to K105 and bug 940. |
| b4 | Adds outlive checkout and stock. | By default all roles shared their nodes. | Fixed for `up` by bug 1722. Open for machines with `cores=N`, and for bug 38. |
| b5 | A cart is held for over 10 s only by its charge, or by a cut. | It is also held while its workflow's version is missing, or waits for memory. | Open: K109, and bugs 237 and 259. |
| b6 | An overload ends with its cause. | A cluster that starts near its limit may not recover. | Open: K68. |
| b7 | A stuck call keeps nothing else waiting. | New workflows wait for a service that takes no connections. One payment can hold all of an item. | The first wait is for the service, and not for the call. Open where a workflow might not have called it: bug 228. The second is what a hold is: K130. |
| b8 | Retries go on for 23 hours. | A recent call can be left to an operator, if no two clocks can time it. | Open: bug 237. To go on could charge twice. |
| b9 | A gateway answers within 2 s, or 10 s. | HAProxy gives 504 after 15 s. A pipelined request is late. A busy gateway refuses `/healthz`. | The 15 s are for a gateway that has stopped, and a busy one cannot serve a new connection. Open: bug 248. |
| b10 | The contract names every status. | An operator's commands give 409 `cancelled` and 500, and a long head gets 431. | The contract now names them. That is less than it said: a paid checkout that an operator bars does get an error. |
| b11 | An expired cart gives 410 to every request. | A repeat of a checkout gets its answer. | An answer is final, which is the stronger promise. Under the default lifetimes only a rejection can outlive its cart. |
| b12 | Any node that remembers a later state exposes an old disk. | Some rollbacks went unnoticed. | Fixed by bug 1340: a disk that cannot be vouched for does not count. What is left needs an operator's false word, or an image of memory (K61). |
| b13 | `status` fails unless all is well. | It passed with erased bytes overdue, or a wrong clock. | Fixed for erased bytes by bug 1382. It names a wrong clock and passes, since one wrong clock is within every promise. Open for some broken links: K97. |
| b14 | After an early answer, a service that is down delays no request. | The manual had every workflow with holds wait. | The manual was wrong: `Past::once_if_holding` leaves out a workflow that has answered. |
| b15 | The next attempt waits as `Retry-After` says. | A change of leader forgets it. | Open: K125. The manual's "at most a minute" now allows for the header. |
| b16 | Some refusals may hide a charge. | Quillmart's contract called them `payment_declined`. | Fixed: a refusal in doubt counts only with its header. Both contracts now agree. |
| b17 | A request that is cut short stores nothing. | What a request has already sent may take effect. | P52 keeps its words. The audit checks it only for a request whose last byte never arrived. One that arrived whole may still take effect after its client hangs up. |
| b18 | The README's figures. | They did not say how clients connect, or that one is a single run. | The README says both. |
| b19 | A replica with an intact disk counts at once. | It waits up to 0.7 s for other nodes. | It waits only for nodes that are silent, and that is within the contract's 1 s. After a boot it needs more: bug 1340. |
| b20 | Two known issues gave a wrong answer. | The manual had more. | The README and the known issues list them. |
| b21 | A check of `/healthz` takes a busy gateway out of service. | The sample configuration used that check. | The sample checks `/ready`. |
| b22 | A setting's file may be UTF-16. | Any encoding but UTF-8 was said to be refused. | The manual names both. |
| b23 | `cluster` separates roles by default. | The manual said to give `--separate`. | The manual has one table of the defaults. |
| b24 | A lasting effect includes an erasure and an early answer. | The glossary left them out. | The three pages agree. |
| b25 | Every repeat gets the first answer. | A narrower range gave a repeat 400. | Fixed: that edit needs consent (c11). |
| b26 | The list of promises had three fixed bugs as open, and a wait at most a minute late. | Bug 51 has no such bound. | Two are gone from it, and the rest of 436 is under P145. For bug 51, see P76. |
