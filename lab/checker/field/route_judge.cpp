// What each device played, against the routes that a controller acknowledged for it.
#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "checker/field/judges.hpp"
#include "checker/words.hpp"

namespace corvane::checker::field {
namespace {

/// A controller takes show time from the devices' reports, so its dates are coarser than theirs.
constexpr Duration kDating = 1s;

bool is_acknowledgement(const evidence::Answered& answer) {
  return answer.outcome == control::Outcome::acknowledged || answer.outcome == control::Outcome::unprotected;
}

class RouteJudge {
 public:
  explicit RouteJudge(const Inquiry& inquiry) : inquiry_(inquiry), report_(inquiry.report) {
    for (const Account& account : inquiry.accounts) {
      if (account.role() != show::Role::controller) continue;
      controllers_.push_back(&account);
      for (const Answer& answer : account.answers) answers_[answer.what.receiver].push_back(answer);
    }
    for (auto& [receiver, answers] : answers_) std::ranges::stable_sort(answers, {}, &Answer::at);
    // A controller names its show again at each start, which is no change.
    std::set<evidence::NameKey> shows;
    std::erase_if(answers_[0], [&](const Answer& answer) { return !shows.insert(answer.what.request).second; });
  }

  void judge_all() {
    for (const Account* controller : controllers_) {
      for (const Acknowledged& table : controller->tables) {
        const auto device =
            std::ranges::find(inquiry_.accounts, table.receiver, [](auto& it) { return it.header.node.uid; });
        if (device != inquiry_.accounts.end()) judge(table, *device);
      }
    }
    count_requests();
    sum_up();
  }

 private:
  /// When something else may first have been asked of that receiver.
  TrueTime next_change(const Acknowledged& table) {
    TrueTime next = TrueTime::never();
    for (const Uid receiver : {table.receiver, Uid{0}}) {
      const std::vector<Answer>& answers = answers_[receiver];
      const auto later = std::ranges::upper_bound(answers, table.at, {}, &Answer::at);
      if (later != answers.end()) next = std::min(next, later->at - kDating);
    }
    return next;
  }

  /// True if no request can have been taken from `from` to `until` without leaving a record.
  bool knows_requests(TrueTime from, TrueTime until) const {
    return inquiry_.has_every_controller && std::ranges::all_of(controllers_, [&](const Account* controller) {
             const Spans unknown = Spans(between(from, until)) - controller->covered - controller->stopped;
             return Duration(count(unknown)) <= kDating && std::ranges::none_of(controller->holes, [&](auto& hole) {
                      return hole.at >= from - kDating && hole.at <= until;
                    });
           });
  }

  bool has_controller_started(TrueTime from, TrueTime until) const {
    return std::ranges::any_of(controllers_, [&](const Account* controller) {
      return std::ranges::any_of(controller->boots, [&](TrueTime boot) { return boot > from && boot < until; });
    });
  }

  static TrueTime first_held(const Acknowledged& table, const Account& device) {
    TrueTime from = table.at;
    for (const SettledState& state : device.states) {
      if (state.table.version == table.version) from = std::min(from, start_of(state.when));
    }
    return from;
  }

  /// A replacement or a removal is a new version of the show. One from before a box had a table is no reason to drop
  /// it.
  bool may_have_lost_its_place(const SettledState& state, const Acknowledged& table, const Account& device) const {
    for (const SettledState& other : device.states) {
      if (other.table.version != table.version) continue;
      const bool is_another_box = other.life != state.life && intersects(other.when, state.when);
      if (is_another_box && !other.has_left) return true;
    }
    const TrueTime from = first_held(table, device);
    const TrueTime until = start_of(state.when);
    return std::ranges::any_of(
        answers_.at(0), [&](const Answer& show) { return show.at > from - kDating && show.at < until + kDating; });
  }

  /// A box that has been replaced answers for none of its spare's tables. One that gives up its place unasked does.
  bool is_of_a_replaced_box(const SettledState& state, const Acknowledged& table, const Account& device) const {
    if (state.has_left) return state.table.version != table.version || may_have_lost_its_place(state, table, device);
    // It may be cut off, and not know. Then another box has had the table while this one ran.
    const auto is_spares = [&](const SettledState& other) {
      return other.table.version >= table.version && other.life != state.life && intersects(other.when, state.when);
    };
    return state.table.version < table.version && std::ranges::any_of(device.states, is_spares);
  }

