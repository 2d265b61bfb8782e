# A Jaeger search for the service "007" also returned the service 7

**Found by** the outside test of the clients.

**Cause.** [A name that is a number](bug-jaeger-unnamed-service-unsearchable.md) is found under its text. Any text that parsed as that number found it: `007`, `+7`, `7.0`.

**Fix.** A search compares with the number only if the list of services has a number that is shown as exactly that text.

**Test.** `a_service_is_found_by_no_other_spelling_of_a_number_and_whatever_others_there_are`, which failed before.

**Cost.** One more look-up for a name that reads as a number or a boolean. If a tenant has both the integer 7 and the double 7.0 as names, each still finds
both, since a query's comparisons cannot tell them apart. `known_issue_an_integer_and_a_double_that_are_equal_name_two_services` is expected to fail.
