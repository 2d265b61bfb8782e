# Whole-second lines that share their observed time were lost

**Found by** the test of the fixes to ingest, before a release, with one sender and no fault. Of 6,000 acknowledged lines, 4,399 came
back. d01889f returns all of them.

**Cause.** [A fix](rebatched-whole-seconds-double.md) took a fine `observed_timestamp` to be a line's own, and knew such a line by
its content alone. But several of the Collector's receivers, such as Cloudflare's, read the clock once for all that they fetch. When a
batcher then cuts a second in two, its identical lines are in both requests, with one observed time.

**Fix.** Observed times count as lines' own only in a request where no two lines at whole seconds share one. Any other request's lines
are known as if they had none. The choice rests on the request alone, so an unchanged resend makes the same one.

**Test.** `whole_seconds_that_share_their_observed_time_count_exactly`, in `crates/logs/tests/repeats`, failed before.

**Cost.** Such a receiver's lines count again if they are resent in other batches, like any whole-second lines. Each such line's metadata
is read twice.

**What is left.** Two identical lines with one observed time still merge if each is the only line of that time in a request with no other
tie. Those are the bytes of a re-batched resend from the file receiver.
