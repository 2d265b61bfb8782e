# Seven smaller faults of the page

**Found by** the outside test of the page.

| How it showed | Cause | Fix |
| --- | --- | --- |
| The legend's time had no seconds | uPlot's default | It has seconds, and milliseconds if the step does |
| A cordoned node was "leaving" | The map sets `leaving` for every member that should get no work | The tag reads `cordon`, and gives the reason |
| 999.7 ms read "1K ms" | The unit was chosen before rounding | It is chosen after |
| A 16-digit number was taken for a trace id | Any 16 hex digits were | Outside TraceQL, a number is a query |
| A 70 KB query got 414 | Every query went in the URL, which holds 64 KB | Long PromQL and LogQL go in a form. Tempo's API takes only GET, so TraceQL gets a message that names the limit |
| An invalid tenant turned every card red | It was sent to `/admin/` too | Only queries name a tenant. One outside Latin-1 is sent as UTF-8, so the node says what is wrong |
| The tenants' table outlasted a cleared token | A denial only hid the cards | It clears all that needs the admin right, and replies to earlier credentials are ignored |

**Test.** Each has a case in `web/test/details.js` that fails on d01889f. The cordon is put into the status on its way to the browser.
