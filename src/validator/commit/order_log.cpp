#include "validator/commit/order_log.h"

#include <spdlog/spdlog.h>

#include "base/codec.h"
#include "store/identity.h"

namespace pledger::validator {
namespace {

constexpr uint8_t kRecordVersion = 2;

// A record of version 1 lacks only the last field, an optional membership.
Result<LogChange> decode_change(ByteView record) {
  if (record.empty() || record.front() != 1)
    return decode_versioned<LogChange>(kRecordVersion, record);
  Bytes completed = to_bytes(record.subspan(1));
  append_encoded(completed, std::optional<order::Membership>{});
  return decode<LogChange>(completed);
}

}  // namespace

// Unlike order::apply, it accepts a log that begins anywhere: older segments have been dropped, and
// the base that covers them comes in a later record.
class OrderLog::Reader {
 public:
  void read(store::SegmentNumber segment, ByteView record) {
    auto change = decode_change(record);
    if (!change) {
      error_ = change.error();
      return;
    }
    for (auto& [id, body] : change->bodies) bodies_[id] = std::move(body);
    order::Write& write = change->write;
    summary_.add(segment, write);
    if (write.first == 0) return;
    entries_.erase(entries_.lower_bound(write.first), entries_.end());
    for (order::Entry& entry : write.entries) entries_[write.first++] = std::move(entry);
  }

  Result<Summary> finish(LogContents& contents) {
    if (error_) return fail(*error_);
    order::Saved saved{summary_.hard_state, summary_.base, {}, summary_.base_membership};
    for (auto& [index, entry] : entries_) {
      if (index <= saved.base.index) continue;
      if (index != saved.base.index + saved.entries.size() + 1) {
        return fail(store::kDamaged, "the consensus log lacks some entries");
      }
      saved.entries.push_back(std::move(entry));
    }
    contents = {std::move(saved), std::move(bodies_)};
    return std::move(summary_);
  }

 private:
  Summary summary_;
  std::map<order::Index, order::Entry> entries_;
  std::map<BodyId, SharedBody> bodies_;
  std::optional<Error> error_;
};

void OrderLog::Summary::add(store::SegmentNumber segment, const order::Write& write) {
  hard_state = write.hard_state.value_or(hard_state);
  if (write.base) std::tie(base, base_membership) = std::tie(*write.base, write.base_membership);
  order::Index& last = last_entries[segment];
  if (!write.entries.empty()) last = std::max(last, write.first + write.entries.size() - 1);
}

OrderLog::OrderLog(store::FileSystem& disk, const ledger::LedgerId& ledger, uint64_t segment_bytes,
                   store::Log log, Summary summary, bool marked_blank)
    : disk_(&disk),
      ledger_(ledger),
      segment_bytes_(segment_bytes),
      log_(std::move(log)),
      summary_(std::move(summary)),
      marked_blank_(marked_blank) {}

Result<OrderLog> OrderLog::open(store::FileSystem& disk, const ledger::LedgerId& ledger,
                                uint64_t segment_bytes, LogContents& contents) {
  const auto read = [&]() -> Result<OrderLog> {
    const auto identity = store::load_identity(disk, ledger);
    PLEDGER_TRY(identity);
    Reader reader;
    auto log = store::Log::open(disk, std::bind_front(&Reader::read, &reader));
    PLEDGER_TRY(log);
    auto summary = reader.finish(contents);
    PLEDGER_TRY(summary);
    summary->hard_state.blank = contents.saved.hard_state.blank = identity->blank;
    return OrderLog(disk, ledger, segment_bytes, std::move(*log), std::move(*summary),
                    identity->blank);
  };
  auto log = read();
  if (log || log.error().code != store::kDamaged) return log;
  spdlog::error("{}; this validator is blank until it has caught up", log.error().message);
  PLEDGER_TRY(store::save_identity(disk, {ledger, true}));
  PLEDGER_TRY(store::Log::erase(disk));
  return read();
}

Result<> OrderLog::write(std::span<const LogChange> changes) {
  PLEDGER_TRY(append(changes));
  if (marked_blank_ && !summary_.hard_state.blank) {
    PLEDGER_TRY(store::save_identity(*disk_, {ledger_, false}));
    marked_blank_ = false;
  }
  return drop_old_segments();
}

Result<> OrderLog::append(std::span<const LogChange> changes) {
  const bool new_segment = log_.segment() == 0 || log_.segment_bytes() >= segment_bytes_;
  std::vector<Bytes> records;
  if (new_segment) {
    const order::Write opening{.hard_state = summary_.hard_state,
                               .base = summary_.base,
                               .base_membership = summary_.base_membership};
    records.push_back(encode_versioned(kRecordVersion, LogChange{.write = opening}));
  }
  for (const LogChange& change : changes) {
    records.push_back(encode_versioned(kRecordVersion, change));
  }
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

}  // namespace pledger::validator
