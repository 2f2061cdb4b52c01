#include "api/active_scene.hpp"

#include "api/service.hpp"

namespace corvane::api {
namespace {

constexpr std::size_t kMostRecalls = 256;
/// The controller has show time only from the devices' reports.
constexpr Duration kTimeWavers = 1s;
constexpr std::size_t kEntriesAtOnce = 100;

bool may_have_run(control::Outcome outcome) {
  return outcome != control::Outcome::refused && outcome != control::Outcome::unavailable;
}

class LogFollower {
 public:
  explicit LogFollower(Service& service) : service_(service) { read_on(); }

  void hear(const control::Event& event) {
    const auto* reply = std::get_if<control::Reply>(&event);
    if (reply) history_.update(*reply);
    // That event is repeated when the store proves old, and its log's recalls no longer count.
    must_reread_ |= std::holds_alternative<control::Leadership>(event);
    if ((reply && reply->order > read_to_) || must_reread_) read_on();
  }

  std::string active_scene() const {
    const std::optional<ShowTime> now = service_.poller.show_time_at(StatusPoller::now());
    // Only a receiver can show that the store is old.
    const auto is_heard = [](const control::ListedDevice& it) { return it.reconciled; };
    return now && std::ranges::any_of(service_.poller.survey().devices, is_heard) ? history_.active_at(*now) : "";
  }

 private:
  /// Answers and events come in order, so an answer that is awaited covers every event that comes before it.
  void read_on() {
    if (std::exchange(is_reading_, true)) return;
    service_.controller_queue.ask(
        [after = read_to_](control::ControllerApi& desk) {
          const control::Leadership leadership = desk.leadership();
          return std::pair(leadership.leading ? leadership.epoch : 0, desk.log(after, kEntriesAtOnce));
        },
        [this](const std::pair<std::uint64_t, std::vector<control::LogEntry>>& read) {
          is_reading_ = false;
          if (std::exchange(epoch_, read.first) != read.first || must_reread_) {
            must_reread_ = false;
            history_ = {};
            read_to_ = 0;
            return read_on();
          }
          for (const control::LogEntry& entry : read.second) history_.add(entry);
          if (!read.second.empty()) read_to_ = read.second.back().order;
          if (read.second.size() == kEntriesAtOnce) read_on();
        });
  }

  Service& service_;
  RecallHistory history_;
  std::uint64_t epoch_ = 0;
  std::uint64_t read_to_ = 0;
  bool is_reading_ = false;
  bool must_reread_ = false;
};

}  // namespace

void RecallHistory::add(const control::LogEntry& entry) {
  for (Recall& recall : recalls_) {
    recall.has_withdrawal |= entry.withdraws == recall.id;
    if (entry.id.ends_with("-undoes-" + recall.id) && may_have_run(entry.outcome)) recall.undone_by = entry.order;
  }
  if (entry.recalls.empty()) return;
  // A reset, which alone patches nothing, also ends the recalls that are armed for after it.
  const bool is_reset = !control::is_name(entry.recalls) && !entry.patched_at && may_have_run(entry.outcome);
  for (Recall& recall : recalls_) {
    if (is_reset && recall.undone_by == 0) recall.undone_by = entry.order;
  }
  // Show time may have begun again, and then no earlier time can be compared with this one.
  std::erase_if(recalls_,
                [&](const Recall& earlier) { return entry.time && earlier.accepted > *entry.time + kTimeWavers; });
  if (recalls_.size() == kMostRecalls) recalls_.erase(std::ranges::min_element(recalls_, {}, &Recall::at));
  recalls_.push_back({entry.order, entry.recalls, entry.id, entry.time, entry.patched_at, entry.outcome});
}

void RecallHistory::update(const control::Reply& reply) {
  for (Recall& recall : recalls_) {
    if (recall.order == reply.order) recall.outcome = reply.outcome;
    if (recall.undone_by == reply.order && !may_have_run(reply.outcome)) recall.undone_by = 0;
  }
}

std::string RecallHistory::active_at(ShowTime now) const {
  using enum control::Outcome;
  const Recall* latest = nullptr;
  for (const Recall& recall : recalls_) {
    const bool was_withdrawn = recall.has_withdrawal && (recall.outcome == pending || recall.outcome == superseded);
    const bool is_waiting = recall.at != recall.accepted && recall.at > now;
    if (!may_have_run(recall.outcome) || recall.undone_by != 0 || was_withdrawn || is_waiting) continue;
    if (!latest || latest->at == latest->accepted || recall.at >= latest->at) latest = &recall;
  }
  return latest && control::is_name(latest->scene) ? latest->scene : "";
}

void serve_active_scene(Service& service) {
  const auto follower = std::make_shared<LogFollower>(service);
  service.controller_queue.subscribe([follower](const control::Event& event) { follower->hear(event); });
  service.active_scene = [follower] { return follower->active_scene(); };
  service.health_additions.emplace_back([follower](Json& health) {
    const std::string scene = follower->active_scene();
    health["scene"] = scene.empty() ? Json() : Json(scene);
  });
}

}  // namespace corvane::api
