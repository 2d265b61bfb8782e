# Jaeger's API showed spans under a service that it neither listed nor found

**Found** as a lead from reading the code, and shown by the outside test of the clients.

**Cause.** A resource without `service.name` is shown as `OTLPResourceNoServiceName`, but listings and searches compared the stored attribute.
A name that is a number was listed as its digits, shown under the other name, and found under neither.

**Fix.** That name stands for an absent or empty one in listings and searches. A number or boolean is listed, found and shown as its text.
Storage takes an absent name for an empty one, so the list of services still takes no scan. A filter of a new kind would have been plainer,
but nodes of the release before could not have read it, and their list of services would have failed throughout an upgrade.

**Test.** `spans_without_a_service_are_listed_and_found_under_the_name_that_they_are_shown_with`, which failed before.

**Second fix.** A name that is null, bytes, an array or a map was shown under `OTLPResourceNoServiceName` and not found under it. An array is now shown
under its first plain element, where it was already found. For the others, a search under that name scans, if the list of services has a name that
nothing is found under. `a_service_whose_name_is_no_text_is_listed_and_found_under_the_name_that_is_shown` failed before.

**Third fix.** An empty array left no trace in that list, and a null name was hidden there by an empty one. A worker now marks a list that has any such name.
The scan also missed an array with an empty name beside others, and now asks for the empty name too.
`a_service_whose_name_is_an_empty_array_is_found_under_the_name_that_is_shown` failed before.

**Cost.** The list of services is two look-ups, and a third for the names that read as base64 or JSON. A worker of the release before answers the second by a scan.
