# 115. A failed call was not retried while first attempts kept its service busy

## How it showed
In a scripted review, twice as many checkouts came as the provider could take, and four first attempts failed. In the next 19 s, 1,600 other calls were made, and none of the four was retried.
Each kept its cart frozen and its units held. An overload that outlasted `retry for` would have left them to an operator.

## Cause
A retry got a place only when no first attempt was queued. [Admission](50-carts-held-before-the-provider-is-called.md) lets in about a second's worth of first attempts beyond the window, so in an overload some always are.

## Fix
While retries have less than an eighth of a service's window, a place that comes free goes to a retry first (`flow_control/services.rs`).

## Test
`a_call_that_has_failed_is_retried_while_first_attempts_keep_the_service_busy`, in `protocols/admission.rs`, failed before.

## Cost
Retries that hang can keep an eighth of the window from first attempts even in an overload. They could already take half of it at other times. That is reasoned, and not measured.

## Review
Someone who had not written the fix read it, and found no way for retries to take more than their eighth from queued first attempts, beyond the places of one large call. Within that eighth, retries that a client waits for still go before the others.
