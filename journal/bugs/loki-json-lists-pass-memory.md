# Loki's JSON took more memory than it was charged

**Found by** a reading of the decoders, after [histograms did so](histogram-decode-memory.md).

**How it showed.** A push whose entries were all `0` allocated 17 times its text, where 6 were counted.

**Cause.** Each item of a list takes 16 or 48 bytes, however short its text.

**Fix.** A push is charged 48 bytes for each comma outside its strings, where that is more than 6 times its text. Charging every comma would have refused lines of comma-separated numbers.

**Test.** `a_loki_push_pays_for_the_items_of_its_lists_and_not_for_the_commas_of_its_lines`.

**Cost.** One more pass over the body, to count commas, and a second if an eighth of its bytes are commas. Not timed.
