# Tests changed with the language's additions

| Test | Change | Why |
| --- | --- | --- |
| `tidy`, `documents` | They also check the format of `.calmtest` files and examples. | A new kind of file. |
| `soundness`, in `check` | A record whose shape is `non_negative` must begin with such a number. | The shape now says that, so the test asks more. |
| The snapshot `rejected__syntax` | The list of items has `flow`. | A new item. |
| `becalm fuzz` | From program 16 on, some programs get the new features. | The suite pins programs 0 to 15, and those are as they were. |
