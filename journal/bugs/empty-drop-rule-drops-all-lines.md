# `drop_lines: ['{}']` dropped every line

**Found by** reading the code, and shown by an outside test.

**How it showed.** The limits were accepted. Ten lines then got 204, and none was stored.

**Cause.** The check for a selector that takes everything was in the deletions' handlers, and not beside the parser that the limits file shares.

**Fix.** Both call `lines_named`.

**Test.** `a_rule_that_would_drop_every_line_is_refused`.

**Cost.** A rule such as `{} |= "DEBUG"` must name its streams when the file is next stored, as `{service_name=~".+"}` does. Stored rules go on working.

## That fix refused sound rules

**Found by** the outside test of this fix. A limits file with `{app=~".*"} |= "GET /health"`, which 0.5.0 loads, was refused whole.

**Cause.** The deletions' check looks only at the selector.

**Fix.** Drop rules have their own check in place of `lines_named`. One matcher or filter is enough, if it is negated or an empty text does not pass it.

**Test.** `a_drop_rule_may_filter_the_lines_of_all_streams`.

**Cost.** `{} |= "DEBUG"` loads again. `{app=""}` alone is still refused, since an unset variable gives it.
