# Recorded series kept a hole after damage was cured

**Found by** the outside check's scenario `damage`, with seed 8101 and `--probes rule,trace`. Earlier runs with rules had damaged no live database's manifests.

**How it showed.** A live database's manifest and spare were rolled back, and restored 100 s later. Three recorded series lacked 25 s for good, with no error in any answer.

**Cause.** Their samples were refused as `damaged`, and an evaluator took every refusal to be final. It also made up for a failed query only if the error was a passing one, which that of
a damaged object is not.

**Fix.** Both kinds of time are owed, as skipped ones are, and tried every 10 s until they are an hour and 120 intervals old.

**Test.** `outages::so_are_those_that_met_damage_once_it_is_cured` had a hole in both cases before.

**Second fix.** An outside test of that fix stopped the node for 125 s. The group's sound rule then kept a hole, since all later arrears waited behind the time that met damage. Each rule now owes
its own times. `a_rule_that_meets_damage_keeps_back_no_skipped_time_of_the_others` failed before.

**Cost.** While the damage lasts, a rule that meets it is evaluated once more every 10 s.

**A regression,** found by an outside test of the fix. Owed times were evaluated with the present rules, so a sound rule whose labels were edited during the damage was recorded again in the past, and its sums doubled for good.
`losses::a_rule_that_is_edited_during_damage_is_not_recorded_again_in_the_past` and `nor_is_one_that_moves_in_from_another_group` failed before. It took [three fixes](edits-falsify-late-samples.md).

**Limits.** `ALERTS` is not made up for.

**Closed** by [revisions.md](../revisions.md): a recorded sample is evaluated again when its input changes, and the mechanism above is gone.
