#include "api/token_ledger.hpp"

#include <fmt/ranges.h>
#include <sodium.h>
#include <spdlog/spdlog.h>

#include <algorithm>
#include <fstream>
#include <set>

#include "api/token_lines.hpp"
#include "os/key_file.hpp"

namespace corvane::api {

std::string TokenLedger::screen(const std::string& text) {
  // Another controller may share a copy.
  read();
  std::string screened;
  std::set<Access::Digest> written;
  bool lets_anybody_in = false;
  for (const TokenLine& line : token_lines(text)) {
    written.insert(line.words.begin(), line.words.end());
    const bool is_revoked = line.holder && is_revoked_[line.holder->token];
    if (is_revoked) spdlog::warn("--tokens: the token of {} was revoked; make a new one", line.holder->caller.name);
    lets_anybody_in |= line.holder && !is_revoked;
    screened += (is_revoked ? "" : line.text) + "\n";
  }
  for (auto& [token, is_revoked] : is_revoked_) is_revoked |= lets_anybody_in && !written.contains(token);
  write();
  return screened;
}

void TokenLedger::read() {
  for (const std::filesystem::path& copy : copies_) {
    std::ifstream file(copy);
    for (std::string state, digits; file >> state >> digits;) {
      Access::Digest token;
      if (digits.size() == 2 * token.size() &&
          sodium_hex2bin(token.data(), token.size(), digits.data(), digits.size(), nullptr, nullptr, nullptr) == 0)
        is_revoked_[token] |= state == "revoked";
    }
  }
}

void TokenLedger::write() const {
  std::string text;
  for (const auto& [token, is_revoked] : is_revoked_)
    text += fmt::format("{} {:02x}\n", is_revoked ? "revoked" : "granted", fmt::join(token, ""));
  const auto is_written = [&](const std::filesystem::path& it) { return os::write_secret_file(it, text).has_value(); };
  if (std::ranges::count_if(copies_, is_written) == 0)
    spdlog::warn("--tokens: cannot write {}, so a restart forgets what was revoked", copies_.back().string());
}

}  // namespace corvane::api
