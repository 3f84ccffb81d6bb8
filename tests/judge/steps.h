// Joins what clerks entered with what the ledger made of it.
#pragma once

#include "judge/record.h"

namespace pledger::reference {

// An entry's outcome, or an event that no clerk of the party asked for.
struct Step {
  const Entry* entry = nullptr;  // At the copy that got it through.
  const Event* first = nullptr;  // Null for a call that was refused. A pair's draw.
  const Event* last = nullptr;   // The same, or a pair's payment.
  Deed deed;
  Outcome outcome{};
  Amount taken;  // By its line, in the ledger's order.
  Instant began;
  Instant ended;
};

// In the order of their ends.
std::vector<Step> steps_of(const Record& record);
std::string to_string(const Step& step);

// What others did to lines ahead of the step, too late for its wallet to know when it sent it.
std::vector<const Event*> surprises(const Record& record, const Step& step);

}  // namespace pledger::reference
