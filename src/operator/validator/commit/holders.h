// A seal that records a segment lets every validator drop those seals. So the leader's word that
// enough of them hold shards is not taken: each holder signs.
#pragma once

#include "validator/messages.h"

namespace pledger::validator {

using HoldingHash = Digest<struct HoldingHashTag>;
HoldingHash hash_of_holding(const ledger::LedgerId& ledger, const ledger::CodedHistory& coded);

bool is_signed_by_enough_holders(const ledger::ValidatorSet& set, const RecordSegment& command);

}  // namespace pledger::validator
