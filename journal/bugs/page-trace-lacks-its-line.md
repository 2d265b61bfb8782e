# A trace lacked the line that it was opened from

**Found by** the outside test of the page.

**How it showed.** A line whose metadata is `traceId` linked to its trace, under which the page said "None within a minute of it".

**Cause.** Links were made for any name that matched `/^trace_?id$/i`, but lines were looked for under `trace_id` alone.

**Fix.** Both use one list of 18 spellings. Passing on the clicked line's name would not do, since a shared address has no such line.

**Test.** "a trace has the lines that link to it" in `web/test/details.js`, which fails on d01889f.

**Cost.** The search for a trace's lines tests 18 names. A name in odd case, such as `tRaceid`, no longer makes a link.
