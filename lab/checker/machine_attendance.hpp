// Puts a run on several machines together from their folders: who was there when, and what those that died took.
#pragma once

#include <filesystem>
#include <vector>

#include "checker/history.hpp"
#include "checker/report.hpp"
#include "evidence/text_file.hpp"

namespace corvane::checker {

class MachineAttendance {
 public:
  /// Nothing when the run had one machine. An error when the folders are not of one run.
  static Result<std::optional<MachineAttendance>> take(const std::vector<std::filesystem::path>& runs,
                                                       const std::filesystem::path& outside_faults);

  /// Joins the machines' measurements and paths in `report`, and says there what is missing.
  void sum_up(Report& report) const;

  /// What all the conductors did, and what was done to their machines.
  History history(Report& report) const;

  /// In order of time, for a machine that came back has several.
  std::vector<evidence::FileReader> files_of(const show::Node& node, NodeId id) const;
  std::vector<evidence::FileReader> conductors_files() const;
  /// Without those of a machine's later stays, whose disks were written in this very run.
  std::vector<evidence::FileReader> first_conductors_files() const;

 private:
  /// One machine's time in the run, from its start to its end or death.
  struct Stay {
    std::filesystem::path folder;
    evidence::MachineLog log;
    std::optional<evidence::Measurements> measured;  ///< unless it died
    TrueTime until;
    bool explained = true;  ///< by a recorded fault, if it died

    evidence::FileReader open(const std::filesystem::path& file) const;
  };

  void date_death(Stay& stay, TrueTime next_stay) const;
  std::vector<evidence::Silence> silences_near(const show::MachineFault& fault, show::MachineId of,
                                               std::optional<show::MachineId> heard_by = {}) const;
  Span span_of(const show::MachineFault& fault, show::MachineId of, std::optional<show::MachineId> heard_by = {}) const;
  void add_conducted(const Stay& stay, History& history, Report& report) const;
  void add_loss(const Stay& stay, History& history, Report& report) const;
  void add_lost_disks(const show::MachineFault& fault, History& history) const;
  void add_fault(const show::MachineFault& fault, const show::Show& show, History& history) const;

  const std::string& name_of(const Stay& stay) const { return stay.log.machines[stay.log.machine]; }
  const show::Placement& placement() const { return stays_.front().log.placement; }

  std::vector<Stay> stays_;  ///< by machine, then by time
  std::vector<show::MachineFault> faults_;
  TrueTime end_;
};

}  // namespace corvane::checker
