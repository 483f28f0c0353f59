# 2704. The manual's client gave up behind the manual's HAProxy

An independent test found it. A gateway died with a request, HAProxy answered 502 in HTML, and the recipe's client raised `JSONDecodeError`.

**Cause.** The sample configuration lacked the written one's rewording of 502. The client took any status but 503 and 504 for the service's own, and read an error's body outside its `try`.

**Fix.** The sample gives 504 with a problem document. The client repeats after any 408 or 5xx that is no problem document, and after an error whose body is cut short.

**Test.** `the_manuals_client_repeats_…`, in `balancer`, runs the recipe's code.

**Cost.** None.
