#include "checker/outside_faults.hpp"

#include "scenario/load.hpp"

namespace corvane::checker {
namespace {

void add(const show::Event& event, const show::Show& show, History& history) {
  const TrueTime from = TrueTime{} + event.at;
  const Span span = between(from, event.length ? from + *event.length : TrueTime::never());
  if (const auto* on_links = std::get_if<show::LinkEvent>(&event.action)) {
    for (const LinkId link : resolve_links(show, on_links->target, {}))
      history.add_outside(link, on_links->fault, span);
  } else if (const auto* on_nodes = std::get_if<show::NodeEvent>(&event.action)) {
    const auto* power_on = std::get_if<show::PowerOn>(&on_nodes->fault);
    for (const NodeId node : resolve_nodes(show, on_nodes->target, {})) {
      history.add_outside(node, on_nodes->fault, span);
      history.note_disk(node, power_on ? *power_on : on_nodes->power_back, power_on ? from : end_of(span));
    }
  }
}

}  // namespace

Result<> add_outside_faults(const std::filesystem::path& file, const evidence::Manifest& manifest, History& history) {
  std::optional<std::chrono::system_clock::time_point> began;
  if (manifest.measured && manifest.measured->began_unix) began.emplace(*manifest.measured->began_unix);
  if (manifest.machines == 1) {
    if (const auto none = show::load_machine_faults(file, {}, began); !none) return tl::unexpected(none.error());
  }
  const auto of_store = show::load_store_faults(file, began);
  if (!of_store) return tl::unexpected(of_store.error());
  for (const show::StoreFault& fault : *of_store) {
    history.add_store_outage(between(TrueTime{} + fault.at, TrueTime{} + fault.at + fault.length), fault.disk);
  }
  return show::load_faults(file, manifest.show, began).map([&](const std::vector<show::Event>& events) {
    for (const show::Event& event : events) add(event, manifest.show, history);
  });
}

}  // namespace corvane::checker
