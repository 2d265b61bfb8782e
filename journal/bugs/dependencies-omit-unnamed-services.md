# Jaeger's dependencies left out spans with no service name

**Found by** the outside test of clients.

**Cause.** The count skipped an absent name, and printed an empty one, a map or an array as it was. Traces and the list of services show those as `OTLPResourceNoServiceName`, or by the array's first name.

**Fix.** Dependencies name a service as its spans are shown.

**Test.** `dependencies_name_services_as_their_spans_are_shown`, which failed before.

**Cost.** None.
