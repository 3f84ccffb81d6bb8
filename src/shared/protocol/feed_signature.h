// A validator signs the last seal of each reply of scan files, and the hash chain carries its word
// back to the others. That keeps a relay from making up seals that come without a certificate, and
// names the validator if a later certificate shows them to be false.
#pragma once

#include "crypto/signature.h"
#include "ledger/seal.h"
#include "ledger/validator_set.h"

namespace pledger::protocol {

inline constexpr const char* kFeedSignatureHeader = "Seal-Signature";

// The header's value. `signer` is that of validator number `validator`.
std::string sign_feed(uint32_t validator, const crypto::Signer& signer,
                      const ledger::SealHeader& last);

// The present member that signed the last file's header, if the headers form a chain. One that has
// been removed counts for nothing, even for old seals, since its key may have leaked.
std::optional<uint32_t> signer_of_feed(const ledger::ValidatorSet& validators,
                                       std::span<const ByteView> scan_files,
                                       std::string_view signature);

}  // namespace pledger::protocol
