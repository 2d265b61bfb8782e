# An import changed levels in a bucket that 0.4.0 founded

**Found by** the outside test of [the fix](line-sent-after-import-doubles.md) that brought it.

**How it showed.** Some lines from before the target's upgrade got another `detected_level`, and the import reported success.

**Cause.** The import leaves out the level that today's rules would add. For such old times the target uses those of 0.4.0, which know fewer forms.

**Fix.** A level is left out only if both rules give it.

**Test.** `a_level_is_left_out_only_if_an_upgraded_target_would_add_it_too`.

**Cost.** The other lines count twice if their sender comes after the import.
