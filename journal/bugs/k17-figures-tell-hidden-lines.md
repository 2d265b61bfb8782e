# A query's figures told whether another team had logged a text

**Found by** an outside test of 0.6.0.

**How it showed.** A team searched its own lines for 40 names. `totalLinesProcessed` was above 0 for those that another team had logged in the same block.

**Cause.** A block is read only if its filters admit the text, and they cover all its streams.

**Fix.** Replies use `Query::shown_stats`, which a confined caller does not get. That covers Loki's summary and count of chunks, Tempo's inspected bytes, `X-Treering-Stats` and the refusal of a long scan. A query's duration and its limits still depend on hidden records, as they must while teams share blocks.

**Test.** `teams::a_list_passes_no_selector_and_a_confined_reader_gets_no_figures`.

**Cost.** `treering explain` and the page's figures do not work for a confined reader.
