#include "audit/kept_tables.hpp"

namespace corvane::audit {

void read_kept_tables(evidence::FileReader& file, std::map<NodeId, KeptTable>& into, Report& report) {
  const show::Show& hardware = report.manifest.show;
  const auto reject = [&] { report.evidence.add({{}, "a kept table", "names something that there cannot be"}); };
  Feeds* feeds = nullptr;
  while (const auto record = file.next_before(TrueTime{1})) {
    if (const auto* head = std::get_if<evidence::KeptTable>(&record->fact)) {
      if (head->receiver >= hardware.nodes.size()) return reject();
      KeptTable& table = into[head->receiver];
      if (head->scene == 0 && !head->armed) table = {};
      feeds = head->scene == 0 ? &table.patches.emplace_back() : &table.scenes[head->scene];
    } else if (const auto* route = std::get_if<evidence::KeptRoute>(&record->fact)) {
      if (!feeds || (route->stream >= hardware.streams.size() && !media::is_foreign(route->stream))) return reject();
      feeds->insert(Feed::of(*route, route->stream));
    }
  }
}

}  // namespace corvane::audit
