// The shared store: controllers take turns to lead through an etcd cluster, and only the latest leader can write.
#pragma once

#include <string>
#include <vector>

#include "http/client.hpp"
#include "store/store.hpp"

namespace corvane::store {

struct EtcdSettings {
  std::vector<http::Address> members;
  std::string folder;      ///< of this show's keys
  std::string controller;  ///< its name
  std::string address;     ///< of its API, where a standby sends clients while it leads

  /// If `folder` is empty: the show's name, and then any former name. One of these is its folder, unless etcd knows
  /// the show by one of its `aliases`.
  std::vector<std::string> names{};
  std::vector<std::string> aliases{};  ///< the most telling first

  http::Credentials credentials{};  ///< for members that speak TLS
  /// The SQLite file that this controller would have if it were alone. It fills an empty folder, once.
  std::filesystem::path earlier_store{};
  std::function<bool(const Contents&)> is_of_this_show{};

  std::string followed_key{};             ///< a standby is told whenever the leader changes this record
  std::filesystem::path followed_copy{};  ///< of that record, for a start at which no member answers

  static constexpr std::string_view kScheme = "etcd://";

  /// "etcd://HOST:PORT,HOST:PORT/FOLDER". The folder may be left out.
  static Result<EtcdSettings> parse(std::string_view url);
};

std::unique_ptr<Store> open_etcd(EtcdSettings settings);

/// Its contents, if they can be read. This writes nothing.
Contents peek(const EtcdSettings& settings);

}  // namespace corvane::store
