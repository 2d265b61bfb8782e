# Equal points of pods with one name in two clusters counted once

**Found by** the project's own notes, which had left it as a rule.

**How it showed.** Two resources had `k8s.pod.name="web-0"`, and differed only in a node's label or in `host.ip`. Their equal points of one millisecond passed for a resend.

**Cause.** Attributes that only describe a resource were left out of its [variant](../otlp-variants.md) if it named a pod, since a collector may give a resend the pod's new labels. But a name is unique only in its cluster.

**Fix.** Only an id exempts them: of the pod, container, function or task. Otherwise the second point is refused as a `conflict`, with the cure. This holds for points dated from the start of cluster version 4, so that a resend across the upgrade is acknowledged.

**Test.** `equal_points_of_pods_that_have_one_name_in_two_clusters_are_no_resend` failed before. In the model of deltas, the pods that are relabelled at random now have a uid, and others have only a name.

**Cost.** If a resource has such attributes, and a pod's name but no id, a resend is called a `conflict` once those attributes change. It counts once all the same.
Such pods still write one series, as do pods that share a `service.instance.id`: points at different times are what one relabelled pod sends.

**Equal deltas of processes with the very same resource still count once.** They have a resend's bytes. Nor does the rest of their exports tell: `{a=3, b=5}` and `{a=3, b=4}` are also what a collector sends that dropped an attribute of `b`, and resent
its batch in other pieces. OpenTelemetry's data model, under "Single-Writer", calls several writers of one stream an error that comes from
misconfiguration, and says that receivers should presume one writer and deduplicate. So the manual states it as a rule. `equal_deltas_of_two_processes_of_one_pod_count_once_unless_their_resources_differ`
holds it, with both cures, and replaces an expected failure.
