# Settings travel with the event

**The problem.** A workflow read the settings of whichever node was running it. After a changed setting and a rolling restart, a new
leader replayed it down another branch, to another `call`, under another idempotency key. In a small test program 5 to 8 of 150
payments were charged twice, in four runs of four.

**Options.** Putting settings in the fingerprint would forbid changing them. Making a change a logged decision of each shard would
need a protocol, and would still let an event see one value at its gateway and another at its leader. Neither was built.

**The choice.** A setting is treated as a variable that is bound at the gateway. The event of a `once` or a `fold` carries each
setting that the rest uses, also through functions and services, which take them as parameters. The emitter has no expression for
the node's own settings inside a workflow, and a fold's update is no longer given them. The same test then charged nobody twice,
in two runs of about 160 payments. An `answer`'s test and an initial value already could not use a setting.

**What it costs.** The values are in every logged event: for Quillmart, the provider's address. And a call that was begun with a
wrong address can no longer be mended by changing the setting, but must be settled by hand. That is deliberate: another address may
be another provider, which has never seen the key. Secrets are still read afresh, so that they can be rotated and stay out of the log.

**The fingerprint** (since [turned round](versions.md)) had the same kind of hole. Answers are stored under a step's number, and two workflows of one shape that traded
places traded their numbers unnoticed, as did a `once` with another identity of the same type. It now covers the request's name and
how the key and identity are computed, through `let`s and functions. The name was chosen over the route so that a route can be
moved. The edits that still pass, and change a meaning, are listed in `docs/up.md`.
