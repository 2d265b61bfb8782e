# A late sender's established streams were refused

**Found by** the outside test of [the fix for imports](import-of-old-streams-refuses-live-lines.md), which caused it. It was never released.

**How it showed.** A sender over 10 minutes behind got 400 at each new period of record time, beside two runaways. With no runaway, 49 of 150 late streams were refused once two writers had become one.

**Cause.** Each past period began empty, and its verdict was final. It knew neither the period before, nor the room for streams that come with a database.

**Fix.** A late stream that its period refuses is judged like a live one. One that the period before had is carried, like those that come with a database.

**Test.** `within_limits::the_streams_of_a_late_sender_go_on_beside_runaways_until_they_are_live`.

**Cost.** History that passes the limit at its own time takes live streams' room, as in 0.5.0.
