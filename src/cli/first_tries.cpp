#include "cli/first_tries.hpp"

#include <nlohmann/json.hpp>

namespace corvane::cli {

FirstTries::FirstTries(std::vector<http::Client> controllers, const http::Request& request, Duration patience)
    : open_(controllers.size()) {
  threads_.reserve(controllers.size());
  for (std::size_t position = 0; position < controllers.size(); ++position) {
    threads_.emplace_back([=, this, client = std::move(controllers[position])](const std::stop_token& stop) mutable {
      note(position, client.send(request, patience, [&] { return !stop.stop_requested(); }));
    });
  }
}

void FirstTries::note(std::size_t position, const Result<http::Response>& answer) {
  const std::scoped_lock lock(mutex_);
  --open_;
  if (answer) (nlohmann::json::parse(answer->body, nullptr, false).contains("outcome") ? leader_ : standby_) = position;
  news_.notify_one();
}

std::optional<std::size_t> FirstTries::best() {
  std::unique_lock lock(mutex_);
  news_.wait(lock, [this] { return leader_ || open_ == 0; });
  return leader_ ? leader_ : standby_;
}

}  // namespace corvane::cli
