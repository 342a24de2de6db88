#!/usr/bin/env bash
# `cluster init` for a further node writes only that node's files, also if the configuration of node 1 has absolute paths.
# CONTROL=1 keeps the relative paths.
. "$(dirname "$0")/../common.sh"
run_command . cluster init --data cluster --addresses db1:7000,db2:7000,db3:7000 --tls
key_directory=$PWD/cluster/node1
if [ -z "${CONTROL:-}" ]; then
  key_directory=$PWD/etc
  mkdir etc && mv cluster/node1/node.{key,pem} etc
  sed -i -E "s#\"(node\.(key|pem))\"#\"$key_directory/\1\"#" cluster/node1/config.toml
fi
sha256sum "$key_directory"/node.{key,pem} >checksums
try_command . cluster init --data cluster --addresses db4:7000
assert_one_of "overwritten: $(sha256sum --check --quiet checksums 2>/dev/null | cut -d : -f 1 | xargs -rn 1 basename | paste -sd ' ')" "overwritten: "
