# 1046. `HEAD /ready` was refused

Independent testing of clients found it (`clients/head_of_ready_is_refused`). The admin port let anybody ask for readiness only with `GET`, so a health check that uses `HEAD` took every node for down.
It now takes both, at no cost. The test is `readiness_may_be_asked_for_with_head`.
