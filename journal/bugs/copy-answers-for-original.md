# A node on a copy of the bucket answered the original's queries

**Found by.** The outside test of the operator's tools. That it might also run their compactions was a lead.

**How it showed.** A member was killed, and started again on its port with a backup's endpoint. Until the original dropped it, queries
lacked what was written since the backup.

**Cause.** A copy has the original's secret, and calls named only an address. Tokens do not tell the two apart either, since both count on
from the same generation. So writes, compactions and commands were as open as tasks.

**Fix.** Tasks and requests name the member that they are for, and any other node refuses them. The id follows the request inside its head,
where the release before skips it. Only requests that may go to a node off the map, and do no harm, bear none.

**Test.** `sim::copies::a_copys_node_at_a_members_address_takes_none_of_the_originals_requests`, and from outside
`copies::a_copys_node_on_a_members_port_answers_none_of_the_originals_queries`.

**Cost.** Nine bytes a request. A node of the release before, on a copy, still checks nothing.
