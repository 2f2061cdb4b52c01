#include "checker/publish.hpp"

#include <fstream>

namespace corvane::checker {
namespace {

Result<> write_file(const std::filesystem::path& file, const std::string& text) {
  if (std::ofstream(file) << text << std::flush) return {};
  return fail("cannot write {}", file.string());
}

}  // namespace

Result<> publish(const Report& report, const std::filesystem::path& run) {
  return write_file(run / "report.json", as_json(report)).and_then([&] {
    return write_file(run / "report.html", as_html(report, run));
  });
}

}  // namespace corvane::checker
