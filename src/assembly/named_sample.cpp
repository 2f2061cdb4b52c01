#include "assembly/named_sample.hpp"

#include <memory>

#include "show/document.hpp"

namespace corvane::assembly {
namespace {

using media::SampleTime;

/// `postpone` moves the sample in a show. Nothing else follows from it but the devices' settings.
template <class Postpone>
control::NamedSample named(SampleTime sample, Postpone postpone) {
  return {sample, [postpone](const control::CompiledShow& running, SampleTime from, SampleTime to) {
            const auto show = std::make_shared<show::Show>(*running.model);
            postpone(*show, from, to);
            const auto settings_of = [show, before = running.settings_of](NodeId node) {
              control::NodeSettings settings = before(node);
              if (settings.transport) settings.transport = show->transport;
              settings.latency_change = show->latency_change;
              settings.own_latency.change = show->nodes[node].own_latency.change;
              return settings;
            };
            return control::Postponed{show::to_document(*show), show, show->latency_change, settings_of};
          }};
}

}  // namespace

std::optional<control::NamedSample> named_sample(const show::Show& earlier, const show::Show& next,
                                                 control::ShowVersion number) {
  if (next.latency_change.version == number && next.latency_change.from > ShowTime{}) {
    return named(media::sample_at(next.latency_change.from), [number](show::Show& show, SampleTime, SampleTime to) {
      show.latency_change.from = media::time_of(to);
      for (show::Node& node : show.nodes) {
        if (node.own_latency.change.version == number) node.own_latency.change.from = media::time_of(to);
      }
    });
  }
  const media::Transport before = earlier.transport.value_or(media::Transport{});
  if (!next.transport || next.transport->changes != before.changes + 1) return std::nullopt;
  return named(next.transport->sample_since(before), [before](show::Show& show, SampleTime from, SampleTime to) {
    show.transport.value().postpone(before, from, to);
  });
}

}  // namespace corvane::assembly
