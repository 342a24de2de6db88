#!/usr/bin/env bash
# `cluster init` for a further node, in a directory with the files that docs/operations.md lists, keeps the only copy of `ca.key`.
# CONTROL=1 also keeps `cluster.toml`.
. "$(dirname "$0")/../common.sh"
run_command . cluster init --data cluster --addresses db1:7000,db2:7000,db3:7000 --tls
mkdir -p offline/node1
mv cluster/ca.key offline
cp cluster/ca.pem ${CONTROL:+cluster/cluster.toml} offline
cp cluster/node1/{config.toml,node.credential} offline/node1
kept_files=(offline/{ca.key,ca.pem,node1/config.toml,node1/node.credential})
sha256sum "${kept_files[@]}" >checksums
try_command . cluster init --data offline --addresses db4:7000
assert_one_of "overwritten: $(sha256sum --check --quiet checksums 2>/dev/null | cut -d : -f 1 | paste -sd ' ')" "overwritten: "
assert_one_of "$(ls offline/node4 | paste -sd " ")" "ca.pem config.toml data node.credential node.key node.pem"
