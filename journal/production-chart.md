# How a pod learns its zone, and trusts its peers

**Problem.** Tried as a platform team would, the chart set no `--zone`, so a standby could share its owner's zone. Its schema refused affinity, labels and volumes, and a `valueFrom` became JSON text.
Most of that is plumbing. Three things needed a decision.

## The zone

The zone is a label of the machine, and the downward API gives a pod only its own fields.

| Option | Verdict |
| --- | --- |
| A Deployment for each zone | The user must list the zones, the autoscaler needs a target for each, and the pods of a lost zone cannot start elsewhere. Not built. |
| The label that Kubernetes copies to a pod | Needs no rights, but is off by default before 1.35. It remains possible through `env`. |
| An init container with `kubectl` | A second image to mirror and patch, and a file to pass the result. Not built. |
| The cloud's metadata service | One protocol for each cloud, and often blocked for pods. Not built. |
| **The node asks the API server** | Chosen: one GET, on any version. It costs a ClusterRole to get nodes. |

A node that cannot learn its zone exits after 30 s. Starting without one would look healthy until a zone was lost. A machine with no such label is an answer, so a laptop's cluster works with the defaults.

Spreading is a preference and not a rule. With `DoNotSchedule`, a lost zone's machines still count until they are removed, so its pods would wait just when they are needed.
`deploy/check.sh` runs the real scheduler on zones of 4, 2 and 2 machines, and six pods land two in each.

## TLS

Extra volumes alone would not have given TLS. Nodes call each other by pod address, and checked that the certificate named it, which no certificate in a secret can.

| Option | Verdict |
| --- | --- |
| A StatefulSet and a wildcard certificate | Puts DNS on the path of every failover, and orders a scale-up. Not built. |
| Checking only the authority | Any certificate of a company-wide authority could then pose as a node. |
| **`--tls-server-name`** | Chosen. All usual checks, against one name. |

## Queriers

A Deployment's selector cannot change, and the released one is by name and instance. So queriers have another `app.kubernetes.io/name`. That also keeps them out of the main Service, where they would answer writes with 404.
The autoscaler compares the writers that are wanted with the pods that report it, so its selector leaves out `pool="queriers"`.
