# 1305: a route's first `Option` field refused a paid repeat whose body was `null`

**Found** by independent testing of the fix for [bug 1008](1008-first-optional-field-needs-a-body.md): `clients/first_optional_field_refuses_a_null_body`.

**Seen.** A route with no fields was sent `null`, and paid. After an edit that added `note: Option<Text>`, the same bytes got 400.

**Cause.** A route with no fields ignores its body, and one with fields forgave only an empty one.

**Fix.** `null` counts as `{}` too.

**Test.** `odd_bodies_get_the_documented_answers`, which asserted 400 for it before.

**Still open.** Any other body that is no JSON object is refused after such an edit. To accept it would drop the fields of a form in silence.
