#include "cli/patch_files.hpp"

#include <fmt/ranges.h>
#include <unistd.h>

#include <iostream>
#include <memory>
#include <thread>

#include "api/json.hpp"
#include "cli/controller_client.hpp"
#include "cli/table.hpp"
#include "cli/write_file.hpp"
#include "http/base64.hpp"
#include "patch_files/saved_show.hpp"
#include "patch_files/sheet.hpp"

namespace corvane::cli {
namespace {

struct Arguments {
  ControllerClient client;
  std::string file;
  bool only_preview = false;
  bool is_agreed = false;
  bool replaces = false;
  bool unconfirmed = false;
  std::string show_file;
};

/// Up to a byte more than `most`, so that its reader refuses a longer one.
Result<std::string> read_file(const std::string& path, std::size_t most) {
  const std::unique_ptr<std::FILE, int (*)(std::FILE*)> file(std::fopen(path.c_str(), "rb"), std::fclose);
  std::string bytes;
  for (std::array<char, 64 << 10> block{}; file && bytes.size() <= most;) {
    const std::size_t size = std::fread(block.data(), 1, block.size(), file.get());
    if (size == 0) break;
    bytes.append(block.data(), size);
  }
  if (!file || std::ferror(file.get()) != 0) return fail("{}; check the path", std::strerror(errno));
  return bytes;
}

void print_preview(const Arguments& arguments, const Json& preview) {
  if (arguments.client.wants_json()) return fmt::print("{}\n", preview.dump(2));
  const Json& changes = preview["changes"];
  fmt::print("{} makes {}\n", arguments.file, changes.empty() ? "no change" : counted(changes.size(), "change"));
  for (const Json& note : preview["notes"]) fmt::print("{}\n", text(note));
  print_differences(changes);
  if (!changes.empty() && !arguments.only_preview) fmt::print("\n");
}

bool is_told_to_go_on() {
  fmt::print("Go on? [y/N] ");
  std::fflush(stdout);
  std::string answer;
  std::getline(std::cin, answer);
  return answer == "y" || answer == "Y" || answer == "yes";
}

Result<Exit> send(Arguments& arguments, const std::string& path, const std::string& bytes, Json body) {
  ControllerClient& client = arguments.client;
  body.update({{"file", std::filesystem::path(arguments.file).filename().string()}, {"base64", http::base64(bytes)}});
  if (!client.switched_off().empty()) body["switched_off"] = client.switched_off();
  if (arguments.only_preview || !client.wants_json()) {
    const bool asks = !arguments.is_agreed && isatty(STDIN_FILENO) != 0 && isatty(STDOUT_FILENO) != 0;
    const Result<Json> preview = client.post(path + "/preview", body);
    // A file that does not fit the plant may be a retry, which only the request itself can find out.
    if (!preview && (arguments.only_preview || asks || !client.may_be_retry())) return client.give_up(preview.error());
    if (preview && !arguments.only_preview && client.has_been_taken()) {
      fmt::print("That id has been taken already, so {} is not carried out again.\n", arguments.file);
      return client.change("POST", path, std::move(body));
    }
    if (preview) print_preview(arguments, *preview);
    if (arguments.only_preview) return Exit::ok;
    if (asks && !is_told_to_go_on()) return fail("nothing has been changed");
    if (asks && preview->contains("digest")) body["if_changes"] = (*preview)["digest"];
  }
  return client.change("POST", path, std::move(body));
}

/// The controller would find the same mistakes, but it may not be there to ask.
template <class Read>
auto read_with(const std::string& path, std::size_t most, std::string& bytes, Read read) {
  return read_file(path, most)
      .and_then([&](std::string contents) { return read(bytes = std::move(contents)); })
      .map_error([&](const Error& error) { return Error{path + ": " + error.message}; });
}

Result<Exit> tell_of(const Arguments& arguments, const char* what, const std::string& file,
                     const std::string& contents) {
  return write_file(file, contents).map([&] {
    if (is_standard_output(file)) return Exit::ok;
    fmt::print("{}\n", arguments.client.wants_json() ? api::text_of({{"file", file}})
                                                     : fmt::format("{} is in {}.", what, file));
    return Exit::ok;
  });
}

Result<Exit> write_show(const Arguments& arguments, const patch_files::Backup& backup) {
  return extract_show(backup, std::filesystem::absolute(arguments.show_file).parent_path())
      .and_then([&](const patch_files::ExtractedShow& show) {
        for (const std::string& wav : show.missing_wavs)
          fmt::print(stderr, "Warning: the show needs {}, from its own folder.\n", wav);
        return tell_of(arguments, "The show", arguments.show_file, show.text);
      });
}

Result<Exit> back_up(Arguments& arguments) {
  constexpr std::size_t kMostNamed = 10;
  const auto bytes = arguments.client.fetch(fmt::format("/api/v1/backup?unconfirmed={}", arguments.unconfirmed));
  if (!bytes) return arguments.client.give_up(bytes.error());
  return patch_files::read_backup(*bytes).and_then([&](const patch_files::Backup& backup) {
    const std::size_t named = std::min(backup.unheard.size(), kMostNamed);
    if (named > 0) {
      fmt::print(stderr, "Warning: the backup may lack what these hold, as they have not been heard: {}{}.\n",
                 fmt::join(std::span(backup.unheard).first(named), ", "),
                 named < backup.unheard.size() ? fmt::format(" and {} more", backup.unheard.size() - named) : "");
    }
    return tell_of(arguments, "The backup", arguments.file, *bytes);
  });
}

/// The `order` of the last entry in the log that is known to be older than `began`, or zero. It waits for a leader.
Result<std::uint64_t> last_order_before(ControllerClient& client, std::chrono::steady_clock::time_point began) {
  constexpr std::uint64_t kMostRead = 1000;
  const auto time_in = [](const Json& it) {
    const Json time = it.value("time", Json());
    return time.is_string() ? api::parse_time(time.get<std::string>()) : std::nullopt;
  };
  const Result<Json> log = client.get("/api/v1/log?limit=1").and_then([&](const Json& head) {
    const std::uint64_t last = head.value("last", std::uint64_t{0});
    return client.get(fmt::format("/api/v1/log?after={}&limit={}", last - std::min(last, kMostRead), kMostRead));
  });
  if (!log) return tl::unexpected(log.error());
  // A leader that has just started learns the time from the devices.
  std::optional<ShowTime> now;
  for (int tries = 0; !now && tries < 40; ++tries) {
    if (tries > 0) std::this_thread::sleep_for(50ms);
    const Result<Json> status = client.get("/api/v1/status");
    if (!status) return tl::unexpected(status.error());
    now = time_in(*status);
  }
  const Duration age = std::chrono::steady_clock::now() - began;
  std::uint64_t order = 0;
  for (const Json& entry : log->value("entries", Json::array())) {
    const std::optional<ShowTime> time = time_in(entry);
    if (!time) continue;
    if (!now || *time + age >= *now) break;
    order = entry.value("order", order);
  }
  return order;
}

Result<Exit> restore(Arguments& arguments) {
  // A large file takes a while to read and to send, and a mute that is given meanwhile must stay.
  const auto began = std::chrono::steady_clock::now();
  const bool acts = arguments.show_file.empty() && !arguments.only_preview;
  const std::optional<std::uint64_t> at_once = acts ? arguments.client.last_order() : 0;
  std::string bytes;
  return read_with(arguments.file, patch_files::kMostBackupBytes, bytes, patch_files::read_backup)
      .and_then([&](const patch_files::Backup& backup) {
        if (!arguments.show_file.empty()) return write_show(arguments, backup);
        const Result<std::uint64_t> order = at_once ? *at_once : last_order_before(arguments.client, began);
        if (!order) return arguments.client.give_up(order.error());
        return send(arguments, "/api/v1/restore", bytes, {{"asked_after", *order}});
      });
}

Result<Exit> import_sheet(Arguments& arguments) {
  std::string bytes;
  return read_with(arguments.file, patch_files::kMostSheetBytes, bytes, patch_files::read_sheet)
      .and_then([&](const patch_files::Sheet&) {
        return send(arguments, "/api/v1/sheet", bytes, {{"replace", arguments.replaces}});
      });
}

std::shared_ptr<Arguments> declare_sending(CLI::App& options, const char* file) {
  auto arguments = std::make_shared<Arguments>();
  options.add_option("FILE", arguments->file, file)->required();
  options.add_flag("--preview", arguments->only_preview, "Only list what it would change");
  options.add_flag("-y,--yes", arguments->is_agreed, "Do not ask first, even at a terminal");
  arguments->client.declare_change_of_show(options);
  return arguments;
}

}  // namespace

void print_differences(const Json& differences) {
  std::vector<Row> rows;
  for (const Json& each : differences)
    rows.push_back({text(each["change"]), text(each["kind"]), text(each["name"]), text(each["detail"])});
  print_table({"CHANGE", "WHAT", "NAME", "DETAIL"}, "<<<<", rows);
}

Action declare_backup(CLI::App& options) {
  auto arguments = std::make_shared<Arguments>();
  options.add_option("FILE", arguments->file, "The file to write")->required();
  // This gives a backup that would be refused; there is nothing to measure. Off, because restoring that backup may undo
  // changes which only an absent device holds. Use it while devices are off, if the store is known to be current. See
  // journal/bugs/bug-unheard-controller-lists-an-old-show.md.
  options.add_flag("--unconfirmed", arguments->unconfirmed,
                   "Even if boxes that are away may hold more than the store has");
  arguments->client.declare(options);
  return [arguments] { return back_up(*arguments); };
}

Action declare_restore(CLI::App& options) {
  auto arguments = declare_sending(options, "One that `corvane backup` wrote");
  options
      .add_option("--extract-show", arguments->show_file, "Only write its show file, to start a blank controller from")
      ->type_name("FILE")
      ->excludes("--preview");
  return [arguments] { return restore(*arguments); };
}

Action declare_import(CLI::App& options) {
  auto arguments = declare_sending(
      options, "A CSV file with the columns receiver, output, stream and channel; and if wanted, label and delay");
  options.add_flag("--replace", arguments->replaces, "Silence the outputs that have no row");
  return [arguments] { return import_sheet(*arguments); };
}

}  // namespace corvane::cli
