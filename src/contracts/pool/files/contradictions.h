// Cells that name another party or operation than their row would be entered with. The commonest
// is a borrower beside a drawdown in a bank's file: a draw is always that of the wallet's own
// party.
#pragma once

#include "contracts/pool/files/pool_form.h"
#include "sheets/lines.h"

namespace pledger::sheets {

// Why a draw or a repayment cannot have this in the column of counterparties, or nothing.
std::string objection_to_own(std::string_view counterparty, const std::optional<Members>& members);

class Contradictions {
 public:
  // Both must outlive it.
  Contradictions(const Layout& layout, const std::optional<Members>& members);

  // Why the record is not the request that `line` would make of it, or nothing.
  std::string objection_to(const Record& record, const Line& line) const;

 private:
  // What a heading says of its column.
  enum class Kind : uint8_t { other, party, operation };

  Named named_in(std::string_view cell) const;
  bool names_another_party(std::string_view cell, Kind kind, Order verb,
                           std::string_view folded_counterparty) const;
  bool names_another_operation(std::string_view cell, Kind kind, Order verb) const;

  const Layout& layout_;
  const std::optional<Members>& members_;
  Words words_;
  std::vector<Kind> kinds_;
};

}  // namespace pledger::sheets
