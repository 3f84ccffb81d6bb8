// What one bank has lent to one borrower. Both work it out from the requests between them, in the
// ledger's order, so they agree, and so do all copies of either's wallet.
#pragma once

#include <algorithm>

#include "contracts/pool/rules/place.h"
#include "contracts/pool/rules/request.h"

namespace pledger::pool {

// Whether the operation turns a line off or on.
constexpr bool is_switch(Operation operation) {
  return operation == Operation::stop || operation == Operation::resume;
}

struct LineId {
  MemberId lender = 0;
  MemberId borrower = 0;
  auto operator<=>(const LineId&) const = default;
};

// Since the ledger's switch of formats, nothing raises `paid_out + awaiting` above `limit`, or
// lowers `limit` below it.
struct CreditLine {
  Amount limit;     // What the bank granted, less the releases that it kept.
  Amount paid_out;  // The payments that it accepted, less what it paid back. May be below zero.
  // The undecided payments that were within the line when they came. A payment that has since been
  // marked for return still counts, because its acceptance may already be on its way.
  Amount awaiting;
  Amount cut;          // The part of the limit that the bank has called back, and not yet got.
  Amount written_off;  // A part of `paid_out`. Only the bank knows it.
  Amount opening;      // The part of the limit that a test genesis gave.
  bool is_stopped = false;
  Place cut_since;  // Names the release that is due, so that no copy of a wallet makes it twice.
  bool operator==(const CreditLine&) const = default;

  // The largest payment that would be within the line.
  Amount available() const {
    return is_stopped ? Amount{} : std::max(Amount{}, limit - cut - paid_out - awaiting);
  }
  // The largest release that the bank would keep.
  Amount releasable() const {
    return std::max(Amount{}, limit - std::max(Amount{}, paid_out + awaiting));
  }
  // The room that the borrower keeps for the cut. What is paid out has no room yet, and reserving
  // for it would take the room of other lines.
  Amount reserved() const { return std::min(cut, releasable()); }
  std::string ref_of_due_release() const { return "CUT " + to_string(cut_since); }
  Amount cuttable() const { return std::max(Amount{}, limit - cut); }
  Amount exposure() const { return std::max(Amount{}, paid_out - written_off); }
};

}  // namespace pledger::pool
