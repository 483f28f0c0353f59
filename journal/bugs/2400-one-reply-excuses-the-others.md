# 2400. One reply that shows a page whole excuses a request's other replies

It was found by reading.

## Cause
Made-up cursors [reveal a page's elements](../pages.md), so the checker demands that they are shown whole. But `check/src/cursors.rs` pooled what all the replies of a request show, and a client gets only one. So it accepted this:

```
list
  |> read users[team] as all ordered "one moment"
  |> let found = page(all, cursor, 5)
  |> if is_admin => reply found
  |> reply { names: [user.name for user in found.items], next: found.next }
```

A client that is no administrator can then find every field by bisection. No example has such a request.

## Fix
Each answer is judged by itself, for every page that was taken on its path. An `error` shows no page, so none may follow one.

## Test
`a_reply_may_hide_nothing_that_cursors_would_reveal` has such a reply, and such an error. The first rule had that error among its accepted programs.
