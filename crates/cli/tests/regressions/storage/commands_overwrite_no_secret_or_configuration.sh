#!/usr/bin/env bash
# No command that writes outside a clone changes or deletes an existing secret, configuration or backup of another database,
# whichever directory it is given. Only an `export` that names both a file and a format replaces that file.
. "$(dirname "$0")/../common.sh"
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "INSERT INTO t VALUES (1)" a
create_database "CREATE TABLE t (id INTEGER PRIMARY KEY)" "" b
addresses=127.0.0.1:$((base_port + 4))
mkdir template
run_command . cluster init --data template/cluster --addresses "$addresses" --tls
run_command . backup "$cluster_url/b" template/backup
# A directory may have any one of the files of a cluster.
for path in admin.token ca.key ca.pem cluster.toml node1/config.toml node1/node.key node1/node.credential; do
  install -D template/cluster/$path template/only-${path##*/}/$path || fail_setup "the cluster has no $path"
done
(cd template && find . -type f ! -path '*/data/*' ! -name control ! -name bootstrap -exec sha256sum {} +) >checksums

changed=
# check_command ARGUMENT...: runs the command, whatever its outcome, on a new copy of the template in `target`.
check_command() {
  rm -rf target clone
  cp -a template target
  try_command "$@"
  [ "$2 $3" != "cluster up" ] || try_command . cluster down --data "$5"
  [ ! -d clone ] || try_command clone gc
  (cd target && sha256sum --quiet --check ../checksums >&2) || changed+="$*; "
}
export ANABRANCH_DAEMON=off
for path in template/* template/cluster/node1; do
  directory=target/${path#template/}
  check_command . cluster init --data "$directory" --addresses "$addresses" --tls
  check_command . cluster up --data "$directory" --nodes 1 --base-port $((base_port + 5))
  check_command . backup "$cluster_url/a" "$directory"
  check_command . init "$directory"
  check_command . clone "$cluster_url/a" "$directory"
  check_command . clone "$cluster_url/a" clone --store "$directory"
done
for path in cluster/{admin.token,ca.key,ca.pem,cluster.toml} backup/manifest; do check_command a export t "target/$path"; done
check_command . restore target/backup "$cluster_url/restored"
assert_one_of "changed by: $changed" "changed by: "
