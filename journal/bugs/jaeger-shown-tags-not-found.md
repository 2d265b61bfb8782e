# Jaeger's search did not find tags that it showed

**Found by.** An outside test of the clients.

**How it showed.** An HTTP header, which OpenTelemetry sends as an array, showed as `["abc"]`. A search for that gave 200 and no trace. So did one for `w3c.tracestate`.

**Cause.** A tag was compared as TraceQL compares: with an array's elements, and never with a map. Trace states, dropped counts and links' tags are made only for the reply.

**Fix.** A value that is a JSON array or object is also compared with the shown text. A search by one of the other tags gets 400. So does version 3's
`query.attributes[k]=v`, which was ignored.

**Tests.** `an_array_or_a_map_is_found_by_the_text_that_it_is_shown_as`, `a_search_by_a_tag_that_is_only_shown_is_refused` and `attributes_in_brackets_are_refused_and_not_ignored` failed before.

**Cost.** That tag uses no index, and workers of 0.3.0 fail such a search. An attribute that is really named like one of the refused tags is found only by TraceQL.

**Bytes.** A tag of bytes was left unfound by its Base64, since most words are Base64 and nearly every search would have lost its index. It was mended when [such values got tokens of their own](../api-times-and-odd-values.md).
`a_tag_of_bytes_is_found_by_the_base64_that_it_is_shown_as` confirms that through Jaeger's API.
