#include "patch_files/backup_file.hpp"

#include <xxhash.h>

#include <nlohmann/json.hpp>

#include "media/description.hpp"
#include "show/file/node_keys.hpp"
#include "wire/address_text.hpp"

namespace corvane::patch_files {
namespace {

using control::Edit;
using control::Verb;
using Json = nlohmann::json;

constexpr std::string_view kFirstWords = R"({"corvane_backup":)";
constexpr std::size_t kMostOutputsInAll = 1'000'000;

/// Mail and Windows may change the ends of lines.
std::string checksum_of(std::string text) {
  std::erase(text, '\r');
  text.erase(text.find_last_not_of(" \n") + 1);
  return fmt::format("{:016x}", XXH3_64bits(text.data(), text.size()));
}

/// JSON's text is UTF-8, so a name in any other encoding is a list of its bytes.
Json json_of(const std::string& name) {
  const bool is_utf8 = Json::parse(Json(name).dump(-1, ' ', false, Json::error_handler_t::replace)) == name;
  return is_utf8 ? Json(name) : Json(std::vector<std::uint8_t>(name.begin(), name.end()));
}

Json json_of(const AsWritten& written) {
  Json wavs = Json::object();
  for (const auto& [stream, name] : written.wavs) wavs[stream] = json_of(name);
  Json object{{"output_labels", written.output_labels}, {"channel_labels", written.channel_labels}, {"wavs", wavs}};
  if (!written.nodes_were.empty()) object["nodes_were"] = written.nodes_were;
  if (!written.streams_were.empty()) object["streams_were"] = written.streams_were;
  if (!written.crews_outputs.empty()) object["crews_outputs"] = written.crews_outputs;
  if (!written.crews_channels.empty()) object["crews_channels"] = written.crews_channels;
  if (written.may_name_delays) object["may_name_delays"] = true;
  return object;
}

/// A route is a list and not an object, since a large show's scenes have hundreds of thousands.
Json json_of(const std::vector<Edit>& routes) {
  Json lists = Json::array();
  for (const Edit& it : routes) {
    Json& list =
        lists.emplace_back(Json::array({it.verb == Verb::add ? "add" : "backup", it.receiver, it.output + 1,
                                        it.channels.value(), it.foreign ? json_of(it.stream) : Json(it.stream),
                                        it.first_channel + 1, it.delay_samples ? Json(*it.delay_samples) : Json()}));
    if (it.foreign) list.push_back(wire::write_sdp(media::describe_foreign(it.stream, *it.foreign)));
  }
  return lists;
}

Json json_of(const control::ListedOutput& output) {
  Json object = Json::object();
  if (output.delay_samples != 0) object["delay"] = output.delay_samples;
  for (std::size_t each = 0; each < control::kKeptSettings; ++each) {
    if (output.settings.values[each] != 0) object[control::kSettingWords[each]] = output.settings.values[each];
  }
  return object;
}

Json json_of(const FeedSenders& senders) {
  Json object = Json::object();
  for (const auto& [stream, addresses] : senders) object[stream] = {dotted(addresses.red), dotted(addresses.blue)};
  return object;
}

Json named_delays_of(const Snapshot& tables) {
  Json object = Json::object();
  for (const auto& [receiver, outputs] : tables.outputs) {
    for (std::size_t output = 0; output < outputs.size(); ++output) {
      if (outputs[output].has_named_delay) object[receiver].push_back(output + 1);
    }
  }
  return object;
}

// The readers throw Error, or the library's exceptions.

template <class Number>
Number number_in(const Json& value, int least, int most) {
  if (!value.is_number_integer() || value < least || value > most) throw Error{"a number is out of range"};
  return value.get<Number>();
}

std::string name_in(const Json& value) {
  if (!value.is_array()) return value;
  std::string name;
  for (const Json& byte : value) name += static_cast<char>(number_in<std::uint8_t>(byte, 0, UINT8_MAX));
  return name;
}

AsWritten as_written_in(const Json& object) {
  AsWritten written{object.at("output_labels"), object.at("channel_labels")};
  for (const auto& [stream, name] : object.at("wavs").get_ref<const Json::object_t&>())
    written.wavs[stream] = name_in(name);
  written.nodes_were = object.value("nodes_were", written.nodes_were);
  written.streams_were = object.value("streams_were", written.streams_were);
  written.crews_outputs = object.value("crews_outputs", CrewsLabels{});
  written.crews_channels = object.value("crews_channels", CrewsLabels{});
  written.may_name_delays = object.value("may_name_delays", false);
  return written;
}

std::vector<Edit> routes_in(const Json& lists, const Snapshot& tables) {
  std::vector<Edit> routes;
  std::map<std::pair<std::string, Verb>, int> next_output;
  for (const Json& list : lists.get_ref<const Json::array_t&>()) {
    if (list.at(0) != "add" && list.at(0) != "backup") throw Error{"a route is of an unknown kind"};
    Edit& route = routes.emplace_back(Edit{list.at(0) == "add" ? Verb::add : Verb::backup, list.at(1)});
    if (!tables.outputs.contains(route.receiver)) throw Error{"a route has an unknown receiver"};
    const auto outputs = static_cast<int>(tables.outputs.at(route.receiver).size());
    int& next = next_output[{route.receiver, route.verb}];
    route.output = number_in<media::OutputId>(list.at(2), next + 1, outputs) - 1;
    route.channels = number_in<std::uint16_t>(list.at(3), 1, outputs - route.output);
    next = route.output + *route.channels;
    route.stream = name_in(list.at(4));
    route.first_channel = number_in<std::uint16_t>(list.at(5), 1, UINT16_MAX) - 1;
    if (!list.at(6).is_null()) route.delay_samples = number_in<std::int32_t>(list.at(6), 0, media::kMaxDelaySamples);
    if (list.size() == 7) continue;
    const Result<wire::Sdp> sdp = wire::parse_sdp(list.at(7).get<std::string>());
    if (!sdp) throw Error{sdp.error()};
    route.foreign = media::foreign_stream(*sdp);
  }
  return routes;
}

control::ListedOutput output_in(const Json& object) {
  control::ListedOutput output;
  for (const auto& [key, value] : object.get_ref<const Json::object_t&>()) {
    const std::size_t setting = std::ranges::find(control::kSettingWords, key) - control::kSettingWords.begin();
    if (key == "delay") {
      output.delay_samples = number_in<std::int32_t>(value, 0, media::kMaxDelaySamples);
    } else if (setting < control::kKeptSettings) {
      output.settings.values[setting] = number_in<std::int16_t>(value, INT16_MIN, INT16_MAX);
    } else {
      throw Error{"an output has an unknown setting"};
    }
  }
  return output;
}

FeedSenders senders_in(const Json& object) {
  FeedSenders senders;
  for (const auto& [stream, addresses] : object.get_ref<const Json::object_t&>()) {
    for (const Leg leg : kLegs) {
      const auto address = wire::parse_ipv4(addresses.at(leg == Leg::red ? 0 : 1).get<std::string>());
      if (!address) throw Error{"a feed's sender has no address"};
      senders[stream][leg] = *address;
    }
  }
  return senders;
}

void read_named_delays(const Json& object, Snapshot& tables) {
  for (const auto& [receiver, numbers] : object.get_ref<const Json::object_t&>()) {
    if (!tables.outputs.contains(receiver)) throw Error{"a delay has an unknown receiver"};
    std::vector<control::ListedOutput>& outputs = tables.outputs.at(receiver);
    for (const Json& number : numbers)
      outputs[number_in<std::size_t>(number, 1, static_cast<int>(outputs.size())) - 1].has_named_delay = true;
  }
}

Backup backup_in(const Json& file) {
  Backup backup{.made = file.at("made"),
                .show = file.at("show"),
                .unheard = file.at("unheard"),
                .senders = senders_in(file.value("senders", Json::object())),
                .knows_named_delays = file.contains("named_delays"),
                .checksum = file.at("checksum")};
  if (file.contains("as_written")) backup.as_written = as_written_in(file.at("as_written"));
  Snapshot& tables = backup.tables;
  std::size_t in_all = 0;
  for (const auto& [receiver, outputs] : file.at("outputs").get_ref<const Json::object_t&>()) {
    in_all += outputs.size();
    if (outputs.empty() || outputs.size() > show::file::kMostOutputs || in_all > kMostOutputsInAll)
      throw Error{"a number of outputs is out of range"};
    for (const Json& output : outputs) tables.outputs[receiver].push_back(output_in(output));
  }
  if (backup.knows_named_delays) read_named_delays(file.at("named_delays"), tables);
  tables.routes = routes_in(file.at("routes"), tables);
  for (const Json& scene : file.at("scenes"))
    tables.scenes.push_back({name_in(scene.at("name")), scene.at("receivers"), routes_in(scene.at("routes"), tables)});
  return backup;
}

}  // namespace

std::string write_backup(const Backup& backup) {
  Json outputs = Json::object();
  for (const auto& [receiver, its] : backup.tables.outputs) {
    for (const control::ListedOutput& output : its) outputs[receiver].push_back(json_of(output));
  }
  const auto text_of = [](const Json& value) { return value.dump(-1, ' ', false, Json::error_handler_t::replace); };
  std::vector<std::string> scenes;
  scenes.reserve(backup.tables.scenes.size());
  for (const control::SaveScene& scene : backup.tables.scenes)
    scenes.push_back(text_of(
        {{"name", json_of(scene.name)}, {"receivers", scene.receivers}, {"routes", json_of(scene.routes.value())}}));
  std::string written = fmt::format("\"senders\":{},\n", text_of(json_of(backup.senders)));
  if (backup.as_written) written += fmt::format("\"as_written\":{},\n", text_of(json_of(*backup.as_written)));
  if (backup.knows_named_delays)
    written += fmt::format("\"named_delays\":{},\n", text_of(named_delays_of(backup.tables)));
  const std::string rest = fmt::format(
      "\"made\":{},\n\"unheard\":{},\n\"show\":{},\n{}\"outputs\":{},\n\"routes\":{},\n\"scenes\":[\n{}]}}\n",
      text_of(backup.made), text_of(backup.unheard), text_of(backup.show), written, text_of(outputs),
      text_of(json_of(backup.tables.routes)), fmt::join(scenes, ",\n"));
  return fmt::format("{}{},\"checksum\":\"{}\",\n{}", kFirstWords, kBackupFormat, checksum_of(rest), rest);
}

Result<Backup> read_backup(std::string_view bytes) {
  if (bytes.size() > kMostBackupBytes) return fail("a backup holds {} MiB at most", kMostBackupBytes >> 20);
  if (bytes.starts_with("\xef\xbb\xbf")) bytes.remove_prefix(3);
  if (!bytes.starts_with(kFirstWords))
    return fail("this is not a file of `corvane backup`, or it is damaged. A show file is for `corvane show apply`");
  constexpr std::size_t kLongestFirstLine = 200;
  const std::string_view first_line = bytes.substr(0, std::min(bytes.find('\n'), kLongestFirstLine));
  Json head = Json::parse(std::string(first_line) + "\"\":0}", nullptr, false);
  if (!head.is_object()) head = Json::object();
  if (const Json& format = head["corvane_backup"]; format.is_number_unsigned() && format != kBackupFormat)
    return fail("this backup is in format {}, and this build reads format {}; upgrade corvane", format.dump(),
                kBackupFormat);
  if (head["corvane_backup"] != kBackupFormat ||
      head["checksum"] != checksum_of(std::string(bytes.substr(std::min(first_line.size() + 1, bytes.size())))))
    return fail("this backup has been cut short, damaged or edited; use another copy");
  try {
    return backup_in(Json::parse(bytes));
  } catch (const Error& error) {
    return fail("this backup makes no sense: {}", error.message);
  } catch (const Json::exception&) {
    return fail("this backup makes no sense: a part is missing, or is of the wrong kind");
  }
}

}  // namespace corvane::patch_files
