#include "service/api/event_id.h"

#include <absl/strings/numbers.h>

#include "crypto/hash.h"
#include "wallet/history/renumbering.h"

namespace pledger::service {
namespace {

constexpr size_t kCheckDigits = 16;

std::string check_of(const wallet::HistoryEntry& entry) {
  using Check = std::array<uint8_t, 32>;
  const auto hash =
      crypto::hash<Check>("pledger.event", wallet::ledgers_sequence_of(entry.sequence),
                          entry.unix_time_ms, entry.what, entry.after);
  return to_hex(hash).substr(0, kCheckDigits);
}

Result<Cursor> parse_cursor(const std::string& text) {
  const size_t dash = text.find('-');
  const std::string number = text.substr(0, dash);
  Cursor cursor{.check = dash == std::string::npos ? "" : text.substr(dash + 1)};
  const bool is_sound = number.find_first_not_of("0123456789") == std::string::npos &&
                        absl::SimpleAtoi(number, &cursor.sequence) &&
                        cursor.sequence < wallet::HistoryQuery::kNoEnd &&
                        (dash == std::string::npos || cursor.check.size() == kCheckDigits);
  if (!is_sound) return fail("bad_request", "it is an entry's `event_id`, or its `sequence`");
  return cursor;
}

}  // namespace

std::string event_id_of(const wallet::HistoryEntry& entry) {
  return std::to_string(entry.sequence) + "-" + check_of(entry);
}

std::optional<Cursor> Cursor::read(Input& input) {
  return input.has("after") ? std::optional(input.parsed("after", parse_cursor)) : std::nullopt;
}

wallet::HistoryQuery Cursor::where_to_look() const {
  constexpr uint64_t kSequencesOfAPosition = 256;
  const uint64_t first = wallet::ledgers_sequence_of(sequence);
  return {.from_sequence = first,
          .until_sequence =
              first + std::min(kSequencesOfAPosition, wallet::HistoryQuery::kNoEnd - first),
          .limit = kSequencesOfAPosition};
}

bool Cursor::names(const wallet::HistoryEntry& entry) const {
  if (check.empty()) return sequence == entry.sequence || sequence == wallet::renumbered(entry);
  return wallet::ledgers_sequence_of(sequence) == wallet::ledgers_sequence_of(entry.sequence) &&
         check == check_of(entry);
}

}  // namespace pledger::service
