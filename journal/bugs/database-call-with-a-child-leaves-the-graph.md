# A call to a database left the graph if its span had a child

**Found by** an outside test.

**How it showed.** Libraries for Elasticsearch and others put a span for the HTTP request under the database's span. The graph had neither those calls nor their failures.

**Cause.** A client span called the peer that it named only if it had no child at all.

**Fix.** It does unless a server or consumer span directly under it answers it. One function decides both that and the answering span's own call, so no call counts twice.

**Test.** `span_metrics::a_client_calls_the_peer_that_it_names_unless_a_server_answers_it`, which fails on 0.6.0.

**Cost.** One more pass over a batch's spans, if one that names a peer has children.
