# A graph of spans ended in zeros

**Found by** the outside test of the page.

**How it showed.** "Spans by service" had 0 for every service in its legend, at a time that could be in the future.

**Cause.** Tempo's API rounds the end of the range up to a whole step, and the legend shows the last point.

**Fix.** The page leaves out a step that ends after the range or after the present. The API is as it was, since Grafana expects Tempo's
steps.

**Test.** "a graph of spans ends with a finished step" in `web/test/details.js`, which fails on d01889f.

A step that has just finished is still short of the spans that senders have yet to send.
