# One gauge histogram stopped an import, and a metric that came out of order was skipped

**Found by** the outside test of the operator's tools, with Prometheus 2.42.

| Trigger | Effect | Cause | Fix |
| --- | --- | --- | --- |
| A gauge histogram whose counts fall | The import stopped for good, with "the reply is cut short". d01889f copied the other metrics | That release encodes a chunk again if the range cuts it or it is open, and then fails on the "reset". The error may follow a 200 as text | Ask again for whole blocks. If that fails, show the source's words, copy the other metrics, and exit with an error |
| A metric only in the out-of-order head | None of it was copied, and the import said that all was | A list of names with a range leaves that head out | Add the names of all time |
| A sample of -0 in a chunk | It became 0 | The encoder leaves out a default value | Always encode it |

The first attempt looked only for text after a 200. The test then got a 500, which comes when the first series fails.

**Tests.** `an_import_copies_all_but_a_gauge_histograms_open_chunk_and_names_that`, with a real Prometheus, and `a_negative_zero_keeps_its_sign`.

**Cost.** Every name that the source has ever had is read in every window. An open chunk of a gauge histogram cannot be had from those releases at all.
