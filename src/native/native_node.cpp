#include "native/native_node.hpp"

#include <malloc.h>
#include <spdlog/spdlog.h>

#include "native/node_runtime.hpp"
#include "native/own_show.hpp"
#include "native/reference_clock.hpp"
#include "recording/listener.hpp"
#include "show/latency.hpp"
#include "show/tree.hpp"

namespace corvane::native {
namespace {

/// A service locks all its memory, and each of its threads would otherwise have 8 MiB.
void use_small_stacks() {
  pthread_attr_t attributes;
  pthread_attr_init(&attributes);
  pthread_attr_setstacksize(&attributes, 512 * 1024);
  pthread_setattr_default_np(&attributes);
  pthread_attr_destroy(&attributes);
}

/// A thread's heap would else grow by a page at a time. Each time takes the kernel's lock on the whole address space,
/// which a starved ordinary thread may hold for seconds. The room is not touched, and is too small for a huge page.
void give_each_heap_room() { mallopt(M_TOP_PAD, 1536 * 1024); }

Result<std::unique_ptr<Reference>> open_reference(const Options& options) {
  if (options.reference.empty()) return nullptr;
  Result<ReferenceClock> clock = ReferenceClock::open(options.reference);
  if (!clock) return fail("--reference: {}", clock.error().message);
  return std::make_unique<ReferenceClock>(std::move(*clock));
}

std::size_t lanes_of(const show::Show& show, NodeId node, const NodeNetwork& network, const Options& options) {
  if (show.nodes[node].role != show::Role::device) return 0;
  return options.lanes.value_or(default_lanes(network.is_on_memory_ports(), show::latencies(show).shortest));
}

Result<std::unique_ptr<assembly::ControllerServices>> open_services(const assembly::Boot& boot, const OwnShow& own,
                                                                    const Options& options) {
  if (own.show.nodes[own.node].role == show::Role::controller) return options.open_services(own.show, own.node, {});
  Result<std::unique_ptr<assembly::ControllerServices>> services = nullptr;
  // The store's and the server's threads must not inherit the priority of the media.
  if (options.controller) {
    std::jthread([&] {
      const sched_param ordinary{};
      pthread_setschedparam(pthread_self(), SCHED_OTHER, &ordinary);
      services = options.open_services(*boot.file, show::find_box(*boot.file, options.controller->name).value(), {});
    }).join();
  }
  return services;
}

using Sinks = std::vector<std::unique_ptr<evidence::Sink>>;

Result<Sinks> open_sinks(const OwnShow& own, evidence::SegmentHeader header, const Options& options) {
  Sinks sinks;
  if (options.program) sinks.push_back(options.program->open_sink());
  if (options.listen && own.is_told() && own.show.nodes[own.node].outputs == 0) {
    spdlog::warn("--listen: the show gives it no outputs, so nothing is recorded");
  } else if (options.listen) {
    Result<std::unique_ptr<evidence::Sink>> listener = recording::open_listener(own.show, own.node, *options.listen);
    if (!listener) return tl::unexpected(listener.error());
    sinks.push_back(std::move(*listener));
  }
  if (options.evidence.folder.empty()) return sinks;
  const Duration least_time = options.evidence.least_time;
  spdlog::info("it keeps up to {:g} MiB of evidence in {}{}",
               static_cast<double>(options.evidence.most_bytes) / (1 << 20), options.evidence.folder.string(),
               least_time > 0ns ? fmt::format(", or more to last {} hours", least_time / 1h) : "");
  header.boot_id = entropy();
  header.booted = machine_now();
  header.booted_calendar = machine_calendar() + from_seconds(options.error_seconds);
  sinks.push_back(std::make_unique<EvidenceKeeper>(own.show, options.evidence, std::move(header)));
  return sinks;
}

Result<> run_as(const assembly::Boot& boot, OwnShow own, const Options& options, const std::function<bool()>& stop) {
  const OwnShow& numbered = options.probe ? options.probe->hardware() : own;
  const show::Show& show = numbered.show;
  const NodeId node = numbered.node;
  const Result<std::unique_ptr<NodeNetwork>> network =
      NodeNetwork::open({options.interfaces, show.nodes[node].addresses, options.sockets,
                         options.probe ? options.probe->port_stamps() : nullptr});
  if (!network) return tl::unexpected(network.error());
  std::optional<show::Show> changed;
  const auto known = options.load_known_content ? options.load_known_content(show, changed) : nullptr;
  const show::Show& loaded = changed ? *changed : show;
  const Result<std::unique_ptr<assembly::ControllerServices>> services = open_services(boot, numbered, options);
  if (!services) return tl::unexpected(services.error());
  Result<std::unique_ptr<SoundCard>> sound_card = nullptr;
  if (options.card.has_sound()) sound_card = SoundCard::open(show, node, options.card, own.is_told());
  if (!sound_card) return tl::unexpected(sound_card.error());
  const Result<std::unique_ptr<Reference>> named = open_reference(options);
  if (!named) return tl::unexpected(named.error());
  Reference* reference = *named || !options.probe ? named->get() : options.probe->reference();
  evidence::SegmentHeader header = segment_header(own, numbered);
  const std::size_t lanes = header.lanes = static_cast<std::uint32_t>(lanes_of(show, node, **network, options));
  Result<Sinks> sinks = open_sinks(numbered, std::move(header), options);
  if (!sinks) return tl::unexpected(sinks.error());
  NodeLog log(show, node, 1 + lanes, std::move(*sinks));
  NodeRuntime runtime(boot, {options, loaded, show.nodes[node], known.get(), **network, log, services->get(),
                             sound_card->get(), reference});
  if (options.release_file) options.release_file();
  if (&numbered != &own) own = {};
  return runtime.run(stop);
}

/// Rings, a sound card and the listener are sized by the node's settings, so one that has none first runs without them.
Result<std::optional<control::NodeSettings>> ask_for_settings(assembly::Boot boot, Options options,
                                                              const std::function<bool()>& stop) {
  constexpr Duration kTimeToSave = 50ms;
  spdlog::info("it has no settings yet, and waits for a controller whose show has a place for it");
  std::optional<control::NodeSettings> given;
  std::atomic<TrueTime> ends = TrueTime::never();  // control sets it, and a lane reads it
  boot.on_settings = [&](const control::NodeSettings& settings) {
    given = settings;
    ends = machine_now() + kTimeToSave;
  };
  options.listen.reset();
  options.release_file = nullptr;
  ProgramPorts unseen(ProgramPorts::User::recorder);
  if (options.program) options.program = &unseen;
  options.evidence.folder.clear();
  options.card = {.connect = options.card.has_fixed_inputs()};
  return run_as(boot, own_show(boot, {}), options, [&] { return stop() || machine_now() >= ends.load(); }).map([&] {
    return given;
  });
}

}  // namespace

Result<> run_node(const assembly::Boot& boot, const Options& options, const std::function<bool()>& stop) {
  if (boot.role == show::Role::controller) return run_as(boot, own_show(boot, {}), options, stop);
  if (options.record && !options.recorder) {
    TakeRecorder recorder(*options.record);
    Options with_recorder = options;
    with_recorder.recorder = &recorder;
    with_recorder.program = &recorder.ports();
    return run_node(boot, with_recorder, stop);
  }
  if (options.owns_process() && !options.controller) use_small_stacks();
  if (options.owns_process()) give_each_heap_room();
  Result<std::optional<control::NodeSettings>> settings = starting_settings(boot, options.disk);
  if (!*settings) {
    settings = ask_for_settings(boot, options, stop);
    if (!settings) return tl::unexpected(settings.error());
    if (stop()) return {};
  }
  const control::NodeSettings& first = **settings;
  spdlog::info("it is {} in \"{}\", by {}", first.name, first.show_name,
               first.show.version == 0 ? "its file" : "what a controller told it");
  return run_as(boot, own_show(boot, first), options, stop);
}

}  // namespace corvane::native
