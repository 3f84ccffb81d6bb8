// Cells that name another party or operation than their row would be entered with. The commonest
// is a borrower beside a drawdown in a bank's file: a draw is always that of the wallet's own
// party.
#pragma once

#include "sheets/lines.h"
#include "sheets/words.h"

namespace pledger::sheets {

class Contradictions {
 public:
  // Both must outlive it.
  Contradictions(const Layout& layout, const ReadOptions& options);

  // Why the record is not the request that `line` would make of it, or nothing.
  std::string objection_to(const Record& record, const Line& line) const;

 private:
  // What a heading says of its column.
  enum class Kind : uint8_t { other, party, operation };

  Named named_in(std::string_view cell) const;
  bool names_another_party(std::string_view cell, Kind kind, Verb verb,
                           std::string_view folded_counterparty) const;
  bool names_another_operation(std::string_view cell, Kind kind, Verb verb) const;

  const Layout& layout_;
  const ReadOptions& options_;
  Words words_;
  std::vector<Kind> kinds_;
};

}  // namespace pledger::sheets
