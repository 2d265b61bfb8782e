# Commands took a proxy's login page for success

**Found by.** A lead from an outside test of the operator's tools, shown with a stand-in for the proxy.

**How it showed.** Behind a proxy that redirects to a login page, `treering import` said "All samples are stored." and `treering rules load` "Stored". Nothing was.

**Cause.** The client followed any redirect, and 301 and 302 turn a POST into a GET. Commands that read no reply took any 2xx for their own.

**Fix.** Every command follows only a redirect that keeps its method and the end of its path, and names any other. A web page is no answer.
An outside test of that had a proxy say `OK` in plain text, so these two commands now also require a node's own 204 or 202.

**Test.** `a_write_that_ends_at_a_login_page_or_as_a_get_is_not_called_stored` failed before.

**Cost.** A proxy that redirects to another path needs that address in `--url`.
