# 2400. One reply that shows a page whole excuses a request's other replies

**This is open.** It was found by reading, and the program below has not been compiled.

## Cause
Made-up cursors [reveal a page's elements](../pages.md), so the checker demands that they are shown whole. But `check/src/cursors.rs` pools what all the replies of a request show, and a client gets only one. So it accepts this:

```
list
  |> read users[team] as all ordered "one moment"
  |> let found = page(all, cursor, 5)
  |> if is_admin => reply found
  |> reply { names: [user.name for user in found.items], next: found.next }
```

A client that is no administrator can then find every field by bisection. No example has such a request.

## What a fix would need
Judge each `reply` by itself, for every page that was taken on its path. An `error` whose condition reads the items can leak them too, unless it only asks whether there are any.

## Test
There is none. The program belongs among the rejected ones of `a_reply_may_hide_nothing_that_cursors_would_reveal`.
