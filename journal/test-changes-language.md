# Tests changed with the language's additions

| Test | Change | Why |
| --- | --- | --- |
| `tidy`, `documents` | They also check the format of `.calmtest` files and examples. | A new kind of file. |
| `soundness`, in `check` | A record whose shape is `non_negative` must begin with such a number. | The shape now says that, so the test asks more. |
| The snapshot `rejected__syntax` | The list of items has `flow`. | A new item. |
| `becalm fuzz` | From program 16 on, some programs get the new features. | The suite pins programs 0 to 15, and those are as they were. |
| The same snapshot | The list of steps has `wait`. | A new step. |
| The typing of programs in `hostile` | It knows the new built-ins. | They are new. |
| The simulator | Unless all clocks of a seed are true, gateways do not judge theirs. No fault, limit or seed has changed, and only programs with `from now` are affected. | Five such random programs broke "requests finish". A seed's clocks can be an hour apart for good, and then 503 is the promised answer. The refusal itself is tested by scripts, in `protocols::gateway`. |
