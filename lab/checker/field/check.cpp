#include "checker/field/check.hpp"

#include <fmt/chrono.h>

#include <algorithm>
#include <set>

#include "checker/field/judges.hpp"
#include "checker/field/stretch_reader.hpp"
#include "checker/words.hpp"
#include "evidence/text_file.hpp"

namespace corvane::checker::field {
namespace {

namespace fs = std::filesystem;

struct Segment {
  evidence::SegmentHeader header;
  evidence::SegmentFiles files;
};

/// By the uid of a place in the show, whichever boxes have had it.
using Accounts = std::map<Uid, Account>;

/// A box that takes another place while it runs goes on as if it had started there.
evidence::SegmentHeader moved(evidence::SegmentHeader header, const evidence::Placed& place, TrueTime at) {
  header.node.uid = place.node;
  header.node.clock = place.clock;
  header.booted_calendar += at - std::exchange(header.booted, at);
  return header;
}

/// Reads the segments of one start of a box, in order.
void read_boot(std::span<const Segment> segments, bool is_last, Accounts& accounts) {
  Account* account = &accounts.at(segments.front().header.node.uid);
  std::optional<StretchReader> reader(std::in_place, segments.front().header, *account);
  TrueTime sealed;
  for (const auto& [header, files] : segments) {
    const bool follows = header.previous_end == sealed;
    if (!follows && sealed == TrueTime{}) {
      account->holes.push_back({TrueTime{header.booted_calendar.ns} + (header.previous_end - header.booted),
                                account->name(),
                                fmt::format("the {} since it started were rotated away or are missing",
                                            in_words(header.previous_end - header.booted))});
    } else if (!follows) {
      account->holes.push_back(
          {reader->now(), account->name(),
           fmt::format("the next {} are missing or damaged", in_words(header.previous_end - sealed))});
      reader->end_stretch();
      reader->forget_routes();
    }
    evidence::FileReader file(files.records);
    const std::optional<TrueTime> seal = file.stop_at_last_seal();
    for (std::uint32_t line = 0; const auto record = file.next_before(TrueTime::never()); ++line) {
      if (line < header.carried && follows) continue;
      if (const auto* place = std::get_if<evidence::Placed>(&record->fact); place && place->node != 0) {
        reader->end_stretch();
        const evidence::SegmentHeader there = moved(header, *place, record->at);
        account = &accounts.try_emplace(place->node, Account{.header = there}).first->second;
        reader.emplace(there, *account);
      }
      reader->read(*record, line < header.carried);
    }
    sealed = seal.value_or(std::max(header.previous_end, header.booted));
  }
  reader->end_stretch();
  if (reader->has_ended()) {
    account->stopped += between(reader->now(), TrueTime::never());
    return;
  }
  account->has_open_end |= is_last;
  account->holes.push_back({reader->now(), account->name(),
                            is_last ? "it ends without a clean stop: the node was killed, lost its power, or still runs"
                                    : "it ends without a clean stop, as after a kill or a power cut"});
}

void read_node(std::vector<Segment> segments, Accounts& accounts) {
  std::map<std::uint64_t, std::vector<Segment>> by_boot;
  std::vector<std::uint64_t> boots;
  for (Segment& segment : segments) {
    if (!by_boot.contains(segment.header.boot_id)) boots.push_back(segment.header.boot_id);
    std::vector<Segment>& known = by_boot[segment.header.boot_id];
    const bool is_copy = std::ranges::count(known, segment.files.number, [](auto& it) { return it.files.number; }) > 0;
    if (!is_copy) known.push_back(std::move(segment));
  }
  const auto start_of_boot = [&](std::uint64_t boot) { return by_boot[boot].front().header.booted_calendar; };
  for (auto& [boot, own] : by_boot) std::ranges::sort(own, {}, [](const Segment& it) { return it.files.number; });
  // One folder numbers its starts in order, even if its machine's calendar was set back. Only time can order the rest.
  const auto is_beside_first = [&](std::uint64_t boot) {
    return by_boot[boot].front().files.header.parent_path() == by_boot[boots[0]].front().files.header.parent_path();
  };
  if (!std::ranges::all_of(boots, is_beside_first)) std::ranges::stable_sort(boots, {}, start_of_boot);
  const evidence::SegmentHeader& latest = by_boot[boots.back()].back().header;
  Account& account = accounts[latest.node.uid];
  account.header = latest;
  if (const Segment& first = by_boot[boots.front()].front();
      first.files.number > 1 && first.header.previous_end == TrueTime{}) {
    account.holes.push_back({TrueTime{first.header.booted_calendar.ns}, account.name(),
                             "its earlier starts were rotated away, or were in another show"});
  }
  for (const std::uint64_t boot : boots) {
    account.stopped -= between(TrueTime{start_of_boot(boot).ns}, TrueTime::never());
    read_boot(by_boot[boot], boot == boots.back(), accounts);
  }
}

std::vector<Account> read_nodes(std::map<Uid, std::vector<Segment>>& by_node) {
  Accounts by_place;
  for (auto& [uid, own] : by_node) read_node(std::move(own), by_place);
  // A box that came to a place while it ran has not recorded its name.
  for (const auto& [uid, account] : by_place) {
    for (const evidence::SegmentNode& node : account.header.nodes) {
      if (!by_node.contains(node.uid) && by_place.contains(node.uid))
        by_place.at(node.uid).header.node.name = node.name;
    }
  }
  std::vector<Account> accounts;
  accounts.reserve(by_place.size());
  for (auto& [uid, account] : by_place) accounts.push_back(std::move(account));
  std::ranges::sort(accounts, {}, &Account::name);
  return accounts;
}

/// Says which nodes left no evidence, or stopped leaving it. Returns whether every controller left some.
bool note_missing_nodes(std::span<const Account> accounts, Span whole, Finding& missing) {
  std::map<Uid, evidence::SegmentNode> expected;
  for (const Account& account : accounts) {
    for (const evidence::SegmentNode& node : account.header.nodes) {
      if (node.role != show::Role::network_switch && node.role != show::Role::wall_socket) expected[node.uid] = node;
    }
    for (const Violation& hole : account.holes) missing.add(hole);
  }
  if (expected.empty())
    missing.add(
        {start_of(whole), "the controllers", "no evidence was given, so it is not known which nodes the show has"});
  bool has_every_controller = !expected.empty();
  for (const auto& [uid, node] : expected) {
    if (std::ranges::count(accounts, uid, [](const Account& it) { return it.header.node.uid; }) > 0) continue;
    missing.add({start_of(whole), node.name, "no evidence was given"});
    has_every_controller &= node.role != show::Role::controller;
  }
  return has_every_controller;
}

/// A report counts time from the beginning of its evidence.
void count_from(TrueTime origin, Report& report) {
  const auto rebase = [&](TrueTime& at) { at = TrueTime{} + (at - origin); };
  const auto rebase_all = [&](Finding& finding) {
    for (Violation& violation : finding.first) {
      violation.what += fmt::format(" ({})", time_of_day(violation.at));
      rebase(violation.at);
    }
  };
  rebase_all(report.evidence);
  for (Finding& finding : report.findings) rebase_all(finding);
  report.media.missed_deadlines = mapped(report.media.missed_deadlines, [&](Span span) {
    return Span{span.lower() - origin.ns, span.upper() - origin.ns};
  });
  for (auto& [receiver, dropouts] : report.chronicle.dropouts) {
    rebase(dropouts.first);
    rebase(dropouts.last);
  }
}

Report begin_report(std::span<const Account> accounts, const evidence::SegmentHeader& latest, Span whole) {
  Report report{
      .manifest = {.world = "show", .timestamps = "", .machines = static_cast<std::uint32_t>(accounts.size())}};
  report.manifest.show.name = latest.show_name;
  report.manifest.measured = {.duration = end_of(whole) - start_of(whole),
                              .began_unix = Duration{whole.lower()} - kUtcOffset,
                              .processes = report.manifest.machines};
  report.field = {.began = time_of_day(start_of(whole))};
  for (const Account& account : accounts) {
    report.manifest.show.nodes.push_back({.name = account.name(), .role = account.role()});
    if (account.role() == show::Role::device) report.manifest.show.latency = account.header.latency;
    if (account.has_open_end) report.field->still_running.push_back(account.name());
  }
  return report;
}

Report judge(std::span<const Account> accounts, const evidence::SegmentHeader& latest,
             const std::map<StreamId, std::string>& stream_names, const std::vector<std::string>& unreadable,
             const Allowances* allowances) {
  Spans covered;
  for (const Account& account : accounts) covered += account.covered;
  const Span whole = covered.empty() ? Span{latest.booted_calendar.ns, latest.booted_calendar.ns} : hull(covered);
  Report report = begin_report(accounts, latest, whole);
  for (const std::string& trouble : unreadable) report.evidence.add({start_of(whole), "a segment", trouble});
  const Inquiry inquiry{accounts, stream_names, note_missing_nodes(accounts, whole, report.evidence), report,
                        allowances};
  judge_media(inquiry);
  judge_clocks(inquiry);
  judge_routes(inquiry);
  for (Coverage& coverage : report.field->promises) {
    if (coverage.unjudged.empty() && report.evidence.violations > 0) coverage.unjudged = "the evidence that is missing";
  }
  count_from(start_of(whole), report);
  return report;
}

}  // namespace

std::string time_of_day(TrueTime at) {
  return fmt::format("{:%F %T} UTC", fmt::gmtime((Duration{at.ns} - kUtcOffset) / 1s));
}

std::string Inquiry::name_of(StreamId stream) const {
  return stream_names.contains(stream) ? stream_names.at(stream) : fmt::format("stream {:08x}", stream);
}

std::vector<fs::path> find_evidence(const std::vector<fs::path>& folders) {
  std::set<fs::path> found;
  for (const fs::path& folder : folders) {
    std::error_code error;
    for (fs::recursive_directory_iterator each(folder, fs::directory_options::skip_permission_denied, error), end;
         each != end; each.increment(error)) {
      if (each->path().string().ends_with(".segment.json")) found.insert(each->path().parent_path());
    }
  }
  return {found.begin(), found.end()};
}

Result<Report> check(const std::vector<fs::path>& evidence_folders, const std::optional<FaultRecord>& faults) {
  std::vector<Segment> segments;
  std::vector<std::string> unreadable;
  for (const fs::path& folder : evidence_folders) {
    for (const evidence::SegmentFiles& files : evidence::segments_in(folder)) {
      Result<evidence::SegmentHeader> header = evidence::load_segment_header(files.header);
      header ? segments.push_back({std::move(*header), files}) : unreadable.push_back(header.error().message);
    }
  }
  if (segments.empty())
    return fail("{}", unreadable.empty() ? "there is no evidence in these folders" : unreadable.front());
  const auto started = [](const Segment& it) { return it.header.booted_calendar; };
  const evidence::SegmentHeader latest = std::ranges::max(segments, {}, started).header;

  std::map<Uid, std::vector<Segment>> by_node;
  std::map<StreamId, std::string> stream_names;
  std::set<std::string> other_shows;
  ShowTime began = latest.booted_calendar;
  for (Segment& segment : segments) {
    if (segment.header.show_uid != latest.show_uid) {
      other_shows.insert(segment.header.show_name);
      continue;
    }
    for (const evidence::SegmentStream& stream : segment.header.streams) stream_names[stream.key] = stream.name;
    for (const auto& [key, name] : segment.header.stream_names) stream_names[key] = name;
    began = std::min(began, segment.header.booted_calendar);
    by_node[segment.header.node.uid].push_back(std::move(segment));
  }
  const std::vector<Account> accounts = read_nodes(by_node);
  const Result<Allowances> allowances = faults ? Allowances::load(*faults, accounts, TrueTime{began.ns}) : Allowances();
  if (!allowances) return tl::unexpected(allowances.error());
  Report report = judge(accounts, latest, stream_names, unreadable, faults ? &*allowances : nullptr);
  for (const std::string& name : other_shows)
    report.manifest.measured->warnings.push_back(
        fmt::format("evidence of an earlier show, \"{}\", was left out", name));
  return report;
}

}  // namespace corvane::checker::field
