// The pool's total is a chain of encrypted sums, each under the keys of the banks of its time. Each
// sum after the first holds the change since it began.
//
// A key leaves only with its holder's consent, or a decryption interval after a public act said
// that it would. So one honest bank keeps single amounts closed, or has that long to warn the
// others.
#pragma once

#include <map>

#include "consortium/governance.h"

namespace pledger::consortium {

// In the pool. Item: the sum's encoded number, from 0. Value: an encoded Sum.
inline constexpr const char* kClosedSumsField = "closed_sums";
// Item: the encoded key of an opener that is to leave. Value: an encoded Departure.
inline constexpr const char* kDeparturesField = "departures";
// Item: an encoded MemberId. Value: the bank's key for the next sum, if it is not among `openers`.
inline constexpr const char* kNextOpenersField = "next_openers";

struct Opener {
  notes::MemberId bank = 0;
  crypto::PointBytes key;
  bool operator==(const Opener&) const = default;
};

struct Sum {
  ledger::FieldName field;
  std::vector<Opener> openers;
  uint64_t closing_act = 0;  // Zero for the present sum.
};

struct Departure {
  uint64_t act = 0;
  bool has_consent = false;
};

// Oldest first. The last is the present one.
std::vector<Sum> sums_of(const ledger::Fields& fields);
uint64_t decryption_interval_ms(const ledger::Fields& fields);

ledger::Query record_next_opener(notes::MemberId bank, const crypto::PointBytes& key);
// Gives notice that the bank's key in the present sum, if it has one, is to leave.
void note_departure(ledger::Transcript& transcript, const PublicView& view, notes::MemberId bank,
                    const Departure& departure);
// Fails with `too_soon` unless every key that a new sum would leave out may leave at this time.
Result<> check_departures(const PublicView& view, uint64_t unix_time_ms);

// Fails with `not_allowed` unless `key` is the retiring bank's, in the present sum.
Result<EqualLogs> consent_to(const PublicView& view, const Retire& retire, uint64_t act,
                             const notes::SpendingKey& key);

Result<std::vector<ledger::Step>> carry_out(const PublicView& view, const Retire& retire,
                                            uint64_t act);
Result<std::vector<ledger::Step>> carry_out(const PublicView& view, const NewSum& sum,
                                            uint64_t act);

}  // namespace pledger::consortium
