# 3020. A replica that has missed a seal can hold more facts than its bound

The simulator found it, and **it is open.** No client was given a wrong answer.

**Seen.** "A replica held 4 facts, over 3", in a key with a limit of 1 and three replicas. At 0afc07b7:

    cargo run -p becalm-sim-tests --example simulate -- limits --seed 137 --keep 4,21,32,33,82,83,101,105,115,117,137,154,195,206,214

One replica is cut off from its peers, but not from the leaders of workflows. The other two seal the empty key. Four workflows then each merge another fact into it. Each "had room for its merge", and each is rightly told `sealed`.

**Cause,** from that history and from reading. `handle_reserve_reply` takes one reply from a sealed replica as a granted reservation, since the merge will find out whether the seal has the facts. So no majority has reserved a place.
The merge is then a claim, which passes the limit. The replica that has missed the seal stores it, and one more for each further workflow, until it hears of the seal. The code is older than the changes of timing that brought the seed about.

**Not tried.** A reservation that meets a seal could go on as a merge that obeys the limit, or as a read. That must hold for a new leader too, which has only the logged grant.

**Test.** None. The seed depends on timing, and any other seed of `limits` may meet it.
