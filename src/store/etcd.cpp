#include "store/etcd.hpp"

#include <fstream>
#include <random>

#include "base/text.hpp"
#include "store/etcd_log.hpp"
#include "store/etcd_members.hpp"
#include "store/sqlite.hpp"

namespace corvane::store {
namespace {

constexpr Duration kPoll = 100ms;

/// In a row. Fewer only mean that one member is away.
constexpr int kFailuresWorthTelling = 3;

/// After making way, long enough for a standby to notice.
constexpr Duration kCourtesy = 1s;
constexpr Duration kFoundersTurn = 2s;

std::string path_of(std::string_view folder) { return fmt::format("corvane/{}/", folder); }

/// Its value is the folder of the show that has this alias. A show keeps its folder through any rename.
std::string alias_key(std::string_view alias) { return fmt::format("corvane/.aliases/{}", alias); }

/// Under the show's folder:
///   leader           the leader's API, for as long as its lease lasts
///   standby/NAME     the same for each controller that would like to lead
///   fence            changed by each new leader, and by every write, which first compares it
///   log/NUMBER       the contents
class EtcdKeeper final : public Store::Keeper {
 public:
  explicit EtcdKeeper(EtcdSettings settings)
      : settings_(std::move(settings)),
        folder_(settings_.folder.empty() ? "" : path_of(settings_.folder)),
        has_aliases_(settings_.folder.empty()),
        etcd_(settings_.members, settings_.controller, settings_.credentials),
        lease_(etcd_) {}

  void keep(Store& store, const std::stop_token& stop) override {
    const std::vector<std::jthread> watchers = watch_members(settings_, store);
    for (int failures = 0; !stop.stop_requested();) {
      const Result<> tried = lease_.maintain().and_then([&] { return campaign(store, stop); });
      if (!tried && !lease_.holds()) store.publish({});
      if (!tried && failures + 1 == kFailuresWorthTelling && enrolled_ == 0) follow_a_survivor(store);
      if (!tried && ++failures >= kFailuresWorthTelling) store.tell(platform::DiskFailed{tried.error().message});
      if (tried && std::exchange(failures, 0) >= kFailuresWorthTelling) store.tell(platform::DiskFenced{});
      store.await_commit(tried ? kPoll : kPoll / 4, stop);
    }
    lease_.give_up();
  }

  bool is_exclusive() const override { return lease_.holds(leads_under_); }

  /// Reads without leading, so it fails if a leader writes meanwhile.
  Result<Contents> peek() {
    Result<Contents> contents =
        lease_.maintain()
            .and_then([&] { return folder_.empty() ? find_folder(false) : Result<>(); })
            .and_then([&] {
              return transact({{"success", Json::array({get(EtcdLog::fence_key(folder_))})}});
            })
            .and_then([&](const Json& seen) -> Result<Contents> {
              if (found_by(seen, 0).empty()) return Contents{};
              return EtcdLog(etcd_, lease_, folder_, bytes_in(found_by(seen, 0)[0], "value")).read();
            });
    lease_.give_up();
    return contents;
  }

 private:
  std::string leader_key() const { return folder_ + "leader"; }
  std::string standby_key(std::string_view name) const { return fmt::format("{}standby/{}", folder_, name); }

  Result<Json> transact(const Json& request) {
    return etcd_.call("kv/txn", request).map_error([](const auto& failure) { return Error{failure.why}; });
  }

  /// Returns the folder that the alias stands for, which is `folder` unless it stood for another already.
  Result<std::string> claim_alias(const std::string& alias, const std::string& folder) {
    const std::string key = alias_key(alias);
    return transact({{"compare", Json::array({is_absent(key)})},
                     {"success", Json::array({put(key, folder)})},
                     {"failure", Json::array({get(key)})}})
        .map([&](const Json& reply) {
          return found_by(reply, 0).empty() ? folder : bytes_in(found_by(reply, 0)[0], "value");
        });
  }

