#include "deploy/etcd_member.hpp"

#include <fmt/format.h>

namespace corvane::deploy {
namespace {

constexpr int kClientPort = 8479;
constexpr int kPeerPort = 8478;

constexpr char kHead[] = R"(#!/bin/sh
# Runs this machine's member of the controllers' store. Any arguments go to etcd.
set -eu
name={} host={} port={} peer_port={}
members={}
)";

constexpr char kBody[] = R"sh(own=$(getent ahostsv4 "$host" | sed -n '/^127/d; s/ .*//p; q')
# Debian's /etc/hosts gives a machine's own name as 127.0.1.1, which hides the address that the others use.
case $host in
  127.*) own=$host ;;
  localhost) own=127.0.0.1 ;;
  *) own=${own:-0.0.0.0} ;;
esac
files=${CREDENTIALS_DIRECTORY:-$(dirname "$0")}
authority=$files/authority.crt certificate=$files/machine.crt key=$files/machine.key

# The members keep each other's addresses in their data. So a member whose data is from before TLS meets its peers in
# plain HTTP until most of them have saved its new address, and then starts again.
has_saved() { grep -qsaF "\"peerURLs\":[\"$1://$host:$peer_port\"]" "$STATE_DIRECTORY/member/snap/db"; }
ask() {
  curl -q -fs -m 10 --noproxy '*' --connect-to "::$own:" --cacert "$authority" --cert "$certificate" --key "$key" \
    -d "$2" "https://$host:$port/v3/$1"
}
ask_for_tls() {
  id=$(ask maintenance/status '{}' | sed -n 's/.*"member_id": *"\([0-9]*\)".*/\1/p')
  [ "$id" ] && ask cluster/member/update "{\"ID\":\"$id\",\"peerURLs\":[\"https://$host:$peer_port\"]}" >/dev/null
}
become_member() {
  scheme=$1
  shift
  # A machine with several networks may call from an address that its certificate does not name.
  export ETCD_EXPERIMENTAL_PEER_SKIP_CLIENT_SAN_VERIFICATION=true
  exec etcd --name "$name" --data-dir "$STATE_DIRECTORY" --pre-vote --auto-compaction-retention 1m \
    --listen-client-urls "https://$own:$port" --advertise-client-urls "https://$host:$port" \
    --client-cert-auth --trusted-ca-file "$authority" --cert-file "$certificate" --key-file "$key" \
    --listen-peer-urls "$scheme://$own:$peer_port" --initial-advertise-peer-urls "$scheme://$host:$peer_port" \
    --peer-client-cert-auth --peer-trusted-ca-file "$authority" --peer-cert-file "$certificate" --peer-key-file "$key" \
    --initial-cluster "$members" "$@"
}

if has_saved http && ! has_saved https; then
  command -v curl >/dev/null || { echo "install curl, which this member needs once to change to TLS" >&2; exit 1; }
  echo "this member's peer port is open to anyone until a second member runs" >&2
  become_member http "$@" &
  trap 'kill $!; wait; exit' INT TERM HUP
  while sleep 1 && ! has_saved https; do
    kill -0 $!
    ask_for_tls || true
  done
  kill $!
  wait
fi
become_member https "$@"
)sh";

}  // namespace

std::string etcd_script(std::span<const show::Machine> members, const show::Machine& self) {
  std::vector<std::string> peers;
  for (const show::Machine& member : members)
    peers.push_back(fmt::format("{}=https://{}:{}", member.name, member.host, kPeerPort));
  return fmt::format(kHead, self.name, self.host, kClientPort, kPeerPort, fmt::join(peers, ",")) + kBody;
}

std::string etcd_url(std::span<const show::Machine> members) {
  std::vector<std::string> addresses;
  for (const show::Machine& member : members) addresses.push_back(fmt::format("{}:{}", member.host, kClientPort));
  return fmt::format("etcd://{}", fmt::join(addresses, ","));
}

}  // namespace corvane::deploy
