#!/usr/bin/env bash
# Applies the chart and the manifests to a real API server on loopback. No pod runs.
# Needs helm, kubectl, kube-apiserver, etcd and openssl. Takes three ports from PORT.
set -euo pipefail
cd "$(dirname "$0")"
port=${PORT:-16443}
dir=$(mktemp -d)
trap 'exec 2>/dev/null; jobs -p | xargs kill -9; wait; rm -rf "$dir"' EXIT
export KUBECONFIG=$dir/config

openssl req -x509 -newkey rsa:2048 -nodes -keyout "$dir/key" -out "$dir/cert" -subj /CN=check \
  -addext subjectAltName=IP:127.0.0.1 2>/dev/null
token=$(openssl rand -hex 16)
echo "$token,admin,1,system:masters" >"$dir/tokens"
etcd=http://127.0.0.1:$((port + 1)) peer=http://127.0.0.1:$((port + 2))
etcd --data-dir "$dir/etcd" --listen-client-urls "$etcd" --advertise-client-urls "$etcd" --listen-peer-urls "$peer" \
  --initial-advertise-peer-urls "$peer" --initial-cluster "default=$peer" &>"$dir/etcd.log" &
kube-apiserver --etcd-servers "$etcd" --bind-address 127.0.0.1 --advertise-address 127.0.0.1 --secure-port "$port" \
  --endpoint-reconciler-type none --service-cluster-ip-range 10.0.0.0/24 --token-auth-file "$dir/tokens" \
  --tls-cert-file "$dir/cert" --tls-private-key-file "$dir/key" --service-account-issuer check \
  --service-account-key-file "$dir/key" --service-account-signing-key-file "$dir/key" &>"$dir/api.log" &
{
  kubectl config set-cluster check --server "https://127.0.0.1:$port" --certificate-authority "$dir/cert"
  kubectl config set-credentials check --token "$token"
  kubectl config set-context check --cluster check --user check
  kubectl config use-context check
} >/dev/null
until kubectl label namespace default pod-security.kubernetes.io/warn=restricted &>/dev/null; do
  ((SECONDS < 120)) || { tail "$dir"/*.log; exit 1; }
  sleep 1
done
# Stands for KEDA, and checks none of its fields.
kubectl apply -f - <<END
apiVersion: apiextensions.k8s.io/v1
kind: CustomResourceDefinition
metadata: {name: scaledobjects.keda.sh}
spec:
  group: keda.sh
  scope: Namespaced
  names: {kind: ScaledObject, plural: scaledobjects}
  versions:
    - {name: v1alpha1, served: true, storage: true,
       schema: {openAPIV3Schema: {type: object, x-kubernetes-preserve-unknown-fields: true}}}
END
kubectl wait --for condition=established crd/scaledobjects.keda.sh

expect_pods() {
  pods=$(kubectl get deployment "$1" -o 'jsonpath={.spec.replicas}')
  [ "$pods" = "$2" ] || { echo "error: $1 has $pods pods, and not $2" >&2; exit 1; }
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
echo "The chart and the manifests are sound."
