#include "control/table/table_wait.hpp"

#include <algorithm>

namespace corvane::control {

void TableWait::note_time(LocalTime now) {
  if (!owed_from_) owed_from_ = now + kStartUp;
  late_by_ = now - *owed_from_;
}

void TableWait::before_change(const Table& table) {
  if (stage_ != Stage::waiting || late_by_ < 0ns || !table.has_rows(Table::Kind::kShow)) return;
  const Outputs outputs = table.outputs();
  for (const media::Route& route : table.routes(outputs)) {
    if (has_waited(route)) earlier_routes_[route.output] = {route, late_by_ + kStartUp};
  }
  if (was_routed_) return;
  was_routed_.emplace();
  for (const OutputState& output : outputs) was_routed_->push_back(output.stream() != 0);
}

void TableWait::before_cue(const Table& table, media::SampleTime now) {
  if (stage_ != Stage::waiting) return;
  const auto was_due = [&](const proto::Cue* cue) {
    return cue->fired() == 0 && cue->at() <= now.n - media::samples_in(late_by_);
  };
  if (std::ranges::none_of(table.cues(), was_due)) before_change(table);
}

bool TableWait::has_waited(const media::Route& route) const {
  if (!was_routed_) return true;
  const std::size_t end = std::min<std::size_t>(route.output + route.channels, was_routed_->size());
  for (std::size_t output = route.output; output < end; ++output) {
    if ((*was_routed_)[output]) return true;
  }
  return false;
}

void TableWait::run(const Switcher& switcher, const std::optional<Timeline>& clock) {
  if (stage_ == Stage::over || switcher.last().serial == 0) return;
  if (!clock || !owed_from_) {
    stage_ = Stage::over;
    return;
  }
  const media::SampleTime owed_from = whole_millisecond_after(clock->show_time(*owed_from_));
  const media::SampleTime began = owed_from - media::samples_in(kStartUp);
  if (std::exchange(stage_, Stage::patched) == Stage::waiting) {
    patched_from_ = switcher.last().from;
    for (const media::Route& route : switcher.patched()) {
      if (!has_waited(route)) continue;
      routes_.push_back(route);
      // The route counts its own gaps from where the wait ends, even if its sender has yet to start.
      if (patched_from_ > owed_from) playout_.begin_regardless(route);
    }
  }
  if (switcher.held().serial == 0) return;
  stage_ = Stage::over;
  if (switcher.held().serial == 1) patched_from_ = switcher.held().from;
  for (const media::Route& route : std::exchange(routes_, {})) {
    if (patched_from_ > owed_from) playout_.report_wait(route, {began, patched_from_});
    earlier_routes_.erase(earlier_routes_.lower_bound(route.output),
                          earlier_routes_.lower_bound(static_cast<media::OutputId>(route.output + route.channels)));
  }
  for (const auto& [output, lost] : std::exchange(earlier_routes_, {}))
    playout_.report_wait(lost.first, {began, std::min(began + media::samples_in(lost.second), patched_from_)});
}

}  // namespace corvane::control
