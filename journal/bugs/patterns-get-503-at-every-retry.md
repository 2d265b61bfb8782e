# `patterns` gets 503 at every retry, at some steps (open)

**Found by** the outside test of [the fix of its 422](patterns-get-422-on-many-names.md). 0.5.0 does the same.

**How it showed.** On an idle node of 1 GiB, 20,000 outlines were answered in steps of 1, 2 and 7 s. In steps of 3 to 5 s the node grew from 100 to 880 MB, and refused.

**Cause.** A piece that just fits `--query-memory` takes about four times what it is charged. Where has not been traced. Any LogQL count with many sparse groups may do the same.
