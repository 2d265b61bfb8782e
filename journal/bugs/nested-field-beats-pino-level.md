# A nested field beat pino's level

**Found by** an outside test of senders, with a customer's `level` and the `severity` of an error of node-postgres.

It has the cause, the fix and the test of [the same find in events](pino-error-takes-nested-level.md).
