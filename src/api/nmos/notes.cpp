#include "api/nmos/notes.hpp"

#include <boost/algorithm/hex.hpp>

#include "control/codec.hpp"

namespace corvane::api::nmos {
namespace {

std::string hex_of(const control::Source& source) {
  std::string text;
  boost::algorithm::hex(control::encode(source), std::back_inserter(text));
  return text;
}

control::Source source_in(const Json& text) {
  Blob bytes;
  boost::algorithm::unhex(text.get<std::string>(), std::back_inserter(bytes));
  const auto source = control::decode<control::Source>(bytes);
  if (!source) throw std::invalid_argument("not a stream");
  return *source;
}

Json fields_of(const media::Route& route, const std::string& name = "", const std::string& backup = "") {
  Json fields{{"source", hex_of({name, route.stream})},
              {"first_channel", route.first_channel},
              {"channels", route.channels},
              {"output", route.output}};
  if (route.backup)
    fields.update(
        {{"backup", hex_of({backup, route.backup->stream})}, {"backup_channel", route.backup->first_channel}});
  return fields;
}

control::ListedRoute route_in(const Json& fields) {
  const control::Source source = source_in(fields.at("source"));
  control::ListedRoute listed{{source.stream, fields.at("first_channel"), fields.at("channels"), fields.at("output")},
                              source.name};
  if (!fields.contains("backup")) return listed;
  const control::Source backup = source_in(fields.at("backup"));
  listed.backup = backup.name;
  listed.route.backup = media::Backup{backup.stream, fields.at("backup_channel")};
  return listed;
}

}  // namespace

bool is_same_part(const control::Feed& feed, const control::Feed& part) {
  return feed.outputs.first == part.outputs.first && feed.outputs.count <= part.outputs.count &&
         feed.stream == part.stream && feed.first_channel == part.first_channel;
}

bool Cut::has_left(const media::Route& route) const {
  return is_same_part(control::feed_of(route), left) && route.channels == left.outputs.count;
}

std::optional<std::string> stored_text(const Notes& notes) {
  if (notes.staged.is_null() && notes.active.is_null() && !notes.disabled && !notes.cut && !notes.failure &&
      notes.channels == 0 && notes.tags.empty())
    return std::nullopt;
  Json fields{{"staged", notes.staged},
              {"active", notes.active},
              {"has_staged_since", notes.has_staged_since},
              {"channels", notes.channels},
              {"tags", notes.tags}};
  if (!notes.staged.is_null()) {
    for (Json& value : fields["staged"]["activation"]) value = nullptr;
  }
  if (notes.stream) fields["stream"] = hex_of({"", *notes.stream});
  if (notes.disabled) {
    fields["disabled"] = fields_of(*notes.disabled);
    for (const control::ListedRoute& part : notes.disabled_parts)
      fields["parts"].push_back(fields_of(part.route, part.stream, part.backup));
  }
  if (const auto& cut = notes.cut)
    fields["cut"] = {cut->left.outputs.first, cut->left.outputs.count, cut->left.stream, cut->left.first_channel,
                     cut->channels};
  if (notes.failure) fields["failure"] = {{"at", notes.failure->at.ns}, {"reason", notes.failure->reason}};
  return text_of(fields);
}

Notes read_notes(const std::string& text) try {
  const Json fields = Json::parse(text);
  Notes notes{.has_staged_since = fields.at("has_staged_since"), .channels = fields.at("channels")};
  notes.staged = fields.at("staged");
  notes.active = fields.at("active");
  notes.tags = fields.value("tags", notes.tags);
  if (fields.contains("stream")) notes.stream = source_in(fields["stream"]).stream;
  if (fields.contains("disabled")) notes.disabled = route_in(fields["disabled"]).route;
  for (const Json& part : fields.value("parts", Json())) notes.disabled_parts.push_back(route_in(part));
  if (const Json cut = fields.value("cut", Json()); !cut.is_null())
    notes.cut = Cut{{{cut.at(0), cut.at(1)}, cut.at(2), cut.at(3)}, cut.at(4)};
  if (const Json failure = fields.value("failure", Json()); !failure.is_null())
    notes.failure = Failure{ShowTime{failure.at("at").get<std::int64_t>()}, failure.at("reason")};
  return notes;
} catch (const std::exception&) {
  return {};
}

}  // namespace corvane::api::nmos
