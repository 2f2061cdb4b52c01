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
namespace {

constexpr char kRevoked[] = "revoked";

std::string state_granted_by(const std::filesystem::path& file) {
  std::error_code unknown;
  const Access::Digest path = Access::digest_of(std::filesystem::absolute(file, unknown).lexically_normal().string());
  return fmt::format("granted-{:02x}", fmt::join(path.begin(), path.begin() + 8, ""));
}

}  // namespace

TokenLedger::TokenLedger(const std::filesystem::path& file, std::vector<std::filesystem::path> copies)
    : copies_(std::move(copies)), granted_(state_granted_by(file)) {}

std::string TokenLedger::screen(const std::string& text) {
  // Another controller may share a copy.
  read();
  std::string screened;
  Lines lines;
  auto& [written, stale] = lines;
  bool is_accident = text.find_first_not_of(" \t\r\n") == std::string::npos;
  for (const TokenLine& line : token_lines(text)) {
    const bool is_revoked = line.holder && states_[line.holder->token] == kRevoked;
    if (is_revoked) {
      spdlog::warn("--tokens: the token of {} was revoked; delete its line, and make a new one",
                   line.holder->caller.name);
      stale.insert(line.holder->token);
    } else if (line.holder) {
      states_[line.holder->token] = granted_;
      written.insert(line.holder->token);
    }
    is_accident |= !line.mistake.empty();
    screened += (is_revoked ? "" : line.text) + "\n";
  }
  // An old file lacks the later tokens by accident. What is then deleted from it is meant to go.
  const bool is_edit_of_last = std::ranges::includes(last_.stale, stale);
  for (auto& [token, state] : states_) {
    const bool is_meant = stale.empty() || (is_edit_of_last && last_.written.contains(token));
    if (!is_accident && is_meant && state == granted_ && !written.contains(token)) state = kRevoked;
  }
  if (!is_accident) last_ = std::move(lines);
  write();
  return screened;
}

void TokenLedger::read() {
  for (const std::filesystem::path& copy : copies_) {
    std::ifstream file(copy);
    for (std::string state, digits; file >> state >> digits;) {
      Access::Digest token;
      if (digits.size() != 2 * token.size() ||
          sodium_hex2bin(token.data(), token.size(), digits.data(), digits.size(), nullptr, nullptr, nullptr) != 0)
        continue;
      if (std::string& known = states_[token]; known != kRevoked && (known != granted_ || state == kRevoked))
        known = state;
    }
  }
}

void TokenLedger::write() const {
  std::string text;
  for (const auto& [token, state] : states_) text += fmt::format("{} {:02x}\n", state, fmt::join(token, ""));
  const auto is_written = [&](const std::filesystem::path& it) { return os::write_secret_file(it, text).has_value(); };
  if (std::ranges::count_if(copies_, is_written) == 0)
    spdlog::warn("--tokens: cannot write {}, so a restart forgets what was revoked", copies_.back().string());
}

}  // namespace corvane::api
