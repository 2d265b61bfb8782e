# A series ended when one replica lost its target, minutes before the other did

**Found by** an outside test.

**How it showed.** With right clocks, one replica lost a target, and the series ended within 260 s. Instant queries left out the other's samples for that time.

**Cause.** Markers up to 260 s apart were taken for one ending that two clocks had dated.

**Fix.** Markers are one ending only within a minute.

**Test.** `pairs::endings::a_series_that_one_replica_loses_minutes_before_it_ends_goes_on_in_the_other` failed before. It replaces a test that asserted the early ending.

**Cost.** Under a skew of over a minute, a change of labels shows both series for that long.
