# 2701. One secret opened two webhooks

An independent test found it. Shopify has one secret for an app, so its user gave both routes' settings the same value. An order's creation, sent on to the other route, marked the order as paid, and nothing warned.

**Cause.** The checker compares settings, and nothing compared their values.

**Fix.** A gateway compares its webhooks' secrets at its start and after each change of a file, logs the settings that share one, and reports them. Plain `becalm status` then fails until it is given `--despite-shared-secrets`. The recipe says how to take several topics safely.

| Option | Why not |
| --- | --- |
| Refuse to start | Shopify leaves no choice, and a running cluster would stop. |
| Check `X-Shopify-Topic` | It is not signed. |
| Count it among a node's problems | Other commands wait for a healthy cluster. |

**Test.** `a_secret_of_two_webhooks_fails_the_status_…`, in `examples/key_sets.rs`.

**Cost.** A field of the status. The delivery still passes at both routes: only the program can tell the topics apart.
