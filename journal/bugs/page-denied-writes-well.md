# Writes were "Well" while nine in ten got 401

**Found by** the outside test of the page.

**How it showed.** One good sender hid any number of denied ones.

**Cause.** `treering_denied_requests_total` did not say what had been denied, so the page dared to mention it only when nothing was being
written.

**Fix.** The counter has the label `right`. Denied writes count among the failed ones on the card, which names the cause, and
`TreeringWritesDenied` fires when they go on for 10 minutes.

**Test.** "denied writes among good ones" in `web/test/details.js`, which fails on d01889f. `alerts.test.yml` has the alert.
