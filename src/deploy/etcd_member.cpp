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
founders={}
peers='{}'
)";

constexpr char kBody[] = R"sh(own=$(getent ahostsv4 "$host" | sed -n '/^127/d; s/ .*//p; q')
# Debian's /etc/hosts gives a machine's own name as 127.0.1.1, which hides the address that the others use.
case $host in
  127.*) own=$host ;;
  localhost) own=127.0.0.1 ;;
  # A floating address is on no interface.
  *) grep -B1 'host LOCAL' /proc/net/fib_trie | grep -qwF "${own:-none}" || own=0.0.0.0 ;;
esac
members=$founders
files=${CREDENTIALS_DIRECTORY:-$(dirname "$0")}
authority=$files/authority.crt certificate=$files/machine.crt key=$files/machine.key
settled=$STATE_DIRECTORY/votes-over-tls

request() { curl -q -fs --http1.1 --connect-timeout 1 -m 10 --noproxy '*' --cacert "$authority" --cert "$certificate" --key "$key" "$@"; }
ask() { request -d "$3" "https://$1:$port/v3/$2"; } # HOST METHOD BODY
ask_own() { request -m 3 --connect-to "::$own:" -d "$2" "https://$host:$port/v3/$1"; }
has_quorum() { request -m 3 --connect-to "$host::$own:" "https://$1:$port/health" >/dev/null; }
id_in() { sed 's/.*"id":\([0-9]*\).*/\1/'; }

become_member() {
  scheme=$1
  shift
  # A machine with several networks may call from an address that its certificate does not name.
  export ETCD_EXPERIMENTAL_PEER_SKIP_CLIENT_SAN_VERIFICATION=true
  exec setpriv --pdeathsig KILL etcd --name "$name" --data-dir "$STATE_DIRECTORY" --pre-vote --auto-compaction-retention 1m \
    --listen-client-urls "https://$own:$port" --advertise-client-urls "https://$host:$port" \
    --client-cert-auth --trusted-ca-file "$authority" --cert-file "$certificate" --key-file "$key" \
    --listen-peer-urls "$scheme://$own:$peer_port" --initial-advertise-peer-urls "$scheme://$host:$peer_port" \
    --peer-client-cert-auth --peer-trusted-ca-file "$authority" --peer-cert-file "$certificate" --peer-key-file "$key" \
    --initial-cluster "$members" "$@"
}

stop_member() {
  kill $! 2>/dev/null || :
  wait
}

command -v curl >/dev/null || { echo "install curl, which this member needs to ask the others" >&2; exit 1; }

# A scratch etcd answers /health on the peer port, which no member does.
announce_empty_disk() {
  rm -rf "$STATE_DIRECTORY/scratch"
  exec env -i ${ETCD_UNSUPPORTED_ARCH:+"ETCD_UNSUPPORTED_ARCH=$ETCD_UNSUPPORTED_ARCH"} \
    "$(command -v etcd)" --data-dir "$STATE_DIRECTORY/scratch" --heartbeat-interval 20 --election-timeout 100 \
    --listen-client-urls "https://$own:$peer_port" --advertise-client-urls "https://$host:$peer_port" \
    --client-cert-auth --trusted-ca-file "$authority" --cert-file "$certificate" --key-file "$key" \
    --listen-peer-urls https://127.0.0.1:0 --logger zap --log-level fatal \
    --peer-client-cert-auth --peer-trusted-ca-file "$authority" --peer-cert-file "$certificate" --peer-key-file "$key"
}
# The peer port answers this with no quorum too.
members_in() { request "$@" | tr -d ' ' | tr '{' '\n' | grep peerURLs; }
members_at() { members_in "https://$1:$peer_port/members"; }
own_entry_at() { members_at "$1" | grep -F "//$host:$peer_port\""; }

# A member has a name from the founding or from its first start, and client addresses from its first start.
is_new_to() { own_entry_at "$1" | grep '"name"' | grep -qv clientURLs; }
is_new_to_all() {
  for peer in $peers; do
    request "https://$peer:$peer_port/health" >/dev/null || is_new_to "$peer" || return 1
  done
}

