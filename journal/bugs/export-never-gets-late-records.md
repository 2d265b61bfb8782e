# A repeated export never got late records

**Found by** the outside test of the operator's tools.

**How it showed.** A sender caught up after an export. The same command then said "there already", and the files had 100 of 200 records.

**Cause.** A file counted as complete once its time had ended ten minutes ago, although records can be hours late and recorded samples are revised.

**Fix.** A run reads every window, and [joins the result with the earlier file](repeated-export-erases-exported-records.md). A whole file that gains nothing is left untouched. Windows without one go first, so resuming still makes progress at once.

**Test.** `repeated_exports::a_repeated_export_adds_late_records_to_a_whole_hours_file`.

**Cost.** A repeated run costs as much as the first, where it skipped nearly everything. A regular export should move its `--start`.

Asking only for each window's count would be cheaper, but equal counts can hide a late record beside an expired one, or a revised value.
