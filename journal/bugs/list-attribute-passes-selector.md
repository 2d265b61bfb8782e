# A span was shown to every team in its resource's list

**Found by** an outside test of 0.6.0.

**How it showed.** A resource with `team=["bank", "cart"]` passed `{team="cart"}`, although a value that is not text matches nothing.

**Cause.** Selectors used the test of searches, which passes a list if any element does, and bytes by their Base64. The model in the tests used the same test, and so agreed.

**Fix.** They use `Test::Str`, which only a string passes.

**Test.** `teams::a_list_passes_no_selector_and_a_confined_reader_gets_no_figures`, and the model of confined readers.

**Cost.** None.
