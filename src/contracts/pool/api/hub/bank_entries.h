// What the bank's statements and status reports have said, and what became of each thing.
#pragma once

#include "iso20022/bank_file.h"

namespace pledger::hub {

enum class EntryStage : uint8_t { waiting, booking, booked, matched, dismissed };
constexpr EntryStage last_value(EntryStage) { return EntryStage::dismissed; }
inline constexpr std::array kEntryStages{"waiting", "booking", "booked", "matched", "dismissed"};

struct BankEntry {
  std::string id;
  EntryStage stage{};
  uint64_t number = 0;
  // A status is kept only if it is a rejection of something that the wallet cannot find.
  std::variant<iso20022::Movement, iso20022::Status> what;
  uint64_t read_ms = 0;
  Error reason{};          // While it is `waiting`.
  std::string order{};     // That it names.
  std::string borrower{};  // Whose account a credit came from.
  std::string decided_by{};

  const iso20022::Movement* movement() const { return std::get_if<iso20022::Movement>(&what); }
};

// Why an entry waits, if it does. It is no failure, but what a clerk must know.
using Verdict = std::optional<Error>;

// Only whole cents of USD are matched or booked.
Verdict fault_in_amount(const iso20022::Movement& movement);

}  // namespace pledger::hub
