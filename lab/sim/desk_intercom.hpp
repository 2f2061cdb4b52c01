// The crew's way to the controllers in the sim: straight to each one's desk, whenever it has power.
#pragma once

#include <list>

#include "base/random.hpp"
#include "control/table/settings.hpp"
#include "show/document.hpp"
#include "show/labels.hpp"
#include "show/revise.hpp"
#include "sim/crew_backup.hpp"
#include "sim/virtual_plant.hpp"
#include "worlds/intercom.hpp"

namespace corvane::worlds::sim {

class DeskIntercom final : public Intercom {
 public:
  explicit DeskIntercom(VirtualPlant& plant) : plant_(plant) {}

  /// As from a client that never heard the answer, or a proxy that held the request up.
  void send_late_copies(TrueTime until, Random random) {
    copies_until_ = until;
    random_ = random;
  }

  /// Long work takes no time in the sim. So a mute is kept back until a controller does some, which it then passes.
  void send_mutes_ahead(TrueTime until, Random random) {
    mutes_ahead_until_ = until;
    mutes_random_ = random;
  }

  void send(control::Request request, std::optional<Duration> ahead, TrueTime now) override {
    request.ticket = control::Ticket{};  // as each command begins with "none"
    if (is_restore(request) && !backup_) return;
    calls_.push_back({std::move(request), now, now, ahead, backup_});
  }

  void command_to_lead(const std::vector<NodeId>& controllers, TrueTime now) override {
    for (const NodeId controller : controllers) commands_[controller] = now + kPatienceOfACommand;
  }

  TrueTime collect(TrueTime now, std::vector<Answer>& answers) override {
    std::erase_if(commands_, [&](const auto& command) {
      bool leads = false;
      plant_.at_desk(command.first, [&](control::ControllerApi& desk) { leads = desk.lead(); });
      return leads || now >= command.second;
    });
    TrueTime next = commands_.empty() ? TrueTime::never() : now + kBetweenCommands;
    // Each file builds on the one before, so a later apply must not reach a controller first.
    const bool applying =
        std::ranges::any_of(calls_, [&](const Call& call) { return call.due <= now && call.is_apply(); });
    // A crew that insists on a replacement waits until its earlier files are in, since one of those could undo it.
    bool earlier_waits = false;
    std::erase_if(calls_, [&](Call& call) {
      if (call.due <= now && awaits_long_work(call, now)) {
        call.due = now + 1ms;
      } else if (call.due <= now || (applying && call.is_apply() && call.sent <= now)) {
        const bool holds_back = earlier_waits && call.is_insisted_on();
        const control::Outcome outcome = holds_back ? control::Outcome::unavailable : try_each_controller(call);
        call.was_taken |= outcome != control::Outcome::unavailable;
        earlier_waits |= call.is_apply() && outcome == control::Outcome::unavailable && !call.is_copy;
        call.due = now + std::clamp<Duration>((now - call.sent) / 50, 1ms, longest_wait_);
        if (is_last_word(outcome) || std::exchange(call.is_given_up, false) || std::exchange(call.is_stale, false)) {
          if (is_backup(call.request)) return true;
          if (!call.is_copy) answers.push_back({call.request.id, outcome, now - call.sent});
          if (!becomes_late_copy(call, now)) return true;
        }
      }
      next = std::min(next, call.due);
      return false;
    });
    return next;
  }

  /// Applies go in one at a time, so a long queue of them needs quicker tries to be through before the night ends.
  void hurry() { longest_wait_ = 20ms; }

  /// As the reply to an apply that no controller can take advises.
  void add_switched_off(const std::vector<std::string>& names) {
    for (Call& call : calls_) {
      auto* apply = std::get_if<control::ApplyShow>(&call.request.action);
      if (apply && !call.was_taken && apply->switched_off.empty()) apply->switched_off = names;
    }
  }

  std::vector<std::string> unanswered() const {
    std::vector<std::string> reasons;
    for (const Call& call : calls_) reasons.push_back(describe(call.request) + ": " + call.reason);
    return reasons;
  }

 private:
  static constexpr Duration kPatienceOfACommand = 3s;
  static constexpr Duration kBetweenCommands = 50ms;

  struct Call {
    control::Request request;
    TrueTime sent;
    TrueTime due;
    std::optional<Duration> ahead;
    std::shared_ptr<const patch_files::Backup> backup;  ///< the last, when it was first sent
    bool was_taken = false;
    bool is_copy = false;
    bool is_given_up = false;              ///< a leader has said that its outcome cannot be known
    bool is_stale = false;                 ///< a leader has turned a copy away for its ticket
    std::string reason{};                  ///< of a leader's latest answer
    std::optional<TrueTime> kept_until{};  ///< see send_mutes_ahead()
    std::optional<NodeId> passed_at{};     ///< the controller whose long work it has passed

    bool is_apply() const { return std::holds_alternative<control::ApplyShow>(request.action); }
    bool is_insisted_on() const {
      const auto* apply = std::get_if<control::ApplyShow>(&request.action);
      return apply && !apply->purpose.empty() && apply->switched_off.empty() && apply->labels.empty();
    }
  };

