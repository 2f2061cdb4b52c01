// Checks rows and operations that come from a disk or from the network.
#include "control/validate.hpp"

#include <algorithm>

#include "control/codec.hpp"
#include "control/table/settings.hpp"
#include "control/table/table.hpp"
#include "media/packetiser.hpp"

namespace corvane::control {
namespace {

/// Lite proto3 classes keep their unknown fields in a protected member, and have no accessor for them.
struct Fields : google::protobuf::MessageLite {
  static bool are_known(const MessageLite& message) {
    return !(message.*&Fields::_internal_metadata_).have_unknown_fields();
  }
};

/// To ignore a later build's field could play the wrong sound.
bool are_known(const auto&... messages) { return (Fields::are_known(messages) && ...); }

bool is_sample(std::int64_t sample) { return makes_sense(media::SampleTime{sample}); }

bool has_sound_settings(const proto::Output& output) {
  for (int each = 0; each < output.settings_size(); ++each) {
    if (each >= int{kKeptSettings} || !check_setting(static_cast<Setting>(each), output.settings(each))) return false;
  }
  return true;
}

bool has_sound_settings(const proto::Edit& edit) {
  return edit.setting() < kSettingWords.size() && check_setting(static_cast<Setting>(edit.setting()), edit.value()) &&
         are_known(edit.tone()) && (!edit.has_tone() || check_tone(tone_of(edit)));
}

bool is_sound(const proto::OutputPage& page) {
  return are_known(page) && std::ranges::all_of(page.outputs(), [](const proto::Output& output) {
           return are_known(output) && has_sound_settings(output) && output.delay() <= media::kMaxDelaySamples &&
                  output.channel() < media::kMaxChannels;
         });
}

bool is_sound(const google::protobuf::RepeatedPtrField<proto::Edit>& edits) {
  return std::ranges::all_of(edits, [](const proto::Edit& edit) {
    return are_known(edit, edit.route()) && has_sound_settings(edit) && proto::Edit::Verb_IsValid(edit.verb());
  });
}

bool is_sound(const google::protobuf::RepeatedPtrField<proto::Route>& routes) {
  return std::ranges::all_of(routes, Fields::are_known);
}

bool is_sound(const google::protobuf::RepeatedPtrField<proto::Op::Save>& scenes) {
  return std::ranges::all_of(scenes,
                             [](const auto& scene) { return are_known(scene) && is_sound(scene.routes().routes()); });
}

bool is_sound(const proto::ShowPart& show) {
  return are_known(show) && is_sound(show.routes()) && show.outputs() <= kAllOutputs.count &&
         show.delay() <= media::kMaxDelaySamples;
}

bool is_result(int result, std::uint32_t refusal) {
  return proto::Receipt::Result_IsValid(result) && refusal <= 0xff && makes_sense(static_cast<Refusal>(refusal));
}

}  // namespace

bool is_valid(const proto::Row& row) {
  if (row.has_source()) {
    const mapped::Stream& stream = row.source().stream();
    const std::optional<Source> source = from_mapped<Source>(row.source());
    return source && stream_key(source->stream) == row.id() &&
           are_known(row, stream, stream.format().audio(), stream.format().video(), stream.dialect());
  }
  const proto::Receipt& receipt = row.receipt();
  return row.kind_case() != proto::Row::KIND_NOT_SET && are_known(row, row.cue(), row.share()) &&
         is_sound(row.outputs()) && is_sound(row.outgoing()) && is_sound(row.show()) &&
         is_sound(row.share().routes()) && is_sound(row.cue().edits()) &&
         (!row.has_cue() || row.cue().request() == row.id()) && is_sample(row.cue().at()) && is_sample(receipt.at()) &&
         is_sample(receipt.from()) && is_result(receipt.result(), receipt.refusal());
}

bool is_valid(const proto::Op& op) {
  return op.kind_case() != proto::Op::KIND_NOT_SET && (op.request() != 0 || op.has_show()) &&
         are_known(op, op.patch(), op.save(), op.withdraw()) && is_sound(op.patch().edits()) &&
         is_sound(op.save().routes().routes()) && is_sound(op.show()) && is_sample(op.at()) &&
         is_sample(op.accepted()) && is_sound(op.patch().scenes()) && is_sample(op.withdraw().at()) &&
         is_result(op.end().result(), op.end().refusal()) &&
         (!op.has_end() || op.end().result() != proto::Receipt::PENDING);
}

}  // namespace corvane::control
