# DuckDB 1.4 could not read a scan as the manual showed

**Found by** an outside test of the manual, with DuckDB 1.4.4.

**How it showed.** Most sessions failed on the manual's way of reading a URL.

**Cause.** That release downloads the file, and then asks for ranges of it, although the reply says that there are none. Each request is a new scan, with other bytes.

**Fix.** The manual's example sets `force_download`, with which 10 of 10 sessions were right. Without it 7 of 10 still fail, and since each reply has its own ETag, they say that the file has changed.

**Rejected.** Serving ranges would need each scan to be stored whole, and to be asked for from the same node.

**Test.** None in the project, whose CI has only DuckDB 1.5.

**Cost.** None.
