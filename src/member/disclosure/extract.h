// An extract as a file: a member's entries of one period, or with one counterparty, and a proof for
// each transaction that they come from. It shows that each entry is true, and not that none is
// missing.
#pragma once

#include <variant>

#include "disclosure/locate.h"
#include "disclosure/viewer.h"

namespace pledger::disclosure {

// Each takes a proof, and all must be made before the caller stops waiting.
inline constexpr size_t kMaxExtractTransactions = 200;

struct Selection {
  uint64_t from_ms = 0;
  uint64_t until_ms = UINT64_MAX;  // Not included.
  std::optional<notes::MemberId> counterparty;
};

// A selection with more transactions than an extract holds.
struct Excess {
  size_t transactions = 0;
  // The times that cut it into the fewest parts that fit. Each is the end of one part, and the
  // start of the next. Empty if a single seal has too many, so that no cut by time will do.
  std::vector<uint64_t> cuts_ms;

  // `times_ms` has the time of each transaction, in order.
  static Excess of(std::span<const uint64_t> times_ms);
  Error error() const;
};

// What the maker of an extract uses of its wallet.
struct OwnBooks {
  ReadHistory history;
  std::shared_ptr<wallet::Storage> storage;  // For the rows.
  const proof::Prover& prover;
  size_t proving_threads = 1;
};

// Makes an extract of the member's committed requests, and of what others sent to it. Fails with
// `not_found` if there are none.
Result<std::variant<document::Json, Excess>> make_extract(const Inquiry& inquiry,
                                                          const OwnBooks& books,
                                                          const Selection& selection);

// Needs no key. Fails with `false_receipt` or `bad_document`.
Result<> check_extract(const Locate& locate, const proof::Verifier& verifier,
                       const document::Json& document);

}  // namespace pledger::disclosure
