# When logs filled a writer, samples with exemplars or metadata were refused with them

**Found by** the outside test of limits, with flushes throttled in a storm of logs. d01889f has it too.

**How it showed.** Past seven eighths of the writer's share a plain sample got 204, and one with an exemplar or due metadata got 503. Its sender sends nothing behind it.

**Cause.** Exemplars and metadata are stored as lines, so the writer judged them as logs, and a request fails if any part does.

**Fix.** A part says that it is of an annex, and may then fill as much as samples may. An older writer ignores the field.

**Test.** `exemplars_share_the_room_that_is_kept_for_samples`, in the simulation, which fails without it. A test on a real node was dropped: it took
minutes to fill the writer that exactly, with or without the fix.

**Cost.** A storm of exemplars can take the room that is kept for samples, as its own samples can.
