# Two machines' lines with one position merged in silence

**Found by** the outside test of connectors.

**How it showed.** Two machines' access logs began with the same 20 probes, at the same seconds and record numbers. One request had all 40, got a clean 200, and left 20.

**Cause.** A line with a position is known without its observed time, so that a file can be read again. The supplied configurations named no machine.

**Fix.** They now add `host.name`. And a line at a whole millisecond, whose stored copy has its position and another observed time, is named as a `repeat`, with that cure. This holds within a request, from memory and from files.

Keeping both is not possible: an agent that reads its file again sends the same bytes, and a queue on disk puts both readings in one batch. With a finer clock two machines do not meet, so a second reading stays silent.
The name comes from `NODE_NAME` and not from the system, since an agent's pod gets a new host name at a restart, which would double what it reads again.

**Test.** `lines_of_whole_seconds_that_share_a_position_and_were_observed_apart_are_named` failed before. The model of agents had demanded that no line with a position is named, and now allows exactly these.

**Cost.** A file with a coarse clock that is read again draws a warning. Senders that name no machine still have such lines count once.
