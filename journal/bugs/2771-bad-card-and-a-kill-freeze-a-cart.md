# 2771. A bad card and a kill freeze a cart

**It is open,** and is also among [the limits](../../docs/limits.md#what-must-wait). An independent test showed it on real processes.

**Seen.** A checkout's nodes were killed while the provider refused its payment method with a 400 that it does not save. After 90 s and some 35 more refusals, the checkout and an add still got 504.

**Cause.** A crash puts the call in doubt, and no unmarked 400 then settles it. To believe one can hide a charge: see [350](350-refused-retry-hides-a-charge.md).

**Direction.** It needs a way to look a key up at the service, which the language lacks. [Unsent calls](../unsent-calls.md) removed the cases that needed no crash.

**Test.** [`bad_card_and_a…`](../../verify/bugs/faults/bad_card_and_a_kill_freeze_a_cart.py) is expected to fail.
