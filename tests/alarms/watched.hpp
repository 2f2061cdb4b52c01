// A controller in the simulator with a monitor beside it, as the web service has one.
#pragma once

#include "alarms/monitor.hpp"
#include "worlds/run.hpp"

namespace corvane::test {

using OnSurvey = std::function<void(const alarms::Monitor&, const alarms::Survey&, std::span<const alarms::Change>)>;

class Watched final : public platform::Node {
 public:
  Watched(const show::Show& show, NodeId node, const platform::Platform& platform, platform::Ports& ports,
          control::ControllerApi** desk, OnSurvey on_survey)
      : inner_(worlds::assemble_node(show, node, platform, ports, desk)),
        desk_(**desk),
        clock_(platform.clock),
        born_(clock_.now()),
        due_(born_),
        monitor_(show, node),
        on_survey_(std::move(on_survey)) {}

  void on_frame(PortId port, Bytes frame, LocalTime arrived) override { inner_->on_frame(port, frame, arrived); }
  void on_departure(PortId port, platform::StampTag tag, LocalTime at) override { inner_->on_departure(port, tag, at); }
  void on_carrier(PortId port, bool up) override { inner_->on_carrier(port, up); }

  LocalTime run() override {
    const LocalTime next = inner_->run();
    if (clock_.now() >= due_) {
      due_ += alarms::kSurveyInterval;
      const alarms::Survey survey = alarms::Survey::of(desk_);
      on_survey_(monitor_, survey, monitor_.observe(survey, clock_.now() - born_));
    }
    return std::min(next, due_);
  }

 private:
  std::unique_ptr<platform::Node> inner_;
  control::ControllerApi& desk_;
  platform::Clock& clock_;
  LocalTime born_;
  LocalTime due_;
  alarms::Monitor monitor_;
  OnSurvey on_survey_;
};

/// Watches each controller but one that is named "standby".
inline worlds::RunOptions watching(const OnSurvey& on_survey) {
  worlds::RunOptions options;
  options.assemble = [=](const show::Show& plant, NodeId node, const platform::Platform& platform,
                         platform::Ports& ports, control::ControllerApi** desk) -> std::unique_ptr<platform::Node> {
    if (plant.nodes[node].role != show::Role::controller || plant.nodes[node].name == "standby")
      return worlds::assemble_node(plant, node, platform, ports, desk);
    return std::make_unique<Watched>(plant, node, platform, ports, desk, on_survey);
  };
  return options;
}

}  // namespace corvane::test
