# A pino line took the level of an object that it logged

**Found by** two outside tests, of events and of senders. The second calls it `nested-field-beats-pino-level`.

**How it showed.** `{"level":50,"user":{"level":"gold"}}` was `unknown`, and `{"level":30,"err":{"severity":"ERROR"}}` was `error`. So a filter for errors found the wrong lines.

**Cause.** A number counted only if no field was text, even one of a nested object. The last number also won, so `{"level":40,"severity":3}` was `unknown`.

**Fix.** A top-level `level` with one of pino's numbers counts like text. Every copy of a line must get the same level, so this holds for lines dated from cluster version 6.

**Test.** `pinos_level_comes_before_those_of_what_it_logs_from_version_6`, on both sides of the switch.

**Cost.** None. The reader stops at that field, where it read such lines to their end.
