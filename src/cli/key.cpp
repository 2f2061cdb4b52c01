#include "cli/key.hpp"

#include <fmt/format.h>

#include <map>
#include <memory>

#include "cli/controller_client.hpp"
#include "deploy/services.hpp"
#include "os/key_file.hpp"

namespace corvane::cli {
namespace {

namespace fs = std::filesystem;
using control::Keyring;

constexpr char kHowToInstall[] = "# Install this as /etc/corvane/device.toml, or grandmaster.toml, with mode 600.\n";

Result<Keyring> read_show_keys(const fs::path& file) {
  Result<Keyring> ring = os::read_key_file(file);
  if (ring && !ring->box.empty()) return fail("{} holds the keys of {}; give the show's", file.string(), ring->box);
  return ring;
}

std::shared_ptr<fs::path> declare_file(CLI::App& options) {
  auto file = std::make_shared<fs::path>();
  options.add_option("FILE", *file, "The show's key file")->required();
  return file;
}

Result<Exit> save(const fs::path& file, const Keyring& ring, const std::string& message) {
  return os::write_key_file(file, ring).map([&] {
    fmt::print("{}\n", message);
    return Exit::ok;
  });
}

Action declare_new(CLI::App& options) {
  return [file = declare_file(options)]() -> Result<Exit> {
    if (std::error_code unknown; fs::exists(*file, unknown)) {
      return fail("{0} exists already; to change its key, use `corvane key change {0}`", file->string());
    }
    return save(*file, deploy::new_show_keys(),
                fmt::format("Made {}. Give it to the controllers, and `corvane key box` to the rest.", file->string()));
  };
}

Action declare_change(CLI::App& options) {
  return [file = declare_file(options)] {
    return read_show_keys(*file).and_then([&](Keyring ring) {
      ring.generations.push_back(control::KeyGeneration::of_show(ring.newest().number + 1, os::random_key()));
      return save(*file, ring,
                  fmt::format("Added generation {} to {}. Once every controller has this file, they hand it out.\n"
                              "`corvane key status` says how far that has come.",
                              ring.newest().number, file->string()));
    });
  };
}

Action declare_retire(CLI::App& options) {
  auto forget = std::make_shared<bool>();
  // This shuts out whoever holds an old key; there is nothing to measure. Off, because a box that was away, or that
  // loses its disk, then needs a new key file. Use it when the show's key file has leaked. See journal/keys.md and
  // journal/bugs/bug-S8-retired-key-freezes-the-show.md.
  options.add_flag("--forget", *forget, "Delete them, so that a box with only an old key needs a new key file");
  return [file = declare_file(options), forget] {
    return read_show_keys(*file).and_then([&](Keyring ring) {
      for (control::KeyGeneration& each : ring.generations) each.retired = each.number != ring.newest().number;
      if (*forget) ring.generations = {ring.newest()};
      return save(*file, ring,
                  fmt::format("{} the generations before {}. Give every controller {}.",
                              *forget ? "Deleted" : "Retired", ring.newest().number, file->string()));
    });
  };
}

Action declare_box_keys(CLI::App& options) {
  const auto file = declare_file(options);
  auto names = std::make_shared<std::vector<std::string>>();
  auto folder = std::make_shared<fs::path>(".");
  options.add_option("NAME", *names, "The name on each box")->required();
  options.add_option("--out", *folder, "Where to write NAME.key")->type_name("DIR")->check(CLI::ExistingDirectory);
  auto settings = std::make_shared<std::map<std::string, std::string>>();
  auto* red = options.add_option("--red", (*settings)["red"],
                                 "Write NAME.toml, a service's whole configuration, with this interface");
  red->needs(options.add_option("--blue", (*settings)["blue"], "And this one")->needs(red));
  options.add_option("--card", (*settings)["card"], "And this sound card")->needs(red);
  return [=]() -> Result<Exit> {
    Result<Keyring> ring = read_show_keys(*file);
    if (!ring) return tl::unexpected(ring.error());
    for (const std::string& name : *names) {
      if (name.empty() || name.find_first_of(" \t\r\n#/") != std::string::npos) {
        return fail("\"{}\" cannot be the name of a box", name);
      }
      const fs::path out = *folder / (name + (*red ? ".toml" : ".key"));
      if (std::error_code absent; fs::equivalent(out, *file, absent)) {
        return fail("{} would overwrite the show's keys; choose another folder with --out", out.string());
      }
      const std::string keys = deploy::keys_for_box(*ring, name);
      const Result<> saved =
          os::write_secret_file(out, *red ? kHowToInstall + deploy::configuration(name, *settings, keys) : keys);
      if (!saved) return tl::unexpected(saved.error());
      fmt::print("Made {}\n", out.string());
    }
    return Exit::ok;
  };
}

Action declare_tls(CLI::App& options) {
  auto hosts = std::make_shared<std::vector<std::string>>();
  auto folder = std::make_shared<fs::path>(".");
  options.add_option("HOST", *hosts, "Each name and address by which the machine is reached")->required();
  options.add_option("--out", *folder, "Where the files are kept")->type_name("DIR")->check(CLI::ExistingDirectory);
  return [=]() -> Result<Exit> {
    for (const std::string& host : *hosts) {
      if (const Result<> plain = deploy::check_name(host); !plain) return tl::unexpected(plain.error());
    }
    const std::string stem = *folder / deploy::kMachine;
    const std::string signer = *folder / deploy::kAuthority;
    const Result<deploy::KeyPair> authority = deploy::keep_authority(*folder);
    if (!authority) return tl::unexpected(authority.error());
    const deploy::KeyPair earlier = deploy::read_key_pair(stem);
    const deploy::KeyPair pair = deploy::certify(*authority, *hosts, earlier);
    const bool is_new = pair.key != earlier.key;
    if (std::error_code unknown; is_new && fs::exists(stem + ".key", unknown)) {
      return fail(
          "{0}.key is for other names or another authority, and may be in use. To replace it, delete it first. For "
          "another machine, copy {1}.crt and {1}.key to an empty folder, and give that as --out",
          stem, signer);
    }
    return (is_new ? deploy::write_key_pair(stem, pair) : Result<>()).map([&] {
      fmt::print("{0} {1}.crt and {1}.key, for --tls-cert and --tls-key. Clients are to trust {2}.crt.\n",
                 is_new ? "Made" : "Kept", stem, signer);
      return Exit::ok;
    });
  };
}

void print_status(const Json& keys) {
  const int newest = keys["newest"];
  const int in_use = keys["in_use"];
  const int oldest = keys["oldest_accepted"];
  if (newest == 0) return fmt::print("This plant has no keys: anyone on its networks can patch it, or set its time.\n");
  fmt::print("Generation {} is in use.\n", in_use);
  if (newest > in_use) fmt::print("Generation {} waits until every controller's key file has it.\n", newest);
  if (oldest < in_use) fmt::print("Generation {} is still accepted, until every node has the new one.\n", oldest);
  const std::vector<std::string> waiting = keys["waiting_for"];
  fmt::print("{}{}.\n", waiting.empty() ? "Every node is up to date" : "Waiting for ", fmt::join(waiting, ", "));
  if (oldest < in_use && !waiting.empty())
    fmt::print("If those are off for good, or are other makers' switches, run `corvane key retire FILE`.\n");
  if (keys["trouble"].is_string()) fmt::print("{}\n", keys["trouble"].get<std::string>());
}

Action declare_status(CLI::App& options) {
  auto client = std::make_shared<ControllerClient>();
  client->declare(options);
  return [client] { return client->list("/api/v1/keys", print_status); };
}

}  // namespace

Action declare_key(CLI::App& options) {
  return declare_commands(options,
                          {{"new", "Make a show's key file", declare_new},
                           {"box", "Make the key file of a device or a grandmaster", declare_box_keys},
                           {"tls", "Make the certificate of a controller's machine", declare_tls},
                           {"change", "Add a new generation, which running controllers hand out", declare_change},
                           {"retire", "Stop accepting the old keys, without waiting for absent nodes", declare_retire},
                           {"status", "Show how far a change of keys has come", declare_status}});
}

}  // namespace corvane::cli
