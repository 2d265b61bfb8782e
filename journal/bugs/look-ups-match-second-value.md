# Tag look-ups went by the second value of a key that stands twice

**Found by** the outside test of clients. A span had `state="started"` and then `state="failed"`. No search found it by `failed`, yet look-ups listed that value, and matched the span by it.

**Cause.** Evaluation reads a key's first value, and storage read them all. Look-ups take storage's word where a condition is simple. The values of an event's key were all listed by both.

**Fix.** Storage's filters and both listings go by the first value of a span, resource, scope, event or link.

**Tests.** `a_look_up_goes_by_the_first_value_of_a_key_that_stands_twice`, which failed before. The model of storage had the old rule, and now has this one.

**Cost.** None known.
