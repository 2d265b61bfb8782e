#!/usr/bin/env bash
# Usage: deploy/check.sh TREERING_BINARY
# Applies the chart and the manifests to a real control plane on loopback, whose machines are only
# records. No pod runs, but a node starts with a pod's service account.
# Needs helm, kubectl, Kubernetes's servers, etcd and openssl. Takes four ports from PORT.
set -euo pipefail
treering=$(realpath "$1")
cd "$(dirname "$0")"
port=${PORT:-16443}
dir=$(mktemp -d)
trap 'exec 2>/dev/null; jobs -p | xargs kill -9; wait; rm -rf "$dir"' EXIT
export KUBECONFIG=$dir/config

openssl req -x509 -newkey rsa:2048 -nodes -keyout "$dir/ca.key" -out "$dir/ca.crt" -subj /CN=authority 2>/dev/null
openssl req -x509 -newkey rsa:2048 -nodes -keyout "$dir/key" -out "$dir/cert" -subj /CN=check -CA "$dir/ca.crt" \
  -CAkey "$dir/ca.key" -addext subjectAltName=IP:127.0.0.1 -addext basicConstraints=CA:false 2>/dev/null
token=$(openssl rand -hex 16)
echo "$token,admin,1,system:masters" >"$dir/tokens"
etcd=http://127.0.0.1:$((port + 1)) peer=http://127.0.0.1:$((port + 2))
etcd --data-dir "$dir/etcd" --listen-client-urls "$etcd" --advertise-client-urls "$etcd" --listen-peer-urls "$peer" \
  --initial-advertise-peer-urls "$peer" --initial-cluster "default=$peer" &>"$dir/etcd.log" &
