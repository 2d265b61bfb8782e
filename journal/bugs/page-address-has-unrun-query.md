# The address held a query that had not run

**Found by** the outside test of the page.

**How it showed.** After a search, an edit of its text and a click on a trace, the shared address had the unfinished text.

**Cause.** Opening a trace wrote the whole address anew from the fields.

**Fix.** It only adds the trace. The fields are written when they run.

**Test.** "the address has the query that ran" in `web/test/details.js`, which fails on d01889f.
