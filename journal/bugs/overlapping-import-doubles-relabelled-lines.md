# An import doubled lines that both stores had, under other labels

**Found by** a review of the known issues.

**How it showed.** Senders wrote to both stores, which made a label of what the other kept as metadata. An import of that time stored each line a second time. Without the right to read, so it did spans that the source had changed.

**Cause.** A line was known only by its exact stream and metadata.

**Fix.** Before it sends a line, the import looks for one of the same service, time and text that only the target has. If their shared labels agree, or the time has nanoseconds, it leaves the line out, names it and fails. An import of spans needs the right to read.

**What stays.** With whole seconds, a line whose label the source rewrote is just what another pod's equal line is. The same goes for one whose service differs, which is not looked for.

**Test.** `import_after_move::lines_that_the_target_has_under_other_labels_are_named_and_those_of_other_pods_are_copied` failed before.

**Cost.** A hash for each line of a page, and a listing of the source for each stream that may be such a copy.
