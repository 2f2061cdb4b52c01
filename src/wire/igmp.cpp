#include "wire/igmp.hpp"

#include <utility>

#include "base/assert.hpp"
#include "wire/checksum.hpp"

namespace corvane::wire {
namespace {

enum Type : std::uint8_t { kQuery = 0x11, kReportV1 = 0x12, kReportV2 = 0x16, kLeaveV2 = 0x17, kReport = 0x22 };
enum RecordType : std::uint8_t { kIsInclude = 1, kIsExclude, kToInclude, kToExclude, kAllow, kBlock };

constexpr std::size_t kShortestMessage = 8;
constexpr std::size_t kQueryHeaderSize = 12;
constexpr std::size_t kRecordHeaderSize = 8;
constexpr std::size_t kExtensionSize = 8;
constexpr std::uint8_t kExtendedFlag = 0x80;
constexpr std::uint32_t kChallengeHeader = 0xfffe'0004;  // an experimental type, and a length of four

Ipv4 address_at(const std::uint8_t* at) { return {load_be<std::uint32_t>(at)}; }
std::size_t count_at(const std::uint8_t* at) { return load_be<std::uint16_t>(at); }
std::size_t record_size(const std::uint8_t* record) {
  return kRecordHeaderSize + 4 * (count_at(record + 2) + record[1]);
}

/// Where a version 3 report's records end, unless they overrun it.
std::optional<std::size_t> end_of_records(Bytes report) {
  std::size_t at = kShortestMessage;
  for (std::size_t left = count_at(&report[6]); left != 0; --left) {
    if (at + kRecordHeaderSize > report.size() || !address_at(&report[at + 4]).is_multicast()) return {};
    at += record_size(&report[at]);
  }
  return at <= report.size() ? std::optional(at) : std::nullopt;
}

std::optional<Challenge> read_challenge(std::uint8_t flags, Bytes extension) {
  if ((flags & kExtendedFlag) == 0 || extension.size() < kExtensionSize) return {};
  if (load_be<std::uint32_t>(&extension[0]) != kChallengeHeader) return {};
  return load_be<Challenge>(&extension[4]);
}

/// Appends the extension to the `size` bytes of a message, and sets its checksum.
Bytes seal(std::uint8_t* message, std::size_t size, Challenge challenge) {
  store_be(message + size, kChallengeHeader);
  store_be(message + size + 4, challenge);
  const Bytes whole{message, size + kExtensionSize};
  store_be<std::uint16_t>(message + 2, 0);
  store_be(message + 2, internet_checksum(whole));
  return whole;
}

/// Excluding some sources is taken as wanting them all, which a snooping switch may do (RFC 5790).
void walk_record(const std::uint8_t* record, IgmpMessage::Listener& listener) {
  const std::uint8_t type = record[0];
  const Ipv4 group = address_at(record + 4);
  if (type == kIsExclude || type == kToExclude) return listener.on_mention({group, {}}, true);
  if (type < kIsInclude || type > kBlock) return;
  for (std::size_t i = 0; i < count_at(record + 2); ++i) {
    listener.on_mention({group, address_at(record + kRecordHeaderSize + 4 * i)}, type != kBlock);
  }
  if (type == kToInclude) listener.on_mention({group, {}}, false);
}

RecordType record_type(Membership membership, ReportBuilder::Says says) {
  if (says == ReportBuilder::Says::still_wanted) return membership.any_source() ? kIsExclude : kIsInclude;
  if (says == ReportBuilder::Says::joined) return membership.any_source() ? kToExclude : kAllow;
  return membership.any_source() ? kToInclude : kBlock;
}

}  // namespace

std::optional<IgmpMessage> IgmpMessage::parse(Bytes bytes) {
  if (bytes.size() < kShortestMessage) return {};
  if (bytes[0] == kReport) {
    const auto end = end_of_records(bytes);
    if (!end) return {};
    return IgmpMessage(bytes, Kind::report, read_challenge(bytes[4], bytes.subspan(*end)));
  }
  const Ipv4 group = address_at(&bytes[4]);
  if (bytes[0] == kReportV1 || bytes[0] == kReportV2 || bytes[0] == kLeaveV2) {
    return group.is_multicast() ? std::optional(IgmpMessage(bytes, Kind::report, {})) : std::nullopt;
  }
  if (bytes[0] != kQuery) return IgmpMessage(bytes, Kind::other, {});

  if (group.bits != 0 && !group.is_multicast()) return {};
  const Kind kind = group.bits == 0 ? Kind::general_query : Kind::specific_query;
  if (bytes.size() == kShortestMessage) return IgmpMessage(bytes, kind, {});
  if (bytes.size() < kQueryHeaderSize) return {};
  const std::size_t end = kQueryHeaderSize + 4 * count_at(&bytes[10]);
  if (end > bytes.size()) return {};
  return IgmpMessage(bytes, kind, read_challenge(bytes[8], bytes.subspan(end)));
}

bool IgmpMessage::is_report_of_version_1() const { return bytes_[0] == kReportV1; }

void IgmpMessage::walk(Listener& listener) const {
  const Ipv4 group = address_at(&bytes_[4]);
  if (bytes_[0] == kReport) {
    const std::uint8_t* record = bytes_.data() + kShortestMessage;
    for (std::size_t left = count_at(&bytes_[6]); left != 0; --left, record += record_size(record)) {
      walk_record(record, listener);
    }
  } else if (kind_ == Kind::report) {
    listener.on_mention({group, {}}, bytes_[0] != kLeaveV2);
  } else if (kind_ == Kind::specific_query) {
    const std::size_t sources = bytes_.size() < kQueryHeaderSize ? 0 : count_at(&bytes_[10]);
    if (sources == 0) listener.on_mention({group, {}}, true);
    for (std::size_t i = 0; i < sources; ++i) {
      listener.on_mention({group, address_at(&bytes_[kQueryHeaderSize + 4 * i])}, true);
    }
  }
}

Bytes build_query(QueryBuffer& buffer, Membership about, Challenge challenge) {
  const std::uint16_t sources = about.any_source() ? 0 : 1;
  buffer[0] = kQuery;
  buffer[1] = 1;  // answer within a tenth of a second, the shortest that can be asked
  store_be(&buffer[4], about.group.bits);
  buffer[8] = kExtendedFlag | 2;  // robustness
  buffer[9] = 10;                 // seconds between general queries
  store_be(&buffer[10], sources);
  store_be(&buffer[12], about.source.bits);
  return seal(buffer.data(), kQueryHeaderSize + 4 * sources, challenge);
}

bool ReportBuilder::full() const { return size_ + kRecordHeaderSize + 4 + kExtensionSize > buffer_.size(); }

void ReportBuilder::add(Membership membership, Says says) {
  CORVANE_ASSERT(!full());
  std::uint8_t* record = &buffer_[size_];
  record[0] = record_type(membership, says);
  record[1] = 0;
  store_be<std::uint16_t>(record + 2, membership.any_source() ? 0 : 1);
  store_be(record + 4, membership.group.bits);
  store_be(record + 8, membership.source.bits);
  size_ += record_size(record);
  ++records_;
}

Bytes ReportBuilder::finish(Challenge answering) {
  store_be<std::uint16_t>(&buffer_[0], kReport << 8);
  store_be<std::uint16_t>(&buffer_[4], kExtendedFlag << 8);
  store_be(&buffer_[6], std::exchange(records_, 0));
  return seal(buffer_.data(), std::exchange(size_, kHeaderSize), answering);
}

}  // namespace corvane::wire
