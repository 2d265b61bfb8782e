# A small rule file exhausted memory

**Found by.** The outside test of limits and rights. The body of brackets was a lead from reading the code.

**How it showed.** 824 KiB of YAML, in which 5,000 rules name one anchored text of 500 KB, took a node past 4 GiB. A smaller file was stored, and did
the same at each start. A test that sends 4 MiB of `[` was still parsing after four and a half minutes.

**Cause.** Only the body's size was limited. Aliases were spelled out in two trees and in the groups. The stored groups have them spelled out too, and
were decompressed whole, parsed, and copied again into compiled rules. A group's labels were copied into each rule, which multiplies with no alias at all.

**Fix.**

- A file is parsed as a stream, and its text and values are counted with aliases spelled out.
- A tenant's rules may have 128 MiB, with a group's labels counted for each rule.
- A node reads or writes one file at a time. Past 64 MiB of waiting bodies, it answers 503.
- What is already stored still opens and runs. It is read and written as a stream, and equal long texts share their memory, also with compiled rules.
  Listing rules is charged before the reply is built.

Refusing to load oversized groups was shorter, but would have silenced alerts that worked before an upgrade.

Loading 100,000 ordinary rules, 11 MB, peaked at 321 MiB in a debug build, and at 943 MiB on d01889f. With 800 aliases of the long text stored
by d01889f, a start peaked at 817 MiB on that release, and at 57 MiB now. Listing that group gets 422, and it can be deleted or replaced.

Stored groups that multiplied through thousands of short labels, or long names, still took their full size. Labels are now kept in runs of about 32,
cut by their names' hashes, and equal runs are shared, also with compiled rules. Sharing whole maps would have missed those that a merge key extends.

**Left.** Bodies that are still arriving are not counted.

**Test.** `a_file_that_multiplies_is_refused_and_one_that_shares_is_not` never ended without the fix, and
`a_long_text_that_stored_rules_repeat_is_held_once` failed. `short_labels_that_stored_rules_repeat_are_held_once_even_beside_others` has the labels.

**Cost.** A tenant that is already past 128 MiB must delete groups before it can store any, or read all as YAML. A large file delays other tenants' files.
