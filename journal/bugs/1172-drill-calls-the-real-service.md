# 1172. A drill called the real service

## Who found it
Independent testing of the documents' warnings: `defaults/drill_calls_the_real_provider`.

## How it showed
A trial order at the copy was sent to the real warehouse, which needs no secret.

## Cause
A restore keeps every address, and only made-up secrets kept a drill from having effects.

## Fix
`restore folder` names each service without a secret. At the first start of the folder's own copy of the program, `up` refuses until its address is given, or the program is edited if the address is written out.
At first any setting of the address would do. An independent tester gave one that was only in the path (`merges/drill_with_two_address_settings_calls_the_real_service`), so every setting of the host is now needed.

## Test
`a_drill_keeps_offered_settings_and_asks_for_private_ones_and_for_services_without_a_secret`, and `only_the_settings_of_a_host_give_a_service_another_address`.

## Cost
A drill of such a program needs one more option. A drill that is started from the program's own folder cannot be told from a real restore, and is not stopped.
