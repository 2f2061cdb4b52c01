// The shared store: controllers take turns to lead through an etcd cluster, and only the latest leader can write.
#pragma once

#include <vector>

#include "api/http/message.hpp"
#include "store/store.hpp"

namespace corvane::store {

struct EtcdSettings {
  std::vector<http::Address> members;
  std::string folder;      ///< of this show's keys
  std::string controller;  ///< its name
  std::string address;     ///< of its API, where a standby sends clients while it leads

  static constexpr std::string_view kScheme = "etcd://";

  /// "etcd://HOST:PORT,HOST:PORT/FOLDER". The folder may be left out.
  static Result<EtcdSettings> parse(std::string_view url);
};

std::unique_ptr<Store> open_etcd(EtcdSettings settings);

}  // namespace corvane::store
