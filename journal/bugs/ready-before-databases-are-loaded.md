# `/ready` passed while no write could be stored

**Found by** a cold start of a loaded cluster, a node every 10 s. `/ready` was 200 from 9 s, and no write was stored for about 50 s, since the first nodes lacked the memory to load their databases.

**Cause.** A node took a database for open once its lease was from an earlier generation of the map. That is a timer of about a second, and a replay can take any time.

**Fix.** A starting node asks in its heartbeats whether the current epoch is open. The coordinator says so once each of its databases has an owner that reports it and is not loading it. The timer is gone.
The node asks only until it has heard that once, or every takeover would take all nodes out of their load balancer. A damaged database counts as open, since its repair needs nodes that take requests.

| Option | Why not |
| --- | --- |
| Wait until the map has each owner's manifest version | That comes with the map's next write, up to 3 s later, and never for a damaged database |
| Ask each owner | A call for each range from each node that joins |

**Test.** `sim::lifecycle::after_a_cold_start_no_node_is_ready_until_the_logs_are_replayed` fails with the old rule.

**Cost.** A node that starts while a current database cannot be loaded stays unready until it is, although it could answer queries of other times.
