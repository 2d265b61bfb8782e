# `drop_lines: ['{}']` dropped every line

**Found by** reading the code, and shown by an outside test.

**How it showed.** The limits were accepted. Ten lines then got 204, and none was stored.

**Cause.** The check for a selector that takes everything was in the deletions' handlers, and not beside the parser that the limits file shares.

**Fix.** Both call `lines_named`.

**Test.** `a_rule_that_would_drop_every_line_is_refused`.

**Cost.** A rule such as `{} |= "DEBUG"` must name its streams when the file is next stored, as `{service_name=~".+"}` does. Stored rules go on working.
