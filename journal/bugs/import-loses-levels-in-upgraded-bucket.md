# An import changes levels in a bucket that 0.4.0 founded (open)

**Found by** the outside test of [the fix](line-sent-after-import-doubles.md) that brought it.

**How it showed.** Some lines from before the target's upgrade got another `detected_level`, and the import reported success.

**Cause.** The import leaves out the level that today's rules would add. For such old times the target uses those of 0.4.0, which know fewer forms.
