// The threads of a process.
#pragma once

#include <filesystem>
#include <string>
#include <vector>

namespace corvane::rig {

/// Their ids. Empty if the process has gone.
inline std::vector<int> threads_of(int process) {
  std::vector<int> threads;
  std::error_code gone;
  for (std::filesystem::directory_iterator task("/proc/" + std::to_string(process) + "/task", gone), end; task != end;
       task.increment(gone)) {
    threads.push_back(std::stoi(task->path().filename()));
  }
  return threads;
}

}  // namespace corvane::rig
