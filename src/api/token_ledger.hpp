// Remembers which tokens have been revoked, so that an older copy of the tokens file brings none back.
#pragma once

#include <filesystem>
#include <map>
#include <string>
#include <vector>

#include "api/access.hpp"

namespace corvane::api {

class TokenLedger {
 public:
  /// It is kept in each of `copies` that can be written, and any one of them is enough. They hold only digests.
  explicit TokenLedger(std::vector<std::filesystem::path> copies) : copies_(std::move(copies)) {}

  /// Takes the present `text` of the tokens file, and gives it back with the lines of revoked tokens blank.
  /// A token that it lacks is revoked, unless it lets nobody in: such a file is an accident, and mending it must help.
  std::string screen(const std::string& text);

 private:
  void read();
  void write() const;

  std::vector<std::filesystem::path> copies_;
  std::map<Access::Digest, bool> is_revoked_;  ///< for each token that a file has had
};

}  // namespace corvane::api
