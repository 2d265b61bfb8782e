#!/bin/bash
# Builds the binary in four ways, as target/variants/{usual,one-unit,v3,guided}.
# LLVM_PROFDATA names an llvm-profdata of the LLVM that `rustc -vV` gives.
set -euo pipefail
out=$PWD/target/variants
mkdir -p "$out"

build() {
    cargo build --quiet --release --locked -p treering --target-dir "$out/$1.build"
    cp "$out/$1.build/release/treering" "$out/$1"
    echo "$1 was built after $SECONDS s"
}

cargo fetch --quiet --locked
build usual &
usual=$!
CARGO_PROFILE_RELEASE_CODEGEN_UNITS=1 build one-unit &
RUSTFLAGS="-C target-cpu=x86-64-v3" build v3 &
RUSTFLAGS="-C profile-generate=$out/profiles" build counting
wait $usual
# The training has another shape, seed and set of protocols than the comparison.
experiments/compiler/load.sh counting 20000 40 --shape wide --scale 0.02 --seed 7 --dashboards 30 &
experiments/compiler/load.sh counting 20100 40 --scale 0.02 --seed 8 --dashboards 30 \
    --protocols rw2,otlp-http,otlp-grpc
wait $!
"$LLVM_PROFDATA" merge -o "$out/merged.profdata" "$out/profiles"
RUSTFLAGS="-C profile-use=$out/merged.profdata" build guided
wait
ls -l "$out/merged.profdata"
