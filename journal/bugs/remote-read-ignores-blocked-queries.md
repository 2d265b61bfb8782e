# A blocked selector could be fetched by remote read

**Found by** a review of the manual, which stated it.

**How it showed.** A selector in `blocked_queries` got 400 as a query, and 200 as a remote read.

**Cause.** The check looks at a request's parameters, and a remote read has matchers in protobuf. It also missed `match`, which Loki takes for `match[]`.

**Fix.** Remote read checks each selector. An exact pattern blocks it if it parses to the same matchers, in any order. A regular expression is tried on both `name{a="b"}` and `{__name__="name",a="b"}`.

**Test.** `a_blocked_selector_is_refused_in_a_remote_read_too`.

**Cost.** An export that uses a blocked selector is refused too.