kube-apiserver --etcd-servers "$etcd" --bind-address 127.0.0.1 --advertise-address 127.0.0.1 --secure-port "$port" \
  --authorization-mode RBAC --disable-admission-plugins TaintNodesByCondition \
  --endpoint-reconciler-type none --service-cluster-ip-range 10.0.0.0/24 --token-auth-file "$dir/tokens" \
  --tls-cert-file "$dir/cert" --tls-private-key-file "$dir/key" --service-account-issuer "https://127.0.0.1:$port" \
  --service-account-key-file "$dir/key" --service-account-signing-key-file "$dir/key" &>"$dir/api.log" &
{
  kubectl config set-cluster check --server "https://127.0.0.1:$port" --certificate-authority "$dir/ca.crt"
  kubectl config set-credentials check --token "$token"
  kubectl config set-context check --cluster check --user check
  kubectl config use-context check
} >/dev/null
until kubectl label namespace default pod-security.kubernetes.io/warn=restricted &>/dev/null; do
  ((SECONDS < 120)) || { tail "$dir"/*.log; exit 1; }
  sleep 1
done

# Stands for an operator's resource, and checks none of its fields.
define() {
  local group=$1 version=$2 kind=$3
  kubectl apply -f - <<END
apiVersion: apiextensions.k8s.io/v1
kind: CustomResourceDefinition
metadata: {name: ${kind,,}s.$group}
spec:
  group: $group
  scope: Namespaced
  names: {kind: $kind, plural: ${kind,,}s}
  versions:
    - {name: $version, served: true, storage: true,
       schema: {openAPIV3Schema: {type: object, x-kubernetes-preserve-unknown-fields: true}}}
END
  await "$kind" kubectl get "${kind,,}s"
}

await() {
  local deadline=$((SECONDS + 120))
  until "${@:2}" &>"$dir/await.log"; do
    ((SECONDS < deadline)) || { tail "$dir"/*.log; echo "error: gave up waiting for $1" >&2; exit 1; }
    sleep 1
  done
}

expect() {
  [ "$2" = "$3" ] || { echo "error: $1: got '$2', and not '$3'" >&2; exit 1; }
}

define keda.sh v1alpha1 ScaledObject
define monitoring.coreos.com v1 PodMonitor

expect_pods() {
  expect "the pods of $1" "$(kubectl get deployment "$1" -o 'jsonpath={.spec.replicas}')" "$2"
}

kubectl apply --warnings-as-errors -f kubernetes/treering.yaml
kubectl scale deployment treering --replicas 12
kubectl apply --warnings-as-errors -k kubernetes
expect_pods treering 12

chart=(helm/treering --set store=s3://bucket/prefix --set env.TREERING_TENANT_SERIES=5000000)
helm lint --strict "${chart[@]}"
helm template charted "${chart[@]}" --set autoscaler.enabled=true | kubectl apply --warnings-as-errors --dry-run=server -f -
helm install charted "${chart[@]}"
expect_pods charted 3
for pods_before in 3 20; do
  kubectl scale deployment charted --replicas "$pods_before"
  helm upgrade charted "${chart[@]}" --set autoscaler.enabled=true
  expect_pods charted "$pods_before"
done
# YAML takes these names for numbers or booleans, and a key with nothing under it for null.
helm template charted "${chart[@]}" --set-string storeSecret=1,credentialsSecret=2,tls.secret=3,env.ON=x \
  --set env.OFF.valueFrom.fieldRef.fieldPath=spec.nodeName | kubectl apply --dry-run=server -f -
helm template charted helm/treering --set store=s3://bucket/prefix,env=null,podLabels=null,queriers.replicas=1 |
  kubectl apply --dry-run=server -f -
for mistake in env.NAME.secretKeyRef.name=x queriers.store=x podLabels.team=1; do
  if helm template "${chart[@]}" --set "$mistake" &>/dev/null; then expect "$mistake" accepted refused; fi
done
helm uninstall charted
kubectl delete deployment treering

# Zone a has as many machines as the others together, so spreading by machine alone would crowd it.
for machine in a1 a2 a3 a4 b1 b2 c1 c2; do
  kubectl apply -f - <<END
apiVersion: v1
kind: Node
metadata:
  name: $machine
  labels: {kubernetes.io/hostname: $machine, topology.kubernetes.io/zone: zone-${machine:0:1}, kubernetes.io/os: linux}
status:
  allocatable: {cpu: "64", memory: 256Gi, pods: "110"}
  capacity: {cpu: "64", memory: 256Gi, pods: "110"}
END
done
control=(--kubeconfig "$KUBECONFIG" --secure-port 0 --leader-elect=false)
kube-scheduler "${control[@]}" &>"$dir/scheduler.log" &
kube-controller-manager "${control[@]}" --controllers deployment,replicaset &>"$dir/controllers.log" &
kubectl create priorityclass telemetry --value 1000
production=(production "${chart[@]}" --values helm/production.yaml)
helm template "${production[@]}" | kubectl apply --warnings-as-errors --dry-run=server -f -
helm install "${production[@]}"

# Prints a line for each pod of a pool.
of_pods() {
  kubectl get pods -l "app.kubernetes.io/name=$1" -o "jsonpath={range .items[*]}$2{'\n'}{end}"
}
are_placed() {
  [ "$(of_pods "$1" '{.spec.nodeName}' | grep -c .)" = "$2" ]
}
variable() {
  of_pods "$1" "{.spec.containers[0].env[?(@.name=='$2')].$3}" | sort -u
}
await "the pods' places" are_placed treering 6
await "the queriers' places" are_placed treering-querier 3
expect "the pods' zones" "$(of_pods treering '{.spec.nodeName}' | cut -c1 | sort | tr -d '\n')" aabbcc
expect "the queriers' zones" "$(of_pods treering-querier '{.spec.nodeName}' | cut -c1 | sort | tr -d '\n')" abc
expect "the pods' roles" "$(variable treering TREERING_ROLES value)" ""
expect "the queriers' roles" "$(variable treering-querier TREERING_ROLES value)" querier
expect "a valueFrom" "$(variable treering-querier TREERING_ALERTMANAGER valueFrom.secretKeyRef.name)" alertmanager
expect "the named machine" "$(variable treering TREERING_ZONE_OF_NODE valueFrom.fieldRef.fieldPath)" spec.nodeName
settings='{.spec.priority} {.metadata.labels.team} {.spec.containers[0].resources.limits.memory}'
expect "the queriers' settings" "$(of_pods treering-querier "$settings" | sort -u)" "1000 platform 16Gi"

kubectl create token production >"$dir/token"
# The API server is an OpenID Connect provider too, so the node takes its tokens.
kubectl create clusterrolebinding discovery --clusterrole system:service-account-issuer-discovery --group system:unauthenticated
cat >"$dir/credentials.toml" <<END
[[oidc]]
issuer = "https://127.0.0.1:$port"
audience = "treering"
tls_ca = "$dir/ca.crt"
grant = [{claims = {"kubernetes.io.serviceaccount.name" = "production"}, rights = ["admin"]}]
END
TREERING_CREDENTIALS=$dir/credentials.toml \
  KUBERNETES_SERVICE_HOST=127.0.0.1 KUBERNETES_SERVICE_PORT=$port TREERING_SERVICE_ACCOUNT_DIR=$dir \
  TREERING_ZONE_OF_NODE=b2 "$treering" dev --nodes 1 --dir "$dir/dev" --port $((port + 3)) &>"$dir/dev.log" &
cluster=$!
status_has() {
  local token
  token=$(kubectl create token production --audience "$1")
  { "$treering" status --json --url "http://127.0.0.1:$((port + 3))" --token "$token" 2>&1 || true; } | grep "$2"
}
await "a node in its machine's zone" status_has treering '"zone-b"'
await "the refusal of a token for others" status_has others "not for the audience"
kill "$cluster"
wait "$cluster"
echo "The chart and the manifests are sound."