  void judge(const Acknowledged& table, const Account& device) {
    const Span in_force = between(table.at + kDating, std::max(table.at + kDating, next_change(table)));
    bool compared = false;
    bool outlived = false;
    for (const SettledState& state : device.states) {
      const Span both = in_force & state.when;
      if (is_empty(both) || is_of_a_replaced_box(state, table, device)) continue;
      const bool restarted = state.booted > table.at;
      const bool controller_restarted = has_controller_started(table.at, end_of(both));
      if (!state.table.confirmed && state.table.version != table.version) continue;
      // Both copies may have been lost, or a later version may come from a request that left no record.
      const bool may_be_lost = state.table.version != table.version && restarted && controller_restarted;
      const bool may_be_asked = state.table.version > table.version && !knows_requests(table.at, end_of(both));
      const std::optional<std::string> fault = difference(table.outputs, state.outputs);
      const bool may_be_replaced = state.has_left && !knows_requests(first_held(table, device), start_of(state.when));
      if (fault && (may_be_lost || may_be_asked || may_be_replaced)) {
        ++doubtful_;
        break;
      }
      compared = true;
      outlived |= restarted || controller_restarted;
      if (!fault) continue;
      report_[restarted || controller_restarted ? Promise::keep : Promise::ack].add(
          {start_of(both), device.name(), *fault});
      break;
    }
    compared_ += compared;
    report_.routes.outlived += outlived;
  }

  std::optional<std::string> difference(const Outputs& acknowledged, const Outputs& playing) const {
    const auto in_words = [&](const Outputs& outputs, int output) -> std::string {
      if (!outputs.contains(output)) return "nothing";
      const Feed& feed = outputs.at(output);
      return fmt::format("channel {} of {}{}{}", feed.channel + 1, inquiry_.name_of(feed.stream),
                         feed.backup ? ", backed up by " + inquiry_.name_of(feed.backup->first) : "",
                         feed.delay_samples == 0 ? "" : fmt::format(", delayed by {} samples", feed.delay_samples));
    };
    const auto [one, other] = std::ranges::mismatch(acknowledged, playing);
    if (one == acknowledged.end() && other == playing.end()) return std::nullopt;
    const int output = one == acknowledged.end() ? other->first
                       : other == playing.end()  ? one->first
                                                 : std::min(one->first, other->first);
    return fmt::format("output {} plays {}, and {} was acknowledged", output + 1, in_words(playing, output),
                       in_words(acknowledged, output));
  }

  void count_requests() {
    std::map<evidence::NameKey, evidence::Answered> latest;
    for (const auto& [receiver, answers] : answers_) {
      for (const Answer& answer : answers) {
        if (receiver != 0) latest[answer.what.request] = answer.what;
      }
    }
    report_.routes.requests = latest.size();
    for (const auto& [request, answer] : latest) {
      report_.routes.acknowledged += is_acknowledgement(answer);
      report_.routes.pending += answer.outcome == control::Outcome::pending;
    }
  }

  void sum_up() const {
    const RouteFigures& figures = report_.routes;
    inquiry_.coverage(Promise::ack) = {
        fmt::format("{} of {} acknowledged; {} compared with what then played", figures.acknowledged,
                    counted(figures.requests, "request"), counted(compared_, "table")),
        "whether a change was in force on both networks before it was acknowledged"};
    report_[Promise::keep].exercised |= figures.outlived > 0;
    Coverage& keep = inquiry_.coverage(Promise::keep);
    keep.judged = counted(figures.outlived, "acknowledged table") + " met a restart";
    if (doubtful_ > 0) {
      keep.unjudged = fmt::format("{} that changed, since both copies may have been lost or a request left no record",
                                  counted(doubtful_, "table"));
    } else if (figures.outlived == 0) {
      keep.unjudged = "any change, since no restart followed one";
    }
  }

  const Inquiry& inquiry_;
  Report& report_;
  std::vector<const Account*> controllers_;
  std::map<Uid, std::vector<Answer>> answers_;
  std::uint64_t compared_ = 0;
  std::uint64_t doubtful_ = 0;
};

}  // namespace

void judge_routes(const Inquiry& inquiry) { RouteJudge(inquiry).judge_all(); }

}  // namespace corvane::checker::field
