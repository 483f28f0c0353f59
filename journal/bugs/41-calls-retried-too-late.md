# 41. After an outage, calls were retried far too late

**What is left is [a limit](../judging-known-issues.md#true-limits).**

## How it showed
The provider was down until 200,000 checkouts waited for it. Seventy seconds after it was back, many had not been retried, on a leader that was nearly idle.

## Cause
Looks at suspended workflows are held to 2,000 a second, so that those which wait for ever cannot take the leader's time. That is below the rate of admission, and it applied to looks that succeeded too.

## Fix
When a suspended workflow that no client waits for makes progress, its look is refunded, and further looks spend that before they are charged. Bringing it back for its response is not charged either.
The first attempt missed that, and review on paper found that it would have left the bug for any provider that takes over 100 ms. So a backlog drains as fast as the service's window and the leader's other limits allow.

Looks that achieve nothing are still held to 2,000 a second. So during an outage, or behind over 100,000 calls that fail for good, a call is retried less often than once a minute.

**No rule can remove that.** Any number of calls can wait, and each attempt takes a place in the service's window and some of the leader's time. Whatever rate *r* of attempts those allow, more than 60 *r* calls cannot each be retried in a minute.
A higher rate only moves the number, at the expense of new work and of a service that is already failing. The only other way is to refuse new workflows once that many wait, which lets one stuck service, or one client, close the shop to everyone.

## Test
`calls_that_waited_through_an_outage_are_retried_as_fast_as_they_succeed`, in `protocols/retries.rs`, has 30,000 calls and a service that takes 200 ms. It fails without the refund.
`every_call_is_retried_within_a_minute_while_its_service_is_down` shows what is left, and is expected to fail.

## Cost
A recovering leader does more at once. No format changes.

## Review
An independent review read how refunds are spent, and found nothing. They change when a call is looked at, and not the test of its age. Nothing was run but the tests above.
