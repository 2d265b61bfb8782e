# A filter missed a value that was spelled with `\u+061`

**Found by.** An outside test of 0.6.0.

**How it showed.** `| json` gave `{"role":"\u+061dmin"}` the role `admin`, and `| json | role="admin"` lacked the line.

**Cause.** The parser read the four digits with `from_str_radix`, which takes a sign. The prefilter knows only real escapes.

**Fix.** The parser takes four digits of hex and nothing else, so that is a wrong escape like any other. The other uses of `from_str_radix` were read: none decides what a search finds.

**Test.** `indexes::a_made_up_query_gives_what_testing_each_line_gives_before_and_after_a_flush`, which failed at seed 19.

**Cost.** None.
