#include "checker/kept_tables.hpp"

#include "checker/requests.hpp"

namespace corvane::checker {

/// Sums of times must not overflow, whatever a damaged record says.
constexpr std::int64_t kLatestStamp = std::int64_t{1} << 47;

void read_kept_tables(evidence::FileReader& file, std::map<NodeId, KeptTable>& into, Report& report) {
  const show::Show& hardware = report.manifest.show;
  const auto reject = [&] { report.evidence.add({{}, "a kept table", "names something that there cannot be"}); };
  Feeds* feeds = nullptr;
  KeptTable needless;
  bool is_needless = false;
  std::optional<NodeId> last_receiver;
  evidence::Fact last;
  while (const auto record = file.next_before(TrueTime{1})) {
    if (const auto* head = std::get_if<evidence::KeptTable>(&record->fact)) {
      if (head->receiver >= hardware.nodes.size()) return reject();
      if (head->scene == 0 && !head->stamp) {
        // The controller's machine does not see the disks of other machines.
        const bool has_disk = into.contains(head->receiver) && !into.at(head->receiver).from_store;
        is_needless = head->from_store && has_disk && last_receiver != head->receiver;
        last_receiver = head->receiver;
      }
      KeptTable& table = is_needless ? needless : into[head->receiver];
      if (head->scene != 0) {
        feeds = &table.scenes[head->scene];
      } else if (head->stamp) {
        if (*head->stamp < 0 || *head->stamp > kLatestStamp) return reject();
        feeds = &table.armed[*head->stamp];
      } else {
        KeptTable later{.from_store = head->from_store};
        if (head->from_store && !table.from_store) {
          later.outdated = table.live;
          for (const auto& [stamp, armed] : table.armed) later.outdated.insert(armed.begin(), armed.end());
        }
        table = std::move(later);
        feeds = &table.live;
      }
    } else if (const auto* delay = std::get_if<evidence::KeptDelay>(&record->fact)) {
      if (last_receiver && !is_needless) into[*last_receiver].delays[delay->output] = delay->delay_samples;
    } else if (const auto* other = std::get_if<evidence::OtherSource>(&record->fact)) {
      if (other->stream >= hardware.streams.size() && !media::is_foreign(other->stream)) return reject();
    } else if (const auto* kept = std::get_if<evidence::KeptSetting>(&record->fact)) {
      if (kept->setting >= control::Setting::tone) return reject();
      if (last_receiver && !is_needless)
        into[*last_receiver].settings[kept->output][kept->setting] = static_cast<std::int16_t>(kept->value);
    } else if (const auto* route = std::get_if<evidence::KeptRoute>(&record->fact)) {
      if (!feeds || (route->stream >= hardware.streams.size() && !media::is_foreign(route->stream))) return reject();
      const auto* backup = std::get_if<evidence::OtherSource>(&last);
      Feed feed = backup ? Feed::of(*route, route->stream, *backup) : Feed::of(*route, route->stream);
      if (feed.delay_samples < 0) feed.delay_samples = kOwnDelay;
      feeds->insert(feed);
    }
    last = record->fact;
  }
}

}  // namespace corvane::checker
