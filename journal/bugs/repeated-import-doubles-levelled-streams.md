# Each import doubled the lines of a stream with the label `detected_level`

**Found by** the outside test of the operator's tools.

**How it showed.** Each run added a copy of every whole-second line, with the metadata `detected_level_extracted_extracted`.

**Cause.** In such a stream, a query shows the added level as `detected_level_extracted`. The import sent that as the line's own, the target added a level again, and so no copy equalled its source.

**Fix.** The import [sends lines as their sender did](line-sent-after-import-doubles.md), and compares them without their level under any such name.

**Test.** `a_stream_with_a_label_of_its_level_is_imported_again_and_again` failed before. **Cost.** None.
