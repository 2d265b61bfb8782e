# An alert resolved while its sender got 503

**Found by** an outside test.

**How it showed.** One service flooded its tenant past `ingestion_rate_mb`, so the agent that shipped all its lines fell behind. An alert on another service's errors resolved, though every line was stored in the end.

**Cause.** Rules knew of failing writes only from their own probe, which meets no limit and needs only one database.

**Fix.** Gateways [tell the queriers](../alerts-and-revisions.md#senders-that-the-cluster-turns-away) of each tenant and signal whose writes get 503, or are left waiting until their sender gives up. The watermark of the rules that read those stands at the first refusal.
Probes carry one spell that covers all, so a restart of every node ends no alert. The first version took that spell for an outage of the cluster, which ran out although the sender was still being refused.

**Tests.** `late_senders::alerts_go_as_with_all_records_in_time`, three more in that module on refusals, and `rules::no_node_ends_an_alert_while_one_gateway_turns_its_senders_away` on real nodes.

**Cost.** After any 503, that tenant's alerts on that signal end 10 to 60 s later, and `ALERTS` is written as late. While refusals go on they end an hour late. A gateway sends one message a second to each other node meanwhile, and none otherwise.
