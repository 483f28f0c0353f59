# Changes to tests: webhooks, pages and live reads

| Test | Change | Why it is as strict |
| --- | --- | --- |
| The snapshot `emitted__a_small_program_reads_well` | Each emitted route says whether it is a webhook and whether it is live. | It still pins all of the emitted text. |
| `every_command_of_the_recipes_prints_what_they_say` | The recipe that bounds a key now shares the program of the one that pages, so its elements are records. | It still fills a key with 1,000 elements, and expects 413 for one more and 200 under the next month. |
| `round_trips`, in `emit-tests` | Each random type has one more request, which pages. | The types, the values and the other requests are the same. |
| `storefront`, in Chromium | It also waits until the second tab has a stream open. | Nothing was taken out. |
