# 2776. An unmarked setting in a product refuses a repeat

An independent test found it, and **it is open.** No fix has been tried.

**Seen.** A request multiplied 10^16 by a setting before its `once`, and got 200. The setting was raised from 1 to 1,000, and the repeat got 422, which is final. `check` also accepts a token's claim there, and as the keys of a read.

**Cause.** The checker demands a mark for a setting in a switch, a wait or a divisor, and does not look at arithmetic that can overflow.

**Direction.** Use the ranges, as the judge of edits does.

**Test.** [`setting_in_a_product…`](../../verify/bugs/clients/setting_in_a_product_refuses_a_repeat.py) is expected to fail.
