#!/usr/bin/env bash
# Builds dist/treering-VERSION-TARGET.tar.gz and its checksum from the commit at HEAD, so that
# nothing uncommitted gets in.
set -euo pipefail
cd "$(dirname "$0")/.."

staging=$(mktemp -d)
trap 'rm -rf "$staging"' EXIT
cargo install --locked --git "file://$PWD" --rev "$(git rev-parse HEAD)" --root "$staging" \
  --target-dir "${CARGO_TARGET_DIR:-target}" treering

name="$("$staging/bin/treering" --version | tr ' ' -)-$(rustc --print host-tuple)"
git archive --prefix "$name/" HEAD CHANGELOG.md LICENSE README.md deploy docs | tar -x -C "$staging"
mv "$staging/bin/treering" "$staging/$name/"
git show HEAD:crates/treering/web/vendor/uplot/LICENSE > "$staging/$name/LICENSE-uplot"

mkdir -p dist
tar -czf "dist/$name.tar.gz" -C "$staging" "$name"
(cd dist && sha256sum "$name.tar.gz" > "$name.tar.gz.sha256")
echo "dist/$name.tar.gz"