  /// As `corvane box replace` does, a crew that insists builds its replacement on the show that is running.
  static control::Request rebased(control::Request request, const control::ControllerApi& desk) {
    auto* apply = std::get_if<control::ApplyShow>(&request.action);
    if (!apply || apply->purpose.empty() || desk.reply(request.id)) return request;
    if (!apply->labels.empty()) {
      const Result<show::Show> file = with_labels(show::from_document(desk.show()->document).value(), apply->labels);
      if (file) apply->file = to_document(*file);
      if (!file) apply->mistake = file.error().message;
      return request;
    }
    const show::Show asked = show::from_document(apply->file).value();
    show::Show file = without_removed(show::from_document(desk.show()->document).value());
    if (file.uid != asked.uid) return request;
    for (show::Node& node : file.nodes) {
      for (const show::Node& other : asked.nodes) {
        if (!other.box.empty() && (other.uid == node.uid || other.name == node.name)) node.box = other.box;
      }
    }
    apply->file = to_document(file);
    return request;
  }

  bool awaits_long_work(Call& call, TrueTime now) {
    if (!call.kept_until && now < mutes_ahead_until_ && is_of_mutes(call.request) && !call.ahead &&
        mutes_random_.chance(call.was_taken && !call.is_copy ? 0.02 : 0.7)) {
      call.kept_until = now + from_seconds(mutes_random_.uniform(0, 1));
      for (const NodeId controller : plant_.controllers()) {
        plant_.at_desk(controller, [&](control::ControllerApi& desk) {
          desk.run_long_work_with([this, controller, &desk](const std::function<void()>& work) {
            pass_long_work(controller, desk);
            work();
          });
        });
      }
    }
    if (!call.kept_until) return false;
    if (!call.passed_at && now < *call.kept_until) return true;
    // To list the devices is long work too.
    for (const NodeId controller : plant_.controllers()) {
      if (!call.passed_at) plant_.at_desk(controller, [](control::ControllerApi& desk) { desk.devices(); });
    }
    call.kept_until.reset();
    return false;
  }

  void pass_long_work(NodeId controller, control::ControllerApi& desk) {
    for (Call& call : calls_) {
      if (!call.kept_until || call.passed_at) continue;
      call.passed_at = controller;
      desk.mute_ahead(call.request);
    }
  }

  bool becomes_late_copy(Call& call, TrueTime now) {
    call.is_copy = true;
    call.sent = call.due = now + from_seconds(random_.uniform(0.01, 10));
    return call.due < copies_until_ && random_.chance(0.6);
  }

  static control::Reply send_once(const Call& call, control::ControllerApi& desk) {
    return is_restore(call.request) ? restore(desk, call.request, *call.backup)
                                    : desk.submit(rebased(call.request, desk));
  }

  /// A client that is still waiting sends its request again under a new ticket. A late copy cannot.
  control::Outcome submit(Call& call, control::ControllerApi& desk) {
    if (is_backup(call.request)) {
      const auto made = back_up(desk);
      if (made) backup_ = made;
      return made ? control::Outcome::acknowledged : control::Outcome::unavailable;
    }
    const control::Reply reply = send_once(call, desk);
    call.is_given_up |= reply.wait == control::Wait::lost_outcome;
    if (reply.ticket != 0 || call.reason.empty()) call.reason = reply.reason;
    for (const control::Progress& part : reply.receivers) {
      if (part.outcome == control::Outcome::pending && call.reason.find(part.reason) == std::string::npos)
        call.reason += fmt::format("; {}: {}", part.receiver, part.reason);
    }
    if (reply.outcome != control::Outcome::unavailable || reply.ticket == 0 || reply.ticket == call.request.ticket)
      return reply.outcome;
    call.is_stale = call.is_copy;
    if (call.is_stale) return reply.outcome;
    call.request.ticket = reply.ticket;
    return send_once(call, desk).outcome;
  }

  control::Outcome try_each_controller(Call& call) {
    auto outcome = control::Outcome::unavailable;
    std::vector<NodeId> controllers = plant_.controllers();
    if (const auto first = std::exchange(call.passed_at, {}))
      std::swap(controllers.front(), *std::ranges::find(controllers, *first));
    for (const NodeId controller : controllers) {
      plant_.at_desk(controller, [&](control::ControllerApi& desk) {
        if (const auto time = desk.show_time(); time && call.ahead)
          call.request.at = *time + *std::exchange(call.ahead, {});
        if (!call.ahead) outcome = submit(call, desk);
      });
      if (outcome != control::Outcome::unavailable) break;
    }
    return outcome;
  }

  VirtualPlant& plant_;
  std::list<Call> calls_;
  std::map<NodeId, TrueTime> commands_;  ///< until when each controller is told to lead
  std::shared_ptr<const patch_files::Backup> backup_;
  Duration longest_wait_ = 1s;  ///< between the tries of a request
  TrueTime copies_until_;
  Random random_{0};
  TrueTime mutes_ahead_until_;
  Random mutes_random_{0};
};

}  // namespace corvane::worlds::sim
