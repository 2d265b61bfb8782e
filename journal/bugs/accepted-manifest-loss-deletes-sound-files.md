# Giving up a manifest lost flushed records that it did not print

**Found by** the outside test of the operator's tools.

**How it showed.** An older copy of a lost manifest was put back, and `accept-loss` said that only records flushed after it were gone. But a compaction had since merged its files. The merged file was deleted as litter, and all 1,000 lines were lost.

**Cause.** The loss was worded from the copy's last flush alone, with no look at whether its files still existed.

**Fix.** The command lists the folder, and prints the signal and times of the files that are gone. They stay in the manifest, so queries fail by name until each is restored from the backup that had the manifest, or given up.

**Test.** `sim::lost_manifests::giving_up_a_manifest_prints_the_records_whose_files_its_older_copy_no_longer_finds`.

**Cost.** One listing.

Adopting the merged file would lose nothing, but a file cannot be read without its manifest entry, which alone has its kind and the place of its index.
