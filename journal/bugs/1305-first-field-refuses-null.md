# 1305: a route's first `Option` field refused a paid repeat whose body was `null`

**Found** by independent testing of the fix for [bug 1008](1008-first-optional-field-needs-a-body.md): `clients/first_optional_field_refuses_a_null_body`.

**Seen.** A route with no fields was sent `null`, and paid. After an edit that added `note: Option<Text>`, the same bytes got 400.

**Cause.** A route with no fields ignores its body, and one with fields forgave only an empty one.

**Fix.** `null` counts as `{}` too.

**Test.** `odd_bodies_get_the_documented_answers`, which asserted 400 for it before.

**Other bodies.** If a version in the build has no fields on a route, the others ignore any text there that is no JSON object and has no field's name in it. So no form's field is dropped in silence.
To do that on every route would hide its clients' mistakes for good. The tests are `a_route_that_has_gained_its_first_field_…` and `only_a_route_that_had_no_fields_…`.

**Malformed objects.** One that ends with its brace, has no escape and names no field, such as `{pay:1}`, can hide no field. So it is ignored too. The new cases of the first of those tests failed before.

**The rest.** A body that is no text, or is an object that was cut short, is refused, since it may be a new request whose field would be lost. The same bytes may be either, so no gateway can serve both.
So the edit is what gives way: a first field needs `--accept-repeats` if the request merges or has a `once`. The test is `a_first_field_needs_consent_…`, in place of one that asked a gateway to serve both.
Gateways stay lenient, since 0.5.0 let such edits out with no consent.

**With the fix taken out,** `odd_bodies_get_the_documented_answers` and the two later tests fail.
