# One late sender turned off its metric's hot selectors after a cutover

**Found by** the outside test of cutovers.

**How it showed.** 600 of a metric's 180,600 series came a minute late. After a cutover, an answer cost 155 ms of CPU in place of 25, and 893 of 1,676 queries got 503.

**Cause.** A view read the ended epochs once, and was dropped at any write to them.

**Fix** (`metrics/src/read/hot/past.rs`). The view catches up. `Changes` tells which times were written, the owner sends only the series with a sample then, and only files that the view has not read are opened.
It is the plain read with less to look at, so it needs no table of another node's ids. A removal still drops the view.

A file that was listed after a survey may hold writes that only the next survey shows. So it counts as read only after the next catch-up.

**Test.** `hot_selectors::a_view_outlasts_late_writes_to_an_ended_epoch_on_another_node`, and `model::histories_whose_ended_epochs_are_elsewhere_match_the_model` for the answers. In the outside script none of 2,069 failed, at 49 ms each against 21 before the cutover. Four later runs on a quiet machine passed too, as did the control.

**Cost.** Two more calls in a query that finds a change. The request for a copy may end in one more byte, which 0.5.0 ignores, and then sends more than is needed.

**Rejected on paper.** Keeping the remote ids in the view. A new owner may give the id of a series that was never acknowledged to another.