  /// With no alias in etcd, the folder is whichever of the show's names was written last.
  Result<> find_folder(bool claims) {
    Json look = Json::array();
    for (const std::string& alias : settings_.aliases) look.push_back(get(alias_key(alias)));
    for (const std::string& name : settings_.names) look.push_back(get(EtcdLog::fence_key(path_of(name))));
    const Result<Json> seen = transact({{"success", look}});
    if (!seen) return tl::unexpected(seen.error());

    Result<std::string> folder = settings_.names.front();
    std::int64_t latest = 0;
    for (std::size_t name = 0; name < settings_.names.size(); ++name) {
      const Json& fence = found_by(*seen, settings_.aliases.size() + name);
      if (fence.empty() || number_in(fence[0], "mod_revision") <= latest) continue;
      latest = number_in(fence[0], "mod_revision");
      folder = settings_.names[name];
    }
    for (std::size_t alias = settings_.aliases.size(); alias-- > 0;) {
      if (const Json& found = found_by(*seen, alias); !found.empty()) folder = bytes_in(found[0], "value");
    }
    if (claims) {
      // Of two controllers that start at once, the first to claim decides.
      folder = claim_alias(settings_.aliases.front(), *folder);
      if (!folder) return tl::unexpected(folder.error());
      if (const auto other = claim_alias(settings_.aliases.back(), *folder); !other)
        return tl::unexpected(other.error());
    }
    settings_.folder = *folder;
    folder_ = path_of(*folder);
    return {};
  }

  /// Leads if nobody else does, and returns when that is over.
  Result<> campaign(Store& store, const std::stop_token& stop) {
    if (!lease_.holds()) return {};
    if (Result<> found = folder_.empty() ? find_folder(true) : Result<>(); !found) return found;
    Json look = Json::array({get(leader_key())});
    if (enrolled_ != lease_.id())
      look.push_back(put(standby_key(settings_.controller), settings_.address, lease_.id()));
    const Result<Json> seen = transact({{"success", look}});
    if (!seen) return tl::unexpected(seen.error());
    enrolled_ = lease_.id();

    const Json& leaders = found_by(*seen, 0);
    const std::int64_t holder = leaders.empty() ? 0 : number_in(leaders[0], "lease");
    const std::string leader = leaders.empty() ? "" : bytes_in(leaders[0], "value");
    store.publish({.leader = leader == settings_.address ? "" : leader});
    if (holder != 0 && holder != lease_.id()) {
      follow(holder, store);
      return {};
    }

    std::random_device entropy;
    const std::string term = fmt::format("{}/{:08x}{:08x}/", settings_.controller, entropy(), entropy());
    const Result<Json> claim = transact({{"compare", Json::array({lease_is(leader_key(), holder)})},
                                         {"success", Json::array({put(leader_key(), settings_.address, lease_.id()),
                                                                  put(EtcdLog::fence_key(folder_), term)})}});
    return claim.and_then([&](const Json& reply) { return succeeded(reply) ? lead(term, store, stop) : Result<>(); });
  }

  /// A new leader may be on a new cluster, whose pieces are numbered afresh.
  void follow(std::int64_t leader, Store& store) {
    if (settings_.followed_key.empty()) return;
    if (!following_ || following_->leader != leader)
      following_.emplace(Following{leader, EtcdLog(etcd_, lease_, folder_, "")});
    const Contents written = following_->log.read_more().value_or(Contents{});
    const auto record = written.find(settings_.followed_key);
    if (record == written.end() || std::exchange(following_->told, record->second) == record->second) return;
    store.tell(platform::DiskFollowed{{*record}});
    keep_copy(record->second);
  }

  /// It is not synced, since the lease must not wait for a disk. The record has a checksum.
  void keep_copy(const Blob& record) const {
    if (settings_.followed_copy.empty()) return;
    const std::string draft = settings_.followed_copy.string() + ".new";
    std::ofstream file(draft, std::ios::binary);
    file << std::string(record.begin(), record.end()) << std::flush;
    std::error_code unwritable;
    if (file) std::filesystem::rename(draft, settings_.followed_copy, unwritable);
  }

  Contents read_copy() const {
    std::ifstream file(settings_.followed_copy, std::ios::binary);
    const Contents copy{{settings_.followed_key, Blob(std::istreambuf_iterator<char>(file), {})}};
    return file && settings_.is_of_this_show(copy) ? copy : Contents{};
  }

  /// For a controller that starts while there is no quorum. The reader is its own, so that one member's word settles
  /// neither the cluster nor the folder.
  void follow_a_survivor(Store& store) const {
    if (settings_.followed_key.empty()) return;
    EtcdKeeper reader(settings_);
    reader.etcd_.do_without_quorum();
    const Contents contents = reader.peek().value_or(read_copy());
    if (const auto record = contents.find(settings_.followed_key); record != contents.end())
      store.tell(platform::DiskFollowed{{*record}});
  }

