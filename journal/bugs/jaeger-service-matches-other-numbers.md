# A Jaeger search for the service "007" also returned the service 7

**Found by** the outside test of the clients.

**Cause.** [A name that is a number](jaeger-unnamed-service-unsearchable.md) is found under its text. Any text that parsed as that number found it: `007`, `+7`, `7.0`.

**Fix.** A search compares with the number only if the list of services has a number that is shown as exactly that text.

**Test.** `a_service_is_found_by_no_other_spelling_of_a_number_and_whatever_others_there_are`, which failed before.

**Second fix.** The integer 7 and the double 7.0 still found each other, since a query's comparisons cannot tell them apart. If the list has two such names, the search also tests how a
span's name is shown. `numbers_that_are_equal_and_shown_apart_name_two_services` failed before. Telling them apart by integer division was dropped on paper: it misses arrays, and 0.0 beside -0.0.

**Cost.** One more look-up for a name that reads as a number or a boolean. A search for one of two such names fails while a node of 0.3.0 is asked.
