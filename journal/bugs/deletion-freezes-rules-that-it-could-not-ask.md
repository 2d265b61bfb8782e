# A deletion froze rules that did not read it

**Found by** a review of the known limits.

**How it showed.** If a look-up failed once or took over 5 s, or if over 200 expressions read the deleted records, rules that read none of them took in no more late records for those times.

**Cause.** Nothing was tried twice, and a long list of readers was replaced by "any rule".

**Fix.** The rules and each look-up are asked again while the failure may pass, for 30 s in all. The list is stored whatever its length.

**What is left.** A deletion goes ahead after those 30 s, and its reply names the rules that it has frozen. It may be urgent, and queries may be failing for the very records that it takes.

**Test.** `erasures::a_deletion_spares_a_rule_although_its_first_look_ups_fail_and_many_others_read_it`, which failed before.

**Cost.** While queries fail, a deletion that rules may read takes 30 s. The policy has up to 5 bytes for each expression that reads a deletion.