  Result<> lead(const std::string& term, Store& store, const std::stop_token& stop) {
    const std::int64_t lease = lease_.id();
    EtcdLog log(etcd_, lease_, folder_, term);
    Result<Contents> contents = log.read();
    if (contents && contents->empty() && !settings_.earlier_store.empty()) {
      contents = move_in(log);
      // The controller that was alone may be another.
      if (contents && contents->empty() && !std::exchange(has_offered_founding_, true)) {
        make_way(store, stop, kFoundersTurn);
        return {};
      }
    }
    if (!contents && has_standby()) make_way(store, stop);
    if (!contents) return tl::unexpected(contents.error());
    store.set_deaf(false);
    leads_under_ = lease;
    if (const auto record = contents->find(settings_.followed_key); record != contents->end())
      keep_copy(record->second);
    store.tell(platform::DiskOpened{std::move(*contents), {}, etcd_.cluster()});

    bool making_way = false;
    std::string claimed;
    for (lease_.maintain(); is_exclusive() && !stop.stop_requested(); lease_.maintain()) {
      if (const std::optional<Transaction> transaction = store.await_commit(kPoll / 2, stop)) {
        platform::DiskEvent outcome = log.commit(*transaction);
        if (std::holds_alternative<platform::DiskFenced>(outcome)) break;
        const auto record = transaction->find(settings_.followed_key);
        const bool has_record =
            record != transaction->end() && record->second && std::holds_alternative<platform::DiskCommitted>(outcome);
        store.tell(std::move(outcome));
        if (has_record) keep_copy(*record->second);
        if (!log.tidy()) break;
      }
      if (std::string alias = store.alias(); has_aliases_ && alias != claimed && claim_alias(alias, settings_.folder))
        claimed = std::move(alias);
      if ((making_way = store.is_deaf() && has_standby())) break;
    }
    leads_under_ = 0;
    store.tell(platform::DiskFenced{});
    if (making_way) make_way(store, stop);
    return {};
  }

  Result<Contents> move_in(EtcdLog& log) const {
    const std::string mark = settings_.earlier_store.string() + ".moved";
    std::error_code unknown;
    Contents contents = std::filesystem::exists(mark, unknown) ? Contents{} : store::peek(settings_.earlier_store);
    if (contents.empty() || !settings_.is_of_this_show(contents)) return Contents{};
    if (!std::holds_alternative<platform::DiskCommitted>(log.commit({contents.begin(), contents.end()})))
      return fail("{} could not be copied into etcd", settings_.earlier_store.string());
    std::ofstream(mark) << "The store beside this file has been copied into etcd.\n";
    return contents;
  }

  void make_way(Store& store, const std::stop_token& stop, Duration pause = kCourtesy) {
    lease_.give_up();
    store.await_commit(pause, stop);
  }

  bool has_standby() {
    const Result<Json> seen = transact({{"success", Json::array({get(standby_key(""), standby_key("\x7f"))})}});
    return seen && found_by(*seen, 0).size() > 1;
  }

  struct Following {
    std::int64_t leader = 0;  ///< its lease
    EtcdLog log;
    Blob told{};
  };

  EtcdSettings settings_;
  std::string folder_;  ///< empty until it has been found
  bool has_offered_founding_ = false;
  bool has_aliases_;  ///< no folder was given
  EtcdGateway etcd_;
  EtcdLease lease_;
  std::optional<Following> following_;
  std::atomic<std::int64_t> leads_under_ = 0;  ///< the lease, or zero while it does not lead
  std::int64_t enrolled_ = 0;                  ///< the lease under which it is listed as a standby
};

}  // namespace

Result<EtcdSettings> EtcdSettings::parse(std::string_view url) {
  url.remove_prefix(kScheme.size());
  const std::size_t slash = std::min(url.find('/'), url.size());
  EtcdSettings settings{.folder = std::string(url.substr(std::min(slash + 1, url.size())))};
  for (const std::string_view member : split(url.substr(0, slash), ',')) {
    const Result<http::Address> address = http::Address::parse(member);
    if (!address) return tl::unexpected(address.error());
    settings.members.push_back({http::percent_decoded(address->host), address->port, address->tls});
  }
  if (settings.members.empty()) return fail("name etcd's members, as in etcd://10.0.0.1:2379,10.0.0.2:2379");
  return settings;
}

std::unique_ptr<Store> open_etcd(EtcdSettings settings) {
  return std::make_unique<Store>(std::make_unique<EtcdKeeper>(std::move(settings)));
}

Contents peek(const EtcdSettings& settings) {
  EtcdKeeper keeper(settings);
  Result<Contents> contents = keeper.peek();
  // One member may be away.
  for (std::size_t tries = 1; !contents && tries < settings.members.size(); ++tries) contents = keeper.peek();
  return contents.value_or(Contents{});
}

}  // namespace corvane::store
