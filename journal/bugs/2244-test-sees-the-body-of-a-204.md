# 2244: a test saw a body that no client gets

**Seen.** After `reply 204 { n }`, `expect answer.body.n == 1` passed, although such a reply sends no body.

**Fix.** In a test, the answer to a 204 or a 205 lacks every field.

**Test.** `a_reply_with_no_content_has_no_body_in_a_test`.
