#include "nodes/sending.hpp"

namespace corvane::nodes {

bool SendBatch::send(const Sending& sending, const media::SenderInfo& info, media::PacketNumber packet,
                     const media::Renumbering& renumbering, media::Meter* meter) {
  const media::Sender& sender = sending.sender;
  if (!captured_.empty() && senders_[captured_.size() - 1] != &sending &&
      senders_[0]->sender.tag_keys() != sender.tag_keys())
    pass_on();
  const MutableBytes buffer = buffers_[captured_.size()];
  const media::Packetiser::Blank blank = sender.packetiser().begin(packet, buffer, renumbering, info);
  if (sending.feed && !sending.feed->read(lane_, sender.packetiser().cadence().stamp(packet), blank.content))
    return false;
  // The converters record the capture of a feed too.
  if (!platform_.converters().capture(sender.stream(), packet, sending.feed ? MutableBytes{} : blank.content))
    return false;
  if (meter != nullptr) [[unlikely]]
    meter->measure_input(blank.content);
  senders_[captured_.size()] = &sending;
  used_[captured_.size()] = static_cast<std::uint16_t>(blank.packet.size());
  are_of_periods_[captured_.size()] = is_in_period_;
  captured_.push_back({buffer.first(blank.packet.size()), sender.packetiser().cadence().stamp(packet)});
  if (captured_.size() == media::kTagBatch || sender.tag_keys().count == 0) pass_on();
  return true;
}

void SendBatch::pass_on() {
  if (const media::TagKeys& keys = senders_[0]->sender.tag_keys(); keys.count > 0)
    media::write_tags(keys, {captured_.data(), captured_.size()});
  for (std::size_t each = 0; each < captured_.size(); ++each) {
    const Sending& sending = *senders_[each];
    const bool has_neighbour = std::exchange(last_passed_, &sending) == &sending ||
                               (each + 1 < captured_.size() && senders_[each + 1] == &sending);
    const bool is_of_a_burst = sending.goes_in_bursts() || (are_of_periods_[each] && has_neighbour);
    for (const Leg leg : kLegs) {
      const wire::Endpoint group = sending.sender.stream().flows[leg].group;
      const wire::Datagram datagram{
          {.port = sending.port.value_or(group.port)}, group, sending.dscp, captured_[each].bytes};
      is_of_a_burst ? platform_.send_in_burst(leg, datagram) : platform_.send(leg, datagram);
    }
  }
  captured_.clear();
}

void SendBatch::flush() {
  if (waiting_.empty() && captured_.empty()) return;
  if (!captured_.empty()) pass_on();
  platform_.flush();
  last_passed_ = nullptr;
  for (const auto& [progress, next] : waiting_) {
    if (progress != nullptr) progress->raise_to(next);
  }
  waiting_.clear();
}

void SendBatch::forecast(Forecast& forecast) {
  forecast.will_read(this, &waiting_);
  for (std::size_t each = 0; each < buffers_.size(); ++each)
    forecast.will_read(buffers_[each].data(), std::size_t{std::exchange(used_[each], 0)});
}

}  // namespace corvane::nodes
