# Once the retention passed a cured loss, `fsck` called a sound file damaged

**Found by** an outside test of the operator's tools. For a restored slot, 0.3.0 was right.

**How it showed.** A slot or a file of labels was lost, and restored or given up. When the floor passed its times, `fsck` said that a file of samples "holds a record that does not belong there", and `accept-loss` that it was sound.

**Cause.** Expiry dropped those labels, or their tombstone, while their samples stayed in a merged file that ends later. The check wants labels for every sample.

**Fix.** It wants none for samples below the floor, or below the last floor at which the database deleted anything, since a raise brings no labels back. The manifest's changes say where that was.

**Test.** `losses::expired_samples_may_outlast_the_labels_that_were_given_up` and `a_removals_end_outlasts_writes_below_it`. The script that found it passes in all three forms.

**Cost.** After a file of samples is given up or a manifest restored, no sample of that database is checked for having labels until it next deletes a file. Checksums and bounds still are.