# Only a quorum can change the members, and the new one has an id that has cast no vote. It joins as a learner, so that
# the quorum does not depend on a member that has yet to start. etcd takes one learner at a time.
# It takes the place of the member that is neither of its peers, unless that one runs: this machine was then replaced.
join_through() {
  former=$(members_at "$1" | grep clientURLs) || return 1
  for founder in $(echo "$founders" | tr , ' '); do
    [ "${founder%%=*}" = "$name" ] || former=$(echo "$former" | grep -vF -e "\"name\":\"${founder%%=*}\"" -e "${founder#*=}\"")
  done
  for id in $(echo "$former" | id_in); do
    url=$(echo "$former" | sed -n "/\"id\":$id,/s/.*\"peerURLs\":\[\"\([^\"]*\).*/\1/p")
    ! request "$url/members" >/dev/null && ask "$1" cluster/member/remove "{\"ID\":\"$id\"}" >/dev/null || return 1
  done
  ask "$1" cluster/member/add "{\"peerURLs\":[\"https://$host:$peer_port\"],\"isLearner\":true}" >/dev/null
  listed=$(members_at "$1") && echo "$listed" | grep -F "//$host:$peer_port\"" | grep -qv '"name"' || return 1
  members=$(echo "$listed" | sed 's/.*"id":\([0-9]*\).*"peerURLs":\["\([^"]*\)".*/\1=\2/' |
    sed "\\|//$host:|s/^[0-9]*/$name/" | paste -sd,)
  export ETCD_INITIAL_CLUSTER_STATE=existing
}
# A peer that has just restarted lists the founders for a moment, as it replays its log. So it is asked twice.
may_start() {
  is_new_to_all && sleep 1 && is_new_to_all && return
  for peer in $peers; do
    if is_new_to "$peer"; then
      has_quorum "$peer" && is_new_to "$peer"
    else
      join_through "$peer"
    fi && return
  done
}

# An empty member that voted under its old id could elect one that lacks what was acknowledged.
if [ ! -d "$STATE_DIRECTORY/member/wal" ]; then
  rm -f "$settled"
  echo "this member has no data, so it waits for the other two" >&2
  announce_empty_disk &
  trap 'stop_member; exit' INT TERM HUP
  until may_start; do
    sleep 0.25
    kill -0 $!
  done
  kill -9 $!
  wait
  rm -rf "$STATE_DIRECTORY/scratch"
fi

# Only when a quorum runs without this member, and so has all that was acknowledged.
begin_afresh() { # WHY ARGUMENTS...
  echo "$1, so this member's data is set aside, and it joins again" >&2
  rm -rf "$STATE_DIRECTORY/member.before"
  mv "$STATE_DIRECTORY/member" "$STATE_DIRECTORY/member.before"
  shift
  exec "$0" "$@"
}

have_all_moved() { # LISTED
  for founder in $(echo "$founders" | tr , ' '); do
    ! echo "$1" | grep -F "\"name\":\"${founder%%=*}\"" | grep -qF "//${founder#*//}\"" || return 1
  done
}
# Each machine's, in the order of the list. It fails unless all three answer.
revisions() {
  for each in $(echo "$founders" | sed 's|[^,]*//||g; s/:[0-9]*,*/ /g'); do
    request --connect-to "$host::$own:" "https://$each:$port/metrics" | grep '^etcd_debugging_mvcc_current_revision ' || return 1
    echo "$each"
  done
}
is_dropped() {
  for peer in $peers; do
    if has_quorum "$peer" && theirs=$(members_at "$peer") && ! echo "$theirs" | grep -qF "\"name\":\"$name\""; then return; fi
  done
  return 1
}

# When all three have moved, they call nobody, and there is never a quorum. The one that is furthest on then starts alone,
# and the others join it. With no quorum etcd serves nothing at its clients' port, so its metrics go there meanwhile.
find_the_others() { # ARGUMENTS...
  seen=
  echo "this member has a new address and no quorum, so it waits for the other two" >&2
  become_member https "$@" --listen-client-urls https://127.0.0.1:0 --listen-metrics-urls "https://$own:$port" &
  while sleep 2 && kill -0 $! 2>/dev/null; do
    before=$seen
    seen=$(revisions) || seen=
    if is_dropped; then stop_member && begin_afresh "another member has started alone" "$@"; fi
    for each in "$host" $peers; do
      if has_quorum "$each"; then stop_member && exec "$0" "$@"; fi
    done
    # A revision that still changes is that of a member which is replaying its log.
    [ "${seen:-none}" = "$before" ] || continue
    furthest=$(echo "$seen" | paste -d' ' - - | LC_ALL=C sort -sgrk 2,2 | sed 's/.* //; q')
    if [ "$furthest" = "$host" ]; then stop_member && exec env ETCD_FORCE_NEW_CLUSTER=true "$0" "$@"; fi
  done
}

