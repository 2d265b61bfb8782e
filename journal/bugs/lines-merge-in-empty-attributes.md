# Lines merged that differed in an empty attribute, its origin, or an added `service_name`

**Found by** the project's own notes, which had [left it on purpose](../line-identity.md).

**How it showed.** Seven requests had one text and nanosecond, and differed only in an empty label or attribute, in whether an attribute was the record's, the scope's or the resource's, or in whether `service_name` was sent or added. All were acknowledged, and two lines were kept.

**Cause.** The hash of what translation drops left those three out.

**Fix.** It now covers them, for lines dated from the start of cluster version 4. Earlier ones keep their identity, so a resend across the upgrade counts once. This is the first use of [the cluster version](../upgrade-at-one-point.md) for a rolling upgrade.
[The variants of pods that have only a name](namesake-pods-merge-points.md) change at the same time.

A gateway decodes before it routes. One with an old map could so give the old identity to a line past that map's horizon, learn of the start while it waits for a newer map, and store the line.
Such a request now gets 503, and its retry is decoded anew.

| Also weighed | Why not |
| --- | --- |
| The new hash at once, with no version | Nearly every OTLP line has an attribute of its resource, so every resend across the upgrade would double |
| An origin that has the old one as an alias | The plain line of each pair has the old one, so they would still merge |
| A mark on the added `service_name` | Most pushes would pay for it. The one that is sent needlessly is rarer |

**Tests.** `lines_that_differ_in_an_empty_attribute_its_origin_or_an_added_service_name_all_count` failed before. `a_resend_counts_once_on_either_side_of_the_start_of_finer_identities` holds the start.

**Cost.** Once its last node of 0.5.0 has left, a cluster admits none again. Each attribute of a resource or scope is hashed once more for each line, which was not measured.
A resend whose attributes a collector has regrouped counts again.
