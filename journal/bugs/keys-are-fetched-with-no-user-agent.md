# A provider behind a web firewall gave no keys

**Found by** an outside test.

**How it showed.** The firewall refused requests with no `User-Agent`, so every token got 503 for good.

**Cause.** `http_builder` set none.

**Fix.** It sends `treering/` and the version. The clients for Alertmanagers and for an import's source had the same fault, and now come from that function.

**Test.** The stand-in provider of all tests in `sign_on` refuses a request without one.

**Cost.** None.
