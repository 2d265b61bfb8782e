# Templates gave other text than Go's

**Found by.** The outside test of clients, against `logcli --stdin` 3.5.8. Reading the rules' code had suggested it.

**How it showed.** With no error: `printf "%[1]s"` and `"%*d"` printed complaints, `%x` of -5 was `fffffffffffffffb`, `%.4g` of 12345.678 was
`12350`, `int "0x10"` was 0, `divf 1 7` had a digit too many, `gt` was false for NaN, and `title "ß"` was `SS`. `html` was refused.

**Cause.** Each function was written from its documentation, for the common cases.

**Fix.** `printf` has Go's indexes, stars, flags, quoting and complaints. Integers are read with Go's prefixes and underscores, so `int "010"` is
8, as in Loki. `addf` and its kin compute with `bigdecimal`, where a float was rounded to look decimal: `subf 100.1 100` is 0.1. Case changes one
character for one. A field of nothing is `<no value>`. Alerts' templates share all this.

**Still different.** `int "1.9"` is 1 here, as in the source of Loki 3.7's `cast` library, but 0 in 3.5.8. `title` of the digraph `ǆ`
differs. `js` is refused by name.

**Test.** Sixteen more rows of `templates_give_what_they_give_in_go`, each with the text that `logcli` gave. All failed without the fix.

**Cost.** One more library. Decimal arithmetic allocates. Not timed.

**Second fix.** `%x` and `%b` of a float, `#` with a float or `%U`, zeros before `%c`, and `%q` of unassigned or formatting characters are now Go's too. Three more rows show it.
