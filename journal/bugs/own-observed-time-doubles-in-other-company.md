# Lines with their own observed times doubled beside another service's

**Found by** an outside test of senders.

**How it showed.** Ten lines on whole seconds, each with its own observed time, were resent beside two lines of another service that shared one. They counted 20.

**Cause.** Whether observed times tell lines apart was judged for the whole request. So was the clock of a stream with one line: it counted as coarse if all other streams had whole seconds.

**Fix.** From cluster version 6 both are judged by the stream. Its observed times are its own unless another line of the request has one of them.

Two narrower rules were considered. Judging each line by itself would lose lines when a receiver gives one time to all that it fetches, since a batch can hold just one line of a fetch, and the next its twin.
Ignoring the other streams altogether would do the same to quiet streams that are fetched together. A time that another stream has too is plainly not the line's own.

**Test.** `resends_in_other_company_count_once_and_a_coarse_clocks_twins_all_count`, and `other_streams_decide_a_lines_origin_only_before_version_6`.

**Cost.** A quiet stream's twins that share an observed time, and are alone with it in both of their requests, now count once in any company. They did so before only if no other lines shared a time.
