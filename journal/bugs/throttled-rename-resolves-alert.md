# Half a rename took effect while the store held up the rest

**Found by** the outside test of rules, as a new input for [an earlier fix](half-stored-rename-leaves-recording-gap.md).

**How it showed.** PUTs under `rules/` were throttled for 25 s after a rename's first write. The series ended, and an alert on it was resolved. The gap was filled later.

**Cause.** An intent made sure that the rest would follow, but evaluators went by each object as it was stored.

**Fix.** A node's view of the groups includes the intents that it knows of. Every node computes the same groups from one, with the same times.

**Test.** `a_rename_is_in_force_whole_while_the_store_holds_up_the_rest`.

**Cost.** A second map of the groups, which shares them with the first.

## That fix ran groups that did not exist

**Found by** its outside test, as `intent-on-unread-object-makes-phantom-group`. A node started while it could read only the object with the intent.

**Cause.** It took the other objects for empty, so their unchanged groups seemed new. What those recorded was never revised.

**Fix.** An intent is in force in an object only once that has been read, or is known to be absent.

**Test.** `an_intent_is_in_force_in_an_object_only_once_that_has_been_read`.
