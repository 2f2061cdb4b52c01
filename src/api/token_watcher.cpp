#include "api/token_watcher.hpp"

#include <spdlog/spdlog.h>
#include <unistd.h>

#include <condition_variable>

#include "show/file/document.hpp"

namespace corvane::api {
namespace {

namespace fs = std::filesystem;

constexpr Duration kBetweenReads = 250ms;

/// systemd never renews a running service's credentials, so `systemctl reload` copies the file to the runtime folder.
Result<std::string> read_latest(const fs::path& file) {
  const char* credentials = std::getenv("CREDENTIALS_DIRECTORY");
  const char* runtime = std::getenv("RUNTIME_DIRECTORY");
  std::error_code unknown;
  if (credentials && runtime && fs::equivalent(file, fs::path(credentials) / "tokens", unknown)) {
    if (const fs::path copy = fs::path(runtime) / "tokens"; fs::exists(copy, unknown))
      return show::file::read_text(copy);
  }
  // A file that has gone has no tokens. Any other failure, such as a lack of descriptors, says nothing about them.
  return access(file.c_str(), R_OK) == 0 ? show::file::read_text(file) : std::string();
}

void follow(const Result<std::string>& text, const fs::path& file, Router& router) {
  const Result<> taken = text.and_then([&](const std::string& it) { return router.replace_tokens(it, file); });
  if (!taken) spdlog::warn("--tokens: {}", taken.error().message);
}

}  // namespace

std::jthread watch_tokens(fs::path file, TokenLedger ledger, http::Server& server, Router& router) {
  const Result<std::string> first = read_latest(file);
  follow(first.map(std::bind_front(&TokenLedger::screen, &ledger)), file, router);
  return std::jthread(
      [file = std::move(file), ledger = std::move(ledger), &server, &router](const std::stop_token& stop) mutable {
        std::mutex mutex;
        std::unique_lock lock(mutex);
        std::condition_variable_any pause;
        // An editor may be halfway through writing, so text counts only when two reads in a row have given it.
        std::optional<std::string> last;
        for (int repeats = 0; !stop.stop_requested(); pause.wait_for(lock, stop, kBetweenReads, [] { return false; })) {
          const Result<std::string> read = read_latest(file);
          const std::optional<std::string> text = read ? std::optional(*read) : std::nullopt;
          repeats = std::exchange(last, text) == text ? std::min(repeats + 1, 2) : 0;
          if (repeats != 1) continue;
          const Result<std::string> screened = read.map(std::bind_front(&TokenLedger::screen, &ledger));
          server.post([screened, file, &router] { follow(screened, file, router); });
        }
      });
}

}  // namespace corvane::api
