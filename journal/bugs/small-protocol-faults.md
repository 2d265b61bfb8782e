# Six small faults of the write protocols and the page's data

**Found by** the outside test of limits and bad input. None lost an acknowledged record. Each has a test in `tests/e2e/write_limits.rs` that failed before.

| How it showed | Cause | Fix | Cost |
| --- | --- | --- | --- |
| By remote write 2.0, a native histogram named `header_count` was described as `header`. | The suffix of a classic histogram's series was cut from any name. | A series with native samples keeps its name. | What was stored under the short name stays. |
| A large body that got 415, 400 for its tenant, 401 or 403 gave its sender a broken pipe. | The reply came before the body was read. | The body is read and dropped first, for up to 60 s. | A denied request's body crosses the link. |
| A stream of 128 labels was refused. | `service_name` and `loki_stream_id` counted. | Only what was sent counts. | A stored stream may have 130. |
| A line of 1 MiB was refused. | `detected_level` counted. | The same. | None. |
| A record far past a limit was `malformed`. | Every error of one record had that reason. | Those of size and depth are `too_large`. | The two counters shift. |
| `/admin/usage` gave a restarted node's figures under its old id too. | Members were asked by address. | `/metrics` names its member in a header. | A node of 0.3.0 names none, and is believed. |

The same test found that a Loki push in `deflate` with zlib's wrapper gets 400. That stays: Loki's `deflate` has no wrapper, and taking both means guessing the codec from the first byte.