# The other two may have a quorum, at addresses that this member has never heard of.
tell_new_address() { # ID
  change="{\"ID\":\"$1\",\"peerURLs\":[\"https://$host:$peer_port\"]}"
  ask_own cluster/member/update "$change" >/dev/null && return
  for peer in $peers; do
    has_quorum "$peer" && ask "$peer" cluster/member/update "$change" >/dev/null && return
  done
}

trap 'stop_member; exit' INT TERM HUP

# A member that starts alone after a power cut drops the last write from its log, and keeps it in its database. Those that
# join must therefore get the database, and etcd sends that only if its log begins with a snapshot.
has_snapshot() { ls "$STATE_DIRECTORY"/member/snap/*.snap >/dev/null 2>&1; }
if [ "${ETCD_FORCE_NEW_CLUSTER-}" ] && [ -d "$STATE_DIRECTORY/member/wal" ] && ! has_snapshot; then
  (unset ETCD_FORCE_NEW_CLUSTER ETCD_SNAPSHOT_COUNT
    become_member https "$@" --snapshot-count 1 --listen-client-urls https://127.0.0.1:0) &
  until has_snapshot; do
    sleep 0.25
    kill -0 $!
  done
  # The snapshot counts once the log names it, which comes next.
  sleep 1
  stop_member
fi

# The members keep each other's addresses in their data, and only a quorum can change those. So until this one is known
# to vote over TLS at its present address, it is asked again and again how it is listed.
scheme=https misses=0
become_member $scheme "$@" &
unset ETCD_FORCE_NEW_CLUSTER
while ! grep -qsxF "$host" "$settled" && sleep 0.25 && kill -0 $! 2>/dev/null; do
  listed=$(members_in --connect-to "::$own:" "$scheme://$host:$peer_port/members") || continue
  entry=$(echo "$listed" | grep -F "\"name\":\"$name\"" || echo "$listed" | grep -F "//$host:$peer_port\"") || continue
  id=$(echo "$entry" | id_in) wanted=https
  case $entry in
    *'"isLearner":true'*)
      for peer in $peers; do ask "$peer" cluster/member/promote "{\"ID\":\"$id\"}" >/dev/null && break; done ;;
    *"\"https://$host:$peer_port\""*)
      # It serves clients only after it has replayed its log, so the entry may be out of date until then.
      if [ "${serves-}" ] && [ $scheme = https ]; then echo "$host" >"$settled"; fi
      ! ask_own maintenance/status '{}' >/dev/null || serves=yes ;;
    *)
      tell_new_address "$id" && continue
      misses=$((misses + 1))
      if [ ! -e "$settled" ] && echo "$entry" | grep -qF "\"http://$host:$peer_port\""; then
        # That is from before TLS. If it reaches no quorum, its peers must be able to call it in plain HTTP.
        [ $misses -lt 10 ] || wanted=http
      elif [ $misses -ge 3 ] && { have_all_moved "$listed" || is_dropped; }; then
        stop_member
        find_the_others "$@"
      fi ;;
  esac
  [ $wanted != $scheme ] || continue
  [ $wanted = https ] || echo "this member's peer port is open to anyone until a second member runs" >&2
  stop_member
  scheme=$wanted
  become_member $scheme "$@" &
done

# etcd panics, with status 2, when its leader knows that its log was once longer. It would do so at every start.
# It also ends when it hears that it was dropped.
wait $! && status=0 || status=$?
for _ in $(seq 30); do
  if [ "$status" = 2 ]; then
    if has_quorum "${peers% *}" && has_quorum "${peers#* }"; then begin_afresh "its disk is old or damaged" "$@"; fi
  elif [ -e "$settled" ] && is_dropped; then
    begin_afresh "the others have gone on without it" "$@"
  elif [ ! -e "$settled" ] || grep -qxF "$host" "$settled"; then
    break
  fi
  sleep 1
done
exit "$status"
)sh";

}  // namespace

std::string etcd_script(std::span<const show::Machine> members, const show::Machine& self) {
  std::vector<std::string> urls;
  std::vector<std::string> peers;
  for (const show::Machine& member : members) {
    urls.push_back(fmt::format("{}=https://{}:{}", member.name, member.host, kPeerPort));
    if (member.name != self.name) peers.push_back(member.host);
  }
  return fmt::format(kHead, self.name, self.host, kClientPort, kPeerPort, fmt::join(urls, ","), fmt::join(peers, " ")) +
         kBody;
}

std::string etcd_url(std::span<const show::Machine> members) {
  std::vector<std::string> addresses;
  for (const show::Machine& member : members) addresses.push_back(fmt::format("{}:{}", member.host, kClientPort));
  return fmt::format("etcd://{}", fmt::join(addresses, ","));
}

}  // namespace corvane::deploy
