# The loss of all rules went unnoticed

**Found by** the outside test of the operator's tools.

**How it showed.** The store lost `rules/`. Running nodes dropped every rule within 10 s and logged nothing, and `fsck` passed.

**Cause.** The marks that show an object of rules to have existed lie in the same folder.

**Fix.** `rules-made` marks the folder itself. Beside it, an empty folder is damage: nodes keep the rules that they have, and they, `fsck` and `backup` name it.
A change of rules is refused too, since its object would make the folder look sound.

**Test.** `rules::catalog::the_loss_of_the_whole_folder_is_named`.

**Cost.** One PUT when a node starts or an object of rules is made, and one GET with each listing in a cluster that has no rules. Looking for an object that was never made takes two more GETs.

Trusting what a node has in memory would need no mark, but would not outlast a restart, or help `fsck`.
