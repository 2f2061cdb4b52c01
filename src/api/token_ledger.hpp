// Remembers which tokens have been revoked, so that an older copy of the tokens file brings none back.
#pragma once

#include <filesystem>
#include <map>
#include <set>
#include <string>
#include <vector>

#include "api/access.hpp"

namespace corvane::api {

class TokenLedger {
 public:
  /// Of the tokens `file`. It is kept in each of `copies` that can be written, and any one of them is enough. They
  /// hold only digests.
  TokenLedger(const std::filesystem::path& file, std::vector<std::filesystem::path> copies);

  /// Takes the present `text` of the tokens file, and gives it back with the lines of revoked tokens blank.
  /// A token that it has lost is revoked, unless it shows an accident: it is blank, or has a mistake or has gained a
  /// revoked token. Mending such a file must help.
  std::string screen(const std::string& text);

 private:
  struct Lines {
    std::set<Access::Digest> written;
    std::set<Access::Digest> stale;  ///< that were revoked before
  };

  void read();
  void write() const;

  std::vector<std::filesystem::path> copies_;
  std::string granted_;                           ///< the state of a token that this file gave, and not another
  std::map<Access::Digest, std::string> states_;  ///< of each token that a file has had
  Lines last_;
};

}  // namespace corvane::api
