# The loss of one object of spellings could swap two series

**Found by** a reading of the code.

**How it showed.** In a test of the gateways' part, the object was deleted while no gateway remembered it, and the other spelling became the first. Its
samples would then go on in the first's series, and the first's would get a new label, with no error.

**Cause.** The object had one copy, and an absent one is how every job begins.

**Fix.** It has a spare. Whoever reads either reads both, and puts back what one lacks.

**Test.** `spellings::stored::tests::the_loss_of_any_one_object_changes_no_first_though_no_gateway_remembers_it`, which failed before.

**Cost.** A second GET beside each read, and a GET and a PUT after each addition, for which no write waits. So the spare lags by a moment. The loss of
both goes unnoticed, and `fsck` reads neither.

**Replaced** by [translating with no state](../otlp-names.md).
