# Equal deltas counted once although their exemplars differed

**Found by** a review of which inputs can differ and still pass for a resend.

**How it showed.** Two processes with one resource sent the same count for the same interval, each with exemplars of its own. One counted.

**Cause.** A delta's fingerprint left out its exemplars.

**Fix.** From cluster version 4 it covers their times, trace ids and span ids, in any order. A delta with none keeps its fingerprint.

**Test.** `equal_deltas_with_other_exemplars_both_count_unless_0_5_0_may_have_stored_one` failed before.

**Cost.** A delta that comes by two routes, of which one strips exemplars, counts twice.

## What cannot be decided

In each row, two histories give the same requests and need different answers. So any rule loses in one or doubles in the other, and a refusal by name would be false for the resend.

| Two requests have | It is new if | It is a resend if |
| --- | --- | --- |
| The same delta and resource, whatever else they have | Two processes share a resource and an interval | A collector batched its retry with other points |
| The same, and other deltas of that resource and interval that differ | The same | A collector dropped an attribute of those others, and cut its batch anew |
| Points of one `service.instance.id` at different times, with different labels of the pod | Two pods share the id, and need two series | One pod was relabelled, and needs one. Both points are stored in either case |
| The same line at a fine time, whatever else they have | It was logged twice in one tick | The agent batched its retry anew, or read its file again |

Only the sender can tell them apart: by an id for each process, and by a position or a key for lines. An `Idempotency-Key` could do so for deltas too, but the manual promises that it is ignored there,
so a sender may change it between retries.
