#include "os/build_name.hpp"

#include <fmt/format.h>
#include <link.h>

#include <span>

namespace corvane::os {
namespace {

/// For dl_iterate_phdr(), which gives the program first.
int add_build_id(dl_phdr_info* program, std::size_t /*size*/, void* name) {
  for (const ElfW(Phdr) & segment : std::span(program->dlpi_phdr, program->dlpi_phnum)) {
    if (segment.p_type != PT_NOTE) continue;
    // NOLINTNEXTLINE(performance-no-int-to-ptr): the loader gives addresses as numbers
    const auto* at = reinterpret_cast<const unsigned char*>(program->dlpi_addr + segment.p_vaddr);
    for (const unsigned char* end = at + segment.p_memsz; at < end;) {
      const auto& note = *reinterpret_cast<const ElfW(Nhdr)*>(at);
      const unsigned char* contents = at + sizeof note + ((note.n_namesz + 3) & ~3U);
      if (note.n_type == NT_GNU_BUILD_ID && note.n_descsz >= 4)
        *static_cast<std::string*>(name) += fmt::format("+{:02x}", fmt::join(contents, contents + 4, ""));
      at = contents + ((note.n_descsz + 3) & ~3U);
    }
  }
  return 1;
}

}  // namespace

const std::string& build_name() {
  static const std::string name = [] {
    std::string text = CORVANE_VERSION;
    dl_iterate_phdr(add_build_id, &text);
    return text;
  }();
  return name;
}

}  // namespace corvane::os
