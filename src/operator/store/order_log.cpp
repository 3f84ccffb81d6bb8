#include "store/order_log.h"

#include <spdlog/spdlog.h>

#include <algorithm>
#include <utility>

#include "base/codec.h"
#include "store/identity.h"

namespace pledger::store {
namespace {

constexpr uint8_t kRecordVersion = 3;
constexpr uint32_t kNoBodies = 0;  // Encodes as an empty list does.

Bytes encode_change(const LogChange& change) {
  const order::Write& write = change.write;
  Bytes record{kRecordVersion};
  record.reserve(1 + change.bodies_bytes + encoded_size(write));
  change.append_bodies ? change.append_bodies(record) : append_encoded(record, kNoBodies);
  append_encoded(record, write);
  return record;
}

struct EarlierHardState {
  order::Term term = 0;
  std::optional<order::Start> vote;
  bool blank = false;
};

// A record of version 2. One of version 1 lacks the last field.
struct EarlierWrite {
  uint64_t sequence = 0;
  std::optional<EarlierHardState> hard_state;
  std::optional<order::Point> base;
  order::Index first = 0;
  std::vector<order::Entry> entries;
  std::optional<order::Membership> membership;
};

order::Write upgraded(EarlierWrite old) {
  order::Write write{old.sequence,    {}, old.base, old.first, std::move(old.entries),
                     {old.membership}};
  if (const auto& state = old.hard_state)
    write.hard_state = {state->term, state->vote, state->blank};
  return write;
}

Result<order::Write> decode_change(ByteView record, const ReadBodies& read_bodies) {
  if (record.empty() || record.front() == 0 || record.front() > kRecordVersion) {
    return decode_versioned<order::Write>(kRecordVersion, record);  // It names the fault.
  }
  Decoder decoder(record.subspan(1));
  uint32_t count = 0;
  if (!(read_bodies ? read_bodies(decoder) : decoder.read(count) && count == kNoBodies)) {
    return fail("malformed", "the bodies in a record of the consensus log cannot be read");
  }
  if (record.front() == kRecordVersion) return decode<order::Write>(decoder.rest());
  Bytes completed = to_bytes(decoder.rest());
  if (record.front() == 1) append_encoded(completed, std::optional<order::Membership>{});
  return decode<EarlierWrite>(completed).map(upgraded);
}

}  // namespace

// Unlike order::apply, it accepts a log that begins anywhere: older segments have been dropped, and
// the base that covers them comes in a later record.
class OrderLog::Reader {
 public:
  explicit Reader(const ReadBodies& read_bodies) : read_bodies_(read_bodies) {}

  void read(SegmentNumber segment, ByteView record) {
    auto change = decode_change(record, read_bodies_);
    if (!change) {
      error_ = change.error();
      return;
    }
    order::Write& write = *change;
    summary_.add(segment, write);
    if (write.first == 0) return;
    entries_.erase(entries_.lower_bound(write.first), entries_.end());
    for (order::Entry& entry : write.entries) entries_[write.first++] = std::move(entry);
  }

  Result<Summary> finish(order::Saved& saved) {
    if (error_) return fail(*error_);
    saved = {summary_.hard_state, summary_.base, {}, summary_.roll};
    for (auto& [index, entry] : entries_) {
      if (index > saved.base.index) saved.entries.push_back(std::move(entry));
    }
    if (saved.base.index + saved.entries.size() + 1 < summary_.end) {
      return fail(kDamaged, "the consensus log lacks some entries");
    }
    return std::move(summary_);
  }

 private:
  const ReadBodies& read_bodies_;
  Summary summary_;
  std::map<order::Index, order::Entry> entries_;
  std::optional<Error> error_;
};

void OrderLog::Summary::add(SegmentNumber segment, const order::Write& write) {
  hard_state = write.hard_state.value_or(hard_state);
  if (write.base) {
    base = *write.base;
    roll = write.roll;
  }
  order::Index& last = last_entries[segment];
  if (!write.entries.empty()) last = std::max(last, write.first + write.entries.size() - 1);
  if (write.first != 0) end = write.first + write.entries.size();
}

bool OrderLog::Summary::is_changed_by(const order::Write& write) const {
  return write.hard_state || write.base || !write.entries.empty() || write.first != end;
}

OrderLog::OrderLog(FileSystem& disk, const ledger::LedgerId& ledger, uint64_t segment_bytes,
                   Log log, Summary summary, bool marked_blank)
    : disk_(&disk),
      ledger_(ledger),
      segment_bytes_(segment_bytes),
      log_(std::move(log)),
      summary_(std::move(summary)),
      marked_blank_(marked_blank) {}

Result<OrderLog> OrderLog::open(FileSystem& disk, const ledger::LedgerId& ledger,
                                uint64_t segment_bytes, order::Saved& saved,
                                const ReadBodies& read_bodies) {
  const auto read = [&]() -> Result<OrderLog> {
    const auto identity = load_identity(disk, ledger);
    PLEDGER_TRY(identity);
    Reader reader(read_bodies);
    auto log = Log::open(disk, std::bind_front(&Reader::read, &reader));
    PLEDGER_TRY(log);
    auto summary = reader.finish(saved);
    PLEDGER_TRY(summary);
    summary->hard_state.blank = saved.hard_state.blank = identity->blank;
    return OrderLog(disk, ledger, segment_bytes, std::move(*log), std::move(*summary),
                    identity->blank);
  };
  auto log = read();
  if (log || log.error().code != kDamaged) return log;
  spdlog::error("{}; the log is set aside, and this node is blank until it has caught up",
                log.error().message);
  PLEDGER_TRY(save_identity(disk, {ledger, true}));
  PLEDGER_TRY(Log::set_aside(disk));
  return read();
}

Result<> OrderLog::write(std::span<const LogChange> changes) {
  PLEDGER_TRY(append(changes));
  if (marked_blank_ && !summary_.hard_state.blank) {
    PLEDGER_TRY(save_identity(*disk_, {ledger_, false}));
    marked_blank_ = false;
  }
  return drop_old_segments();
}

Result<> OrderLog::append(std::span<const LogChange> changes) {
  // An idle node writes for ever, and its log must not grow by that.
  const auto is_change = [this](const LogChange& one) { return summary_.is_changed_by(one.write); };
  if (!log_.needs_new_segment() && std::ranges::none_of(changes, is_change)) return log_.exercise();
  const bool new_segment = log_.needs_new_segment() || log_.segment_bytes() >= segment_bytes_;
  std::vector<Bytes> records;
  if (new_segment) {
    const order::Write first{
        .hard_state = summary_.hard_state, .base = summary_.base, .roll = summary_.roll};
    records.push_back(encode_change({first}));
  }
  for (const LogChange& change : changes) records.push_back(encode_change(change));
  const std::vector<ByteView> views(records.begin(), records.end());
  PLEDGER_TRY(new_segment ? log_.write_in_new_segment(views) : log_.write(views));
  for (const LogChange& change : changes) summary_.add(log_.segment(), change.write);
  return {};
}

Result<> OrderLog::drop_old_segments() {
  auto& segments = summary_.last_entries;
  const auto first_kept = std::ranges::find_if(segments, [&](const auto& segment) {
    return segment.first == log_.segment() || segment.second > summary_.base.index;
  });
  if (first_kept == segments.begin()) return {};
  PLEDGER_TRY(log_.drop_before(first_kept->first));
  segments.erase(segments.begin(), first_kept);
  return {};
}

}  // namespace pledger::store
